//! `lockstep test` and the `[test]` table. Each runner's own report, from a run outside, is the judge.

use crate::support::{Finished, Scratch, repository};
use lockstep_record::cases::{self, Status};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// A server that counts its clients, so a test can tell whether it has the cluster to itself.
const CLUSTER: &str = r#"
[[member]]
name = "db"
command = ["sh", "-c", "n=0; while :; do n=$((n + 1)); echo $n | busybox nc -l -p 7000; done"]
"#;
const ASK: &str = "busybox nc db 7000 < /dev/null";

/// By their names, whether tests have passed, failed or been skipped.
pub type Outcomes = BTreeMap<String, &'static str>;

impl Scratch {
    /// A project in a folder of its own, so that the caches are no part of it.
    pub fn project(keys: &str, files: &[(&str, &str)]) -> Self {
        let scratch = Self::new();
        scratch.write("project/episode.toml", format!("{CLUSTER}[test]\nstart = '1s'\n{keys}"));
        files.iter().for_each(|(name, text)| _ = scratch.write(&format!("project/{name}"), text));
        scratch
    }

    pub fn in_project(&self, args: &[&str]) -> Finished {
        let mut command = self.command(args);
        command.current_dir(self.path("project"));
        Finished::of(command)
    }

    pub fn test(&self, args: &[&str]) -> Finished {
        self.in_project(&[&["test", "--out", "../out", "--junit", "../junit.xml"], args].concat())
    }

    pub fn outcomes(&self, junit: &str) -> Outcomes {
        let word = |status| match status {
            Status::Passed => "pass",
            Status::Skipped => "skip",
            _ => "fail",
        };
        cases::in_file(&self.path(junit)).unwrap().into_iter().map(|case| (case.name, word(case.status))).collect()
    }

    pub fn use_own_pytest(&mut self) {
        self.shell(&format!(
            r#"/usr/bin/python3 -m venv --without-pip own; packages=$PWD/$(echo own/lib/*/site-packages)
            cd "$(PATH={:?}:$PATH python3 -c 'import pytest; print(pytest.__path__[0])')/.."
            cp -a pytest _pytest pluggy* iniconfig packaging pygments py.py "$packages""#,
            repository(".venv/bin")
        ));
        self.put_first_on_path("own/bin");
    }

    fn put_first_on_path(&mut self, folder: &str) {
        self.set_env("PATH", &format!("{}:{}", self.path(folder).display(), std::env::var("PATH").unwrap()));
    }
}

