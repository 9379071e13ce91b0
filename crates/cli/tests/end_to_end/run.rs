//! `lockstep run`: its flags, reports, exit codes and summary.

use crate::support::{Running, Scratch, eventually, processes::descendants};
use rustix::process::Signal;
use std::{fs, process::Command};

/// An episode whose one member runs this script.
fn script(text: &str) -> String {
    format!("[[member]]\nname = 'main'\nverdict = true\ncommand = ['bash', '-c', '''{text}''']\n")
}

#[test]
fn the_first_episode_passes_and_its_report_has_every_figure() {
    let scratch = Scratch::new();
    scratch.lockstep(&["init"]).ok();
    let printed = scratch.lockstep(&["run", "episode.toml"]).ok();
    assert!(printed.starts_with("pass  episode  10m") && printed.contains("\n1 passed: "), "{printed}");
    let said = scratch.stdout("episode", "client");
    assert!(said.contains("no answer") && said.ends_with("hello\n"), "{said}");

    let report = scratch.report("episode");
    assert_eq!((&report["outcome"], &report["attempts"]), (&"pass".into(), &1.into()));
    assert_eq!(report["exit_codes"]["client"], 0);
    let figure = |pointer: &str| report.pointer(pointer).and_then(|figure| figure.as_f64()).expect(pointer);
    assert!(figure("/skipped_seconds") > 500.0 && figure("/skipped_seconds") <= figure("/idle_seconds"));
    assert!(figure("/idle_seconds") <= figure("/cluster_seconds") && figure("/wall_seconds") > 0.0);
    assert!(figure("/warps") > 20.0 && figure("/pause_us/p50") <= figure("/pause_us/max"));
    assert_eq!(figure("/declined/hold") + figure("/cross_host_pause_us/max"), 0.0);
}

#[test]
fn the_first_episode_fails_without_its_restart() {
    let scratch = Scratch::new();
    scratch.lockstep(&["init"]).ok();
    let text = scratch.read("episode.toml");
    let failed = scratch.run(&text[..text.rfind("[[fault]]").unwrap()], &[]).exits(1);
    assert!(failed.stdout.contains("last lines of client:") && failed.stdout.contains("no answer"), "{failed:?}");
}

#[test]
fn a_failure_ends_with_the_culprits_last_lines_as_plain_text() {
    let scratch = Scratch::new();
    let episode = script(r"for n in {1..2000}; do echo line $n; done; sleep 90; printf '\e[2Jbroken' >&2; exit 7");
    let printed = scratch.run(&episode, &[]).exits(1).stdout;
    let shown: Vec<_> = printed.lines().filter_map(|line| line.split_once(" | ")).collect();
    assert_eq!((shown.len(), shown[0].1, shown[14].1), (15, "line 1987", r"\u{1b}[2Jbroken"), "{printed}");
    assert!(shown[14].0.trim().parse::<f64>().unwrap() >= 90.0, "{printed}");
    assert_eq!(scratch.report("episode")["exit_codes"]["main"], 7);
}

#[test]
fn a_server_that_died_is_shown_beside_the_member_that_noticed() {
    let server =
        "[[member]]\nname = 'server'\nmay_crash = true\ncommand = ['bash', '-c', 'echo no config; kill -SEGV $$']\n";
    let printed = Scratch::new().run(&(script("sleep 60; false") + server), &[]).exits(1).stdout;
    assert!(printed.contains("server also exited, with 139") && printed.contains("| no config"), "{printed}");
    let printed = Scratch::new().run(&(script("sleep 60") + server), &[]).ok();
    assert!(printed.contains("SIGSEGV") && !printed.contains("no config"), "{printed}");
}

#[test]
fn junit_has_a_case_for_each_verdict() {
    let scratch = Scratch::new();
    scratch.write("good.toml", script("true")).write("slow.toml", script("echo waiting; sleep 2h"));
    scratch.write("bad.toml", script(r"printf ']]><a href=\1>&\n'; false"));
    let ran = scratch.lockstep(&["run", "good.toml", "bad.toml", "slow.toml", "--junit", "ci/junit.xml"]).exits(1);
    assert!(ran.stdout.contains("1 passed, 1 failed, 1 timed out"), "{ran:?}");
    let reader = "import sys, xml.etree.ElementTree as tree
for case in tree.parse(sys.argv[1]).iter('testcase'):
    print(case.get('name'), *(f\"{f.get('type')} {f.text.split(' | ')[1].splitlines()[0]}\" for f in case.iter('failure')))";
    let read = Command::new("python3").args(["-c", reader]).arg(scratch.path("ci/junit.xml")).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&read.stdout), "bad fail ]]><a href=\\u{1}>&\ngood\nslow timeout waiting\n");
}

