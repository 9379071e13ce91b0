//! Blank disks, damaged files, and disks that stall or fail reads. `guest/root/disk_faults.c` compares them with Linux.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Farm, Scratch, TWO_HOSTS, members::*},
};

const FREE: &str = "computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nseed = 1\n";

fn shell(name: &str, script: &str) -> String {
    member(name, &["sh", "-c", script])
}

#[test]
fn a_wiped_member_boots_as_it_first_did() {
    let scratch = Scratch::new();
    scratch.write("given/one", "given\n").shell("ln given/one given/two");
    let look = "echo $(ls /data /bin/cat) $(cat /given/* /run/given/one) $(stat -c %h /given/one) $(df --output=used,iused /); \
                cat /etc/machine-id >&2; head -c 3M /dev/zero > /data; echo changed > /given/two; rm /bin/cat; sync; sleep 1h";
    let db = shell("db", look) + "files = { '/given' = 'given', '/run/given' = 'given' }\ndisk = '4MiB'\n";
    let planned = faults(&[(5, "wipe = 'db'"), (10, "kill = 'db'"), (11, "wipe = 'db'"), (15, "restart = 'db'")]);
    scratch.run(&(judge(20) + &db + &planned), TWO_HOSTS).exits(0);
    let seen = scratch.stdout("episode", "db");
    assert!(seen.starts_with("/bin/cat given given given 2 "), "{seen}");
    assert_eq!(seen, format!("{}\n", seen.lines().next().unwrap()).repeat(3));
    assert_eq!(scratch.shell("grep -v ls: out/episode/db.stderr | sort -u | wc -l").trim(), "3");
    scratch.check_replay("episode", &[]);
}

/// At its second boot it prints each file's size, and how many of its bits have changed.
const LOGS: &str = "import os, time
fills = {'/wal/a': b'a' * 100, '/wal/deep/b': b'b' * 100, '/room': b'c' * 10 + bytes(9000), '/other': b'd'}
if os.path.exists('/wal'):
    for path, fill in fills.items():
        now = open(path, 'rb').read()
        print('file', len(now), sum(bin(x ^ y).count('1') for x, y in zip(now, fill) if y), now.hex(), flush=True)
else:
    os.makedirs('/wal/deep')
    for path, fill in fills.items(): open(path, 'wb').write(fill)
    os.sync()
time.sleep(99)";

fn sizes_and_flips(scratch: &Scratch) -> Vec<String> {
    let lines = scratch.stdout("episode", "db");
    lines.lines().map(|line| Vec::from_iter(line.split(' ').skip(1).take(2)).join(" ")).collect()
}

