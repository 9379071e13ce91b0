use super::*;
use proptest::{collection::vec, prelude::*, sample::select};

/// Each as `TEST | MESSAGE | PLACE`, without what it lacks.
fn read_timed<'a>(lines: impl IntoIterator<Item = (u64, &'a str)>) -> Vec<String> {
    let mut last = LastWords::default();
    lines.into_iter().for_each(|(at_ns, text)| last.add(at_ns, true, text.as_bytes()));
    let show =
        |Complaint { test, message, place, .. }| Vec::from_iter([test, Some(message), place].into_iter().flatten());
    last.complaints().into_iter().map(|complaint| show(complaint).join(" | ")).collect()
}

fn read<'a>(lines: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    read_timed(lines.into_iter().map(|line| (0, line)))
}

/// What the real program printed, with its folder renamed and JUnit's own frames left out.
macro_rules! sample {
    ($name:literal) => {
        read(include_str!(concat!("samples/", $name, ".txt")).lines())
    };
}

#[test]
fn the_end_of_a_set_up_is_no_cause() {
    let done = r#"event: {"antithesis_setup":{"status":"complete"}}"#;
    assert_eq!(read([done]), read([]));
    assert_eq!(read(["lost 3", done]), ["lost 3"]);
}

#[test]
fn last_words_name_the_cause() {
    let cases: [(&[&str], _); 16] = [
        (&["up", "panic: index 7", "goroutine 1 [running]:", "\tmain.go:9"], "panic: index 7 | main.go:9"),
        (&["thread 'main' panicked at src/main.rs:2:5:", "no leader", "note: run with"], "no leader | main.rs:2"),
        (&["Traceback (most recent call last):", "AssertionError: lost 3"], "AssertionError: lost 3"),
        (&["Exception in thread \"main\" Wrapper", "\tat a", "Caused by: EOF", "\t... 4 more"], "Caused by: EOF"),
        (&["Wrapper", "\tat a", "Caused by: EOF", "\tat b", "\t... 4 more"], "Caused by: EOF"),
        (
            &["Wrapper", "\tat a", "Caused by: EOF", "\t... 4 more", "audit is off", "ERROR Exiting JVM"],
            "Caused by: EOF ... ERROR Exiting JVM",
        ),
        (&["FATAL: bad page", "aborting after failure", "shut down"], "FATAL: bad page ... shut down"),
        (&["#  SIGSEGV", "# Problematic frame:", "# V  [libjvm.so] f()", "#"], "# V  [libjvm.so] f()"),
        (&["error: timed out", "lost 3 writes"], "lost 3 writes"),
        (&["served 5", "lost 3 writes, exiting"], "lost 3 writes, exiting"),
        (&["error: timed out", "lost 3 writes", "FAILED"], "lost 3 writes ... FAILED"),
        (&["no leader", "+ exit 1"], "no leader ... + exit 1"),
        (
            &["no leader", "make: *** [Makefile:2: check] Error 1"],
            "no leader ... make: *** [Makefile:2: check] Error 1",
        ),
        (&["no leader", "cleaning up"], "no leader ... cleaning up"),
        (&["\x1b[31mno leader\x1b[0m"], "no leader"),
        (&["FAIL: lost 3 writes (of 5)", "ERROR my::module - stale read"], "ERROR my::module - stale read"),
    ];
    for (lines, words) in cases {
        assert_eq!(read(lines.iter().copied()), [words]);
    }
}

#[test]
fn an_error_long_before_is_no_cause() {
    assert_eq!(
        read_timed([(0, "panic: recovered"), (0, "error: timed out"), (2 * LAST_BURST_NS, "exiting")]),
        ["exiting"]
    );
}

#[test]
fn a_drivers_own_lines_are_not_taken_for_a_trace_or_a_runners() {
    assert_eq!(read_timed([(0, "Timeout"), (0, "\tat a"), (2 * LAST_BURST_NS, "  lost 3")]), ["lost 3"]);
    assert_eq!(read(["check lag > 3 FAILED"]), ["check lag > 3 FAILED"]);
}

