//! Members with several CPUs.

use crate::support::{
    Scratch, TWO_HOSTS,
    members::{faults, judge, verdict_member},
    programs::program_episode,
    repository,
};

#[test]
fn programs_find_them_wherever_they_look() {
    let looks = "nproc; getconf _NPROCESSORS_CONF; grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat; \
        lscpu -p=CORE | grep -v '#' | sort -u | wc -l; grep Cpus_allowed /proc/self/status | cut -f2; \
        cat /sys/devices/system/cpu/online /sys/fs/cgroup/cpuset.cpus.effective; taskset -c 1,3 nproc";
    let scratch = Scratch::new();
    scratch.run(&(verdict_member("m", &["sh", "-c", looks]) + "cpus = 6"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m").replace('\n', " "), "6 6 6 6 6 3f 0-5 0-5 0-5 2 ");
    let refused = scratch.run(&(judge(1) + "cpus = 0"), &[]).exits(2).stderr;
    assert!(refused.contains("use a number from 1 to 64"), "{refused}");
}

#[test]
fn the_machines_busy_time_outlasts_its_processes_and_not_its_boot() {
    let script = "busy() { cut -d' ' -f3 /proc/stat | head -1; }; busy
        [ -e /second ] && exit; [ -e /first ] && touch /second; touch /first; sync
        (timeout 0.1 sh -c 'while :; do :; done' &); sleep 1; busy; sleep 1h";
    let scratch = Scratch::new();
    let plan = faults(&[(5, "relaunch = 'm'"), (10, "restart = 'm'")]);
    scratch.run(&(verdict_member("m", &["sh", "-c", script]) + &plan), &[]).exits(0);
    let ticks: Vec<u64> = scratch.stdout("episode", "m").lines().map(|line| line.parse().unwrap()).collect();
    assert!(ticks[..4].is_sorted() && ticks[3] >= 18 && ticks[4] + 9 < ticks[3], "{ticks:?}");
}

#[test]
fn their_charges_overlap_and_a_replay_has_the_same() {
    let mut scratch = Scratch::new();
    scratch.compile("programs/several_cpus.c", &[]);
    scratch.run(&(program_episode("1m", &[]) + "cpus = 3"), &[]).exits(0);
    scratch.set_env("LOCKSTEP_CUT_WINDOWS", "1");
    scratch.check_replay("episode", &[]);
}

#[test]
fn with_free_computing_the_seed_names_the_run_wherever_turns_end() {
    let members = format!("{}cpus = 3\n{}", program_episode("1m", &[]), judge(1));
    let episode = format!("computing = 'free'\nseed = 7\ndate = '2027-01-05T12:00:00Z'\n{members}");
    let mut scratch = Scratch::new();
    scratch.compile("programs/several_cpus.c", &[]).run(&episode, &[]).exits(0);
    let digest = scratch.record("episode").digest().unwrap();
    scratch.set_env("LOCKSTEP_CUT_WINDOWS", "1");
    scratch.run(&episode, TWO_HOSTS).exits(0);
    assert_eq!(scratch.record("episode").digest().unwrap(), digest);
}

/// Each way's name, with the nanoseconds of a round and of the work in it.
fn hand_overs(scratch: &Scratch, keys: &str, arguments: &[&str]) -> Vec<(String, u64, u64)> {
    scratch.run(&format!("{keys}{}cpus = 2", program_episode("1m", arguments)), &[]).ok();
    let way = |line: &str| {
        let [name, round, work] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        (name.to_owned(), round.parse().unwrap(), work.parse().unwrap())
    };
    scratch.stdout("episode", "guest").lines().map(way).collect()
}

#[test]
fn a_spin_ends_soon_after_the_store_that_it_waits_for() {
    let mut scratch = Scratch::new();
    let ways = hand_overs(scratch.compile("programs/hand_overs.c", &[]), "", &["200", "0"]);
    // A round has two hand-overs, and 4,000 of those must fit in 5 s with much to spare.
    assert!(ways.len() == 12 && ways.iter().all(|(_, round_ns, _)| *round_ns < 1_000_000), "{ways:?}");
    scratch.set_env("LOCKSTEP_CUT_WINDOWS", "1");
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_spin_is_found_after_work_that_was_looked_at_in_vain() {
    let scratch = Scratch::new();
    scratch.compile("programs/spin_after_work.c", &[]).run(&(program_episode("1m", &[]) + "cpus = 2"), &[]).ok();
    let round_ns: u64 = scratch.stdout("episode", "guest").trim().parse().unwrap();
    assert!(round_ns < 1_000_000, "{round_ns}");
}

#[test]
fn a_spin_lasts_as_long_as_the_work_that_it_waits_for() {
    let scratch = Scratch::new();
    let ways = hand_overs(scratch.compile("programs/hand_overs.c", &[]), "", &["40", "1000000", "pausing"]);
    let [(_, round_ns, work_ns)] = ways[..] else { panic!("{ways:?}") };
    assert!((work_ns / 2..work_ns * 3).contains(&round_ns), "{ways:?}");
    scratch.check_replay("episode", &[]);
}

#[test]
fn work_that_a_store_only_steers_is_charged_in_full() {
    let scratch = Scratch::new();
    scratch.compile("programs/steered_work.c", &[]).run(&(program_episode("1m", &[]) + "cpus = 2"), &[]).ok();
    // Taken for a spin, it reads about 80%.
    let percents: Vec<u64> = scratch.stdout("episode", "guest").lines().map(|line| line.parse().unwrap()).collect();
    assert!(percents.len() == 2 && percents.iter().all(|percent| *percent >= 90), "{percents:?}");
    scratch.check_replay("episode", &[]);
}

#[test]
fn with_free_computing_the_seed_names_hand_overs() {
    for way in ["bare", "tickets", "processes", "backing_off"] {
        let [first, second] = [false, true].map(|cuts_windows| {
            let mut scratch = Scratch::new();
            if cuts_windows {
                scratch.set_env("LOCKSTEP_CUT_WINDOWS", "1");
            }
            scratch.compile("programs/hand_overs.c", &[]);
            let keys = "computing = 'free'\nseed = 7\ndate = '2027-01-05T12:00:00Z'\n";
            (hand_overs(&scratch, keys, &["200", "1000", way]), scratch.record("episode").digest().unwrap())
        });
        assert!(first == second && first.0[0].1 < 100_000, "{first:?} {second:?}");
    }
}

#[test]
fn go_java_and_python_hand_over_by_spinning() {
    let scratch = Scratch::new();
    scratch.compile("programs/spins/spin.go", &[]);
    let folder = repository("crates/cli/tests/programs/spins");
    scratch.shell(&format!("cp -r {folder:?} app && mv program app && javac app/Spin.java"));
    for command in [&["/app/program"][..], &["java", "-Xmx128m", "-cp", "/app", "Spin"], &["python3", "/app/spin.py"]] {
        let member = verdict_member("guest", command);
        scratch.run(&format!("limit = '1m'\n{member}cpus = 2\nfiles = {{ '/app' = 'app' }}"), &[]).ok();
        let hand_over_ns: u64 = scratch.stdout("episode", "guest").trim().parse().unwrap();
        assert!(hand_over_ns < 1_250_000, "{command:?}: {hand_over_ns}");
        scratch.check_replay("episode", &[]);
    }
}

/// The program prints how many races it has had. Linux has some in every run, and here some seed must.
fn check_races_and_replays(scratch: &Scratch, cpus: u32, command: &[&str]) {
    let member = verdict_member("guest", command);
    let has_raced = (0..200).any(|seed| {
        scratch
            .run(&format!("seed = {seed}\nlimit = '1m'\n{member}cpus = {cpus}\nfiles = {{ '/app' = 'app' }}"), &[])
            .ok();
        scratch.stdout("episode", "guest").trim().parse::<u64>().unwrap() > 0
    });
    assert!(has_raced, "{command:?}");
    scratch.check_replay("episode", &[]);
}

fn with_windows(then: &str) -> Scratch {
    let scratch = Scratch::new();
    scratch.shell(&format!("cp -r {:?} app && {then}", repository("crates/cli/tests/programs/windows")));
    scratch
}

#[test]
fn short_windows_race_in_c() {
    let scratch = with_windows("true");
    scratch.compile("programs/windows/window.c", &[]).shell("mv program app");
    for (cpus, way) in [(2, "threads"), (2, "processes"), (2, "increments"), (1, "threads")] {
        check_races_and_replays(&scratch, cpus, &["/app/program", way]);
    }
}

#[test]
fn short_windows_race_in_go() {
    let scratch = with_windows("true");
    scratch.compile("programs/windows/window.go", &[]).shell("mv program app");
    check_races_and_replays(&scratch, 2, &["/app/program"]);
}

#[test]
fn short_windows_race_in_java() {
    check_races_and_replays(&with_windows("javac app/Window.java"), 2, &["java", "-Xmx128m", "-cp", "/app", "Window"]);
}

#[test]
fn short_windows_race_in_python() {
    let scratch = with_windows("true");
    for way in ["threads", "processes"] {
        check_races_and_replays(&scratch, 2, &["python3", "/app/window.py", way]);
    }
}

#[test]
fn brief_programs_that_mostly_sleep_race_too() {
    let scratch = with_windows("true");
    scratch.compile("programs/windows/append.go", &[]).shell("mv program app");
    check_races_and_replays(&scratch, 4, &["/app/program"]);
    check_races_and_replays(&scratch, 4, &["python3", "/app/value.py"]);
}

#[test]
fn the_machines_idle_time_never_goes_back() {
    let script = "for i in 1 2 3; do timeout 0.5 sh -c 'while :; do :; done' & done
        for i in $(seq 150); do read -r _ _ _ _ idle _ < /proc/stat; echo $idle; [ $((i % 5)) = 0 ] && sleep 0.003; done";
    let scratch = Scratch::new();
    let episode = verdict_member("m", &["sh", "-c", script]) + "cpus = 2\n";
    scratch.run(&episode, &[]).exits(0);
    let ticks: Vec<u64> = scratch.stdout("episode", "m").lines().map(|line| line.parse().unwrap()).collect();
    assert!(ticks.len() == 150 && ticks.is_sorted(), "{ticks:?}");
}
