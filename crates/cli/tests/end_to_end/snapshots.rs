//! A fork that goes through a snapshot is like any other, and needs no privilege.

use crate::{
    host_files::farm_with_own_host_files,
    replay::chatter,
    support::{
        BINARY, Farm, Finished, Scratch, TWO_HOSTS, files_in, members::verdict_member, nodes::Nodes,
        programs::program_episode,
    },
};
use std::{fs, path::Path};

const FREE: &str = "computing = 'free'\ndate = '2030-01-01T00:00:00Z'";
/// One fork serves both branches only if their host has room for both at once.
const CORES: &str = "32";
pub const BRANCHES: &str = "\n[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";

/// Runs an episode as an ordinary user, and gives the outcome and digest of each branch and how many snapshots were made.
pub fn digests(scratch: &Scratch, episode: &str, flags: &[&str], saves: bool) -> ([String; 2], usize) {
    scratch.write("episode.toml", episode).shell("rm -rf snapshots; mkdir snapshots");
    let run = ["--map-user=1000", "--map-group=1000", BINARY, "run", "--fresh", "episode.toml", "--out", "out"];
    let mut command = scratch.other_command("unshare", &[&run[..], flags].concat());
    command.envs(saves.then(|| ("LOCKSTEP_SNAPSHOTS", scratch.path("snapshots"))));
    let finished = Finished::of(command);
    let all_passed = ["episode.a", "episode.b"].iter().all(|branch| {
        assert!(scratch.path(&format!("out/{branch}")).exists(), "{}\n{}", finished.stdout, finished.stderr);
        scratch.report(branch)["outcome"] == "pass"
    });
    finished.exits(i32::from(!all_passed));
    let digest = |branch| {
        let report = scratch.report(branch);
        // An example that is cut short under faults may not have recorded enough to be judged.
        let is_unjudged =
            report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(" checks nothing, since ");
        assert!(report["outcome"] == "pass" || is_unjudged, "{report:#}");
        assert_eq!(report["attempts"], 1, "{report:#}");
        format!("{} {}", report["outcome"], report["digest"].as_str().unwrap())
    };
    let made = files_in(scratch.path("snapshots"));
    assert!(made.iter().all(|file| fs::read(file).unwrap().starts_with(b"lockstep-snapsht")));
    (["episode.a", "episode.b"].map(digest), made.len())
}

#[track_caller]
pub fn check_like_a_plain_fork(scratch: &Scratch, episode: &str, flags: &[&str]) {
    let ((plain, _), (saved, count)) =
        (digests(scratch, episode, flags, false), digests(scratch, episode, flags, true));
    assert!(plain == saved && count > 0, "{plain:?} {saved:?} {count}\n{episode}");
}

#[test]
fn under_faults_and_on_two_hosts_it_has_the_digests_and_capture_of_a_plain_fork() {
    let scratch = Scratch::new();
    for (at, hosts) in [("1500ms", &[][..]), ("2s", TWO_HOSTS)] {
        let episode =
            chatter(&format!("{FREE}\nseed = 1\nfork_at = '{at}'")).replace("at = '2s'\nrestart", "at = '1s'\nrestart");
        let flags = [hosts, &["--pcap"]].concat();
        let (plain, _) = digests(&scratch, &(episode.clone() + BRANCHES), &flags, false);
        scratch.shell("rm -rf plain; cp -rL out/episode.a plain");
        let (saved, count) = digests(&scratch, &(episode + BRANCHES), &flags, true);
        assert!(plain == saved && count > 0, "{plain:?} {saved:?} {count}");
        scratch.shell("cd plain; for file in *.std* *.index *.pcap; do cmp $file ../out/episode.a/$file; done");
    }
}

#[test]
fn relatives_share_the_pages_that_they_shared_before() {
    let scratch = Scratch::new();
    scratch.compile("programs/relatives.c", &[]);
    for seed in [1, 3, 5] {
        let keys = format!("{FREE}\nseed = {seed}\nfork_at = '{}ms'\n", 1050 + 500 * seed);
        check_like_a_plain_fork(&scratch, &(keys + &program_episode("1m", &[]) + BRANCHES), &[]);
    }
}

#[test]
fn each_thread_keeps_its_segment_registers() {
    let (scratch, keys) = (Scratch::new(), format!("{FREE}\nseed = 1\nfork_at = '1s'\n"));
    scratch.compile("programs/segments.c", &[]);
    check_like_a_plain_fork(&scratch, &(keys + &program_episode("1m", &[]) + BRANCHES), &[]);
}

#[test]
fn with_charged_computing_it_replays_from_boot() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_CORES", CORES);
    assert_eq!(digests(&scratch, &(chatter("seed = 1\nfork_at = '2s'") + BRANCHES), &[], true).1, 1);
    scratch.check_replay("episode.b", &[]);
    // These forks find threads in handlers, in a vfork and half way through an exec.
    scratch.compile("guest/process_lifecycle.c", &[]);
    let member = verdict_member("app", &["sh", "-c", "cd /tmp; /program && /program && sleep 1"]);
    for at_ms in [7, 23] {
        let episode =
            format!("seed = 1\nfork_at = '{at_ms}ms'\n{member}files = {{ '/program' = 'program' }}{BRANCHES}");
        assert_eq!(digests(&scratch, &episode, &[], true).1, 1);
        scratch.check_replay("episode.a", &[]);
    }
}

