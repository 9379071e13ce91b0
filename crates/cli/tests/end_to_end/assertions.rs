//! Programs that use Antithesis's SDKs.

use crate::support::{BINARY, Scratch, members::*, repository};
use serde_json::Value;
use std::path::Path;

/// A member, `bank`, with no verdict of its own. It does not run as root.
fn bank(language: &str, balance: i64) -> String {
    let (program, files) = if language == "rust" {
        ("/bank", format!("'/bank' = {:?}", Path::new(BINARY).with_file_name("examples/asserting")))
    } else {
        // The SDK reads its own package's metadata, so both folders go in.
        let folders = Scratch::new().shell(&format!("ls -d {:?}/lib/*/site-packages/antithesis*", repository(".venv")));
        let sdk = folders.lines().map(|folder| format!(", '/app/{}' = {folder:?}", folder.rsplit('/').next().unwrap()));
        let script = repository("crates/cli/tests/assertions/asserting.py");
        ("python3 /app/bank.py", format!("'/app/bank.py' = {script:?}{}", sdk.collect::<String>()))
    };
    let command = format!("exec setpriv --reuid 1000 {program} {balance}");
    format!("{}files = {{ {files} }}\n", member("bank", &["sh", "-c", &command]))
}

fn assertion<'a>(report: &'a Value, message: &str) -> Option<&'a Value> {
    report["assertions"].as_array().unwrap().iter().find(|assertion| assertion["message"] == message)
}

#[test]
fn the_report_lists_each_assertion_once_for_all_members() {
    for language in ["rust", "python"] {
        on_one_host_and_on(2, &(judge(60) + &bank(language, 5) + "count = 2\n"), |run| {
            let report = run.report("episode");
            let retry = assertion(&report, "a retry works").unwrap();
            let [reached_ns, true_ns] = ["first_reached_ns", "first_true_ns"].map(|key| retry[key].as_u64().unwrap());
            assert!(retry["kind"] == "sometimes" && true_ns >= reached_ns + 10 * SECOND_NS, "{retry}");
            assert!(retry["location"].as_str().unwrap().contains(".rs:") == (language == "rust"), "{retry}");
            assert_eq!(assertion(&report, "no overdraft").unwrap()["broken"], false);
            let unreached = assertion(&report, "a pair").map(|pair| &pair["first_reached_ns"]);
            assert_eq!(unreached, Some(&Value::Null));
            assert_eq!(report["assertions"].as_array().unwrap().len(), 4);
        });
    }
}

#[test]
fn a_broken_always_or_a_reached_unreachable_fails_the_episode_there() {
    let cases = [(-1, "broke the assertion", "no overdraft"), (1, "reached the unreachable", "a lone coin")];
    for (language, (balance, verb, message)) in itertools::iproduct!(["rust", "python"], cases) {
        let scratch = Scratch::new();
        let printed = scratch.run(&(judge(600) + &bank(language, balance)), &[]).exits(1).stdout;
        let report = scratch.report("episode");
        assert_eq!([&report["outcome"], &report["reason"]], ["fail", &format!("bank {verb} {message:?}")]);
        assert_eq!(assertion(&report, message).unwrap()["broken"], true);
        assert!(
            report["exit_codes"].get("bank").is_none() && printed.contains("balance") == (balance < 0),
            "{printed}"
        );
    }
}

#[test]
fn bad_lines_are_harmless_and_a_failure_just_before_the_verdict_counts() {
    let good =
        r#"{"antithesis_assert":{"assert_type":"always","message":"m","hit":true,"must_hit":true,"condition":false}}"#;
    // Some SDKs empty their file, or set its mode.
    let noise = "exec 3> $ANTITHESIS_SDK_LOCAL_OUTPUT; truncate -s 0 /dev/fd/3; chmod 644 /dev/fd/3; \
                 head -c 1M /dev/urandom >&3; echo '{\"antithesis_sdk\" 1}' >&3";
    for (last, code) in [("{}", 0), (good, 1)] {
        let scratch = Scratch::new();
        scratch.run(&verdict_member("m", &["sh", "-ec", &format!("{noise}; echo '{last}' >&3")]), &[]).exits(code);
        let report = scratch.report("episode");
        assert_eq!(report["notices"].as_array().unwrap().len(), 1 + code as usize, "{report}");
    }
}

