//! Faults as people type them at a shell, which eats the quotes that an episode file needs.

use itertools::Itertools;
use serde_json::Value;

pub const EXAMPLES: &str = "Examples:
  lockstep fault ID kill etcd0
  lockstep fault ID restart etcd0 lose_unsynced
  lockstep fault ID partition etcd0,etcd1 etcd2
  lockstep fault ID heal
  lockstep fault ID link from=etcd0 to=etcd1 latency=80ms loss=0.05
  lockstep fault ID disk member=etcd0 flush=50ms
  lockstep fault ID 'kill = \"etcd0\"'";

/// Rewrites words as a one-line fault. It checks nothing: the farm's parser explains what is wrong with the result.
pub fn to_line(arguments: &[String]) -> String {
    let typed = arguments.join(" ");
    if typed.contains(['"', '\'', '[', '{']) {
        return typed;
    }
    let mut words = typed.split([' ', '=']).filter(|word| !word.is_empty());
    let action = words.next().unwrap_or_default();
    let words: Vec<_> = words.collect();
    match (action, words.as_slice()) {
        ("partition", sides) => {
            let sides = sides.iter().map(|side| Vec::from_iter(side.split(',')));
            format!("partition = {}", Value::from_iter(sides))
        }
        ("link" | "disk", settings) => format!("{action} = {{ {} }}", pairs(settings)),
        (_, [member, rest @ ..]) if !rest.is_empty() => format!("{}, {}", pairs(&[action, member]), pairs(rest)),
        (_, rest) => pairs(&[&[action], rest].concat()),
    }
}

/// Keys and values in turn. A last key with no value is a switch.
fn pairs(words: &[&str]) -> String {
    let pair = |pair: &[&str]| match (pair[0], pair.get(1).unwrap_or(&"true").trim_end_matches(',')) {
        (key @ ("heal" | "loss" | "lose_unsynced"), value) => format!("{key} = {value}"),
        (key, value) => format!("{key} = {}", Value::from(value)),
    };
    words.chunks(2).map(pair).join(", ")
}

#[cfg(test)]
mod tests {
    use lockstep_episode::parse_fault;

    #[test]
    fn words_mean_what_the_files_syntax_does() {
        let members = ["a", "b", "c"].map(String::from);
        let cases = [
            ("kill a", "kill = 'a'"),
            ("kill=a", "kill = 'a'"),
            ("kill = a", "kill = 'a'"),
            ("kill = \"a\"", "kill = 'a'"),
            ("restart b lose_unsynced", "restart = 'b', lose_unsynced = true"),
            ("kill=b, lose_unsynced=true", "kill = 'b', lose_unsynced = true"),
            ("heal", "heal = true"),
            ("heal = true", "heal = true"),
            ("partition a,b c", "partition = [['a', 'b'], ['c']]"),
            (
                "link from=a to=b latency=80ms loss=0.05",
                "link = { from = 'a', to = 'b', latency = '80ms', loss = 0.05 }",
            ),
            ("disk member=c flush=1s", "disk = { member = 'c', flush = '1s' }"),
        ];
        for (typed, meant) in cases {
            let line = super::to_line(&typed.split(' ').map(String::from).collect::<Vec<_>>());
            assert_eq!(parse_fault(&line, &members), Ok(parse_fault(meant, &members).unwrap()), "{line}");
        }
    }
}
