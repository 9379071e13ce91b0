//! A folder of results runs again exactly, or says why it cannot.

use crate::support::{
    BINARY, FOUR_HOSTS, Farm, Finished, Scratch, TWO_HOSTS, eventually,
    members::{faults, judge, member, script, verdict_member},
    nodes::{Nodes, kill},
    programs::program_episode,
};
use serde_json::Value;
use std::fs;

const TALKERS: [&str; 4] = ["m0", "m1", "m2", "judge"];

/// Four members that trade packets and print all that randomness or the host could change, under faults.
pub fn chatter(keys: &str) -> String {
    let lossy = "link = { from = 'm0', to = 'judge', latency = '1ms', jitter = '2ms', loss = 0.1 }";
    let (others, judge) = (script("m", "chatter.py", &TALKERS), script("judge", "chatter.py", &TALKERS));
    format!("{keys}\n{others}count = 3\n{judge}verdict = true\n{}", faults(&[(1, lossy), (2, "restart = 'm1'")]))
}

impl Scratch {
    /// Replays `out/NAME`, which must end as it did, and checks that all its members did the same.
    #[track_caller]
    pub fn check_replay(&self, name: &str, flags: &[&str]) {
        let run = self.report(name);
        assert_eq!(run["not_replayable"], Value::Null);
        let code = i32::from(run["outcome"] != "pass");
        let replayed = self.lockstep(&[&["replay", &format!("out/{name}"), "--json"], flags].concat()).exits(code);
        let replay: Value = serde_json::from_str(&replayed.stdout).unwrap();
        for key in ["digest", "outcome", "reason", "cluster_seconds", "seed", "date", "exit_codes"] {
            assert!(replay[key] == run[key] && (key == "reason" || !run[key].is_null()), "{key}: {replay:#} {run:#}");
        }
        self.shell(&format!(
            "cd out/{name}; for file in *.std* *.index; do cmp $file ../../replays/{name}/$file; done"
        ));
    }
}

impl Farm {
    /// Follows the recording of a cluster that is paused or has ended, and gives the report of that.
    #[track_caller]
    pub fn replay_through_the_api(&self, id: &str) -> Finished {
        self.lockstep(&["wait", &self.follow_recording_of(id), "--json"])
    }

    /// Starts that, and gives its id. The request stays in the file `start`.
    #[track_caller]
    pub fn follow_recording_of(&self, id: &str) -> String {
        let post = r#". farm/env; post() { curl -sSf -H "Authorization: Bearer $LOCKSTEP_TOKEN" --json @- "$LOCKSTEP_SERVER/v1/$1"; }"#;
        let start = format!(
            r#"{post}; printf %s "{{\"episode\": $(post clusters/{id}/recording < /dev/null)}}" > start; post clusters < start"#
        );
        let started: Value = serde_json::from_str(&self.shell(&start)).unwrap();
        started["id"].as_str().unwrap().to_owned()
    }
}

#[test]
fn a_replay_is_the_same_traced_captured_and_on_any_hosts() {
    let scratch = Scratch::new();
    scratch.run(&chatter(""), &[TWO_HOSTS, &["--pcap"]].concat()).ok();
    for flags in [&[][..], &["--strace", "m1", "--strace", "judge"], &["--spread", "4"]] {
        scratch.check_replay("episode", flags);
        scratch.shell("cmp out/episode/capture.pcap replays/episode/capture.pcap");
    }
}

#[test]
fn so_is_the_capture_of_members_that_send_from_one_address_at_one_time() {
    let send = "import ctypes, os, socket
os.system('ip addr add 10.0.0.100/32 dev eth0')
s = socket.socket(type=socket.SOCK_DGRAM)
s.bind(('10.0.0.100', 7))
ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(1, 0), None)
s.sendto(socket.gethostname().encode(), ('10.0.0.5', 9))";
    let (scratch, senders) = (Scratch::new(), member("m", &["python3", "-S", "-c", send]));
    scratch.run(&format!("computing = 'free'\n{senders}count = 4\n{}", judge(2)), &["--pcap"]).ok();
    scratch.check_replay("episode", &["--spread", "2"]);
    scratch.shell("grep -qa m3 out/episode/capture.pcap && cmp out/episode/capture.pcap replays/episode/capture.pcap");
}

