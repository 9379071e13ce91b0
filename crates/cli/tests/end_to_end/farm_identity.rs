//! A missing or foreign store is never taken for the farm, nor for a new one.

use crate::support::nodes::{Nodes, napper, spawn};
use crate::support::{BINARY, Running, Scratch, eventually, files_in};
use std::{fs, process::Command};

const DATA: &[&str] = &["--data", "data"];

pub fn launch(nodes: &Nodes, mut command: Command) -> Running {
    command.stderr(fs::File::create(nodes.path("log")).unwrap());
    spawn(command)
}

/// A controller that must not come to lead, and why it says that it does not.
pub fn refused(nodes: &Nodes, flags: &[&str]) -> (Running, String) {
    let listen = nodes.controller_address(0);
    let controller = launch(nodes, nodes.command(&[&["controller", "--listen", &listen], flags].concat()));
    (controller, refusal(nodes))
}

pub fn refusal(nodes: &Nodes) -> String {
    let why = eventually("it says why it does not lead", || {
        assert!(nodes.get(0, "/readyz").is_none_or(|answer| !answer.contains("200 OK")), "it leads");
        nodes.read("log").split_inclusive('\n').find(|it| it.contains("ERROR") && it.ends_with('\n')).map(str::to_owned)
    });
    // It does not deny what it has confirmed.
    assert!(nodes.get(0, "/v1/batches/before").is_none_or(|answer| answer.contains("503 Service Unavailable")));
    why
}

pub fn to_forget(refusal: &str) -> &str {
    &refusal.split_once("--forget-farm ").expect(refusal).1[..16]
}

pub fn submit_and_stop(nodes: &Nodes, flags: &[&str], batch: &str) {
    let _controller = nodes.controller(0, flags);
    nodes.submit(batch, &napper("e", 0.0, 0), &[]);
}

pub fn batches(nodes: &Nodes) -> Vec<String> {
    nodes.leader(&[0]);
    nodes.lockstep(&["batches", "--json"]).json_lines().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
}

#[test]
fn a_controller_makes_nothing_on_a_bare_mount_point_and_goes_on_once_the_store_is_there() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    nodes.shell("mv data disk; mkdir data");
    let (_controller, why) = refused(&nodes, &["--data", "./data/"]);
    assert!(why.contains("is missing or empty"), "{why}");
    // This fails unless the folder is still empty.
    nodes.shell("mv -T disk data");
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn a_farm_is_given_up_only_by_name_and_its_successor_is_guarded_in_turn() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    nodes.shell("mv data old");
    let why = refused(&nodes, DATA).1;
    let forget = [DATA, &["--forget-farm", to_forget(&why)]].concat();
    submit_and_stop(&nodes, &forget, "anew");

    // The flag that was left in place gives up no other farm, and is refused where its own is back.
    nodes.shell("mv data new");
    assert_ne!(to_forget(&refused(&nodes, &forget).1), to_forget(&why));
    nodes.shell("mv old data");
    let listen = nodes.controller_address(0);
    let back = nodes.lockstep(&[&["controller", "--listen", &listen], &forget[..]].concat()).exits(2);
    assert!(back.stderr.contains("whose store is there"), "{}", back.stderr);

    // Such as one that an earlier release has left beneath the mount.
    let (_controller, why) = refused(&nodes, DATA);
    assert!(why.contains("is that of farm"), "{why}");
    nodes.shell("mv data old; mv new data");
    assert_eq!(batches(&nodes), ["anew"]);
}

#[test]
fn the_objects_tell_whose_they_are_though_nothing_was_noted() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, &["--data", "data", "--objects", "ours"], "before");
    submit_and_stop(&nodes, &["--data", "other", "--objects", "theirs"], "theirs");
    for (objects, sign) in [("misspelt", "is missing or empty"), ("theirs", "is that of farm")] {
        let why = refused(&nodes, &["--data", "data", "--objects", objects]).1;
        assert!(why.contains(sign), "{why}");
    }
    nodes.shell("rm -r .state ours/state");
    let why = refused(&nodes, &["--objects", "ours"]).1;
    assert!(why.contains("the objects are those of farm"), "{why}");
}

#[test]
fn a_farm_that_was_never_noted_is_guarded_from_its_next_start_and_replaces_one_begun_by_mistake() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    nodes.shell("rm -r .state; mv data disk");
    let controller = nodes.controller(0, DATA);
    nodes.shell("mv data hidden; mv disk data");
    eventually("it serves the farm", || nodes.get(0, "/v1/batches/before").filter(|it| it.contains("200 OK")));
    drop(controller);
    nodes.shell("mv data disk; mv hidden data");
    assert!(refused(&nodes, DATA).1.contains("is that of farm"));
}