#[test]
fn a_crash_has_its_message_and_its_place() {
    assert_eq!(sample!("go-panic"), ["panic: assignment to entry in nil map | main.go:2"]);
    let handled = "ValueError: invalid literal for int() with base 10: 'x'";
    assert_eq!(sample!("python"), [format!("{handled} ... AssertionError: assert a == b | driver.py:3, driver.py:2")]);
    assert_eq!(sample!("rust"), ["called `Option::unwrap()` on a `None` value | main.rs:1"]);
    assert_eq!(
        sample!("java"),
        ["Caused by: java.lang.ArrayIndexOutOfBoundsException: Index 1 out of bounds for length 0 | KvTest.java:5"]
    );
    assert_eq!(sample!("node"), ["Error: no quorum ... Node.js v20.20.2 | d.js:1"]);
}

#[test]
fn go_names_each_test_that_failed() {
    let webhook = "TestWebhook | admission was refused | two_test.go:3";
    for found in [sample!("go-test"), sample!("go-test-v")] {
        assert_eq!(found, ["TestStore/replica_2 | lost 3 writes: | two_test.go:5", webhook]);
    }
    let panic = "panic: runtime error: invalid memory address or nil pointer dereference [recovered, repanicked]";
    assert_eq!(sample!("go-test-panic"), [&format!("TestPanic | {panic} | two_test.go:6"), webhook]);
    let timed_out = ["--- FAIL: TestA (0.00s)", "    a_test.go:3: lost", "panic: test timed out after 1s", "FAIL"];
    assert_eq!(read(timed_out), ["panic: test timed out after 1s", "TestA | lost | a_test.go:3"]);
}

#[test]
fn gos_cause_shows_in_events_before_a_clean_up_and_in_a_time_out() {
    let stale = "TestLost | stale read ... stopping cluster | a_test.go:4";
    assert_eq!([sample!("go-test-cleanup"), sample!("go-test-json")], [[stale], [stale]]);
    assert_eq!(sample!("go-test-timeout"), ["panic: test timed out after 1s in TestHang | sleep.go:215"]);
}

#[test]
fn what_a_test_printed_is_no_part_of_pytests_report() {
    let found = [
        "test_a | AssertionError: lost | test_a.py:3",
        "test_d | KeyError: 'a' ... RuntimeError: stale | test_a.py:8, test_a.py:9",
    ];
    assert_eq!(sample!("pytest-captured"), found);
}

#[test]
fn an_exception_of_several_lines_keeps_its_first() {
    let lines = ["Traceback (most recent call last):", "  File \"a.py\", line 3, in f", "OSError: lost", "see the log"];
    assert_eq!(read(lines), ["OSError: lost ... see the log | a.py:3"]);
    assert_eq!(read_timed((0..).zip(lines)), read(lines));
    assert_eq!(read_timed([0, 0, 0, LAST_BURST_NS].into_iter().zip(lines)), read(lines));
    assert_eq!(read_timed([0, 0, 0, LAST_BURST_NS + 1].into_iter().zip(lines)), ["see the log"]);
}

#[test]
fn a_python_threads_exception_counts_beside_the_last_line() {
    let lines = [
        "Exception in thread Thread-1 (work):",
        "Traceback (most recent call last):",
        "  File \"/usr/lib/python3.11/threading.py\", line 1038, in _bootstrap_inner",
        "  File \"a.py\", line 3, in work",
        "KeyError: 'leader'",
        "lost a write",
    ];
    assert_eq!(read_timed((0..).zip(lines)), ["KeyError: 'leader' ... lost a write | a.py:3"]);
}

#[test]
fn a_panic_that_its_program_outlives_counts_beside_the_last_words() {
    let java = "Exception in thread \"metrics\" Oops\n\tat Metrics.run(Metrics.java:7)";
    let rust = "thread 'metrics' panicked at a.rs:7:5:\nOops\nnote: run with `RUST_BACKTRACE=1`";
    for (panic, said, place) in
        [(java, "Exception in thread \"metrics\" Oops", "Metrics.java:7"), (rust, "Oops", "a.rs:7")]
    {
        let then = |lines: &str| read(panic.lines().chain(lines.lines()));
        assert_eq!(then("lost a write"), [format!("{said} ... lost a write | {place}")]);
        assert_eq!(then("thread 'main' panicked at b.rs:2:1:\nstale"), [format!("{said} ... stale | {place}, b.rs:2")]);
        for nothing_more in ["", "shutting down", panic] {
            assert_eq!(then(nothing_more), [format!("{said} | {place}")]);
        }
    }
}

