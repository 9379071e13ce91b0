//! Members with several CPUs.

use crate::support::{
    Scratch, TWO_HOSTS,
    members::{judge, verdict_member},
    programs::program_episode,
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
