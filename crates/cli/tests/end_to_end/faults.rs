//! Every fault action, as members see it, on one host and on several.

use crate::support::{Farm, Scratch, members::*};
use itertools::Itertools;
use lockstep_record::EventKind;
use std::ops::Range;

/// How long a member may take to get from one line of its script to the next, on a loaded host.
const MARGIN_NS: u64 = 40 * MILLISECOND_NS;

/// Members that run `talk.py`, each with the peers that it sends to.
fn talkers(members: &[(&str, &[&str])]) -> String {
    members.iter().map(|(name, peers)| script(name, "talk.py", peers)).collect()
}

/// For each message that `from` sent in these seconds: when, and when `to` got it, if ever.
fn fates(run: &Scratch, from: &str, to: &str, seconds: Range<u64>) -> Vec<(u64, Option<u64>)> {
    let arrivals = run.rows("episode", to, &format!("from-{from}"));
    let within = seconds.start * SECOND_NS..seconds.end * SECOND_NS - MARGIN_NS;
    let sent = run.rows("episode", from, "sent").into_iter().map(|row| row[0]).filter(|at_ns| within.contains(at_ns));
    let fates: Vec<_> =
        sent.map(|at_ns| (at_ns, arrivals.iter().find(|row| row[0] == at_ns).map(|row| row[1]))).collect();
    assert!(fates.len() as u64 >= 8 * (seconds.end - seconds.start), "{from} sent too little in {seconds:?}");
    fates
}

#[track_caller]
fn assert_delay(fates: Vec<(u64, Option<u64>)>, delay_ns: u64) {
    for (sent_ns, arrived_ns) in fates {
        let due = sent_ns + delay_ns..sent_ns + delay_ns + MARGIN_NS;
        assert!(arrived_ns.is_some_and(|at_ns| due.contains(&at_ns)), "{arrived_ns:?} is not in {due:?}");
    }
}

#[track_caller]
fn assert_lost(fates: Vec<(u64, Option<u64>)>) {
    assert!(fates.iter().all(|(_, arrived_ns)| arrived_ns.is_none()), "{fates:?}");
}

#[test]
fn a_kill_or_a_freeze_stops_a_busy_member_at_its_exact_time() {
    let spin = "import time\ntime.sleep(9.95 - time.monotonic())\nwhile True: print('at', time.time_ns(), flush=True)";
    let episode = member("killed", &["python3", "-c", spin])
        + &member("frozen", &["python3", "-c", spin])
        + &judge(20)
        + &faults(&[(10, "kill = 'killed'"), (10, "freeze = 'frozen'")]);
    on_one_host_and_on(3, &episode, |run| {
        for member in ["killed", "frozen"] {
            let last_ns = run.rows("episode", member, "at").last().unwrap()[0];
            assert!((10 * SECOND_NS - MARGIN_NS..=10 * SECOND_NS).contains(&last_ns), "{member}: {last_ns}");
        }
        let events = run.record("episode").events;
        let faults = events.iter().filter(|event| event.kind == EventKind::Fault);
        assert!(faults.map(|event| event.at_ns).eq([10 * SECOND_NS; 2]));
    });
}

#[test]
fn a_restart_keeps_the_disk_and_the_date_and_begins_a_new_uptime() {
    let episode = talkers(&[("a", &["b"]), ("b", &["a"])])
        + &judge(40)
        + &faults(&[(10, "kill = 'b'"), (20, "restart = 'b'"), (30, "restart = 'b'")]);
    on_one_host_and_on(3, &episode, |run| {
        let boots = run.rows("episode", "b", "boot");
        assert!(boots.iter().map(|boot| boot[2]).eq([1, 2, 3]));
        for (boot, at_ns) in boots.iter().zip([0, 20 * SECOND_NS, 30 * SECOND_NS]) {
            assert!((boot[0] + MARGIN_NS - boot[1]).abs_diff(at_ns + MARGIN_NS) < MARGIN_NS, "{boot:?}");
        }
        assert_lost(fates(run, "a", "b", 10..20));
        assert_delay(fates(run, "a", "b", 25..30), 0);
        assert_delay(fates(run, "b", "a", 35..39), 0);
    });
}

