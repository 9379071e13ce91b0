//! A folder of objects that is mounted late, or whose disk is full.

use crate::support::nodes::{Nodes, napper, spawn};
use crate::support::{BINARY, Running, eventually, files_in};
use std::{fs, process::Stdio};

const SHARED: &str = "--objects objects --data data";

/// Runs a test on a controller that is alone, and on one that shares its objects.
fn on_each_store(test: impl Fn(&Nodes, &str) + Sync) {
    std::thread::scope(|scope| {
        scope.spawn(|| test(&Nodes::new(1), "--data ."));
        test(&Nodes::new(1), SHARED);
    });
}

/// A controller in a mount namespace of its own, in which `mount` has been run.
pub fn controller(nodes: &Nodes, mount: &str, store: &str) -> Running {
    let listen = nodes.controller_address(0);
    let script = format!("mkdir -p objects && {mount} && exec \"$0\" controller --listen {listen} {store}");
    let running = spawn(nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]));
    eventually("it listens", || nodes.get(0, "/healthz"));
    running
}

pub fn mount_over_objects(nodes: &Nodes, controller: &Running, folder: &str) {
    let mount = format!("mount --bind '{}' '{}'", nodes.path(folder).display(), nodes.path("objects").display());
    nodes.shell(&format!("nsenter --target {} --user --mount --preserve-credentials {mount}", controller.0.id()));
}

#[test]
fn a_leader_that_loses_the_objects_leaves_the_lead_to_one_that_has_them() {
    let nodes = Nodes::new(2);
    let first = controller(&nodes, "mkdir empty", SHARED);
    nodes.leader(&[0]);
    nodes.submit("before", &napper("e", 0.0, 0), &[]);
    let _second = nodes.controller(1, &["--objects", "objects"]);
    mount_over_objects(&nodes, &first, "empty");
    nodes.leader(&[1]);
    let _agent = nodes.agent("a", 2);
    assert_eq!(nodes.collect("before", 0).len(), 1);
}

#[test]
fn nothing_is_stored_where_a_late_mount_would_hide_it() {
    let (nodes, store) = (&Nodes::new(1), SHARED);
    const MOUNT: &str = "mkdir -p share && mount --bind share objects";
    let mounted = controller(nodes, MOUNT, store);
    nodes.leader(&[0]);
    nodes.submit("early", &napper("early", 0.0, 0), &[]);
    drop(mounted);
    // So that it is not merely empty.
    nodes.shell("mkdir objects/v1");

    // As systemd's ReadWritePaths does, this makes even the bare folder a mount point.
    let bare = controller(nodes, "mount --bind objects objects", store);
    let upload = format!("/v1/files/{}", blake3::hash(b""));
    for (method, path) in [("GET", "/v1/batches/early"), ("PUT", &upload)] {
        eventually("it says why it does not lead", || {
            let answer = nodes.ask(0, method, path).unwrap();
            assert!(answer.contains("503 Service Unavailable"), "{answer}");
            answer.contains("is not mounted").then_some(())
        });
    }
    let farm = crate::farm_identity::to_forget(&nodes.get(0, "/readyz").unwrap()).to_owned();
    nodes.write("late.toml", napper("late", 0.0, 0));
    let mut late = spawn(nodes.command(&["run", "late.toml", "--detach", "--batch", "late"]));
    assert_eq!(files_in(nodes.path("objects")).len(), 0);

    mount_over_objects(nodes, &bare, "share");
    assert!(late.0.wait().unwrap().success());
    let agent = nodes.agent("a", 2);
    eventually("the first goes on", || (nodes.batch("early")["state"] == "finished").then_some(()));
    assert_eq!(["early", "late"].map(|batch| nodes.collect(batch, 0).len()), [1, 1]);
    assert_eq!(files_in(nodes.path("objects")).len(), 0);
    drop((bare, agent));

    // The way on that the refusal names, for a disk that is gone.
    let _bare = controller(nodes, "true", &format!("{store} --forget-farm {farm}"));
    nodes.submit("anew", &napper("anew", 0.0, 0), &[]);
}