pub fn outcomes<const N: usize>(pairs: [(&str, &'static str); N]) -> Outcomes {
    pairs.into_iter().map(|(name, outcome)| (name.to_owned(), outcome)).collect()
}

/// Names that patterns, shells and paths could mistake, many of them parts of each other, each with an outcome.
fn odd_names(count: usize) -> Outcomes {
    let pieces = ["a", "A", " ", "/", "::", "[", "]", "(", "|", ".*", "$", "\\", "'", "\"", "-k", "é", "<&", "{name}"];
    let (mut random, mut names) = (StdRng::seed_from_u64(1), Outcomes::new());
    while names.len() < count {
        let name = String::from_iter((0..random.random_range(1..4)).map(|_| *pieces.choose(&mut random).unwrap()));
        let outcome = ["pass", "fail", "skip"][names.len() % 3];
        names.entry(format!("x{name}y")).or_insert(outcome);
    }
    names
}

#[test]
fn a_command_gets_its_project_and_only_the_variables_and_programs_that_are_named() {
    let keys = "inputs = ['built/named']\npass_env = ['WANTED']\ntools = ['greet']\nresults = ['left']";
    let files = [(".git/HEAD", ""), (".gitignore", "built"), ("built/named", ""), ("built/secret", ""), ("own", "")];
    let mut scratch = Scratch::project(keys, &files);
    scratch.shell(
        "mkdir bin; for name in greet sort; do printf '#!/bin/sh\\necho mine' > bin/$name; done; chmod +x bin/*",
    );
    scratch.put_first_on_path("bin");
    [("WANTED", "yes"), ("SECRET", "hunter2")].into_iter().for_each(|(name, value)| scratch.set_env(name, value));
    let script =
        format!("{ASK}; echo $WANTED$SECRET {{name}} built/*; greet; sort own || echo $?; rm own; echo it > left");
    scratch.test(&["--", "sh", "-ec", &script]).exits(0);
    assert_eq!(scratch.stdout("episode", "test"), "1\nyes {name} built/named\nmine\n127\n");
    assert!(scratch.read("out/episode/test.stderr").contains(r#"tools = ["sort"]"#));
    assert_eq!(
        scratch.shell("ls project/own; find out -name left -exec cat {} +; grep -rl hunter2 out || :"),
        "project/own\nit\n"
    );
    scratch.test(&["--", "false"]).exits(1);
    assert!(scratch.test(&[]).exits(2).stderr.contains("`command` is empty"));
}

#[test]
fn each_listed_test_has_the_cluster_to_itself_and_its_own_verdict_and_replay() {
    let names = odd_names(12);
    let lines = String::from_iter(names.iter().map(|(name, outcome)| format!("{outcome}\t{name}\n")));
    let script = format!(
        r#"[ "$({ASK})" = 1 ] || exit 9
        case $(grep -xF -e "$(printf 'pass\t%s\nskip\t%s' "$1" "$1")" names) in pass*) ;; skip*) exit 77 ;; *) kill -9 $$ ;; esac"#
    );
    let keys = "each = true\nlist = ['cut', '-f2', 'names']\ncommand = ['sh', 'one.sh']";
    let scratch = Scratch::project(keys, &[("names", &lines), ("one.sh", &script)]);
    let printed = scratch.test(&["--hosts", "2"]).exits(1).stdout;
    assert!(printed.contains("4 passed, 4 failed, 4 skipped"), "{printed}");
    assert_eq!(scratch.outcomes("junit.xml"), names);
    let failed = printed.lines().find_map(|line| line.strip_prefix("FAIL  ")?.split(' ').next()).unwrap();
    scratch.lockstep(&["replay", &format!("out/{failed}"), "--out", "again"]).exits(1);
    let again = scratch.lockstep(&["run", &format!("out/{failed}/branch.toml"), "--out", "again"]).exits(1);
    assert!(again.stdout.contains("137") && again.stdout.contains("1 failed:"), "{}", again.stdout);
}

#[test]
fn a_pass_has_its_tests_name_without_its_output() {
    let scratch = Scratch::project("each = true\nlist = ['printf', 'b/1\\na 2\\n']\ncommand = ['true']", &[]);
    let printed = scratch.test(&["--brief", "--json"]).exits(0).stdout;
    let lines = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let names =
        BTreeMap::from_iter(lines.map(|it| (it["name"].as_str().unwrap().to_owned(), it["test"]["name"].clone())));
    assert_eq!(json!(names), json!({ "episode.a_2": "a 2", "episode.b_1": "b/1" }));
    assert_eq!(scratch.outcomes("junit.xml"), outcomes([("a 2", "pass"), ("b/1", "pass")]));
}

#[test]
fn a_listing_that_fails_or_is_empty_is_no_pass_and_nor_are_only_skipped_tests() {
    let cases = [
        ("echo a; exit 3", "exited with 3 as it listed"),
        ("echo", "has no tests"),
        ("echo a", "every test was skipped"),
    ];
    for (list, why) in cases {
        let scratch = Scratch::project(&format!("list = ['sh', '-c', '{list}']"), &[]);
        let ended = scratch.test(&["--each", "--", "sh", "-c", "exit 77"]).exits(1);
        assert!((ended.stdout.clone() + &ended.stderr).contains(why), "{ended:?}");
        assert!(scratch.outcomes("junit.xml").values().any(|outcome| *outcome == "fail"));
    }
}

#[test]
fn a_skipped_test_owes_no_fault_and_each_episode_needs_one_that_ran() {
    let suite = |codes| format!("each = true\nlist = ['printf', '{codes}']\ncommand = ['sh', 'one.sh']\n");
    let one = [("one.sh", "[ $1 = 77 ] || sleep 100; exit $1")];
    let fault = "[[fault]]\nat = '5s'\nfreeze = 'db'\nlasting = '1s'";
    let sweep = "[[sweep]]\ncount = 1\nactions = ['freeze']\nfaults = 1\ngap = ['1s', '2s']";
    for faults in [fault, sweep] {
        let scratch = Scratch::project(&(suite(r"0\n77") + faults), &one);
        let printed = scratch.test(&["--json"]).exits(0).stdout;
        let word = |line| serde_json::from_str::<Value>(line).unwrap()["outcome"].as_str().unwrap().to_owned();
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(printed.lines().map(word))), ["pass", "skipped"]);
    }
    let scratch = Scratch::project(&suite("77"), &one);
    scratch.write("project/smoke.toml", "limit = '1h'\ntest.command = ['true']");
    let said = scratch.lockstep(&["run", "project"]).exits(1).stderr;
    assert!(said.contains("every test was skipped in the episode of episode.77"), "{said}");
}

