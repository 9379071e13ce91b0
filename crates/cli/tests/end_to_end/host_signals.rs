//! Guests' host processes that are killed, stopped or flooded with signals from outside.

use crate::support::{Farm, eventually, members::*, processes::guests_under};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    thread,
    time::{Duration, Instant},
};

fn send(pid: i32, signal: Signal) {
    // A guest that has gone shows in its cluster's state.
    let _ = kill_process(Pid::from_raw(pid).unwrap(), signal);
}

/// On a host that is slowed, a guest's alarm rings again before its handler has begun. A flood does the same.
#[test]
fn timer_signals_that_come_faster_than_they_are_delivered_do_no_harm() {
    let farm = Farm::up(1);
    let id = farm.start(&member("spinner", &["sh", "-c", "while :; do :; done"]), &["--until", "100ms"]);
    let guests = guests_under(&farm.up);
    farm.lockstep(&["resume", &id]).ok();
    let end = Instant::now() + Duration::from_secs(2);
    thread::scope(|scope| {
        for &pid in guests.iter().chain(&guests) {
            scope.spawn(move || {
                while Instant::now() < end {
                    send(pid, Signal::ALARM);
                }
            });
        }
    });
    // The command gets its turn only if the loop is still preempted.
    assert_eq!(farm.lockstep(&["exec", &id, "spinner", "--", "echo", "alive"]).ok(), "alive");
}

/// Four members that send nothing and wake by turns, so that on each host nearly every turn is relayed.
/// Each ends the episode if it wakes early or skips a tick.
fn relaying_members() -> String {
    let tick = "use Time::HiRes qw(time sleep); sleep {index} / 4;
        while (1) { $before = time; sleep 1; $slept = time - $before; exit 1 if $slept < 0.999 or $slept >= 2 }";
    format!("limit = '3650d'\n{}count = 4\n", verdict_member("m", &["perl", "-e", tick]))
}

#[test]
fn a_death_in_mid_relay_fails_its_cluster_soon_and_no_other() {
    let (farm, mut dice) = (Farm::up(2), SmallRng::seed_from_u64(1));
    let bystander = farm.start(&relaying_members(), &["--until", "2s"]);
    for round in 0..12 {
        let (spread, others) = (["1", "2"][round % 2], guests_under(&farm.up));
        let id = farm.start(&relaying_members(), &["--spread", spread, "--until", "2s"]);
        let guests: Vec<_> = guests_under(&farm.up).into_iter().filter(|pid| !others.contains(pid)).collect();
        for id in [&id, &bystander] {
            farm.lockstep(&["resume", id]).ok();
        }
        thread::sleep(Duration::from_micros(dice.random_range(0..20_000)));
        // The turn comes to rest with a stopped process, which may be the victim or another member's.
        let [stopped, victim] = [(); 2].map(|()| guests[dice.random_range(0..guests.len())]);
        if round % 3 != 0 {
            send(stopped, Signal::STOP);
            thread::sleep(Duration::from_millis(20));
        }
        send(victim, Signal::KILL);

        // A guest that only stops answering is given up after two minutes, so that must not be how this ends.
        let killed = Instant::now();
        farm.lockstep(&["wait", &id]).exits(3);
        assert!(killed.elapsed() < Duration::from_secs(60), "round {round}");
        let status = farm.status(&id);
        assert!(status["report"]["reason"].as_str().unwrap().contains("killed"), "round {round}: {status}");
        let warps = farm.lockstep(&["warps", &id]).json_lines();
        assert!(warps.iter().map(|warp| warp["seq"].as_u64().unwrap()).eq(1..=warps.len() as u64));
        assert!(warps.iter().flat_map(|warp| ["from_ns", "to_ns"].map(|end| warp[end].as_u64().unwrap())).is_sorted());
        eventually("its guests are gone", || (guests_under(&farm.up) == others).then_some(()));
        farm.lockstep(&["pause", &bystander]).ok();
    }
    assert_eq!(farm.status(&bystander)["state"], "paused");
}
