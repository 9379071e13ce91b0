//! What a restore keeps, and what it does not excuse.

use crate::farm_forgetting::await_refusal;
use crate::farm_identity::{batches, refused, submit_and_stop};
use crate::support::{
    Farm, Running, eventually, files_in,
    nodes::{Nodes, kill, napper, spawn},
};

const DATA: &[&str] = &["--data", "data"];
const BACK_UP: &[&str] = &["backup", "--data", "data", "backup"];
const RESTORE: &[&str] = &["restore", "--data", "data", "backup"];

fn token_of(nodes: &Nodes, team: &str) -> String {
    nodes.lockstep(&["token", "create", "--team", team, "--can", "read"]).ok()
}

#[test]
fn a_trial_of_a_restore_is_not_taken_for_a_farm_that_has_gone_on() {
    let nodes = Nodes::new(1);
    let [live, trial] = ["live", "trial"].map(|objects| ["--data", "data", "--objects", objects]);
    submit_and_stop(&nodes, &live, "before");
    nodes.lockstep(&["backup", "--objects", "live", "backup"]).ok();
    nodes.lockstep(&["restore", "--objects", "trial", "backup"]).ok();
    submit_and_stop(&nodes, &live, "later");
    assert!(refused(&nodes, &trial).1.contains("was rolled back"));
    let _controller = nodes.controller(0, &live);
    assert_eq!(batches(&nodes), ["before", "later"]);
}

/// The copy is made within a term, between the batches `before` and `last`.
fn copy_to_old_and_go_on(nodes: &Nodes, flags: &[&str]) {
    submit_and_stop(nodes, flags, "before");
    let mut first = nodes.controller(0, flags);
    nodes.leader(&[0]);
    first.signal(rustix::process::Signal::STOP);
    nodes.shell("for _ in 1 2 3; do rm -rf old; cp -a objects old && exit; done; false");
    first.signal(rustix::process::Signal::CONT);
    nodes.submit("last", &napper("e", 0.0, 0), &[]);
    kill(&mut first);
}

#[test]
fn a_controller_that_knows_of_its_last_commit_halts_the_others_and_a_backup_says_so() {
    let mut nodes = Nodes::new(2);
    let flags = ["--objects", "objects"];
    copy_to_old_and_go_on(&nodes, &flags);
    nodes.shell("rm -r objects; mv old objects");
    let returning = nodes.command(&[&["controller", "--listen", &nodes.controller_address(0)], &flags[..]].concat());
    nodes.set_env("XDG_STATE_HOME", &nodes.path("elsewhere").to_string_lossy());
    let _second = nodes.controller(1, &flags);
    nodes.leader(&[1]);
    let _first = spawn(returning);
    await_refusal(&nodes, 1, "was rolled back");
    assert!(nodes.lockstep(&["backup", "--objects", "objects", "backup"]).exits(3).stderr.contains("was rolled back"));
}

#[test]
fn a_refusal_of_an_old_copy_leaves_nothing_in_the_way_of_the_right_store() {
    let (nodes, flags) = (Nodes::new(1), ["--objects", "objects"]);
    copy_to_old_and_go_on(&nodes, &flags);
    nodes.shell("mv objects right; mv old objects");
    assert!(refused(&nodes, &flags).1.contains("was rolled back"));
    nodes.shell("cp -au right/. objects");
    let _controller = nodes.controller(0, &flags);
    assert_eq!(batches(&nodes), ["before", "last"]);
}

