//! A batch's boots and its end are planned for the whole farm.

use crate::support::{Running, eventually, nodes::*};
use std::collections::BTreeSet;

/// Its snapshot has several chunks. Its test takes long enough for other hosts to join in.
fn episode(name: &str) -> String {
    format!(
        "name = '{name}'\nfork_at = '10s'\n[[member]]\nname = 'server'\n\
         command = ['sh', '-c', 'head -c 9000000 /dev/urandom > /noise; sleep 1000']\n\
         [[member]]\nname = 'test'\nverdict = true\nstart = '10s'\ncommand = ['sh', '-c', 'seq 3000000 | cksum; echo {name}']\n"
    )
}

fn submit(nodes: &Nodes, batch: &str, files: usize) {
    let files = Vec::from_iter((0..files).map(|nth| format!("{batch}{nth}.toml")));
    files.iter().for_each(|file| _ = nodes.write(file, episode(file.trim_end_matches(".toml"))));
    let files = files.iter().map(String::as_str);
    nodes.lockstep(&Vec::from_iter(["run", "--detach", "--batch", batch].into_iter().chain(files))).ok();
}

fn machines(nodes: &Nodes) -> [Running; 3] {
    ["a", "b", "c"].map(|name| nodes.machine(name, 1))
}

#[test]
fn a_batch_has_only_the_boots_that_it_needs_and_the_next_has_what_those_have_left() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), machines(&nodes));
    let (mut boots, mut hosts) = (BTreeSet::new(), BTreeSet::new());
    for (batch, files) in [("first", 55), ("second", 6)] {
        submit(&nodes, batch, files);
        let reports = nodes.collect(batch, 0);
        boots.extend(reports.iter().map(|report| report["boot"].to_string()));
        hosts.extend(reports.iter().map(|report| report["hosts"]["test"].to_string()));
        assert_eq!((reports.len(), boots.len(), hosts.len()), (files, 2, 3));
    }
    nodes.lockstep(&["replay", "out/second0"]).exits(0);
}

#[test]
fn the_death_of_the_host_that_boots_and_then_of_the_leader_costs_no_verdict() {
    let nodes = Nodes::new(1);
    let (mut leader, mut agents) = (nodes.controller(0, &["--data", "data"]), machines(&nodes));
    submit(&nodes, "batch", 20);
    let is_busy = |name: &&str| nodes.host(name).unwrap()["clusters"] != 0;
    let has_ended = || (nodes.batch("batch")["passed"] == 20).then_some(0);
    kill(&mut agents[eventually("one boots", || ["a", "b", "c"].iter().position(is_busy).or_else(has_ended))]);
    eventually("one has passed", || (nodes.batch("batch")["passed"] != 0).then_some(()));
    kill(&mut leader);
    let _leader = nodes.controller(0, &["--data", "data"]);
    let reports = nodes.collect("batch", 0);
    assert_eq!(reports.len(), 20);
    for name in reports.iter().map(|report| report["name"].as_str().unwrap()) {
        assert!(nodes.stdout(name, "test").ends_with(&format!("\n{name}\n")));
    }
}

#[test]
fn a_last_episode_starts_without_a_free_core() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), nodes.machine("a", 2), nodes.machine("b", 2));
    let endless = "limit = '3000d'\n[[member]]\nname = 'm'\nverdict = true\n\
                   command = ['sh', '-c', 'while :; do seq 1000 | wc > /dev/null; done']\n";
    nodes.submit("batch", endless, &["--repeat", "5"]);
    eventually("all have started", || (nodes.lockstep(&["status", "--json"]).json_lines().len() == 5).then_some(()));
}