#[test]
fn a_sanitizers_first_report_counts_beside_the_last_words() {
    assert_eq!(sample!("go-race"), ["WARNING: DATA RACE ... Found 2 data race(s) | race.go:3"]);
    let freed = "SUMMARY: AddressSanitizer: heap-use-after-free /src/kv.c:2 in main ... ";
    assert!(sample!("asan")[0].starts_with(freed) && sample!("asan")[0].ends_with(" | kv.c:2"));
}

/// These samples are written from the formats, and not taken from runs.
#[test]
fn an_error_keeps_its_whole_chain_and_a_time_out_of_go_1_20_its_test() {
    assert_eq!(
        read(["Error: no vote", "Caused by:", "    0: check", "    1: EOF"]),
        ["Error: no vote: 0: check: 1: EOF"]
    );
    assert_eq!(read(["Error: ", "   0: no vote", "Location:", "   a.rs:3"]), ["Error: 0: no vote ... a.rs:3"]);
    assert_eq!(read(["panic: test timed out", "running tests:", "\tTestA (1s)"]), ["panic: test timed out in TestA"]);
}

#[test]
fn jest_names_each_test_that_failed() {
    let unequal = "store › keeps writes | expect(received).toBe(expected) // Object.is equality | a.test.js:1";
    assert_eq!(sample!("jest"), ["store › elects | no leader | a.test.js:1", unequal]);
}

#[test]
fn nextest_and_nodes_own_runner_name_each_test_that_failed() {
    let tests = |found: Vec<String>| Vec::from_iter(found.iter().map(|it| it.split(" | ").next().unwrap().to_owned()));
    assert_eq!(tests(sample!("nextest")), ["lost", "stale"]);
    assert_eq!(sample!("nextest")[0], "lost | assertion `left == right` failed: lost writes | lib.rs:1");
    assert_eq!(tests(sample!("node-test")), ["keeps", "reads"]);
    assert_eq!(read(["not ok 1 - keeps", "  error: |-", "    lost 3", "  code: 1"]), ["keeps | lost 3"]);
}

#[test]
fn googletest_names_each_test_that_failed() {
    let thrown = "Store.Elects | C++ exception with description \"no leader\" thrown in the test body.";
    assert_eq!(sample!("googletest"), [thrown, "Store.Keeps | Expected equality of these values: | kv.cc:2"]);
}

/// This sample is written from the format, and not taken from a run.
#[test]
fn ginkgo_names_each_spec_that_failed() {
    let lines = [
        "Summarizing 2 Failures:",
        "  [FAIL] store [It] keeps writes",
        "  /src/a_test.go:5",
        "  [TIMEDOUT] store [It] elects",
        "  /src/a_test.go:7",
        "FAIL! -- 1 Passed | 2 Failed | 0 Pending | 0 Skipped",
        "--- FAIL: TestE2E (0.00s)",
        "FAIL",
    ];
    assert_eq!(read(lines), ["store [It] elects |  | a_test.go:7", "store [It] keeps writes |  | a_test.go:5"]);
}

#[test]
fn pythons_runners_name_each_test_that_failed() {
    let bare = ["TestLeader.test_read | KeyError: 'leader'", "test_lost[3] | AssertionError: lost 3 writes"];
    for found in [sample!("pytest"), sample!("pytest-short")] {
        let chain = bare[0].replace("| ", "| ValueError: invalid literal for int() with base 10: 'x' ... ");
        assert_eq!(found, [format!("{chain} | test_kv.py:10, test_kv.py:2"), format!("{} | test_kv.py:6", bare[1])]);
    }
    assert_eq!(sample!("pytest-no-tb"), bare);
    let lost = "__main__.Kv.test_lost | AssertionError: Lists differ: [1, 2] != [1, 3] | unit.py:3";
    assert_eq!(sample!("unittest"), [lost, "__main__.Kv.test_read | KeyError: 'leader' | unit.py:4"]);
}