#[test]
fn corruption_changes_just_what_it_says_whether_the_member_is_on_or_off() {
    let cases = [
        ("path = '/wal/*', bits = 1600", ["100 800", "100 800", "9010 0", "1 0"]),
        ("path = '/wal/deep', bits = 7", ["100 0", "100 7", "9010 0", "1 0"]),
        ("path = '/room', bits = 5", ["100 0", "100 0", "9010 5", "1 0"]),
        ("path = '/room', cut = '3B'", ["100 0", "100 0", "7 0", "1 0"]),
        ("path = '/wal/a', cut = '1KiB'", ["0 0", "100 0", "9010 0", "1 0"]),
    ];
    for (nth, (keys, expected)) in cases.into_iter().enumerate() {
        let corrupt = format!("corrupt = {{ member = 'db', {keys} }}");
        let stop = ["kill = 'db'", "freeze = 'db'", "throttle = { member = 'db', by = 1 }"][nth % 3];
        let planned = faults(&[(3, stop), (4, &corrupt), (5, "restart = 'db'\nlose_unsynced = true")]);
        let scratch = Scratch::new();
        scratch.run(&(member("db", &["python3", "-c", LOGS]) + &judge(9) + &planned), &[]).exits(0);
        assert_eq!(sizes_and_flips(&scratch), expected, "{keys}");
        assert!(scratch.notice_lines("episode").contains("`corrupt` "));
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn branches_of_a_member_that_is_off_lose_different_bits_also_through_a_snapshot() {
    let planned = faults(&[
        (3, "kill = 'db'"),
        (5, "corrupt = { member = 'db', path = '/wal', bits = 3 }"),
        (6, "restart = 'db'"),
    ]);
    let episode =
        format!("{FREE}fork_at = '4s'\n{}{}{planned}{BRANCHES}", member("db", &["python3", "-c", LOGS]), judge(9));
    let scratch = Scratch::new();
    check_like_a_plain_fork(&scratch, &episode, &[]);
    assert_ne!(scratch.stdout("episode.a", "db"), scratch.stdout("episode.b", "db"));
}

#[test]
fn a_fault_that_found_nothing_to_act_on_is_no_pass() {
    let members = shell("db", "touch /empty; echo x > /run/x; echo x > /x; while :; do cat /x; sleep 1; done")
        + &shell("late", "sleep 1h")
        + "start = '8s'\n"
        + &judge(9);
    for (fault, why) in [
        ("corrupt = { member = 'db', path = '/wall/*' }", "no file had that path"),
        ("corrupt = { member = 'db', path = '/empty' }", "held no data"),
        ("corrupt = { member = 'db', path = '/run/x' }", "not on the disk"),
        ("corrupt = { member = 'db', path = '/x', offset = 2 }", "that long"),
        ("corrupt = { member = 'late', path = '/etc/hosts' }", "still blank"),
        ("wipe = 'late'", "still blank"),
        ("shutdown = 'late'", "was off"),
        ("disk = { member = 'db', fail_reads = 1 }", "no such request"),
        (
            "disk = { member = 'db', stall = true }\nOPTIONAL\n[[fault]]\nat = '6s'\ndisk = { member = 'db' }",
            "no such request",
        ),
    ] {
        let (scratch, episode) = (Scratch::new(), members.clone() + &faults(&[(5, fault)]) + "OPTIONAL");
        scratch.run(&episode.replace("OPTIONAL", ""), TWO_HOSTS).exits(1);
        let report = scratch.report("episode");
        assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why), "{report:#}");
        scratch.run(&episode.replace("OPTIONAL", "optional = true"), &[]).exits(0);
    }
}

#[test]
fn a_caller_hears_that_there_was_no_such_file() {
    let farm = Farm::up(2);
    let id =
        farm.start(&(judge(9) + &shell("db", "echo b > '/my log'; sleep 1h")), &["--spread", "2", "--until", "1s"]);
    let refusal = farm.lockstep(&["fault", &id, "corrupt", "db", "/log"]).stderr;
    assert!(refusal.contains("no file had that path"), "{refusal}");
    farm.lockstep(&["fault", &id, "corrupt", "db", "/my l*", "offset=0"]).ok();
    assert_eq!(farm.lockstep(&["exec", &id, "db", "--", "cat", "/my log"]).ok(), "c");
    // The member's own command writes its log again as it boots.
    farm.lockstep(&["exec", &id, "db", "--", "sh", "-c", "mv '/my log' /old; sync"]).ok();
    farm.lockstep(&["fault", &id, "wipe", "db"]).ok();
    farm.lockstep(&["exec", &id, "db", "--", "cat", "/old"]).exits(1);
}

#[test]
fn a_sweep_is_no_pass_if_one_of_its_paths_or_kinds_never_acted() {
    let members = shell("db", "echo x > /log; while :; do sync; sleep 0.5; done") + &judge(60);
    for (keys, idle) in [
        ("actions = ['corrupt', 'cut']\npaths = ['/log']", ""),
        ("actions = ['wipe', 'stall', 'behind', 'drift', 'shutdown', 'reboot']", ""),
        ("actions = ['corrupt']\npaths = ['/log', '/lgo']", "`corrupt /lgo`"),
        ("actions = ['stall', 'read']", "`read`"),
    ] {
        let ran = Scratch::new().run(&format!("fork_at = '1s'\n{members}[[sweep]]\ncount = 12\n{keys}"), &[]);
        let ran = ran.exits((!idle.is_empty()).into());
        assert!(ran.stderr.contains(idle), "{}", ran.stderr);
    }
}

