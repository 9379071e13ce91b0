//! Every member has a CPU of its own, and nothing of the host shows on its clock.

use crate::support::{
    FOUR_HOSTS, Running, Scratch, TWO_HOSTS,
    members::{MILLISECOND_NS, UDP_ECHO, faults, judge, member, on_one_host_and_on, rows, script, verdict_member},
    processes::{crowd_one_core, guests_under, signal_each},
    programs::program_episode,
    repository,
};
use lockstep_record::Record;
use rustix::process::Signal;
use std::{process::Stdio, thread::sleep, time::Duration};

const SPIN: [&str; 3] = ["sh", "-c", "while :; do :; done"];
const PLAIN_WORK: [&str; 4] = ["burst", "bursts", "children", "requests"];
const TRIES: usize = 3;

/// For each kind of `work.c`, its time in the guest over its CPU time on Linux.
fn work_ratios(scratch: &Scratch, kinds: &[&str]) -> Vec<f64> {
    let (linux, guest) = (scratch.shell(&format!("./program {}", kinds.join(" "))), scratch.stdout("episode", "guest"));
    kinds.iter().map(|kind| rows(&guest, kind)[0][0] as f64 / rows(&linux, kind)[0][1] as f64).collect()
}

/// A crowded host only ever adds to CPU time, on Linux too, and now and then triples it. So no try may be much quicker than
/// undisturbed work, and the quickest and the slowest are compared with Linux's. Sharing a CPU would give four times or
/// more, and one stop by the host three.
#[track_caller]
fn check_work(scratch: &Scratch) {
    let linux = scratch.shell(&format!("./program undisturbed {}", PLAIN_WORK.repeat(TRIES).join(" ")));
    let (guest, undisturbed) = (scratch.stdout("episode", "guest"), rows(&linux, "undisturbed")[0][0] as f64);
    for kind in PLAIN_WORK {
        let [[least, most], [linuxs_least, linuxs_most]] = [(&guest, 0), (&linux, 1)].map(|(output, column)| {
            let times = rows(output, kind).into_iter().map(|row| row[column]);
            [times.clone().min(), times.max()].map(|ns| ns.unwrap() as f64)
        });
        let fits = (0.8 * undisturbed..1.7 * linuxs_least).contains(&least)
            && most < f64::max(1.7 * linuxs_most, 2.5 * undisturbed);
        assert!(fits, "{kind} differs:\n{guest}\nOn Linux:\n{linux}");
    }
}

fn plain_work() -> String {
    program_episode("1m", &PLAIN_WORK.repeat(TRIES))
}

#[test]
fn work_takes_its_cpu_time_beside_busy_members_on_any_hosts() {
    let scratch = Scratch::new();
    let episode = plain_work() + &member("busy", &SPIN) + "count = 3";
    scratch.compile("programs/work.c", &[]);
    for flags in [&[][..], FOUR_HOSTS] {
        scratch.run(&episode, flags).exits(0);
        check_work(&scratch);
    }
}

#[test]
fn work_takes_its_cpu_time_on_a_crowded_core_and_beside_traffic() {
    let scratch = Scratch::new();
    let traffic = member("redis", &["redis-server", "--protected-mode", "no", "--save", ""])
        + &member("load", &["sh", "-c", "until redis-benchmark -h redis -c 1 -t ping_inline -l -q; do :; done"]);
    scratch.compile("programs/work.c", &[]);
    let _loops = crowd_one_core(3);
    scratch.run(&(plain_work() + &traffic), &[]).exits(0);
    check_work(&scratch);
}

/// The kernel's speed depends on how it was built, so there is only a lower bound.
#[test]
fn system_calls_take_time() {
    let (scratch, kinds) = (Scratch::new(), ["long-call", "calls"]);
    scratch.compile("programs/work.c", &[]).run(&program_episode("1m", &kinds), &[]).exits(0);
    let ratios = work_ratios(&scratch, &kinds);
    assert!(ratios.iter().all(|ratio| *ratio > 0.3), "{ratios:?}");
}

#[test]
fn guests_that_the_host_stops_in_mid_burst_lose_no_time() {
    let scratch = Scratch::new();
    scratch.compile("programs/work.c", &[]).write("episode.toml", plain_work());
    let mut run =
        Running(scratch.command(&["run", "episode.toml", "--out", "out"]).stdout(Stdio::null()).spawn().unwrap());
    let status = loop {
        sleep(Duration::from_millis(30));
        signal_each(&guests_under(&run), Signal::STOP);
        sleep(Duration::from_millis(200));
        signal_each(&guests_under(&run), Signal::CONT);
        if let Some(status) = run.0.try_wait().unwrap() {
            break status;
        }
    };
    assert!(status.success());
    check_work(&scratch);
}