#[test]
fn a_standby_that_has_served_a_trial_does_not_halt_the_farm() {
    let nodes = Nodes::new(1);
    let [live, trial] = ["live", "trial"].map(|objects| ["--data", "standby", "--objects", objects]);
    submit_and_stop(&nodes, &live[2..], "before");
    nodes.lockstep(&["backup", "--objects", "live", "backup"]).ok();
    nodes.lockstep(&["restore", "--objects", "trial", "backup"]).ok();
    submit_and_stop(&nodes, &trial, "drill");
    drop(refused(&nodes, &live));
    let _controller = nodes.controller(0, &live[2..]);
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn a_revocation_outlasts_a_restore_under_another_name() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "lost"]);
    let [kept, revoked] = ["kept", "revoked"].map(|team| token_of(&nodes, team));
    nodes.lockstep(&["backup", "--data", "lost", "backup"]).ok();
    nodes.lockstep(&["token", "revoke", &revoked]).ok();
    drop(controller);
    nodes.lockstep(RESTORE).ok();
    let _controller = nodes.controller(0, DATA);
    nodes.lockstep(&["batches", "--token", &kept]).ok();
    nodes.lockstep(&["batches", "--token", &revoked]).exits(2);
}

#[test]
fn a_restore_replaces_the_token_of_a_farm_that_it_gives_up_and_no_other() {
    let (farm, anew) = (Farm::up(0), Farm::up(0));
    farm.lockstep(&["backup", "--data", "farm", &anew.path("backup").to_string_lossy()]).ok();
    let restored = || {
        anew.lockstep(&["restore", "--data", "farm", "backup"]).ok();
        anew.read("farm/token")
    };
    assert_eq!(restored(), farm.read("farm/token"));
    anew.write("farm/token", "changed");
    assert_eq!(restored(), "changed");
}

#[test]
fn a_revocation_outlasts_the_store_if_a_controller_or_an_agent_does() {
    for lost in ["data a", "data .state"] {
        let nodes = Nodes::new(1);
        let controller = nodes.controller(0, DATA);
        let [kept, revoked] = ["kept", "revoked"].map(|team| token_of(&nodes, team));
        nodes.lockstep(BACK_UP).ok();
        nodes.lockstep(&["token", "revoke", &revoked]).ok();
        let agent = nodes.agent("a", 1);
        eventually("the agent has noted", || nodes.path("a/last-seen-farm.json").exists().then_some(()));
        drop((agent, controller));
        nodes.shell(&format!("rm -r {lost}"));
        nodes.lockstep(RESTORE).ok();
        let _running = (nodes.controller(0, DATA), nodes.agent("a", 1));
        nodes.lockstep(&["batches", "--token", &revoked]).exits(2);
        // An agent knows only how many there were.
        nodes.lockstep(&["batches", "--token", &kept]).exits(if lost.ends_with(".state") { 2 } else { 0 });
    }
}

#[test]
fn tokens_of_an_earlier_farms_token_are_not_listed() {
    let mut nodes = Nodes::new(1);
    drop((nodes.controller(0, DATA), token_of(&nodes, "earlier")));
    nodes.set_env("LOCKSTEP_TOKEN", "another");
    let _controller = nodes.controller(0, DATA);
    assert!(!nodes.lockstep(&["token", "list"]).ok().contains("earlier"));
}

#[test]
fn a_restore_keeps_a_drain_and_the_cluster_that_it_moved() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, DATA), nodes.agent("a", 1));
    nodes.write("e.toml", "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '100']");
    let cluster = nodes.lockstep(&["start", "e.toml", "--until", "20s"]).ok();
    let _other = nodes.agent("b", 1);
    nodes.lockstep(BACK_UP).ok();
    nodes.lockstep(&["resume", &cluster, "--until", "50s"]).ok();
    nodes.lockstep(&["drain", "a", "--wait"]).ok();
    nodes.lockstep(RESTORE).ok();
    nodes.await_host("a", "state", "draining");
    nodes.lockstep(&["resume", &cluster]).ok();
    nodes.lockstep(&["wait", &cluster]).ok();
}

