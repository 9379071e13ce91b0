//! A fault that the report lists was really in force, and was the one that was asked for.

use crate::support::{Farm, Scratch, members::*};

/// Prints the milliseconds that it takes to be refused by `server` on each port, or else 0, at each of these seconds.
fn prober(ports: &str, seconds: &str) -> String {
    let probe = format!(
        "import socket, time
def probe(port):
    began = time.time()
    try: socket.create_connection(('server', port), 0.9)
    except ConnectionRefusedError: return 1 + int((time.time() - began) * 1000)
    except TimeoutError: return 0
for at in [{seconds}]:
    time.sleep(max(0, at - time.monotonic()))
    print('probed', *map(probe, [{ports}]))"
    );
    member("server", &["sleep", "1d"]) + &verdict_member("client", &["python3", "-c", &probe])
}

fn listed(scratch: &Scratch, list: &str, key: &str) -> Vec<String> {
    let report = scratch.report("episode");
    report[list].as_array().unwrap().iter().map(|item| item[key].as_str().unwrap().to_owned()).collect()
}

#[test]
fn partitions_add_up_until_they_are_healed() {
    let cut = |port: u16, more: &str| format!("partition = [['server'], ['client']]\nport = {port}\n{more}");
    let (one, two, add, remove) = (cut(1, ""), cut(2, ""), cut(3, "add = true"), cut(3, "remove = true"));
    let planned = faults(&[(5, &one), (5, &two), (5, &add), (15, &remove), (25, "heal = true")]);
    on_one_host_and_on(2, &(prober("1, 2, 3", "10, 20, 30") + &planned), |run| {
        let open = run.rows("episode", "client", "probed").concat().into_iter().map(|took| took.min(1));
        assert_eq!(Vec::from_iter(open), [0, 0, 0, 0, 0, 1, 1, 1, 1]);
        assert_eq!(listed(run, "notices", "text"), [""; 0]);
    });
}

#[test]
fn a_partition_replaces_the_others_if_it_says_so_or_an_earlier_version_spelled_it_out() {
    for (heading, key) in [("", "replace = true"), ("# Spelled out by Lockstep.\n", "")] {
        let cut = |port: u16| format!("partition = [['server'], ['client']]\nport = {port}\n{key}");
        let planned = faults(&[(5, &cut(1)), (15, &cut(2)), (25, &cut(1))]);
        on_one_host_and_on(2, &format!("{heading}{}{planned}", prober("1, 2", "10, 20, 30")), |run| {
            let open = run.rows("episode", "client", "probed").concat().into_iter().map(|took| took.min(1));
            assert_eq!(Vec::from_iter(open), [0, 1, 1, 0, 0, 1]);
        });
    }
}

#[test]
fn the_undoing_of_a_drawn_stop_leaves_a_guests_stop() {
    let ticks = "while :; do echo at $(date +%s); sleep 1; done";
    let stops = [("kill", "restart"), ("crash", "relaunch"), ("freeze", "thaw")];
    // The random stop lasts from 5 s to 15 s.
    for ((stop, start), asked_s) in stops.into_iter().flat_map(|pair| [(pair, 2), (pair, 8)]) {
        let ask = |key| format!("echo '{key} = \"server\"' > /run/lockstep/fault");
        let driver = format!("sleep {asked_s}; {}; sleep {}; {}; sleep 5", ask(stop), 30 - asked_s, ask(start));
        let episode = "guest_faults = true\ndate = '1970-01-01T00:00:00Z'\nfork_at = '1s'\nspread = 2\n".to_owned()
            + &member("server", &["sh", "-c", ticks])
            + &verdict_member("driver", &["sh", "-c", &driver])
            + &format!("[[sweep]]\ncount = 2\nactions = ['{stop}']\ngap = ['4s', '4s']\nlasting = ['10s', '10s']");
        let scratch = Scratch::new();
        // A random stop that always finds the member stopped has tested nothing.
        scratch.run(&episode, &["--hosts", "2"]).exits((asked_s < 5).into());
        let seconds = scratch.rows("episode.sweep-0", "server", "at").concat();
        assert!(seconds.iter().all(|at| !(6..29).contains(at)) && seconds.last() > Some(&30), "{stop}: {seconds:?}");
        scratch.lockstep(&["replay", "out/episode.sweep-0"]).exits((asked_s < 5).into());
    }
}

