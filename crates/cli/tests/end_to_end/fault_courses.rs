//! A fault is one thing from its request to its end: it begins when it has hit, and its end ends it and no other.

use crate::support::{Farm, Scratch, members::*};
use lockstep_record::EventKind;

const MILLISECOND_NS: u64 = 1_000_000;
const DB: &str = r#"
[[member]]
name = "db"
count = 3
command = ["sh", "-c", "[ {index} != 0 ] || echo leads; sleep 999"]
roles.leader = { printed = "leads" }
roles.slow = { command = ["sh", "-c", "sleep 2; [ {index} != 0 ]"] }
"#;

/// The plain faults of a run with their seconds.
fn hits(run: &Scratch) -> Vec<String> {
    let events = run.record("episode").events.into_iter();
    let plain = events.filter(|it| it.kind == EventKind::Fault && !it.text.contains(" of "));
    plain.map(|event| format!("{} {}", event.at_ns / 1_000_000_000, event.text.replace('"', ""))).collect()
}

#[test]
fn what_a_guest_sees_of_every_member_is_what_the_report_says() {
    let db = script("db", "prober.py", &[])
        + "count = 3\nroles.slow = { command = ['sh', '-c', 'sleep 0.{index}5'] }
        actions.mark = { run = ['sh', '-c', 'sleep 0.5; touch /tmp/mark'], undo = ['sh', '-c', 'sleep 0.5; rm /tmp/mark'] }\n";
    let prober = script("prober", "prober.py", &["60", "db0", "db1", "db2"]) + "verdict = true\n";
    let sweep = "[[sweep]]\ncount = 4\nfaults = 7\npick = ['one slow']\nactions = ['kill', 'freeze', 'run', 'reboot']
        gap = ['2s', '3s']\nlasting = ['3s', '4s']";
    let scratch = Scratch::new();
    scratch.run(&format!("seed = 1\nfork_at = '2s'\n{db}{prober}{sweep}"), &[]).exits(0);
    let mut seen = [0; 3];
    for name in (0..4).map(|nth| format!("episode.sweep-{nth}")) {
        // From when each member is in which state. A probe may meet either of two for a moment.
        let (mut changes, mut marked) = (Vec::new(), 0);
        for event in scratch.record(&name).events {
            let (at_ms, word) = (event.at_ns / MILLISECOND_NS, event.text.split(' ').next().unwrap());
            match (event.kind, word, event.member) {
                (EventKind::Fault, "kill" | "freeze", Some(member)) => changes.push((at_ms, member, 0)),
                (EventKind::Fault, "thaw", Some(member)) | (EventKind::Boot, _, Some(member)) => {
                    changes.push((at_ms, member, 1))
                }
                (EventKind::Fault, "run", Some(member)) => {
                    marked = member;
                    changes.push((at_ms + 500, member, 2));
                }
                (EventKind::Fault, "run", None) if event.text.contains("remove") => {
                    changes.push((at_ms + 500, marked, 1))
                }
                _ => {}
            }
        }
        for (row, member) in
            scratch.rows(&name, "prober", "probed").iter().flat_map(|row| [0, 1, 2].map(|it| (row, it)))
        {
            let own = || changes.iter().filter(|(_, its, _)| *its == member);
            if own().all(|(at_ms, ..)| !(at_ms.saturating_sub(150)..at_ms + 1000).contains(&row[0])) {
                let (.., state) = own().rfind(|(at_ms, ..)| *at_ms < row[0]).unwrap();
                assert_eq!(row[1 + usize::from(member)], *state, "{name}: db{member} at {} ms, {changes:?}", row[0]);
                seen[*state as usize] += 1;
            }
        }
    }
    assert!(seen.iter().all(|count| *count > 10), "{seen:?}");
}