#[test]
fn a_restore_replaces_neither_a_backup_nor_a_farm_that_has_only_tokens() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, &["--data", "other"], "theirs");
    nodes.lockstep(&["backup", "--data", "other", "backup"]).ok();
    let _running = (nodes.controller(0, DATA), token_of(&nodes, "ours"));
    assert!(nodes.lockstep(RESTORE).exits(2).stderr.contains("holds farm"));
    nodes.shell("cp -r backup copy");
    for place in ["backup", "copy"] {
        nodes.lockstep(&["restore", "--objects", place, "backup"]).exits(2);
    }
}

#[test]
fn a_backup_of_up_has_its_token_for_its_owner_alone() {
    let farm = Farm::up(0);
    farm.lockstep(&["backup", "--data", "farm", "backup"]).ok();
    farm.lockstep(RESTORE).ok();
    assert_eq!(farm.read("data/token"), farm.read("farm/token"));
    assert_eq!(farm.shell("stat -c %a backup/token data/token"), "600\n600\n");
}

#[test]
fn the_token_is_in_place_before_a_restore_can_be_cut_short() {
    let farm = Farm::up(0);
    farm.lockstep(&["backup", "--data", "farm", "backup"]).ok();
    let mut restore = spawn(farm.command(RESTORE));
    eventually("it has begun", || farm.path("data/objects/state").exists().then_some(()));
    kill(&mut restore);
    assert_eq!(farm.read("data/token"), farm.read("farm/token"));
}

#[test]
fn an_up_that_started_anew_serves_a_restored_farm_with_its_tokens_and_revocations() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir data");
    nodes.write("data/token", crate::support::nodes::TOKEN);
    let up =
        || spawn(nodes.command(&["up", "--hosts", "1", "--data", "data", "--listen", &nodes.controller_address(0)]));
    let await_env = || eventually("it is up", || nodes.path("data/env").exists().then_some(()));
    let first = nodes.controller(0, DATA);
    let [kept, revoked] = ["kept", "revoked"].map(|team| token_of(&nodes, team));
    nodes.lockstep(BACK_UP).ok();
    nodes.lockstep(&["token", "revoke", &revoked]).ok();
    drop(first);
    nodes.shell("rm -r data");
    let _anew = up();
    await_env();
    nodes.lockstep(RESTORE).ok();
    await_env();
    nodes.lockstep(&["batches", "--token", &kept]).ok();
    nodes.lockstep(&["batches", "--token", &revoked]).exits(2);
}

