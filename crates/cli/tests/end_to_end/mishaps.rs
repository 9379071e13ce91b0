//! What becomes of a command's work when it is killed, cannot print, lacks room, or finds its files altered.

use crate::support::{
    BINARY, Farm, Finished, Running, Scratch, eventually,
    members::{member, verdict_member},
    nodes::napper,
};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use std::{
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::Path,
    process::Stdio,
};

#[test]
fn a_hold_that_is_killed_leaves_nothing_of_its_command() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let script = "trap '' QUIT; setsid sleep 200 & echo $PPID $$ $!; wait";
    for whom in ["starter", "group", "keeper"] {
        let signals = ["--default-signal=QUIT", "--block-signal=TERM"];
        let words = [&signals[..], &["prlimit", "--core=0", BINARY, "hold", &id, "--", "sh", "-c", script]].concat();
        let mut hold = farm.other_command("env", &words);
        let mut hold = Running(hold.process_group(0).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(hold.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let pids = Vec::from_iter(line.split(' '));
        match whom {
            "starter" => hold.signal(Signal::KILL),
            "group" => kill_process_group(Pid::from_child(&hold.0), Signal::QUIT).unwrap(),
            _ => kill_process(Pid::from_raw(pids[0].parse().unwrap()).unwrap(), Signal::KILL).unwrap(),
        }
        assert!(!hold.0.wait().unwrap().success());
        eventually(whom, || pids[1..].iter().all(|pid| !Path::new("/proc").join(pid).exists()).then_some(()));
    }
}

#[test]
fn a_signal_that_ends_a_hold_and_its_command_together_leaves_no_child() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let script = "echo $PPID; setsid sh -c 'echo $PPID $$; exec sleep 200' & wait";
    for signal in [Signal::INT, Signal::QUIT, Signal::USR1, Signal::ALARM, Signal::KILL, Signal::PROF] {
        let words = ["--default-signal", "prlimit", "--core=0", BINARY, "hold", &id, "--", "sh", "-c", script];
        let mut hold = farm.other_command("env", &words);
        let mut hold = Running(hold.process_group(0).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(hold.0.stdout.take().unwrap()).lines().take(2).map(Result::unwrap);
        let line = Vec::from_iter(line).join(" ");
        let [keeper, command, child] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let stat = |pid| Process::new(pid).and_then(|process| process.stat());
        let guard = stat(keeper.parse().unwrap()).unwrap().ppid;
        eventually("the guard has left the group", || (stat(guard).unwrap().pgrp == guard).then_some(()));
        // With the starter suspended, nothing but the signal itself tells the keeper.
        hold.signal(Signal::STOP);
        eventually("the starter is suspended", || (stat(hold.0.id() as i32).unwrap().state == 'T').then_some(()));
        kill_process_group(Pid::from_child(&hold.0), signal).unwrap();
        eventually("the guard has ended", || (!stat(guard).is_ok_and(|stat| stat.state != 'Z')).then_some(()));
        let is_left = [command, child].map(|pid| Path::new("/proc").join(pid).exists());
        hold.signal(Signal::CONT);
        assert_eq!(is_left, [false; 2], "{signal:?}");
        assert!(!hold.0.wait().unwrap().success());
    }
}

#[test]
fn a_hold_ends_though_its_guard_was_suspended_outside_its_group() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let script = "kill -STOP $(cut -d ' ' -f 4 /proc/$PPID/stat); exit 7";
    let mut hold = Running(farm.other_command(BINARY, &["hold", &id, "--", "sh", "-c", script]).spawn().unwrap());
    assert_eq!(eventually("it ends", || hold.0.try_wait().unwrap()).code(), Some(7));
}

#[test]
fn a_hold_can_be_started_through_the_dynamic_loader() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let words = [BINARY, "hold", &id, "--", "sh", "-c", "exit $#", "sh", "", "a b", "c", "d", ""];
    assert_eq!(farm.other_command("/lib64/ld-linux-x86-64.so.2", &words).status().unwrap().code(), Some(5));
}

