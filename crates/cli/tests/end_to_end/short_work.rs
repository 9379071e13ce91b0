//! Work that is far shorter than a host's tick takes time, and is charged to whoever did it.

use crate::support::{
    Scratch, TWO_HOSTS,
    members::{judge, member},
    programs::program_episode,
};

/// A test for each of these functions of `short_work.c`.
macro_rules! checks {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            let episode = program_episode("1h", &[stringify!($name)]);
            Scratch::new().compile("programs/short_work.c", &[]).run(&episode, &[]).exits(0);
        }
    )*};
}

checks! {
    recurring_jobs
    jobs_among_many_readings
    every_rare_job
    sleeps_of_no_time
    a_lone_job_before_a_write
    cpu_time_of_a_server_that_mostly_waits
    cpu_time_of_two_that_take_turns
    a_quota
    niceness
    nested_handlers
    failed_calls
    a_slow_leak
    many_threads
}

#[test]
fn every_rare_job_takes_time_on_several_cpus_and_in_a_replay() {
    let scratch = Scratch::new();
    let episode = program_episode("1h", &["every_rare_job_of_two_threads"]) + "cpus = 2";
    scratch.compile("programs/short_work.c", &[]).run(&episode, &[]).exits(0);
    scratch.check_replay("episode", &[]);
}

#[test]
fn every_job_of_a_busy_member_takes_time_on_several_hosts() {
    let episode = program_episode("1h", &["every_job_in_pieces_after_long_work"]) + &judge(1);
    Scratch::new().compile("programs/short_work.c", &[]).run(&episode, TWO_HOSTS).exits(0);
}

#[test]
fn crashes_fall_between_two_writes_that_are_close_together() {
    let program = "import os, time
ledger = os.open('/ledger', os.O_RDWR | os.O_CREAT)
print(os.read(ledger, 4).decode(), flush=True)
while True:
    os.pwrite(ledger, b'torn', 0)
    sum(range(40_000))
    os.pwrite(ledger, b'done', 0)
    time.sleep(0.001)";
    let crashes = (1..=60).map(|nth| format!("[[fault]]\nat = '{}us'\nrelaunch = 'app'\n", nth * 60_001));
    let episode = member("app", &["python3", "-S", "-c", program]) + &judge(4) + &crashes.collect::<String>();
    let scratch = Scratch::new();
    scratch.run(&episode, &[]).exits(0);
    let found = scratch.stdout("episode", "app");
    assert!(found.contains("torn") && found.contains("done"), "{found}");
}

#[test]
fn the_hosts_page_copies_after_a_fork_are_not_charged() {
    let (scratch, names) = (Scratch::new(), ["a", "b", "c", "d", "e"]);
    let branches: String = names.iter().map(|name| format!("[[branch]]\nname = '{name}'\n")).collect();
    let episode = format!("fork_at = '10s'\n{}{branches}", program_episode("1m", &["0"]));
    // A VM's first use of a page takes several times as long as a copy. In turn, each branch gets the last one's pages.
    scratch.compile("programs/after_fork.c", &[]).run(&episode, &["--jobs", "1"]).ok();
    let figures = |name| -> Vec<u64> {
        scratch.stdout(&format!("episode.{name}"), "guest").split_whitespace().map(|ns| ns.parse().unwrap()).collect()
    };
    // A copy takes as long as a new page, and the estimate of that is rough. So the best branch counts.
    let figures = names.map(figures);
    assert!(figures.iter().any(|it| matches!(it[..], [_, after_ns, new_ns] if after_ns < new_ns / 4)), "{figures:?}");
    scratch.check_replay("episode.a", &[]);
}