#[test]
fn with_free_computing_the_seed_and_date_name_the_run() {
    let (scratch, episode) = (Scratch::new(), chatter("computing = 'free'\ndate = '2030-01-01T00:00:00Z'"));
    let digest = |seed: &str, flags: &[&str]| {
        scratch.run(&episode, &[&["--seed", seed], flags].concat()).ok();
        scratch.report("episode")["digest"].as_str().unwrap().to_owned()
    };
    let first = digest("1", &[]);
    assert_eq!([digest("1", TWO_HOSTS), digest("1", FOUR_HOSTS)], [&*first; 2]);
    assert_ne!(digest("2", &[]), first);
}

#[test]
fn with_free_computing_a_run_that_lost_its_host_has_the_same_digest() {
    let (scratch, nodes) = (Scratch::new(), Nodes::new(1));
    let episode = chatter("computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'");
    scratch.run(&episode, &[]).ok();
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("first", 1));
    // In real time it is still running when its host dies.
    nodes.submit("batch", &episode, &["--warp", "off"]);
    eventually("it has run", || {
        let clusters = nodes.lockstep(&["status", "--json"]).json_lines();
        clusters.iter().any(|cluster| cluster["clock_ns"].as_u64() > Some(0)).then_some(())
    });
    kill(&mut agent);
    let _successor = nodes.agent("second", 1);
    let report = &nodes.collect("batch", 0)[0];
    assert_eq!((&report["attempts"], &report["digest"]), (&2.into(), &scratch.report("episode")["digest"]));
}

