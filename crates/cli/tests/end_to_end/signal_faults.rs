//! The `signal` fault.

use crate::support::{Farm, Scratch, members::*};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

fn signal(member: &str, process: &str, signal: &str) -> String {
    format!("signal = {{ member = '{member}', process = '{process}', signal = '{signal}' }}")
}

fn expected(signal: &str) -> String {
    format!("{signal}\nexpected = true")
}

/// Only a typed file is refused for a signal to a verdict member.
fn spelled_out(format: u8, episode: &str) -> String {
    format!("# Spelled out by Lockstep, in format {format}.\n{episode}")
}

/// A verdict member's script passes after a `TERM` only if that is expected.
#[track_caller]
fn passes_only_if_expected(script: &str, process: &str) {
    let (scratch, hit) = (Scratch::new(), signal("m", process, "TERM"));
    let episode = |fault: &str| verdict_member("m", &["sh", "-c", script]) + &faults(&[(5, fault)]);
    scratch.run(&spelled_out(5, &episode(&hit)), &["--computing", "free"]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete", "{script}");
    scratch.run(&episode(&expected(&hit)), &["--computing", "free"]).exits(0);
}

#[test]
fn every_process_of_the_name_is_stopped_continued_and_killed_in_any_namespace() {
    let script = r#"
        cd /tmp; printf '#!/bin/sh\nwhile sleep 2; do echo $1 $(cut -d. -f1 /proc/uptime); done' > a-long-name-for-one
        chmod +x a-long-name-for-one; cp a-long-name-for-one a-long-name-for-two
        ./a-long-name-for-two spared &
        unshare --pid --fork ./a-long-name-for-one inside &
        ./a-long-name-for-one outside; echo ended $?; sleep 9"#;
    let [stop, cont, kill] = ["STOP", "CONT", "KILL"].map(|name| signal("m", "a-long-name-for-one", name));
    let episode = judge(13) + &member("m", &["sh", "-c", script]) + &faults(&[(3, &stop), (7, &cont), (10, &kill)]);
    on_one_host_and_on(2, &episode, |run| {
        let seconds = |word| run.rows("episode", "m", word).concat();
        assert_eq!([seconds("inside"), seconds("outside")], [[2, 7, 9]; 2]);
        assert_eq!((seconds("spared").len(), seconds("ended")), (6, vec![137]));
        run.lockstep(&["replay", "out/episode", "--out", "again"]).exits(0);
    });
}

#[test]
fn a_command_that_a_signal_ends_has_not_crashed_but_one_that_gives_up_has() {
    let outcome = |script: &str, process: &str, more: &str| {
        let (scratch, hit) = (Scratch::new(), signal("m", process, "TERM"));
        let hit = if more.contains("verdict") { expected(&hit) } else { hit };
        let episode = judge(9) + &member("m", &["sh", "-c", script]) + more + &faults(&[(2, &hit)]);
        scratch.run(&episode, crate::support::TWO_HOSTS);
        let report = scratch.report("episode");
        format!("{} {}", report["outcome"].as_str().unwrap(), report["reason"].as_str().unwrap_or(""))
    };
    assert_eq!(outcome("exec sleep 5", "sleep", ""), "pass ");
    assert_eq!(outcome("sleep 5; exit", "sleep", ""), "pass ");
    assert_eq!(outcome("sleep 5; sleep 3; exit 143", "sleep", ""), "fail m exited with 143");
    assert_eq!(outcome("trap 'sleep 3; trap - TERM; kill $$' TERM; sleep 5 & wait", "sh", ""), "pass ");
    assert_eq!(
        outcome("trap 'trap - TERM' TERM; sleep 3; sh -c 'kill $PPID'; sleep 1", "sh", ""),
        "fail m exited with 143"
    );
    assert_eq!(outcome("trap '' TERM; sleep 2.5; exit 143", "sleep", ""), "fail m exited with 143");
    assert_eq!(outcome("trap 'exit 1' TERM; sleep 5", "sh", ""), "fail m exited with 1");
    assert_eq!(outcome("exec sleep 5", "sleep", "verdict = true\n"), "fail m was killed and not restarted");
    let relaunched = "verdict = true\n".to_owned() + &faults(&[(3, "relaunch = 'm'")]);
    assert_eq!(outcome("exec sleep 5", "sleep", &relaunched), "pass ");
}

#[test]
fn a_signal_that_finds_no_process_is_no_pass() {
    let (miss, hit) = (signal("m", "slep", "KILL"), signal("m", "sleep", "KILL"));
    let optional = format!("{miss}\noptional = true");
    let asker = format!("echo \"{miss}\" > /run/lockstep/fault");
    let cases = [
        (faults(&[(1, &miss)]), "incomplete"),
        (faults(&[(1, "kill = 'm'"), (2, &hit)]), "incomplete"),
        (member("asker", &["sh", "-c", &asker]), "incomplete"),
        (faults(&[(1, &optional)]), "pass"),
    ];
    for (rest, outcome) in cases {
        let scratch = Scratch::new();
        let episode = format!("guest_faults = true\n{}{}{rest}", judge(3), member("m", &["sleep", "9"]));
        let run = scratch.run(&episode, crate::support::TWO_HOSTS);
        assert!(scratch.report("episode")["outcome"] == outcome && run.stdout.contains("no such process"), "{run:?}");
    }
}

#[test]
fn a_caller_is_told_whether_its_signal_found_a_process_on_any_host() {
    let farm = Farm::up(2);
    let episode = "spread = 2\n".to_owned() + &member("m", &["sh", "-c", "sleep 99; echo ended $?"]) + "count = 2\n";
    let id = farm.start(&episode, &["--until", "1s"]);
    for member in ["m0", "m1"] {
        let refused = farm.lockstep(&["fault", &id, "signal", member, "slep", "KILL"]);
        assert!(refused.code != Some(0) && refused.stderr.contains("found no such process"), "{refused:?}");
    }
    farm.lockstep(&["fault", &id, "signal", "m", "sleep", "SIGUSR1"]).exits(0);
    farm.lockstep(&["resume", &id, "--until", "2s"]).exits(0);
    assert_eq!(farm.lockstep(&["logs", &id]).ok().matches("ended 138").count(), 2);
}

#[test]
fn a_kill_for_memory_or_a_much_later_exit_is_not_the_signals_doing() {
    let hog =
        "python3 -c 'import time; held = bytes(range(256)) * (200 << 10); more = held + held[1:9]; time.sleep(9)'";
    for (script, process, name, code) in [
        (format!("sleep 5; exec {hog}"), "sleep", "KILL", 137),
        (format!("sleep 5; {hog}; exit"), "sleep", "KILL", 137),
        ("trap : TERM; sleep 100; exit 143".to_owned(), "sh", "TERM", 143),
    ] {
        let (scratch, hit) = (Scratch::new(), signal("m", process, name));
        let server = member("m", &["sh", "-c", &script]) + "memory = '64MiB'\n";
        scratch.run(&(judge(200) + &server + &faults(&[(2, &hit)])), &[]).exits(1);
        assert_eq!(scratch.report("episode")["reason"], format!("m exited with {code}"), "{script}");
    }
}

/// How an episode ends in which a server runs this script.
fn reason_with(script: &str, faults: &str) -> String {
    let scratch = Scratch::new();
    scratch.run(&(judge(200) + &member("m", &["sh", "-c", script]) + faults), &[]);
    let report = scratch.report("episode");
    report["reason"].as_str().or(report["outcome"].as_str()).unwrap().to_owned()
}

#[test]
fn a_program_that_never_got_the_signal_dies_by_itself() {
    for (script, process, expected) in [
        ("sleep 5; sh -c 'kill $$'; exit", "sleep", "m exited with 143"),
        ("sleep 5; exec sh -c 'kill $$'", "sleep", "m exited with 143"),
        ("sleep 5; sh -c '(kill $$); sleep 1'; exit", "sleep", "m exited with 143"),
        ("trap '' TERM; sleep 5; exit 143", "sh", "m exited with 143"),
        ("sleep 5; kill $$", "sleep", "pass"),
        ("tail -f /dev/null & sleep 5; kill $!; wait; exit 143", "sleep", "pass"),
    ] {
        assert_eq!(reason_with(script, &faults(&[(2, &signal("m", process, "TERM"))])), expected, "{script}");
    }
}

#[test]
fn time_that_faults_take_from_a_wrapper_does_not_count_against_it() {
    let [kill, stop, cont] =
        [("tail", "KILL"), ("sh", "STOP"), ("sh", "CONT")].map(|(who, what)| signal("m", who, what));
    let (freeze, thaw) = ("freeze = 'm'", "thaw = 'm'");
    for (then, planned, expected) in [
        ("", faults(&[(2, &kill), (2, freeze), (9, thaw)]), "pass"),
        ("", faults(&[(1, &stop), (2, &kill), (9, &cont)]), "pass"),
        ("echo > /f; sync /f;", faults(&[(1, "disk = { member = 'm', flush = '3s' }"), (2, &kill)]), "pass"),
        ("python3 -c pass;", faults(&[(1, "throttle = { member = 'm', by = 500 }"), (2, &kill)]), "pass"),
        ("sleep 5;", faults(&[(2, &kill), (5, freeze), (9, thaw)]), "m exited with 137"),
    ] {
        assert_eq!(reason_with(&format!("tail -f /dev/null; {then} exit 137"), &planned), expected, "{planned}");
    }
}

#[test]
fn a_second_signal_that_is_ignored_leaves_a_shutdown_excused() {
    let server = member("m", &["bash", "-c", "trap 'trap \"\" TERM; sleep 5; exit 143' TERM; sleep 999 & wait"]);
    let hit = signal("m", "bash", "TERM");
    Scratch::new().run(&(judge(20) + &server + &faults(&[(2, &hit), (4, &hit)])), &[]).exits(0);
}

#[test]
fn a_late_exit_after_a_signal_that_asks_for_no_end_is_excused_only_if_expected() {
    let python = |handler: &str, rest: &str| {
        format!(
            "exec python3 -c 'import os, signal, threading, time; end = lambda *_: (time.sleep(30), os._exit(129))\nsignal.signal(1, {handler})\n{rest}'"
        )
    };
    let (own_exit, work) = ("for _ in range(9): time.sleep(1)\nos._exit(129)", "while True: time.sleep(1)");
    for (script, process, is_prompt) in [
        (python("print", own_exit), "python3", false),
        (python("lambda *_: time.sleep(1)", own_exit), "python3", false),
        ("trap : HUP; sleep 9; exit 129".to_owned(), "sh", false),
        (python("end", work), "python3", false),
        (python("lambda *_: threading.Thread(target=end).start()", work), "python3", false),
        ("trap 'sleep 30; exit 129' HUP; sleep 1d & wait".to_owned(), "sh", false),
        ("trap 'exit 129' HUP; while sleep 0.7; do :; done".to_owned(), "sh", true),
    ] {
        let (scratch, hit) = (Scratch::new(), signal("m", process, "HUP"));
        let episode = |fault: &str| judge(60) + &member("m", &["sh", "-c", &script]) + &faults(&[(3, fault)]);
        let run = scratch.run(&episode(&hit), &["--computing", "free"]);
        assert_eq!(
            scratch.report("episode")["reason"].as_str(),
            (!is_prompt).then_some("m exited with 129"),
            "{script}"
        );
        assert_eq!(run.stdout.contains("`expected = true`"), !is_prompt, "{run:?}");
        scratch.run(&episode(&expected(&hit)), &["--computing", "free"]).exits(0);
    }
}

#[test]
fn a_second_hang_up_leaves_a_shutdown_shown() {
    let server = member("m", &["sh", "-c", "trap 'sleep 9; exit 129' HUP; sleep 999 & wait"]);
    let hit = signal("m", "sh", "HUP");
    for (hit, code) in [(expected(&hit), 0), (hit, 1)] {
        let episode = judge(60) + &server + &faults(&[(2, &hit), (6, &hit)]);
        Scratch::new().run(&episode, &["--computing", "free"]).exits(code);
    }
}

#[test]
fn a_script_may_leave_its_loop_for_a_hang_up_and_then_drain() {
    let script = "import signal, time; stop = []; signal.signal(1, lambda *_: stop.append(1))\n\
        while not stop: time.sleep(0.7)\ntime.sleep(9); exit(129)";
    let hit = signal("m", "python3", "HUP");
    for (hit, code) in [(expected(&hit), 0), (hit, 1)] {
        let episode = judge(60) + &member("m", &["python3", "-c", script]) + &faults(&[(3, &hit)]);
        Scratch::new().run(&episode, &["--computing", "free"]).exits(code);
    }
}

#[test]
fn a_success_after_a_death_whose_code_a_shell_may_drop_counts_only_if_that_is_expected() {
    let assertion = |hit: bool| {
        let fields = r#""assert_type": "always", "message": "m", "must_hit": true, "condition": true"#;
        format!(r#"echo '{{"antithesis_assert": {{{fields}, "hit": {hit}}}}}' > /run/lockstep/assertions"#)
    };
    let driver = "tail -f /dev/null";
    for script in [
        format!("{driver} & {driver} & wait"),
        format!("timeout 99 {driver} & wait; echo done"),
        format!("env --default-signal {driver} & wait"),
        format!("({driver}; echo done) & wait"),
        format!("{driver} || exit 1 & {driver} || exit 1 & wait"),
        format!("{driver} | cat; /bin/true"),
        format!("{driver} | cat; {}", assertion(true)),
        format!("{driver} & wait; {}", assertion(false)),
        format!("printf '#!/bin/sh\\n{driver} & wait' > /t; chmod +x /t; /t"),
        format!("{driver} & wait; {}", assertion(true)),
        format!("{driver} & wait; /bin/true"),
        format!("sh -c '{driver} & wait $!'; [ $? = 143 ]"),
        format!("{driver} & exec busybox sleep 5.5"),
        format!("exec python3 -c 'import os; os.system(\"{driver} & wait\")'"),
        format!("exec timeout 99 sh -c '{driver} & wait'"),
        format!("{driver} & wait; exec /bin/true"),
        format!("{driver} & sleep 5.5; exit"),
        format!("{driver} & exec sleep 5.5"),
        format!("{driver}; [ $? = 143 ]"),
    ] {
        passes_only_if_expected(&script, "tail");
    }
}

#[test]
fn a_success_that_a_faults_signal_asked_for_is_no_verdict_unless_that_is_expected() {
    let yielding = "bash -c 'trap \"exit 0\" TERM; sleep 99 & wait; false'";
    for script in [
        format!("exec {yielding}"),
        format!("{yielding}; exit $?"),
        "bash -c 'sleep 99 > /dev/null; false' | cat".to_owned(),
        format!("{yielding}; sleep 5"),
        "trap '' TERM; bash -c 'sleep 9; true'".to_owned(),
    ] {
        passes_only_if_expected(&script, "bash");
    }
}

/// Each puts the command `@` in a place where its end may go unnoticed.
const HIDING_PLACES: [&str; 12] = [
    "@ & wait",
    "@ & sleep 9 & wait",
    "@ | cat",
    "@ || true",
    "@; /bin/true",
    "w() { @; }; w & w & wait",
    "set -m; @ & wait",
    "(sleep 0.1; @) & wait",
    "timeout 99 @ & wait",
    "echo 1 2 | xargs -n1 -P2 @ & wait",
    "trap 'exit 0' HUP INT TERM USR1; @ & wait",
    "trap '' HUP INT TERM USR1; @",
];

/// A driver in one to three such places, each a script of a random shell. It gives the outermost script.
fn draw_script(scratch: &Scratch, dice: &mut StdRng) -> String {
    let mut command = "driver".to_owned();
    for depth in 0..*[1, 2, 3].choose(dice).unwrap() {
        let (shell, place) =
            (["bash", "dash", "busybox sh"].choose(dice).unwrap(), HIDING_PLACES.choose(dice).unwrap());
        scratch.write(&format!("s/{depth}"), place.replace('@', &command));
        command = format!("{shell} /s/{depth}");
    }
    scratch.write("s/driver", "#!/bin/sh\nsleep 5; true\n");
    format!("#!/bin/sh\nPATH=/s:$PATH; {command}; true\n")
}

#[test]
fn no_drawn_script_passes_after_any_signal_that_is_not_expected() {
    let mut signals = (1..32).filter(|number| ![18, 19].contains(number)).cycle();
    let mut wrong = Vec::new();
    for seed in 0..10 {
        let (scratch, dice) = (Scratch::new(), &mut StdRng::seed_from_u64(seed));
        let (script, path) = (draw_script(&scratch, dice), "/opt/antithesis/test/v1/main/parallel_driver_x");
        scratch.write("s/main", script).shell("chmod +x s/*");
        let checker = match seed % 2 {
            0 => verdict_member("m", &["/s/main"]) + "files = { '/s' = 's' }\n",
            _ => {
                member("m", &["tail", "-f", "/dev/null"]) + &format!("files = {{ '/s' = 's', '{path}' = 's/main' }}\n")
            }
        };
        let tests = if seed % 2 == 0 { "" } else { "duration = '3s'\nsetup_wait = '0s'\n" };
        let ready = r#"echo '{"antithesis_setup": {"status": "complete"}}' > /run/lockstep/assertions"#;
        let mut episode = format!("seed = 1\ncomputing = 'free'\nlimit = '1m'\nfork_at = '1s'\n{tests}{checker}");
        episode += &(member("ready", &["sh", "-c", ready]) + "[[branch]]\nname = 'calm'\n");
        let numbers = Vec::from_iter(signals.by_ref().take(6));
        for number in &numbers {
            let hit = signal("m", ["driver", "sleep"].choose(dice).unwrap(), &number.to_string());
            episode += &format!("[[branch]]\nname = '{number}'\nfault = [{{ at = '2s', {hit} }}]\n");
        }
        scratch.run(&spelled_out(5, &episode), &[]).exits(1);
        assert_eq!(scratch.report("episode.calm")["outcome"], "pass", "seed {seed}");
        for number in numbers {
            let report = scratch.report(&format!("episode.{number}"));
            let is_told = report["reason"].as_str().is_some_and(|it| it.contains("`expected = true`"));
            // These stop the driver for good.
            let is_stopped = (20..=22).contains(&number) && report["outcome"] == "timeout";
            if !(report["outcome"] == "incomplete" && is_told || is_stopped) {
                wrong.push(format!("seed {seed}, signal {number}: {} {}", report["outcome"], report["reason"]));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_signal_to_a_verdict_member_needs_the_key_whoever_asks_for_it() {
    let checker = verdict_member("m", &["sh", "-c", "tail -f /dev/null & sleep 9; exit"]);
    let (scratch, hit) = (Scratch::new(), signal("m", "tail", "KILL"));
    let sweep = "[[sweep]]\ncount = 4\nactions = ['signal']\nprocesses = ['tail']\nmembers = ['m']\ngap = ['1s', '2s']";
    for rest in [faults(&[(1, &hit)]), sweep.to_owned()] {
        let refused = scratch.run(&format!("{checker}{rest}"), &[]);
        assert!(refused.code == Some(2) && refused.stderr.contains("`expected = true`"), "{refused:?}");
        scratch.run(&format!("{checker}{rest}\nexpected = true"), &[]).exits(0);
    }
    for (keys, outcome) in [("", "incomplete"), (", optional = true", "incomplete"), (", expected = true", "pass")] {
        let asker = member("asker", &["sh", "-c", &format!("sleep 1; echo \"{hit}{keys}\" > /run/lockstep/fault")]);
        scratch.run(&format!("guest_faults = true\n{asker}{checker}"), crate::support::TWO_HOSTS);
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{keys}");
    }
    for (format, keys, outcome) in
        [(5, "drawn = true", "untried"), (4, "", "incomplete"), (4, "expected = true", "pass"), (3, "", "pass")]
    {
        scratch.run(&spelled_out(format, &(checker.clone() + &faults(&[(1, &hit)]) + keys)), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
    let paused = faults(&[(1, &signal("m", "sh", "STOP")), (2, &signal("m", "sh", "CONT"))]);
    scratch.run(&(checker.clone() + &paused), &[]).exits(0);

    let farm = Farm::up(1);
    let id = farm.start(&checker, &["--until", "1s"]);
    let refused = farm.lockstep(&["fault", &id, "signal", "m", "tail", "KILL"]);
    assert!(refused.code == Some(2) && refused.stderr.contains("`expected = true`"), "{refused:?}");
    farm.lockstep(&["fault", &id, "signal", "m", "tail", "KILL", "expected=true"]).exits(0);
    farm.lockstep(&["resume", &id]).exits(0);
    farm.lockstep(&["wait", &id]).exits(0);
}

#[test]
fn an_exit_is_a_signals_doing_for_just_the_stated_time() {
    for (name, code, key, most_s) in [("TERM", 143, false, 90), ("HUP", 129, false, 2), ("HUP", 129, true, 90)] {
        let hit = signal("m", "sh", name);
        let planned = faults(&[(5, &if key { expected(&hit) } else { hit })]);
        for (after_s, reason) in [(most_s - 1, "pass".to_owned()), (most_s + 1, format!("m exited with {code}"))] {
            let script = format!("trap : {name}; sleep {}; exit {code}", 5 + after_s);
            assert_eq!(reason_with(&script, &planned), reason, "{name} {key} {after_s}");
        }
    }
}

#[test]
fn a_check_after_an_expected_kill_of_a_writer_counts() {
    let scratch = Scratch::new();
    for (more, outcome) in [("", "pass"), ("echo lost >> /acks;", "fail")] {
        let script = format!("echo 1 > /db; tail -f /db | tee /acks; {more} cmp /db /acks");
        let planned = faults(&[(5, &expected(&signal("m", "tail", "KILL")))]);
        scratch.run(&(verdict_member("m", &["sh", "-c", &script]) + &planned), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
}

#[test]
fn a_signal_to_a_check_that_a_verdict_member_runs_elsewhere_must_be_expected() {
    let (scratch, hit) = (Scratch::new(), signal("db", "sleep", "KILL"));
    for (script, fault, outcome) in [
        ("(sleep 9 && false) & wait", hit.clone(), "incomplete"),
        ("(sleep 9 && false) & wait", expected(&hit), "pass"),
        ("sleep 9 > /dev/null 2>&1 &", hit.clone(), "pass"),
    ] {
        let driver = verdict_member("m", &["sh", "-c", "/run/lockstep/exec db sh -c \"$0\"; sleep 9", script]);
        let members = driver + &member("db", &["tail", "-f", "/dev/null"]);
        scratch.run(&format!("guest_faults = true\n{members}{}", faults(&[(5, &fault)])), crate::support::TWO_HOSTS);
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{script} {fault}");
    }
}