#[test]
fn the_driver_library_finds_the_writes_that_a_power_loss_took() {
    let driver = script("driver", "driver.py", &[]) + "verdict = true\nenv = { PYTHONPATH = '/run/lockstep' }\n";
    for (fsync, code) in [("always", 0), ("no", 1)] {
        let redis = ["redis-server", "--protected-mode", "no", "--appendonly", "yes", "--appendfsync", fsync];
        let scratch = Scratch::new();
        let episode = format!("guest_faults = true\n{driver}{}", member("redis", &redis));
        let printed = scratch.run(&episode, &[]).exits(code).stdout;
        assert_eq!(assertion(&scratch.report("episode"), "redis is linearizable").unwrap()["broken"], code == 1);
        assert_eq!(printed.contains(r#"{"impossible":"read null","key":"a"}"#), code == 1, "{printed}");
    }
}

#[test]
fn a_history_that_is_too_hard_to_check_is_no_pass() {
    let operation = |action: String, at| format!(r#"{{"action":{{{action}}},"call_ns":{at},"return_ns":{}}}"#, at + 1);
    let writes = (0..40).map(|value| operation(format!(r#""write":{value}"#), 0));
    let operations = writes.chain([operation(r#""read":-1"#.to_owned(), 5)]).collect::<Vec<_>>().join(",");
    let line = format!(r#"{{"lockstep_history":{{"name":"h","key":"k","operations":[{operations}]}}}}"#);
    let scratch = Scratch::new();
    scratch
        .run(&verdict_member("m", &["sh", "-c", &format!("echo '{line}' > /run/lockstep/assertions")]), &[])
        .exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
}

#[test]
fn events_are_logged_and_each_branch_draws_its_own_numbers() {
    for language in ["rust", "python"] {
        let scratch = Scratch::new();
        let branches = "[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";
        scratch.run(&format!("fork_at = '5s'\n{}{}{branches}", judge(60), bank(language, 5)), &[]).exits(0);
        let [first, second] =
            ["a", "b"].map(|branch| scratch.shell(&format!("grep drew out/episode.{branch}/bank.stderr")));
        assert!(first.starts_with("event: {\"drew\":") && first.lines().count() == 1, "{first}");
        assert_ne!(first, second);
    }
}

#[test]
fn a_static_program_with_glibc_draws_other_numbers_in_each_branch() {
    let program = r#"#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    unsigned long (*draw)(void) = dlsym(dlopen("/usr/lib/libvoidstar.so", RTLD_LAZY), "fuzz_get_random");
    draw(), sleep(2), printf("%lu\n", draw());
}"#;
    let scratch = Scratch::new();
    scratch.write("server.c", program).shell("cc -static-pie -s -o server server.c");
    let member = verdict_member("m", &["/server"]) + "files = { '/server' = 'server' }\n";
    scratch.run(&format!("fork_at = '1s'\n{member}[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'"), &[]).ok();
    assert_ne!(scratch.stdout("episode.a", "m"), scratch.stdout("episode.b", "m"));
}

#[test]
fn a_branch_says_if_it_has_copied_a_static_programs_generator() {
    let program = r#"#include <stdio.h>
#include <unistd.h>
int main(void) { fputs("{\"antithesis_sdk\":{}}\n", fopen("/run/lockstep/assertions", "w")); fflush(NULL); pause(); }"#;
    let members = format!("{}{}files = {{ '/server' = 'server' }}\n", judge(2), member("m", &["/server"]));
    for (linking, is_said) in [("", false), ("-static", true)] {
        let scratch = Scratch::new();
        scratch.write("server.c", program).shell(&format!("cc {linking} -o server server.c"));
        scratch.run(&format!("fork_at = '1s'\n{members}[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'"), &[]).ok();
        assert_eq!(scratch.read("out/episode.b/report.json").contains("get_random"), is_said);
    }
}

#[test]
fn an_assertion_that_stdio_is_never_told_to_flush_arrives() {
    for (linking, sees_library) in [("", 1), ("-static", 1), ("-static && objcopy -R .note.ABI-tag server", 0)] {
        let scratch = Scratch::new();
        scratch.shell(&format!("cc -o server {:?} {linking}", repository("crates/cli/tests/assertions/buffered.c")));
        scratch
            .run(&format!("{}{}files = {{ '/server' = 'server' }}\n", judge(60), member("m", &["/server"])), &[])
            .exits(1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"one leader\"");
        assert_eq!(
            scratch.shell("cat out/episode/m.stderr").trim(),
            format!("event: {{\"sees_library\":{sees_library}}}")
        );
    }
}

#[test]
fn a_history_or_an_assertion_that_cannot_be_read_is_no_pass() {
    let history = |key, end| {
        format!(
            r#"{{"lockstep_history":{{"name":"h","key":{key},"operations":[{{"action":{{"write":1}},"call_ns":1,"return_ns":2}},{{"action":{{"read":1}},"call_ns":5,{end}"#
        )
    };
    for (line, newline, outcome) in [
        (history("\"k\"", r#""return_ns":6}]}}"#), "\\n", "pass"),
        (history("7", r#""return_ns":6}]}}"#), "\\n", "incomplete"),
        (history("\"k\"", r#""returnNs":6}]}}"#), "\\n", "incomplete"),
        (history("\"k\"", r#""return_ns":6"#), "", "incomplete"),
        (r#"{"antithesis_assert":{"assert_type":"always","condition":false}}"#.to_owned(), "\\n", "incomplete"),
        (r#"{"antithesis_assert":{"condition":false}}"#.to_owned(), "\\n", "incomplete"),
        (r#"{"antithesis_assert":{"condition":false"#.to_owned(), "", "incomplete"),
    ] {
        let scratch = Scratch::new();
        scratch.run(
            &verdict_member("m", &["sh", "-c", &format!("printf '{line}{newline}' > /run/lockstep/assertions")]),
            &[],
        );
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{line}");
    }
}

#[test]
fn a_wrong_refusal_fails_and_its_history_is_kept_and_drawn() {
    let driver = "from lockstep_guest import History; h = History(); h.write('x', 777, lambda: None); \
                  h.compare_and_set('x', 777, 2, lambda: False); h.check()";
    let scratch = Scratch::new();
    scratch
        .run(&(verdict_member("m", &["python3", "-c", driver]) + "env = { PYTHONPATH = '/run/lockstep' }\n"), &[])
        .exits(1);
    let kept: Value = serde_json::from_str(&scratch.shell("grep -m1 invoke out/episode/m.histories")).unwrap();
    assert!(kept["f"] == "write" && kept["value"] == 777, "{kept}");
    scratch.lockstep(&["check-history", "out/episode/m.histories"]).exits(1);
    let page = scratch.shell(&format!("{BINARY} timeline out/episode && cat timeline.html"));
    assert!(page.contains(r#""role":"impossible","text":"refuse to replace 777 by 2""#), "{page}");
    assert!(page.contains(r#""role":"conflicting","text":"write 777""#));
}

#[test]
fn a_key_that_is_no_string_is_one_key_in_writes_and_in_a_read_of_all() {
    for (found, code) in [("{7: 'a'}", 0), ("{}", 1)] {
        let driver = format!(
            "from lockstep_guest import History; h = History(); h.write(7, 'a', lambda: None); \
             h.read_all(lambda: {found}); h.check()"
        );
        let episode = verdict_member("m", &["python3", "-c", &driver]) + "env = { PYTHONPATH = '/run/lockstep' }\n";
        Scratch::new().run(&episode, &[]).exits(code);
    }
}

#[test]
fn a_fault_that_can_do_nothing_says_so() {
    let faults = ["kill = 's'", "freeze = 's'", "throttle = { member = 's', by = 10 }"];
    let faults = faults.map(|fault| format!("[[fault]]\nat = '1s'\n{fault}\n")).concat();
    let scratch = Scratch::new();
    scratch.run(&format!("computing = 'free'\n{}{}{faults}", judge(5), member("s", &["sleep", "99"])), &[]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
    let notices = scratch.report("episode")["notices"].to_string();
    assert_eq!(notices.matches("did nothing").count(), 2, "{notices}");
}

fn python_driver(code: &str) -> String {
    verdict_member("m", &["python3", "-c", code]) + "env = { PYTHONPATH = '/run/lockstep' }\n"
}

#[test]
fn a_false_assertion_counts_however_it_is_laid_out_and_whichever_threads_write_it() {
    let prelude = "import json, os, threading; file = os.open('/run/lockstep/assertions', os.O_WRONLY); \
                   line = dict(antithesis_assert=dict(details='x' * 20000, assert_type='always', message='m', \
                   hit=True, must_hit=True, condition=False))";
    for write in [
        "os.write(file, json.dumps(line).encode())",
        "os.write(file, json.dumps(line, indent=2).encode())",
        "text = json.dumps(line).encode()\nfor piece in text[:9], text[9:]: \
         t = threading.Thread(target=os.write, args=(file, piece)); t.start(); t.join()",
    ] {
        let scratch = Scratch::new();
        scratch.run(&python_driver(&format!("{prelude}; {write}")), &[]).exits(1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"m\"", "{write}");
    }
}

#[test]
fn a_members_own_library_does_not_keep_its_assertions() {
    let scratch = Scratch::new();
    scratch.write("stub.c", "void fuzz_json_data() {} void __sanitizer_cov_trace_pc_guard() {}");
    scratch.shell("cc -shared -fPIC stub.c -o stub.so");
    let driver = r#"import ctypes; library = ctypes.CDLL("/usr/lib/libvoidstar.so"); library.__sanitizer_cov_trace_pc_guard(0)
line = b'{"antithesis_assert":{"assert_type":"always","message":"m","hit":true,"must_hit":true,"condition":false}}'
library.fuzz_json_data(line, ctypes.c_size_t(len(line)))"#;
    scratch.run(&(python_driver(driver) + "files = { '/usr/lib/libvoidstar.so' = 'stub.so' }\n"), &[]).exits(1);
    assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"m\"");
}

#[test]
fn a_placeholder_that_comes_after_the_boot_does_not_keep_assertions() {
    let scratch = Scratch::new();
    scratch.write("stub.c", "void fuzz_json_data() {}").shell("cc -shared -fPIC stub.c -o stub.so");
    // As in a container: the root is its own, and a filter refuses the calls that Linux lacks.
    let contained = "os.makedirs('/box/usr/lib'); shutil.copy('/stub.so', '/box' + path); os.chroot('/box')
rules = ctypes.create_string_buffer(struct.pack('HBBI' * 4, 32, 0, 0, 0, 21, 0, 1, 184, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(rules))) == 0";
    for install in
        ["os.remove(path); shutil.copy('/stub.so', path)", "assert not os.system('cp /stub.so ' + path)", contained]
    {
        let driver = format!(
            r#"import ctypes, os, shutil, struct; path, stub = '/usr/lib/libvoidstar.so', open('/stub.so', 'rb').read()
{install}
assert os.path.lexists(path) and open(path, 'rb').read() == stub
line = b'{{"antithesis_assert":{{"assert_type":"always","message":"m","hit":true,"must_hit":true,"condition":false}}}}'
ctypes.CDLL(path).fuzz_json_data(line, ctypes.c_size_t(len(line)))"#
        );
        scratch.run(&(python_driver(&driver) + "files = { '/stub.so' = 'stub.so' }\n"), &[]).exits(1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"m\"", "{install}");
    }
}

#[test]
fn assertions_count_in_any_root_and_whatever_is_mounted_over_run() {
    let sdk = r#"import ctypes, os, resource, subprocess, sys
path, output = '/usr/lib/libvoidstar.so', '/run/lockstep/assertions'
def sh(script): subprocess.run(['sh', '-ec', script], check=True)
private = f'mkdir /old; mount --rbind /run /old; mount --make-rprivate /; mount -t tmpfs none /run; mkdir /run/lockstep; mknod {output} p'
line = b'{"antithesis_assert":{"assert_type":"always","message":"m","hit":true,"must_hit":true,"condition":false}}'
exec(sys.argv[1])
if sys.argv[2] == 'library': os.stat(path); ctypes.CDLL(path).fuzz_json_data(line, ctypes.c_size_t(len(line)))
else: file = os.open(output, os.O_RDWR | os.O_CREAT); os.ftruncate(file, 0); os.fchmod(file, 0o644); os.write(file, line)"#;
    let scratch = Scratch::new();
    for (linker, hiding, way) in [
        ("", "assert not os.system('mount -t tmpfs none /run')", "library"),
        ("", "assert not os.system('mount -t tmpfs none /run; mkdir /run/lockstep')", "file"),
        ("", "os.mkdir('/box'); os.chroot('/box'); os.setuid(1000)", "library"),
        ("", "os.mkdir('/box'); os.chroot('/box'); os.setuid(1000)", "file"),
        ("/lib64/ld-linux-x86-64.so.2", "pass", "library"),
        ("", "sh('mount -o bind,ro /run/lockstep /run/lockstep')", "file"),
        ("", "sh('mkdir /l; mount -o bind,ro /run/lockstep /l'); output = '/l/assertions'", "file"),
        ("", "sh('mount -t tmpfs -o mode=700 none /run'); os.setuid(1000)", "file"),
        ("", "sh('mount -t tmpfs -o mode=700 none /run'); os.setuid(1000)", "library"),
        ("", "sh('mkdir -p /box/run; cp -a /run/lockstep /box/run'); os.chroot('/box')", "file"),
        ("", "os.mkdir('/box'); os.chroot('/box'); os.symlink(output, '/link'); output = '/link'", "file"),
        ("", "sh('mount -o bind,noexec /usr/lib/lockstep /usr/lib/lockstep')", "library"),
        ("", "os.chmod(path, 0o600); os.setuid(1000)", "library"),
        ("", "sh('mount -t tmpfs none /run'); resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))", "library"),
        ("", "sh(f'rm {path}; cp {path} /copy; test -f {path}; rm {path}')", "library"),
        (
            "",
            "sh(f'{private}; mount --bind /old/lockstep/assertions {output}'); output = '/run/./lockstep/assertions'; os.close(os.open(output, os.O_WRONLY | os.O_NONBLOCK)); os.setuid(1000)",
            "file",
        ),
        ("", "sh(f'{private}; mount -c --bind /dev/null /proc/{os.getpid()}/fd/{os.open(output, os.O_PATH)}')", "file"),
        ("", "sh(f'mount --bind /dev/null {output}; umount {output}; mount -o bind,ro /dev/null {output}')", "file"),
        ("", "sh(f'mount -t tmpfs none /run; mount -o bind,ro /dev/null {output}')", "file"),
        (
            "",
            "sh('mount -t tmpfs none /run'); output = os.readlink(f'/proc/self/fd/{os.open(output, os.O_WRONLY)}')",
            "file",
        ),
        (
            "",
            "file = os.open(output, os.O_WRONLY); assert os.readlink(f'/proc/self/fd/{file}') == output and os.path.samestat(os.fstat(file), os.stat(output))",
            "file",
        ),
    ] {
        let command = ["env", "-i", linker, "/usr/bin/python3", "-c", sdk, hiding, way];
        scratch
            .run(&verdict_member("m", &Vec::from_iter(command.into_iter().filter(|word| !word.is_empty()))), &[])
            .exits(1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"m\"", "{hiding}: {way}");
    }
}

#[test]
fn a_history_is_checked_exactly_and_as_it_was_at_one_moment() {
    let write = |value| format!("h.write('x', {value}, lambda: None)");
    // The swap is refused for a later write, both as soon as the check has begun to write its line.
    let overtaken =
        "import sys, threading; go = threading.Event(); h.write('x', 1, lambda: None); h.read('x', lambda: 1)
def refuse(): go.wait(); h.write('x', 2, lambda: None); return False
other = threading.Thread(target=h.compare_and_set, args=('x', 1, 3, refuse)); other.start(); other.join(1)
def interrupt(frame, event, function):
    if event == 'c_call' and function.__name__ == 'write': go.set(); other.join(1)
sys.setprofile(interrupt)";
    for (operations, outcome) in [
        (format!("{}; {}; h.read('x', lambda: 2**70)", write("2**70"), write("2**70 + 1")), "fail"),
        (format!("{}; h.read('x', lambda: 1)", write("1.0")), "pass"),
        (write("'x' * (17 << 20)") + "; h.write('y', 1, int); h.read('y', lambda: 1)", "incomplete"),
        (overtaken.to_owned(), "pass"),
    ] {
        let scratch = Scratch::new();
        scratch.run(
            &python_driver(&format!("from lockstep_guest import History; h = History()\n{operations}\nh.check()")),
            &[],
        );
        assert_eq!(scratch.report("episode")["outcome"], outcome, "{operations}");
    }
}

#[test]
fn what_a_member_asserts_is_in_its_runs_digest() {
    let digests = ["a", "b"].map(|message| {
        let line = format!(
            r#"{{"antithesis_assert":{{"assert_type":"always","message":"{message}","hit":true,"must_hit":true,"condition":false}}}}"#
        );
        let (scratch, command) = (Scratch::new(), format!("echo '{line}' > /run/lockstep/assertions"));
        scratch.run(&format!("seed = 1\ncomputing = 'free'\n{}", verdict_member("m", &["sh", "-c", &command])), &[]).exits(1);
        scratch.report("episode")["digest"].take()
    });
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn threads_that_write_side_by_side_each_have_their_own_lines() {
    for (condition, outcome) in [("true", "pass"), ("false", "fail")] {
        let driver = format!(
            r#"import os, threading
line = b'{{"antithesis_assert":{{"assert_type":"always","message":"m","hit":true,"must_hit":true,"condition":{condition}}}}}'
file, both = os.open('/run/lockstep/assertions', os.O_WRONLY), threading.Barrier(2)
def write(text):
    for byte in text.ljust(len(line)): os.write(file, bytes([byte])); both.wait()
for text in line, b'{{"progress":{{"done":1}}}}': threading.Thread(target=write, args=(text,)).start()"#
        );
        let scratch = Scratch::new();
        scratch.run(&python_driver(&driver), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
}

#[test]
fn an_assertion_that_only_the_verdict_cuts_short_spoils_no_pass() {
    for (then, outcome) in [("while sleep 0.1; do printf ' '; done", "pass"), ("true", "incomplete")] {
        let script = format!(r#"exec > /run/lockstep/assertions; sleep 4.5; printf '{{"antithesis_assert":'; {then}"#);
        let scratch = Scratch::new();
        scratch.run(&(judge(5) + &member("m", &["sh", "-c", &script])), &[]);
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
}

/// Runs a script in which `$LINE` is a false `always`.
fn with_false_always(scratch: &Scratch, message: &str, script: &str, env: &str, code: i32) {
    let fields = serde_json::json!({ "assert_type": "always", "message": message, "hit": true, "must_hit": true, "condition": false });
    let line = serde_json::json!({ "antithesis_assert": fields });
    let member = member("m", &["sh", "-ec", script]);
    scratch.run(&format!("{member}verdict = true\nenv = {{ LINE = '{line}'{env} }}\n"), &[]).exits(code);
}

#[test]
fn the_fallback_sdks_files_take_assertions() {
    let scratch = Scratch::new();
    for (script, env) in [
        ("mkdir -p $ANTITHESIS_OUTPUT_DIR; echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl", ""),
        ("cd $ANTITHESIS_OUTPUT_DIR; setpriv --reuid 1000 sh -ec 'echo 1 > own.log; echo $LINE > sdk.json'", ""),
        ("mount -t tmpfs none /run; echo $LINE | tee -a $ANTITHESIS_OUTPUT_DIR/sdk.jsonl", ""),
        ("rm $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl", ""),
        ("mkdir /own; echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl", ", ANTITHESIS_OUTPUT_DIR = '/own/'"),
        ("mkdir /own; cd /own; echo $LINE >> sdk.jsonl", ", ANTITHESIS_OUTPUT_DIR = '/own'"),
        ("mount -t tmpfs none /run; mkdir $ANTITHESIS_OUTPUT_DIR; cd /run; echo $LINE > antithesis/sdk.jsonl", ""),
        ("ANTITHESIS_OUTPUT_DIR=/of/pod sh -ec 'echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl'", ""),
        ("cd $ANTITHESIS_OUTPUT_DIR; echo $LINE > draft; mv draft sdk.jsonl", ""),
        ("sync $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl", ""),
    ] {
        with_false_always(&scratch, "no fork", script, env, 1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"no fork\"", "{script}");
    }
    with_false_always(&scratch, "m", "echo {} > /tmp/sdk.jsonl; test -s /tmp/sdk.jsonl", "", 0);
    with_false_always(&scratch, "m", "test -z $ANTITHESIS_OUTPUT_DIR", ", ANTITHESIS_SDK_LOCAL_OUTPUT = '/tmp/x'", 0);
}

#[test]
fn the_go_sdks_advice_to_use_cgo_fails_nothing() {
    let advice = "Go application under test compiled with CGO enabled";
    with_false_always(&Scratch::new(), advice, "echo $LINE >> $ANTITHESIS_SDK_LOCAL_OUTPUT", "", 0);
}

#[test]
fn the_library_has_all_that_the_published_placeholder_has() {
    let driver = r#"import ctypes; library = ctypes.CDLL("/usr/lib/libvoidstar.so")
names = "bytes error_data error_message flush getblob info_data info_message kv32_pairs png putchar set_source_container"
for name in (names + " set_source_extra_data set_source_name set_source_pid").split(): library["fuzz_" + name](0, 0)
for name in ["", "_init", "_internal"]: library["__sanitizer_cov_trace_pc_guard" + name](0, 0)
library.fuzz_coin_flip.restype = ctypes.c_bool
assert len({library.fuzz_coin_flip() for _ in range(100)}) == 2
assert {library.fuzz_getchar() for _ in range(10000)} == set(range(256))
library.fuzz_exit(7)"#;
    let scratch = Scratch::new();
    scratch.run(&python_driver(driver), &[]).exits(1);
    assert_eq!(scratch.report("episode")["reason"], "m exited with 7");
}

#[test]
fn a_false_assertion_counts_in_any_folder_and_its_file_keeps_it() {
    let scratch = Scratch::new();
    for script in [
        "export ANTITHESIS_OUTPUT_DIR=/tmp; echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl",
        "mkdir /real; ln -s real /out; ANTITHESIS_OUTPUT_DIR=/out sh -ec 'echo $LINE >> /real/sdk.json'",
        "env -u ANTITHESIS_OUTPUT_DIR sh -ec 'echo $LINE >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl'",
        "echo $LINE > /tmp/draft; cp /tmp/draft /tmp/sdk.jsonl",
        "echo $LINE > /tmp/draft; mv /tmp/draft /tmp/sdk.jsonl",
    ] {
        with_false_always(&scratch, "no fork", script, "", 1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"no fork\"", "{script}");
    }
    with_false_always(
        &scratch,
        "m",
        "echo $LINE | sed s/false/true/ > /tmp/sdk.jsonl; grep true /tmp/sdk.jsonl",
        "",
        0,
    );
    assert_eq!(scratch.report("episode")["assertions"][0]["times_true"], 1);
    with_false_always(&scratch, "m", "echo $LINE > /tmp/sdk.jsonl", ", ANTITHESIS_SDK_LOCAL_OUTPUT = '/tmp/x'", 0);
}

#[test]
fn a_mute_covers_only_the_assertion_that_it_names() {
    let scratch = Scratch::new();
    let line = r#"{"antithesis_assert": {"assert_type": "always", "message": "ERROR | lost write", "hit": true, "must_hit": true, "condition": false}}"#;
    let member = member("leader", &["sh", "-c", &format!("echo '{line}' > /run/lockstep/assertions")]);
    for (pattern, code) in [
        ("is_leader || is_follower", 2),
        ("known|", 2),
        ("ERROR | slow disk", 1),
        ("leader", 1),
        ("assertion", 1),
        ("ERROR | lost write", 0),
        ("slow disk|lost write", 0),
        ("^leader broke .*lost", 0),
    ] {
        let said = scratch.run(&format!("mute = ['{pattern}']\n{member}verdict = true"), &[]).exits(code).stderr;
        assert_eq!(said.contains("would mute every failure"), code == 2, "{said}");
    }
}

#[test]
fn any_name_of_the_file_of_assertions_keeps_the_sdks_with_lockstep() {
    let (scratch, script) =
        (Scratch::new(), "test -e /usr/lib/libvoidstar.so; echo $LINE >> $ANTITHESIS_SDK_LOCAL_OUTPUT");
    for output in ["", "/run/antithesis/sdk.jsonl", "/tmp/sdk.jsonl", "/run//lockstep/./assertions"] {
        with_false_always(&scratch, "no fork", script, &format!(", ANTITHESIS_SDK_LOCAL_OUTPUT = '{output}'"), 1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"no fork\"", "{output}");
    }
}

#[test]
fn a_static_go_program_keeps_its_assertions_in_a_clean_environment_and_others_get_no_variable() {
    let (scratch, script) = (Scratch::new(), "test -z $(env -i /bin/busybox env); env -i /program");
    let episode = member("m", &["sh", "-ec", script]) + "verdict = true\nfiles = { '/program' = 'program' }";
    scratch.compile("assertions/without_cgo.go", &[]).run(&episode, &[]).exits(1);
    assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"no loss\"");
    scratch.lockstep(&["replay", "out/episode"]).exits(1);
}

#[test]
fn a_false_assertion_counts_by_any_name_of_its_file_and_through_a_mapping() {
    let scratch = Scratch::new();
    let store = |rest: &str| {
        format!(
            "truncate -s 4096 sdk.jsonl; python3 -c 'import mmap, os, sys, time; m = mmap.mmap(0, 0); \
            m.write(sys.argv[1].encode()); {rest}' \"$LINE\" <> sdk.jsonl"
        )
    };
    for script in [
        "ln -s log sdk.jsonl; echo $LINE >> sdk.jsonl",
        "ln -s log sdk.jsonl; echo $LINE >> log",
        "echo $LINE > log; ln -s log sdk.jsonl",
        "ln -s log sdk.jsonl; echo $LINE > draft; mv draft log",
        "touch sdk.jsonl; ln sdk.jsonl log; echo $LINE >> log",
        "echo $LINE > log; ln log sdk.jsonl",
        "touch log sdk.jsonl; mount --bind log sdk.jsonl; echo $LINE >> sdk.jsonl",
        "exec 3> sdk.jsonl; mv sdk.jsonl old; echo $LINE >&3",
        &store("os._exit(0)"),
        &(store("m.close(); time.sleep(999)") + " & sleep 99"),
    ] {
        with_false_always(&scratch, "no fork", &format!("cd /tmp; {script}"), "", 1);
        assert_eq!(scratch.report("episode")["reason"], "m broke the assertion \"no fork\"", "{script}");
    }
    let server = member("m", &["sh", "-c", &store("time.sleep(999)")]);
    scratch.run(&(server + &crate::support::members::judge(99)), &[]).exits(1);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
    let sound = format!("LINE=$(echo $LINE | sed s/false/true/); {}; ln -s sdk.jsonl sdk.json", store("os._exit(0)"));
    with_false_always(&scratch, "m", &sound, "", 0);
    assert_eq!(scratch.report("episode")["assertions"][0]["times_true"], 1);
}

#[test]
fn an_assertion_counts_once_whatever_kind_of_file_takes_it() {
    let fifo = "mkfifo sdk.jsonl; cat sdk.jsonl &";
    let cases = [
        &format!("{fifo} echo $LINE > sdk.jsonl"),
        &format!("{fifo} ln sdk.jsonl other; echo $LINE > other"),
        &format!("{fifo} echo $LINE > draft; busybox cat draft > sdk.jsonl"),
        &format!("{fifo} echo $LINE | python3 -c 'import os; os.splice(0, 1, 999)' > sdk.jsonl"),
        "mkfifo log; ln -s log sdk.jsonl; cat log & echo $LINE > log",
        "ln -s /dev/null sdk.jsonl; echo $LINE >> sdk.jsonl; echo $LINE > /dev/null",
        "ln -s /dev/stdout sdk.jsonl; echo $LINE >> sdk.jsonl; echo $LINE > /dev/stdout",
        "ln -s /dev/stdout sdk.jsonl; echo $LINE >> sdk.jsonl | cat",
        "ln -s /dev/stdout sdk.jsonl; (echo $LINE >> sdk.jsonl; echo $LINE | tee other) >> log",
        "ln -s /dev/stderr sdk.jsonl; echo $LINE | tee /dev/fd/3 3> sdk.jsonl",
        "touch sdk.jsonl; mount --bind /dev/null sdk.jsonl; echo $LINE >> sdk.jsonl",
        "touch log sdk.jsonl; mount --bind log sdk.jsonl; echo $LINE >> log",
        "touch sdk.jsonl; echo $LINE > log; mount --bind log sdk.jsonl",
        "ln -s /dev/stdout sdk.jsonl; exec >> log 3>> sdk.jsonl; echo $LINE >> /dev/fd/3",
        "mkfifo log; exec 3<> log; ln -s log sdk.jsonl; echo $LINE >&3",
        "touch log; mount --bind log $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; echo $LINE >> log",
    ];
    let each = |(nth, case)| {
        format!("(mkdir /{nth}; cd /{nth}; LINE=$(echo $LINE | sed 's/false/true/; s/@/{nth}/'); {case}; wait)\n")
    };
    let scratch = Scratch::new();
    with_false_always(&scratch, "@", &String::from_iter((10..).zip(cases).map(each)), "", 0);
    let report = scratch.report("episode");
    let counts = report["assertions"].as_array().unwrap().iter().map(|it| it["times_true"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(counts), cases.map(|_| 1), "{}", report["assertions"]);
}

#[test]
fn only_pythons_sdk_may_give_any_value_as_a_condition() {
    let (scratch, python) = (Scratch::new(), r#"{"antithesis_sdk": {"language": {"name": "Python"}}}"#);
    for (first, value, outcome) in [
        (python, "[0]", "pass"),
        (python, "[]", "fail"),
        ("", "1", "incomplete"),
        ("", r#"1,"location":{"file":"a.py"}"#, "pass"),
    ] {
        let script = format!("echo '{first}' $(echo $LINE | sed 's/false/{value}/') > /run/lockstep/assertions");
        with_false_always(&scratch, "m", &script, "", (outcome != "pass").into());
        assert_eq!(scratch.report("episode")["outcome"], outcome);
    }
}

#[test]
fn a_history_that_two_members_share_is_no_pass_on_one_host_or_two() {
    let driver = |member: &str, name: &str, steps: &str| {
        let script = format!("from lockstep_guest import *; h = History({name:?}); {steps}; h.check()");
        verdict_member(member, &["python3", "-c", &script]) + "env = { PYTHONPATH = '/run/lockstep' }\n"
    };
    let operations =
        r#"[{"action":{"write":1},"call_ns":0,"return_ns":1},{"action":{"read":1},"call_ns":2,"return_ns":3}]"#;
    let whole = format!(r#"{{"lockstep_history":{{"name":"kv","key":"x","operations":{operations}}}}}"#);
    let of_whole_keys = verdict_member("writer", &["sh", "-c", &format!("echo '{whole}' > /run/lockstep/assertions")]);
    let of_operations = driver("writer", "kv", "h.write('x', 1, int); h.read('x', lambda: 1); h.check()");
    for (writer, name, outcome) in [
        (&of_operations, "kv", "fail"),
        (&of_operations, "other", "pass"),
        (&of_whole_keys, "kv", "incomplete"),
        (&of_whole_keys, "other", "pass"),
    ] {
        let reader = driver(
            "reader",
            name,
            "sleep_until(10); h.read('x', lambda: None); h.write('x', 2, int); h.read('x', lambda: 2)",
        );
        for hosts in [&[][..], crate::support::TWO_HOSTS] {
            let scratch = Scratch::new();
            scratch.run(&format!("{writer}{reader}"), hosts);
            let report = scratch.report("episode");
            assert_eq!(report["outcome"], outcome);
            assert_eq!(
                report["reason"].to_string().contains("both writer and reader"),
                outcome == "incomplete",
                "{report}"
            );
        }
    }
}