#[test]
fn cargo_names_each_test_that_failed() {
    let lost = "lost | assertion `left == right` failed: lost writes | main.rs:2";
    for found in [sample!("cargo-test"), sample!("cargo-test-q")] {
        assert_eq!(found, [lost, "read | Error: \"no leader\""]);
    }
    assert_eq!(sample!("cargo-test-nocapture"), [lost, "read | "]);
}

#[test]
fn junit_and_tap_name_each_test_that_failed() {
    let lost = "lost(shop.KvTest) | java.lang.AssertionError: writes expected:<3> but was:<2> | KvTest.java:4";
    let cause = "Caused by: java.lang.ArrayIndexOutOfBoundsException: Index 1 out of bounds for length 0";
    assert_eq!(sample!("junit4"), [lost, &format!("read(shop.KvTest) | {cause} | KvTest.java:5")]);
    assert_eq!(sample!("tap"), ["keeps writes | 'lost 3' | t.js:1"]);
}

/// These samples are written from the formats, and not taken from runs.
#[test]
fn javas_build_tools_name_each_test_that_failed() {
    let maven = [
        "[ERROR] Tests run: 2, Failures: 1, Errors: 0, Skipped: 0, Time elapsed: 0.1 s <<< FAILURE! -- in shop.KvTest",
        "[ERROR] shop.KvTest.lost -- Time elapsed: 0.01 s <<< FAILURE!",
        "java.lang.AssertionError: lost 3",
        "\tat shop.KvTest.lost(KvTest.java:4)",
        "[INFO] Results:",
        "[ERROR] -> [Help 1]",
    ];
    assert_eq!(read(maven), ["shop.KvTest.lost | java.lang.AssertionError: lost 3 | KvTest.java:4"]);
    let gradle = ["KvTest > lost() FAILED", "    java.lang.AssertionError at KvTest.java:4", "BUILD FAILED in 2s"];
    assert_eq!(read(gradle), ["KvTest > lost() | java.lang.AssertionError at KvTest.java:4"]);
    let console = [
        "Failures (1):",
        "  JUnit Jupiter:KvTest:lost()",
        "    MethodSource []",
        "    => Lost: 3",
        "[ 1 tests failed ]",
    ];
    assert_eq!(read(console), ["KvTest:lost() | Lost: 3"]);
}

#[test]
fn what_comes_long_after_a_runners_report_counts_too() {
    for (at_ns, count) in [(1, 1), (2 * LAST_BURST_NS, 2)] {
        assert_eq!(read_timed([(0, "--- FAIL: TestA (0.00s)"), (0, "FAIL"), (at_ns, "no leader")]).len(), count);
    }
}

#[test]
fn an_exception_after_a_runners_report_counts_whatever_goes_with_it() {
    let python = "Traceback (most recent call last):\n  File \"d.py\", line 7, in f\n    check()\n    ^^^^^^^\nOSError: lost\nFAILED";
    let node = "Error: lost\n    at f (/d.js:7:1)\n}\nNode.js v20.20.2";
    for report in [
        include_str!("samples/go-test.txt"),
        include_str!("samples/pytest.txt"),
        include_str!("samples/unittest.txt"),
        include_str!("samples/cargo-test.txt"),
    ] {
        for (at_ns, thrown) in [(0, python), (60 * LAST_BURST_NS, python), (60 * LAST_BURST_NS, node)] {
            let mut found = read_timed(report.lines().map(|it| (0, it)).chain(thrown.lines().map(|it| (at_ns, it))));
            assert!(found.pop().unwrap().contains("Error: lost ... "), "{report}");
            assert_eq!(found, read(report.lines()));
        }
    }
}

#[test]
fn each_run_of_a_go_test_keeps_its_own_words() {
    let cases: [(_, &[&str]); 6] = [
        (
            "=== RUN   T\n    a.go:3: lost\n--- FAIL: T (0s)\n=== RUN   T\n    a.go:5: well\n--- PASS: T (0s)\nFAIL",
            &["T | lost | a.go:3"],
        ),
        (
            "--- FAIL: T (0s)\n    a.go:3: lost\n--- FAIL: T (0s)\n    a.go:5: stale\nFAIL",
            &["T | lost | a.go:3", "T | stale | a.go:5"],
        ),
        (
            "--- FAIL: T (0s)\n    --- FAIL: T/a (0s)\n        a.go:3: stale\n    a.go:5: lost\nFAIL",
            &["T | lost | a.go:5", "T/a | stale | a.go:3"],
        ),
        ("=== RUN   T\n    a.go:3: lost\nstopping...--- FAIL: T (0.00s)\nFAIL", &["T | lost | a.go:3"]),
        ("=== RUN   T\n--- FAIL: T (0s)\n=== RUN   U\nlost\nFAIL\tkv\t0.1s", &["T | ", "U | lost"]),
        ("--- FAIL: T (0s)\nlost\nFAIL\tkv\t0.1s", &["lost", "T | "]),
    ];
    for (output, failures) in cases {
        assert_eq!(read(output.lines()), failures);
    }
}