#[test]
fn deleting_a_batch_frees_a_full_disk() {
    on_each_store(|nodes, store| {
        let controller = controller(nodes, "mount -t tmpfs -o size=8m none objects", store);
        let disk = format!("/proc/{}/cwd/objects", controller.0.id());
        nodes.leader(&[0]);
        let _agent = nodes.agent("a", 2);
        let noisy = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['head', '-c', '3000000', '/dev/urandom']";
        nodes.submit("old", noisy, &[]);
        nodes.collect("old", 0);
        nodes.lockstep(&["drain", "a"]).ok();
        nodes.submit("new", &napper("new", 0.0, 0), &["--repeat", "3"]);

        let mut fill = nodes.other_command("dd", &["if=/dev/zero", &format!("of={disk}/filler"), "bs=4k"]);
        assert!(!fill.stderr(Stdio::null()).status().unwrap().success());
        assert!(fs::metadata(format!("{disk}/filler")).unwrap().len() > 0);
        nodes.lockstep(&["cancel", "old", "--delete"]).ok();
        eventually("its results have gone", || files_in(format!("{disk}/v1/results").into()).is_empty().then_some(()));
        nodes.lockstep(&["drain", "a", "--undo"]).ok();
        assert_eq!(nodes.collect("new", 0).len(), 3);
    });
}

#[test]
fn no_number_of_commits_uses_up_the_room_that_a_full_disk_keeps_for_the_log() {
    let nodes = Nodes::new(1);
    let controller = controller(&nodes, "mount -t tmpfs -o size=8m none objects", SHARED);
    nodes.leader(&[0]);
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    let _agent = nodes.agent("a", 1);
    nodes.collect("old", 0);
    // These make a snapshot larger than one piece of the reserve.
    let mut submissions = files_in(format!("/proc/{}/cwd/objects/v1/files", controller.0.id()).into()).into_iter();
    let submission = submissions.find_map(|file| serde_json::from_slice(&fs::read(file).unwrap()).ok()).unwrap();
    nodes.lockstep(&["drain", "a"]).ok();
    for index in 0..200 {
        assert_eq!(nodes.call("PUT", &format!("/v1/batches/{index:0100}"), &submission)["queued"], 1);
    }
    nodes.shell(&format!("! cat /dev/zero > /proc/{}/cwd/objects/filler", controller.0.id()));

    for _ in 0..300 {
        nodes.lockstep(&["drain", "a"]).ok();
    }
    nodes.lockstep(&["cancel", "old", "--delete"]).ok();
}

#[test]
fn the_log_keeps_more_inodes_than_its_reserve_has_pieces() {
    let nodes = Nodes::new(1);
    let controller = controller(&nodes, "mount -t tmpfs -o nr_inodes=200 none objects", SHARED);
    nodes.leader(&[0]);
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    let disk = format!("/proc/{}/cwd/objects", controller.0.id());
    nodes.shell(&format!("mv {disk}/reserve/[0-9]* {disk} && while mktemp -p {disk}; do :; done"));
    nodes.lockstep(&["cancel", "old", "--delete"]).ok();
}

#[test]
fn a_folder_with_no_hard_links_holds_a_log() {
    let nodes = Nodes::new(1);
    nodes.write("no.c", "#include <errno.h>\nint linkat() { errno = EPERM; return -1; }");
    nodes.shell("cc -shared -fPIC no.c -o no.so");
    let listen = nodes.controller_address(0);
    let start = || {
        let mut command = nodes.command(&["controller", "--listen", &listen, "--objects", "objects"]);
        command.env("LD_PRELOAD", nodes.path("no.so"));
        (spawn(command), nodes.leader(&[0]))
    };
    let first = start();
    nodes.submit("kept", &napper("e", 0.0, 0), &[]);
    drop(first);
    let _second = start();
    assert_eq!(nodes.batch("kept")["queued"], 1);
}

#[test]
fn no_number_of_leaders_uses_up_the_inodes_that_a_full_disk_keeps_for_the_log() {
    let nodes = Nodes::new(1);
    let mount = "mkdir objects && mount -t tmpfs -o nr_inodes=200 none objects && touch made && exec sleep 600";
    let holder = spawn(nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", mount]));
    eventually("the disk is mounted", || nodes.path("made").exists().then_some(()));
    let (pid, listen) = (holder.0.id().to_string(), nodes.controller_address(0));
    let inside = ["-t", &pid, "-U", "-m", "-w", "--preserve-credentials", BINARY, "controller", "--listen", &listen];
    let command = Vec::from_iter(inside.into_iter().chain(SHARED.split(' ')));
    let start = || (spawn(nodes.other_command("nsenter", &command)), nodes.leader(&[0])).0;
    let mut controller = start();
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    let disk = format!("/proc/{pid}/cwd/objects");
    nodes.shell(&format!("mv {disk}/reserve/spares {disk}/taken && while mktemp -p {disk}; do :; done"));
    for _ in 0..40 {
        crate::support::nodes::kill(&mut controller);
        controller = start();
    }
    nodes.lockstep(&["cancel", "old", "--delete"]).ok();
}
