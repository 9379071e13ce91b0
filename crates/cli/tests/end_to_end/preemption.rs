//! Computing is interrupted for whatever is due, at a place that a replay finds again.

use crate::support::{
    Farm, Scratch, TWO_HOSTS,
    members::{judge, member, verdict_member},
    programs::program_episode,
    repository,
};

/// Each of these programs ends only if its loops are preempted.
fn check_is_preempted_and_replays(scratch: &Scratch, episode: &str) {
    scratch.run(episode, &[]).ok();
    scratch.check_replay("episode", &[]);
}

fn racing(command: &[&str]) -> String {
    let folder = repository("crates/cli/tests/programs/racing");
    format!("limit = '1m'\n{}files = {{ '/racing' = {folder:?} }}\n", verdict_member("guest", command))
}

#[test]
fn loops_of_every_shape() {
    let scratch = Scratch::new();
    check_is_preempted_and_replays(scratch.compile("programs/busy_loops.c", &[]), &program_episode("1m", &[]));
    assert_eq!(scratch.stdout("episode", "guest").lines().count(), 11);
}

#[test]
fn a_large_program_is_stopped_by_a_count_of_its_calls() {
    let scratch = Scratch::new();
    scratch.compile("programs/counted_calls.c", &[]);
    for cpus in ["cpus = 1", "cpus = 2"] {
        check_is_preempted_and_replays(&scratch, &(program_episode("20s", &[]) + cpus));
    }
}

#[test]
fn patched_readers_of_the_counter_replay() {
    let scratch = Scratch::new();
    for (flag, cpus) in [("-pie", "cpus = 1"), ("-no-pie", "cpus = 2")] {
        scratch.compile("programs/busy_readers.c", &[flag]);
        check_is_preempted_and_replays(&scratch, &(program_episode("20s", &[]) + cpus));
    }
}

#[test]
fn python_loses_an_update_and_does_not_beat_its_alarm() {
    check_is_preempted_and_replays(&Scratch::new(), &racing(&["python3", "/racing/race.py"]));
}

#[test]
fn a_large_heap_does_not_let_a_loop_beat_its_alarm() {
    let program = "
import signal, timeit
heap = b'x' * 200_000_000
rounds = int(0.1 * 100_000 / min(timeit.repeat('for _ in range(100_000): pass', number=1, repeat=20)))
def expire(*_): raise TimeoutError
def count():
    for _ in range(rounds): pass
    finished.append(True)
finished = []
signal.signal(signal.SIGALRM, expire)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.015)
    count()
except TimeoutError: pass
assert not finished";
    check_is_preempted_and_replays(&Scratch::new(), &verdict_member("guest", &["python3", "-c", program]));
}

#[test]
fn a_replay_sees_the_stack_no_deeper_than_its_run_did() {
    let scratch = Scratch::new();
    scratch.compile("programs/deep_stack.c", &["-pthread"]);
    for way in [&[][..], &["reading its code"]] {
        check_is_preempted_and_replays(&scratch, &program_episode("1m", way));
    }
}

#[test]
fn java_in_generated_code() {
    let scratch = Scratch::new();
    scratch.shell(&format!("javac -d app {:?}", repository("crates/cli/tests/programs/racing/Race.java")));
    let java = verdict_member("guest", &["java", "-Xmx128m", "-cp", "/app", "Race"]);
    check_is_preempted_and_replays(&scratch, &format!("limit = '1m'\n{java}files = {{ '/app' = 'app' }}"));
}

#[test]
fn node_in_generated_code() {
    check_is_preempted_and_replays(&Scratch::new(), &racing(&["node", "/racing/race.js"]));
}

#[test]
fn go_under_a_time_out() {
    check_is_preempted_and_replays(Scratch::new().compile("programs/racing/race.go", &[]), &program_episode("1m", &[]));
}

#[test]
fn another_process_sees_a_burst_and_changes_its_file() {
    let scratch = Scratch::new();
    check_is_preempted_and_replays(scratch.compile("programs/seen_in_mid_burst.c", &[]), &program_episode("1m", &[]));
}