#[test]
fn a_resume_that_another_caller_pauses_short_of_its_time_fails() {
    let farm = Farm::up(1);
    let id = farm.start(&format!("warp = 'off'\n{}", member("m", &["sleep", "9999"])), &["--until", "1ms"]);
    std::thread::scope(|scope| {
        let resume = scope.spawn(|| farm.lockstep(&["resume", &id, "--until", "500s"]));
        eventually("it runs", || (farm.status(&id)["state"] == "running").then_some(()));
        farm.lockstep(&["pause", &id]).ok();
        assert!(resume.join().unwrap().exits(3).stderr.contains("another request paused the cluster"));
    });
}

#[test]
fn a_run_that_cannot_print_still_saves_what_was_running() {
    let farm = Farm::up(1);
    let waiting = |name: &str| {
        let script = "echo the clue; until [ -e /go ]; do sleep 0.05; done";
        format!("name = '{name}'\nwarp = 'off'\n{}", verdict_member("m", &["sh", "-c", script]))
    };
    farm.write("a.toml", waiting("a")).write("b.toml", waiting("b"));
    // A full disk stands for a terminal that has hung up, whose signal is yet to come.
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let (_, unread) = std::io::pipe().unwrap();
    for (output, code) in [(Stdio::from(unread), 141), (full.into(), 130)] {
        farm.shell("rm -rf out");
        let mut run = Running(farm.command(&["run", "a.toml", "b.toml", "-j", "2"]).stdout(output).spawn().unwrap());
        let [a, _] = ["a", "b"].map(|name| {
            eventually("it has printed", || {
                let clusters = farm.lockstep(&["status", "--json"]).json_lines();
                let id = clusters.iter().find(|it| it["name"] == name && it["state"] == "running")?["id"].as_str()?;
                farm.lockstep(&["logs", id]).stdout.contains("the clue").then(|| id.to_owned())
            })
        });
        // The verdict may cut the command short.
        farm.lockstep(&["exec", &a, "m", "--", "touch", "/go"]);
        if code == 130 {
            eventually("one is saved", || farm.path("out/a/report.json").exists().then_some(()));
            run.signal(Signal::INT);
        }
        assert_eq!(run.0.wait().unwrap().code(), Some(code));
        assert_eq!(farm.stdout("b", "m"), "the clue\n");
    }
}

#[test]
fn a_run_says_at_once_which_limit_is_too_low() {
    let scratch = Scratch::new();
    scratch.write("e.toml", napper("e", 0.0, 0));
    let run = |limit: &str| {
        Finished::of(scratch.other_command("prlimit", &[limit, "timeout", "50", BINARY, "run", "e.toml"]))
    };
    let least = lockstep_sandbox::LEAST_OPEN_FILES;
    assert!(run(&format!("--nofile={}", least - 1)).exits(3).stderr.contains("limit on open files"));
    assert!(run("--fsize=100000000").exits(3).stderr.contains("limit on a file's size"));
    run(&format!("--nofile={least}")).ok();
}

#[test]
fn a_replay_takes_an_intact_upload_from_beside_its_folder() {
    let scratch = Scratch::new();
    let episode = verdict_member("m", &["grep", "-q", "given", "/data"]) + "files = { '/data' = 'data' }";
    scratch.write("data", "given").run(&episode, &["--repeat", "3"]).ok();
    scratch.shell("rm -rf data .cache; for tar in out/episode-[01]/uploads/*; do echo edited > $tar; done");
    scratch.lockstep(&["replay", "out/episode-0"]).ok();
    scratch.shell("rm -rf .cache out/episode-2");
    assert!(scratch.lockstep(&["replay", "out/episode-0"]).exits(2).stderr.contains("has changed since the run"));
}