#[test]
fn a_member_that_stays_frozen_through_a_stop_replays() {
    let scratch = Scratch::new();
    let frozen = "[[fault]]\nat = '2300ms'\nfreeze = 'm2'\n[[fault]]\nat = '4s'\nheal = true\n";
    scratch.run(&(chatter("") + frozen), &[]).ok();
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_branch_replays_through_its_fork() {
    let branches = "[[branch]]\nname = 'a'\nfault = [{ at = '2s', restart = 'm2' }]\n[[branch]]\nname = 'b'\n";
    let scratch = Scratch::new();
    scratch.run(&(chatter("fork_at = '2s'") + branches), &[]).ok();
    assert_ne!(scratch.stdout("episode.a", "m0"), scratch.stdout("episode.b", "m0"));
    scratch.check_replay("episode.a", &[]);
    scratch.check_replay("episode.b", &["--spread", "2"]);
}

/// Runs a program that sleeps over a fork, checks a branch's replay, and gives what that branch printed.
fn printed_by_a_replayed_branch(source: &str) -> String {
    let episode =
        format!("fork_at = '1m'\nbranch = [{{ name = 'a' }}, {{ name = 'b' }}]\n{}", program_episode("1h", &[]));
    let scratch = Scratch::new();
    scratch.compile(source, &[]).run(&episode, &[]).ok();
    scratch.check_replay("episode.a", &[]);
    scratch.stdout("episode.a", "guest")
}

#[test]
fn a_faults_error_code_is_the_same_in_a_branch_and_its_replay() {
    assert_eq!(printed_by_a_replayed_branch("programs/error_codes.c"), "read-only 7\nclosed 6\n");
}

#[test]
fn a_mapping_that_a_parent_had_partly_locked_is_the_same_in_a_branch_and_its_replay() {
    assert_eq!(printed_by_a_replayed_branch("programs/partly_locked.c").matches("/tmp/mapped").count(), 1);
}

#[test]
fn runs_that_end_in_other_ways_replay_too() {
    let spinner = verdict_member("spinner", &["sh", "-c", "while :; do :; done"]);
    let glutton = verdict_member("glutton", &["python3", "-c", "a = []\nwhile True: a.append(b'x' * 100000)"]);
    for (episode, outcome) in [
        (format!("limit = '1s'\n{spinner}"), "timeout"),
        (format!("real_limit = '300ms'\n{spinner}"), "incomplete"),
        (glutton + "memory = '64MiB'", "fail"),
        (judge(1) + &faults(&[(5, "kill = 'judge'")]), "incomplete"),
    ] {
        let scratch = Scratch::new();
        scratch.run(&episode, &[]).exits(1);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn loops_that_wait_for_a_thread_or_a_handler_are_preempted() {
    let scratch = Scratch::new();
    scratch.compile("programs/waiting_loops.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    assert_eq!(scratch.report("episode")["attempts"], 1);
    scratch.check_replay("episode", &[]);
}

#[test]
fn stores_to_a_mapped_file_replay_when_they_are_read_or_cut_short_in_mid_loop() {
    let scratch = Scratch::new();
    let episode = program_episode("1m", &[]) + "[[fault]]\nat = '90ms'\nrestart = 'guest'\nlose_unsynced = false";
    scratch.compile("programs/mapped_counter.c", &[]).run(&episode, &[]).ok();
    assert_eq!(scratch.stdout("episode", "guest").lines().count(), 2);
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_moved_folder_replays_without_the_files_that_it_ran_with() {
    let episode = verdict_member("reader", &["/bin/sh", "-c", "ls -li /app; cat /app/note; exit 1"])
        + "image = 'root'\nfiles = { '/app' = 'app' }\n[[branch]]\nname = 'b'\n";
    let (scratch, elsewhere) = (Scratch::new(), Scratch::new());
    scratch.shell("mkdir -p root/bin; cp /bin/busybox root/bin/sh; ln -s sh root/bin/ls; ln -s sh root/bin/cat");
    scratch.write("app/note", "as it was").run(&episode, &[]).exits(1);
    elsewhere.shell(&format!("cp -r {0}out . && ! grep -rF {0} out", scratch.path("").display()));
    drop(scratch);
    elsewhere.check_replay("episode.b", &[]);
    elsewhere.lockstep(&["run", "out/episode.b/branch.toml", "--out", "alone"]).exits(1);
    assert!(elsewhere.read("alone/episode.b/reader.stdout").ends_with("as it was"));

    elsewhere.shell("sed -i 's/as it was/as it is!/' out/episode.b/uploads/*");
    let refusal = elsewhere.lockstep(&["replay", "out/episode.b"]).exits(2).stderr;
    assert!(refusal.contains("/app of reader") && refusal.contains("has changed"), "{refusal}");
}

#[test]
fn what_is_not_the_same_is_refused_by_name() {
    let scratch = Scratch::new();
    scratch.run(&judge(1), &[]).ok();
    let path = scratch.path("out/episode/recording/0");
    let whole = fs::read(&path).unwrap();
    let refusal = |find: &[u8], skip: usize, reseal: bool| {
        let mut bytes = whole.clone();
        bytes[whole.windows(find.len()).position(|found| found == find).unwrap() + skip] ^= 1;
        if reseal {
            let (body, hash) = bytes.split_last_chunk_mut().unwrap();
            *hash = blake3::hash(body).into();
        }
        fs::write(&path, bytes).unwrap();
        scratch.lockstep(&["replay", "out/episode"]).exits(2).stderr
    };
    let vendor = scratch.shell("awk '/^vendor_id/ { printf $3; exit }' /proc/cpuinfo");
    for (said, expected) in [
        (refusal(b"bin/sleep", 9, true), "bin/sleep"),
        (refusal(vendor.as_bytes(), 0, true), &vendor),
        (refusal(env!("CARGO_PKG_VERSION").as_bytes(), 0, false), "only that version"),
        (refusal(b"bin/sleep", 0, false), "damaged: recording/0"),
    ] {
        assert!(said.contains(expected), "{said}");
    }
}

#[test]
fn a_difference_stops_the_replay_and_is_no_verdict() {
    let scratch = Scratch::new();
    scratch.run(&(member("poet", &["sh", "-c", "echo one; sleep 7; echo two"]) + &judge(100)), &[]).ok();
    scratch.shell("sed -i 's/echo two/echo owt/' out/episode/episode.json");
    let said = scratch.lockstep(&["replay", "out/episode"]).exits(3).stdout;
    assert!(said.contains("what poet printed and sent") && said.contains("not at 7.0"), "{said}");
    let report: Value = serde_json::from_str(&scratch.read("replays/episode/report.json")).unwrap();
    assert!(report["outcome"] == "cluster-failed" && report["attempts"] == 1, "{report:#}");
    assert!(report["cluster_seconds"].as_f64().unwrap() < 100.0);
}

#[test]
fn a_paused_replay_is_forked_and_looked_at_and_goes_on_the_same() {
    let farm = Farm::up(2);
    farm.run(&chatter(""), &[]).ok();
    let id = farm.lockstep(&["replay", "out/episode", "--until", "1500ms", "--spread", "2"]).ok();
    let copy = &farm.fork(&id, &["--paused"])[0];
    farm.lockstep(&["exec", copy, "m1", "--", "true"]).ok();
    farm.lockstep(&["core", &id, "m1", "2"]).ok();
    let [replayed, copied] = [&id, copy].map(|id| {
        farm.lockstep(&["resume", id]).ok();
        farm.lockstep(&["wait", id, "--json"]).json()
    });
    assert_eq!(replayed["digest"], farm.report("episode")["digest"]);
    assert_eq!(copied["not_replayable"], "a client reached into m1 with `exec`");
}

#[test]
fn callers_faults_and_forks_replay_through_the_api() {
    let farm = Farm::up(1);
    let source = farm.start(&chatter(""), &["--until", "1200ms"]);
    farm.lockstep(&["fault", &source, "restart", "m0"]).ok();
    let copy = &farm.fork(&source, &["--paused"])[0];
    farm.lockstep(&["fault", copy, "restart", "m2"]).ok();
    farm.lockstep(&["resume", copy]).ok();
    let run = farm.lockstep(&["wait", copy, "--json"]).json();

    assert_eq!(farm.replay_through_the_api(copy).json()["digest"], run["digest"]);
}

#[test]
fn a_callers_fault_just_after_the_last_exit_leaves_a_pass_and_each_run_replays() {
    let (farm, episode) = (
        Farm::up(2),
        format!("seed = 1\nspread = 2\ncomputing = 'free'\n{}{}", judge(2), member("m", &["sleep", "1h"])),
    );
    let calm = farm.lockstep(&["wait", &farm.start(&episode, &[]), "--json"]).json();
    let gap_ns = (calm["cluster_seconds"].as_f64().unwrap() * 1e9).round() as u64 - 100_000;
    for (at_ns, fault, outcome) in [
        (gap_ns, "kill judge", "pass"),
        (gap_ns, "signal m sleep STOP", "pass"),
        (gap_ns, "signal m absent STOP", "pass"),
        (gap_ns / 2, "signal m absent STOP", "incomplete"),
    ] {
        let id = farm.start(&episode, &["--until", &format!("{at_ns}ns")]);
        let asked = farm.lockstep(&Vec::from_iter(["fault", &id].into_iter().chain(fault.split(' '))));
        asked.exits(if fault.contains("absent") { 3 } else { 0 });
        farm.lockstep(&["resume", &id, "--until", "3s"]);
        let [run, replay] = [farm.lockstep(&["wait", &id, "--json"]), farm.replay_through_the_api(&id)]
            .map(|it| serde_json::from_str::<Value>(&it.exits(i32::from(outcome != "pass")).stdout).unwrap());
        assert_eq!([&run["outcome"], &replay["outcome"]], [outcome; 2], "{fault}: {run} {replay}");
        assert_eq!((&replay["digest"], &replay["differed"]), (&run["digest"], &false.into()));
    }
}

/// Runs `lockstep` as on a host whose `/usr/src` is the folder `src`, and whose files in `/etc` are those in `etc`.
#[track_caller]
fn on_host(scratch: &Scratch, host: &str, arguments: &[&str]) -> Finished {
    let script = format!(
        "mount --bind {host}/src /usr/src && for file in {host}/etc/*; do mount --bind $file /etc/${{file##*/}}; done && \
         exec unshare --map-user=1000 --map-group=1000 \"$0\" \"$@\""
    );
    let head = ["--map-root-user", "--mount", "sh", "-c", &script, BINARY];
    Finished::of(scratch.other_command("unshare", &[&head, arguments].concat()))
}

#[test]
fn a_host_that_is_installed_otherwise_replays_or_refuses_by_name() {
    let scratch = Scratch::new();
    scratch.shell(
        "mkdir -p a/etc a/src/listed; cp /etc/ld.so.cache a/etc; touch a/src/listed/gone; echo 1 | tee a/src/read > a/src/sized
         printf 'root:x:0:0::/root:/bin/sh\\nada:x:1001:1001:Lovelace:/:/bin/sh\\n' > a/etc/passwd; chmod -R u+w,a+rX a
         cp -a a b; echo more >> b/etc/ld.so.cache; echo 'new:x:9:9::/:/bin/sh' >> b/etc/passwd
         mv b/src/listed/gone b/src/listed/come; touch b/src/absent",
    );
    let script =
        "cd /usr/src; cksum /etc/ld.so.cache /etc/passwd; stat /etc/ld.so.cache sized absent; echo listed/*; cat read";
    let restart = "[[fault]]\nat = '1s'\nrestart = 'looker'\n";
    scratch
        .write("episode.toml", &(member("looker", &["sh", "-c", &format!("{script}; sleep 9")]) + &judge(2) + restart));
    on_host(&scratch, "a", &["run", "episode.toml"]).ok();
    assert!(scratch.stdout("episode", "looker").ends_with("listed/gone\n1\n"));
    scratch.shell("! grep -r Lovelace out");

    on_host(&scratch, "b", &["replay", "out/episode", "--spread", "2"]).ok();
    // A replay's own recording has what stood in.
    on_host(&scratch, "b", &["replay", "replays/episode", "--out", "again"]).ok();
    scratch.shell("cmp out/episode/looker.stdout again/episode/looker.stdout");
    // Each boot looks for the account files, and that alone asks nothing of them.
    scratch.shell("cp -a b d; echo 'root:x:0:0::/:/bin/sh' > d/etc/passwd");
    for (command, host) in [(&["true"][..], "d"), (&["stat", "/etc/passwd"], "b")] {
        scratch.write("brief.toml", verdict_member("m", command));
        on_host(&scratch, "a", &["run", "brief.toml"]).ok();
        on_host(&scratch, host, &["replay", "out/brief"]).ok();
    }
    for (change, named) in [
        ("echo 2 > c/src/read", "/usr/src/read"),
        ("echo 22 > c/src/sized", "/usr/src/sized"),
        ("rm c/src/sized", "/usr/src/sized"),
        ("sed -i /ada/d c/etc/passwd", "/etc/passwd"),
    ] {
        scratch.shell(&format!("rm -rf c; cp -a b c; {change}"));
        let refusal = on_host(&scratch, "c", &["replay", "out/episode"]).exits(2).stderr;
        assert!(refusal.trim_end().ends_with(&format!("changed or missing: {named}")), "{refusal}");
    }
}
