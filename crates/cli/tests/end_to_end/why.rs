//! `lockstep why` finds planted causes.

use crate::support::{Farm, Scratch};
use serde_json::Value;

/// At 20 s the store spoils its file one time in sixteen, and says nothing. It notices only when it starts again.
const UNLUCKY: &str = r#"
computing = 'free'
seed = 1
date = '2027-01-05T12:00:00Z'
fork_at = '5s'
[[member]]
name = 'store'
command = ['sh', '-c', '''
[ -e /spoilt ] && { echo bad file; exit 1; }
[ -e /begun ] || { : > /begun; sleep 20; echo compacting; read id < /proc/sys/kernel/random/uuid; case $id in 0*) : > /spoilt; esac; }
exec sleep 1h''']
[[member]]
name = 'judge'
verdict = true
command = ['sh', '-c', 'sleep 300; grep ^sweep /run/lockstep/branch']
[[sweep]]
count = 100
actions = ['relaunch']
gap = ['200s', '200s']
"#;

fn moments(answer: &Value) -> Vec<(&str, u64)> {
    let moments = answer["moments"].as_array().unwrap().iter();
    moments
        .map(|it| (it["later_faults"].as_str().unwrap(), (it["at_ns"].as_f64().unwrap() / 1e9).round() as u64))
        .collect()
}

#[test]
fn it_names_the_bad_luck_and_the_fault_that_brought_it_out() {
    let scratch = Scratch::new();
    let ran = scratch.run(UNLUCKY, &["--json", "--brief"]).exits(1).stdout;
    let reports = ran.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let failed = reports.filter(|report| report["outcome"] == "fail").min_by_key(|it| it["name"].to_string()).unwrap();
    let answer = scratch.lockstep(&["why", failed["folder"].as_str().unwrap(), "--json"]).json();
    assert_eq!(moments(&answer), [("kept", 20), ("dropped", 205)], "{answer}");
    assert_eq!(answer["moments"][1]["faults"][0]["action"], "relaunch = \"store\"");
}

#[test]
fn it_takes_an_id_plots_a_fault_that_always_tells_and_leaves_nothing_on_the_farm() {
    let farm = Farm::up(1);
    let episode = "fault = [{ at = '7s', freeze = 'm' }, { at = '8s', thaw = 'm' }, { at = '33s', relaunch = 'm' }]\n\
                   [[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo >> /boots; sleep 90; test $(wc -l < /boots) = 1']";
    farm.run(episode, &[]).exits(1);
    let said = farm.lockstep(&["why", farm.report("episode")["id"].as_str().unwrap()]).ok();
    assert!(
        said.contains("Without the later faults, the failure rate rose between 33.000s and 33.001s, from 0% to 100%"),
        "{said}"
    );
    assert!(said.ends_with("! relaunch = \"m\"") && !said.contains("With the later faults"), "{said}");
    assert_eq!(farm.lockstep(&["batches", "--json"]).json_lines().len(), 1);

    farm.run(&episode.replace("= 1'", "= 2'"), &[]).exits(0);
    assert!(farm.lockstep(&["why", "out/episode"]).exits(2).stderr.contains("not a failure"));
}

#[test]
fn it_names_the_fault_behind_a_timeout() {
    let scratch = Scratch::new();
    let episode = "limit = '2m'\nfault = [{ at = '33s', relaunch = 'm' }]\n\
                   [[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '90']";
    scratch.run(episode, &[]).exits(1);
    assert_eq!(moments(&scratch.lockstep(&["why", "out/episode", "--json"]).json()), [("dropped", 33)]);
}
