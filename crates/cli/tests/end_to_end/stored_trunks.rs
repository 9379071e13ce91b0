//! Base runs outlive their agents, in a farm's object store or in the local cache, under the rules of kept ones.

use crate::kept_trunks::{boot_of, draws, episode, plain, write};
use crate::support::nodes::{Nodes, kill, spawn};
use crate::support::{BINARY, Farm, Running, Scratch, eventually, members::verdict_member};
use std::{collections::BTreeSet, fs::File, path::PathBuf};

const SHELF: &str = ".cache/lockstep/trunks-v1";
/// With no warps, the first seconds of this take as long in real time.
const DEAR: &str = "name = 'e'\nwarp = 'off'\n[[member]]\nname = 'm'\nverdict = true\n\
                    command = ['sh', '-c', 'od -An -N8 -tx8 /dev/urandom; sleep 4.2; od -An -N8 -tx8 /dev/urandom']\n";

fn snapshots(scratch: &Scratch, folder: &str) -> Vec<PathBuf> {
    let all = scratch.path(folder).read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    all.filter(|path| path.extension().is_none_or(|it| it == "sealed")).collect()
}

fn with_branches(count: usize) -> String {
    plain("e") + &String::from_iter((1..count).map(|nth| format!("[[branch]]\nname = 'b{nth}'\n")))
}

fn logging_agent(nodes: &Nodes, name: &str, address: &str) -> Running {
    let mut command = nodes.command(&["agent", "--name", name, "--data", name, "--cores", "1", "--listen", address]);
    let agent = Running(command.stderr(File::create(nodes.path(&format!("{name}.log"))).unwrap()).spawn().unwrap());
    nodes.await_host(name, "state", "up");
    agent
}

#[test]
fn a_second_run_starts_from_the_shelf_wherever_that_has_been_copied_and_replays_from_boot() {
    let (first, second) = (Scratch::new(), Scratch::new());
    let boot = boot_of(&first, "one", &plain("one"), &[]);
    second.shell(&format!("cp -a {:?} .; mkdir -p {SHELF}; cp {:?}/* {SHELF}", first.path("app"), first.path(SHELF)));
    assert_eq!(boot_of(&second, "two", &plain("two"), &[]), boot);
    assert_ne!(draws(&first, "one").1, draws(&second, "two").1);
    second.lockstep(&["replay", "out/two.b"]).exits(0);
    assert_ne!(boot_of(&second, "two", &plain("two"), &["--fresh"]), boot);
    assert_ne!(boot_of(&second, "two", &episode("two", "", "env = { A = 'b' }", "start = '10s'"), &[]), boot);
}

#[test]
fn a_stored_trunk_serves_fifty_branches_in_all() {
    let scratch = Scratch::new();
    let boots = [20, 20, 10, 1].map(|branches| boot_of(&scratch, "e", &with_branches(branches), &[]));
    assert_eq!(boots.each_ref().map(|boot| *boot == boots[0]), [true, true, true, false]);
}

#[test]
fn whatever_is_done_to_the_shelf_costs_only_a_boot() {
    let (scratch, other) = (Scratch::new(), Scratch::new());
    let mut boots = BTreeSet::from([boot_of(&scratch, "e", &plain("e"), &[])]);
    other.shell(&format!("cp -a {:?} .", scratch.path("app")));
    boots.insert(boot_of(&other, "e", &episode("e", "", "env = { A = 'b' }", "start = '10s'"), &[]));
    for damage in [
        "truncate -s -100 $file",
        "head -c 64 /dev/urandom | dd of=$file bs=1 seek=9000 conv=notrunc",
        &format!("cp {:?} $file", snapshots(&other, SHELF)[0]),
        "rm $file",
        "rm $file; mkfifo $file",
        "echo '[{' > $(dirname $file)/catalog.json",
        "rm -r $(dirname $file); touch $(dirname $file)",
    ] {
        let [file] = snapshots(&scratch, SHELF).try_into().unwrap();
        scratch.shell(&format!("file={file:?}; {damage}"));
        assert!(boots.insert(boot_of(&scratch, "e", &plain("e"), &[])), "{damage}");
    }
}