#[test]
fn a_throttled_loop_lets_a_heartbeat_beat() {
    let program = "
import threading, time
def spin():
    while is_on: sum(range(100))
is_on, gaps = True, []
threading.Thread(target=spin).start()
open('/run/lockstep/fault', 'w').write('throttle = { member = \"guest\", by = 32 }\\n')
for _ in range(21):
    began = time.monotonic(); time.sleep(0.05); gaps.append(time.monotonic() - began)
is_on = False
assert sorted(gaps)[10] < 0.4, gaps";
    let episode = format!("guest_faults = true\n{}", verdict_member("guest", &["python3", "-c", program]));
    check_is_preempted_and_replays(&Scratch::new(), &episode);
}

#[test]
fn a_branch_is_forked_in_mid_loop() {
    let scratch = Scratch::new();
    let branches = "[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";
    let episode = format!("fork_at = '65ms'\n{}{branches}", program_episode("1m", &[]));
    scratch.compile("programs/busy_loops.c", &[]).run(&episode, &[]).ok();
    ["episode.a", "episode.b"].into_iter().for_each(|name| scratch.check_replay(name, &[]));
}

#[test]
fn a_loop_that_nothing_waits_for_is_paused_dumped_and_followed() {
    let (farm, spinner) = (Farm::up(1), member("spinner", &["sh", "-c", "while :; do i=$((i + 1)); done"]));
    let episode = spinner + &verdict_member("judge", &["sleep", "0.3"]);
    let id = farm.start(&episode, &["--until", "100ms"]);
    farm.lockstep(&["core", &id, "spinner", "2"]).ok();
    let run = farm.replay_through_the_api(&id).json();
    assert_eq!((&run["outcome"], run["not_replayable"].as_str()), (&"pass".into(), None), "{run:#}");

    farm.run(&episode, &[]).ok();
    let id = farm.lockstep(&["replay", "out/episode", "--until", "100ms"]).ok();
    farm.lockstep(&["core", &id, "spinner", "2"]).ok();
    let copy = &farm.fork(&id, &["--paused"])[0];
    let [replayed, copied] = [&id, copy].map(|id| {
        farm.lockstep(&["resume", id]).ok();
        farm.lockstep(&["wait", id, "--json"]).json()
    });
    assert_eq!((&replayed["digest"], &copied["outcome"]), (&farm.report("episode")["digest"], &"pass".into()));
    assert_eq!(farm.replay_through_the_api(copy).json()["digest"], copied["digest"]);
}

fn check_seed_names_the_run(source: &str, more: &str) {
    let scratch = Scratch::new();
    let keys = "computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'\n";
    let episode = format!("{keys}{}{more}\n{}", program_episode("1s", &[]), judge(0));
    scratch.compile(source, &[]);
    let [first, others @ ..] = [&[][..], &[], TWO_HOSTS].map(|flags| {
        scratch.run(&episode, flags).ok();
        scratch.report("episode")["digest"].clone()
    });
    assert_eq!(others, [first.clone(), first]);
    scratch.check_replay("episode", &[]);
}

#[test]
fn with_free_computing_the_seed_names_a_run_that_spins() {
    check_seed_names_the_run("programs/spin_wait.c", "");
}

#[test]
fn with_free_computing_the_seed_names_a_run_that_spins_around_a_select() {
    check_seed_names_the_run("programs/busy_select.go", "cpus = 2");
}

#[test]
fn with_free_computing_a_loop_that_counts_pays_the_same_on_any_host_and_has_a_notice() {
    let scratch = Scratch::new();
    let episode = format!("computing = 'free'\n{}cpus = 2", program_episode("1m", &[]));
    scratch.compile("programs/counting_wait.c", &[]).run(&episode, &[]).ok();
    assert!(scratch.report("episode")["notices"].to_string().contains("the seed may not name the run"));
    scratch.check_replay("episode", &[]);
}

#[test]
fn the_hosts_task_switches_do_not_show_in_saved_registers() {
    let scratch = Scratch::new();
    scratch.compile("programs/saved_header.c", &["-nostdlib", "-static"]).run(&program_episode("1m", &[]), &[]).ok();
}

#[test]
fn a_missed_place_and_other_results_are_differences() {
    let scratch = Scratch::new();
    scratch.compile("programs/host_chance.c", &[]);
    for (episode, code, said) in [
        (program_episode("1m", &[]), 1, "did not come to the place"),
        (program_episode("1m", &["/chance"]) + "results = ['/chance']", 0, "guest left other results"),
    ] {
        scratch.run(&episode, &[]).exits(code);
        let replayed = scratch.lockstep(&["replay", "out/episode"]).exits(3).stdout;
        assert!(replayed.contains(said), "{replayed}");
    }
}
