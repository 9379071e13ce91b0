//! Every reader of a batch agrees on what passed.

use crate::support::{
    members::{judge, member},
    nodes::Nodes,
};
use serde_json::Value;

/// Each sweep's keys, with the words in which it is no pass.
const SWEEPS: [(&str, Option<&str>); 5] = [
    ("members = ['db']\nprocesses = ['server']", None),
    ("members = ['db', 'other']\nprocesses = ['server', 'helper']", None),
    ("members = ['db']\nprocesses = ['misspelt']", Some("no random `signal misspelt` acted")),
    ("members = ['db', 'other']\nprocesses = ['server']", Some("ever acted on `other`")),
    ("members = ['db', 'other']\nprocesses = ['server', 'helper']\nfaults = 30", Some("every branch missed")),
];

fn episode(sweep: &str) -> String {
    let running = |name, process| {
        member(name, &["sh", "-c", &format!("cp /bin/sleep /{process}; while :; do /{process} 1000; done")])
    };
    let members = running("db", "server") + &running("other", "helper") + &judge(400);
    format!("seed = 1\n{members}[[sweep]]\ncount = 16\nactions = ['signal']\ngap = ['1s', '2s']\n{sweep}")
}

#[test]
fn every_reader_agrees_on_which_branches_and_sweeps_passed() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let mut all_passed = 0;
    for (nth, (sweep, flaw)) in SWEEPS.into_iter().enumerate() {
        let (name, code) = (&format!("b{nth}"), i32::from(flaw.is_some()));
        let ran = nodes.run(&episode(sweep), &["--batch", name, "--json", "--junit", "junit.xml"]).exits(code);
        let reports = Vec::from_iter(ran.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        // A fault that finds nothing leaves a notice, which owes nothing to the counts below.
        let has_missed = |report: &&Value| report["notices"].to_string().contains("did nothing");
        for report in &reports {
            assert_eq!(report["outcome"], if has_missed(&report) { "untried" } else { "pass" });
        }
        let untried = reports.iter().filter(has_missed).count();
        let (passed, batch) = (16 - untried, nodes.batch(name));
        assert_eq!(untried > 0, nth > 0);
        assert_eq!((&batch["passed"], &batch["untried"]), (&passed.into(), &untried.into()));
        assert_eq!(batch["conclusion"]["result"], if flaw.is_some() { "incomplete" } else { "passed" });
        let junit = nodes.read("junit.xml");
        assert_eq!((junit.matches("<skipped").count(), junit.contains("<error")), (untried, flaw.is_some()));
        for said in [batch["conclusion"].to_string(), ran.stderr, nodes.lockstep(&["collect", name]).exits(code).stderr]
        {
            assert!(said.contains(flaw.unwrap_or("")), "{said}");
        }
        all_passed += passed;
        assert_eq!(nodes.metric(0, r#"lockstep_episodes_total{outcome="pass"}"#), all_passed as f64);
    }
}

#[test]
fn bench_counts_only_passes_and_goes_by_the_batchs_conclusion() {
    let scratch = crate::support::Scratch::new();
    for (sweep, flaw) in &SWEEPS[1..4] {
        scratch.write("e.toml", episode(sweep));
        let said = scratch.lockstep(&["bench", "e.toml", "--rounds", "1", "--json"]).exits(flaw.is_some().into());
        let round = &serde_json::from_str::<Value>(&said.stdout).unwrap()["rounds"][0];
        assert!(round["right"].as_u64().unwrap() < 16 && (round["wrong"] != 0) == flaw.is_some(), "{round}");
    }
}

#[test]
fn a_branch_that_is_run_alone_is_untried_as_when_it_is_forked() {
    let scratch = crate::support::Scratch::new();
    for (top, flags) in [("", &[][..]), ("fork_at = '500ms'\n", &[]), ("fork_at = '500ms'\n", &["--fresh"])] {
        for (sweep, outcome) in [(SWEEPS[0].0, "pass"), (SWEEPS[2].0, "untried")] {
            let (text, code) = (top.to_owned() + &episode(sweep), (outcome != "pass").into());
            scratch.run(&text, &[&["--branch", "sweep-0"], flags].concat()).exits(code);
            assert_eq!(scratch.report("episode.sweep-0")["outcome"], outcome);
        }
    }
}

#[test]
fn the_replay_of_a_sweep_exits_as_the_sweep_did() {
    for (sweep, flaw) in [SWEEPS[1], SWEEPS[3]] {
        let (scratch, code) = (crate::support::Scratch::new(), flaw.is_some().into());
        scratch.run(&episode(sweep), &[]).exits(code);
        let said = scratch.lockstep(&["replay", "out"]).exits(code);
        assert!(said.stdout.contains("missed a fault") && said.stderr.contains(flaw.unwrap_or("")), "{}", said.stderr);
    }
}