#[test]
fn pytest_runs_in_the_shells_environment_and_gives_its_own_outcomes() {
    let module = format!(
        "import os, pytest, only_here
@pytest.mark.parametrize('name,outcome', {})
def test_named(name, outcome):
    if outcome == 'skip': pytest.skip()
    assert outcome == 'pass'
@pytest.fixture
def broken():
    yield
    raise OSError
class TestShop:
    def test_teardown(self, broken): pass
    @pytest.mark.xfail
    def test_known(self): assert False
def test_subtests(subtests):
    with subtests.test('inner'): assert False
def test_left_out(): assert False
def test_leaves(): os._exit(0)",
        json!(Vec::from_iter(odd_names(6)))
    );
    let files = [("test_a.py", &*module), ("test_b.py", "import pytest\npytest.importorskip('absent')")];
    let mut scratch = Scratch::project("", &files);
    scratch.shell(&format!(
        r#"/usr/bin/python3 -m venv --without-pip venv; packages=$(echo venv/lib/*/site-packages); touch $packages/only_here.py
        cd "$(PATH={:?}:$PATH python3 -c 'import pytest; print(pytest.__path__[0])')/.."
        cp -a pytest _pytest pluggy* iniconfig packaging pygments py.py "$OLDPWD/$packages"
        cd "$OLDPWD/project"; ../venv/bin/python -m pytest -k 'not left_out and not leaves' --junitxml ../own.xml || :"#,
 repository(".venv/bin")   ));
    scratch.put_first_on_path("venv/bin");
    let printed = scratch.test(&["--each", "--", "python", "-m", "pytest", "-k", "not left_out"]).exits(1).stdout;
    assert!(printed.contains("never said that \"test_a.py::test_leaves\" had run"), "{printed}");
    let mut expected = scratch.outcomes("own.xml");
    expected.insert("test_leaves".into(), "fail");
    let own_name = |(name, outcome): (String, _)| {
        (
            name.trim_start_matches("test_a.py::").trim_start_matches("TestShop::").replace("test_b.py", "test_b"),
            outcome,
        )
    };
    assert_eq!(Outcomes::from_iter(scratch.outcomes("junit.xml").into_iter().map(own_name)), expected);
    assert_eq!(expected.len(), 11);
}