#[test]
fn a_command_that_is_stopped_with_the_shelfs_lock_costs_another_only_a_boot() {
    let scratch = Scratch::new();
    let boot = boot_of(&scratch, "e", &plain("e"), &[]);
    let turn = File::open(scratch.path(SHELF)).unwrap();
    turn.lock().unwrap();
    assert_ne!(boot_of(&scratch, "e", &plain("e"), &[]), boot);
    turn.unlock().unwrap();
    assert_eq!(boot_of(&scratch, "e", &plain("e"), &[]), boot);
}

#[test]
fn every_round_of_bench_boots() {
    let scratch = Scratch::new();
    boot_of(&scratch, "e", &plain("e"), &[]);
    scratch.write("script", format!("#!/bin/sh\n{BINARY:?} \"$@\" | tee -a reports\n")).shell("install script other");
    scratch.lockstep(&["bench", "e.toml", "--rounds", "2", "--against", "./other"]).ok();
    let reports = Vec::from_iter(scratch.read("reports").lines().map(|line| serde_json::from_str(line).unwrap()));
    let boots = reports.into_iter().chain([scratch.report("e.b")]).map(|report| report["boot"].to_string());
    assert_eq!(BTreeSet::from_iter(boots).len(), 3);
}

#[test]
fn a_trunk_and_its_count_outlive_every_node_of_a_farm() {
    let nodes = Nodes::new(1);
    let boots = [("a", 30), ("b", 20), ("c", 1)].map(|(host, branches)| {
        let mut running = [nodes.controller(0, &["--data", "data"]), nodes.agent(host, 2)];
        let boot = boot_of(&nodes, "e", &with_branches(branches), &[]);
        nodes.shell(&format!("flock {host}/work/lock-of-saves true"));
        running.iter_mut().for_each(kill);
        boot
    });
    assert_eq!(boots.each_ref().map(|boot| *boot == boots[0]), [true, true, false]);
}

#[test]
fn a_snapshot_that_cannot_be_used_is_replaced_in_the_store() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let boot = boot_of(&nodes, "e", &plain("e"), &[]);
    nodes.shell("flock a/work/lock-of-saves true");
    kill(&mut agent);
    let [file] = snapshots(&nodes, "data/objects/v1/snapshots").try_into().unwrap();
    nodes.shell(&format!("head -c 64 /dev/urandom | dd of={file:?} bs=1 seek=9000 conv=notrunc"));
    let _agent = spawn(nodes.command(&["agent", "--name", "b", "--data", "b"]));
    assert_ne!(boot_of(&nodes, "e", &plain("e"), &[]), boot);
    eventually("only a new one is there", || {
        (snapshots(&nodes, "data/objects/v1/snapshots").len() == 1 && !file.exists()).then_some(())
    });
}

#[test]
fn another_host_takes_a_sweeps_branches_without_replaying_its_boot() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agents = [("a", "127.0.0.2:0"), ("b", "127.0.0.3:0")].map(|(name, at)| logging_agent(&nodes, name, at));
    write(&nodes, "e", &with_branches(50));
    nodes.write("e.sh", "echo e; python3 -c 'sum(range(1_000_000))'\n").lockstep(&["run", "e.toml"]).exits(0);
    let names = Vec::from_iter((1..50).map(|nth| format!("e.b{nth}")));
    let hosts = BTreeSet::from_iter(names.iter().map(|name| nodes.report(name)["hosts"]["server"].to_string()));
    let boots = BTreeSet::from_iter(names.iter().map(|name| nodes.stdout(name, "server")[..17].to_owned()));
    assert_eq!((hosts.len(), boots.len()), (2, 1));
    assert!((nodes.read("a.log") + &nodes.read("b.log")).contains("a stored base run is restored"));
    nodes.lockstep(&["replay", "out"]).exits(0);
}