#[test]
fn an_end_ends_its_own_fault_and_counts_from_the_hit() {
    let planned = [
        (1, "freeze = 'one slow'\nseed = 1"),
        (5, "freeze = 'one slow'\nseed = 1\nlasting = '1s'"),
        (10, "partition = [['leader']]"),
        (11, "heal = true"),
        (12, "partition = [['leader']]\nlasting = '2s'"),
        (14, "kill = 'leader'\nlasting = '2s'"),
        (16, "freeze = 'db0'"),
    ];
    on_one_host_and_on(2, &format!("latency = '5ms'\n{}{DB}{}", judge(20), faults(&planned)), |run| {
        let (hits, cut) = (hits(run), "partition = [[db0], [db1, db2]]");
        let [first, second] = if hits[0].ends_with("db1") { ["db1", "db2"] } else { ["db2", "db1"] };
        let expected = format!(
            "3 freeze = {first}; 7 freeze = {second}; 8 thaw = {second}; 10 {cut}, add = true; 11 heal = true; \
            12 {cut}, add = true; 14 {cut}, remove = true; 14 kill = db0; 16 restart = db0; 16 freeze = db0"
        );
        assert_eq!(hits.join("; "), expected);
    });
}

#[test]
fn a_quiet_period_that_ends_an_aimed_fault_swallows_no_later_one() {
    let planned = [(2, "kill = 'leader'\nlasting = '4s'"), (20, "restart = 'db0'")];
    let driver = verdict_member("driver", &["sh", "-c", "sleep 4; $ANTITHESIS_STOP_FAULTS 5; sleep 20"]);
    let scratch = Scratch::new();
    scratch.run(&format!("duration = '1s'\nfork_at = '0s'\n{driver}{DB}{}", faults(&planned)), &[]).exits(0);
    assert_eq!(hits(&scratch), ["2 kill = db0", "4 restart = db0", "20 restart = db0"]);
}

#[test]
fn a_fault_chooses_only_what_it_can_hit_and_waits_for_the_restart_of_a_verdict_member() {
    let exits = member("once", &["sh", "-c", "[ {index} != 0 ] || sleep 999"]) + "count = 3\n";
    let planned = [
        (1, "crash = 'majority of once'"),
        (2, "kill = 'one slow'"),
        (2, "kill = 'one slow'"),
        (5, "restart = 'db1'"),
        (6, "link = { from = 'leader', to = 'others', latency = '1ms' }\nlasting = '1s'"),
        (8, "kill = 'one of judge'\nlasting = '2s'"),
    ];
    on_one_host_and_on(2, &format!("{}{DB}{exits}{}", judge(9), faults(&planned)), |run| {
        let mut stops = Vec::from_iter(hits(run).into_iter().filter(|it| it.contains("kill") || it.contains("crash")));
        stops.sort();
        assert_eq!(stops, ["1 crash = once0", "4 kill = db1", "4 kill = db2", "8 kill = judge"]);
    });
}

#[test]
fn a_role_is_with_the_member_that_printed_a_moment_before_the_fault() {
    let db = member("db", &["sh", "-c", "sleep $([ {index} = 0 ] && echo 1 || echo 4.991); echo leads; sleep 99"]);
    let episode = format!(
        "computing = 'free'\nseed = 1\nlatency = '10ms'\n{}{db}count = 2\nroles.leader = {{ printed = 'leads' }}\n{}",
        judge(6),
        faults(&[(5, "kill = 'leader'")])
    );
    on_one_host_and_on(2, &episode, |run| assert_eq!(hits(run), ["5 kill = db1"]));
}

#[test]
fn a_drivers_request_returns_when_the_fault_has_hit_or_is_undone_also_across_a_fork() {
    let ask = |line: &str| format!("echo \"{line}\" > /run/lockstep/fault; echo at $(cut -d. -f1 /proc/uptime)");
    let mark = "run = { member = 'db0', action = 'mark' }";
    let script = ["sleep 1".to_owned(), ask("kill = 'one slow'"), ask(mark), ask(&format!("{mark}, remove = true"))];
    let episode = format!(
        "guest_faults = true\nfork_at = '2s'\n{}{DB}actions.mark = {{ run = ['sleep', '3'], undo = ['sleep', '4'] }}
        [[branch]]\nname = 'b'",
        verdict_member("driver", &["sh", "-c", &script.join("; ")])
    );
    on_one_host_and_on(2, &episode, |run| assert_eq!(run.rows("episode.b", "driver", "at").concat(), [3, 6, 10]));
}

