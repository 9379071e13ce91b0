//! An object store that loses what it has confirmed is refused, until it is back or a person restores the farm.

use crate::farm_identity::{batches, refused, to_forget};
use crate::support::nodes::{Nodes, kill, napper, spawn};
use crate::support::{eventually, files_in};
use rustix::process::Signal;
use std::{collections::HashSet, fs};

const SHARED: &[&str] = &["--objects", "objects", "--data", "data"];

pub fn await_refusal(nodes: &Nodes, controller: usize, sign: &str) -> String {
    let why = eventually(sign, || nodes.get(controller, "/readyz").filter(|answer| answer.contains(sign)));
    assert!(nodes.get(controller, "/v1/batches").unwrap().contains("503 Service Unavailable"));
    why
}

fn submit(nodes: &Nodes, batch: &str) {
    nodes.submit(batch, &napper("e", 0.0, 0), &[]);
}

fn nothing_confirmed_is_undone(forget: &str, sign: &str, leader_lives: bool) {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, SHARED), nodes.agent("a", 4));
    let endless = napper("endless", 9999.0, 0);
    submit(&nodes, "removed");
    nodes.submit("cancelled", &endless, &[]);
    // A write that was under way may still end.
    let copy =
        |to: &str| nodes.shell(&format!("for _ in 1 2 3; do rm -rf {to}; cp -a objects {to} && exit; done; false"));
    controller.signal(Signal::STOP);
    copy("old");
    controller.signal(Signal::CONT);

    nodes.submit("finished", &napper("e", 0.0, 0), &["--repeat", "3"]);
    let collect = || nodes.collect("finished", 0).into_iter().collect::<HashSet<_>>();
    let verdicts = collect();
    nodes.lockstep(&["cancel", "cancelled"]).ok();
    nodes.lockstep(&["cancel", "removed", "--delete"]).ok();
    nodes.submit("accepted", &endless, &[]);

    // The folders stay, as a bucket does.
    let empty = "find objects -type f -delete";
    if leader_lives {
        controller.signal(Signal::STOP);
        copy("right");
        nodes.shell(&format!("{empty}; {forget}"));
        controller.signal(Signal::CONT);
        let result = format!("/v1/clusters/{}", verdicts.iter().next().unwrap()["cluster"].as_str().unwrap());
        for (method, path) in [("GET", &*result), ("DELETE", "/v1/batches/cancelled")] {
            let answer = nodes.ask(0, method, path).unwrap();
            assert!(answer.contains("503 Service Unavailable"), "{answer}");
        }
    } else {
        drop(controller);
        copy("right");
        nodes.shell(&format!("{empty}; {forget}"));
        controller = refused(&nodes, SHARED).0;
    }
    await_refusal(&nodes, 0, sign);

    nodes.shell("mv objects wrong; mv right objects");
    nodes.leader(&[0]);
    assert_eq!(collect(), verdicts);
    assert_eq!(nodes.batch("accepted")["state"], "running");
    assert_eq!(nodes.batch("cancelled")["state"], "cancelled");
    assert!(nodes.get(0, "/v1/batches/removed").unwrap().contains("404 Not Found"));
    nodes.lockstep(&["run", "finished.toml"]).ok();
    drop(controller);
}

#[test]
fn the_store_is_emptied_under_a_living_leader() {
    nothing_confirmed_is_undone("true", "is missing or empty", true);
}

#[test]
fn the_store_goes_back_under_a_living_leader() {
    nothing_confirmed_is_undone("cp -a old/. objects", "was rolled back", true);
}

#[test]
fn the_store_goes_back_while_no_controller_runs() {
    nothing_confirmed_is_undone("cp -a old/. objects", "was rolled back", false);
}

#[test]
fn an_idle_leader_neither_denies_a_result_nor_confirms_a_file_before_it_has_noticed() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "."]), nodes.agent("a", 1));
    // A leader that saw half of the files would go on with those.
    let at_once = |moves| {
        controller.signal(Signal::STOP);
        nodes.shell(moves);
        controller.signal(Signal::CONT);
    };
    submit(&nodes, "b");
    let result = format!("/v1/clusters/{}", nodes.collect("b", 0)[0]["cluster"].as_str().unwrap());
    let file = format!("/v1/files/{}", blake3::hash(b""));
    nodes.shell("mkdir -p away/state away/v1");
    for (method, path) in [("GET", &*result), ("GET", "/v1/batches/b/verdicts"), ("PUT", &file)] {
        nodes.await_host("a", "state", "up");
        at_once("mv objects/state/* away/state; mv objects/v1/results away/v1");
        let answer = nodes.ask(0, method, path).unwrap_or_default();
        assert!(
            answer.contains("503 Service") || path.ends_with("verdicts") && !answer.contains("missing"),
            "{answer}"
        );
        at_once("mv away/v1/results objects/v1; mv away/state/* objects/state");
    }
}

#[test]
fn an_agent_stops_controllers_that_know_no_better_until_a_person_decides() {
    let nodes = Nodes::new(1);
    crate::farm_identity::submit_and_stop(&nodes, SHARED, "early");
    nodes.shell("cp -a objects old");
    let running = (nodes.controller(0, SHARED), submit(&nodes, "late"), nodes.agent("a", 1));
    eventually("the agent has noted", || nodes.path("a/last-seen-farm.json").exists().then_some(()));
    drop(running);

    nodes.shell("rm -r objects .state; mv old objects");
    let controller = nodes.controller(0, SHARED);
    let _agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a"]));
    assert!(await_refusal(&nodes, 0, "was rolled back").contains("to host a"));
    drop(controller);
    nodes.shell("rm -r .state");
    let (controller, why) = refused(&nodes, SHARED);
    assert!(why.contains("to host a"), "{why}");
    nodes.lockstep(&["restore", "--objects", "objects", "--as-it-is"]).ok();
    assert_eq!((batches(&nodes), nodes.collect("early", 0).len()), (vec!["early".to_owned()], 1));

    drop(controller);
    nodes.shell("rm -r objects .state");
    let mistaken = spawn(nodes.command(&[&["controller", "--listen", &nodes.controller_address(0)], SHARED].concat()));
    let why = await_refusal(&nodes, 0, "was last served to host a");
    drop(mistaken);
    let _controller = nodes.controller(0, &[SHARED, &["--forget-farm", to_forget(&why)]].concat());
    nodes.lockstep(&["run", "early.toml"]).ok();
}