#[test]
fn timers_signals_and_limits_are_on_time_during_charges() {
    let scratch = Scratch::new();
    scratch.compile("programs/charges.c", &[]);
    for (rounds, flags) in [("10000", &[][..]), ("20000000", TWO_HOSTS), ("0", &[])] {
        scratch.run(&(program_episode("1m", &[rounds]) + &judge(1)), flags).exits(0);
    }
}

#[test]
fn heartbeats_keep_their_leases_beside_a_sibling_that_computes() {
    let scratch = Scratch::new();
    let python = "import threading, time
threading.Thread(target=lambda: exec('while True: pass'), daemon=True).start()
for _ in range(15):
    last = time.monotonic()
    time.sleep(0.1)
    assert time.monotonic() - last < 0.5";
    scratch.shell(&format!("javac -d classes {:?}", repository("crates/cli/tests/programs/Heartbeat.java")));
    let java = verdict_member("java", &["java", "-cp", "/classes", "Heartbeat"]) + "files = { '/classes' = 'classes' }";
    let episode = program_episode("1m", &[]) + &verdict_member("python", &["python3", "-c", python]) + &java;
    scratch.compile("programs/heartbeat.go", &[]).run(&episode, &[]).exits(0);
}

#[test]
fn spinners_reach_their_faults_and_their_limit() {
    let plan = [
        (100, "freeze = 'spinner'"),
        (400, "thaw = 'spinner'"),
        (500, "kill = 'spinner'"),
        (600, "restart = 'spinner'"),
    ];
    let plan = plan.map(|(ms, fault)| format!("[[fault]]\nat = '{ms}ms'\n{fault}\n")).concat();
    let episode = format!("limit = '700ms'\n{}{}{plan}", member("spinner", &SPIN), judge(9));
    for computing in ["charged", "free"] {
        let scratch = Scratch::new();
        scratch.run(&episode, &["--computing", computing]).exits(1);
        let (report, record) = (scratch.report("episode"), scratch.record("episode"));
        assert!(report["outcome"] == "timeout" && report["faults"].as_array().unwrap().len() == 4, "{report}");
        assert_eq!(record.clock_ns, 700 * MILLISECOND_NS);
        assert_eq!((record.members[0].busy_ns + MILLISECOND_NS / 2) / MILLISECOND_NS, 300);
        let timeline = record.timeline;
        assert!(timeline.busy_ns[0].iter().all(|busy_ns| *busy_ns <= timeline.bucket_ns * 11 / 10), "{timeline:?}");
    }
}

#[test]
fn an_echo_takes_two_base_latencies_beside_busy_members() {
    let client = "import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
own.connect(('server', 9))
time.sleep(0.5)
for _ in range(30):
    time.sleep(0.005)
    sent = time.monotonic_ns()
    own.send(b'x')
    own.recv(9)
    print('echo', time.monotonic_ns() - sent)";
    let episode = member("server", &UDP_ECHO)
        + &verdict_member("client", &["python3", "-c", client])
        + &member("busy", &SPIN)
        + "count = 2";
    on_one_host_and_on(2, &episode, |scratch| {
        let echoes_ns = scratch.rows("episode", "client", "echo").concat();
        // A slow host may make either end owe a charge now and then.
        let prompt = echoes_ns.iter().filter(|ns| (MILLISECOND_NS / 5..MILLISECOND_NS).contains(ns));
        assert!(prompt.count() >= 27, "{echoes_ns:?}");
    });
}

/// Members that trade packets, compute, flush and sleep, under faults.
fn mixture(keys: &str) -> String {
    const TALKERS: [&str; 3] = ["m0", "m1", "judge"];
    let work =
        "while :; do i=0; while [ $i -lt 5000 ]; do i=$((i+1)); done; date +%N | tee /f; sync /f; sleep 0.3; done";
    let plan = faults(&[(1, "disk = { member = 'worker', flush = '20ms' }"), (2, "restart = 'm1'")]);
    let (others, judge) = (script("m", "chatter.py", &TALKERS), script("judge", "chatter.py", &TALKERS));
    format!("{keys}\n{others}count = 2\n{judge}verdict = true\n{}{plan}", member("worker", &["sh", "-c", work]))
}

