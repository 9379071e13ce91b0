//! Turns the words of serde and the TOML parser into a problem and a fix.

use super::error::Problem;
use crate::suggest;
use regex::Regex;

/// Keys that end up inside the last table when they are added at the end of a file.
pub const TOP_LEVEL_KEYS: [&str; 20] = [
    "include",
    "zones",
    "compose",
    "profiles",
    "duration",
    "limit",
    "real_limit",
    "patience",
    "seed",
    "date",
    "computing",
    "warp",
    "slack",
    "latency",
    "spread",
    "cores",
    "guest_faults",
    "pcap",
    "mute",
    "fork_at",
];

/// `text` is what was read.
pub fn explain(error: &toml::de::Error, text: &str) -> Problem {
    let (before, after) = text.split_at(text.floor_char_boundary(error.span().map_or(0, |span| span.start)));
    let (message, help) = advise(error.message().trim_end(), before, after);
    Problem::new(error.span(), message, help)
}

/// The mistake is at the start of `after`.
fn advise(message: &str, before: &str, after: &str) -> (String, String) {
    let mut quoted = message.split('`').skip(1).step_by(2);
    let word = quoted.next().unwrap_or_default();
    let keys = open_keys(before);
    let form = keys.iter().find(|key| ["env", "files", "vars"].contains(key)).or(keys.last()).and_then(|key| form(key));
    let line = [before.rsplit('\n').next(), after.lines().next()].map(Option::unwrap_or_default).concat();
    let heading = Some(line.trim()).filter(|line| line.starts_with('[') && keys.is_empty());
    let heading = heading.and_then(|line| line.trim_start_matches('[').split(']').next());
    if message.starts_with("unknown field") {
        let known_elsewhere = suggest::nearest(word, quoted.clone()).is_none() && TOP_LEVEL_KEYS.contains(&word);
        let help = match known_elsewhere {
            true => format!("move `{word}` to the top of the file, above the first [[table]]"),
            false => suggest::choose_from(word, quoted),
        };
        (format!("unknown key `{word}`"), help)
    } else if message.starts_with("unknown variant") {
        (format!("unknown value `{word}`"), suggest::choose_from(word, quoted))
    } else if message.starts_with("missing field") {
        (format!("`{word}` is missing"), format!("add `{word} = ...` to this table"))
    } else if let Some(name) = heading {
        let is_list = ["member", "fault", "branch", "branch.fault", "sweep", "as_branch"].contains(&name);
        match (is_list, line.trim().starts_with("[[")) {
            (true, false) => ("expected a list of tables".into(), format!("use double brackets, as in [[{name}]]")),
            (true, true) => {
                (message.into(), format!("write [[{name}]] for each, on a line of its own, and no other `{name}`"))
            }
            (false, _) => {
                (format!("cannot read the table `{name}`"), format!("write [{name}] once, in single brackets"))
            }
        }
    } else if message.starts_with("duplicate key") {
        ("the key is given twice".into(), "keep one, or begin another table above it, such as a [[fault]]".into())
    } else if message.contains("expected `=`") {
        (
            "expected `=` after a key".into(),
            "write KEY = VALUE, with a point in numbers such as 0.05, and begin a comment with #".into(),
        )
    } else if let Some((found, wanted)) = message.split_once(", expected ").filter(|_| is_of_serde(message)) {
        let is_own = wanted.starts_with("a number with a unit");
        let found = match found {
            _ if wanted == "a sequence" => "expected a list".into(),
            "invalid type: sequence" => "a list cannot stand here".into(),
            "invalid type: map" => "a table cannot stand here".into(),
            _ => found.to_owned(),
        };
        (found, form.filter(|_| !is_own).unwrap_or_else(|| format!("write {}", in_plain_words(wanted))))
    } else if let Some((problem, help)) = message.rsplit_once("; ") {
        (problem.into(), help.into())
    } else if line.contains(['“', '”', '‘', '’', '\u{a0}']) {
        (message.into(), "use straight quotes and plain spaces; pasted text may hide no-break spaces".into())
    } else if message.contains("escape") || message.contains("unicode") {
        ("a backslash in double quotes begins an escape".into(), "write it twice, or use 'single quotes'".into())
    } else {
        let usual = "put text in straight quotes, but not numbers, true or false, and close each quote and bracket";
        (message.split(", expected ").next().unwrap_or(message).into(), form.unwrap_or(usual.into()))
    }
}

fn is_of_serde(message: &str) -> bool {
    ["invalid type", "invalid value", "invalid length"].iter().any(|start| message.starts_with(start))
}

