//! `logs`, `explain` and `--pcap`. The Python tests open the timeline in a browser.

use crate::support::{Scratch, TWO_HOSTS};
use std::process::Command;

#[test]
fn logs_merge_members_in_cluster_time() {
    let scratch = Scratch::new();
    let episode = "
        [[member]]
        name = 'odd'
        command = ['sh', '-c', 'sleep 100; echo 1; sleep 200; echo 3 >&2']
        verdict = true
        [[member]]
        name = 'even'
        command = ['sh', '-c', 'sleep 200; echo 2; sleep 200; printf 4']
        verdict = true";
    scratch.run(episode, TWO_HOSTS).ok();
    let merged = scratch.lockstep(&["logs", "out/episode"]).ok();
    let lines = merged.lines().map(|line| line.trim_start().split_once(' ').unwrap());
    let lines: Vec<_> = lines.map(|(at, rest)| format!("{} {rest}", at.parse::<f64>().unwrap() as u32 / 100)).collect();
    assert_eq!(lines, ["1 odd  | 1", "2 even | 2", "3 odd  | 3", "4 even | 4"]);
    assert_eq!(scratch.lockstep(&["logs", "out", "even"]).ok(), "2\n4");
    let line = scratch.lockstep(&["logs", "out", "--since", "250s", "--until", "350s", "--json"]).json();
    assert_eq!([&line["member"], &line["stream"], &line["text"]], ["odd", "stderr", "3"]);
    assert!(scratch.lockstep(&["logs", "out", "nobody"]).exits(2).stderr.contains("only odd, even"));
}

#[test]
fn explain_names_what_kept_the_cluster_awake_and_slack_does_as_it_says() {
    let scratch = Scratch::new();
    let episode = "
        [[member]]
        name = 'calm'
        command = ['sleep', '60']
        verdict = true
        [[member]]
        name = 'restless'
        command = ['perl', '-e', 'select undef, undef, undef, 0.005 while 1']";
    // The calm one is charged more, and the other's wake-ups cost the host far more.
    let calm = "'perl', '-e', '$x++ for 1 .. 7_000_000; sleep 3000'";
    scratch.run(&episode.replace("'sleep', '60'", calm), &[]).ok();
    let explained = scratch.lockstep(&["explain", "out/episode", "--json"]).json();
    let (member, timer) = (&explained["members"][0], &explained["timers"][0]);
    assert!(member["name"] == "restless" && timer["member"] == "restless", "{explained}");
    assert!(timer["owner"].as_str().unwrap().contains("perl") && timer["wakeups"].as_u64() > Some(500_000), "{timer}");
    assert!(scratch.lockstep(&["explain", "out/episode"]).ok().contains("restless  perl"));

    // Slack does nothing for a lone timer, and much for several.
    let several = format!("{}\ncount = 4", episode.replace("0.005", "0.001 + rand 0.04"));
    for episode in [episode, &several] {
        scratch.run(episode, &[]).ok();
        let gain = &scratch.lockstep(&["explain", "out/episode", "--json"]).json()["slack"][1];
        scratch.run(episode, &["--slack", &format!("{}ns", gain["slack_ns"])]).ok();
        let warps = scratch.report("episode")["warps"].as_f64().unwrap();
        assert!((0.5..2.0).contains(&(gain["warps"].as_f64().unwrap() / warps)), "{gain} foretold, {warps} seen");
    }
}

#[test]
fn tshark_reads_one_capture_of_all_hosts_in_cluster_time() {
    let scratch = Scratch::new();
    let episode = "
        [[member]]
        name = 'peer'
        count = 2
        command = ['bash', '-c', 'sleep $((100 + 100 * {index})); echo > /dev/udp/peer$((1 - {index}))/9; sleep 200']
        verdict = true";
    scratch.run(episode, &[TWO_HOSTS, &["--pcap"]].concat()).ok();
    let fields = ["-n", "-Y", "udp && !icmp", "-T", "fields", "-e", "frame.time_epoch", "-e", "ip.src", "-r"];
    let read = Command::new("tshark").args(fields).arg(scratch.path("out/episode/capture.pcap")).output().unwrap();
    let text = String::from_utf8(read.stdout).unwrap();
    let packets = text.lines().map(|line| line.split_once('\t').unwrap());
    let packets: Vec<_> = packets.map(|(at, from)| (at.parse::<f64>().unwrap() as u64 / 100, from)).collect();
    assert_eq!(packets, [(1, "10.0.0.1"), (2, "10.0.0.2")], "{text}");
}

#[test]
fn explain_names_the_process_that_used_the_real_time_whatever_its_threads_are_called() {
    let scratch = Scratch::new();
    let episode = r#"
        [[member]]
        name = 'calm'
        command = ['sleep', '60']
        [[member]]
        name = 'stormy'
        verdict = true
        command = ['python3', '-c', '''
import ctypes, threading
def work(nth):
    ctypes.CDLL(None).prctl(15, b"worker-%d" % nth)
    sum(range(100_000))
for nth in range(300):
    thread = threading.Thread(target=work, args=[nth])
    thread.start()
    thread.join()''']"#;
    scratch.run(episode, &[]).ok();
    let explained = scratch.lockstep(&["explain", "out/episode", "--json"]).json();
    let (top, cost) = (&explained["processes"][0], |it: &serde_json::Value| it["cost_ns"].as_f64().unwrap());
    assert!(top["member"] == "stormy" && top["process"] == "python3", "{explained}");
    assert!(cost(top) > 0.8 * explained["processes"].as_array().unwrap().iter().map(cost).sum::<f64>(), "{explained}");
    assert!(scratch.lockstep(&["explain", "out/episode"]).ok().contains("PROCESS"));
}
