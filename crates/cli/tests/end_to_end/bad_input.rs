//! Bad input ends a command with exit code 2 before anything starts.

use crate::support::Scratch;
use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

const GOOD: &str = "[[member]]\nname = 'a'\ncommand = ['true']\nverdict = true\n";

#[test]
fn a_mistyped_key_is_shown_with_its_file_line_and_fix() {
    let scratch = Scratch::new();
    scratch.write("good.toml", GOOD).write("my case.toml", "[[member]]\nname = 'a'\ncomand = ['true']\n");
    let refused = scratch.lockstep(&["run", "good.toml", "my case.toml"]).exits(2);
    assert_eq!(
        refused.stderr,
        "error: my case.toml:3: unknown key `comand`\n    3 | comand = ['true']\n help: did you mean `command`?\n"
    );
    assert!(!scratch.path("out").exists());
}

#[test]
fn each_refusal_names_its_cause() {
    let scratch = Scratch::new();
    scratch.write("good.toml", GOOD).write("endless.toml", GOOD.replace("verdict = true", ""));
    scratch.write("lost.toml", GOOD.replace("'true'", "'no-such-program'"));
    scratch.write("pair.toml", format!("{GOOD}count = 2"));
    let cases = [
        ("run absent.toml", "absent.toml: cannot read it"),
        ("run lost.toml", "lost.toml:3: `a` cannot run `no-such-program`"),
        ("run endless.toml", "add `verdict = true`"),
        ("run good.toml good.toml", "both hold an episode `good`"),
        ("run good.toml --spread 2 --hosts 2", "cannot be spread over 2 hosts"),
        ("run pair.toml --spread 2", "add --hosts 2"),
        ("run good.toml --repeat 0", "--repeat"),
        ("run good.toml --warp fast", "jump, off, slack"),
        ("run good.toml --warp off --slack 1ms", "--slack has no effect"),
        ("run good.toml --strace b", "no member `b`"),
        ("run good.toml --branch b", "no branch `b`"),
        ("run good.toml --out good.toml/out", "good.toml/out: Not a directory"),
        ("run good.toml --junit .", "Is a directory"),
        ("run good.toml --detach", "give --server"),
        ("run good.toml --server http://127.0.0.1:1", "LOCKSTEP_TOKEN"),
        ("start good.toml", "lockstep up"),
        ("start good.toml --until 5", "not a duration"),
        ("pause 12", "16 hex digits"),
        ("logs absent", "no such cluster or folder"),
        ("explain .", "holds no results"),
        ("init good.toml", "File exists"),
    ];
    for (command, cause) in cases {
        let refused = scratch.lockstep(&Vec::from_iter(command.split(' '))).exits(2);
        assert!(refused.stderr.contains(cause) && refused.stdout.is_empty(), "{command}: {}", refused.stderr);
    }
    assert_eq!(scratch.read("good.toml"), GOOD);
}

#[test]
fn with_json_an_error_is_json() {
    let refused = Scratch::new().lockstep(&["run", "absent.toml", "--json"]).exits(2);
    assert_eq!(serde_json::from_str::<serde_json::Value>(&refused.stderr).unwrap()["code"], 2);
}

#[test]
fn an_episode_whose_path_has_no_json_is_refused_by_name() {
    let scratch = Scratch::new();
    scratch.write("good.toml", format!("{GOOD}files = {{ '/f' = 'f' }}")).write("f", "");
    scratch.shell(r"odd=$(printf 'odd\377'); mkdir $odd; mv good.toml f $odd");
    let check = |flags: &[&str]| scratch.command(flags).arg(OsStr::from_bytes(b"odd\xff/good.toml")).output().unwrap();
    assert!(check(&["check"]).status.success());
    let refused = check(&["check", "--json"]);
    assert_eq!((refused.status.code(), refused.stdout.len()), (Some(2), 0));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("odd\u{fffd}/f: JSON cannot"));
}