#[test]
fn a_branch_that_missed_a_drawn_fault_is_counted_apart_and_fails_nothing() {
    let members = shell("db", "echo x > /log; sleep 1h") + &shell("blank", "sleep 1h") + &judge(100);
    let sweep = "[[sweep]]\ncount = 12\nfaults = 2\nactions = ['corrupt', 'clock']\npaths = ['/log']";
    let farm = Farm::up(1);
    farm.write("episode.toml", format!("fork_at = '5s'\n{members}{sweep}"));
    let summary = farm.lockstep(&["run", "episode.toml", "--junit", "junit.xml"]).ok();
    let mut untried = 0;
    for branch in (0..12).map(|nth| format!("episode.sweep-{nth}")) {
        let has_missed = farm.notice_lines(&branch).contains("did nothing");
        assert_eq!(farm.report(&branch)["untried"] == true, has_missed, "{branch}");
        untried += usize::from(has_missed);
    }
    assert!((1..12).contains(&untried));
    let last = summary.lines().last().unwrap();
    assert!(last.starts_with(&format!("{} passed", 12 - untried)), "{summary}");
    assert!(last.contains(&format!(", {untried} missed a fault")), "{summary}");
    assert_eq!(farm.read("junit.xml").matches("<skipped").count(), untried);
    let batch: serde_json::Value = farm.lockstep(&["batches", "--json"]).ok().parse().unwrap();
    assert_eq!(batch["untried"], untried);
}

#[test]
fn a_search_shrinks_to_the_damage_and_the_boot_that_shows_it() {
    let db = shell("db", "[ -e /log ] || { echo row > /log; sync; }; grep -qx row /log && exec sleep 1h");
    // With no gap, damage can also fall between a boot and its look at the log, and those runs shrink to other faults.
    let sweep = "[[sweep]]\nfaults = 5\ngap = ['1s', '10s']\nlasting = ['1s', '2s']\npaths = ['/log']\nactions = ['corrupt', 'reboot', 'wipe', 'drift']";
    let scratch = Scratch::new();
    scratch.write("episode.toml", format!("{FREE}fork_at = '1s'\n{db}{}{sweep}", judge(70)));
    scratch.find_failure("episode.toml", &[]);
    let report = scratch.report("episode.failure-1");
    let actions =
        report["faults"].as_array().unwrap().iter().map(|it| it["action"].as_str().unwrap().split(' ').next());
    assert!(actions.eq([Some("corrupt"), Some("reboot")]), "{report:#}");
    scratch.lockstep(&["run", "out/episode.failure-1/branch.toml"]).exits(1);
}

#[test]
fn a_stall_lasts_until_it_is_ended_and_its_time_is_skipped() {
    let db = verdict_member("db", &["sh", "-c", "sleep 2; echo x > /x; sync; cut -d. -f1 /proc/uptime"]);
    let planned = faults(&[(1, "disk = { member = 'db', stall = true }"), (3000, "disk = { member = 'db' }")]);
    let scratch = Scratch::new();
    check_like_a_plain_fork(
        &scratch,
        &format!("{FREE}fork_at = '9s'\nreal_limit = '5m'\n{db}{planned}{BRANCHES}"),
        &[],
    );
    assert_eq!(scratch.stdout("episode.a", "db"), "3000\n");
}

#[test]
fn a_stalled_disk_writes_nothing_back() {
    let db = shell("db", "cat /old /new; echo old > /old; sync; sleep 2; echo new > /new; sleep 1h");
    let planned = faults(&[
        (1, "disk = { member = 'db', stall = true }"),
        (100, "kill = 'db'"),
        (101, "disk = { member = 'db' }"),
        (102, "restart = 'db'"),
    ]);
    on_one_host_and_on(2, &(db + &judge(103) + &planned), |run| assert_eq!(run.stdout("episode", "db"), "old\n"));
}

/// What `then` prints after `first` has run and the power has gone with all that was not flushed.
fn after_a_loss(first: &str, fault: &str, then: &str) -> String {
    let script = format!("test -e /again && {{ {then}; exit; }}; echo data > /again; sync; {first}; sleep 1h");
    let faults = format!("fault = [{fault}{{at = '2s', restart = 'm', lose_unsynced = true}}]\n");
    let scratch = Scratch::new();
    scratch.run(&format!("{FREE}{faults}{}", verdict_member("m", &["sh", "-c", &script])), &[]).exits(0);
    scratch.stdout("episode", "m")
}

#[test]
fn damage_to_a_flushed_file_makes_no_later_name_durable() {
    let fault = "{at = '1s', corrupt = {member = 'm', path = '/again'}}, ";
    assert_eq!(after_a_loss("touch /srv/new", fault, "ls /srv"), "");
}

#[test]
fn an_emergency_remount_flushes_the_disk_and_closes_it() {
    let first = "echo kept > /srv/a; echo u > /proc/sysrq-trigger; touch /srv/b || echo refused";
    assert_eq!(after_a_loss(first, "", "cat /srv/a && touch /srv/b"), "refused\nkept\n");
}