#[test]
fn a_backup_brings_a_farm_back_in_an_emptied_bucket_under_its_running_nodes() {
    let mut nodes = Nodes::new(2);
    let _s3 = nodes.s3();
    let place = ["--objects", "s3://farm/live"];
    let (_controllers, _agent) = ([0, 1].map(|index| nodes.controller(index, &place)), nodes.agent("a", 2));
    nodes.submit("ended", &napper("ended", 0.0, 0), &["--repeat", "3"]);
    let verdicts = HashSet::<_>::from_iter(nodes.collect("ended", 0));
    let started = nodes.start(&napper("started", 9999.0, 0));
    nodes.lockstep(&["drain", "a"]).ok();
    nodes.write("given", "");
    nodes.submit("queued", &(napper("queued", 0.0, 0) + "files = { '/given' = 'given' }"), &[]);
    nodes.lockstep(&[&["backup", "backup"], &place[..]].concat()).ok();
    submit(&nodes, "later");

    let leader = nodes.leader(&[0, 1]);
    nodes.empty_s3("live");
    let answer = nodes.ask(leader, "DELETE", "/v1/batches/ended").unwrap();
    assert!(answer.contains("503 Service Unavailable"), "{answer}");
    (0..2).for_each(|index| drop(await_refusal(&nodes, index, "restore")));

    nodes.lockstep(&[&["restore", "backup"], &place[..]].concat()).ok();
    nodes.leader(&[0, 1]);
    nodes.await_host("a", "state", "draining");
    nodes.lockstep(&["drain", "a", "--undo"]).ok();
    nodes.shell("rm -r out");
    assert_eq!(HashSet::from_iter(nodes.collect("ended", 0)), verdicts);
    assert_eq!(nodes.collect("queued", 0).len(), 1);
    assert_eq!(nodes.status(&started)["state"], "running");
    nodes.lockstep(&["batches", "later"]).exits(2);
}

#[test]
fn a_restore_changes_nothing_unless_its_backup_is_whole_and_the_farms_own() {
    let nodes = Nodes::new(1);
    crate::farm_identity::submit_and_stop(&nodes, &["--data", "other"], "theirs");
    let _running = (nodes.controller(0, SHARED), nodes.agent("a", 1));
    submit(&nodes, "deleted");
    nodes.collect("deleted", 0);
    nodes.lockstep(&["backup", "--objects", "objects", "backup"]).ok();
    nodes.lockstep(&["cancel", "deleted", "--delete"]).ok();
    eventually("its results have gone", || files_in(nodes.path("objects/v1/results")).is_empty().then_some(()));
    submit(&nodes, "later");
    for (spoil, place, code, why) in [
        ("rm copy/backup", "objects", 2, "never finished"),
        ("echo >> copy/backup", "objects", 3, "has been altered"),
        ("rm -r copy/v1/results", "objects", 3, "is missing from the backup"),
        ("echo | tee -a copy/v1/files/*", "objects", 3, "has been altered in the backup"),
        ("true", "other/objects", 2, "holds farm"),
    ] {
        nodes.shell(&format!("rm -rf copy; cp -r backup copy; {spoil}"));
        let refused = nodes.lockstep(&["restore", "--objects", place, "copy"]).exits(code);
        assert!(refused.stderr.contains(why), "{refused:?}");
        assert_eq!(batches(&nodes), ["later"]);
    }
    nodes.lockstep(&["backup", "--objects", "objects", "backup"]).exits(2);
    nodes.lockstep(&["backup", "--objects", "objects", "other/objects"]).exits(2);

    let restore = ["restore", "--objects", "objects", "backup"];
    let mut cut_short = spawn(nodes.command(&restore));
    let is_stand_in = |file| fs::read_to_string(file).is_ok_and(|text| text.contains("being restored"));
    eventually("it has begun", || {
        files_in(nodes.path("objects/state"))
            .into_iter()
            .find(|it| is_stand_in(it.clone()) && !it.to_string_lossy().contains('#'))
    });
    kill(&mut cut_short);
    await_refusal(&nodes, 0, "is being restored");
    nodes.lockstep(&["restore", "--objects", "objects", "--as-it-is"]).ok();
    assert_eq!((batches(&nodes), nodes.collect("later", 0).len()), (vec!["later".to_owned()], 1));
    nodes.lockstep(&restore).ok();
    assert_eq!((batches(&nodes), nodes.collect("deleted", 0).len()), (vec!["deleted".to_owned()], 1));
}

#[test]
fn a_restore_into_a_folder_does_not_set_back_the_farm_that_a_variable_names() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_OBJECTS", "objects");
    nodes.set_env("LOCKSTEP_DATA", "data");
    let _controller = nodes.controller(0, &[]);
    nodes.lockstep(&["backup", "backup"]).ok();
    submit(&nodes, "later");
    let trial = nodes.lockstep(&["restore", "--data", "trial", "backup"]);
    assert_eq!(batches(&nodes), ["later"]);
    assert!(trial.exits(2).stderr.contains("LOCKSTEP_OBJECTS"));
}