#[test]
fn a_controller_that_only_followed_begins_no_farm_on_a_bare_folder() {
    let nodes = Nodes::new(2);
    let flags = ["--objects", "objects"];
    let mut leader = nodes.command(&[&["controller", "--listen", &nodes.controller_address(0)], &flags[..]].concat());
    leader.env("XDG_STATE_HOME", nodes.path("elsewhere"));
    let leader = spawn(leader);
    nodes.leader(&[0]);
    nodes.submit("before", &napper("e", 0.0, 0), &[]);
    let follower = nodes.controller(1, &flags);
    eventually("it has noted", || files_in(nodes.path(".state")).pop().filter(|it| it.extension().is_some()));
    drop((follower, leader));

    nodes.shell("mv objects disk");
    let (_controller, why) = refused(&nodes, &flags);
    assert!(why.contains("is missing or empty"), "{why}");
    nodes.shell("mv -T disk objects");
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn a_controller_with_no_home_keeps_its_note_elsewhere_or_begins_no_farm() {
    let nodes = Nodes::new(1);
    nodes.write(".state", "No folder can be made here.");
    let start = |options: &str| {
        let listen = nodes.controller_address(0);
        let script = format!(
            "mkdir -p var && mount --bind -o {options} var /var/tmp && exec \"$0\" controller --listen {listen} --data data"
        );
        launch(&nodes, nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]))
    };
    let mut homeless = start("ro");
    let ended = eventually("it ends", || {
        assert!(nodes.get(0, "/readyz").is_none_or(|answer| !answer.contains("200 OK")), "it leads");
        homeless.0.try_wait().unwrap()
    });
    assert_eq!((ended.code(), nodes.read("log").contains("Set XDG_STATE_HOME")), (Some(2), true));
    let controller = start("rw");
    nodes.leader(&[0]);
    drop(controller);
    nodes.shell("mv data disk");
    let _controller = start("rw");
    assert!(refusal(&nodes).contains("is missing or empty"));
}

#[test]
fn a_bare_mount_point_is_refused_though_the_home_is_on_the_same_disk() {
    let nodes = Nodes::new(1);
    let start = || {
        let listen = nodes.controller_address(0);
        let script = format!(
            "mkdir -p var mnt && mount --bind var /var/tmp && unset XDG_STATE_HOME && \
             HOME=$PWD/mnt exec \"$0\" controller --listen {listen} --data mnt/data"
        );
        launch(&nodes, nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]))
    };
    let controller = start();
    nodes.leader(&[0]);
    drop(controller);
    nodes.shell("mv mnt disk");
    let _controller = start();
    assert!(refusal(&nodes).contains("is missing or empty"));
}

#[test]
fn a_bare_mount_point_is_refused_by_any_name() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir mnt other; ln -s mnt link");
    submit_and_stop(&nodes, &["--data", "link/data"], "before");
    nodes.shell("mv mnt disk; mkdir mnt");
    for name in ["link/data", "mnt/data", "other/../mnt/data"] {
        assert!(refused(&nodes, &["--data", name]).1.contains("is missing or empty"));
    }
}

#[test]
fn up_refuses_a_bare_folder_but_starts_anew_where_its_whole_folder_was_deleted() {
    let scratch = Scratch::new();
    let is_served = |before: &str| {
        let script = format!("{before} && exec \"$0\" up --hosts 0 --data mnt/farm > said 2> log");
        scratch.write("said", "");
        let mut up =
            spawn(scratch.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]));
        eventually("it serves or ends", || match up.0.try_wait().unwrap() {
            Some(_) => Some(false).inspect(|_| assert!(scratch.read("log").contains("--forget-farm"))),
            None => scratch.read("said").contains("is up").then_some(true),
        })
    };
    let mount = "mkdir -p disk mnt && mount --bind disk mnt";
    assert!(is_served(mount));
    assert!(!is_served("true"));
    assert!(!is_served(&format!("{mount} && rm -r mnt/farm/*")));
    assert!(is_served(&format!("{mount} && rmdir mnt/farm")));
}

#[test]
fn an_empty_store_becomes_a_farm_only_by_a_flag_of_that_day() {
    let mut nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    nodes.set_env("LOCKSTEP_NEW_FARM", "2020-01-01");
    nodes.shell("rm -r .state; mv data disk; mkdir data");
    for flags in [&["--data", "data/below"][..], &["--objects", "misspelt"], &["--data", "new", "--objects", "bare"]] {
        assert!(refused(&nodes, flags).1.contains("--new-farm"));
    }
    assert!(nodes.lockstep(&["up", "--data", "data"]).exits(3).stderr.contains("--new-farm"));
    nodes.lockstep(&["controller", "--data", "data", "--new-farm", "2199-01-01"]).exits(2);
    let _controller = refused(&nodes, DATA);
    nodes.shell("mv -T disk data");
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn every_copy_of_a_note_counts() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir disk; ln -s disk link");
    submit_and_stop(&nodes, &["--data", "link"], "before");
    nodes.shell("cp -a disk old");
    submit_and_stop(&nodes, &["--data", "disk"], "later");
    nodes.shell("rm -r disk; mv old disk");
    assert!(refused(&nodes, &["--data", "link"]).1.contains("was rolled back"));
}