#[test]
fn repeats_get_numbered_folders_and_a_json_line_each() {
    let scratch = Scratch::new();
    let lines = scratch.run(&script("sleep 60; echo hi"), &["--repeat", "3", "--jobs", "2", "--json"]).json_lines();
    let mut folders: Vec<_> = lines.iter().map(|line| line["folder"].as_str().unwrap()).collect();
    folders.sort_unstable();
    assert_eq!(folders, ["out/episode-0", "out/episode-1", "out/episode-2"]);
    assert_eq!(scratch.stdout("episode-2", "main"), "hi\n");
}

#[test]
fn flags_override_the_file() {
    let scratch = Scratch::new();
    let episode = script("sleep 0.2") + "count = 2";
    scratch.run(&episode, &["--warp", "off", "--hosts", "2", "--spread", "2", "--strace", "main1"]).ok();
    let report = scratch.report("episode");
    assert_eq!(report["warps"], 0);
    assert_ne!(report["hosts"]["main0"], report["hosts"]["main1"]);
    assert!(scratch.read("out/episode/main1.strace").contains("nanosleep"));
    assert!(!scratch.path("out/episode/main0.strace").exists());
}

#[test]
fn results_are_collected_and_a_second_run_replaces_only_its_own_files() {
    let scratch = Scratch::new();
    scratch.run(&(script("mkdir -p /data/deep; echo 1 > /data/deep/first") + "results = ['/data']"), &[]).ok();
    assert_eq!(scratch.read("out/episode/results/main/data/deep/first"), "1\n");
    scratch.write("out/episode/notes.txt", "mine");
    scratch.run(&script("true").replace("main", "other"), &["--brief"]).ok();
    let mut left =
        Vec::from_iter(fs::read_dir(scratch.path("out/episode")).unwrap().map(|entry| entry.unwrap().file_name()));
    left.sort();
    assert_eq!(left, ["notes.txt", "report.json"]);
}

#[test]
fn a_windows_file_in_a_folder_with_spaces_runs() {
    let scratch = Scratch::new();
    let text = format!("\u{feff}{}files = {{ '/é x' = 'da ta.txt' }}\n", script("\ncat '/é x'\necho 試験\n"));
    scratch.write("my tests/prüfung 1.toml", text.replace('\n', "\r\n")).write("my tests/da ta.txt", "ü\n");
    scratch.lockstep(&["run", "my tests/prüfung 1.toml", "--out", "my results"]).ok();
    assert_eq!(scratch.read("my results/prüfung 1/main.stdout"), "ü\n試験\n");
}

#[test]
fn a_sweeps_failing_branch_is_written_out_and_fails_again_alone() {
    let scratch = Scratch::new();
    let sweep = "count = 2\n[[sweep]]\ncount = 8\nactions = ['freeze']\nmembers = ['main']\nlasting = ['1m', '2m']";
    let watcher =
        script("for _ in {1..20}; do was=$SECONDS; sleep 10; ((SECONDS - was < 40 || {index})) || exit 1; done");
    let verdicts = scratch.run(&format!("fork_at = '5s'\n{watcher}{sweep}"), &["--json"]).exits(1).stdout;
    assert_eq!(verdicts.lines().count(), 8);

    let drawn = scratch.lockstep(&["check", "episode.toml", "--json"]).json();
    let mut replayed = 0;
    for branch in drawn["branches"].as_array().unwrap() {
        let name = format!("episode.{}", branch["name"].as_str().unwrap());
        let (file, should_fail) =
            (format!("out/{name}/branch.toml"), branch["faults"][0]["action"]["freeze"]["member"] == 0);
        assert_eq!(
            (scratch.report(&name)["outcome"] == "fail", scratch.path(&file).exists()),
            (should_fail, should_fail)
        );
        if should_fail {
            scratch.lockstep(&["run", &file, "--out", "again"]).exits(1);
            replayed += 1;
        }
    }
    assert!((1..8).contains(&replayed));
}

