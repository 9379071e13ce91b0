//! With free computing, members that compute together run side by side, on cores that nobody else wants.

use crate::support::{
    Farm, Scratch, eventually,
    members::{judge, member},
    processes::guests_under,
};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use std::collections::BTreeSet;

fn cores_of(pid: Option<Pid>) -> impl Iterator<Item = usize> {
    let set = sched_getaffinity(pid).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(move |core| set.is_set(*core))
}

const SPIN: [&str; 3] = ["sh", "-c", "while :; do i=$((i + 1)); done"];

/// Two cores with two busy members, which are paused. Gives their cluster, and their processes.
fn pair(computing: &str) -> (Farm, String, Vec<i32>) {
    let mut two = CpuSet::new();
    cores_of(None).take(2).for_each(|core| two.set(core));
    sched_setaffinity(None, &two).unwrap();
    assert_eq!(std::thread::available_parallelism().unwrap().get(), 2, "this test needs two cores");
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_OWN_CORES", &format!("lockstep-test-{}", std::process::id()));
    let (farm, busy) = (Farm::up_in(scratch, 1), member("m", &["sh", "-c", "while [ -d / ]; do i=$((i + 1)); done"]));
    let episode = format!("limit = '2h'\ncomputing = '{computing}'\n{busy}count = 2\n{}", judge(3600));
    let pair = farm.start(&episode, &["--until", "1s"]);
    // A launcher's process is not pinned.
    let is_pinned = |pid: &i32| cores_of(Pid::from_raw(*pid)).count() == 1;
    let guests: Vec<_> = guests_under(&farm.up).into_iter().filter(is_pinned).collect();
    (farm, pair, guests)
}

fn count_cores(guests: &[i32]) -> usize {
    guests.iter().flat_map(|pid| cores_of(Pid::from_raw(*pid))).collect::<BTreeSet<_>>().len()
}

#[test]
fn members_that_are_charged_keep_to_one_core_however_many_are_idle() {
    let (farm, pair, guests) = pair("charged");
    let ticks_of = |pid| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    };
    let used_ms = || 10 * guests.iter().map(ticks_of).sum::<u64>();
    let began_ms = used_ms();
    farm.lockstep(&["resume", &pair]).ok();
    // A shard that is moving to the other core is on both for a moment, in which no member runs.
    let mut apart_at_ms = BTreeSet::new();
    eventually("they have worked for as long as lanes need", || {
        if count_cores(&guests) == 1 {
            apart_at_ms.clear();
        }
        apart_at_ms.insert(used_ms());
        assert!(apart_at_ms.len() < 8, "they run side by side");
        (used_ms() > began_ms + 3000).then_some(())
    });
}

#[test]
fn a_free_core_is_borrowed_and_goes_back_to_a_newcomer_and_at_a_pause() {
    let (farm, pair, guests) = pair("free");
    let used = || count_cores(&guests);
    assert_eq!(used(), 1);

    farm.lockstep(&["resume", &pair]).ok();
    eventually("the pair borrows a core", || (used() == 2).then_some(()));
    let newcomer = farm.start(&format!("limit = '2h'\n{}{}", member("m", &SPIN), judge(3600)), &[]);
    eventually("it gives that back", || (used() == 1).then_some(()));
    let since_ns = farm.clock_ns(&pair);
    eventually("it goes on with one", || {
        assert_eq!(used(), 1);
        (farm.clock_ns(&pair) > since_ns + 200_000_000).then_some(())
    });

    farm.lockstep(&["pause", &newcomer]).ok();
    eventually("it borrows the core again", || (used() == 2).then_some(()));
    farm.lockstep(&["pause", &pair]).ok();
    assert_eq!(used(), 1);
}

/// Each member prints when each of its bursts ends, while a second thread of its own wakes now and then.
const BURSTS: &str = "import hashlib, threading, time
def nap():
    while True: time.sleep(0.03)
threading.Thread(target=nap, daemon=True).start()
for hashes in [1000, 2000, 60_000] * 6:
    digest = b''
    for _ in range(hashes): digest = hashlib.sha256(digest).digest()
    print(time.monotonic(), digest.hex(), flush=True)";

#[test]
fn long_bursts_of_several_members_replay_through_a_fork_and_a_kill() {
    let branches = "[[branch]]\nname = 'calm'\n[[branch]]\nname = 'killed'\n\
        fault = [{ at = '121ms', kill = 'm1' }, { at = '133ms', restart = 'm1' }]";
    let members = member("m", &["python3", "-S", "-c", BURSTS]);
    let episode = format!("fork_at = '105ms'\n{members}count = 3\nverdict = true\n{branches}");
    let scratch = Scratch::new();
    scratch.run(&episode, &[]).exits(0);
    ["episode.calm", "episode.killed"].into_iter().for_each(|name| scratch.check_replay(name, &[]));
}
