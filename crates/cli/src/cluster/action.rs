//! Faults as people type them at a shell, which eats the quotes that an episode file needs.

use itertools::Itertools;
use regex::Regex;
use serde_json::Value;
use std::ops::Range;

/// Keys that mean `true` when they stand alone.
const SWITCHES: [&str; 9] =
    ["heal", "lose_unsynced", "one_way", "full", "stall", "refuse", "black_hole", "stale", "read_only"];
const NUMBERS: [&str; 11] =
    ["port", "loss", "duplicate", "fail", "fail_reads", "by", "drift", "bits", "offset", "seed", "mtu"];
/// The keys of tables whose values are text.
const TEXTS: [&str; 17] = [
    "member",
    "process",
    "signal",
    "from",
    "to",
    "latency",
    "jitter",
    "bandwidth",
    "flush",
    "read",
    "write",
    "ahead",
    "behind",
    "path",
    "cut",
    "delay",
    "error",
];

pub const EXAMPLES: &str = "Examples:
  lockstep fault ID kill etcd0
  lockstep fault ID restart etcd0 lose_unsynced
  lockstep fault ID partition etcd0,etcd1 etcd2
  lockstep fault ID partition etcd0 etcd1,etcd2 one_way
  lockstep fault ID partition etcd0 etcd1,etcd2 port=2380
  lockstep fault ID partition etcd0 etcd1,etcd2 protocol=tcp refuse
  lockstep fault ID heal
  lockstep fault ID reset etcd0 port=2379
  lockstep fault ID lookup etcd0 delay=3s
  lockstep fault ID readdress etcd0
  lockstep fault ID link from=etcd0 to=etcd1 latency=80ms loss=0.05
  lockstep fault ID disk member=etcd0 flush=50ms
  lockstep fault ID disk etcd0 full
  lockstep fault ID disk etcd0 stall
  lockstep fault ID wipe etcd0
  lockstep fault ID corrupt etcd0 '/var/lib/etcd/member/wal/*' bits=1
  lockstep fault ID shutdown etcd0 grace=30s
  lockstep fault ID clock etcd0 ahead=30s
  lockstep fault ID clock etcd0 behind=10m drift=0.01
  lockstep fault ID throttle etcd0 by=10
  lockstep fault ID signal node0 kubelet KILL
  lockstep fault ID signal driver writer KILL expected=true
  lockstep fault ID 'kill = \"etcd0\"'
  lockstep fault ID 'kill = \"majority of etcd\"'
  lockstep fault ID 'pods = { action = \"delete\", labels = \"app=db\" }'";

/// Rewrites words as a one-line fault. It checks nothing: the farm's parser explains what is wrong with the result.
pub fn to_line(arguments: &[String]) -> String {
    let typed = arguments.join(" ");
    let layered =
        Regex::new(r"^(.*?)[,\s]+((?:add|remove|replace|optional|expected)\s*=\s*true(?:[,\s]+(?:optional|expected)\s*=\s*true)?)\s*$")
            .expect("it is valid");
    let Some((_, [fault, key])) = layered.captures(&typed).map(|found| found.extract()) else {
        return action_to_line(arguments);
    };
    let before_key = arguments.iter().scan(0, |start, argument| {
        let room = fault.len().checked_sub(std::mem::replace(start, *start + argument.len() + 1))?;
        Some(argument[..room.min(argument.len())].to_owned())
    });
    let key = Regex::new(r"true[,\s]+").expect("it is valid").replace(key, "true, ");
    format!("{}, {key}", action_to_line(&before_key.collect_vec()).trim_end_matches([',', ' ']))
}

fn action_to_line(arguments: &[String]) -> String {
    /// No argument of a program can hold this.
    const STAND_IN: &str = "\0";
    let typed = arguments.join(" ");
    // Labels and names such as "one of db" have spaces and signs, so they come as in a file.
    let aimed = r#"^\s*(pods|run)\s*=|^\s*\w+\s*=.*["']((one|minority|majority|all) |[\w-]+ of )"#;
    if Regex::new(aimed).expect("it is valid").is_match(&typed) {
        return typed;
    }
    let Some((place, name)) = free_text(arguments, &typed) else { return words_to_line(&typed) };
    let line = words_to_line(&format!("{} {STAND_IN} {}", &typed[..place.start], &typed[place.end..]));
    line.replace(&Value::from(STAND_IN).to_string(), &name)
}

