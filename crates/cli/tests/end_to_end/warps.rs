//! The barrier's promises, seen from guests on several hosts while their agents are delayed, stopped and killed.

use crate::support::{
    FOUR_HOSTS, Farm, Scratch, eventually,
    members::{SECOND_NS, member},
    nodes::{Nodes, kill},
    repository,
};
use lockstep_agent::{
    WARPS_FOLDER,
    warp_log::{self, Ending},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{fs, path::Path, time::Duration};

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
fn a_failed_cluster_serves_the_warps_that_only_a_later_survivor_had() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let mut agents = ["a", "b", "c"].map(|name| (name, nodes.agent(name, 1)));
    let idle = |name| member(name, &["sleep", "infinity"]);
    let ticker = member("ticker", &["perl", "-e", "$| = 1; print qq(tick\\n) while sleep 1"]);
    let id = nodes.start(&format!("limit = '3000d'\nspread = 3\n{}{ticker}{}", idle("idle"), idle("victim")));
    let status = eventually("it warps", || Some(nodes.status(&id)).filter(|it| it["warps"].as_u64() > Some(9)));
    // A status brings every host up to date.
    let [idle, ticker] = ["idle", "ticker"].map(|member| status["members"][member]["host"].as_str().unwrap());
    eventually("the idle host lags", || {
        // A log can take longer to read than a host lags, so the two stand still meanwhile.
        let both = || agents.iter().filter(|(name, _)| [idle, ticker].contains(name)).map(|(_, agent)| agent);
        both().for_each(|agent| agent.signal(Signal::STOP));
        let lags = nodes.logged_warps(ticker, &id) > nodes.logged_warps(idle, &id);
        both().for_each(|agent| agent.signal(Signal::CONT));
        lags.then_some(())
    });
    kill(&mut agents.iter_mut().find(|(name, _)| status["members"]["victim"]["host"] == *name).unwrap().1);
    nodes.lockstep(&["wait", &id]).exits(3);
    let last = |args: &[&str], key| nodes.lockstep(args).json_lines().pop().unwrap()[key].as_u64().unwrap();
    assert!(last(&["logs", &id, "ticker", "--json"], "at_ns") < last(&["warps", &id], "to_ns") + 500_000_000);
}

#[test]
fn no_packet_is_early_or_late_in_100_000_warps_over_delayed_links() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_LINK_DELAY_US", "100");
    scratch.run(&episode("race.py", 8, "12600"), FOUR_HOSTS).exits(0);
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
            let inside =
                warps.iter().find(|(from_ns, to_ns)| *to_ns > flush[0] + margin_ns && *from_ns < flush[0] + FLUSH_NS);
            assert_eq!(inside, None, "during {flush:?}");
        }
        assert!(number(&farm.status(&id)["report"]["declined"], "disk") >= 5);
    }
}

