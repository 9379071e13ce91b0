//! Whole programs in guests: Go's runtime, shells and the JVM, and what a user is told when one dies.

use crate::support::{Scratch, members::verdict_member, programs::program_episode, repository};
use serde_json::json;
use std::process::Command;

fn episode(command: &[&str], more: &str) -> String {
    verdict_member("app", command) + more
}

/// Runs a failing episode, and gives its member's exit code and only notice.
fn failure(scratch: &Scratch, episode: &str) -> (i64, String) {
    let summary = scratch.run(episode, &[]).exits(1);
    let report = scratch.report("episode");
    let [notice] = &report["notices"].as_array().unwrap()[..] else { panic!("{report:#}") };
    let text = notice["text"].as_str().unwrap();
    assert!(summary.stdout.contains(text) || summary.stderr.contains(text), "{summary:?}");
    (report["exit_codes"]["app"].as_i64().unwrap(), text.to_owned())
}

#[test]
fn a_static_go_program_gets_threads_signals_preemption_and_cluster_time() {
    let scratch = Scratch::new();
    scratch.compile("programs/runtime.go", &[]).run(&program_episode("1h", &[]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest").lines().count(), 6);
    assert!(scratch.skipped_seconds("episode") > 1790.0);
}

#[test]
fn nodes_timers_and_http_run_on_cluster_time() {
    let scratch = Scratch::new();
    let script = "
        const started = performance.now(), minutes = () => Math.round((performance.now() - started) / 60e3);
        const server = require('http').createServer((_, reply) => setTimeout(() => reply.end('late'), 120e3));
        server.listen(80, () => setTimeout(async () => {
            console.log(minutes(), await (await fetch('http://app/')).text(), minutes());
            await fetch('http://app/', { signal: AbortSignal.timeout(60e3) }).catch(() => console.log(minutes()));
            process.exit();
        }, 600e3));";
    scratch.run(&episode(&["node", "-e", script], ""), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "app"), "10 late 12\n13\n");
    assert!(scratch.skipped_seconds("episode") > 720.0);
}

#[test]
fn warps_resume_once_spinners_sleep_or_stop_however_the_program_is_linked() {
    for linking in ["-pie", "-no-pie", "-static", "-static-pie", "-Wl,-z,max-page-size=0x200000"] {
        let scratch = Scratch::new();
        scratch.compile("programs/spinners.c", &[linking]).run(&program_episode("11m", &[]), &[]).exits(0);
        assert!(scratch.skipped_seconds("episode") > 599.0, "{linking}");
    }
}

#[test]
fn sanitizers_pass_a_sound_program_and_catch_mistakes() {
    let scratch = Scratch::new();
    let mistakes = [
        ("-fsanitize=address", "overflow", "AddressSanitizer: heap-buffer-overflow"),
        ("-fsanitize=address", "leak", "LeakSanitizer: detected memory leaks"),
        ("-fsanitize=thread", "race", "ThreadSanitizer: data race"),
    ];
    for (flag, mistake, finding) in mistakes {
        scratch.compile("programs/sanitized.c", &[flag]).run(&program_episode("1h", &["none"]), &[]).exits(0);
        scratch.run(&program_episode("1h", &[mistake]), &[]).exits(1);
        let stderr = scratch.read("out/episode/guest.stderr");
        assert!(stderr.contains(finding), "{stderr}");
    }
}

#[test]
fn a_crash_is_explained() {
    let scratch = Scratch::new();
    let crashes = [
        ("*(volatile int *)8 = 1;", 139, "SIGSEGV at /app+", "it wrote to 0x8, where nothing is mapped"),
        ("((void (*)())16)();", 139, "SIGSEGV at 0x10", "it jumped to 0x10, where nothing is mapped"),
        ("main();", 139, "SIGSEGV at /app+", "its stack overflowed"),
        ("volatile int zero = 0; return 7 / zero;", 136, "SIGFPE at /app+", "it divided by zero"),
        ("__builtin_abort();", 134, "libc.so.6+", "it aborted"),
    ];
    for (body, code, place, cause) in crashes {
        scratch.write("app.c", format!("int main() {{ {body} }}"));
        assert!(
            Command::new("gcc").args(["app.c", "-o", "app"]).current_dir(scratch.path("")).status().unwrap().success()
        );
        let (exit_code, notice) = failure(&scratch, &episode(&["/app"], r#"files = { "/app" = "app" }"#));
        assert_eq!(exit_code, code, "{notice}");
        assert!(
            notice.starts_with("app (process 2) crashed") && notice.contains(place) && notice.contains(cause),
            "{notice}"
        );
    }
}

#[test]
fn a_program_that_cannot_start_is_explained() {
    let scratch = Scratch::new();
    for (contents, cause) in [("#!/bin/sh\r\necho\r\n", "CRLF"), ("echo no first line\n", "starts with `#!`")] {
        scratch.write("app", contents);
        std::fs::set_permissions(scratch.path("app"), std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
        let (exit_code, notice) = failure(&scratch, &episode(&["/app"], r#"files = { "/app" = "app" }"#));
        assert!(exit_code == 127 && notice.starts_with("cannot start `/app`") && notice.contains(cause), "{notice}");
    }
}

/// The loader's arithmetic and its mappings, which the parser's own property test does not reach.
#[test]
fn damaged_programs_harm_only_themselves() {
    let scratch = Scratch::new();
    let script = repository("crates/cli/tests/programs/damage.py");
    let files = format!(r#"files = {{ "/damage.py" = {} }}"#, json!(script));
    scratch.run(&episode(&["python3", "/damage.py", "1", "600"], &files), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "app"), "some ran, some were refused and some crashed\n");
}

#[test]
fn an_unsupported_call_is_counted_by_name() {
    let scratch = Scratch::new();
    let program = "import ctypes; assert [ctypes.CDLL(None).syscall(425, 0, 0) for _ in range(2)] == [-1, -1]";
    scratch.run(&episode(&["python3", "-c", program], ""), &[]).exits(0);
    assert_eq!(scratch.report("episode")["unsupported_calls"], json!({ "app": { "io_uring_setup": 2 } }));
}

#[test]
fn a_failed_runs_summary_says_who_asked_for_what_guests_lack() {
    let script = "cat /proc/999/stat /proc/self/fd/9 /sys/fs/cgroup/a.slice /sys/fs/cgroup/cpu.max /proc/self/sched /sys/module/x/y
        ls /sys/fs/cgroup/io.max; echo 1 > /proc/sys/vm/laptop_mode; busybox echo 2 > /proc/sys/vm/panic_on_oom";
    let run = Scratch::new().run(&episode(&["sh", "-c", script], ""), &[]).exits(1);
    assert!(run.stdout.contains("sysctl panic_on_oom = 2 (by busybox)"), "{run:?}");
    let looks = run.stdout.lines().filter_map(|line| {
        let (process, rest) = line.trim().split_once(" on app at ")?;
        Some((process, rest.split_once(": ")?.1))
    });
    let expected = [
        ("sh", "/proc/sys/vm/laptop_mode"),
        ("ls", "/sys/fs/cgroup/GROUP/io.max"),
        ("cat", "/sys/module/x/y, /proc/PID/sched"),
    ];
    assert_eq!(Vec::from_iter(looks), expected, "{run:?}");
}

#[test]
fn ss_lists_a_listener_once_with_its_backlog() {
    let scratch = Scratch::new();
    let program = "import os, socket; held = socket.create_server(('', 80), backlog=7); os.system('ss -Hln 2>&1')";
    scratch.run(&episode(&["python3", "-c", program], ""), &[]).exits(0);
    let listed = scratch.stdout("episode", "app");
    assert_eq!(Vec::from_iter(listed.split_whitespace()), ["tcp", "LISTEN", "0", "7", "0.0.0.0:80", "0.0.0.0:*"]);
}

#[test]
fn strace_shows_calls_in_cluster_time() {
    let scratch = Scratch::new();
    let script = "cat /missing; sleep 600; trap 'echo caught' USR1; kill -USR1 $$";
    scratch.run(&episode(&["sh", "-c", script], ""), &["--strace", "app"]).exits(0);
    let trace = scratch.read("out/episode/app.strace");
    let line_with =
        |part: &str| trace.lines().find(|line| line.contains(part)).unwrap_or_else(|| panic!("{part}\n{trace}"));
    assert!(line_with(r#"/bin/cat", ["cat", "/missing"]"#).contains("[3] execve("));
    assert!(line_with(r#"openat(AT_FDCWD, "/missing""#).contains("= -1 ENOENT"));
    assert!(line_with("clock_nanosleep(0, 0, 600s").contains("= 0 <600.0"));
    for part in ["kill(2, SIGUSR1) = 0", "[2] --- SIGUSR1 ---", r#"write(1, "caught\n", 7) = 7"#] {
        assert!(line_with(part).starts_with("60"), "{trace}");
    }
}

/// The fork and the power loss find threads stopped, in handlers, in a vfork and half way through an exec.
#[test]
fn process_tests_pass_when_forked_and_restarted_in_mid_run() {
    for name in ["process_lifecycle", "process_exec", "signal_delivery", "futex_waits"] {
        let scratch = Scratch::new();
        scratch.compile(&format!("guest/{name}.c"), &[]);
        let script = format!("cd /tmp; for round in 1 2 3; do /{name} || exit; done; sleep 1");
        let member = episode(&["sh", "-c", &script], &format!(r#"files = {{ "/{name}" = "program" }}"#));
        for at_ms in [7, 23, 51] {
            let restart = format!("fault = [{{ at = '{}ms', restart = 'app' }}]", at_ms * 2);
            let branches = format!("[[branch]]\nname = 'goes-on'\n[[branch]]\nname = 'restarts'\n{restart}");
            scratch.run(&format!("fork_at = '{at_ms}ms'\n{member}\n{branches}"), &[]).exits(0);
            for branch in ["episode.goes-on", "episode.restarts"] {
                assert_eq!(scratch.report(branch)["attempts"], 1, "{name} at {at_ms} ms");
            }
        }
    }
}

#[test]
fn a_busy_programs_time_stamp_counter_shows_cluster_time_and_its_code_stays_whole() {
    let scratch = Scratch::new();
    scratch.compile("programs/counter.c", &["-shared", "-fPIC"]);
    std::fs::rename(scratch.path("program"), scratch.path("library")).unwrap();
    let files = "files = { '/program' = 'program', '/library' = 'library' }";
    scratch.compile("programs/counter.c", &[]);
    scratch.run(&format!("limit = '2d'\n{}", episode(&["/program"], files)), &[]).exits(0);
}