#[test]
fn one_restore_mends_a_store_that_has_gone_back_to_within_another() {
    let (nodes, flags) = (Nodes::new(1), ["--objects", "objects"]);
    let restore = || nodes.lockstep(&["restore", "--objects", "objects", "--as-it-is"]).ok();
    submit_and_stop(&nodes, &flags, "before");
    restore();
    nodes.shell("cp -a objects old; cd old/state; rm $(ls snapshot-* | tail -1) $(ls twin-* | tail -1)");
    submit_and_stop(&nodes, &flags, "later");
    nodes.shell("rm -r objects; mv old objects");
    assert!(refused(&nodes, &flags).1.contains("is being restored"));
    restore();
    let _controller = nodes.controller(0, &flags);
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn a_restore_that_does_not_end_leaves_no_token_in_the_way_of_the_next() {
    let farm = Farm::up(0);
    farm.lockstep(&["backup", "--data", "farm", "backup"]).ok();
    farm.shell("cp -a backup cut; printf leaked > cut/token; cp -a cut spoilt; echo >> spoilt/backup");
    farm.lockstep(&["restore", "--data", "data", "spoilt"]).exits(3);
    assert!(!farm.path("data/token").exists());
    farm.shell("rm cut/backup; mkfifo cut/backup");
    let mut cut = spawn(farm.command(&["restore", "--data", "data", "cut"]));
    eventually("it has begun", || farm.path("data/token").exists().then_some(()));
    kill(&mut cut);
    farm.lockstep(RESTORE).ok();
    assert_eq!(farm.read("data/token"), farm.read("farm/token"));
}

/// Loses the store unless it is to stay whole, and restores the backup.
fn restore_anew(nodes: &Nodes, controller: &mut Running, is_whole: bool) {
    kill(controller);
    if !is_whole {
        nodes.shell("rm -r data");
    }
    nodes.lockstep(RESTORE).ok();
    *controller = nodes.controller(0, DATA);
}

fn check_failed_for_the_restore(nodes: &Nodes, cluster: &str, hosts: &[&str]) {
    let status = nodes.status(cluster);
    assert_eq!(status["state"], "failed");
    assert!(status["report"]["reason"].as_str().unwrap().starts_with("the farm was restored"), "{status}");
    let is_empty = |host: &&str| files_in(nodes.path(&format!("{host}/work/clusters"))).is_empty();
    eventually("no part is left", || hosts.iter().all(is_empty).then_some(()));
}

fn change_places_and_restore(is_whole: bool, check: impl FnOnce(&Nodes, &str)) {
    let nodes = Nodes::new(1);
    let (mut controller, _agents) = (nodes.controller(0, DATA), ["a", "b"].map(|name| nodes.agent(name, 1)));
    nodes.write("e.toml", "spread = 2\n[[member]]\nname = 'm'\ncount = 2\nverdict = true\ncommand = ['sleep', '100']");
    let cluster = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let (hosts, _spare) = (|| [0, 1].map(|member| nodes.host_of(&cluster, member)), nodes.agent("c", 1));
    let [first, second] = hosts();
    nodes.lockstep(BACK_UP).ok();
    for host in ["a", "b", "c"] {
        nodes.lockstep(&["drain", host, "--wait"]).ok();
        nodes.lockstep(&["drain", host, "--undo"]).ok();
    }
    assert_eq!(hosts(), [&*second, &*first]);
    restore_anew(&nodes, &mut controller, is_whole);
    check(&nodes, &cluster);
}

#[test]
fn a_restore_of_a_lost_store_fails_a_cluster_whose_parts_have_changed_places() {
    change_places_and_restore(false, |nodes, cluster| check_failed_for_the_restore(nodes, cluster, &["a", "b", "c"]));
}

#[test]
fn a_restore_of_a_whole_store_keeps_it() {
    change_places_and_restore(true, |nodes, cluster| assert_eq!(nodes.finish(cluster)["outcome"], "pass"));
}

#[test]
fn a_restore_of_a_lost_store_brings_back_no_deadline_of_a_drain() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 1));
    nodes.write("e.toml", "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '100']");
    let start = || nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let (moved, _other) = (start(), nodes.agent("b", 1));
    nodes.lockstep(&["drain", "b", "--wait", "--deadline", "0s"]).ok();
    nodes.lockstep(BACK_UP).ok();
    nodes.lockstep(&["drain", "b", "--undo"]).ok();
    nodes.lockstep(&["drain", "a", "--wait"]).ok();
    restore_anew(&nodes, &mut controller, false);
    check_failed_for_the_restore(&nodes, &moved, &["a", "b"]);
    nodes.await_host("b", "state", "draining");
    assert_eq!(nodes.host("b").unwrap()["unmoved"], 0);
}

#[test]
fn a_restore_says_that_it_may_revive_tokens_and_does_if_no_node_is_left() {
    let nodes = Nodes::new(1);
    let (controller, revoked) = (nodes.controller(0, DATA), token_of(&nodes, "revoked"));
    nodes.lockstep(BACK_UP).ok();
    nodes.lockstep(&["token", "revoke", &revoked]).ok();
    drop(controller);
    nodes.shell("rm -r data .state");
    let said = nodes.lockstep(RESTORE).exits(0).stderr;
    assert!(said.contains("revoked") && said.contains("signed out"), "{said}");
    let _controller = nodes.controller(0, DATA);
    assert!(nodes.lockstep(&["token", "list"]).ok().contains("revoked"));
}
