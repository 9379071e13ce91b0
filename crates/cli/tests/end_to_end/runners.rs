//! With `--each`, the forks together report what the runner itself reports of a plain run.

use crate::{
    suites::{Outcomes, outcomes},
    support::Scratch,
};
use serde_json::Value;

const GO_MODULE: &str = "module example.org/kv\ngo 1.21\n";

impl Scratch {
    fn go_project(keys: &str, files: &[(&str, &str)]) -> Self {
        let mut scratch = Self::project(keys, &[&[("go.mod", GO_MODULE)], files].concat());
        scratch.set_env("GOCACHE", scratch.shell("go env GOCACHE").trim_end());
        scratch
    }
}

#[test]
fn pytest_chooses_the_same_tests_in_every_fork_whatever_its_wrapper_does() {
    // As a plugin that splits a suite does, it goes by a test's place among all.
    let halves = "def pytest_collection_modifyitems(items): del items[1::2]";
    let nested = "import os, subprocess, sys
def test_x(): subprocess.check_call([sys.executable, '-m', 'pytest', 'test_b.py::test_y'], env={**os.environ, 'PYTHONPATH': ''})
def test_dropped(): assert False";
    let makefile = "test:\n\tPYTHONPATH=src python -m pytest $(FLAGS) test_a.py::test_x test_a.py::test_dropped \
                    test_b.py::test_y test_b.py::test_dropped test_c.py::test_z";
    let files = [
        ("conftest.py", halves),
        ("test_a.py", nested),
        ("test_b.py", "def test_y(): pass\ndef test_dropped(): assert False"),
        ("test_c.py", "import shop\ndef test_z(): assert False"),
        ("src/shop.py", ""),
        ("Makefile", makefile),
    ];
    let mut scratch = Scratch::project("runner = 'pytest'", &files);
    scratch.use_own_pytest();
    scratch.shell("PATH=$PWD/own/bin:$PATH; make -C project FLAGS=--junitxml=../own.xml || :");
    scratch.test(&["--each", "--", "make"]).exits(1);
    let own_name = |(name, outcome): (String, _)| (name.rsplit("::").next().unwrap().to_owned(), outcome);
    let found = Outcomes::from_iter(scratch.outcomes("junit.xml").into_iter().map(own_name));
    assert_eq!(found, scratch.outcomes("own.xml"));
    assert_eq!(found, outcomes([("test_x", "pass"), ("test_y", "pass"), ("test_z", "fail")]));
}

#[test]
fn each_parameter_runs_once_whatever_its_place_in_a_fork_and_a_name_means_the_same_in_every_run() {
    // The order of a set of objects differs only now and then, and this one in nearly every fork.
    let module = "import pytest, random, uuid
class Backend:
    def __init__(self, nth): self.settings = {'nth': nth}
@pytest.mark.parametrize('case', random.sample([Backend(nth) for nth in range(4)], 4))
def test_object(case): print('it has', case.settings['nth'])
@pytest.mark.parametrize('case', [uuid.uuid4()], ids=['new'])
def test_random(case): print('it has 4', list(set('abcdefghij')))";
    let mut scratch = Scratch::project("each = true", &[("test_a.py", module)]);
    scratch.use_own_pytest();
    let [first, second] = ["1", "2"].map(|seed| {
        scratch.test(&["--seed", seed, "--", "python", "-m", "pytest", "-s"]).exits(0);
        scratch.shell("cat out/*/test.stdout | grep -o 'it has .*' | sort | cut -d ' ' -f 3-")
    });
    assert!(first.starts_with("0\n1\n2\n3\n4 [") && first == second, "{first} {second}");
}

#[test]
fn a_parameter_with_an_explicit_id_is_the_one_that_runs_though_others_look_alike() {
    let module = "import pytest, random
from decimal import Decimal
@pytest.mark.parametrize('case', random.sample([Decimal(nth) for nth in range(5)], 5), ids=str)
def test_it(case): print('it has', case)";
    let mut scratch = Scratch::project("each = true", &[("test_a.py", module)]);
    scratch.use_own_pytest();
    scratch.test(&["--seed", "1", "--", "python", "-m", "pytest", "-s"]).exits(0);
    assert_eq!(scratch.shell("cat out/*/test.stdout | sed -n 's/.*it has //p' | xargs"), "0 1 2 3 4\n");
}