#[test]
fn all_cluster_time_and_all_real_time_is_accounted_for() {
    on_one_host_and_on(4, &mixture(""), |scratch| {
        let record = scratch.record("episode");
        let parts_ns = [record.busy_ns, record.transit_ns, record.short_gap_ns, record.paced_ns, record.skipped_ns];
        assert!(!parts_ns.contains(&0) && parts_ns.iter().sum::<u64>() == record.clock_ns, "{parts_ns:?}");
        let real = &scratch.lockstep(&["explain", "out/episode", "--json"]).json()["real_time"];
        let parts_ns = ["guests_ns", "hand_offs_ns", "agent_ns", "waiting_ns"].map(|key| real[key].as_u64().unwrap());
        assert!(!parts_ns.contains(&0) && parts_ns.iter().sum::<u64>() == record.wall_ns, "{real}");
    });
}

#[test]
fn a_charge_that_a_fault_ends_keeps_nobody_busy() {
    let spinner = member("m", &["perl", "-e", "select undef, undef, undef, 1.99; 1 while 1"]) + "may_crash = true\n";
    for fault in ["freeze = 'm'", "crash = 'm'"] {
        let plan = faults(&[(1, "throttle = { member = 'm', by = 1000 }"), (2, fault)]);
        on_one_host_and_on(2, &format!("seed = 1\n{spinner}{}{plan}", judge(9)), |scratch| {
            let record = scratch.record("episode");
            let own_ns = record.members.iter().map(|member| member.busy_ns).sum::<u64>();
            assert!(record.busy_ns < own_ns + 20 * MILLISECOND_NS, "{} {own_ns}", record.busy_ns);
        });
    }
}

#[test]
fn only_a_packets_flight_is_transit() {
    let naps = verdict_member("naps", &["perl", "-e", "select undef, undef, undef, 0.0001 for 1 .. 3000"]);
    let sends = "for _ in $(seq 100); do echo > /dev/udp/naps/9; sleep 0.002; done";
    for (others, transit_ms) in [(String::new(), 0..1), (member("sender", &["bash", "-c", sends]), 25..61)] {
        on_one_host_and_on(2, &format!("computing = 'free'\n{naps}{others}{}", judge(1)), |scratch| {
            let Record { transit_ns, short_gap_ns, .. } = scratch.record("episode");
            assert!(transit_ms.contains(&(transit_ns / MILLISECOND_NS)), "{transit_ns}");
            assert!((440..460).contains(&((transit_ns + short_gap_ns) / MILLISECOND_NS)), "{short_gap_ns}");
        });
    }
}

#[test]
fn no_warp_passes_a_packet_whose_member_is_frozen_or_off() {
    let send = "import socket, time
time.sleep(2)
socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('10.0.0.1', 9))
time.sleep(1)";
    let members = member("deaf", &["sleep", "9"]) + &verdict_member("sender", &["python3", "-c", send]);
    for fault in ["freeze = 'deaf'", "kill = 'deaf'"] {
        on_one_host_and_on(2, &format!("computing = 'free'\n{members}{}", faults(&[(1, fault)])), |scratch| {
            // No other gap comes while it is in flight, so it has all of its time only if no warp took any.
            let transit_ns = scratch.record("episode").transit_ns;
            assert!((245_000..=250_000).contains(&transit_ns), "{transit_ns}");
        });
    }
}

/// A call that Linux is slower over is charged that difference. One that fails has none to speak of.
#[test]
fn a_spinners_clock_keeps_to_about_the_stock_rate() {
    let scratch = Scratch::new();
    let spinner = verdict_member("spinner", &["perl", "-e", "unlink '/absent' while 1"]);
    scratch.run(&format!("limit = '1s'\n{spinner}"), &[]).exits(1);
    let record = scratch.record("episode");
    assert!(record.warps == 0 && record.clock_ns < 5 * record.wall_ns, "{record:?}");
}

#[test]
fn with_warps_off_the_clock_never_outruns_real_time() {
    let naps = verdict_member("naps", &["perl", "-e", "select undef, undef, undef, 0.0001 for 1 .. 3000"]);
    on_one_host_and_on(2, &format!("warp = 'off'\n{naps}{}", judge(1)), |scratch| {
        let record = scratch.record("episode");
        assert!(record.warps == 0 && record.wall_ns + 10 * MILLISECOND_NS > record.clock_ns, "{record:?}");
    });
}