#[test]
fn a_member_that_is_off_for_a_month_comes_back_with_its_peers_date() {
    let date = "import time; print('date', time.time_ns(), time.monotonic_ns())";
    let episode = "limit = '31d'\n".to_owned()
        + &member("early", &["python3", "-c", date])
        + &member("late", &["python3", "-c", date])
        + "start = '30d'\n"
        + &judge(30 * 86_400 + 60)
        + &faults(&[(30 * 86_400, "restart = 'early'")]);
    on_one_host_and_on(3, &episode, |run| {
        for member in ["early", "late"] {
            let last = run.rows("episode", member, "date").pop().unwrap();
            assert!((last[0] - last[1]).abs_diff(30 * 86_400 * SECOND_NS) < MARGIN_NS, "{member}: {last:?}");
        }
    });
}

#[test]
fn a_frozen_member_does_nothing_and_gets_its_packets_when_thawed() {
    let episode =
        talkers(&[("a", &["b"]), ("b", &["a"])]) + &judge(20) + &faults(&[(10, "freeze = 'b'"), (15, "thaw = 'b'")]);
    on_one_host_and_on(3, &episode, |run| {
        let frozen = 10 * SECOND_NS..15 * SECOND_NS;
        assert!(run.rows("episode", "b", "sent").iter().all(|row| !frozen.contains(&row[0])));
        for (_, arrived_ns) in fates(run, "a", "b", 10..15) {
            assert!((frozen.end..frozen.end + SECOND_NS).contains(&arrived_ns.unwrap()));
        }
        assert_delay(fates(run, "b", "a", 16..19), 0);
        assert!(run.record("episode").skipped_ns > 15 * SECOND_NS, "a frozen member held up warps");
    });
}

#[test]
fn a_partition_cuts_only_between_sides_and_healing_keeps_link_settings() {
    let episode = talkers(&[("a", &["b", "c"]), ("b", &["a"]), ("c", &["b"])])
        + &judge(20)
        + &faults(&[
            (1, "link = { from = 'b', to = 'a', latency = '20ms' }"),
            (10, "partition = [['a'], ['b']]"),
            (15, "heal = true"),
        ]);
    on_one_host_and_on(4, &episode, |run| {
        assert_delay(fates(run, "a", "b", 5..10), 0);
        assert_lost(fates(run, "a", "b", 10..15));
        assert_lost(fates(run, "b", "a", 10..15));
        assert_delay(fates(run, "a", "c", 10..15), 0);
        assert_delay(fates(run, "c", "b", 10..15), 0);
        assert_delay(fates(run, "a", "b", 15..19), 0);
        assert_delay(fates(run, "b", "a", 15..19), 20 * MILLISECOND_NS);
    });
}

#[test]
fn a_link_changes_one_direction_and_its_packets_outlive_their_sender() {
    let episode = "latency = '70ms'\n".to_owned()
        + &talkers(&[("a", &["b"]), ("b", &["a"])])
        + &judge(60)
        + &faults(&[
            (10, "link = { from = 'a', to = 'b', loss = 0.5 }"),
            (50, "link = { from = 'a', to = 'b', latency = '5s' }"),
            (53, "kill = 'a'"),
        ]);
    on_one_host_and_on(3, &episode, |run| {
        assert_delay(fates(run, "a", "b", 5..10), 70 * MILLISECOND_NS);
        assert_delay(fates(run, "b", "a", 5..52), 70 * MILLISECOND_NS);
        let (arrived, lost): (Vec<_>, Vec<_>) =
            fates(run, "a", "b", 10..50).into_iter().partition(|fate| fate.1.is_some());
        // Of 400 tosses, each side is eight standard deviations above this.
        assert!(arrived.len() > 120 && lost.len() > 120, "{} arrived and {} were lost", arrived.len(), lost.len());
        assert_delay(arrived, 0);
        assert_delay(fates(run, "a", "b", 50..53), 5 * SECOND_NS);
    });
}

#[test]
fn a_slow_flush_takes_its_time_and_is_not_warped_over() {
    let flush = "import os, time
file = os.open('/data', os.O_WRONLY | os.O_CREAT)
for at in (5, 15):
    time.sleep(at - time.monotonic())
    os.write(file, b'x')
    began = time.time_ns()
    os.fsync(file)
    print('flush', began, time.time_ns())";
    let episode = member("writer", &["python3", "-c", flush])
        + &judge(20)
        + &faults(&[(10, "disk = { member = 'writer', flush = '400ms' }")]);
    on_one_host_and_on(2, &episode, |run| {
        let took_ns: Vec<_> = run.rows("episode", "writer", "flush").iter().map(|row| row[1] - row[0]).collect();
        let slow_ns = 400 * MILLISECOND_NS;
        assert!(took_ns[0] < MARGIN_NS && (slow_ns..slow_ns + MARGIN_NS).contains(&took_ns[1]), "{took_ns:?}");
        let record = run.record("episode");
        let during = (15 * SECOND_NS + 100 * MILLISECOND_NS) / record.timeline.bucket_ns;
        assert_eq!(record.timeline.skipped_ns[during as usize..][..6], [0; 6]);
        assert!(record.declined.disk > 0);
    });
}