#[test]
fn bench_counts_only_right_verdicts() {
    let scratch = Scratch::new();
    scratch.write("good.toml", script("sleep 60")).write("bad.toml", script("false"));
    let printed =
        scratch.lockstep(&["bench", "good.toml", "bad.toml", "--repeat", "2", "--rounds", "1", "--json"]).exits(1);
    let lines: Vec<serde_json::Value> = printed.stdout.lines().map(|line| line.parse().unwrap()).collect();
    let round = &lines[0]["rounds"][0];
    let counted = lines[0]["episodes_per_hour"].as_f64().unwrap() * round["wall_seconds"].as_f64().unwrap() / 3600.0;
    assert!((counted - 2.0).abs() < 1e-6, "{round}");
    assert_eq!((&lines[1]["episodes_per_hour"], &lines[1]["rounds"][0]["wrong"]), (&0.0.into(), &2.into()));
}

/// Every process below this one, with its start time, so that a reused id is not mistaken for it.
fn family_of(root: &Running) -> Vec<(i32, String)> {
    descendants(root.0.id() as i32).into_iter().filter_map(|pid| Some((pid, start_time(pid)?))).collect()
}

/// `None` for a process that has ended, reaped or not.
fn start_time(pid: i32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    (fields[0] != "Z").then(|| fields[19].to_owned())
}

#[test]
fn no_process_outlives_a_run_that_is_interrupted_or_killed() {
    const SLEEPERS: usize = 16;
    for (signal, code) in [(Signal::INT, Some(130)), (Signal::TERM, Some(130)), (Signal::KILL, None)] {
        let mut scratch = Scratch::new();
        scratch.write("episode.toml", script("for _ in {1..8}; do sleep 1h & done; wait") + "count = 2");
        let temporary = scratch.write("tmp/.keep", "").path("tmp");
        scratch.set_env("TMPDIR", temporary.to_str().unwrap());
        let flags = ["run", "episode.toml", "--warp", "off", "--hosts", "2", "--spread", "2"];
        let mut run = Running(scratch.command(&flags).spawn().unwrap());
        let started = || Some(family_of(&run)).filter(|family| family.len() > SLEEPERS + 4);
        let family = eventually("the guests run", started);
        run.signal(signal);
        assert_eq!(run.0.wait().unwrap().code(), code);
        let gone = || family.iter().all(|(pid, time)| start_time(*pid).as_ref() != Some(time)).then_some(());
        eventually("every process is gone", gone);
        assert!(code.is_none() || fs::read_dir(temporary).unwrap().count() == 1, "temporary files were left");
    }
}

#[test]
fn a_terminal_shows_progress() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", script("sleep 3"));
    let on_terminal = "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
    let mut python = Command::new("python3");
    python
        .args(["-c", on_terminal, crate::support::BINARY, "run", "episode.toml", "--warp", "off"])
        .env("TERM", "xterm");
    let shown = python.current_dir(scratch.path("")).env_remove("LOCKSTEP_SERVER").output().unwrap();
    let text = String::from_utf8_lossy(&shown.stdout);
    assert!(shown.status.success() && text.contains("0/1 episode at "), "{text}");
}

#[test]
fn the_doctor_finds_this_machine_fit() {
    let findings = Scratch::new().lockstep(&["doctor", "--json"]).json_lines();
    assert!(findings.iter().any(|finding| finding["check"] == "a trial episode" && finding["ok"] == true));
}

#[test]
fn a_caller_that_ignores_its_children_gets_a_verdict() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", script("true"));
    let mut run = std::process::Command::new("env");
    run.args(["-u", "LOCKSTEP_SERVER", "--ignore-signal=CHLD", crate::support::BINARY, "run", "episode.toml"]);
    assert!(run.current_dir(scratch.path("")).output().unwrap().status.success());
}

#[test]
fn branches_are_incomplete_when_the_episode_ended_before_its_fork() {
    let scratch = Scratch::new();
    for (seconds, exit) in [(1, 1), (3, 0)] {
        let episode = format!("fork_at = '2s'\n{}\n[[branch]]\nname = 'late'", script(&format!("sleep {seconds}")));
        assert_eq!(scratch.run(&episode, &[]).exits(exit).stdout.contains("came before the fork"), exit == 1);
    }
}
