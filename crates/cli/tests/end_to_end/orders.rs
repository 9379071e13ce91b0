//! The seed varies the order of packets, threads and boots. Computing is free here, so nothing else does.

use crate::support::{
    Scratch,
    members::{MILLISECOND_NS, UDP_ECHO, member, verdict_member},
};
use itertools::Itertools;

/// The numbers that `judge` prints after `saw`, under each of some seeds.
fn seen_by_seed(members: &str) -> Vec<Vec<u64>> {
    let scratch = Scratch::new();
    let run = |seed| {
        scratch.run(&format!("computing = 'free'\nseed = {seed}\n{members}"), &[]).exits(0);
        scratch.rows("episode", "judge", "saw").concat()
    };
    (1..=8).map(run).collect()
}

fn python_judge(program: &str) -> String {
    verdict_member("judge", &["python3", "-S", "-c", program])
}

#[test]
fn either_replica_may_answer_first_and_each_link_keeps_its_order() {
    let client = "import socket, time
own, overtaken = socket.socket(type=socket.SOCK_DGRAM), 0
for _ in range(100):
    time.sleep(0.1)
    for nth in range(6): own.sendto(bytes([nth]), (f'10.0.0.{1 + nth // 3}', 9))
    order = [own.recv(1)[0] for _ in range(6)]
    assert sorted(order, key=lambda nth: nth // 3) == sorted(order)
    overtaken += order[0] == 3
print('saw', overtaken)";
    let seen = seen_by_seed(&(member("replica", &UDP_ECHO) + "count = 2\n" + &python_judge(client)));
    assert!(seen.concat().iter().all(|overtaken| (10..90).contains(overtaken)), "{seen:?}");
}

#[test]
fn a_woken_thread_runs_before_its_waker_at_a_rate_of_each_boots_own() {
    let program = "import socket, threading, time
(near, far), recorded, early = socket.socketpair(), set(), []
def take():
    while True: early.append(far.recv(1)[0] not in recorded)
threading.Thread(target=take, daemon=True).start()
for nth in range(250):
    time.sleep(0.002)
    near.send(bytes([nth]))
    recorded.add(nth)
print('saw', sum(early))";
    let (least, most) = seen_by_seed(&python_judge(program)).concat().into_iter().minmax().into_option().unwrap();
    assert!(least > 0 && most > 3 * least && most < 245, "from {least} to {most}");
}

#[test]
fn a_command_starts_within_5_ms_of_its_boot_and_before_the_next_start() {
    let judge = verdict_member("judge", &["date", "+saw %s%N"]);
    let later = verdict_member("later", &["true"]) + "start = '2ms'";
    for (episode, bound_ns) in [(judge.clone(), 5 * MILLISECOND_NS), (judge + &later, MILLISECOND_NS)] {
        let (first_ns, last_ns) = seen_by_seed(&episode).concat().into_iter().minmax().into_option().unwrap();
        assert!(last_ns < bound_ns + MILLISECOND_NS / 10 && last_ns - first_ns > bound_ns / 4, "{first_ns} {last_ns}");
    }
}

/// Patroni does this as the first process of a container.
#[test]
fn a_thread_that_waits_for_its_child_is_not_robbed_by_a_handler() {
    let program = "import os, signal, threading
def reap(*_):
    try:
        while os.waitpid(-1, os.WNOHANG)[0]: pass
    except ChildProcessError: pass
def wait_for_children():
    for _ in range(10): print('saw', os.waitpid(os.posix_spawn('/bin/sleep', ['sleep', '0.02'], {}), 0)[1])
signal.signal(signal.SIGCHLD, reap)
threading.Thread(target=wait_for_children).start()";
    assert_eq!(seen_by_seed(&python_judge(program)).concat(), [0; 80]);
}