#[test]
fn another_agent_with_an_earlier_clock_holds_a_restored_process_to_its_limit_and_runs_no_damaged_one() {
    let grower = "import os, time
print(os.environ['RUN'], flush=True)
for name, text in [('cgroup.subtree_control', '+memory'), ('own/memory.max', '100M'), ('own/cgroup.procs', '0')]:
    os.makedirs('/sys/fs/cgroup/own', exist_ok=True)
    with open('/sys/fs/cgroup/' + name, 'w') as file: file.write(text)
time.sleep(2)
held = [(b'x' * (10 << 20), time.sleep(0.01)) for _ in range(30)]";
    let episode = |run: &str| {
        let member = verdict_member("m", &["sh", "-c", "RUN=$1 python3 -c \"$0\"; [ $? = 137 ]", grower, run]);
        format!("{FREE}\nseed = 1\nfork_at = '1s'\n{member}{BRANCHES}")
    };
    let mut scratch = Scratch::new();
    scratch.write("episode.toml", episode("saved")).shell("mkdir snapshots");
    let a_day_later = [
        "--map-user=1000",
        "--map-group=1000",
        "-Tf",
        "--monotonic=86400",
        BINARY,
        "run",
        "--fresh",
        "episode.toml",
        "--out",
        "first",
    ];
    let mut saving = scratch.other_command("unshare", &a_day_later);
    saving.env("LOCKSTEP_SNAPSHOTS", scratch.path("snapshots")).env("LOCKSTEP_CORES", CORES);
    Finished::of(saving).ok();

    let [snapshot] = &files_in(scratch.path("snapshots"))[..] else { panic!("there was one fork") };
    scratch.set_env("LOCKSTEP_RESTORE", snapshot.to_str().unwrap());
    scratch.run(&episode("booted"), &["--fresh"]).ok();
    assert_eq!(scratch.stdout("episode.a", "m"), "saved\n");

    let mut bytes = fs::read(snapshot).unwrap();
    bytes[100_000] ^= 1;
    fs::write(snapshot, bytes).unwrap();
    let farm = Farm::up_in(scratch, 1);
    let source = farm.start(&verdict_member("m", &["sleep", "5"]), &["--until", "1s"]);
    let fork = farm.lockstep(&["fork", &source]);
    assert!(fork.stderr.contains("the snapshot is damaged"), "{fork:?}");
    assert_eq!(farm.clock_ns(&source), 1_000_000_000);
}

#[test]
fn another_host_may_have_other_times_inodes_and_accounts_but_no_other_contents() {
    let script = "exec 3< /usr/src/read; read word <&3; ls /usr/src; test -e /usr/src/looked; id -u bin; cat /links/a
        sleep 2; cat - /usr/src/looked <&3; ls /usr/src; wc -l /etc/passwd; echo more >> /links/a; cat /links/b";
    let episode = verdict_member("m", &["sh", "-ec", script]) + "files = { '/links' = 'links' }";
    // What a copy printed, or why there was none.
    let fork_on_host = |variable: &str, path: &Path, difference: &str| {
        let mut nodes = Nodes::new(1);
        nodes.set_env(variable, path.to_str().unwrap());
        nodes.write("src/read", "one\ntwo\n").write("src/looked", "three\n").write("links/a", "four\n");
        nodes.shell("ln links/a links/b; touch -d 2024-01-01 links/a links");
        let _farm = farm_with_own_host_files(&nodes);
        nodes.shell(difference);
        let source = nodes.write("e.toml", &episode).lockstep(&["start", "e.toml", "--until", "1s"]).ok();
        let fork = nodes.lockstep(&["fork", &source]);
        if fork.code != Some(0) {
            return Err(fork.stderr);
        }
        let copy = fork.ok();
        assert!(nodes.lockstep(&["wait", &copy, "--json"]).json()["not_replayable"].is_null());
        Ok(nodes.lockstep(&["logs", &copy, "m"]).ok())
    };
    let folder = tempfile::tempdir().unwrap();
    let printed = fork_on_host("LOCKSTEP_SNAPSHOTS", folder.path(), "true").unwrap();
    let snapshot = files_in(folder.path().to_owned()).remove(0);
    let alike = "touch -d 2001-01-01 src/* src/new; echo new:x:42:42::/:/bin/sh >> etc/passwd";
    assert!(printed.ends_with("four\nmore"), "{printed}");
    assert_eq!(fork_on_host("LOCKSTEP_RESTORE", &snapshot, alike), Ok(printed));
    for (name, difference) in [("read", "sed -i s/two/TWO/ src/read"), ("looked", "echo >> src/looked")] {
        let why = fork_on_host("LOCKSTEP_RESTORE", &snapshot, difference).unwrap_err();
        assert!(why.contains(&format!("changed or missing: /usr/src/{name}")), "{why}");
    }
}

#[test]
fn relatives_with_more_mappings_than_the_host_allows_or_thousands_of_moved_pages_are_saved_too() {
    let scratch = Scratch::new();
    scratch.compile("programs/scattered.c", &[]);
    for way in ["views", "zeroes", "moved"] {
        let episode = format!("{FREE}\nseed = 1\nfork_at = '5s'\n{}{BRANCHES}", program_episode("1m", &[way]));
        check_like_a_plain_fork(&scratch, &episode, &[]);
    }
}
