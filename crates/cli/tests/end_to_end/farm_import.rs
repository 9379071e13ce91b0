//! An earlier release's store is imported once, whole, and only together with its own objects.

use crate::farm_identity::{batches, launch, refusal, refused};
use crate::farm_objects::{controller, mount_over_objects};
use crate::stored::{check_the_ended_batch, etcd_with, unpack};
use crate::support::nodes::{Nodes, napper, spawn};
use crate::support::{BINARY, Running, eventually, files_in};

const ALL: [&str; 4] = ["ended", "found", "half", "hunt"];

/// The farm that 4f9a60a0 kept in etcd. `keys-early` is etcd from when it had only its first batch.
fn on_etcd(keys: &str) -> (Nodes, Running, String) {
    let nodes = unpack("4f9a60a0", ".");
    nodes.shell("mv etcd/objects objects");
    let (etcd, flags) = (etcd_with(&nodes, keys), format!("--objects objects --etcd {}", nodes.etcd_url(0)));
    (nodes, etcd, flags)
}

fn etcdctl(nodes: &Nodes) -> String {
    format!("etcdctl --command-timeout 60s --endpoints {}", nodes.etcd_url(0))
}

fn format_of(nodes: &Nodes) -> String {
    nodes.shell(&format!("{} get --print-value-only /lockstep/head | jq -j .format", etcdctl(nodes)))
}

fn await_refusal(nodes: &Nodes, sign: &str) {
    eventually(sign, || {
        let answer = nodes.get(0, "/readyz")?;
        assert!(!answer.ends_with("leading\n"));
        answer.contains(sign).then_some(())
    });
}

