//! `/run/lockstep/exec` and `lockstep_guest.exec`.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, TWO_HOSTS, members::*},
};

fn episode(driver: &[&str]) -> String {
    let driver = verdict_member("driver", driver) + "env = { PYTHONPATH = '/run/lockstep' }\n";
    format!("guest_faults = true\n{driver}{}env = {{ ROLE = 'store' }}\n", member("db", &["sleep", "1d"]))
}

#[test]
fn a_driver_runs_commands_across_a_partition_and_that_replays() {
    let driver = r#"import subprocess, threading, time
from lockstep_guest import exec, fault
def raises(kind, text, *command, **keys):
    try: exec(*command, **keys)
    except kind as error: assert text in str(error), error
    else: assert False, command
fault(partition=[["db"], ["driver"]])
done = exec("db", "hostname; echo $ROLE >&2; cat; exit 3", input="é\r\n", check=False)
assert (done.returncode, done.stdout, done.stderr) == (3, "db\né\r\n", "store\n"), done
text = "".join(map(str, range(500_000)))
assert exec("db", ["cat"], input=text).stdout == text
assert exec("db", ["head", "-c3"], input=text).stdout == "012"
assert exec("driver", ["printf", "%s|", "", "a b"]).stdout == "|a b|"
raises(subprocess.CalledProcessError, "127", "db", ["no-such-program"])
raises(ConnectionError, "no member `bd`", "bd", "true")
raises(subprocess.TimeoutExpired, "", "db", "sleep 5; touch /late", timeout=1)
assert "dropped" in exec("db", "nohup sh -c 'sleep 20; touch /daemon' &").stderr
time.sleep(30)
exec("db", "[ -e /daemon -a ! -e /late ]")
threading.Timer(1, lambda: fault(restart="db")).start()
raises(ConnectionError, "db is off, or lost power", "db", "sleep 1d")
raises(ConnectionError, "lost power", "db", "busybox poweroff -f")
raises(ConnectionError, "is off", "db", "true")
fault(restart="db")
exec("db", "cp /run/lockstep/exec /copy; /copy driver true")"#;
    on_one_host_and_on(2, &episode(&["python3", "-c", driver]), |run| run.check_replay("episode", &[]));
}

#[test]
fn the_command_streams_and_goes_on_in_forks_and_snapshots() {
    let driver = "for i in 1 2 3; do echo $i; sleep 1; done | /run/lockstep/exec db -- cat | while read i; do echo $i $(date +%s); done";
    let keys = "computing = 'free'\ndate = '1970-01-01T00:00:00Z'\nseed = 1\nlatency = '10ms'\nfork_at = '1012ms'\n";
    let scratch = Scratch::new();
    check_like_a_plain_fork(&scratch, &format!("{keys}{}{BRANCHES}", episode(&["sh", "-c", driver])), TWO_HOSTS);
    assert_eq!(scratch.stdout("episode.b", "driver"), "1 0\n2 1\n3 2\n");
}

#[test]
fn a_command_ends_with_its_callers_power() {
    let driver = "mkdir /once && sync && /run/lockstep/exec db sh -c 'sleep 5; touch /late'; sleep 9; ! /run/lockstep/exec db ls /late";
    on_one_host_and_on(2, &(episode(&["sh", "-c", driver]) + &faults(&[(2, "restart = 'driver'")])), |run| {
        assert!(run.read("out/episode/driver.stderr").contains("No such file"));
    });
}

#[test]
fn it_needs_guest_faults() {
    let scratch = Scratch::new();
    scratch.run(&episode(&["sh", "-c", "/run/lockstep/exec db true"]).replace("guest_faults = true", ""), &[]).exits(1);
    assert!(scratch.read("out/episode/driver.stderr").contains("must set `guest_faults = true`"));
}

#[test]
fn a_driver_gets_all_the_output_or_no_success() {
    let driver = r#"on_db() { /run/lockstep/exec db "$@" | (sleep 10; wc -c); echo ${PIPESTATUS[0]}; }
on_db python3 -c "import fcntl; fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20); print(end='x' * 1000000)"
on_db sh -c '(for n in 1 2 3 4; do sleep 3; echo; done) &'
on_db sh -c '(while sleep 3; do echo; done) &' | tail -1"#;
    let scratch = Scratch::new();
    scratch.run(&episode(&["bash", "-c", driver]), &[]).ok();
    assert_eq!(scratch.stdout("episode", "driver"), "1000000\n0\n4\n0\n255\n");
}

#[test]
fn an_exit_at_a_shutdown_reaches_the_driver() {
    let driver = r#"/run/lockstep/exec db sh -c "trap 'echo bye; exit 7' TERM; sleep 100 & wait"; [ $? = 7 ]"#;
    let episode = format!("latency = '10ms'\n{}{}", episode(&["sh", "-c", driver]), faults(&[(10, "reboot = 'db'")]));
    Scratch::new().run(&episode, &["--repeat", "5"]).ok();
}

#[test]
fn only_a_daemons_silence_leaves_a_success() {
    let driver = r#"on_db() { /run/lockstep/exec db sh -c "$1"; echo $?; }
on_db '(sleep 2; echo thawed) &'
on_db '(sleep 30; echo last) &'
on_db '(sleep 99; echo cut) &'
on_db 'sleep 99 | sort &'
for way in nohup setsid; do on_db "$way sh -c 'while sleep 9; do :; done' &"; done
on_db 'python3 -c "import socket; socket.create_server((str(), 80)).accept()" 2>&1 | cat &'"#;
    let scratch = Scratch::new();
    let frozen = faults(&[(1, "freeze = 'db'"), (9, "thaw = 'db'")]);
    scratch.run(&format!("computing = 'free'\n{}{frozen}", episode(&["sh", "-c", driver])), &[]).ok();
    assert_eq!(scratch.stdout("episode", "driver"), "thawed\n0\nlast\n0\n255\n255\n0\n0\n0\n");
}

#[test]
fn a_server_of_datagrams_and_a_loop_with_a_log_are_daemons_and_a_child_of_su_is_none() {
    let driver = r#"on_db() { /run/lockstep/exec db sh -c "$1"; echo $?; }
on_db 'python3 -c "import socket; socket.socket(type=socket.SOCK_DGRAM).recv(1)" 2>&1 | cat | cat &'
on_db 'while sleep 1; do date; done > /log &'
on_db 'su nobody -s /bin/sh -c "(sleep 8; echo last) &"'"#;
    let scratch = Scratch::new();
    scratch.run(&episode(&["sh", "-c", driver]), &[]).ok();
    assert_eq!(scratch.stdout("episode", "driver"), "0\n0\nlast\n0\n");
}

#[test]
fn a_filter_goes_with_a_daemon_only_once_it_has_passed_on_what_others_wrote() {
    let driver = r#"on_db() { /run/lockstep/exec db bash -c "$1"; echo $?; }
on_db 'exec > >(sort); setsid sleep 1d & echo mine'
on_db 'exec > >(cat | grep mine); setsid sleep 1d & /bin/echo mine'
on_db 'exec > >(cat | tee /log); setsid sleep 1d & echo mine'
on_db 'setsid sh -c "/bin/echo its; sleep 1d" | sort &'"#;
    let scratch = Scratch::new();
    scratch.run(&format!("computing = 'free'\n{}", episode(&["sh", "-c", driver])), &[]).ok();
    assert_eq!(scratch.stdout("episode", "driver"), "255\n255\nmine\n0\n0\n");
}