#[test]
fn a_crash_of_a_member_that_is_still_crashed_says_that_it_did_nothing() {
    let actions = ["crash", "crash", "relaunch", "crash", "restart", "crash"];
    let faults = (1..).zip(actions).map(|(at, action)| format!("[[fault]]\nat = '{at}s'\n{action} = 's'\n"));
    let members = verdict_member("m", &["sleep", "9"]) + &member("s", &["sleep", "99"]);
    let scratch = Scratch::new();
    scratch.run(&(members + &String::from_iter(faults)), &[]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
    let notices = scratch.report("episode")["notices"].clone();
    assert_eq!(
        Vec::from_iter(notices.as_array().unwrap().iter().map(|it| it["at_ns"].as_u64())),
        [Some(2_000_000_000)]
    );
}

#[test]
fn faults_may_be_cut_at_the_end_of_a_c_librarys_buffer() {
    let driver = r#"import ctypes
libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p
def put(text):
    file = ctypes.c_void_p(libc.fopen(b'/run/lockstep/fault', b'w'))
    assert libc.fputs(text.encode(), file) >= 0 and libc.fclose(file) == 0
put('link = {' + ' ' * 9000 + 'from = "m", to = "s", latency = "1ms" }\n')
put('partition = [["m"],' + ' ' * 4065 + '["s"]], one_way = true\n')
put(('heal = true' + ' ' * 1011 + '\n') * 5)"#;
    let members = verdict_member("m", &["python3", "-c", driver]) + &member("s", &["sleep", "99"]);
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{members}"), &[]).ok();
    let faults = scratch.report("episode")["faults"].clone();
    assert!(faults.as_array().unwrap().len() == 7 && faults[1].to_string().contains("one_way"), "{faults}");
}

#[test]
fn a_fault_whose_line_never_ends_is_missed() {
    let scratch = Scratch::new();
    let begin = "import os, time\nfile = os.open('/run/lockstep/fault', os.O_WRONLY)\n\
                 os.write(file, b'heal = true'.rjust(1024))";
    for (then, is_missed) in [("", true), ("os.close(file)", false), ("os.write(file, b'\\n')", false)] {
        let driver = member("driver", &["python3", "-c", &format!("{begin}\n{then}\ntime.sleep(99)")]);
        let episode = format!("guest_faults = true\n{driver}{}", verdict_member("m", &["sleep", "50"]));
        scratch.run(&episode, &[]).exits(is_missed.into());
        assert_eq!(scratch.report("episode")["outcome"], if is_missed { "incomplete" } else { "pass" }, "{then}");
    }
}

#[test]
fn no_fault_at_the_end_of_a_long_write_is_lost_or_taken_for_another() {
    let driver = r#"import errno, os, threading
def begin(last, size):
    file = os.open('/run/lockstep/fault', os.O_WRONLY)
    assert os.write(file, b'\n' * (size - len(last)) + last) == size
    return file
cut = b'partition = [["m"], ["s"]], port = '
file = begin(cut + b'23', 4096)
os.close(begin(cut + b'1', 1024))
other = threading.Thread(target=os.write, args=(file, b'79\n'))
other.start(); other.join()
os.close(begin(cut + b'3,', 1500))
for wrong in b'kill = "s', b'heal = true\nkill s', b'partition = [["m"], ["s"]':
    try:
        os.close(begin(wrong, 1500))
        exit(wrong)
    except OSError as error:
        assert error.errno == errno.EINVAL
if os.fork() == 0:
    begin(cut + b'44', 4096)
    os._exit(0)
os.wait()"#;
    let members = verdict_member("m", &["python3", "-c", driver]) + &member("s", &["sleep", "99"]);
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{members}"), &[]).exits(1);
    let report = scratch.report("episode");
    assert_eq!(report["outcome"], "incomplete", "{report}");
    assert_eq!(report["exit_codes"]["m"], 0, "{report}");
    assert!(report["reason"].to_string().contains("its line never ended"));
    let faults = Vec::from_iter(report["faults"].as_array().unwrap().iter().map(|fault| fault.to_string()));
    assert_eq!(faults.len(), 4, "{faults:?}");
    for (fault, wanted) in faults.iter().zip(["port = 1", "port = 2379", "port = 3", "heal"]) {
        assert!(fault.contains(wanted), "{faults:?}");
    }
    let notices = &scratch.record("episode").members[0].notices;
    let wanted = "refused: partition = [[\"m\"], [\"s\"]], port = 44";
    assert!(notices.iter().any(|notice| notice.text.contains(wanted)), "{notices:?}");
}
