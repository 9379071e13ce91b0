//! The barrier's promises, seen from guests on several hosts while their agents are delayed, stopped and killed.

mod support;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::time::Duration;
use support::{Farm, Scratch, eventually, repository};

const SECOND_NS: u64 = 1_000_000_000;

/// An episode whose members all run one of the scripts in `warps/`, with their index as its first argument.
fn episode(script: &str, members: usize, arguments: &str) -> String {
    let path = repository(&format!("crates/cli/tests/warps/{script}"));
    format!(
        r#"limit = "30d"
        [[member]]
        name = "m"
        count = {members}
        command = ["sh", "-c", "exec python3 -S /script.py {{index}} {arguments}"]
        files = {{ "/script.py" = {path:?} }}
        verdict = true
        "#
    )
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|word| word.parse().unwrap()).collect()
}

fn number(value: &Value, key: &str) -> u64 {
    value[key].as_u64().unwrap()
}

/// Each warp's `from_ns` and `to_ns`.
fn warps(farm: &Farm, id: &str) -> Vec<(u64, u64)> {
    let lines = farm.lockstep(&["warps", id]).json_lines();
    assert!(lines.iter().map(|warp| number(warp, "seq")).eq(1..=lines.len() as u64));
    lines.iter().map(|warp| (number(warp, "from_ns"), number(warp, "to_ns"))).collect()
}

#[test]
fn no_packet_is_early_or_late_in_100_000_warps_over_delayed_links() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_LINK_DELAY_US", "100");
    scratch.run(&episode("race.py", 8, "12600"), &["--hosts", "4", "--spread", "4"]).exits(0);
    let report = scratch.report("episode");
    assert!(number(&report, "warps") >= 100_000 && number(&report["declined"], "message") > 0, "{report}");
    let counts: Vec<_> = (0..8).map(|index| numbers(&scratch.stdout("episode", &format!("m{index}")))).collect();
    let [sent, received] = [0, 1].map(|column| counts.iter().map(|count| count[column]).sum::<u64>());
    assert!(sent > 100_000 && sent == received, "{sent} were sent and {received} received");
}

#[test]
fn after_every_warp_each_member_has_the_sum_of_the_log_as_its_offset() {
    let farm = Farm::up(4);
    let id = farm.start(&episode("ring.py", 4, "4 100"), &["--spread", "4", "--until", "4s"]);
    for second in 5..25 {
        farm.lockstep(&["resume", &id, "--until", &format!("{second}s")]).ok();
        let (status, warps) = (farm.status(&id), warps(&farm, &id));
        assert_eq!(number(&status, "clock_ns"), second * SECOND_NS);
        assert!(warps.iter().flat_map(|&(from_ns, to_ns)| [from_ns, to_ns]).is_sorted());
        let offset_ns: u64 = warps.iter().map(|(from_ns, to_ns)| to_ns - from_ns).sum();
        assert!(offset_ns > (second - 4) * SECOND_NS);
        for member in status["members"].as_object().unwrap().values() {
            assert_eq!(number(member, "offset_ns"), offset_ns, "{status}");
        }
    }
}

#[test]
fn no_warp_falls_inside_a_slow_flush() {
    const FLUSH_NS: u64 = 200_000_000;
    let farm = Farm::up(4);
    let slow_disk = "[[fault]]\nat = '0s'\ndisk = { member = 'm1', flush = '200ms' }";
    for spread in ["1", "4"] {
        let id = farm.start(&(episode("ring.py", 4, "4 5 flush") + slow_disk), &["--spread", spread]);
        farm.lockstep(&["wait", &id]).ok();
        // The member booted at zero, so its monotonic clock is the cluster's, to well within the margin.
        let margin_ns = FLUSH_NS / 10;
        let (readings, warps) = (numbers(&farm.lockstep(&["logs", &id, "m1"]).ok()), warps(&farm, &id));
        assert!(readings.len() == 10 && warps.len() >= 20);
        for flush in readings.chunks(2) {
            assert!(flush[1] - flush[0] >= FLUSH_NS);
            let inside = warps.iter().find(|(from_ns, to_ns)| *to_ns > flush[0] + margin_ns && *from_ns < flush[0] + FLUSH_NS);
            assert_eq!(inside, None, "during {flush:?}");
        }
        assert!(number(&farm.status(&id)["report"]["declined"], "disk") >= 5);
    }
}

#[test]
fn an_agent_stopped_for_5_s_changes_no_verdict() {
    let stop_an_agent = |spread: &str| {
        let farm = Farm::up(spread.parse().unwrap());
        // The guests fail if a timer or a packet is 100 ms late.
        let id = farm.start(&episode("race.py", 8, "2000"), &["--spread", spread, "--until", "20s"]);
        let host = &farm.lockstep(&["hosts", "--json"]).json_lines()[0];
        let agent = Pid::from_raw(number(host, "pid").try_into().unwrap()).unwrap();
        farm.lockstep(&["resume", &id]).ok();
        kill_process(agent, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_secs(5));
        kill_process(agent, Signal::CONT).unwrap();
        assert_eq!(farm.status(&id)["state"], "running", "the episode was over before the stop");
        farm.lockstep(&["wait", &id]).ok();
        assert_eq!(farm.status(&id)["report"]["outcome"], "pass");
    };
    std::thread::scope(|scope| drop(["1", "4"].map(|spread| scope.spawn(move || stop_an_agent(spread)))));
}