#[test]
fn a_sweep_is_no_pass_if_one_of_its_ports_carried_nothing() {
    for (ports, code) in [("80", 0), ("80, 81", 1)] {
        let sweep = format!(
            "[[sweep]]\ncount = 8\nmembers = ['server', 'client']\nactions = ['port']\nports = [{ports}]\n\
             gap = ['1s', '2s']\nlasting = ['10s', '11s']\n"
        );
        let episode = format!("fork_at = '1s'\nspread = 2\n{}{sweep}", prober("80", "5, 20"));
        let ran = Scratch::new().run(&episode, &["--hosts", "2"]).exits(code);
        assert_eq!(ran.stderr.contains("no random `port 81` acted"), code == 1, "{}", ran.stderr);
    }
}

#[test]
fn a_batch_names_its_sweeps_that_are_no_pass() {
    let farm = Farm::up(1);
    for (name, process) in [("right", "sleep"), ("wrong", "slep")] {
        farm.write(
            &format!("{name}.toml"),
            signal_sweep("", &format!("actions = ['signal']\nprocesses = ['{process}']\nmembers = ['server']")),
        );
    }
    farm.lockstep(&["run", "right.toml", "wrong.toml", "--batch", "b", "--brief"]).exits(1);
    let batch = crate::support::eventually("the batch ends", || {
        farm.lockstep(&["batches", "--json"]).json_lines().into_iter().find(|batch| batch["state"] == "finished")
    });
    assert_eq!((&batch["passed"], batch["untested"].as_array().map(Vec::len)), (&16.into(), Some(1)));
    assert_eq!(batch["untried"], 16);
    assert!(farm.lockstep(&["batches"]).ok().contains("wrong.sweep is no pass: no random `signal slep`"));
}

#[test]
fn a_drawn_fault_adds_to_what_the_file_or_a_guest_has_set_and_leaves_that() {
    let slow = "link = { from = 'server', to = 'client', latency = '200ms' }";
    let by_guest = format!(
        "guest_faults = true\n{}",
        member("asker", &["sh", "-c", &format!("echo \"{slow}\" > /run/lockstep/fault")])
    );
    let sweep = "[[sweep]]\ncount = 6\nmembers = ['server', 'client']\nactions = ['jitter', 'duplicate']\n\
                 delay = '10ms'\ngap = ['1s', '2s']\nlasting = ['20s', '21s']\n";
    for standing in [faults(&[(0, slow)]), by_guest] {
        let scratch = Scratch::new();
        scratch.run(&format!("fork_at = '5s'\n{standing}{}{sweep}", prober("1", "15, 40")), &[]).ok();
        for nth in 0..6 {
            let took_ms = scratch.rows(&format!("episode.sweep-{nth}"), "client", "probed").concat();
            assert!(took_ms.len() == 2 && took_ms.iter().all(|took| *took > 200), "{took_ms:?}");
        }
    }
}

#[test]
fn a_fault_that_another_ends_by_the_way_gets_a_notice() {
    let planned = faults(&[
        (1, "link = { from = 'a', to = 'judge', latency = '5ms' }"),
        (2, "link = { from = 'a', to = 'judge', latency = '9ms' }"),
        (3, "link = { from = 'a', to = 'judge', loss = 0.5 }"),
        (4, "link = { from = 'a', to = 'judge' }"),
        (5, "freeze = 'a'"),
        (6, "restart = 'a'"),
        (7, "disk = { member = 'a', full = true }\noptional = true"),
        (7, "disk = { member = 'a' }"),
        (10, "heal = true"),
    ]);
    let ask = "sleep 8; echo 'partition = [[\"a\"], [\"judge\"]]' > /run/lockstep/fault; sleep 5";
    let members = member("a", &["sleep", "1d"]) + &verdict_member("judge", &["sh", "-c", ask]);
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{members}{planned}"), &[]).ok();
    let notices = listed(&scratch, "notices", "text");
    let wanted = ["latency = \"9ms\"", "ended `freeze", "ended it at once", "ended `partition"];
    assert!(notices.len() == 4 && notices.iter().zip(wanted).all(|(text, part)| text.contains(part)), "{notices:?}");
}