#[test]
fn a_killed_verdict_member_fails_the_episode_unless_it_is_restarted() {
    let scratch = Scratch::new();
    scratch.run(&(judge(20) + &faults(&[(10, "kill = 'judge'")])), &[]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "fail");
    assert_eq!(scratch.record("episode").clock_ns, 10 * SECOND_NS);
    scratch.run(&(judge(20) + &faults(&[(10, "kill = 'judge'"), (15, "restart = 'judge'")])), &[]).exits(0);
    assert!(scratch.record("episode").clock_ns >= 35 * SECOND_NS);
}

#[test]
fn a_caller_that_kills_the_verdict_member_can_restart_it_until_the_cluster_runs_free() {
    let farm = Farm::up(2);
    let episode = judge(20) + &member("other", &["sleep", "1d"]);
    for spread in ["1", "2"] {
        let id = farm.start(&episode, &["--spread", spread, "--until", "10s"]);
        farm.lockstep(&["fault", &id, "kill = 'judge'"]).ok();
        farm.lockstep(&["exec", &id, "other", "--", "true"]).ok();
        farm.lockstep(&["resume", &id, "--until", "15s"]).ok();
        let left_off = farm.fork(&id, &["--paused"]).remove(0);
        assert_eq!(farm.status(&id)["state"], "paused");

        farm.lockstep(&["fault", &id, "restart = 'judge'"]).ok();
        for (id, code, seconds) in [(&id, 0, 35), (&left_off, 1, 15)] {
            farm.lockstep(&["resume", id]).ok();
            farm.lockstep(&["wait", id]).exits(code);
            assert_eq!(farm.clock_ns(id) / SECOND_NS, seconds);
        }
    }
}

#[test]
fn a_guests_fault_is_in_force_when_its_write_returns() {
    let ask = "import os, time
def ask(line):
    try:
        return os.write(os.open('/run/lockstep/fault', os.O_WRONLY), line) > 0
    except OSError:
        return False
time.sleep(10.02 - time.monotonic())
before = time.time_ns()
print('asked', int(ask(b'kill = \"nobody\"\\n')), int(ask(b'kill = \"a\"\\n')), before, time.time_ns())
time.sleep(5)";
    let members = talkers(&[("a", &[])]) + &member("driver", &["python3", "-c", ask]) + "verdict = true\n";
    on_one_host_and_on(2, &format!("guest_faults = true\n{members}"), |run| {
        let asked = run.rows("episode", "driver", "asked").remove(0);
        assert_eq!(asked[..2], [0, 1]);
        let record = run.record("episode");
        let kill = record.events.iter().find(|event| event.kind == EventKind::Fault).unwrap();
        assert!((asked[2]..=asked[3]).contains(&kill.at_ns) && asked[3] - asked[2] < 4 * MARGIN_NS);
        assert!(run.rows("episode", "a", "sent").last().unwrap()[0] <= kill.at_ns);
        assert!(record.members[1].notices[0].text.contains("nobody"));
    });
    let scratch = Scratch::new();
    scratch.run(&members, &[]).exits(0);
    assert_eq!(scratch.rows("episode", "driver", "asked")[0][..2], [0, 0], "it needs guest_faults");
}

#[test]
fn a_guest_that_kills_the_verdict_member_can_restart_it() {
    for (then, code) in [("echo 'restart = \"judge\"' > /run/lockstep/fault", 0), ("true", 1)] {
        let script = format!("sleep 5; echo 'kill = \"judge\"' > /run/lockstep/fault; sleep 5; {then}");
        let scratch = Scratch::new();
        scratch
            .run(&format!("guest_faults = true\n{}{}", member("driver", &["sh", "-c", &script]), judge(20)), &[])
            .exits(code);
        assert_eq!(scratch.report("episode")["outcome"], ["pass", "fail"][code as usize]);
    }
}