fn gets_all_that_the_log_has(keys: &str) {
    let (nodes, _etcd, flags) = on_etcd(keys);
    let first = controller(&nodes, "true", &flags);
    assert_eq!((batches(&nodes), format_of(&nodes)), (ALL.map(String::from).into(), "5".into()));
    // 4f9a60a0 refuses an entry of a later version, and so cannot lead from the log on another etcd.
    assert!(nodes.shell("cat $(ls -v objects/log/*/*/entry-* | tail -1)").starts_with(r#"{"version":5"#));

    drop(first);
    nodes.shell("rm -r objects/state .state; : > objects/v1/mark");
    let _second = controller(&nodes, "true", &flags);
    await_refusal(&nodes, "has moved to its object store");
}

#[test]
fn an_etcd_that_has_gone_back_is_imported_once_with_all_that_its_log_has() {
    gets_all_that_the_log_has("etcd/keys-early");
}

#[test]
fn so_is_an_empty_one() {
    gets_all_that_the_log_has("/dev/null");
}

#[test]
fn keys_of_a_farm_with_a_longer_prefix_are_neither_imported_nor_changed() {
    let (nodes, _etcd, flags) = on_etcd("etcd/keys");
    let (etcdctl, key) = (etcdctl(&nodes), "/lockstep/staging/head");
    let _controller = controller(&nodes, &format!("{etcdctl} put {key} theirs"), &flags);
    assert_eq!(batches(&nodes), ALL);
    assert_eq!(
        nodes.shell(&format!("grep -rsl staging/ objects/state || {etcdctl} get --print-value-only {key}")),
        "theirs\n"
    );
}

#[test]
fn an_empty_etcd_gets_no_log_of_another_token_nor_one_of_two_with_work() {
    let (nodes, _etcd, flags) = on_etcd("/dev/null");
    let line = format!("controller --listen {} --token another {flags}", nodes.controller_address(0));
    assert!(nodes.lockstep(&Vec::from_iter(line.split(' '))).exits(2).stderr.contains("with another token"));
    let (name, changes) = ("log/%2Flockstep%2F/7/snapshot-1.sealed", r#"{"changes":[[{"Put":["ended/1","0"]}]]}"#);
    nodes.shell("mkdir objects/log/%2Flockstep%2F/7");
    nodes.write(
        &format!("objects/{name}"),
        format!("{changes}{}", blake3::hash((name.to_owned() + changes).as_bytes())),
    );
    let _controller = controller(&nodes, "true", &flags);
    await_refusal(&nodes, "both have work");
    nodes.shell("mv objects/log/*/7 .");
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn an_import_that_was_cut_short_after_its_fences_is_done_again_by_several_at_once() {
    let (nodes, _etcd, flags) = on_etcd("etcd/keys-early");
    drop((controller(&nodes, "cp objects/v1/mark mark", &flags), nodes.leader(&[0])));
    let etcdctl = etcdctl(&nodes);
    nodes.shell(&format!(
        "rm -r objects/state .state; cp mark objects/v1; \
         {etcdctl} get --print-value-only /lockstep/head | sed 's/\"imported\":[0-9]*/\"imported\":null/' | {etcdctl} put /lockstep/head"
    ));
    let start = |index| {
        let line = format!("controller --listen {} {flags}", nodes.controller_address(index));
        spawn(nodes.command(&Vec::from_iter(line.split(' '))))
    };
    let _controllers = [0, 1, 2].map(start);
    for index in 0..3 {
        eventually("it serves", || nodes.get(index, "/v1/batches/hunt").filter(|it| it.contains("200 OK")));
    }
    check_the_ended_batch(&nodes);
}

#[test]
fn a_log_that_is_damaged_or_of_another_history_leaves_etcd_to_its_release() {
    let edit = |change: &str| format!("sed -i '/\"commits\"/{change}' keys");
    let cases = [
        ("early", "rm objects/log/*/*/snapshot-*".to_owned(), "lacks entries"),
        ("early", "echo | tee -a objects/log/*/*/snapshot-*".to_owned(), "has been altered"),
        ("early", edit(r#"s/"format":4\(.*\)"logged"/"format":3\1"unused"/"#), "from before the log began"),
        ("early", edit(r#"s/"entries":null/"entries":{"start":2,"end":999}/"#), "went on without"),
        ("last", edit(r#"s/"author":[0-9]*/"author":1/g"#), "went on without"),
    ];
    let check = |(keys, spoil, sign): &(&str, String, &str)| {
        let nodes = unpack("4f9a60a0", ".");
        nodes.shell(&format!("mv etcd/objects .; cp etcd/keys etcd/keys-last; cp etcd/keys-{keys} keys; {spoil}"));
        let (_etcd, flags) = (etcd_with(&nodes, "keys"), format!("--objects objects --etcd {}", nodes.etcd_url(0)));
        let _controller = controller(&nodes, "true", &flags);
        await_refusal(&nodes, sign);
        assert_ne!(format_of(&nodes), "5");
        nodes.shell("mv objects/log .");
        assert_eq!(batches(&nodes), ALL[..if *keys == "early" { 1 } else { 4 }]);
    };
    std::thread::scope(|scope| cases.iter().for_each(|case| drop(scope.spawn(|| check(case)))));
}

#[test]
fn nothing_is_imported_into_a_bare_mount_point_or_an_old_copy() {
    let (nodes, _etcd, flags) = on_etcd("etcd/keys");
    let bare = controller(&nodes, "mv objects share && mkdir -p objects/v1", &flags);
    await_refusal(&nodes, "is not mounted");
    assert_eq!((files_in(nodes.path("objects")).len(), format_of(&nodes)), (0, "4".into()));
    nodes.shell(r#"sed 's/"sweeps":[0-9]*/"sweeps":1/' share/v1/mark > mark; mv mark objects/v1"#);
    await_refusal(&nodes, "holds an old copy");
    mount_over_objects(&nodes, &bare, "share");
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn an_upgrade_with_no_room_for_a_log_shows_results_and_leaves_the_store_as_it_was() {
    let (nodes, _etcd, flags) = on_etcd("etcd/keys");
    let fill = "cp -r objects share && mount -t tmpfs -o size=16m none objects && cp -r share/* objects && \
                ! cat /dev/zero > objects/filler";
    let upgraded = controller(&nodes, fill, &flags);
    await_refusal(&nodes, "No space left");
    check_the_ended_batch(&nodes);
    assert_eq!(format_of(&nodes), "4");
    nodes.shell(&format!("rm /proc/{}/cwd/objects/filler", upgraded.0.id()));
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn a_full_etcd_says_so_and_is_imported_once_it_has_room() {
    let mut nodes = unpack("4f9a60a0", ".");
    nodes.set_env("ETCD_QUOTA_BACKEND_BYTES", "4000000");
    let (_etcd, etcdctl) = (etcd_with(&nodes, "etcd/keys"), etcdctl(&nodes));
    nodes.shell(&format!("while head -c 400000 /dev/zero | {etcdctl} put /theirs; do :; done 2>&1"));
    let _controller = controller(&nodes, "true", &format!("--objects etcd/objects --etcd {}", nodes.etcd_url(0)));
    await_refusal(&nodes, "the store is full");
    check_the_ended_batch(&nodes);
    nodes.shell(&format!(
        "revision=$({etcdctl} endpoint status -w fields | sed -n 's/^\"Revision\" : //p') && \
         {etcdctl} compact --physical $revision && {etcdctl} defrag && {etcdctl} alarm disarm"
    ));
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn objects_are_not_taken_without_their_old_store_nor_a_store_left_out_for_another_farm() {
    let nodes = unpack("4f9a60a0", ".");
    let why = refused(&nodes, &["--objects", "embedded/objects"]).1;
    assert!(why.contains("give the --etcd or --data that it had"), "{why}");
    let why = refused(&nodes, &["--objects", "etcd/objects", "--data", "embedded"]).1;
    assert!(why.contains("the objects are those of farm"), "{why}");
    drop(nodes.controller(0, &["--objects", "new"]));
    let why = refused(&nodes, &["--objects", "new", "--data", "embedded"]).1;
    assert!(why.contains("--etcd or --data holds farm"), "{why}");
}

#[test]
fn what_an_earlier_release_has_done_since_an_import_is_left_for_a_person_to_choose() {
    let (nodes, flags) = (unpack("4f9a60a0", "."), ["--data", "embedded"]);
    nodes.shell("cp -a embedded before");
    crate::farm_identity::submit_and_stop(&nodes, &flags, "upgraded");
    nodes.shell("cp -a before/. embedded");
    let why = refused(&nodes, &flags).1;
    assert!(why.contains("an earlier release has led"), "{why}");
    nodes.shell("rm -r embedded/objects/state");
    let _again = nodes.controller(0, &[&flags[..], &["--forget-farm", crate::farm_identity::to_forget(&why)]].concat());
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn the_first_start_after_an_upgrade_waits_for_a_mount_that_the_machine_plans() {
    let nodes = unpack("4f9a60a0", ".");
    let listen = nodes.controller_address(0);
    let script = format!(
        "mkdir objects && mount -t tmpfs none /etc && echo \"LABEL=farm $PWD/objects ext4 nofail\" > /etc/fstab && \
         exec \"$0\" controller --listen {listen} --data objects"
    );
    let command = nodes.other_command("unshare", &["--map-root-user", "--mount", "sh", "-c", &script, BINARY]);
    let controller = launch(&nodes, command);
    assert!(refusal(&nodes).contains("is not mounted, though /etc/fstab"));
    assert_eq!(nodes.path("objects").read_dir().unwrap().count(), 0);
    mount_over_objects(&nodes, &controller, "embedded");
    assert_eq!(batches(&nodes), ALL);
}

#[test]
fn work_that_an_unplanned_mount_hides_at_that_start_is_not_denied() {
    let nodes = unpack("4f9a60a0", ".");
    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.submit("hidden", &napper("e", 0.0, 0), &[]);
    nodes.shell("mv data beneath; mv embedded data");
    eventually("it names both farms", || {
        let answer = nodes.get(0, "/v1/batches/hidden").unwrap();
        assert!(!answer.contains("404 Not Found"), "{answer}");
        answer.contains("is that of farm").then_some(())
    });
    nodes.shell("mv data embedded; mv beneath data");
    assert_eq!(batches(&nodes), ["hidden"]);
}