#[test]
fn a_place_in_python_is_the_programs_own() {
    let lines =
        ["  File \"/d.py\", line 7, in f", "  File \"/usr/lib/python3.11/subprocess.py\", line 571, in run", "OSError"];
    assert_eq!(read(lines), ["OSError | d.py:7"]);
}

#[test]
fn what_c_flushes_as_it_exits_hides_no_complaint() {
    let mut last = LastWords::default();
    for (is_stderr, text) in [(true, "driver: lost a write"), (false, "checking")] {
        last.add(0, is_stderr, text.as_bytes());
    }
    assert_eq!(last.complaints()[0].message, "driver: lost a write ... checking");
}

const PIECES: [&str; 20] = [
    "\n",
    "\n",
    " ",
    "é",
    "=",
    "_",
    ":",
    "1",
    "--- FAIL: ",
    " (",
    "=== RUN ",
    "panic: ",
    "failures:",
    "    ",
    "thread '",
    "'",
    "\tat ",
    "a.go:",
    "\x1b[",
    "not ok ",
];

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn any_output_with_a_word_gives_a_complaint(pieces in vec(select(&PIECES), 0..40)) {
        prop_assert!(!read(pieces.concat().lines().chain(["word"])).is_empty());
    }
}

#[test]
fn a_warning_is_no_part_of_a_cause() {
    let cause = |aside: &str| {
        let mut words = LastWords::default();
        words.add(0, true, aside.as_bytes());
        words.add(0, false, b"lost 3 writes");
        words.complaints().remove(0).message
    };
    for aside in
        ["warning: a dial was slow", "WARNING: slow", "driver: note: retrying", "a.py:3: DeprecationWarning: old"]
    {
        assert_eq!(cause(aside), "lost 3 writes");
    }
    assert_eq!(cause("WARNING: check failed: stale"), "WARNING: check failed: stale ... lost 3 writes");
    assert_eq!(cause("error: trace: no file"), "error: trace: no file ... lost 3 writes");
    assert_eq!(read(["warning: a dial was slow", "lost 3 writes", "exiting"]), ["lost 3 writes ... exiting"]);
}