#[test]
fn a_crash_resets_peers_and_a_relaunch_finds_every_write_and_the_same_uptime() {
    let episode = script("server", "server.py", &["serve"])
        + &script("client", "server.py", &["watch"])
        + "verdict = true\n"
        + &faults(&[(10, "crash = 'server'"), (20, "relaunch = 'server'"), (30, "relaunch = 'server'")]);
    on_one_host_and_on(2, &episode, |run| {
        let said = run.stdout("episode", "client");
        let mut seen: Vec<_> = said.lines().filter(|line| *line != "silence").dedup().collect();
        let (reset, refused) = ("ConnectionResetError", "ConnectionRefusedError");
        // The last relaunch may refuse a connection before it listens.
        if seen.get(5) == Some(&refused) {
            seen.remove(5);
        }
        assert_eq!(seen, ["start 1 after 00 s", reset, refused, "start 2 after 20 s", reset, "start 3 after 30 s"]);
    });
}

#[test]
fn a_verdict_member_can_ask_for_its_own_relaunch() {
    let script = "[ -e ran ] && exit 0; touch ran; echo 'relaunch = \"m\"' > /run/lockstep/fault; exit 1";
    Scratch::new().run(&format!("guest_faults = true\n{}", verdict_member("m", &["sh", "-c", script])), &[]).ok();
}

#[test]
fn a_partition_can_be_one_way_or_have_a_bridge() {
    let episode = talkers(&[("a", &["b", "c"]), ("b", &["a", "c"]), ("c", &["a", "b"])])
        + &judge(30)
        + &faults(&[
            (10, "partition = [['a'], ['c']]\none_way = true"),
            (20, "heal = true"),
            (20, "partition = [['a', 'b'], ['b', 'c']]"),
        ]);
    on_one_host_and_on(3, &episode, |run| {
        assert_lost(fates(run, "a", "c", 10..30));
        assert_delay(fates(run, "c", "a", 10..20), 0);
        assert_lost(fates(run, "c", "a", 20..30));
        for (from, to) in [("a", "b"), ("b", "a"), ("b", "c"), ("c", "b")] {
            assert_delay(fates(run, from, to, 10..29), 0);
        }
    });
}

/// Runs `link.py` over a link with these conditions. `check` gets each datagram's number and delay, and the stream's time.
fn over_link(conditions: &str, check: impl Fn(Vec<(u64, u64)>, u64)) {
    let episode = script("a", "link.py", &["send", "b"])
        + &script("b", "link.py", &["receive"])
        + "verdict = true\n"
        + &faults(&[(0, &format!("link = {{ from = 'a', to = 'b', {conditions} }}"))]);
    on_one_host_and_on(2, &format!("seed = 1\n{episode}"), |run| {
        let stream = &run.rows("episode", "b", "stream")[0];
        assert_eq!(stream[0], 2_000_000);
        check(run.rows("episode", "b", "datagram").iter().map(|row| (row[0], row[1])).collect(), stream[1]);
    });
}

/// Under netem, the last datagram takes 830 ms and the stream 16.7 s.
#[test]
fn a_bandwidth_spaces_packets_and_slows_a_stream() {
    over_link("bandwidth = '1Mbit/s', latency = '20ms'", |datagrams, stream_ns| {
        assert!(datagrams.iter().map(|(number, _)| *number).eq(0..100));
        for (number, delay_ns) in datagrams {
            assert!(delay_ns.abs_diff((28 + 8 * number) * MILLISECOND_NS) < MARGIN_NS, "{number}: {delay_ns}");
        }
        assert!((16 * SECOND_NS..20 * SECOND_NS).contains(&stream_ns), "{stream_ns}");
    });
}

#[test]
fn jitter_reorders_and_duplicates_arrive_twice_and_a_stream_shows_neither() {
    over_link("latency = '20ms', jitter = '500ms', duplicate = 1.0", |datagrams, _| {
        let numbers: Vec<_> = datagrams.iter().map(|(number, _)| *number).collect();
        assert!(!numbers.is_sorted() && numbers.into_iter().sorted().eq((0..200).map(|nth| nth / 2)));
        let due = 20 * MILLISECOND_NS..520 * MILLISECOND_NS + MARGIN_NS;
        assert!(datagrams.iter().all(|(_, delay_ns)| due.contains(delay_ns)), "{datagrams:?}");
    });
}

