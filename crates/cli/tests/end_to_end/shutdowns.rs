//! Graceful stops, and members that fence themselves.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, TWO_HOSTS, members::*},
};

const FREE: &str = "computing = 'free'\ndate = '1970-01-01T00:00:00Z'\nseed = 1\n";

/// A server under a shell. It takes 4 s to stop, and does not flush its last words.
const SERVER: &str = r#"echo boot $(date +%s) $(cat /last); python3 -c '
import signal, socket, time
def stop(*_):
    time.sleep(4); open("/last", "w").write("clean"); exit()
signal.signal(signal.SIGTERM, stop)
server = socket.create_server(("", 80))
time.sleep(999)'; exit 9"#;

#[test]
fn a_shutdown_waits_for_every_process_and_loses_no_write() {
    let cases: [(&[(u64, &str)], _, _); 6] = [
        (&[(5, "reboot = 'db'")], "boot 9 clean\n", ""),
        (&[(5, "shutdown = 'db'")], "", ""),
        (&[(5, "shutdown = 'db'"), (6, "reboot = 'db'")], "boot 9 clean\n", ""),
        (
            &[
                (4, "signal = { member = 'db', process = 'python3', signal = 'STOP' }"),
                (5, "shutdown = 'db'"),
                (12, "restart = 'db'\nlose_unsynced = true"),
            ],
            "boot 12 clean\n",
            "",
        ),
        (&[(5, "shutdown = 'db'"), (6, "restart = 'db'")], "boot 6\n", "it lost power before its shutdown had ended"),
        (
            &[(5, "reboot = 'db'\ngrace = '2s'")],
            "boot 7\n",
            "its shutdown killed `python3`, which had outlasted the `grace`",
        ),
    ];
    for (planned, later, notice) in cases {
        let episode = format!("{FREE}{}{}{}", judge(20), member("db", &["sh", "-c", SERVER]), faults(planned));
        on_one_host_and_on(2, &episode, |run| {
            assert_eq!(run.stdout("episode", "db"), format!("boot 0\n{later}"), "{planned:?}");
            assert_eq!(run.notice_lines("episode"), notice);
        });
    }
}

#[test]
fn peers_see_connections_close_and_then_silence() {
    let client = "import socket, time
time.sleep(1)
try: socket.create_connection(('db', 80)).recv(1)
except ConnectionResetError: print('reset', int(time.time()))
time.sleep(1)
try: socket.create_connection(('db', 80), 1)
except TimeoutError: print('silent')";
    let members = member("db", &["sh", "-c", SERVER]) + &verdict_member("client", &["python3", "-c", client]);
    let (scratch, planned) = (Scratch::new(), faults(&[(5, "shutdown = 'db'")]));
    check_like_a_plain_fork(&scratch, &format!("{FREE}fork_at = '7s'\n{members}{planned}{BRANCHES}"), TWO_HOSTS);
    assert_eq!(scratch.stdout("episode.a", "client"), "reset 9\nsilent\n");
}

#[test]
fn a_long_last_answer_arrives_whole() {
    let server = "import signal, socket
link, _ = socket.create_server(('', 80)).accept()
signal.signal(signal.SIGTERM, lambda *_: exit(link.sendall(bytes(500_000))))
signal.pause()";
    let client = verdict_member("client", &["bash", "-c", "sleep 1; wc -c < /dev/tcp/db/80"]);
    let episode = format!("latency = '30ms'\n{}{client}", member("db", &["python3", "-c", server]));
    on_one_host_and_on(2, &(episode + &faults(&[(5, "shutdown = 'db'")])), |run| {
        assert_eq!(run.stdout("episode", "client"), "500000\n");
    });
}

#[test]
fn a_clean_exit_in_a_shutdown_is_no_verdict_but_any_other_is() {
    for (on_term, reason) in [
        ("exit 0", "app was killed and not restarted"),
        ("exit 2", "app exited with 2"),
        ("kill -SEGV $$", "app exited with 139"),
    ] {
        let app = verdict_member("app", &["sh", "-c", &format!("trap 'echo bye; {on_term}' TERM; sleep 1h & wait")]);
        let scratch = Scratch::new();
        scratch.run(&(app + &faults(&[(5, "shutdown = 'app'")])), &[]).exits(1);
        assert_eq!(scratch.report("episode")["reason"], reason);
        assert_eq!(scratch.stdout("episode", "app"), "bye\n");
    }
}