/// The place in what was typed of a target such as "one of db", a `signal`'s process or a `corrupt`'s path, and the same in quotes. That may be any text, so it is
/// taken whole if it is in quotes, or is an argument of its own.
fn free_text(arguments: &[String], typed: &str) -> Option<(Range<usize>, String)> {
    let quoted = Regex::new(r#"^\s*(?:signal\b.*?\bprocess|corrupt\b.*?\bpath)\s*=\s*("(?:[^"\\]|\\.)*"|'[^']*')"#)
        .expect("it is valid");
    if let Some(name) = quoted.captures(typed).and_then(|found| found.get(1)) {
        return Some((name.range(), name.as_str().to_owned()));
    }
    let chosen = Regex::new(r"^((one|minority|majority|all) |[\w-]+ of )[\w, .-]+$").expect("it is valid");
    let (index, name) = match arguments {
        [_, name, ..] if chosen.is_match(name) => (1, name.as_str()),
        [action, ..] if action != "signal" && action != "corrupt" => return None,
        [_, _, path, ..] if path.starts_with('/') => (2, path.as_str()),
        [_, _, name, _] if !typed.contains('=') => (2, name.as_str()),
        _ => arguments
            .iter()
            .enumerate()
            .find_map(|(index, it)| Some((index, it.strip_prefix("process=").or(it.strip_prefix("path="))?)))?,
    };
    let end = arguments[..=index].join(" ").len();
    let bare = name.trim_matches(['"', '\'', ',', '}']);
    (!bare.is_empty() && !bare.contains('=')).then(|| (end - name.len()..end, Value::from(bare).to_string()))
}

/// No other name or value can hold a quote, a brace, a comma or a space, so it does not matter which of those the shell left.
fn words_to_line(typed: &str) -> String {
    let typed = typed.replace(['"', '\'', '{', '}', '='], " ");
    let (action, rest) = typed.trim().split_once(' ').unwrap_or((typed.trim(), ""));
    let (given, needed): (_, &[&str]) = match action {
        "partition" => {
            // A member may be called `port` too.
            let is_option = |at: &usize| {
                rest[..*at].ends_with([' ', ','])
                    && rest[at + 4..].strip_prefix(' ').is_some_and(|it| it.trim_start().starts_with(char::is_numeric))
            };
            let port = rest.match_indices("port").map(|(at, _)| at).find(is_option);
            let others = Regex::new(
                r"one_way|[ ,](refuse(\s+(true|false))?\s*($|,|port|one_way|protocol)|protocol\s+(tcp|udp|icmp))",
            );
            let other = others.expect("it is valid").find(rest).map(|found| found.start());
            let (listed, options) = rest.split_at(port.into_iter().chain(other).fold(rest.len(), usize::min));
            return format!("partition = {}, {}", Value::from_iter(sides(listed)), pairs(&words(options)));
        }
        "heal" => return pairs(&words(&typed)),
        "link" => (words(rest), &["from", "to", "latency"]),
        "disk" => (words(rest), &["member", "flush"]),
        "lookup" => (words(rest), &["member", "delay"]),
        "clock" => (words(rest), &["member", "ahead"]),
        "corrupt" => (words(rest), &["member", "path", "bits"]),
        "throttle" => (words(rest), &["member", "by"]),
        "signal" => (words(rest), &["member", "process", "signal"]),
        _ if rest.is_empty() => return format!("{action} = \"\""),
        _ => return pairs(&words(&typed)),
    };
    // Values that come before any key go in this order.
    let is_key = |word: &&str| SWITCHES.contains(word) || NUMBERS.contains(word) || TEXTS.contains(word);
    // A member may have the name of a key.
    let is_unnamed_member = |key: &&str| ["member", "from", "to"].contains(key) && !given.contains(key);
    let unnamed = given.iter().zip(needed).take_while(|(word, key)| !is_key(word) || is_unnamed_member(key)).count();
    let named = needed.iter().interleave_shortest(&given[..unnamed]).take(2 * unnamed).chain(&given[unnamed..]);
    format!("{action} = {{ {} }}", pairs(&named.copied().collect_vec()))
}

fn words(text: &str) -> Vec<&str> {
    text.split(|letter: char| letter.is_whitespace() || ",[".contains(letter)).filter(|word| !word.is_empty()).collect()
}

/// Brackets, bars or slashes part a partition's sides. With none of those, spaces do, unless they are beside a comma.
fn sides(text: &str) -> impl Iterator<Item = Vec<&str>> {
    let has_marks = text.contains([']', '|', '/']);
    let parts = move |(at, letter): &(usize, char)| match letter {
        ']' | '|' | '/' => true,
        ' ' => !has_marks && !text[..*at].trim_end().ends_with(',') && !text[*at..].trim_start().starts_with(','),
        _ => false,
    };
    let ends = text.char_indices().filter(parts).map(|(at, _)| at).chain([text.len()]);
    let sides = ends.scan(0, |start, end| Some(words(&text[std::mem::replace(start, end + 1)..end])));
    sides.filter(|side| !side.is_empty())
}

/// Keys and values in turn. A switch needs no value.
fn pairs(words: &[&str]) -> String {
    let mut words = words.iter().copied().peekable();
    let pair = || {
        let key = words.next()?;
        Some(match SWITCHES.contains(&key) {
            true => format!("{key} = {}", words.next_if(|value| ["true", "false"].contains(value)).unwrap_or("true")),
            false if NUMBERS.contains(&key) => format!("{key} = {}", words.next().unwrap_or("true")),
            false => format!("{key} = {}", Value::from(words.next().unwrap_or("true"))),
        })
    };
    std::iter::from_fn(pair).join(", ")
}

#[cfg(test)]
mod tests {
    use lockstep_episode::{Episode, Member};

    #[test]
    fn a_member_may_have_the_name_of_a_key() {
        let line = |typed: &str| super::to_line(&Vec::from_iter(typed.split(' ').map(str::to_owned)));
        assert_eq!(line("disk seed full"), r#"disk = { member = "seed", full = true }"#);
        assert_eq!(line("link read seed loss=0.5"), r#"link = { from = "read", to = "seed", loss = 0.5 }"#);
        assert_eq!(line("disk full member=seed"), r#"disk = { full = true, member = "seed" }"#);
    }

    #[test]
    fn words_mean_what_the_files_syntax_does() {
        let episode = Episode::new("e", ["a", "b", "c"].map(|name| Member::new(name, ["x"])).into());
        let cases = [
            ("kill a", "kill = 'a'"),
            ("kill=a", "kill = 'a'"),
            ("partition a b protocol=udp refuse", "partition = [['a'], ['b']], protocol = 'udp', refuse = true"),
            ("partition a b refuse port=80", "partition = [['a'], ['b']], port = 80, refuse = true"),
            ("reset a port=80", "reset = 'a', port = 80"),
            ("lookup a 3s stale", "lookup = { member = 'a', delay = '3s', stale = true }"),
            ("link a b mtu=1400 black_hole", "link = { from = 'a', to = 'b', mtu = 1400, black_hole = true }"),
            ("disk a path=/wal read_only", "disk = { member = 'a', path = '/wal', read_only = true }"),
            ("kill = a", "kill = 'a'"),
            ("kill = \"a\"", "kill = 'a'"),
            ("restart b lose_unsynced", "restart = 'b', lose_unsynced = true"),
            ("kill=b, lose_unsynced=true", "kill = 'b', lose_unsynced = true"),
            ("kill \"a\"", "kill = 'a'"),
            ("kill = 'b' lose_unsynced = true", "kill = 'b', lose_unsynced = true"),
            ("partition = [['a', 'b'], ['c']]", "partition = [['a', 'b'], ['c']]"),
            ("partition=[[a,b],[c]]", "partition = [['a', 'b'], ['c']]"),
            ("partition a b | c", "partition = [['a', 'b'], ['c']]"),
            ("link = { from = 'a', to = 'b', loss = 1 }", "link = { from = 'a', to = 'b', loss = 1 }"),
            ("link={to=b,from=a}", "link = { from = 'a', to = 'b' }"),
            ("link a b loss=0.5", "link = { from = 'a', to = 'b', loss = 0.5 }"),
            ("link a b 1s", "link = { from = 'a', to = 'b', latency = '1s' }"),
            ("disk c flush=1s", "disk = { member = 'c', flush = '1s' }"),
            ("disk c flush=1s add=true", "disk = { member = 'c', flush = '1s' }, add = true"),
            ("partition = [['a'], ['b']], remove = true", "partition = [['a'], ['b']], remove = true"),
            ("crash a", "crash = 'a'"),
            ("kill a lose_unsynced=false", "kill = 'a', lose_unsynced = false"),
            ("partition a b,c one_way", "partition = [['a'], ['b', 'c']], one_way = true"),
            ("partition = [['a'], ['b']], one_way = true", "partition = [['a'], ['b']], one_way = true"),
            ("partition a b port=2379 one_way", "partition = [['a'], ['b']], one_way = true, port = 2379"),
            ("partition = [['a'], ['b']], port = 53", "partition = [['a'], ['b']], port = 53"),
            ("link a b jitter=5ms duplicate=0.5", "link = { from = 'a', to = 'b', jitter = '5ms', duplicate = 0.5 }"),
            ("link a b bandwidth=1Mbit/s", "link = { from = 'a', to = 'b', bandwidth = '1Mbit/s' }"),
            ("disk a full fail=0.1", "disk = { member = 'a', full = true, fail = 0.1 }"),
            ("disk a", "disk = { member = 'a' }"),
            ("clock a 30s", "clock = { member = 'a', ahead = '30s' }"),
            ("throttle member=a by=10", "throttle = { member = 'a', by = 10 }"),
            ("signal a kube-proxy STOP", "signal = { member = 'a', process = 'kube-proxy', signal = 'STOP' }"),
            (
                "signal a x HUP expected=true",
                "signal = { member = 'a', process = 'x', signal = 'HUP' }, expected = true",
            ),
            (
                "signal a x HUP optional=true expected=true",
                "signal = { member = 'a', process = 'x', signal = 'HUP' }, expected = true",
            ),
            ("signal a signal=9 process=x", "signal = { member = 'a', process = 'x', signal = 'KILL' }"),
            ("clock a behind=1m drift=-0.5", "clock = { member = 'a', behind = '1m', drift = -0.5 }"),
            ("disk a stall read=1s fail_reads=1", "disk = { member = 'a', stall = true, read = '1s', fail_reads = 1 }"),
            ("corrupt a /d,[1]/* bits=2", "corrupt = { member = 'a', path = '/d,[1]/*', bits = 2 }"),
            ("corrupt member=a path=/d cut=1KiB", "corrupt = { member = 'a', path = '/d', cut = '1KiB' }"),
            ("corrupt = { member = 'a', path = '/my data' }", "corrupt = { member = 'a', path = '/my data' }"),
            ("reboot a grace=1s", "reboot = 'a', grace = '1s'"),
            ("heal", "heal = true"),
            ("heal = true", "heal = true"),
            ("partition a, b c", "partition = [['a', 'b'], ['c']]"),
            ("partition a b , c, port=1", "partition = [['a'], ['b', 'c']], port = 1"),
            ("partition a,b c", "partition = [['a', 'b'], ['c']]"),
            (
                "link from=a to=b latency=80ms loss=0.05",
                "link = { from = 'a', to = 'b', latency = '80ms', loss = 0.05 }",
            ),
            ("disk member=c flush=1s", "disk = { member = 'c', flush = '1s' }"),
        ];
        for (typed, meant) in cases {
            let line = super::to_line(&typed.split(' ').map(String::from).collect::<Vec<_>>());
            assert_eq!(episode.parse_fault(&line), Ok(episode.parse_fault(meant).unwrap()), "{line}");
        }
    }

    #[test]
    fn a_process_may_have_any_name() {
        let episode = Episode::new("e", vec![Member::new("a", ["x"])]);
        for name in ["npm start", "nginx: worker", "port", "(sd-pam)", "a,b [c]", "it's"] {
            let meant = format!("signal = {{ member = 'a', process = \"{name}\", signal = 'STOP' }}");
            let keyed = format!("process={name}");
            for typed in [&[&*meant][..], &["signal", "a", name, "STOP"], &["signal", "a", &keyed, "signal=STOP"]] {
                let line = super::to_line(&typed.iter().map(|word| word.to_string()).collect::<Vec<_>>());
                assert_eq!(episode.parse_fault(&line), Ok(episode.parse_fault(&meant).unwrap()), "{line}");
            }
        }
    }

    #[test]
    fn a_target_may_be_one_argument_of_several_words() {
        let line = |words: [&str; 3]| super::to_line(&words.map(str::to_owned));
        assert_eq!(
            line(["kill", "one of db", "lose_unsynced"]),
            line(["kill", "db", "lose_unsynced"]).replace("db", "one of db")
        );
    }

    #[test]
    fn a_key_may_follow_free_text() {
        let line = |typed: &[&str]| super::to_line(&Vec::from_iter(typed.iter().map(|word| word.to_string())));
        for fault in [
            &["signal = { member = 'a', process = 'Web Content', signal = 'HUP' }"][..],
            &["signal", "a", "Web Content", "HUP"],
            &["signal", "a", "signal=HUP", "process=é, b"],
            &["corrupt", "a", "/my data"],
        ] {
            let meant = format!("{}, optional=true", line(fault));
            assert_eq!(line(&[fault, &["optional=true"]].concat()), meant);
            let (last, others) = fault.split_last().unwrap();
            assert_eq!(line(&[others, &[&format!("{last}, optional=true")]].concat()), meant);
        }
    }

    #[test]
    fn an_aimed_fault_stays_as_it_was_typed() {
        for typed in [
            "kill = 'leader of a, b'",
            "partition = [['one follower'], ['others']], remove = true",
            "run = { member = 'a', action = 'compact' }",
            "pods = { action = 'kill', labels = 'app=db,role!=primary' }",
        ] {
            assert_eq!(super::to_line(&[typed.to_owned()]), typed);
        }
    }

    #[test]
    fn a_key_may_follow_a_bare_comma() {
        let line = |typed: &str| super::to_line(&[typed.to_owned()]);
        assert_eq!(line("kill='n',optional=true"), line("kill='n', optional=true"));
    }
}