fn signal_sweep(settings: &str, sweep: &str) -> String {
    let members = member("server", &["sh", "-c", "while :; do sleep 1000; done"])
        + &member("other", &["tail", "-f", "/dev/null"]);
    format!("fork_at = '1s'\n{settings}\n{members}{}[[sweep]]\ncount = 16\n{sweep}\n", judge(60))
}

#[test]
fn a_sweep_is_no_pass_if_a_kind_or_a_process_never_acted() {
    for (settings, sweep, idle) in [
        ("", "actions = ['signal']\nprocesses = ['sleep']\nmembers = ['server']", None),
        ("", "actions = ['signal']\nprocesses = ['sleep']", Some("ever acted on `other`")),
        ("", "actions = ['signal', 'freeze']\nprocesses = ['sleep', 'slep']", Some("`signal slep` acted")),
        ("computing = 'free'", "actions = ['throttle', 'kill']", Some("`throttle` acted")),
        ("", "actions = ['signal']\nprocesses = ['sleep']\ngap = ['70s', '80s']", Some("`signal sleep` acted")),
    ] {
        let ran = Scratch::new().run(&signal_sweep(settings, sweep), &[]).exits(idle.is_some().into());
        assert!(idle.is_none_or(|idle| ran.stderr.contains(idle)), "{}", ran.stderr);
    }
}

#[test]
fn a_flush_ends_with_its_stall_and_is_durable() {
    let flush =
        "[ -e table ] && exec cat table; sleep 2; echo row > table; sync table .; cut -d. -f1 /proc/uptime; sleep 1h";
    let planned = faults(&[
        (1, "disk = { member = 'db', flush = '1h' }"),
        (3, "disk = { member = 'db' }"),
        (4, "restart = 'db'\nlose_unsynced = true"),
    ]);
    let episode = verdict_member("db", &["sh", "-c", flush]) + &member("other", &["sleep", "1d"]) + &planned;
    on_one_host_and_on(2, &episode, |run| assert_eq!(run.stdout("episode", "db"), "3\nrow\n"));
}

#[test]
fn a_line_acts_only_once_it_has_ended_or_its_file_is_closed() {
    let (cut, whole) = ("'partition = [[\"m\"], [\"s\"]], port = 23'", "partition = [[\"m\"], [\"s\"]], port = 2379");
    for (script, acted) in [
        (format!("exec 3> $F; printf {cut} >&3; printf '79\\n' >&3"), Some(whole)),
        (format!("{{ env printf {cut}; env printf 79; }} > $F"), Some(whole)),
        (format!("printf {cut}79 > $F"), Some(whole)),
        (format!("exec 3> $F; printf {cut} >&3"), None),
        (format!("sh -c 'printf \"$0\"; kill -9 $$' {cut} > $F"), None),
        (format!("exec 3> $F; (printf {cut} >&3; exit 1); exec 3>&-"), None),
        ("printf 'kill = \"nobody\"' > $F".to_owned(), None),
    ] {
        let driver = verdict_member(
            "m",
            &[
                "sh",
                "-c",
                &format!("F=/run/lockstep/fault; {script}; timeout 1 bash -c ': < /dev/tcp/s/2379'; sleep 1"),
            ],
        );
        let scratch = Scratch::new();
        scratch
            .run(&format!("guest_faults = true\n{driver}{}", member("s", &["sleep", "99"])), &[])
            .exits(acted.is_none().into());
        assert_eq!(listed(&scratch, "faults", "action"), Vec::from_iter(acted), "{script}");
        assert_eq!(scratch.report("episode")["outcome"], if acted.is_some() { "pass" } else { "incomplete" });
    }
}

#[test]
fn the_drivers_library_asks_once_for_a_fault_that_is_refused() {
    let ask = "import lockstep_guest\ntry: lockstep_guest.fault(kill='nobody')\nexcept ValueError: pass";
    let driver = verdict_member("m", &["python3", "-c", ask]) + "env = { PYTHONPATH = '/run/lockstep' }\n";
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{driver}"), &[]).ok();
    assert_eq!(listed(&scratch, "notices", "text").len(), 1);
}