#[test]
fn go_compiles_outside_and_gives_its_own_outcomes() {
    let subtests = odd_names(9).into_iter().map(|(name, outcome)| format!("t.Run({name:?}, {outcome})\n"));
    let first = format!(
        r#"package kv
import ("fmt"; "os"; "testing")
func TestMain(m *testing.M) {{ fmt.Print("TestCluster is up..."); m.Run(); os.Exit(0) }}
func pass(t *testing.T) {{}}
func fail(t *testing.T) {{ t.Fatal("lost a write") }}
func skip(t *testing.T) {{ t.Skip() }}
func TestPut(t *testing.T) {{ if _, err := os.Stat("testdata/in"); err != nil {{ t.Fatal(err) }} }}
func TestPutÜ(t *testing.T) {{ fmt.Print("--- PASS: TestPutÜ (0.00s)\nunended"); t.Skip() }}
func TestParts(t *testing.T) {{ {} }}
func TestLeftOut(t *testing.T) {{ t.Fatal() }}
func BenchmarkPut(b *testing.B) {{}}"#,
        String::from_iter(subtests)
    );
    let second = "package more\nimport (\"fmt\"; \"testing\")\nfunc TestMore(t *testing.T) { t.Fail() }\n\
                  func Example() {\nfmt.Println(1)\n// Output: 1\n}";
    let files = [
        ("go.mod", "module example.org/kv\ngo 1.21"),
        ("kv_test.go", &first),
        ("testdata/in", ""),
        ("more/a_test.go", second),
    ];
    let mut scratch = Scratch::project("", &files);
    scratch.set_env("GOCACHE", scratch.shell("go env GOCACHE").trim_end());
    let events = scratch.shell("cd project; go test -json -count 1 -skip LeftOut ./... || :");
    let result = |event: Value| {
        let outcome = ["pass", "fail", "skip"].into_iter().find(|it| event["Action"] == *it)?;
        Some((event["Test"].as_str()?.to_owned(), outcome))
    };
    let expected = Outcomes::from_iter(events.lines().flat_map(serde_json::from_str).filter_map(result));
    assert_eq!(expected.len(), 14);
    scratch.test(&["--each", "--", "go", "test", "-skip", "LeftOut", "./..."]).exits(1);
    assert_eq!(scratch.outcomes("junit.xml"), expected);
    scratch.test(&["--each", "--", "go", "test", "-run", "Parts/none|Put$", "."]).exits(0);
    assert_eq!(scratch.outcomes("junit.xml"), outcomes([("TestParts", "pass"), ("TestPut", "pass")]));
    scratch.test(&["--", "go", "test", "./more"]).exits(1);
    assert_eq!(
        scratch.outcomes("junit.xml"),
        outcomes([("episode", "fail"), ("Example", "pass"), ("TestMore", "fail")])
    );
}

#[test]
fn go_runs_in_a_script_with_only_the_modules_that_the_project_needs() {
    let test =
        "package kv\nimport (\"testing\"; \"example.org/used\")\nfunc TestPut(t *testing.T) { t.Log(used.Name) }";
    let files = [("go.mod", "module example.org/kv\ngo 1.21\nrequire example.org/used v1.0.0"), ("kv_test.go", test)];
    let mut scratch = Scratch::project("", &files);
    let publish = r#"
import os, zipfile
for name in ["used", "unused"]:
    folder, module = f"proxy/example.org/{name}/@v", f"module example.org/{name}\n"
    os.makedirs(folder)
    open(f"{folder}/v1.0.0.mod", "w").write(module)
    open(f"{folder}/v1.0.0.info", "w").write('{"Version": "v1.0.0"}')
    with zipfile.ZipFile(f"{folder}/v1.0.0.zip", "w") as archive:
        archive.writestr(f"example.org/{name}@v1.0.0/go.mod", module)
        archive.writestr(f"example.org/{name}@v1.0.0/a.go", f'package {name}\nconst Name = "from {name}"')"#;
    scratch.write("publish.py", publish).shell(
        "python3 publish.py; export GOPROXY=file://$PWD/proxy GOMODCACHE=$PWD/modules GOSUMDB=off GOFLAGS=-modcacherw
        go mod download example.org/unused@v1.0.0; cd project; go mod tidy",
    );
    scratch.set_env("GOMODCACHE", &scratch.path("modules").display().to_string());
    scratch.set_env("GOPROXY", "off");
    scratch.test(&["--", "sh", "-ec", "ls $GOMODCACHE/example.org; go test -x -v ."]).exits(0);
    let printed = scratch.stdout("episode", "test");
    assert!(printed.starts_with("used@v1.0.0\n=== RUN") && printed.contains("from used"), "{printed}");
    let steps = scratch.read("out/episode/test.stderr");
    assert!(steps.contains("/link ") && !steps.contains("/compile "), "{steps}");
}