/// Ginkgo is not among CI's packages. This has the flags and the report of its second version.
const GINKGO: &str = r#"package ginkgo
import ("encoding/json"; "flag"; "os"; "regexp"; "testing")
var isDry, _ = flag.Bool("ginkgo.dry-run", false, ""), flag.Bool("ginkgo.no-color", false, "")
var path, focus = flag.String("ginkgo.json-report", os.DevNull, ""), flag.String("ginkgo.focus", "", "")
//go:noinline
func RunSpecs(t *testing.T, specs ...string) {
    var reports []any
    for _, text := range specs {
        state := "skipped"
        if regexp.MustCompile(*focus).MatchString("shop " + text) { state = "passed" }
        if state == "passed" && text == "refunds" && !*isDry { state = "failed"; t.Fail() }
        reports = append(reports, map[string]string{"LeafNodeType": "It", "LeafNodeText": text, "State": state})
    }
    text, _ := json.Marshal([]any{map[string]any{"SuiteDescription": "shop", "SpecReports": reports}})
    os.WriteFile(*path, text, 0o644)
}"#;

#[test]
fn plain_tests_beside_a_ginkgo_suite_run_once_and_in_forks_of_their_own() {
    let tests = r#"package kv
import ("fmt"; "testing"; "github.com/onsi/ginkgo/v2")
func TestBefore(t *testing.T) { fmt.Println("the plain test ran"); panic("lost a write") }
func TestSuite(t *testing.T) { if testing.Short() { t.Skip() }; ginkgo.RunSpecs(t, "sells", "refunds") }
func TestVery(t *testing.T) {}"#;
    let module =
        format!("{GO_MODULE}require github.com/onsi/ginkgo/v2 v2.0.0\nreplace github.com/onsi/ginkgo/v2 => ./ginkgo");
    let files = [
        ("go.mod", &*module),
        ("ginkgo/go.mod", "module github.com/onsi/ginkgo/v2\ngo 1.21"),
        ("ginkgo/ginkgo.go", GINKGO),
        ("a_test.go", tests),
    ];
    let scratch = Scratch::go_project("each = true", &files);
    scratch.test(&["--", "go", "test", "."]).exits(1);
    let expected = outcomes([("TestBefore", "fail"), ("TestVery", "pass"), ("sells", "pass"), ("refunds", "fail")]);
    assert_eq!(scratch.outcomes("junit.xml"), expected);
    assert_eq!(scratch.shell("cat out/*/test.stdout | grep -c 'the plain test ran'"), "1\n");
    scratch.test(&["--", "go", "test", "-short", "-run", "Suite|Very", "."]).exits(0);
    assert_eq!(scratch.outcomes("junit.xml"), outcomes([("TestSuite", "skip"), ("TestVery", "pass")]));
}

#[test]
fn go_runs_each_benchmark_once_and_a_suite_of_skips_is_no_pass() {
    let tests = r#"package kv
import "testing"
func TestPut(t *testing.T) {}
func TestLater(t *testing.T) { t.Skip() }
func BenchmarkGet(b *testing.B) {}
func BenchmarkGetLater(b *testing.B) { b.Skip() }
func BenchmarkLost(b *testing.B) { b.Fatal("lost a write") }"#;
    let scratch = Scratch::go_project("", &[("a_test.go", tests)]);
    let events = scratch.shell("cd project; go test -json -bench . -benchtime 1x . || :");
    let result = |event: Value| {
        // A benchmark that passes has only begun.
        let action = if event["Action"] == "run" { "pass" } else { event["Action"].as_str()? };
        Some((event["Test"].as_str()?.to_owned(), ["pass", "fail", "skip"].into_iter().find(|it| action == *it)?))
    };
    let mut expected = Outcomes::new();
    expected.extend(events.lines().flat_map(serde_json::from_str).filter_map(result));
    assert_eq!(expected.len(), 5);
    scratch.test(&["--each", "--", "go", "test", "-bench", ".", "-benchtime", "1x", "."]).exits(1);
    assert_eq!(scratch.outcomes("junit.xml"), expected);
    assert!(
        scratch.test(&["--", "go", "test", "-run", "Later", "."]).exits(1).stderr.contains("every test was skipped")
    );
    scratch.test(&["--", "go", "test", "."]).exits(0);
}