#[test]
fn a_started_cluster_has_a_runs_trunk_and_luck_of_its_own() {
    let farm = Farm::up(1);
    let boot = boot_of(&farm, "e", &plain("e"), &[]);
    farm.shell("flock */host0/work/lock-of-saves true");
    let [one, two, fresh] = [&[][..], &[], &["--fresh"]].map(|flags| {
        let id = farm.lockstep(&[&["start", "e.toml", "--until", "13s"], flags].concat()).ok();
        let warps = farm.lockstep(&["warps", &id]).json_lines();
        assert!(warps.iter().map(|warp| warp["seq"].as_u64().unwrap()).eq(1..=warps.len() as u64), "{warps:?}");
        farm.lockstep(&["resume", &id]).ok();
        farm.lockstep(&["wait", &id]).ok();
        let lines = farm.lockstep(&["logs", &id, "--json"]).json_lines();
        Vec::from_iter(lines.iter().map(|line| line["text"].to_string()).filter(|text| text.len() == 19))
    });
    assert!(one[0].contains(&boot) && two[0] == one[0] && two[1] != one[1] && fresh[0] != one[0]);
}

#[test]
fn a_start_that_was_dear_is_stored_with_no_fork_at() {
    let farm = Farm::up(1);
    let is_shared = |until| {
        let [one, two] = [(); 2].map(|()| {
            let id = farm.write("e.toml", DEAR).lockstep(&["start", "e.toml", "--until", until]).ok();
            farm.lockstep(&["logs", &id]).ok()
        });
        one.split_whitespace().last() == two.split_whitespace().last()
    };
    assert!(is_shared("3s"));
    assert_eq!(snapshots(&farm, "farm/objects/v1/snapshots").len(), 1);
}

#[test]
fn a_second_replay_goes_on_from_where_the_first_came_by_and_is_still_exact() {
    let farm = Farm::up(2);
    farm.run(DEAR, &[]).exits(0);
    let shared = [&["--until", "4s"][..], &["--until", "3950ms"], &["--until", "3950ms", "--fresh"]].map(|flags| {
        let id = farm.lockstep(&[&["replay", "out/e"], flags].concat()).ok();
        farm.lockstep(&["resume", &id]).ok();
        let report = farm.lockstep(&["wait", &id, "--json"]).json();
        assert_eq!(report["digest"], farm.report("e")["digest"]);
        farm.shell("for lock in */host?/work/lock-of-saves; do flock $lock true; done");
        report["shared_seconds"].as_f64() > Some(0.0)
    });
    assert_eq!(shared, [false, true, false]);
}

#[test]
fn a_second_replay_has_the_core_files_of_the_first() {
    let farm = Farm::up(1);
    farm.run(&DEAR.replacen("od -An", "sh -c \"kill -SEGV \\$\\$\"; od -An", 1), &[]).exits(0);
    for _ in 0..2 {
        let id = farm.lockstep(&["replay", "out/e", "--until", "4s"]).ok();
        farm.lockstep(&["save", &id, "replay.lockstep"]).ok();
        farm.shell("tar tf replay.lockstep | grep '[.]core$' && cd */host0/work && flock lock-of-saves true");
    }
}

#[test]
fn a_trunk_that_boots_sooner_than_it_would_be_saved_and_restored_is_not_stored() {
    let scratch = Scratch::new();
    let program = "import mmap, time; pages = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE); pages[::4096] = b'x' * (1 << 18); time.sleep(30)";
    let episode = format!("fork_at = '20s'\n{}memory = '2GiB'", verdict_member("m", &["python3", "-c", program]));
    let took = scratch.run(&episode, &["--json"]).json()["wall_seconds"].as_f64().unwrap();
    // On a crowded host this boot is worth storing.
    assert!(snapshots(&scratch, SHELF).is_empty() || took > 5.0);
}

#[test]
fn on_a_shelf_that_is_open_to_all_no_other_user_can_read_a_snapshot_or_supply_one() {
    let scratch = Scratch::new();
    scratch.shell(&format!("mkdir -p {SHELF}; chmod 777 {SHELF}"));
    let boot = || boot_of(&scratch, "e", &plain("e"), &[]);
    let first = boot();
    let [file] = snapshots(&scratch, SHELF).try_into().unwrap();
    assert_eq!(scratch.shell(&format!("stat -c %a {file:?}; chmod 666 {file:?}")).trim(), "600");
    assert_ne!(boot(), first);
}
