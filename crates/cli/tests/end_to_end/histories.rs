//! Histories of every model, from their workloads to their causes. The checkers have their own tests.

use crate::support::{
    BINARY, REPEATABLE, Scratch, TWO_HOSTS,
    members::{member, verdict_member},
    programs::program_episode,
    repository,
};
use serde_json::Value;

/// A store, and two members that run a model's workload on it.
fn two_drivers(model: &str, loses_writes: bool) -> String {
    let more = format!(
        "env = {{ PYTHONPATH = '/run/lockstep' }}\nfiles = {{ '/store.py' = {:?} }}\n",
        repository("crates/cli/tests/members/store.py")
    );
    let store = member("db", &["python3", "/store.py", "serve", &loses_writes.to_string()]);
    let driver = verdict_member("driver", &["python3", "/store.py", model]);
    format!("{store}{more}{driver}{more}count = 2\n")
}

fn run(episode: &str, flags: &[&str]) -> (Scratch, Value) {
    let scratch = Scratch::new();
    scratch.run(episode, &[REPEATABLE, flags].concat());
    let report = scratch.report("episode");
    (scratch, report)
}

fn cause(report: &Value) -> &str {
    report["failures"][0]["assertion"].as_str().or(report["reason"].as_str()).unwrap_or("pass")
}

#[test]
fn each_workload_passes_a_sound_store_and_names_a_lost_write_alike_on_one_host_and_two() {
    for (model, broken) in [
        ("register", "the history is linearizable"),
        ("list-append", "the history has no "),
        ("rw-register", "the history has no "),
        ("log", "the history has no incompatible-order"),
        ("set", "the history has no lost-write"),
        ("queue", "the history has no lost-message"),
        ("bank", "the history has no wrong-total"),
    ] {
        for (loses_writes, expected) in [(false, "pass"), (true, broken)] {
            let episode = two_drivers(model, loses_writes);
            let (scratch, two) = run(&episode, TWO_HOSTS);
            assert!(cause(&two).starts_with(expected), "{model}: {two}");
            assert!(two["histories"][0]["done"].as_u64() > Some(300), "{two}");
            if model == "list-append" {
                let (_, one) = run(&episode, &[]);
                ["failures", "histories", "anomalies", "digest"]
                    .iter()
                    .for_each(|same| assert_eq!(one[same], two[same]));
            }
            scratch.lockstep(&["check-history", "out/episode"]).exits(loses_writes.into());
        }
    }
}

#[test]
fn a_joined_history_forks_and_replays_and_its_store_must_recover() {
    let branches = "fork_at = '3s'\n\
        branch = [{ name = 'thawed', fault = [{ at = '4s', freeze = 'db' }, { at = '6s', thaw = 'db' }] },\
        { name = 'frozen', fault = [{ at = '4s', freeze = 'db' }] }]\n";
    let scratch = Scratch::new();
    scratch.run(&format!("{branches}{}", two_drivers("list-append", false)), &[REPEATABLE, TWO_HOSTS].concat());
    let [thawed, frozen] = ["episode.thawed", "episode.frozen"].map(|name| scratch.report(name));
    assert_eq!([cause(&thawed), cause(&frozen)], ["pass", "the history has no late-recovery"]);
    assert!(thawed["histories"][0]["unknown"].as_u64() > Some(0), "{thawed}");
    scratch.lockstep(&["replay", "out/episode.thawed", "--out", "again"]).ok();
    let record = scratch.record("episode.thawed");
    let periods = &record.members.iter().find_map(|member| member.histories.first()).unwrap().periods;
    let done_in =
        |span_ns: std::ops::Range<i64>| periods.iter().any(|it| span_ns.contains(&it.start_ns) && it.done > 0);
    assert!(!done_in(4_200_000_000..5_800_000_000) && done_in(6_000_000_000..7_000_000_000), "{periods:?}");
}