#[test]
fn a_go_tests_log_line_is_no_failure_where_events_mark_errors() {
    let causes = |parents: Option<&str>| {
        let events = [
            ("TestA", "=== RUN   TestA", Some("frame")),
            ("TestA", "    a_test.go:3: starting", parents),
            ("TestA/b", "=== RUN   TestA/b", Some("frame")),
            ("TestA/b", "    a_test.go:5: lost", Some("error")),
            ("TestA/b", "    a_test.go:6: read 3 keys", None),
            ("TestA/b", "--- FAIL: TestA/b (0.00s)", Some("frame")),
            ("TestA", "--- FAIL: TestA (0.00s)", Some("frame")),
        ];
        let lines = events.map(|(test, output, kind)| {
            let kind = kind.map(|kind| format!(r#","OutputType":"{kind}""#)).unwrap_or_default();
            format!(r#"{{"Action":"output","Package":"p","Test":"{test}","Output":"{output}\n"{kind}}}"#)
        });
        read(lines.iter().map(String::as_str))
    };
    assert_eq!(causes(None), ["TestA/b | lost | a_test.go:5"]);
    assert_eq!(causes(Some("error")), ["TestA | starting | a_test.go:3", "TestA/b | lost | a_test.go:5"]);
}

#[test]
fn a_wrapped_exception_counts_beside_its_wrapper() {
    let (lost, step) = ("Error: lost an acknowledged write", "Error: a step failed");
    assert_eq!(sample!("python-from"), [format!("Value{lost} ... Runtime{step} | d.py:8, d.py:20")]);
    assert_eq!(
        sample!("python-thread"),
        [format!("Value{lost} ... AssertionError: a worker failed | d.py:8, d.py:26")]
    );
    assert_eq!(sample!("python-group"), ["AssertionError | d.py:4"]);
    assert_eq!(sample!("python-pool"), ["AssertionError ... AssertionError | d.py:4, d.py:22"]);
    assert_eq!(sample!("node-cause"), [format!("{step} ... {lost} ... Node.js v20.20.2 | d.js:2, d.js:1")]);
    assert_eq!(sample!("node-errors"), ["Error: lost ... Node.js v20.20.2 | a.js:1"]);
    let from = format!("test_from | Value{lost} ... Runtime{step} | d.py:8, d.py:29");
    assert_eq!(sample!("pytest-wrapped"), [from, format!("test_it | Value{lost} | d.py:8")]);
}

#[test]
fn the_cause_of_an_exception_that_was_only_logged_is_no_part_of_the_next() {
    let lines = [include_str!("samples/python-from.txt"), include_str!("samples/python.txt")].concat();
    assert_eq!(read(lines.lines()), sample!("python"));
}

#[test]
fn a_message_goes_on_after_a_colon() {
    let lines = ["  File \"a.py\", line 3, in f", "OSError: the check failed:", "  lost a write", "  of key 7"];
    assert_eq!(read(lines), ["OSError: the check failed: lost a write | a.py:3"]);
    let lines =
        ["= FAILURES =", "_ test_a _", "E   OSError: the check failed:", "E     lost a write", "E     of key 7"];
    assert_eq!(read(lines), ["test_a | OSError: the check failed: lost a write"]);
}

#[test]
fn a_crash_of_redis_has_its_cause() {
    for (cause, place) in [
        ("==> debug.c:522 '1 == 2' is not true", " | debug.c:522"),
        ("Guru Meditation: DEBUG PANIC called at Unix time 1799512582 #debug.c:510", " | debug.c:510"),
        ("Redis 7.0.15 crashed by signal: 11, si_code: 2", ""),
    ] {
        let logged = format!("5257:M 09 Jan 2027 16:36:22.501 # {cause}");
        assert_eq!(read([&logged, "Suspect RAM?"]), [format!("{cause} ... Suspect RAM?{place}")]);
    }
}

#[test]
fn pytests_native_traceback_has_its_message_and_its_place() {
    let traceback = include_str!("samples/python.txt").lines();
    let lines = ["= FAILURES =", "_ test_a _"].into_iter().chain(traceback).chain(["= 1 failed in 0.1s ="]);
    assert_eq!(read(lines), [format!("test_a | {}", sample!("python")[0])]);
}

#[test]
fn values_after_a_colon_are_no_part_of_a_message() {
    assert_eq!(
        read(["  File \"a.py\", line 3, in f", "OSError: lost keys:", "  apple"]),
        ["OSError: lost keys: | a.py:3"]
    );
}

#[test]
fn a_junit_files_wrapped_exception_counts_too() {
    let text = format!("E   OSError: lost\na.py:3: OSError\n{}\nE   Failed: step\na.py:9: Failed", wrappers::LINKS[1]);
    assert_eq!(of_case("Failed: step", &text).message, "OSError: lost ... Failed: step");
}

/// Exceptions that each led to the next, with their lines, as Python prints them and as pytest does.
fn chains(links: &[(&str, u32)]) -> [String; 2] {
    let link = format!("\n{}\n", wrappers::LINKS[1]);
    let bare = links.iter().map(|(text, line)| format!("  File \"a.py\", line {line}, in f\n{text}")).join(&link);
    let pytest = links.iter().map(|(text, line)| format!("E   {text}\na.py:{line}: Error")).join(&link);
    [read(bare.lines()).concat(), read(format!("= FAILURES =\n_ t _\n{pytest}").lines()).concat().replace("t | ", "")]
}

#[test]
fn each_exception_of_a_chain_counts() {
    let whole = "KeyError ... OSError: lost it ... StepError ... RunError | a.py:1, a.py:2, a.py:3, a.py:4";
    assert_eq!(chains(&[("KeyError", 1), ("OSError: lost it", 2), ("StepError", 3), ("RunError", 4)]), [whole; 2]);
}

#[test]
fn one_line_may_raise_two_exceptions_of_a_chain() {
    assert_eq!(chains(&[("Failed: busy", 1), ("Failed: stale", 1)]), ["Failed: busy ... Failed: stale | a.py:1"; 2]);
}

#[test]
fn a_chain_is_the_same_however_often_it_went_round() {
    for rounds in [1, 2, 500] {
        let tries = Vec::from_iter((0..rounds).map(|nth| format!("OSError: try {nth}")));
        let links = tries.iter().flat_map(|it| [(&it[..], 1), ("Busy", 2)]).chain([("Stale", 3), ("RunError", 4)]);
        let whole = "OSError: try 0 ... Busy ... Stale ... RunError | a.py:1, a.py:2, a.py:3, a.py:4";
        assert_eq!(chains(&links.collect_vec()), [whole; 2]);
    }
}

#[test]
fn each_thread_that_panics_counts() {
    let panics = ["slow", "lost", "late", "gone"]
        .iter()
        .zip(1..)
        .map(|(it, n)| format!("thread 't' panicked at a.rs:{n}:5:\n{it}"));
    assert_eq!(
        read(panics.collect_vec().join("\n").lines()),
        ["slow ... lost ... late ... gone | a.rs:1, a.rs:2, a.rs:3, a.rs:4"]
    );
}

#[test]
fn two_exceptions_of_one_line_may_differ_only_in_their_status() {
    assert_eq!(chains(&[("E: status 503", 1), ("E: status 404", 1)]), ["E: status 503 ... E: status 404 | a.py:1"; 2]);
}

#[test]
fn a_pool_of_threads_crowds_out_no_other_panic() {
    let panic = |line, words: &str| format!("thread 't' panicked at a.rs:{line}:5:\n{words}\n");
    for (words, is_value) in [("missed 'k%'", true), ("missed k%", false)] {
        let pool = ('a'..='z').map(|letter| panic(1, &words.replace('%', &letter.to_string()))).join("");
        let said = read((pool + &panic(2, "lost") + &panic(3, "poisoned") + "a worker died").lines()).concat();
        assert!(said.ends_with("lost ... poisoned ... a worker died | a.rs:1, a.rs:2, a.rs:3"), "{said}");
        assert_eq!(said.matches("missed").count() == 1, is_value, "{said}");
    }
}

#[test]
fn a_go_test_that_prints_pass_or_fail_ends_no_package() {
    let statuses = |output: &str| {
        let mut words = LastWords::default();
        output.lines().for_each(|text| words.add(0, false, text.as_bytes()));
        let show = |it: Case| format!("{} {:?}", it.name, it.status).split('(').next().unwrap().to_owned();
        Vec::from_iter(words.finish().go_cases.into_iter().map(show))
    };
    let cases: [(_, &[&str]); 4] = [
        (
            "=== RUN   T\nPASS\n=== RUN   T/a\n--- PASS: T (0s)\n    --- PASS: T/a (0s)\nPASS",
            &["T Passed", "T/a Passed"],
        ),
        ("=== RUN   T\nFAIL\n--- FAIL: T (0s)\nFAIL", &["T Failed"]),
        (
            "=== RUN   T\nPASS\n=== PAUSE T\n=== RUN   U\n--- PASS: U (0s)\n=== CONT  T\n--- PASS: T (0s)",
            &["T Passed", "U Passed"],
        ),
        ("=== RUN   T\nFAIL\n=== RUN   T\n--- PASS: T (0s)\nPASS", &["T Unfinished", "T Passed"]),
    ];
    for (output, expected) in cases {
        assert_eq!(statuses(output), expected);
    }
}

#[test]
fn a_todo_test_of_node_is_no_failure() {
    let report = |name: &str, mark: &str| {
        format!("test at a.test.js:1:1\n✖ {name} (1.4ms){mark}\n  Error: {name}\n      at f (/a.test.js:1:9)\n\n")
    };
    let (real, todo) = (report("real", ""), report("later", " # soon (really)"));
    for output in [format!("{real}{todo}"), format!("{todo}{real}")] {
        assert_eq!(read(output.lines()), read(real.lines()));
    }
}