/// On two hosts most of these packets go by the agents, and on one by the post, until a link or its room rules that out.
#[test]
fn which_way_a_packet_goes_never_shows() {
    let talk = "import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(('', 9))
own.setblocking(False)
for step in range(14):
    time.sleep(0.2 - time.time() % 0.2)
    for to in range(18):
        own.sendto(bytes(9000 if step % 3 == 0 else 9), (f'10.0.0.{to + 1}', 9))
    time.sleep(0.01)
    try:
        while True:
            print(own.recvfrom(1)[1][0], time.time())
    except BlockingIOError:
        pass";
    let plan = faults(&[
        (1, "link = { from = 'm0', to = 'm2', latency = '3ms', loss = 0.3 }"),
        (1, "freeze = 'm5'"),
        (2, "partition = [['m1', 'm2'], ['m3', 'm4']]"),
        (2, "thaw = 'm5'"),
    ]);
    let members = verdict_member("m", &["python3", "-S", "-c", talk]);
    let episode = format!("computing = 'free'\nseed = 7\ndate = '2027-01-05T12:00:00Z'\n{members}count = 18\n{plan}");
    let mut scratch = Scratch::new();
    scratch.run(&episode, TWO_HOSTS).exits(0);
    assert!(scratch.stdout("episode", "m17").lines().count() > 200);
    let digest = scratch.record("episode").digest().unwrap();
    scratch.run(&episode, &[]).exits(0);
    assert_eq!(scratch.record("episode").digest().unwrap(), digest);
    scratch.set_env("LOCKSTEP_FORCE_LANES", "1");
    scratch.run(&episode, &[]).exits(0);
    assert_eq!(scratch.record("episode").digest().unwrap(), digest);
}

#[test]
fn whether_members_run_side_by_side_never_shows() {
    let branch = "[[branch]]\nname = 'cut'\n[[branch.fault]]\nat = '2500ms'\nfreeze = 'm0'\n\
        [[branch.fault]]\nat = '2700ms'\nthaw = 'm0'\n[[branch]]\nname = 'plain'\n";
    let keys = "seed = 7\ndate = '2027-01-05T12:00:00Z'\nfork_at = '2400ms'";
    let (free, charged) = (mixture(&format!("computing = 'free'\n{keys}")) + branch, mixture(keys) + branch);
    let (mut single, mut several) = (Scratch::new(), Scratch::new());
    several.set_env("LOCKSTEP_FORCE_LANES", "1");
    single.run(&free, &[]).exits(0);
    for flags in [&[][..], TWO_HOSTS] {
        several.run(&free, flags).exits(0);
        for name in ["episode.cut", "episode.plain"] {
            assert_eq!(several.record(name).digest().unwrap(), single.record(name).digest().unwrap());
        }
    }
    several.run(&charged, &[]).exits(0);
    several.check_replay("episode.cut", TWO_HOSTS);
    single.run(&charged, &[]).exits(0);
    single.set_env("LOCKSTEP_FORCE_LANES", "1");
    single.check_replay("episode.cut", &[]);
}

#[test]
fn where_a_turn_ends_never_shows() {
    let free = mixture("computing = 'free'\nseed = 7\ndate = '2027-01-05T12:00:00Z'");
    let (whole, mut cut) = (Scratch::new(), Scratch::new());
    cut.set_env("LOCKSTEP_CUT_WINDOWS", "1");
    whole.run(&free, &[]).exits(0);
    let turns = |scratch: &Scratch| scratch.record("episode").members.iter().map(|member| member.turns).sum::<u64>();
    for flags in [&[][..], TWO_HOSTS] {
        cut.run(&free, flags).exits(0);
        assert!(turns(&cut) > turns(&whole));
        assert_eq!(cut.record("episode").digest().unwrap(), whole.record("episode").digest().unwrap());
        cut.run(&mixture(""), flags).exits(0);
        cut.check_replay("episode", &[]);
    }
}

#[test]
fn with_free_computing_a_loop_that_sizes_its_rounds_by_the_clock_stays_short() {
    let scratch = Scratch::new();
    let episode = format!("computing = 'free'\nseed = 2\n{}", program_episode("1m", &[]));
    scratch.compile("programs/calibration.c", &[]).run(&episode, &[]).exits(0);
}
