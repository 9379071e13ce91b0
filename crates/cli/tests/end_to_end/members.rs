//! Members as machines: their clocks, their limits, and what is recorded of them.

use crate::support::{Farm, Scratch, eventually, members::*, processes::crowd_one_core, repository};
use itertools::Itertools;
use pcap_file::pcap::PcapReader;
use std::{
    fs::File,
    process::Command,
    time::{Duration, Instant},
};

fn verdict(command: &[&str]) -> String {
    verdict_member("only", command)
}

#[test]
fn a_member_that_spins_for_ever_times_out_and_holds_up_no_other_cluster() {
    let farm = Farm::up(1);
    let spin = verdict(&["sh", "-c", "while :; do :; done"]);
    let endless = farm.start(&spin, &[]);
    farm.run(&judge(3000), &[]).exits(0);
    farm.run(&format!("limit = '300ms'\n{spin}"), &[]).exits(1);
    let record = farm.record("episode");
    assert_eq!(farm.report("episode")["outcome"], "timeout");
    assert_eq!((record.clock_ns, record.warps), (300 * MILLISECOND_NS, 0));
    assert!(record.wall_ns >= record.clock_ns, "a busy member's clock ran fast");
    assert_eq!(farm.status(&endless)["state"], "running");
}

#[test]
fn members_that_boot_together_get_different_first_readings() {
    let episode = member("twin", &["date", "+date %s%N"]) + "count = 24\nverdict = true\n";
    on_one_host_and_on(4, &episode, |run| {
        assert!((0..24).map(|index| run.rows("episode", &format!("twin{index}"), "date")[0][0]).all_unique());
    });
}

/// etcd seeds its election timeouts from the clock. Members that drew the same ones would tie for ever.
#[test]
fn identical_etcd_members_that_boot_together_elect_a_leader_in_every_repeat() {
    let etcd = "etcd --name {name} --listen-peer-urls http://{ip}:2380 --initial-advertise-peer-urls http://{name}:2380 \
        --listen-client-urls http://{ip}:2379 --advertise-client-urls http://{name}:2379 \
        --initial-cluster e0=http://e0:2380,e1=http://e1:2380,e2=http://e2:2380";
    let put = "sleep 20; etcdctl --endpoints e0:2379 put key value";
    let episode = member("e", &etcd.split(' ').collect_vec()) + "count = 3\n" + &verdict(&["sh", "-c", put]);
    assert_eq!(Scratch::new().run(&episode, &["--repeat", "10", "--json"]).json_lines().len(), 10);
}