#[test]
fn a_clients_fault_hits_a_spread_group_at_one_time_and_tells_of_a_miss_on_any_host() {
    let farm = Farm::up(2);
    let db = member("db", &["sh", "-c", "[ {index} != 0 ] || exec tail -f /dev/null; while :; do sleep 9; done"]);
    farm.write("e.toml", format!("limit = '3000d'\nspread = 2\n{db}count = 2\n"));
    let id = farm.lockstep(&["start", "e.toml"]).ok().trim().to_owned();
    (0..5).for_each(|_| drop(farm.lockstep(&["fault", &id, "wipe", "db"]).ok()));
    farm.lockstep(&["pause", &id]).ok();
    farm.lockstep(&["fault", &id, "freeze", "one of db"]).ok();
    farm.lockstep(&["fault", &id, "thaw", "db"]).ok();
    farm.lockstep(&["exec", &id, "db0", "--", "sleep", "1"]).ok();
    let refused = farm.lockstep(&["fault", &id, "signal", "db", "tail", "STOP"]).stderr;
    assert!(refused.contains("member = \"db1\"") && refused.contains("found no such process"), "{refused}");
    let logs = farm.lockstep(&["logs", &id]).ok();
    let times = Vec::from_iter(logs.lines().filter(|it| it.contains("wipe")).map(|it| it.split_whitespace().next()));
    assert!(times.len() == 10 && times.chunks(2).all(|pair| pair[0] == pair[1]), "{logs}");
}

#[test]
fn the_last_test_command_starts_when_every_undo_has_finished() {
    let scratch = Scratch::new();
    scratch.write("tests/main/parallel_driver_load", "#!/bin/sh\nsleep 1\n");
    scratch.write("tests/main/eventually_check", "#!/bin/sh\n[ ! -e /maintenance ]\n");
    scratch.shell("chmod +x tests/main/*");
    let ready = r#"echo '{"antithesis_setup": {"status": "complete"}}' > /run/lockstep/assertions; sleep 1d"#;
    for (undo_s, code) in [(5, 0), (9999, 1)] {
        let episode = format!(
            "duration = '9s'\nlimit = '1m'\n{}files = {{ '/opt/antithesis/test/v1' = 'tests' }}
            actions.mend = {{ run = ['touch', '/maintenance'], undo = ['sh', '-c', 'sleep {undo_s}; rm /maintenance'] }}\n{}",
            member("db", &["sh", "-c", ready]),
            faults(&[(3, "run = { member = 'db', action = 'mend' }")])
        );
        scratch.run(&episode, &[]).exits(code);
        assert_eq!(scratch.report("episode")["outcome"], ["pass", "incomplete"][code as usize]);
    }
}

#[test]
fn an_action_outlives_the_server_that_it_stops() {
    let db = member("db", &["sh", "-c", "until rm /tmp/stop 2> /dev/null; do sleep 1; done"])
        + "restart = 'always'\nactions.bounce = { run = ['sh', '-c', 'touch /tmp/stop; sleep 2'] }\n";
    Scratch::new().run(&(judge(9) + &db + &faults(&[(1, "run = { member = 'db', action = 'bounce' }")])), &[]).exits(0);
}

