//! From a cluster, or from a folder of results, to a backtrace in gdb.

use crate::support::{Farm, Scratch, programs::program_episode};

fn backtraces(scratch: &Scratch, core: &str) -> String {
    scratch.shell(&format!("gdb -nx -batch -ex 'thread apply all bt' -ex 'p *account' program {core} 2>&1 || true"))
}

#[test]
fn a_live_process_is_saved_with_all_its_threads() {
    let farm = Farm::up(1);
    farm.compile("programs/crasher.c", &["-g", "-O0"]);
    let id = farm.start(&program_episode("1m", &[]), &["--until", "5s"]);
    assert_eq!(farm.lockstep(&["core", &id, "guest", "2"]).ok(), "guest.2.core");
    let said = backtraces(&farm, "guest.2.core");
    assert!(["sleep", "in settle", "in main", "in wait_for_work"].iter().all(|frame| said.contains(frame)), "{said}");
    assert!(farm.path("guest.2.core").metadata().unwrap().len() < 4 << 20);
    assert_eq!(farm.clock_ns(&id), 5_000_000_000);
    assert!(farm.lockstep(&["core", &id, "guest", "99"]).stderr.contains("guest has no process 99"));
}

#[test]
fn a_replay_shows_where_a_process_is_stuck_and_goes_on_the_same() {
    let farm = Farm::up(1);
    farm.compile("programs/crasher.c", &["-g", "-O0"]).run(&program_episode("300ms", &["stuck"]), &[]).exits(1);
    let id = farm.lockstep(&["replay", "out/episode", "--until", "100ms"]).ok();
    let said = backtraces(&farm, &farm.lockstep(&["core", &id, "guest", "2"]).ok());
    assert!(said.contains("search_for_ever ()"), "{said}");
    farm.lockstep(&["resume", &id]).ok();
    assert!(farm.lockstep(&["wait", &id]).exits(1).stdout.contains("timeout"));
}

#[test]
fn a_crash_leaves_a_core_only_when_it_is_replayed() {
    let scratch = Scratch::new();
    scratch.compile("programs/crasher.c", &["-g", "-O0"]);
    let printed = scratch.run(&program_episode("1m", &[]), &[]).exits(1).stdout;
    assert!(printed.contains("lockstep replay out/episode") && !scratch.path("out/episode/guest.2.core").exists());
    let printed = scratch.lockstep(&["replay", "out/episode"]).exits(1).stdout;
    assert!(printed.contains("replays/episode/guest.2.core"), "{printed}");
    let said = backtraces(&scratch, "replays/episode/guest.2.core");
    assert!(["SIGSEGV", "settle (account", "balance = 4711"].iter().all(|words| said.contains(words)), "{said}");
}