#[test]
fn stepping_the_hosts_date_changes_no_sleep() {
    let nap = "import time
print('asleep', flush=True)
before = time.time_ns(), time.monotonic_ns()
time.sleep(2)
print('slept', time.time_ns() - before[0], time.monotonic_ns() - before[1])";
    for step_seconds in ["3600", "-3600"] {
        let mut scratch = Scratch::new();
        let (library, source) = (scratch.path("date.so"), repository("crates/cli/tests/members/stepped_date.c"));
        assert!(
            Command::new("gcc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success()
        );
        scratch.set_env("LD_PRELOAD", library.to_str().unwrap());
        scratch.set_env("STEP_WHEN", scratch.path("step").to_str().unwrap());
        scratch.set_env("STEP_SECONDS", step_seconds);
        let farm = Farm::up_in(scratch, 1);
        let began = Instant::now();
        let id = farm.start(&verdict(&["python3", "-c", nap]), &["--warp", "off"]);
        let logs = || farm.lockstep(&["logs", &id, "only"]).ok();
        eventually("it sleeps", || logs().contains("asleep").then_some(()));
        farm.write("step", "").lockstep(&["wait", &id]).exits(0);
        assert!(began.elapsed() >= Duration::from_secs(2));
        let slept = rows(&logs(), "slept").remove(0);
        assert!(slept.iter().all(|ns| (2 * SECOND_NS..2 * SECOND_NS + SECOND_NS / 4).contains(ns)), "{slept:?}");
    }
}

#[test]
fn pipes_and_sockets_count_against_a_members_memory() {
    let fills = [
        "os.write(os.pipe()[1], block)",
        "held.append(socket.socketpair()); held[-1][0].send(block)",
        "held.append((socket.create_connection(server.getsockname()), server.accept())); held[-1][0].send(block, socket.MSG_DONTWAIT)",
    ];
    // TCP's buffers are bounded in sum, so only very many connections pass the cap.
    for (fill, count) in fills.into_iter().zip([600, 600, 9000]) {
        let program = format!(
            "import os, resource, socket\n\
             resource.setrlimit(resource.RLIMIT_NOFILE, (29999, 29999))\n\
             block, held, server = bytes(65536), [], socket.create_server(('127.0.0.1', 0))\n\
             for _ in range({count}): {fill}"
        );
        let scratch = Scratch::new();
        scratch.run(&(verdict(&["python3", "-c", &program]) + "memory = '32MiB'\n"), &[]).exits(1);
        assert!(scratch.record("episode").members[0].notices[0].text.contains("MiB in pipes and sockets"));
    }
}

#[test]
fn a_member_past_its_memory_loses_its_largest_process_and_the_report_says_so() {
    let scratch = Scratch::new();
    let hog = "python3 -c 'hoard = []\nwhile True: hoard.append(b\"x\" * 1000000)'; echo survived $?";
    scratch.run(&(verdict(&["sh", "-c", hog]) + "memory = '64MiB'\n"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "only"), "survived 137\n");
    assert!(scratch.record("episode").members[0].notices.iter().any(|notice| notice.text.contains("memory")));
}

#[test]
fn pages_that_a_members_processes_share_count_once() {
    let forks = "import os, time
hoard = b'x' * 60_000_000
children = [os.fork() or os._exit(len([time.sleep(0.001) for _ in range(200)]) - 200) for _ in range(8)]
until = time.monotonic() + 0.1
while time.monotonic() < until: pass
assert all(os.waitpid(child, 0)[1] == 0 for child in children)";
    Scratch::new().run(&(verdict(&["python3", "-c", forks]) + "memory = '128MiB'\n"), &[]).exits(0);
}

#[test]
fn output_past_its_limit_loses_its_middle_with_a_notice() {
    let scratch = Scratch::new();
    scratch.run(&(verdict(&["seq", "1000000"]) + "output = '3MiB'\n"), &[]).exits(0);
    let whole = (1..=1_000_000).map(|number| format!("{number}\n")).join("");
    let kept = scratch.stdout("episode", "only");
    let (head, rest) = kept.split_once("\n[lockstep: ").unwrap();
    let (gap, tail) = rest.split_once(" bytes were left out here]\n").unwrap();
    assert!(head == &whole[..3 << 19] && tail == &whole[head.len() + gap.parse::<usize>().unwrap()..]);
    assert!(((3 << 20) - 128..=3 << 20).contains(&kept.len()));
    assert!(scratch.lockstep(&["logs", "out/episode"]).ok().ends_with(" 1000000"));
    let notices = scratch.record("episode").members.remove(0).notices;
    assert!(notices.len() == 1 && notices[0].text.contains("limit"), "{notices:?}");
}

#[test]
fn results_are_collected_from_members_that_are_on_and_off() {
    let fill = "mkdir -p /out/deep; seq 300000 > /out/deep/numbers; : > /out/empty";
    let results = "results = ['/out', '/missing']\n";
    let episode = member("off", &["sh", "-c", fill])
        + results
        + &member("on", &["sh", "-c", &format!("{fill}; sleep 1000")])
        + results
        + &judge(60);
    on_one_host_and_on(3, &episode, |run| {
        for (index, name) in ["off", "on"].into_iter().enumerate() {
            let numbers = run.read(&format!("out/episode/results/{name}/out/deep/numbers"));
            assert!(numbers.lines().map(|line| line.parse::<u32>().unwrap()).eq(1..=300_000));
            assert_eq!(run.read(&format!("out/episode/results/{name}/out/empty")), "");
            assert!(run.record("episode").members[index].notices[0].text.contains("/missing"));
        }
    });
}

#[test]
fn the_record_says_who_kept_the_cluster_awake() {
    let ticker = "import time\nfor _ in range(1000): time.sleep(0.01)";
    let scratch = Scratch::new();
    scratch.run(&(member("ticker", &["python3", "-c", ticker]) + &judge(60)), &[]).exits(0);
    let record = scratch.record("episode");
    let [ticker, judge] = &record.members[..] else { panic!("two members") };
    assert!((990..1010).contains(&ticker.warps) && judge.warps < 3, "{} and {}", ticker.warps, judge.warps);
    assert!(ticker.wakeups.values().map(|wakeups| wakeups.count).sum::<u64>() >= 990);
    assert_eq!(record.gaps.count(), record.warps);
    assert_eq!(record.timeline.skipped_ns.iter().sum::<u64>(), record.skipped_ns);
    assert_eq!(record.timeline.busy_ns[0].iter().sum::<u64>(), ticker.busy_ns);
    assert!(record.members.iter().all(|member| member.offset_ns == record.skipped_ns));
}

#[test]
fn an_overloaded_host_slows_time_and_makes_no_packet_late() {
    let _loops = crowd_one_core(12);
    let scratch = Scratch::new();
    scratch.run(&(script("a", "talk.py", &["b"]) + &script("b", "talk.py", &[]) + &judge(6)), &[]).exits(0);
    let delays_ns = scratch.rows("episode", "b", "from-a").into_iter().map(|row| row[1] - row[0]).collect_vec();
    // One round of the host's scheduler takes several times this.
    assert!(delays_ns.len() > 40 && delays_ns.iter().all(|ns| *ns < 10 * MILLISECOND_NS), "{delays_ns:?}");
}

#[test]
fn a_capture_and_a_trace_are_stamped_in_cluster_time() {
    let scratch = Scratch::new();
    let episode = script("a", "talk.py", &["b"]) + "start = '100s'\n" + &member("b", &["sleep", "1d"]) + &judge(103);
    scratch.run(&episode, &["--pcap", "--strace", "a"]).exits(0);
    let sent_ns = scratch.rows("episode", "a", "sent").concat();
    let stamped_soon_after = |stamps_ns: Vec<u64>| {
        assert_eq!(stamps_ns.len(), sent_ns.len());
        assert!(stamps_ns.iter().zip(&sent_ns).all(|(at, sent)| (*sent..sent + 40 * MILLISECOND_NS).contains(at)));
    };
    let mut capture = PcapReader::new(File::open(scratch.path("out/episode/capture.pcap")).unwrap()).unwrap();
    let packets = std::iter::from_fn(|| capture.next_packet().map(|packet| packet.unwrap().into_owned()));
    let from_a = packets.filter(|packet| packet.data[12..16] == [10, 0, 0, 1]);
    stamped_soon_after(from_a.map(|packet| packet.timestamp.as_nanos() as u64).collect());
    let trace = scratch.read("out/episode/a.strace");
    let sends = trace.lines().filter(|line| line.contains("sendto(")).map(|line| line.split(' ').next().unwrap());
    stamped_soon_after(sends.map(|stamp| stamp.replace('.', "").parse().unwrap()).collect());
}
