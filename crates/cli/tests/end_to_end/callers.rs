//! Outside clients: holds, `exec` and `forward`.

use crate::support::{Farm, Running, Scratch, eventually, members::*};
use rustix::process::Signal;
use std::{
    io::{BufRead, BufReader, Read, Write},
    process::{Command, Stdio},
};

/// Members that warp flat out, and for longer than any test.
fn tickers(count: usize) -> String {
    let tick = "import random, time\nwhile True: time.sleep(random.random())";
    format!("limit = '3650d'\n{}count = {count}\n", member("node", &["python3", "-c", tick]))
}

fn warps(farm: &Farm, id: &str) -> u64 {
    farm.status(id)["warps"].as_u64().unwrap()
}

fn await_more_warps(farm: &Farm, id: &str) {
    let before = warps(farm, id);
    eventually("it warps", || (warps(farm, id) > before).then_some(()));
}

/// Starts a command, and gives the first line that it prints.
fn first_line(mut command: Command) -> (Running, String) {
    let mut running = Running(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut line = String::new();
    BufReader::new(running.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (running, line.trim().to_owned())
}

#[test]
fn no_warp_falls_inside_a_hold() {
    for hosts in [1, 3] {
        let farm = Farm::up(hosts);
        let id = farm.start(&(tickers(3) + &judge(300_000_000)), &["--spread", &hosts.to_string()]);
        await_more_warps(&farm, &id);
        let hold = |nth: u64| {
            let held =
                farm.lockstep(&["hold", &id, "--json", "--", "sleep", &format!("0.0{:02}", nth * 7 % 23)]).json();
            held["from_ns"].as_u64().unwrap()..held["to_ns"].as_u64().unwrap()
        };
        let holds: Vec<_> = std::thread::scope(|scope| {
            let callers = [0, 100].map(|first| scope.spawn(move || (first..first + 12).map(hold).collect::<Vec<_>>()));
            callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
        });
        await_more_warps(&farm, &id);
        farm.lockstep(&["pause", &id]).ok();
        let log = farm.lockstep(&["warps", &id]).json_lines();
        let spans: Vec<_> =
            log.iter().map(|warp| ["from_ns", "to_ns"].map(|end| warp[end].as_u64().unwrap())).collect();
        assert!(holds.iter().all(|hold| spans[0][1] <= hold.start && hold.end <= spans[spans.len() - 1][0]));
        for [from_ns, to_ns] in spans {
            assert!(holds.iter().all(|hold| to_ns <= hold.start || from_ns >= hold.end), "{from_ns}..{to_ns}");
        }
        farm.lockstep(&["fault", &id, "kill", "judge"]).ok();
        farm.lockstep(&["resume", &id]).ok();
        let report = farm.lockstep(&["wait", &id, "--json"]).exits(1).stdout;
        assert!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["declined"]["hold"].as_u64() > Some(0));
    }
}

#[test]
fn a_holds_readings_cover_what_its_caller_saw_even_if_the_first_host_is_idle() {
    let farm = Farm::up(2);
    let ticker = member("ticker", &["perl", "-e", "select undef, undef, undef, 0.05 while 1"]);
    let episode = format!("limit = '3650d'\n{}{ticker}", member("idle", &["sleep", "infinity"]));
    let id = farm.start(&episode, &["--spread", "2"]);
    let call = |method: &str, path: &str| -> serde_json::Value {
        let script = r#"curl -sf -X $0 $2 -H "Authorization: Bearer $LOCKSTEP_TOKEN" $LOCKSTEP_SERVER/v1/clusters/$1"#;
        let body = if method == "POST" { r#"--json {"lease_ms":60000}"# } else { "" };
        let mut curl = farm.other_command("sh", &["-c", script, method, &format!("{id}/{path}"), body]);
        serde_json::from_slice(&curl.output().unwrap().stdout).unwrap()
    };
    let clock_ns = |reply: serde_json::Value| reply["clock_ns"].as_u64().unwrap();
    // Unlike a status, a record does not stop the cluster, which would bring every host up to date.
    let passes = |ns: u64| eventually("time passes", || Some(clock_ns(call("GET", "record"))).filter(|it| *it > ns));
    passes(10_000_000_000);
    let first = call("POST", "holds");
    let seen_ns = passes(clock_ns(first.clone()) + 200_000_000);
    assert!(clock_ns(call("POST", "holds")) >= seen_ns);
    assert!(clock_ns(call("DELETE", &format!("holds/{}", first["id"].to_string().trim_matches('"')))) >= seen_ns);
}

#[test]
fn a_stalled_caller_loses_its_hold_and_is_told() {
    let farm = Farm::up(1);
    let id = farm.start(&tickers(1), &[]);
    let (mut caller, _) = first_line(farm.command(&["hold", &id, "--", "sh", "-c", "echo held; exec cat"]));
    let _input = caller.0.stdin.take();
    caller.signal(Signal::STOP);
    await_more_warps(&farm, &id);
    caller.signal(Signal::CONT);
    assert_eq!(caller.0.wait().unwrap().code(), Some(3));
}

#[test]
fn exec_passes_on_input_output_and_the_exit_code_and_holds_throughout() {
    let farm = Farm::up(2);
    let id = farm.start(&tickers(2), &["--spread", "2"]);
    let script = "hostname; cat; echo complaint >&2; exit 42";
    let mut command = farm.command(&["exec", &id, "node1", "--", "sh", "-c", script]);
    command.stderr(Stdio::piped());
    let (mut caller, name) = first_line(command);
    assert_eq!(name, "node1");
    let before = warps(&farm, &id);

    // Many windows' worth each way.
    let sent: Vec<u8> = (0..3_000_000u32).map(|nth| (nth % 251) as u8).collect();
    let (mut input, mut output) = (caller.0.stdin.take().unwrap(), caller.0.stdout.take().unwrap());
    let mut echoed = vec![0; sent.len()];
    std::thread::scope(|scope| {
        scope.spawn(|| input.write_all(&sent).unwrap());
        output.read_exact(&mut echoed).unwrap();
    });
    assert!(echoed == sent);
    assert_eq!(warps(&farm, &id), before);
    drop(input);
    assert_eq!(std::io::read_to_string(caller.0.stderr.take().unwrap()).unwrap(), "complaint\n");
    assert_eq!(caller.0.wait().unwrap().code(), Some(42));
    await_more_warps(&farm, &id);
}

#[test]
fn a_command_ends_with_its_caller_or_its_member() {
    let farm = Farm::up(1);
    let id = farm.start(&tickers(3), &[]);
    let linger = |member| first_line(farm.command(&["exec", &id, member, "--", "sh", "-c", "echo $$; exec sleep 1d"]));
    let (caller, pid) = linger("node0");
    caller.signal(Signal::KILL);
    await_more_warps(&farm, &id);
    farm.lockstep(&["exec", &id, "node0", "--", "test", "-e", &format!("/proc/{pid}")]).exits(1);

    let (mut caller, _) = linger("node1");
    farm.lockstep(&["fault", &id, "kill", "node1"]).ok();
    assert!(!caller.0.wait().unwrap().success());
    farm.lockstep(&["fault", &id, "freeze", "node0"]).ok();
    for (member, why) in [("node0", "frozen"), ("node1", "powered off")] {
        let refusal = farm.lockstep(&["exec", &id, member, "--", "true"]);
        assert!(refusal.code != Some(0) && refusal.stderr.contains(why), "{refusal:?}");
    }
}

#[test]
fn real_clients_work_through_forward() {
    let farm = Farm::up(2);
    let urls = ["--listen-client-urls", "http://{ip}:2379", "--advertise-client-urls", "http://{ip}:2379"];
    let episode = "limit = '3650d'\n".to_owned()
        + &member("etcd", &[&["etcd", "--log-level", "error"][..], &urls].concat())
        + &member("redis", &["redis-server", "--protected-mode", "no"]);
    let id = farm.start(&episode, &["--spread", "2", "--until", "10s"]);
    farm.lockstep(&["resume", &id]).ok();
    let client = |program: &str, arguments: &[&str]| {
        let output = Command::new(program).args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let (_etcd, address) = first_line(farm.command(&["forward", &id, "etcd:2379"]));
    let etcdctl = |arguments: &[&str]| {
        client(
            "etcdctl",
            &[&["--command-timeout=60s", "--dial-timeout=60s", "--endpoints", &address], arguments].concat(),
        )
    };
    etcdctl(&["put", "key", "value"]);
    await_more_warps(&farm, &id);
    assert_eq!(etcdctl(&["get", "key"]), "key\nvalue\n");
    let (_redis, address) = first_line(farm.command(&["forward", &id, "redis:6379"]));
    let redis = |arguments: &[&str]| client("redis-cli", &[&["-u", &format!("redis://{address}")], arguments].concat());
    assert_eq!([redis(&["incr", "count"]), redis(&["incr", "count"])], ["1\n", "2\n"]);
}

#[test]
fn a_caller_can_drop_unflushed_writes_that_the_episode_never_planned_to() {
    let farm = Farm::up(1);
    let write = "mkdir -p /data; ls /data; echo > /data/flushed; sync; echo > /data/unflushed; sleep 1d";
    let id = farm.start(&(member("node", &["sh", "-c", write]) + &judge(20)), &["--until", "2s"]);
    farm.lockstep(&["fault", &id, "restart", "node", "lose_unsynced"]).ok();
    farm.lockstep(&["resume", &id, "--until", "15s"]).ok();
    assert_eq!(farm.lockstep(&["logs", &id, "node"]).ok(), "flushed");
}

#[test]
fn a_command_right_after_the_start_finds_its_member_booted() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_LINK_DELAY_US", "30000");
    let farm = Farm::up_in(scratch, 2);
    for member in ["node0", "node1"] {
        let id = farm.start(&tickers(2), &["--spread", "2"]);
        assert_eq!(farm.lockstep(&["exec", &id, member, "--", "hostname"]).ok(), member);
    }
}

#[test]
fn status_waits_for_a_host_that_hears_of_the_stop_late() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_LINK_DELAY_US", "5000");
    let farm = Farm::up_in(scratch, 3);
    let id = farm.start(&tickers(3), &["--spread", "3"]);
    let readings_ns: Vec<_> = (0..40).map(|_| farm.clock_ns(&id)).collect();
    assert!(readings_ns.is_sorted());
}

#[test]
fn a_paused_cluster_runs_until_its_last_command_ends_however_it_ends() {
    let farm = Farm::up(2);
    let id = farm.start(&tickers(2), &["--spread", "2", "--until", "10s"]);
    let before = warps(&farm, &id);
    let linger = |member| first_line(farm.command(&["exec", &id, member, "--", "sh", "-c", "echo in; cat"])).0;
    let finish = |mut caller: Running| {
        drop(caller.0.stdin.take());
        assert!(eventually("exec ends", || caller.0.try_wait().unwrap()).success());
        farm.status(&id)["state"].clone()
    };
    let (first, second) = (linger("node0"), linger("node1"));
    assert_eq!([finish(first), finish(second)], ["running", "paused"]);

    linger("node1").signal(Signal::KILL);
    eventually("it is paused again", || (farm.status(&id)["state"] == "paused").then_some(()));
    assert_eq!(warps(&farm, &id), before);
}