#[test]
fn a_line_that_was_cut_before_a_pipe_is_not_obeyed() {
    let (half, whole) = ("sh -c 'printf \"$0\"; kill -9 $$' \"$L\"", "printf \"$L\"");
    for (script, acts) in [
        (format!("{half} | cat > $F"), false),
        (format!("{half} | tr x y | cat | tee $F"), false),
        (format!("{half} | grep kill > $F"), false),
        (format!("{whole} | cat | grep kill > $F"), true),
        (format!("{whole} | cat > $F"), true),
        ("(echo \"$L\"; exit 1) | cat > $F".to_owned(), true),
        (format!("other=$({half}); {whole} > $F"), true),
    ] {
        let script = format!("F=/run/lockstep/fault L='kill = \"s\"'; sleep 1; {script}; sleep 1");
        let (scratch, members) =
            (Scratch::new(), verdict_member("m", &["sh", "-c", &script]) + &member("s", &["sleep", "99"]));
        scratch.run(&format!("guest_faults = true\n{members}"), &[]);
        assert_eq!(scratch.report("episode")["outcome"], if acts { "pass" } else { "incomplete" }, "{script}");
        assert_eq!(listed(&scratch, "faults", "action").len(), usize::from(acts), "{script}");
    }
}

#[test]
fn a_cut_line_is_followed_through_filters_and_sockets_to_any_member() {
    let relay = r#"import socket, subprocess, sys
if sys.argv[1] == 'pair':
    ours, theirs = socket.socketpair()
    subprocess.Popen('cat', stdout=theirs); theirs.close()
else:
    ours, _ = socket.create_server(('', 99)).accept()
text = ours.makefile().read()
with open('/run/lockstep/fault', 'w') as file: file.write(sys.argv[2] if sys.argv[2:] else text)"#;
    let (half, whole) = ("sh -c 'printf \"$0\"; kill -9 $$' \"$L\"", "printf \"$L\"");
    let scratch = Scratch::new();
    for (script, own, acts) in [
        (format!("{half} | grep kill | tee $F"), "", false),
        (format!("L=\"do: $L\"; {half} | cut -d: -f2 | cat > $F"), "", false),
        (format!("{half} | python3 -c \"$0\" pair"), "", false),
        (format!("{half} > /dev/tcp/relay/99"), "", false),
        (format!("{half} | grep kill > /dev/tcp/relay/99"), "", false),
        (format!("{whole} > /dev/tcp/relay/99"), "", true),
        (format!("L='said \"no\"'; {half} > /dev/tcp/relay/99"), "'kill = \"s\"'", true),
    ] {
        let script = format!("F=/run/lockstep/fault L='kill = \"s\"'; sleep 1; {script}; sleep 1");
        let members = verdict_member("m", &["bash", "-c", &script, relay])
            + &member("s", &["sleep", "99"])
            + &member("relay", &["sh", "-c", &format!("python3 -c \"$0\" port {own}"), relay]);
        scratch.run(&format!("guest_faults = true\ncomputing = 'free'\n{members}"), &[]);
        assert_eq!(scratch.report("episode")["outcome"], if acts { "pass" } else { "incomplete" }, "{script}");
        assert_eq!(listed(&scratch, "faults", "action").len(), usize::from(acts), "{script}");
    }
}

#[test]
fn a_fault_that_is_held_up_or_unseen_until_the_verdict_is_owed() {
    let (stall, freeze, kill) = ("disk = {member = 's', stall = true}", "freeze = 's'", "kill = 's'");
    let (relaunch, signal) = ("relaunch = 's'", "signal = {member = 's', process = 'sh', signal = 'WINCH'}");
    let (ahead, behind) = ("clock = {member = 's', ahead = '1h'}", "clock = {member = 's', behind = '1h'}");
    let link = |latency| format!("link = {{from = 's', to = 'v', latency = '{latency}ms'}}");
    let members = member("s", &["sh", "-c", "while sleep 1; do echo > /a; sync /a; done"])
        + "zone = 'a'\n"
        + &verdict_member("v", &["sleep", "20"])
        + "zone = 'b'\n";
    let scratch = Scratch::new();
    for (faults, words) in [
        (&[stall, relaunch][..], "had not started the command again"),
        (&[stall, relaunch, "disk = {member = 's'}"], ""),
        (&[freeze, relaunch], "had not started the command again"),
        (&[freeze, signal], "never delivered"),
        (&[freeze, signal, relaunch, "thaw = 's'"], ""),
        (&[kill, ahead], "a member was down"),
        (&[kill, ahead, behind, "restart = 's'"], "took back a step"),
        (&[kill, ahead, "restart = 's'", behind, kill], ""),
        (&[&link(5)], "its zones' latency"),
        (&[&link(90), &link(5)], ""),
    ] {
        let faults = String::from_iter((1..).zip(faults).map(|(nth, it)| format!("{{at = '{}s', {it}}},", 3 * nth)));
        let keys = "computing = 'free'\nlatency = '20ms'\nzones = {a = {b = '40ms'}}";
        scratch.run(&format!("{keys}\nfault = [{faults}]\n{members}"), &[]).exits((!words.is_empty()).into());
        assert!(scratch.report("episode")["reason"].to_string().contains(words), "{faults}");
    }
}