#[test]
fn each_start_leaves_a_file_that_earlier_releases_cannot_take_for_a_store() {
    let nodes = Nodes::new(1);
    for batch in ["first", "second"] {
        submit_and_stop(&nodes, DATA, batch);
        nodes.shell("grep -q 'earlier releases' data/store.redb; rm data/store.redb");
    }
}

#[test]
fn a_follower_without_the_store_is_not_ready_once_nobody_leads() {
    let nodes = Nodes::new(2);
    let _controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let [state, file] = ["objects/state", "file"].map(|name| nodes.write("file", "").path(name));
    rustix::fs::renameat_with(rustix::fs::CWD, state, rustix::fs::CWD, file, rustix::fs::RenameFlags::EXCHANGE)
        .unwrap();
    eventually("it says why", || nodes.get(1, "/readyz").filter(|answer| answer.contains("the object store failed")));
}

#[test]
fn a_busy_port_is_no_bad_input() {
    let nodes = Nodes::new(1);
    let _busy = std::net::TcpListener::bind(nodes.controller_address(0)).unwrap();
    nodes.lockstep(&["controller", "--data", "data", "--listen", &nodes.controller_address(0)]).exits(3);
}

#[test]
fn nobody_leads_on_a_folder_that_cannot_be_flushed() {
    let nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    let (listen, log) = (nodes.controller_address(0), nodes.path("data/objects/state").canonicalize().unwrap());
    let trace =
        ["-D", "-f", "-o", "calls", "-P", log.to_str().unwrap(), "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"];
    let controller = [BINARY, "controller", "--listen", &listen];
    let _controller = launch(&nodes, nodes.other_command("strace", &[&trace[..], &controller, DATA].concat()));
    assert!(refusal(&nodes).contains("Input/output error"));
}

#[test]
fn a_flag_from_a_day_to_come_changes_nothing_where_there_is_a_farm() {
    let mut nodes = Nodes::new(1);
    submit_and_stop(&nodes, DATA, "before");
    nodes.set_env("LOCKSTEP_NEW_FARM", "2199-01-01");
    let _controller = nodes.controller(0, DATA);
    assert_eq!(batches(&nodes), ["before"]);
}

#[test]
fn up_begins_a_farm_in_a_folder_only_by_the_flag() {
    let scratch = Scratch::new();
    scratch.shell("mkdir -m 755 old bare known working; mkdir -m 700 temporary; mkdir new");
    for (home, working, data) in [
        ("new/1", ".", "bare/farm"),
        ("new/2", ".", "temporary/farm"),
        ("new/3", "working", "farm"),
        ("old", ".", "known/farm"),
    ] {
        let up = || {
            let mut up = scratch.command(&["up", "--hosts", "0", "--data", data]);
            up.env("XDG_STATE_HOME", scratch.path(home)).current_dir(scratch.path(working));
            up
        };
        let (refused, folder) =
            (up().env_remove("LOCKSTEP_NEW_FARM").output().unwrap(), scratch.path(working).join(data));
        assert_eq!((refused.status.code(), folder.exists()), (Some(3), false));
        assert!(String::from_utf8_lossy(&refused.stderr).contains("--new-farm"));
        let _up = spawn(up());
        eventually("it serves", || folder.join("env").exists().then_some(()));
    }
}

#[test]
fn or_by_a_yes_at_the_terminal() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_NEW_FARM", "2020-01-01");
    let answering = |answer: &str| {
        let script = "import os, sys; own, its = os.openpty(); os.write(own, sys.argv[1].encode() + b'\\n')\n\
                      os.set_inheritable(own, True); os.dup2(its, 0); os.dup2(its, 2); os.execv(sys.argv[2], sys.argv[2:])";
        scratch.other_command("python3", &["-c", script, answer, BINARY, "up", "--hosts", "0", "--data", "farm"])
    };
    for answer in ["", "n"] {
        assert_eq!((answering(answer).status().unwrap().code(), scratch.path("farm").exists()), (Some(3), false));
    }
    let _up = spawn(answering("y"));
    eventually("it serves", || scratch.path("farm/env").exists().then_some(()));
}

#[test]
fn up_with_no_folder_needs_no_flag_and_leaves_nothing() {
    let mut scratch = Scratch::new();
    scratch.shell("mkdir tmp");
    scratch.set_env("LOCKSTEP_NEW_FARM", "2020-01-01");
    scratch.set_env("TMPDIR", &scratch.path("tmp").to_string_lossy());
    let mut up = spawn(scratch.command(&["up"]));
    let env = eventually("it serves", || files_in(scratch.path("tmp")).into_iter().find(|file| file.ends_with("env")));
    scratch.write("e.toml", napper("e", 0.0, 0));
    let script = r#". "$1" && "$0" run e.toml --batch b && "$0" batches b"#;
    assert!(scratch.other_command("sh", &["-c", script, BINARY, &env.to_string_lossy()]).status().unwrap().success());
    up.signal(rustix::process::Signal::TERM);
    assert!(up.0.wait().unwrap().success());
    assert_eq!(scratch.shell("ls -A tmp"), "");
    assert!(!scratch.path(".state/lockstep/farms").exists());
}