#[test]
fn pytest_and_cargo_do_not_pass_a_suite_of_skips_either() {
    let files = [
        ("test_a.py", "import pytest\ndef test_later(): pytest.skip()\ndef test_put(): pass"),
        ("Cargo.toml", "package = { name = 'kv', edition = '2024' }\n[workspace]"),
        (".gitignore", "target"),
        ("src/lib.rs", "#[test] #[ignore] fn later() {} #[test] fn put() {}"),
    ];
    let mut scratch = Scratch::project("", &files);
    scratch.use_own_pytest();
    for command in [&["--", "python", "-m", "pytest", "-k"][..], &["--", "cargo", "test", "--lib"]] {
        assert!(scratch.test(&[command, &["later"]].concat()).exits(1).stderr.contains("every test was skipped"));
        scratch.test(&[command, &["t"]].concat()).exits(0);
    }
}

#[test]
fn a_whole_suite_of_expected_failures_has_run() {
    let module = "import pytest\n@pytest.mark.xfail(strict=True)\ndef test_known(): assert False";
    let mut scratch = Scratch::project("", &[("test_a.py", module)]);
    scratch.use_own_pytest();
    scratch.test(&["--", "python", "-m", "pytest"]).exits(0);
}

#[test]
fn cargo_targets_with_one_source_each_have_their_tests() {
    let manifest = "package = { name = 'kv', edition = '2024', autotests = false }
        test = [{ name = 'disk', path = 'store.rs' }, { name = 'memory', path = 'store.rs' }]\n[workspace]";
    let test = r#"#[test] fn keeps() { assert_eq!(env!("CARGO_CRATE_NAME"), "disk") }"#;
    let scratch = Scratch::project("", &[("Cargo.toml", manifest), (".gitignore", "target"), ("store.rs", test)]);
    let printed = scratch.test(&["--each", "--", "cargo", "test"]).exits(1).stdout;
    for line in ["pass  episode.store.rs_disk_keeps", "FAIL  episode.store.rs_memory_keeps"] {
        assert!(printed.contains(line), "{printed}");
    }
}

/// It prints what `go test -v` would.
fn go_like(results: &str) -> String {
    format!(
        "for it in {results}; do printf '=== RUN   %s\\n--- %s: %s (0.00s)\\n' ${{it%=*}} ${{it#*=}} ${{it%=*}}; done\n"
    )
}

#[test]
fn a_failed_test_is_reported_before_any_amount_of_output() {
    let script =
        go_like("TestKeeps=FAIL") + "printf '%065536d\\n' $(seq 1040)\n" + &go_like("TestLast=PASS") + "exit 1";
    let scratch = Scratch::project("", &[("all.sh", &script)]);
    scratch.test(&["--", "sh", "all.sh"]).exits(1);
    assert_eq!(
        scratch.outcomes("junit.xml"),
        outcomes([("episode", "fail"), ("TestKeeps", "fail"), ("TestLast", "pass")])
    );
}

#[test]
fn a_whole_suite_is_fixed_only_if_the_test_that_failed_now_passes() {
    let failing = go_like("TestKeeps=FAIL TestOther=PASS") + "exit 1";
    let scratch = Scratch::project("command = ['sh', 'all.sh']", &[("all.sh", &failing)]);
    scratch.test(&[]).exits(1);
    let retry = ["retry", "../out/episode", "episode.toml", "--runs", "6", "--out", "../retried"];
    for results in ["TestKeeps=SKIP TestOther=PASS", "TestOther=PASS"] {
        scratch.write("project/all.sh", go_like(results));
        let ended = scratch.in_project(&retry).exits(3);
        assert!((ended.stdout.clone() + &ended.stderr).contains("TestKeeps, was skipped or did not run"), "{ended:?}");
    }
    scratch.write("project/all.sh", go_like("TestKeeps=PASS TestOther=SKIP"));
    scratch.in_project(&retry).exits(0);
}