#[test]
fn a_write_back_meets_the_fault_of_its_own_time_and_an_overwrite_meets_no_full_disk() {
    let scratch = Scratch::new();
    for (then, faults, outcome) in [
        ("true", &[(5, ", fail = 1.0")][..], "pass"),
        ("true", &[(5, ", stall = true"), (60, "")], "pass"),
        ("sync /etc", &[(5, ", flush = '1ms'"), (10, ""), (90, ", fail = 1.0")], "incomplete"),
        ("echo b 1<> /a", &[(5, ", full = true")], "incomplete"),
    ] {
        let each = |(at_s, keys): &(u8, &str)| format!("{{at = '{at_s}s', disk = {{member = 's'{keys}}}}},");
        let (faults, script) =
            (String::from_iter(faults.iter().map(each)), format!("echo a > /a; sleep 6; {then}; sleep 1d"));
        let members = member("s", &["sh", "-c", &script]) + &verdict_member("v", &["sleep", "99"]);
        scratch.run(&format!("computing = 'free'\nfault = [{faults}]\n{members}"), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{faults}");
    }
}

#[test]
fn a_member_that_is_frozen_from_its_start_has_not_started() {
    let (scratch, members) = (Scratch::new(), member("s", &["false"]) + &verdict_member("v", &["sleep", "9"]));
    scratch.run(&format!("fault = [{{at = '0s', freeze = 's'}}]\n{members}"), &[]).exits(1);
    assert!(scratch.report("episode")["reason"].to_string().contains("before s had started"));
}

#[test]
fn the_last_brace_of_a_crashed_servers_reply_cuts_no_fault_line() {
    let driver = r#"import socket, subprocess
ours, theirs = socket.socketpair()
subprocess.Popen(['sh', '-c', r'printf "{\n}"; exit 1'], stdout=theirs); theirs.close()
ours.makefile().read()
with open('/run/lockstep/fault', 'w') as file: print('clock = {member = "m", ahead = "1s"}', file=file)"#;
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{}", verdict_member("m", &["python3", "-c", driver])), &[]).ok();
    assert_eq!(listed(&scratch, "faults", "action").len(), 1);
}

#[test]
fn a_member_that_is_frozen_in_its_skew_has_not_started_until_it_is_let_go() {
    // The third member's skew is at least 2 µs.
    let members = verdict_member("v", &["sleep", "9"]) + &member("t", &["true"]) + &member("s", &["sleep", "99"]);
    for (then, code) in [("", 1), ("{at = '1s', thaw = 's'}", 0), ("{at = '1s', restart = 's'}", 0)] {
        let scratch = Scratch::new();
        let episode = format!("computing = 'free'\nfault = [{{at = '1us', freeze = 's'}}, {then}]\n{members}");
        scratch.run(&episode, &[]).exits(code);
        assert_eq!(scratch.report("episode")["reason"].to_string().contains("before s had started"), code == 1);
    }
}

#[test]
fn a_started_cluster_too_owes_the_start_of_a_member_that_is_frozen_in_its_skew() {
    let members = verdict_member("v", &["sleep", "9"]) + &member("t", &["true"]) + &member("s", &["sleep", "99"]);
    let farm = Farm::up(1);
    let id = farm.start(&format!("computing = 'free'\nfault = [{{at = '1us', freeze = 's'}}]\n{members}"), &[]);
    assert!(farm.lockstep(&["wait", &id]).exits(1).stdout.contains("before s had started"));
}
