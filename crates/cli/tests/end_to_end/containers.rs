//! Namespaces and control groups, as the usual tools drive them, through forks, power losses and replays.

use crate::support::{
    Farm, Scratch,
    members::{member, on_one_host_and_on, verdict_member},
    programs::program_episode,
};

/// Puts a web server in a namespace behind a bridge, and routes to that of the other member.
const NODE: &str = "
    own=10.244.$0 other=10.244.$((1 - $0))
    ip link add pods type bridge && ip address add $own.1/24 dev pods && ip link set pods up
    ip netns add pod && ip link add near type veth peer name eth0 netns pod && ip link set near master pods up
    ip -n pod address add $own.2/24 dev eth0 && ip -n pod link set eth0 up && ip -n pod route add default via $own.1
    ip route add $other.0/24 via 10.0.0.$((2 - $0)) && echo 1 > /proc/sys/net/ipv4/ip_forward
    mkdir -p /site && echo pod$0 > /site/index.html && ip netns exec pod busybox httpd -h /site
    ask() { ip netns exec pod curl --silent --max-time 2 $other.2 || echo curl gave $?; }
    for second in 5 15 25 35; do sleep $((second - $(cut -d. -f1 /proc/uptime))); ask; done
    sleep 5
";

#[test]
fn pods_on_two_members_reach_each_other_through_a_fork_and_a_power_loss() {
    let faults = "fault = [{ at = '10s', kill = 'second' }, { at = '20s', restart = 'second' }]";
    let episode = format!(
        "fork_at = '8s'\n{}{}[[branch]]\nname = 'calm'\n[[branch]]\nname = 'lost'\n{faults}\n",
        verdict_member("first", &["sh", "-ec", NODE, "0"]),
        member("second", &["sh", "-ec", NODE, "1"]),
    );
    on_one_host_and_on(2, &episode, |scratch| {
        assert_eq!(scratch.stdout("episode.calm", "first"), "pod1\n".repeat(4));
        assert_eq!(scratch.stdout("episode.lost", "first"), "pod1\ncurl gave 28\npod1\npod1\n");
    });
}

#[test]
fn a_replay_has_the_same_kills_and_delays_for_memory() {
    let script = r#"
        echo 1 > /proc/sys/vm/overcommit_memory
        cd /sys/fs/cgroup && echo +memory +cpu > cgroup.subtree_control && mkdir small slow
        echo 40M > small/memory.max && echo 20000 > small/cpu.max && echo 30M > slow/memory.high
        inside() { sh -c 'echo 0 > $0/cgroup.procs && exec python3 -c "$1"' "$@" || echo ended with $?; }
        inside small 'held = [bytearray(1 << 20) for _ in range(100)]' &
        inside small 'held = bytearray(1 << 30)'
        inside slow 'held = bytearray(30 << 20)'
        wait && grep oom_kill small/memory.events && cat small/cpu.stat slow/memory.events slow/memory.current
    "#;
    let scratch = Scratch::new();
    scratch.run(&verdict_member("guest", &["sh", "-ec", script]), &[]).exits(0);
    let said = scratch.stdout("episode", "guest");
    assert!(said.starts_with("ended with 137\nended with 137\noom_kill 2\n") && !said.contains("high 0"), "{said}");
    scratch.lockstep(&["replay", "out/episode", "--out", "again"]).exits(0);
}

#[test]
fn a_groups_limits_on_memory_end_with_their_cause() {
    let scratch = Scratch::new();
    scratch.compile("programs/passing_limits.c", &[]).run(&program_episode("1h", &[]), &[]).ok();
}

#[test]
fn a_groups_limits_on_memory_meet_all_growth() {
    let scratch = Scratch::new();
    scratch.compile("programs/lasting_limits.c", &[]).run(&program_episode("1h", &[]), &[]).ok();
}

#[test]
fn a_copy_of_a_replay_is_not_delayed_for_what_was_held() {
    let group = "cd /sys/fs/cgroup; echo +memory > cgroup.subtree_control; mkdir g; cd g; echo 0 > cgroup.procs; exec python3 -c \"$0\"";
    let holder = "import os, time
held = b'x' * (64 << 20)
os.write(os.open('memory.high', os.O_WRONLY), b'1M')
began = time.monotonic(); time.sleep(400); time.sleep(1)
os._exit(time.monotonic() - began > 500)";
    let farm = Farm::up(1);
    farm.run(&format!("seed = 1\ncomputing = 'free'\n{}", verdict_member("m", &["sh", "-ec", group, holder])), &[])
        .exits(0);
    let replay = farm.lockstep(&["replay", "out/episode", "--until", "300s"]).ok();
    let copy = farm.lockstep(&["fork", &replay]).ok();
    farm.lockstep(&["wait", &copy]).exits(0);
}