/// A member that writes these lines of the history `h`, and then runs a command.
fn writing(lines: &[String], then: &str) -> [String; 3] {
    let lines =
        lines.iter().map(|line| format!(r#"echo '{{"lockstep_history":"h",{line}}}' > /run/lockstep/assertions;"#));
    ["sh".to_owned(), "-c".to_owned(), lines.collect::<String>() + then]
}

fn transactions(all: &[&str]) -> Vec<String> {
    let lines = all.iter().flat_map(|steps| ["invoke", "ok"].map(|kind| format!(r#""type":"{kind}","value":{steps}"#)));
    [r#""type":"open","model":"list-append""#.to_owned()].into_iter().chain(lines).collect()
}

#[test]
fn any_language_can_write_a_history_and_each_anomaly_is_muted_alone() {
    let lines = transactions(&[
        r#"[["append","x",1],["append","y",1]]"#,
        r#"[["r","x",[1]],["r","y",[]]]"#,
        r#"[["r","a",[]],["append","b",1]]"#,
        r#"[["r","b",[]],["append","a",1]]"#,
    ]);
    let episode = verdict_member("m", &writing(&lines, "").each_ref().map(String::as_str));
    for (mute, expected) in
        [("[]", "h has no G-single"), ("['G-single']", "h has no G2-item"), ("['G-single', 'G2-item']", "pass")]
    {
        let scratch = Scratch::new();
        let printed = scratch.run(&format!("mute = {mute}\n{episode}"), &[]).stdout;
        assert_eq!(cause(&scratch.report("episode")), expected);
        if mute == "[]" {
            assert!(
                printed.contains("But T2 comes before T1, since T1 read the 1 that T2 appended to key x."),
                "{printed}"
            );
            assert!(printed.contains("h (list-append, strict-serializable): 4 done, 0 failed, 0 unknown"), "{printed}");
            assert!(
                scratch
                    .shell(&format!("{BINARY} timeline out/episode && cat timeline.html"))
                    .contains(r#""edge":"rw""#)
            );
        }
    }
}

#[test]
fn a_history_that_is_malformed_or_proves_nothing_is_no_pass() {
    let sound = transactions(&[r#"[["append","x",1]]"#, r#"[["r","x",[1]]]"#]);
    let with = |line: &str| [&sound[..], &[line.to_owned()]].concat();
    for (lines, then, expected) in [
        (sound.clone(), "", "pass"),
        (with(r#""type":"check""#), "sleep 99", "pass"),
        (sound.clone(), "sleep 99", "pass"),
        (sound[..3].to_vec(), "sleep 99", "no completed read of it saw an append"),
        (sound[1..].to_vec(), "", "it names no model"),
        (sound[..3].to_vec(), "", "no completed read of it saw an append"),
        (with(r#""type":"ok""#), "", "has not invoked"),
        (with(r#""type":7"#), "", "a line of it is malformed"),
        (with(r#""type":"open","model":"set""#), "", "opened twice"),
    ] {
        let episode = member("m", &writing(&lines, then).each_ref().map(String::as_str))
            + &verdict_member("judge", &["sleep", "5"]);
        let (_, report) = run(&episode, &[]);
        assert!(cause(&report).contains(expected), "{expected}: {report}");
        assert_eq!(report["outcome"], if expected == "pass" { "pass" } else { "incomplete" });
    }
}

#[test]
fn a_file_is_judged_with_the_exit_codes_of_a_run() {
    let scratch = Scratch::new();
    let skew = ["[[:r :a []] [:append :b 1]]", "[[:r :b []] [:append :a 1]]", "[[:r :a [1]]]"];
    let lines = skew.map(|steps| format!("{{:type :invoke :value {steps}}}\n{{:type :ok :value {steps}}}\n"));
    scratch.write("skew.edn", lines.concat()).write("cut.edn", &lines.concat()[..99]);
    // As 0ff946fc kept it.
    let key = |read| {
        let operations = format!(
            r#"[{{"action":{{"write":1}},"call_ns":0,"return_ns":1}},{{"action":{{"read":{read}}},"call_ns":2,"return_ns":3}}]"#
        );
        format!("{{\"lockstep_history\": {{\"name\": \"kv\", \"key\": \"{read}\", \"operations\": {operations}}}}}\n")
    };
    scratch.write("sound.histories", key(1)).write("broken.histories", key(2) + &key(1));
    for (arguments, code, words) in [
        ("skew.edn --model list-append --level snapshot-isolation", 0, "3 done"),
        ("skew.edn --model list-append --level serializable", 1, "G2-item in the history"),
        ("cut.edn --model list-append", 1, "INCOMPLETE"),
        ("skew.edn", 1, "it names no model"),
        ("skew.edn --model set --level serializable", 2, "has no level"),
        ("absent --model set", 2, "absent"),
        ("sound.histories", 0, "kv (register, linearizable): 2 done"),
        ("broken.histories", 1, "explains T2, read 2"),
    ] {
        let done =
            scratch.lockstep(&Vec::from_iter(["check-history"].into_iter().chain(arguments.split(' ')))).exits(code);
        assert!(format!("{}{}", done.stdout, done.stderr).contains(words), "{arguments}: {}", done.stdout);
    }
}

#[test]
fn a_go_driver_asks_for_faults_runs_commands_and_records_a_history() {
    let scratch = Scratch::new();
    let module = repository("crates/cli/tests/programs/go_driver");
    scratch.compile("programs/go_driver/main.go", &["-C", module.to_str().unwrap()]);
    for (after_write, expected) in [("true", "items has no lost-write"), ("sync", "pass")] {
        let members = member("db", &["sleep", "999"]);
        scratch.run(&format!("guest_faults = true\n{}{members}", program_episode("1m", &[after_write])), &[]);
        let report = scratch.report("episode");
        assert_eq!(cause(&report), expected, "{report}");
        assert_eq!(["done", "failed", "unknown"].map(|outcome| &report["histories"][0][outcome]), [5, 1, 1]);
    }
}

/// A member that runs Python with the set `h`.
fn with_set(name: &str, settings: &str, script: &str) -> String {
    let script = format!(
        "from lockstep_guest import *; import os, time; h = History(model='set', {settings})\n\
        add = lambda n: h.perform('add', n, int); read = lambda *seen: h.perform('read', None, lambda: seen)\n{script}"
    );
    member(name, &["python3", "-c", &script]) + "env = { PYTHONPATH = '/run/lockstep' }\n"
}

#[test]
fn what_any_member_has_recorded_by_the_verdict_is_checked() {
    let judges = [
        verdict_member("judge", &["sleep", "5"]),
        with_set("judge", "", "time.sleep(1); read(1); h.check(); time.sleep(4)") + "verdict = true\n",
    ];
    for (faults, seen, expected) in [
        ("[]", "1", "pass"),
        ("[]", "", "the history has no lost-write"),
        ("[{ at = '4s', kill = 'm' }]", "", "the history has no lost-write"),
    ] {
        let script = format!(
            "add(1); read(1); h.check(); time.sleep(2); read({seen}); h.perform('add', 2, lambda: time.sleep(99))"
        );
        for judge in &judges {
            let episode = format!("fault = {faults}\n{}{judge}", with_set("m", "", &script));
            let [(_, one), (_, two)] = [&[], TWO_HOSTS].map(|hosts| run(&episode, hosts));
            assert_eq!([cause(&one), cause(&two)], [expected; 2], "{episode}");
            assert_eq!(one["digest"], two["digest"]);
        }
    }
}

#[test]
fn a_recovery_is_judged_only_after_the_faults_that_a_driver_asks_for() {
    let refused = "def refuse(): raise NotDone()\nfor n in range(2, 7):\n  time.sleep(1)\n  \
        try: h.perform('add', n, refuse)\n  except NotDone: pass\n";
    for (script, expected) in [
        (format!("fault(freeze='db')\n{refused}h.check(); fault(thaw='db'); add(9); read(1, 9)"), "pass"),
        (format!("fault(freeze='db')\n{refused}"), "still in force"),
        (format!("fault(restart='db')\n{refused}"), "has no late-recovery"),
        ("h.check(); fault(restart='db'); time.sleep(5)".to_owned(), "did not keep writing"),
    ] {
        let driver = with_set("driver", "recovers_within=2", &format!("add(1); read(1); time.sleep(1)\n{script}"));
        let (_, report) =
            run(&format!("guest_faults = true\n{driver}verdict = true\n{}", member("db", &["sleep", "99"])), &[]);
        assert!(cause(&report).contains(expected), "{expected}: {report}");
    }
}

#[test]
fn a_command_that_starts_again_has_new_clients() {
    let script = "from lockstep_guest import *; import os, time
h = History(model='list-append', level='strong-session-serializable')
def run(*steps): h.perform('txn', steps, lambda: steps)
if os.path.exists('/began'): run(['r', 'x', []]); run(['r', 'x', [1]])
else: open('/began', 'w').close(); os.sync(); run(['append', 'x', 1]); time.sleep(99)";
    let driver = verdict_member("m", &["python3", "-c", script]) + "env = { PYTHONPATH = '/run/lockstep' }\n";
    let (_, report) = run(&format!("fault = [{{ at = '2s', restart = 'm' }}]\n{driver}"), &[]);
    assert_eq!((cause(&report), &report["histories"][0]["done"]), ("pass", &3.into()), "{report}");
}

#[test]
fn a_driver_that_starts_again_reads_back_what_it_wrote_before() {
    for model in ["register", "list-append", "log"] {
        for (restarted, outcome) in [(&["driver0"][..], "pass"), (&["driver0", "driver1", "db"], "fail")] {
            let faults = restarted.iter().map(|member| format!("[[fault]]\nat = '9s'\nrestart = '{member}'\n"));
            let (_, report) = run(&(two_drivers(model, false) + &faults.collect::<String>()), &[]);
            assert!(report["outcome"] == outcome && !cause(&report).contains("late-recovery"), "{model}: {report}");
        }
    }
}

/// A verdict member that runs Python with the driver's library.
fn python(script: &str) -> String {
    let script = format!("from lockstep_guest import *; import time\n{script}");
    verdict_member("m", &["python3", "-c", &script]) + "env = { PYTHONPATH = '/run/lockstep' }\n"
}

#[test]
fn the_last_reads_go_to_every_node_and_wait_for_none_for_ever() {
    let store = "items = []
def perform(node, operation):
    if node == 'hung' and time.monotonic() > 5: time.sleep(9999)
    if operation.f == 'add': return items.append(operation.value)
    return items[:9] if node == 'behind' else items[:]
h = History(model='set', level='eventually-consistent')";
    for (nodes, expected) in [
        ("['hung', 'db']", "pass"),
        ("['db', 'hung']", "pass"),
        ("['db', 'behind']", "has no lost-write"),
        ("['hung', 'behind', 'db']", "has no lost-write"),
    ] {
        let script = format!("{store}\nh.run(perform, {nodes}, seconds=4, patience=20)");
        let (_, report) = run(&format!("limit = '2m'\n{}", python(&script)), &[]);
        assert!(cause(&report).contains(expected), "{nodes}: {report}");
    }
}

#[test]
fn a_history_with_no_model_is_joined_and_checked_unasked() {
    for (seen, expected) in [("1", "pass"), ("None", "the history is linearizable")] {
        let script = format!("History().write('x', 1, int); History().read('x', lambda: {seen})");
        assert_eq!(cause(&run(&python(&script), &[]).1), expected);
    }
}

#[test]
fn an_anomaly_before_the_limit_on_recording_fails_the_run() {
    let script = "h = History(); h.write('x', 1, int); h.read('x', lambda: None)
line = b'{\"lockstep_history\":\"the history\",\"type\":\"info\",\"process\":\"nemesis\",\"f\":\"%s\"}\\n' % (b'x' * (4 << 20))
for _ in range(140): open('/run/lockstep/assertions', 'wb').write(line)";
    assert_eq!(cause(&run(&python(script), &[]).1), "the history is linearizable");
}

#[test]
fn a_fault_that_is_kept_or_only_planned_hides_no_loss_and_a_branch_may_end_one() {
    let lossy = "h = History(model='queue', settles_within=2); h.perform('enqueue', 1, int)\nFAULT\n\
        time.sleep(3); h.perform('drain', None, list)";
    let late = "h = History(recovers_within=1); h.write('x', 1, int)
def refuse(): raise NotDone()
while time.monotonic() < 4:
    time.sleep(0.2)
    try: h.write('x', 2, refuse)
    except NotDone: pass
h.check(); sleep_until(6.1); h.write('x', 3, int); h.read('x', lambda: 3)";
    let thawed =
        "fault = [{ at = '1s', freeze = 'db' }]\nbranch = [{ name = 'b', fault = [{ at = '6s', thaw = 'db' }] }]";
    for (head, script, name, expected) in [
        ("guest_faults = true", lossy.replace("FAULT", "fault(kill='db')"), "episode", "has no lost-message"),
        ("fault = [{ at = '50s', kill = 'db' }]", lossy.replace("FAULT", ""), "episode", "has no lost-message"),
        (thawed, late.to_owned(), "episode.b", "pass"),
    ] {
        let scratch = Scratch::new();
        scratch.run(&format!("{head}\n{}{}", python(&script), member("db", &["sleep", "99"])), REPEATABLE);
        let report = scratch.report(name);
        assert!(cause(&report).contains(expected), "{head}: {report}");
    }
}

#[test]
fn go_refuses_what_json_would_alter() {
    let scratch = Scratch::new();
    scratch.shell(&format!("GOFLAGS=-count=1 go test -C {} .", repository("go").display()));
}