fn in_plain_words(wanted: &str) -> &str {
    match wanted {
        "u16" | "u32" | "u64" => "a whole number that is neither negative nor too large, with no quotes",
        "f64" => "a number, with no quotes",
        "a boolean" => "true or false, with no quotes",
        "a string" | "path string" => "one text, in quotes",
        "a sequence" => "a list, in brackets",
        _ if wanted == "a map" || wanted.starts_with("struct ") => "a table, as in { key = \"value\" }",
        _ => wanted,
    }
}

/// How a key's value is written.
fn form(key: &str) -> Option<String> {
    let (value, remark) = match key {
        "loss" | "duplicate" | "fail" | "fail_reads" => ("0.05", ", from 0 to 1: 0.05 is 5%"),
        "at" | "start" | "limit" | "real_limit" | "patience" | "fork_at" | "ahead" | "behind" | "grace" => {
            (r#""90s""#, "")
        }
        "latency" | "jitter" | "flush" | "read" | "write" | "delay" | "slack" => (r#""80ms""#, ""),
        "memory" | "output" => (r#""512MiB""#, ""),
        "bandwidth" => (r#""10Mbit/s""#, ""),
        "gap" | "lasting" | "step" => (r#"["1s", "30s"]"#, ", the least and the most"),
        "kill" | "restart" | "crash" | "relaunch" | "freeze" | "thaw" | "shutdown" | "reboot" | "wipe" | "from"
        | "to" | "reset" | "readdress" => (r#""a""#, ", with the name of one member or one table"),
        "partition" => (r#"[["a", "b"], ["c"]]"#, ", with each side in brackets of its own"),
        "heal" | "one_way" | "replace" | "add" | "remove" | "full" | "stall" | "verdict" | "may_crash" | "optional"
        | "expected" | "lose_unsynced" | "guest_faults" | "refuse" | "black_hole" | "stale" | "read_only" => {
            ("true", ", with no quotes")
        }
        "link" => (r#"{ from = "a", to = "b", latency = "80ms" }"#, ""),
        "disk" => (r#"{ member = "a", flush = "50ms" }"#, r#" in a fault, and disk = "4GiB" in a member"#),
        "lookup" => (r#"{ member = "a", delay = "3s" }"#, ""),
        "mtu" => ("1400", ", in bytes"),
        "clock" => (r#"{ member = "a", ahead = "30s" }"#, ""),
        "throttle" => (r#"{ member = "a", by = 10 }"#, ""),
        "signal" => (r#"{ member = "a", process = "kubelet", signal = "KILL" }"#, ""),
        "corrupt" => (r#"{ member = "a", path = "/var/lib/app/*", bits = 1 }"#, ""),
        "zone" => (r#""east""#, ", or with a list for a `count`"),
        "include" => (r#""cluster.toml""#, ", or with a list"),
        "zones" => (r#"{ east = { west = "30ms" } }"#, ""),
        "drift" => ("0.01", ", which is 1% fast; -0.01 is 1% slow"),
        "by" => ("10", ", a number from 1 to 1000"),
        "cpus" => ("2", ", a whole number from 1 to 64"),
        "port" => ("2379", ", one number from 1 to 65535"),
        "ports" => ("[2379, 2380]", ""),
        "command" | "on_failure" => (r#"["sh", "-c", "a | b"]"#, ", in brackets, with each word in quotes"),
        "results" | "follow" | "paths" | "disk_paths" => (r#"["/var/log/app.log"]"#, ""),
        "actions" => (r#"["kill", "partition"]"#, ""),
        "members" | "processes" | "mute" => (r#"["a", "b"]"#, ""),
        "env" | "vars" => (r#"{ NAME = "value" }"#, ", with each value in quotes"),
        "files" => (r#"{ "/guest/path" = "local/path" }"#, ""),
        "warp" => (r#""jump""#, r#", "slack" or "off""#),
        "computing" => (r#""charged""#, r#" or "free""#),
        _ => return None,
    };
    Some(format!("write it as in {key} = {value}{remark}"))
}

/// The keys whose values are open at the end of a text, outermost first. The parser gives none for what it cannot read.
fn open_keys(text: &str) -> Vec<&str> {
    let pattern = r#"(?s)""".*?"""|'''.*?'''|"(?:[^"\\\n]|\\.)*"|'[^'\n]*'|#[^\n]*|([\w-]+)[ \t]*=|[\[\]{}\n]"#;
    // For the file and each open bracket, its latest key.
    let mut keys = vec![None];
    for token in Regex::new(pattern).expect("it is valid").captures_iter(text) {
        let innermost = keys.len() - 1;
        match (&token[0], token.get(1)) {
            (_, Some(key)) => keys[innermost] = Some(key.as_str()),
            ("[" | "{", _) => keys.push(None),
            ("]" | "}", _) => keys.truncate(innermost.max(1)),
            ("\n", _) if innermost == 0 => keys[0] = None,
            _ => {}
        }
    }
    keys.into_iter().flatten().collect()
}