#[test]
fn cargo_compiles_outside_and_gives_its_own_outcomes() {
    let tests = r#"
        #[test] fn put() { assert!(std::process::Command::new(env!("CARGO_BIN_EXE_kv")).status().unwrap().success()) }
        #[test] fn put_twice() { panic!("lost a write") }
        #[test] #[ignore] fn put_later() {}
        mod é { #[test] #[should_panic] fn put() { panic!() } }
        #[test] fn put_and_leave() { std::process::exit(0) }
        #[test] fn left_out() { panic!() }"#;
    let manifest = "package = { name = 'kv', edition = '2024' }\n[workspace]";
    let library = "/// ```\n/// assert!(true);\n/// ```\npub fn get() {}";
    let files = [
        ("Cargo.toml", manifest),
        (".git/HEAD", ""),
        (".gitignore", "target"),
        ("src/main.rs", "fn main() {}"),
        ("src/lib.rs", library),
        ("tests/e2e.rs", tests),
    ];
    let scratch = Scratch::project("", &files);
    let report = scratch.shell("cd project; cargo test --test e2e put -- --skip leave || :");
    let result = |line: &str| {
        let (name, word) = line.strip_prefix("test ")?.split_once(" ... ")?;
        let outcome = [("ok", "pass"), ("FAILED", "fail"), ("ignored", "skip")].into_iter().find(|it| it.0 == word)?;
        Some((name.trim_end_matches(" - should panic").to_owned(), outcome.1))
    };
    let mut expected = Outcomes::from_iter(report.lines().filter_map(result));
    expected.insert("put_and_leave".into(), "fail");
    assert_eq!(expected.len(), 5);
    scratch.test(&["--each", "--", "cargo", "test", "--tests", "put"]).exits(1);
    assert_eq!(scratch.outcomes("junit.xml"), expected);
    assert!(scratch.test(&["--", "cargo", "test"]).exits(2).stderr.contains("add --tests"));
}

#[test]
fn a_sweep_lays_its_faults_over_each_test_and_a_failure_shrinks_and_retries() {
    let keys = "each = true\nlist = ['printf', 'asks\\ncalm']\ncommand = ['sh', 'one.sh']
        [[sweep]]\ncount = 2\nfaults = 2\nactions = ['kill']\ngap = ['0s', '1s']\nlasting = ['3s', '4s']";
    let asking = |tries: u32| {
        format!(
        "[ $1 = asks ] || exec sleep 12
        for i in $(seq 12); do sleep 1; n=0; until [ \"$(timeout 1 {ASK})\" ]; do [ $((n += 1)) -lt {tries} ] || exit 5; done; done"
    )
    };
    let scratch = Scratch::project(keys, &[("one.sh", &asking(1))]);
    let printed = scratch.test(&["--seed", "1"]).exits(1).stdout;
    assert!(printed.contains("2 passed, 2 failed"), "{printed}");
    assert!(scratch.lockstep(&["failures", "out"]).stdout.contains("exited with 5"));
    scratch.lockstep(&["shrink", "out/episode.asks.sweep-0"]).exits(0);
    let shrunk = scratch.shell("cat shrunk/*/branch.toml");
    assert_eq!(shrunk.matches("kill = ").count(), 1, "{shrunk}");
    let retry = ["retry", "../out/episode.asks.sweep-0", "episode.toml", "--runs", "6", "--out", "../retried"];
    scratch.in_project(&retry).exits(1);
    scratch.write("project/one.sh", asking(60));
    scratch.in_project(&retry).exits(0);
    scratch.write("project/one.sh", "exit 77");
    assert!(scratch.in_project(&retry).exits(1).stdout.contains("is now skipped"));
    scratch.write("project/one.sh", asking(1));
    let found = scratch.in_project(&["search", "episode.toml", "--first", "--seed", "1", "--out", "../found"]).exits(1);
    assert!(found.stdout.contains("exited with 5"), "{}", found.stdout);
}

#[test]
fn forks_of_pytest_agree_on_a_sets_order_and_no_script_hides_a_broken_module() {
    let module = "import pytest\n@pytest.mark.parametrize('case', {(name, 1) for name in 'abcdef'})\n\
                  def test_one(case): print('it is', case[0])";
    let mut scratch = Scratch::project("runner = 'pytest'", &[("test_a.py", module), ("test_b.py", "import absent")]);
    scratch.use_own_pytest();
    scratch.test(&["--each", "--seed", "1", "--", "sh", "-c", "python -m pytest -s | cat"]).exits(1);
    let (passed, failed): (Outcomes, Outcomes) =
        scratch.outcomes("junit.xml").into_iter().partition(|it| it.1 == "pass");
    assert_eq!((passed.len(), failed), (6, outcomes([("test_b.py", "fail")])));
    assert_eq!(scratch.shell("cat out/*/test.stdout | grep -o 'it is .' | sort -u | wc -l"), "6\n");
}

#[test]
fn the_copy_has_what_git_tracks_and_never_what_gitignore_keeps_out() {
    let files = [(".gitignore", "local*"), ("local/test", "exit 3"), ("local.env", "hunter2")];
    let scratch = Scratch::project("", &files);
    let run_all = ["--", "sh", "-c", "! [ -e local.env ] && for test in $(find . -name test); do sh $test; done"];
    scratch.test(&["--", "sh", "-c", "! [ -e local.env ]"]).exits(0);
    scratch.shell("cd project; git init -q; git add -f local");
    assert!(scratch.test(&run_all).exits(1).stdout.contains("exited with 3"));
    assert_eq!(scratch.shell("grep -rl hunter2 out || :"), "");
}

#[test]
fn a_link_to_what_the_test_would_not_get_is_refused() {
    let scratch = Scratch::project("", &[("own", "")]);
    scratch.write("common/test", "").shell("cd project; ln -s ../common /bin/sh ../absent .; ln -s own near");
    let said = scratch.test(&["--", "true"]).exits(2).stderr;
    assert!(said.contains("common, which the test would not get"), "{said}");
    scratch.shell("echo \"inputs = ['../common']\" >> project/episode.toml");
    scratch.test(&["--", "cat", "common/test", "near"]).exits(0);
}

#[test]
fn make_sees_that_a_source_is_newer_than_what_was_built_from_it() {
    let makefile = "e2e: built\n\tsh built\nbuilt: source\n\tcp source built";
    let scratch = Scratch::project("", &[("Makefile", makefile), ("built", "exit 0"), ("source", "exit 1")]);
    scratch.shell("cd project; touch -d 2021-01-01 built; touch -d 2021-01-02 source");
    scratch.test(&["--", "make"]).exits(1);
    scratch.shell("touch -d 2021-01-03 project/built");
    scratch.test(&["--", "make"]).exits(0);
}

#[test]
fn make_sees_the_times_of_folders_and_parts_of_a_second() {
    let files = [("Makefile", "all: crds source\n\tfalse"), ("all", ""), ("crds/one", ""), ("source", "")];
    let scratch = Scratch::project("", &files);
    for (folder, source, code) in
        [("01", "01", 0), ("09", "01", 1), ("05.6", "01", 1), ("01", "05.6", 1), ("05.5", "05.4", 0)]
    {
        let date = |second, names| format!("touch -d '2021-01-01 00:00:{second}' {names}");
        let dates = [date("05.5", "all"), date("00", "crds/one"), date(folder, "crds"), date(source, "source")];
        let outside = scratch.shell(&format!("cd project; {}; make -q && echo 0 || echo 1", dates.join("; ")));
        assert_eq!(outside.trim(), code.to_string());
        scratch.test(&["--", "make"]).exits(code);
    }
}

#[test]
fn a_project_may_have_times_from_before_1970() {
    let scratch = Scratch::project("", &[("Makefile", "all: old\n\tfalse"), ("all", ""), ("old/file", "")]);
    scratch.shell("touch -d '1969-12-01 00:00:00.5' project/old/file project/old");
    scratch.test(&["--", "make"]).exits(0);
}

#[test]
fn a_virtual_environment_works_through_a_link() {
    let mut scratch = Scratch::project("", &[("empty", "")]);
    scratch.shell(
        r#"/usr/bin/python3 -m venv --without-pip real; ln -s real link; touch "$(echo real/lib/*/site-packages)/mine.py"
        printf '#!%s\nimport mine' "$PWD/real/bin/python3" > real/bin/runner; chmod +x real/bin/runner"#,
    );
    scratch.put_first_on_path("link/bin");
    scratch.test(&["--", "runner"]).exits(0);
}

#[test]
fn go_loses_no_package_that_hides_its_output_and_runs_no_test_outside() {
    let quiet = r#"package quiet
import ("os"; "testing")
func TestMain(m *testing.M) { os.Stdout, _ = os.OpenFile(os.DevNull, os.O_WRONLY, 0); os.Exit(m.Run()) }
func TestHidden(t *testing.T) { t.Fatal() }"#;
    let plain = "package kv\nimport (\"os\"; \"testing\")\nfunc TestPut(t *testing.T) { os.Create(\"ran\") }";
    let timed = "package timed\nimport \"testing\"\nfunc BenchmarkPut(b *testing.B) {}";
    let files = [
        ("go.mod", "module example.org/kv\ngo 1.21"),
        ("a_test.go", plain),
        ("quiet/a_test.go", quiet),
        ("timed/a_test.go", timed),
    ];
    let mut scratch = Scratch::project("", &files);
    scratch.set_env("GOCACHE", scratch.shell("go env GOCACHE").trim_end());
    scratch.test(&["--each", "--", "go", "test", "./..."]).exits(1);
    assert_eq!(
        scratch.outcomes("junit.xml"),
        outcomes([("TestPut", "pass"), ("./quiet", "fail"), ("./timed", "skip")])
    );
    scratch.test(&["--", "go", "test", "-coverprofile=../c.out", "."]).exits(0);
    assert_eq!(scratch.shell("find out/episode -name cover.out -exec cat {} +"), "mode: set\n");
    assert!(scratch.test(&["--", "go", "test", "-exec", "env", "."]).exits(2).stderr.contains("on this machine"));
    assert!(!scratch.path("project/ran").exists());
}

#[test]
fn cargos_tests_have_its_variables_libraries_and_scratch_folder() {
    let tests = r#"
        #[test] fn writes() { std::fs::write(concat!(env!("CARGO_TARGET_TMPDIR"), "/a"), "").unwrap() }
        #[test] fn gated() { assert_ne!(std::env::var("E2E").as_deref(), Ok("on")) }"#;
    let files = [
        ("Cargo.toml", "package = { name = 'kv', edition = '2024' }\nlib.proc-macro = true\n[workspace]"),
        (".cargo/config.toml", "env.E2E = 'on'"),
        (".gitignore", "target"),
        ("src/lib.rs", "#[test] fn expands() {}"),
        ("tests/e2e.rs", tests),
    ];
    let mut scratch = Scratch::project("", &files);
    scratch.set_env("E2E", "hunter2");
    scratch.test(&["--each", "--", "cargo", "test"]).exits(1);
    assert_eq!(scratch.outcomes("junit.xml"), outcomes([("expands", "pass"), ("writes", "pass"), ("gated", "fail")]));
}

/// uv is not among CI's packages. This one fetches packages unless it is told not to, as the real one does.
#[test]
fn uv_syncs_outside_and_a_lone_module_is_sent_for_editing() {
    let uv = "#!/bin/sh -e\n[ \"$UV_NO_SYNC\" ] || cp ../finder.py ../finder.pth .venv/lib/*/site-packages\n\
              for folder in .venv/lib/*/site-packages; do mv $folder/finder.py $folder/__editable__lone.py || :; done\n\
              shift; exec .venv/bin/\"$@\"";
    let mut scratch = Scratch::project("", &[("pyproject.toml", ""), (".gitignore", ".venv")]);
    let lone = scratch.path("other/lone").display().to_string();
    scratch
        .write("bin/uv", uv)
        .write("other/lone.py", "")
        .write("finder.py", format!("MAPPING = {{'lone': {lone:?}}}"));
    scratch.write("finder.pth", "import __editable__lone");
    scratch.shell("chmod +x bin/uv; /usr/bin/python3 -m venv --without-pip project/.venv");
    scratch.put_first_on_path("bin");
    let script = "from __editable__lone import *; open(MAPPING['lone'] + '.py')";
    scratch.test(&["--", "uv", "run", "python", "-c", script]).exits(0);
}
