//! Files that share a cluster.

use crate::support::{Scratch, members::*};

const CLUSTER: &str = "name = 'shared'
limit = '1s'
vars = { n = 2, word = 1.10 }
[[member]]
name = 'db'
count = '{n}'
command = ['sh', '-c', 'echo $(cat /a /b) $A $B {word}; sleep 1h']
env = { A = 'shared', B = 'shared' }
files = { '/a' = 'data' }
[[fault]]
at = '500ms'
restart = 'db0'
";

fn scratch() -> Scratch {
    let (scratch, judge) = (Scratch::new(), judge(3) + &faults(&[(2, "restart = 'db0'")]));
    let db = "[[member]]\nname = 'db'\nenv.B = 'own'\nfiles = { '/b' = 'data' }";
    scratch
        .write("suite/parts/cluster.toml", CLUSTER)
        .write("suite/parts/data", "theirs\n")
        .write("suite/data", "mine");
    scratch.write("suite/parts/again.toml", "include = 'cluster.toml'");
    scratch.write(
        "suite/own.toml",
        format!("include = ['parts/again.toml', 'parts/cluster.toml']\nlimit = '9s'\nvars.n = 3\n{judge}{db}"),
    );
    scratch
}

#[test]
fn a_file_is_laid_over_those_that_it_includes() {
    let scratch = scratch();
    scratch.lockstep(&["run", "suite"]).ok();
    assert_eq!(scratch.stdout("own", "db0"), "theirs mine shared own 1.10\n".repeat(3));
    assert_eq!(scratch.record("own").members.last().map(|it| (it.index, &*it.name)), Some((3, "judge")));
    assert!(scratch.lockstep(&["check", "suite/own.toml", "--set", "n=5"]).ok().contains("db4"));
}

#[test]
fn a_mistake_is_shown_in_the_file_that_has_it() {
    for (right, wrong, why) in [
        ("count = '{n}'", "cuont = 2", "cluster.toml:6: unknown key `cuont`"),
        ("'{n}'", "'{m}'", "cluster.toml:6: `count` cannot be {m}"),
        ("'data'", "'date'", "cluster.toml:9: "),
        ("'db0'", "'db9'", "cluster.toml:12: there is no member `db9`"),
        ("'500ms'", "'500ms", "cluster.toml:11: "),
        ("name = 'shared'", "include = '../own.toml'", "it would include itself"),
        ("name = 'shared'", "include = 'absent.toml'", "absent.toml: no such file"),
    ] {
        let scratch = scratch();
        scratch.write("suite/parts/cluster.toml", CLUSTER.replace(right, wrong));
        let refusal = scratch.lockstep(&["check", "suite/own.toml"]).exits(2).stderr;
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn an_included_file_that_gives_a_verdict_is_run_too() {
    let scratch = Scratch::new();
    scratch.write("suite/timed.toml", format!("duration = '1s'\n{}", member("db", &["sleep", "1h"])));
    scratch.write("suite/judged.toml", judge(1)).write("suite/heir.toml", "include = 'judged.toml'");
    scratch.write("suite/all.toml", "include = ['timed.toml', 'heir.toml']");
    assert_eq!(scratch.lockstep(&["run", "suite", "--json"]).json_lines().len(), 4);
}
