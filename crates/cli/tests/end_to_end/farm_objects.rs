//! A folder of objects that is mounted late, or whose disk is full.

use crate::support::nodes::{Nodes, napper, spawn};
use crate::support::{BINARY, Running, eventually, files_in};
use serde_json::Value;
use std::{collections::BTreeSet, fs, process::Stdio};

/// Runs a test on the embedded store, and on an etcd of one member.
fn on_each_store(test: impl Fn(&Nodes, &str) + Sync) {
    std::thread::scope(|scope| {
        scope.spawn(|| test(&Nodes::new(1), "--data data"));
        let nodes = Nodes::new(1);
        let _etcd = nodes.lone_etcd();
        test(&nodes, &format!("--etcd {}", nodes.etcd_url(0)));
    });
}

/// A controller in a mount namespace of its own, in which `mount` has been run.
fn controller(nodes: &Nodes, mount: &str, store: &str) -> Running {
    let listen = nodes.controller_address(0);
    let script =
        format!("mkdir -p objects && {mount} && exec \"$0\" controller --listen {listen} --objects objects {store}");
    let running = spawn(nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]));
    eventually("it listens", || nodes.get(0, "/healthz"));
    running
}

fn mount_over_objects(nodes: &Nodes, controller: &Running, folder: &str) {
    let mount = format!("mount --bind '{}' '{}'", nodes.path(folder).display(), nodes.path("objects").display());
    nodes.shell(&format!("nsenter --target {} --user --mount --preserve-credentials {mount}", controller.0.id()));
}

#[test]
fn a_leader_that_loses_the_objects_leaves_the_lead_to_one_that_has_them() {
    let nodes = Nodes::new(2);
    let (_etcd, store) = (nodes.lone_etcd(), nodes.etcd_url(0));
    let first = controller(&nodes, "mkdir empty", &format!("--etcd {store}"));
    nodes.leader(&[0]);
    nodes.submit("before", &napper("e", 0.0, 0), &[]);
    let _second = nodes.controller(1, &["--etcd", &store, "--objects", "objects"]);
    mount_over_objects(&nodes, &first, "empty");
    nodes.leader(&[1]);
    let _agent = nodes.agent("a", 2);
    assert_eq!(nodes.collect("before", 0).len(), 1);
}

/// Leaves both stores as the last release with no log would have.
fn undo_upgrade(nodes: &Nodes) {
    let etcdctl = format!("etcdctl --endpoints {}", nodes.etcd_url(0));
    nodes.shell(&format!(
        "edit() {{ {etcdctl} get --print-value-only /lockstep/$1 | jq -cj \"$2\" | {etcdctl} put /lockstep/$1; }}; \
         edit head '{{format: 3, leader, term: 9, process: 1, commits}}' && \
         edit mark '{{version, farm: 5, sweeps, sure_since_s}}' && rm -r share/log share/marks .state && \
         {etcdctl} get --print-value-only /lockstep/mark > share/v1/mark"
    ));
}

#[test]
fn nothing_is_stored_where_a_late_mount_would_hide_it() {
    on_each_store(|nodes, store| mount_late(nodes, store, |_| ()));
}

#[test]
fn nor_is_it_at_the_first_start_after_an_upgrade() {
    let nodes = Nodes::new(1);
    let _etcd = nodes.lone_etcd();
    mount_late(&nodes, &format!("--etcd {}", nodes.etcd_url(0)), undo_upgrade);
}

fn mount_late(nodes: &Nodes, store: &str, meanwhile: fn(&Nodes)) {
    const MOUNT: &str = "mkdir -p share && mount --bind share objects";
    let mounted = controller(nodes, MOUNT, store);
    nodes.leader(&[0]);
    nodes.submit("early", &napper("early", 0.0, 0), &[]);
    drop(mounted);
    meanwhile(nodes);
    // So that it is not merely empty.
    nodes.shell("mkdir objects/v1");

    // As systemd's ReadWritePaths does, this makes even the bare folder a mount point.
    let bare = controller(nodes, "mount --bind objects objects", store);
    if store.contains("--etcd") {
        let refusal = eventually("it says why it does not vouch for etcd", || {
            let answer = nodes.get(0, "/v1/batches/early").unwrap();
            assert!(answer.contains("503 Service Unavailable"), "{answer}");
            answer.contains("is not mounted").then_some(answer)
        });
        assert_eq!(refusal.matches("is not mounted").count(), 1, "{refusal}");
    } else {
        assert!(nodes.batch("early")["waiting_for"].as_str().unwrap().contains("is missing"));
    }
    let upload = format!("/v1/files/{}", blake3::hash(b""));
    let refusal = nodes.ask(0, "PUT", &upload).unwrap();
    assert!(refusal.contains("503") && refusal.contains("is not mounted"), "{refusal}");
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
    let _bare = controller(nodes, "touch objects/v1/mark", store);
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
    let (_etcd, url) = (nodes.lone_etcd(), nodes.etcd_url(0));
    let controller = controller(&nodes, "mount -t tmpfs -o size=8m none objects", &format!("--etcd {url}"));
    nodes.leader(&[0]);
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    // As many batches would, this makes a snapshot larger than one piece of the reserve.
    nodes.shell(&format!("yes | head -c 100000 | etcdctl --endpoints {url} put /lockstep/loss/unused/0"));
    let _agent = nodes.agent("a", 1);
    nodes.collect("old", 0);
    nodes.shell(&format!("! cat /dev/zero > /proc/{}/cwd/objects/filler", controller.0.id()));

    for _ in 0..300 {
        nodes.lockstep(&["drain", "a"]).ok();
    }
    nodes.lockstep(&["cancel", "old", "--delete"]).ok();
}