#[test]
fn a_member_fences_itself_and_does_nothing_more() {
    for (fence, later) in [
        ("busybox reboot -nf; echo survived", "boot 5\n"),
        ("busybox poweroff -nf; echo survived", ""),
        ("echo b > /proc/sysrq-trigger; echo survived", "boot 5\n"),
        ("echo > /dev/watchdog; sleep 59.9; echo alive; sleep 0.1; echo survived", "alive\nboot 65\n"),
        ("echo V > /dev/watchdog", ""),
    ] {
        let script = format!("echo boot $(date +%s); mkdir /booted && sync && sleep 5 && {{ {fence}; }}; sleep 1h");
        let episode = format!("date = '1970-01-01T00:00:00Z'\n{}{}", judge(200), member("db", &["sh", "-c", &script]));
        let scratch = Scratch::new();
        scratch.run(&format!("computing = 'free'\nlatency = '5ms'\n{episode}"), TWO_HOSTS).exits(0);
        assert_eq!(scratch.stdout("episode", "db"), format!("boot 0\n{later}"), "{fence}");
        scratch.run(&episode, &[]).exits(0);
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn a_member_goes_down_cleanly_when_a_command_asks_its_init() {
    for (request, later) in [
        ("busybox reboot", "bye\nboot\n"),
        ("ln -s $(which busybox) /halt; /halt", "bye\n"),
        ("busybox poweroff", "bye\n"),
        (r"printf 'i\31\11\3\1\0\0\0%s\0\0\0' 6 > /dev/initctl", "bye\nboot\n"),
        ("kill 1; busybox kill -USR1 1; sleep 1; echo on", "on\n"),
        ("echo c > /proc/sysrq-trigger", ""),
        ("echo 1 > /proc/sys/kernel/panic; echo c > /proc/sysrq-trigger", "boot\n"),
    ] {
        let script = format!(
            "trap 'echo bye; exit' TERM; echo boot; mkdir /booted && sync && {{ {request}; }} & sleep 1h & wait"
        );
        let scratch = Scratch::new();
        scratch.run(&format!("{FREE}{}{}", judge(20), member("db", &["sh", "-c", &script])), &[]).exits(0);
        assert_eq!(scratch.stdout("episode", "db"), format!("boot\n{later}"), "{request}");
    }
}

#[test]
fn a_faults_grace_binds_a_shutdown_that_a_program_began() {
    let script =
        "trap '' TERM; echo boot $(date +%s); mkdir /booted && busybox poweroff && sleep 15 && echo alive; sleep 1h";
    for (fault, later) in [("shutdown = 'db'\ngrace = '1s'", ""), ("reboot = 'db'\ngrace = '1s'", "boot 6\n")] {
        let db = member("db", &["sh", "-c", script]);
        let scratch = Scratch::new();
        scratch.run(&format!("{FREE}{}{db}{}", judge(200), faults(&[(5, fault)])), &[]).exits(0);
        assert_eq!(scratch.stdout("episode", "db"), format!("boot 0\n{later}"), "{fault}");
    }
}

#[test]
fn the_command_that_asks_for_a_reboot_can_succeed() {
    let script = "trap : TERM; mkdir /booted || exec sleep 1h; busybox reboot; echo $?";
    let scratch = Scratch::new();
    scratch.run(&format!("{FREE}{}{}", judge(20), member("db", &["sh", "-c", script])), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "db"), "0\n");
    assert!(scratch.read("out/episode/db.stderr").contains("File exists"), "it has booted again");
}

#[test]
fn a_fork_or_a_fault_may_come_before_the_news_of_a_reset() {
    let db = member("db", &["sh", "-c", "echo boot; mkdir /booted && sync && sleep 5 && busybox reboot -nf; sleep 1h"]);
    let start = format!("{FREE}latency = '10ms'\n{}{db}", judge(9));
    let scratch = Scratch::new();
    scratch.run(&start, &[]).exits(0);
    let at_ns = scratch.record("episode").members[1].notices[0].at_ns + 5 * MILLISECOND_NS;
    for (fault, boots) in [("relaunch", 2), ("freeze", 2), ("restart", 2), ("reboot", 2), ("kill", 1), ("shutdown", 1)]
    {
        let branch = format!("[[branch]]\nname = 'a'\nfault = [{{ at = '{at_ns}ns', {fault} = 'db' }}]");
        scratch.run(&(start.clone() + &branch), TWO_HOSTS).exits(0);
        assert_eq!(scratch.stdout("episode.a", "db"), "boot\n".repeat(boots), "{fault}");
    }
}

#[test]
fn a_reboot_or_a_relaunch_must_start_the_command_again() {
    let members = member("s", &["sh", "-c", "trap 'sleep 20; exit' TERM; sleep 1d & wait"]) + &judge(99);
    let scratch = Scratch::new();
    for (actions, outcome) in
        [("reboot kill", "incomplete"), ("shutdown relaunch", "incomplete"), ("reboot kill restart", "pass")]
    {
        let faults = (1..).zip(actions.split(' ')).map(|(at_s, action)| format!("{{at = '{at_s}s', {action} = 's'}},"));
        scratch.run(&format!("computing = 'free'\nfault = [{}]\n{members}", String::from_iter(faults)), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{actions}");
    }
}

#[test]
fn a_branchs_reboot_keeps_its_trunk_going() {
    let faults = "fault = [{at = '7s', shutdown = 'v'}]\nbranch = [{name = 'b', fault = [{at = '15s', reboot = 'v'}]}]";
    Scratch::new().run(&format!("{faults}\n{}", verdict_member("v", &["sleep", "20"])), &[]).ok();
}

#[test]
fn a_process_that_shuts_down_first_has_the_others_to_itself_within_the_grace() {
    let init = r#"say() { echo $1 $(date +%s); }
(trap 'say child; exit' TERM; sleep 999 & wait) &
trap 'say init; sleep 3; exit' TERM; echo > /run/lockstep/shutdown-first; wait"#;
    let killed = "its shutdown killed `sh`, which had outlasted the `grace`";
    for (grace, lines, notice) in [("5s", "init 5\nchild 8\n", ""), ("2s", "init 5\n", killed)] {
        let planned = faults(&[(5, &format!("shutdown = 'db'\ngrace = '{grace}'"))]);
        let scratch = Scratch::new();
        scratch.run(&format!("{FREE}{}{}{planned}", judge(20), member("db", &["sh", "-c", init])), &[]).exits(0);
        assert_eq!((&*scratch.stdout("episode", "db"), &*scratch.notice_lines("episode")), (lines, notice));
    }
}