#[test]
fn a_seed_loses_the_same_packets_on_any_placement() {
    let first = std::cell::OnceCell::new();
    over_link("loss = 0.3, duplicate = 0.3", |datagrams, _| {
        let numbers: Vec<_> = datagrams.into_iter().map(|(number, _)| number).collect();
        assert!(!numbers.iter().copied().eq(0..100));
        assert_eq!(*first.get_or_init(|| numbers.clone()), numbers);
    });
}

#[test]
fn steps_of_one_members_date_add_up_and_outlast_a_power_loss() {
    let dates = |name| member(name, &["sh", "-c", "sleep 5; while echo date $(date +%s%N); do sleep 10; done"]);
    let step = "clock = { member = 'a', ahead = '1h' }";
    let steps = faults(&[(10, step), (20, "kill = 'a'"), (21, step), (30, "restart = 'a'")]);
    on_one_host_and_on(2, &(dates("a") + &dates("b") + &judge(40) + &steps), |run| {
        let seconds = |name| run.rows("episode", name, "date").iter().map(|row| row[0] / SECOND_NS).collect::<Vec<_>>();
        assert_eq!([seconds("a"), seconds("b")], [vec![5, 3615, 7235], vec![5, 15, 25, 35]]);
    });
}

#[test]
fn a_throttle_slows_computing_and_not_sleeping_until_it_is_lifted() {
    let work = "import time\nfor _ in range(3):\n time.sleep(10 - time.monotonic() % 10)\n began = time.monotonic_ns()\n \
                for _ in range(20): sum(range(200_000)); time.time()\n print('took', began, time.monotonic_ns() - began)";
    let throttles =
        faults(&[(15, "throttle = { member = 'm', by = 200 }"), (29, "throttle = { member = 'm', by = 1 }")]);
    let scratch = Scratch::new();
    scratch.run(&(verdict_member("m", &["python3", "-c", work]) + &throttles), &[]).ok();
    let rows = rows(&scratch.stdout("episode", "m"), "took");
    let [before, during, after] = [0, 1, 2].map(|nth| rows[nth][1]);
    // Hosts' speeds vary from moment to moment, but not tenfold.
    assert!(during > 20 * before.max(after), "{rows:?}");
    assert!(rows.iter().all(|row| row[0] % (10 * SECOND_NS) < 1000 * MILLISECOND_NS), "{rows:?}");
}

#[test]
fn a_crash_ends_a_member_in_the_middle_of_computing() {
    let spin = "if [ -e ran ]; then cut -d. -f1 /proc/uptime; else touch ran; exec python3 -c 'while 1: pass'; fi";
    let scratch = Scratch::new();
    scratch.run(&(verdict_member("m", &["sh", "-c", spin]) + &faults(&[(1, "relaunch = 'm'")])), &[]).ok();
    assert_eq!(scratch.stdout("episode", "m"), "1\n");
}

#[test]
fn a_guest_can_ask_for_these_faults_too_and_they_replay_exactly() {
    let members = talkers(&[("a", &["b", "c"]), ("b", &["a", "c"]), ("c", &["a", "b"])])
        .replace("\nfiles", "\nmay_crash = true\nfiles");
    let lines = [
        "crash = 'a'",
        "relaunch = 'a'",
        "partition = [['a', 'b'], ['b', 'c']], one_way = true",
        "link = { from = 'b', to = 'a', jitter = '300ms', duplicate = 0.5, loss = 0.2, bandwidth = '10kbit/s' }",
        "disk = { member = 'c', fail = 0.5 }",
        "relaunch = 'c'",
        "disk = { member = 'c', full = true }, optional = true",
        "restart = 'c'",
        "clock = { member = 'b', ahead = '1h' }",
        "throttle = { member = 'b', by = 20 }",
    ];
    let asks: String = lines.iter().map(|line| format!("sleep 2; echo \"{line}\" > /run/lockstep/fault; ")).collect();
    let driver = verdict_member("driver", &["sh", "-ec", &(asks + "sleep 2")]);
    on_one_host_and_on(2, &format!("guest_faults = true\n{members}{driver}"), |run| {
        let report = run.report("episode");
        assert_eq!(report["faults"].as_array().unwrap().len(), lines.len());
        assert_eq!(
            run.lockstep(&["replay", "out/episode", "--out", "again", "--json"]).json()["digest"],
            report["digest"]
        );
    });
}
