//! Clusters of hundreds of members, claimed cores, and the post on slow links.

use crate::support::{
    Farm, Scratch, TWO_HOSTS,
    members::{MILLISECOND_NS, SECOND_NS, judge, member, rows, verdict_member},
};

/// The links take 2 ms, but for those between the first three members.
const ZONES: &str = "latency = '2ms'\nzones = { close = { close = '250us' } }\n";
const DATE: &str = "date = '2027-01-05T12:00:00Z'\n";
const DATE_NS: u64 = 1_799_150_400 * SECOND_NS;
const BASE_NS: u64 = 250_000;

/// Members that run `programs/chatter.c`, and so check their own clocks, timers and packets.
fn chatter(scratch: &Scratch, members: usize, until_ms: u64, gap_us: u64, slack_us: u64) -> String {
    scratch.compile("programs/chatter.c", &[]);
    let command = format!("/program {members} {until_ms} {gap_us} 2000 3 {slack_us}");
    let table =
        |name| verdict_member(name, &Vec::from_iter(command.split(' '))) + "files = { '/program' = 'program' }\n";
    format!("{}count = 3\nzone = 'close'\n{}count = {}\n", table("close"), table("far"), members - 3)
}

#[test]
fn three_hundred_members_on_two_cores_keep_the_promises_through_a_fork() {
    let farm = Farm::up(1);
    let episode = format!("cores = 2\ncomputing = 'free'\n{DATE}{ZONES}{}", chatter(&farm, 300, 1200, 200_000, 100));
    let source = farm.start(&episode, &["--until", "700ms"]);
    let copy = farm.fork(&source, &["--paused"]).remove(0);
    assert_eq!(farm.clock_ns(&copy), 700 * MILLISECOND_NS);
    farm.lockstep(&["resume", &copy, "--until", "1290ms"]).ok();
    assert_eq!(farm.clock_ns(&source), 700 * MILLISECOND_NS);

    let warps_ns = |id: &str| {
        let warps = farm.lockstep(&["warps", id]).json_lines();
        Vec::from_iter(warps.iter().map(|it| ["from_ns", "to_ns"].map(|key| it[key].as_u64().unwrap())))
    };
    let offset_ns: u64 = warps_ns(&source).iter().map(|[from_ns, to_ns]| to_ns - from_ns).sum();
    let members = farm.status(&source)["members"].take();
    assert!(members.as_object().unwrap().values().all(|member| member["offset_ns"] == offset_ns));
    assert_eq!(members["far296"]["address"], "10.0.1.44");

    farm.lockstep(&["resume", &source]).ok();
    farm.lockstep(&["wait", &source]).ok();
    let (warps_ns, merged) = (warps_ns(&source), farm.lockstep(&["logs", &source]).ok());
    let printed = Vec::from_iter(merged.lines().map(|line| line.split_once("| ").unwrap().1)).join("\n");
    let (got, sent) = (rows(&printed, "got"), rows(&printed, "sent").concat().iter().sum::<u64>());
    assert!(got.len() as u64 == sent && sent > 1000 && warps_ns.len() > 100, "{} of {sent} came", got.len());
    for arrived_ns in got.iter().map(|row| row[2] - DATE_NS) {
        let next = warps_ns.get(warps_ns.partition_point(|[_, to_ns]| *to_ns <= arrived_ns - BASE_NS));
        assert!(next.is_none_or(|[from_ns, _]| *from_ns >= arrived_ns), "{next:?} passed a packet of {arrived_ns}");
    }
}

#[test]
fn faults_meet_the_packets_on_slow_links_alike_whichever_way_those_go() {
    let faults = "fault = [
        { at = '300ms', partition = [['close'], ['far0', 'far1']] }, { at = '320ms', heal = true },
        { at = '340ms', partition = [['far0'], ['far1']], port = 9 }, { at = '341ms', heal = true },
        { at = '395ms', freeze = 'far2' }, { at = '520ms', thaw = 'far2' }]\n";
    let run = |top: &str, variable: &str, flags: &[&str]| {
        let mut scratch = Scratch::new();
        scratch.set_env(variable, "1");
        let members = chatter(&scratch, 6, 400, 500, 200_000);
        let top = format!("seed = 1\ncomputing = 'free'\n{top}\n{DATE}{ZONES}{faults}");
        scratch.run(&(top + &members), flags).exits(0);
        // A packet is dropped if the partition is there as it is sent, or as its last base latency begins.
        let from_close = scratch.rows("episode", "far0", "got").into_iter().filter(|row| row[0] < 3);
        let sent_us = Vec::from_iter(from_close.map(|row| row[1] / 1000));
        assert!(sent_us.len() > 50 && !sent_us.iter().any(|us| (298_250..319_990).contains(us)), "{sent_us:?}");
        scratch.report("episode")["digest"].take()
    };
    let digest = run("", "UNUSED", &[]);
    assert_eq!(run("cores = 4", "UNUSED", &[]), digest);
    assert_eq!(run("", "LOCKSTEP_FORCE_LANES", &[]), digest);
    assert_eq!(run("cores = 2", "LOCKSTEP_CUT_WINDOWS", &[]), digest);
    assert_eq!(run("", "UNUSED", TWO_HOSTS), digest);
}

#[test]
fn a_charged_run_on_claimed_cores_replays_on_any_number() {
    let mut scratch = Scratch::new();
    let branch = "[[branch]]\nname = 'cut'\nfault = [{ at = '301ms', partition = [['close'], ['far']] }]";
    let members = chatter(&scratch, 12, 400, 2000, SECOND_NS / 1000);
    scratch.run(&format!("cores = 4\nfork_at = '300ms'\n{ZONES}{members}{branch}"), &[]).exits(0);
    for cores in ["1", "2"] {
        scratch.set_env("LOCKSTEP_CLAIM_CORES", cores);
        scratch.check_replay("episode.cut", &[]);
    }
}

#[test]
fn a_cluster_that_cannot_fit_is_refused_with_its_size() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", member("m", &["sleep", "9"]) + "count = 1999\n" + &judge(1));
    let script = format!("ulimit -n 4096; exec {} run episode.toml", env!("CARGO_BIN_EXE_lockstep"));
    let refused = crate::support::Finished::of(scratch.other_command("sh", &["-c", &script])).exits(2);
    let said = refused.stdout + &refused.stderr;
    assert!(said.contains("2000 members need at least 8000 open files, and the host allows 4096"), "{said}");
}