#[test]
fn a_history_must_recover_from_the_end_of_a_reboot() {
    let db = member("db", &["sh", "-c", "trap 'sleep 3; exit' TERM; while :; do sleep 1; done"]);
    // Its writes succeed until just before the member is off.
    let driver = "import time\nfrom lockstep_guest import History, NotDone
history = History(model='register', recovers_within=5)
def write():
    if time.monotonic() > 7: raise NotDone()
for n in range(40):
    try:
        history.write('x', n, write)
        history.read('x', lambda: n)
    except NotDone: pass
    time.sleep(0.5)";
    let driver = verdict_member("driver", &["python3", "-c", driver]) + "env = { PYTHONPATH = '/run/lockstep' }\n";
    let ran = Scratch::new().run(&(driver + &db + &faults(&[(5, "reboot = 'db'")])), &[]).exits(1);
    assert!(ran.stdout.contains("late-recovery"), "{}", ran.stdout);
}

#[test]
fn a_random_fault_leaves_a_written_drift_and_a_member_that_owes_an_undo() {
    let planned = [
        (1, "clock = { member = 'db0', drift = 1.0 }\nlasting = '9s'"),
        (2, "clock = { member = 'leader', drift = 0.1 }\nlasting = '1s'\ndrawn = true"),
        (4, "run = { member = 'db1', action = 'mark' }\nlasting = '1s'\ndrawn = true"),
        (6, "kill = 'db1'\nlasting = '1s'\ndrawn = true"),
    ];
    let (scratch, mark) = (Scratch::new(), "actions.mark = { run = ['true'], undo = ['sleep', '3'] }\n");
    scratch.run(&(judge(12) + DB + mark + &faults(&planned)), &[]);
    let drift = |at, by| format!("{at} clock = {{ member = db0, drift = {by} }}");
    let hits = Vec::from_iter(hits(&scratch).into_iter().filter(|it| !it.contains("run")));
    assert_eq!(hits, [drift(1, "1.0"), drift(10, "0.0")]);
    assert_eq!(scratch.report("episode")["outcome"], "untried");
}

#[test]
fn a_sweep_with_a_pick_is_no_pass_if_a_process_or_a_protocol_never_acted() {
    for (keys, why) in [
        ("actions = ['signal']\nprocesses = ['sleep', 'slepe']", "signal slepe"),
        ("actions = ['freeze', 'tcp']", "tcp"),
    ] {
        let sweep =
            format!("[[sweep]]\ncount = 16\npick = 'leader'\ngap = ['1s', '2s']\nlasting = ['1s', '2s']\n{keys}");
        let scratch = Scratch::new();
        let ran = scratch.run(&format!("fork_at = '1s'\n{}{DB}may_crash = true\n{sweep}", judge(9)), &[]).exits(1);
        assert!(ran.stderr.contains(&format!("no random `{why}")), "{}", ran.stderr);
    }
}

#[test]
fn a_stop_that_began_during_a_shutdown_outlasts_its_reboot_and_gets_its_end() {
    let episode = r#"
        fault = [
            { at = "8s", shutdown = "db", lasting = "3s" },
            { at = "9s", signal = { member = "db", process = "sh", signal = "STOP" }, lasting = "8s" },
        ]
        [[member]]
        name = "db"
        command = ["sh", "-c", "trap 'sleep 6; echo saved; exit 0' TERM; while :; do sleep 1; done"]
    "#;
    let scratch = Scratch::new();
    scratch.run(&format!("{episode}{}", verdict_member("driver", &["sleep", "120"])), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "db"), "saved\n");
}

#[test]
fn no_sweep_spoils_a_written_kill_whichever_of_them_is_aimed() {
    for (who, pick) in [("leader", ""), ("db0", "pick = ['leader']")] {
        let (scratch, client) = (Scratch::new(), verdict_member("client", &["sleep", "100"]));
        let fault = format!("fault = [{{ at = '15s', kill = '{who}', lasting = '5s' }}]");
        let ran = scratch.run(&format!("{fault}{DB}{client}[[sweep]]\ncount = 20\n{pick}"), &["--json"]);
        let reports =
            Vec::from_iter(ran.stdout.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
        let count = |outcome: &str| reports.iter().filter(|report| report["outcome"] == outcome).count();
        assert!(count("pass") > 0 && count("pass") + count("untried") == 20, "{}", ran.stdout);
    }
}