#[test]
fn an_agent_stopped_for_5_s_changes_no_verdict() {
    let stop_an_agent = |(spread, rounds): (&str, &str)| {
        let farm = Farm::up(spread.parse().unwrap());
        // The guests fail if a timer or a packet is 100 ms late.
        let id = farm.start(&episode("race.py", 8, rounds), &["--spread", spread, "--until", "20s"]);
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
    std::thread::scope(|scope| {
        drop([("1", "8000"), ("4", "3000")].map(|case| scope.spawn(move || stop_an_agent(case))))
    });
}

/// Links a folder's files into another, where they outlive the farm's cleaning up.
fn link_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::hard_link(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

/// Kills the agent of the second of three members, once it knows of warp `seq` and has done `step`.
fn crash_at(seq: u64, step: &str) {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_CRASH_AT", &format!("1,{seq},{step}"));
    let farm = Farm::up_in(scratch, 3);
    let id = farm.start(&episode("ring.py", 3, "3 100"), &["--spread", "3", "--until", "5500ms"]);
    let status = farm.status(&id);
    let kept = ["m0", "m1", "m2"].map(|member| {
        let host = status["members"][member]["host"].as_str().unwrap();
        let (folder, kept) = (farm.parts_folder(&format!("farm/{host}")).join(&id), farm.path(member));
        link_files(&folder, &kept);
        link_files(&folder.join(WARPS_FOLDER), &kept.join(WARPS_FOLDER));
        (member, kept)
    });
    farm.lockstep(&["resume", &id]);
    farm.lockstep(&["wait", &id]).exits(3);
    assert_eq!(farm.status(&id)["report"]["outcome"], "cluster-failed");

    let read_logs = || kept.each_ref().map(|(_, kept)| warp_log::read(&kept.join(WARPS_FOLDER)).unwrap());
    let logs = eventually("only the dead agent's log is open", || {
        Some(read_logs()).filter(|logs| logs.iter().filter(|log| log.ending != Ending::Closed).count() == 1)
    });
    let dead = logs.iter().find(|log| log.ending == Ending::Open).expect("no tail is lost");
    let longest = logs.iter().max_by_key(|log| log.end.seq).unwrap();
    // Whatever it had passed on or acted on is in its log, and the others got no further than its next timer.
    assert!(["receive", "decide"].contains(&step) || dead.end.seq >= seq, "{step}: {logs:?}");
    assert!(longest.end.now_ns < dead.end.now_ns + 4 * SECOND_NS, "{step}: {logs:?}");
    for ((member, kept), log) in kept.iter().zip(&logs) {
        assert!(longest.warps.starts_with(&log.warps), "{step}: {logs:?}");
        let seconds = numbers(&fs::read_to_string(kept.join(format!("{member}.stdout"))).unwrap());
        assert!(*seconds.last().unwrap() <= log.end.now_ns.div_ceil(SECOND_NS), "{member} ran past its log at {step}");
    }
}

#[test]
fn an_agent_killed_at_any_step_of_a_warp_fails_the_cluster_and_the_logs_agree() {
    std::thread::scope(|scope| {
        // Of three warps in a row, the victim makes one and only hears of the others.
        for seq in 20..23 {
            let steps = ["receive", "decide", "log", "send", "resume", "wait"];
            scope.spawn(move || steps.into_iter().for_each(|step| crash_at(seq, step)));
        }
    });
}

#[test]
fn no_output_or_status_leaves_before_the_warps_behind_it_are_flushed() {
    let farm = Farm::up(2);
    // Paced so that no page of warps fills. Only a flush then moves a warp from the page to a segment.
    let slow_disk = "[[fault]]\nat = '0s'\ndisk = { member = 'm1', flush = '20ms' }";
    let id = farm.start(&(episode("ring.py", 2, "2 100000 flush") + slow_disk), &["--spread", "2", "--until", "4s"]);
    let host = farm.status(&id)["members"]["m0"]["host"].as_str().unwrap().to_owned();
    let segment = farm.parts_folder(&format!("farm/{host}")).join(&id).join(WARPS_FOLDER).join("segment-00000000");
    let after_power_loss = || {
        farm.write("survivor/segment-00000000", fs::read(&segment).unwrap());
        warp_log::read(&farm.path("survivor")).unwrap()
    };
    farm.lockstep(&["resume", &id]).ok();
    for _ in 0..10 {
        std::thread::sleep(Duration::from_millis(50));
        let seen_ns = *numbers(&farm.lockstep(&["logs", &id, "m0"]).ok()).last().unwrap();
        let log = after_power_loss();
        assert!(log.end.now_ns + SECOND_NS / 2 > seen_ns && log.ending == Ending::Lost, "{seen_ns}: {log:?}");
        std::thread::sleep(Duration::from_millis(50));
        let offset_ns = number(&farm.status(&id)["members"]["m0"], "offset_ns");
        assert!(after_power_loss().end.offset_ns >= offset_ns);
    }
}

#[test]
fn an_episode_passes_with_a_flush_before_every_resume() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_FLUSH_BEFORE_RESUME", "1");
    scratch.run(&episode("race.py", 8, "10"), &["--hosts", "4", "--spread", "4"]).exits(0);
    assert!(number(&scratch.report("episode"), "warps") >= 80);
}