#[test]
fn the_log_keeps_more_inodes_than_its_reserve_has_pieces() {
    let nodes = Nodes::new(1);
    let (_etcd, url) = (nodes.lone_etcd(), nodes.etcd_url(0));
    let controller = controller(&nodes, "mount -t tmpfs -o nr_inodes=200 none objects", &format!("--etcd {url}"));
    nodes.leader(&[0]);
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    // The pieces' inodes go for good, as they do to the claims of many leaders.
    let disk = format!("/proc/{}/cwd/objects", controller.0.id());
    nodes.shell(&format!("mv {disk}/log/reserve/[0-9]* {disk} && while mktemp -p {disk}; do :; done"));
    nodes.lockstep(&["cancel", "old", "--delete"]).ok();
}

#[test]
fn an_upgrade_with_no_room_for_a_log_shows_results_and_leaves_the_store_as_it_was() {
    let nodes = Nodes::new(1);
    let (_etcd, url) = (nodes.lone_etcd(), nodes.etcd_url(0));
    let store = format!("--etcd {url}");
    let first = controller(&nodes, "mkdir share && mount --bind share objects", &store);
    nodes.leader(&[0]);
    let before = (first, nodes.agent("a", 1));
    nodes.submit("old", &napper("old", 0.0, 0), &[]);
    nodes.collect("old", 0);
    drop(before);
    undo_upgrade(&nodes);

    let fill = "mount -t tmpfs -o size=512k none objects && cp -r share/v1 objects";
    let _upgraded = controller(&nodes, fill, &store);
    eventually("it says why it cannot lead", || nodes.get(0, "/readyz").filter(|it| it.contains("No space left")));
    assert_eq!(nodes.collect("old", 0).len(), 1);
    assert!(nodes.shell(&format!("etcdctl --endpoints {url} get /lockstep/head")).contains("\"format\":3"));
}

#[test]
fn a_folder_with_no_hard_links_holds_a_log() {
    let nodes = Nodes::new(1);
    nodes.write("no.c", "#include <errno.h>\nint linkat() { errno = EPERM; return -1; }");
    nodes.shell("cc -shared -fPIC no.c -o no.so");
    let (url, listen) = (nodes.etcd_url(0), nodes.controller_address(0));
    let start = || {
        let mut command = nodes.command(&["controller", "--listen", &listen, "--etcd", &url, "--objects", "objects"]);
        command.env("LD_PRELOAD", nodes.path("no.so"));
        (spawn(command), nodes.lone_etcd(), nodes.leader(&[0]))
    };
    let first = start();
    nodes.submit("kept", &napper("e", 0.0, 0), &[]);
    drop(first);
    nodes.shell("rm -r default.etcd");
    let _second = start();
    assert_eq!(nodes.batch("kept")["queued"], 1);
}

/// The steps are the manual's.
#[test]
fn a_backup_brings_a_farm_back_on_an_empty_machine() {
    for is_shared in [false, true] {
        let nodes = Nodes::new(1);
        let (url, mut etcd) = (nodes.etcd_url(0), is_shared.then(|| nodes.lone_etcd()));
        let store = if is_shared { ["--etcd", &url] } else { ["--data", "data"] };
        let start = || nodes.controller(0, &[&store[..], &["--objects", "objects"]].concat());
        let (mut controller, agent) = (start(), nodes.agent("a", 2));
        nodes.submit("ended", &napper("ended", 0.0, 0), &["--repeat", "3"]);
        let verdicts = nodes.collect("ended", 0);
        drop(agent);
        nodes.write("given", "");
        nodes.submit("queued", &(napper("queued", 0.0, 0) + "files = { '/given' = 'given' }"), &[]);

        nodes.shell("mkdir backup");
        if is_shared {
            nodes.shell(&format!("etcdctl --endpoints {url} snapshot save backup/etcd.db 2>&1"));
        } else {
            drop(controller);
            nodes.shell("cp -a data/store.redb backup/");
            controller = start();
        }
        // A file that is being written may go before it is copied.
        eventually("the objects are copied", || {
            nodes.other_command("cp", &["-a", "objects/v1", "backup/"]).status().unwrap().success().then_some(())
        });
        drop((controller, etcd.take()));

        nodes.shell("rm -rf data objects default.etcd out; mkdir data objects; cp -a backup/v1 objects/");
        if is_shared {
            nodes.shell("etcdctl snapshot restore backup/etcd.db --data-dir default.etcd 2>&1");
        } else {
            nodes.shell("cp -a backup/store.redb data/");
        }
        let _running = (is_shared.then(|| nodes.lone_etcd()), start(), nodes.agent("a", 2));
        let clusters = |reports: Vec<Value>| BTreeSet::from_iter(reports.iter().map(|it| it["cluster"].to_string()));
        assert_eq!(clusters(nodes.collect("ended", 0)), clusters(verdicts));
        assert_eq!(nodes.collect("queued", 0).len(), 1);
    }
}
