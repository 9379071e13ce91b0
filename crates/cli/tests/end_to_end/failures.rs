//! Failures by cause, their ids, batches' labels, and drivers' own tests.

use crate::support::{Farm, Scratch, members::judge};
use serde_json::{Value, json};

const GO: &str = r"--- FAIL: TestWebhook (0.%ss)\n    hook_test.go:9: admission was refused\nFAIL";
const PYTHON: &str = r#"Traceback (most recent call last):\n  File "/a.py", line 3, in f\nKeyError: %s"#;
const JAVA: &str = r#"Exception in thread "main" a.Stale: term %s\n\tat a.B.c(B.java:7)"#;
const RUST: &str = r"thread 'main' panicked at src/a.rs:2:5:\nlost %s writes";

/// Writes a folder of episodes: one that passes, and one that fails with each output, in which `%s` is its number.
fn write_suite(scratch: &Scratch, folder: &str, outputs: &[&str]) {
    for (nth, output) in outputs.iter().chain(&[""]).enumerate() {
        let command = json!(["sh", "-c", format!("printf -- \"$0\\n\" {nth}; [ -z \"$0\" ]"), output]);
        scratch.write(
            &format!("{folder}/e{nth}.toml"),
            format!("[[member]]\nname = 'driver'\nverdict = true\ncommand = {command}"),
        );
    }
}

fn column(scratch: &Scratch, args: &[&str], key: &str) -> Value {
    let groups = scratch.lockstep(&[&["failures", "--json"], args].concat()).json_lines();
    groups.iter().map(|group| group[key].clone()).collect()
}

#[test]
fn a_run_ends_with_every_cause_and_its_folder_gives_the_same() {
    let scratch = Scratch::new();
    write_suite(&scratch, "suite", &[GO, GO, GO, GO, GO, GO, PYTHON, JAVA, RUST]);
    let run = scratch.lockstep(&["run", "suite", "--brief", "--jobs=1", "--junit", "junit.xml"]).exits(1).stdout;
    let groups = scratch.lockstep(&["failures", "out", "--json"]).json_lines();
    assert!(groups.iter().map(|group| group["rate"].as_f64().unwrap()).eq([0.6, 0.1, 0.1, 0.1]), "{groups:?}");
    assert_eq!(groups[0]["message"], "driver exited with 1: TestWebhook: admission was refused (hook_test.go:9)");
    let ((details, table), junit) = (run.split_once("\nCOUNT").unwrap(), scratch.read("junit.xml"));
    for group in &groups[1..] {
        let [message, id, episode] = ["message", "example", "episode"].map(|key| group[key].as_str().unwrap());
        assert!(table.contains(message) && details.contains(&format!("lockstep logs out/{episode}")), "{run}");
        assert!(
            details.contains(id) && junit.contains(id) && junit.contains(&message.replace('"', "&quot;")),
            "{junit}"
        );
        assert_eq!(scratch.report(episode)["id"], id);
        assert_eq!(scratch.lockstep(&["logs", id, "driver"]).stdout, scratch.stdout(episode, "driver"));
    }
    // Earlier releases wrote no causes.
    let mut report = scratch.report("e0");
    report.as_object_mut().unwrap().retain(|key, _| key != "failures" && key != "id");
    scratch.write("out/e0/report.json", report.to_string());
    assert_eq!(column(&scratch, &["out"], "count"), json!([6, 1, 1, 1]));
    assert!(scratch.lockstep(&["failures", "suite"]).exits(2).stderr.contains("holds no results"));
}

#[test]
fn a_farm_tells_what_is_new_and_an_id_leads_to_its_episode() {
    let farm = Farm::up(1);
    for (night, outputs) in [("mon", &[GO, JAVA][..]), ("tue", &[GO]), ("wed", &[GO, GO, GO, JAVA, JAVA, RUST])] {
        write_suite(&farm, night, outputs);
        let run =
            farm.lockstep(&["run", night, "--batch", night, "--label", "commit=4f9a", "-o", &format!("{night}.out")]);
        assert_eq!(run.exits(1).stdout.contains("  new  "), night != "tue");
    }
    let batch = farm.lockstep(&["batches", "wed", "--json"]).json();
    assert_eq!(batch["labels"], json!({ "commit": "4f9a" }));
    assert!(batch["submitted_at"].as_str().unwrap() <= batch["ended_at"].as_str().unwrap());
    assert!(farm.lockstep(&["batches"]).ok().contains("commit=4f9a"));
    assert!(farm.lockstep(&["run", "wed", "--label", "a b=c"]).exits(2).stderr.contains("a label's name"));

    assert_eq!(column(&farm, &["wed"], "first_batch"), json!(["mon", "mon", "wed"]));
    assert_eq!(column(&farm, &["wed"], "new"), json!([false, false, true]));
    for [own, other] in [["wed", "tue"], ["wed", "tue.out"], ["wed.out", "tue"]] {
        assert_eq!(column(&farm, &[own, "--against", other], "new"), json!([false, true, true]));
    }
    farm.lockstep(&["failures", "wed", "--against", "sun"]).exits(2);

    let examples = column(&farm, &["wed"], "example");
    let id = examples[2].as_str().unwrap();
    assert!(farm.lockstep(&["logs", id]).ok().contains("lost 5 writes"));
    assert!(farm.lockstep(&["explain", id]).ok().starts_with("e5 covered"));
    let [collected, replayed]: [Value; 2] = ["collect", "replay"]
        .map(|command| serde_json::from_str(&farm.lockstep(&[command, id, "--json"]).exits(1).stdout).unwrap());
    assert_eq!(collected["folder"], format!("out/e5.{id}"));
    assert!(collected["digest"].is_string() && collected["digest"] == replayed["digest"]);
}

#[test]
fn a_threads_harmless_panic_does_not_merge_failures() {
    let scratch = Scratch::new();
    let panics = [JAVA, RUST].map(|panic| panic.replace("main", "metrics"));
    let outputs =
        panics.map(|panic| ["lost a write", "two leaders"].map(|cause| format!("{panic}\\n{cause}"))).concat();
    write_suite(&scratch, "suite", &Vec::from_iter(outputs.iter().map(String::as_str)));
    scratch.lockstep(&["run", "suite"]).exits(1);
    assert_eq!(column(&scratch, &["out"], "count"), json!([1, 1, 1, 1]));
}

#[test]
fn a_drivers_own_tests_count_one_by_one() {
    let scratch = Scratch::new();
    let verbose = "=== RUN   TestPut\n--- PASS: TestPut (0.00s)\n=== RUN   TestGet\n    kv_test.go:9: stale read\n\
                   --- FAIL: TestGet (0.00s)\n=== RUN   TestLater\n--- SKIP: TestLater (0.00s)\nFAIL\n";
    let file = "<testsuite><testcase name='TestPut'/><testcase name='TestLater'><skipped/></testcase>\
                <testcase name='TestGet'><failure message='stale read'/></testcase></testsuite>";
    for (script, text) in [("printf %s \"$0\"; exit 1", verbose), ("printf %s \"$0\" > /junit.xml; exit 1", file)] {
        let command = json!(["sh", "-c", script, text]);
        let episode =
            format!("[[member]]\nname = 'driver'\nverdict = true\nresults = ['/junit.xml']\ncommand = {command}");
        scratch.run(&episode, &["--junit", "junit.xml"]).exits(1);
        assert_eq!(scratch.report("episode")["failures"][0]["message"], "TestGet: stale read");
        let junit = scratch.read("junit.xml");
        for part in
            [r#"tests="4""#, r#"name="TestPut" classname="episode.driver""#, "<skipped", r#"message="stale read""#]
        {
            assert!(junit.contains(part), "{part}: {junit}");
        }
    }
}

#[test]
fn junit_has_a_members_failed_tests_however_its_command_ended() {
    let scratch = Scratch::new();
    let file = "echo \"<testsuite><testcase name='TestGet'><failure/></testcase></testsuite>\" > /junit.xml; sleep 1d";
    for script in
        [file, "echo '--- FAIL: TestGet (0.00s)'", "echo '--- FAIL: TestGet (0s)'; echo '=== RUN   TestPut'; sleep 1d"]
    {
        let driver = format!(
            "[[member]]\nname = 'driver'\nresults = ['/junit.xml']\ncommand = {}\n",
            json!(["sh", "-c", script])
        );
        scratch.run(&(driver + &judge(9)), &["--junit", "junit.xml"]).exits(0);
        let junit = scratch.read("junit.xml");
        assert!(junit.contains("name=\"TestGet\"") && junit.contains("failures=\"1\""), "{junit}");
    }
}

#[test]
fn a_files_new_time_moves_no_line() {
    let farm = Farm::up(1);
    let episode = "vars = { line = 0 }\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '/m']\n\
                   files = { '/m' = 'm', '/large' = 'large' }\nenv = { LINE = '{line}' }";
    farm.write("e.toml", episode).write("m", "echo \"thread 'main' panicked at a.rs:$LINE:5:\"; echo lost; exit 1");
    for (night, line, byte) in [("mon", 3, "a"), ("tue", 90, "a"), ("wed", 4, "b")] {
        farm.write("large", byte.repeat(1 << 20));
        for name in ["m", "large"] {
            let date = std::time::UNIX_EPOCH + std::time::Duration::from_secs(line);
            std::fs::File::open(farm.path(name)).unwrap().set_modified(date).unwrap();
        }
        let (line, out) = (format!("line={line}"), format!("{night}.out"));
        farm.lockstep(&["run", "e.toml", "--batch", night, "--set", &line, "-o", &out]).exits(1);
    }
    for night in ["tue", "wed"] {
        for args in [&[night][..], &[night, "--against", "mon"], &[&format!("{night}.out"), "--against", "mon.out"]] {
            assert_eq!(column(&farm, args, "new"), json!([true]), "{args:?}");
            let place = if args == ["wed"] { "a.rs:90" } else { "a.rs:3" };
            assert_eq!(column(&farm, args, "resembles")[0]["place"], place, "{args:?}");
        }
    }
}

#[test]
fn a_failure_at_another_line_is_new_once_and_names_the_one_that_it_resembles() {
    let farm = Farm::up(1);
    let episode = "vars = { line = 0 }\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '/m']\n\
                   files = { '/m' = 'm' }\nenv = { LINE = '{line}' }";
    for (night, line, edit) in [("mon", 3, Some("")), ("tue", 9, None), ("wed", 4, Some("# edited")), ("thu", 4, None)]
    {
        if let Some(edit) = edit {
            farm.write("m", format!("{edit}\necho \"thread 'main' panicked at a.rs:$LINE:5:\"; echo lost; exit 1"));
        }
        let flags =
            ["run", "e.toml", "--batch", night, "--set", &format!("line={line}"), "-o", &format!("{night}.out")];
        let said = farm.write("e.toml", episode).lockstep(&flags).exits(1).stdout;
        assert_eq!(said.contains("(a.rs:4); resembles the one at a.rs:9 in tue"), night == "wed", "{said}");
    }
    for night in ["tue", "wed"] {
        for args in [&[night][..], &[night, "--against", "mon"], &[night, "--against", "mon.out"]] {
            assert_eq!(column(&farm, args, "new"), json!([true]), "{args:?}");
            let place = if args == ["wed"] { "a.rs:9" } else { "a.rs:3" };
            assert_eq!(column(&farm, args, "resembles")[0]["place"], place, "{args:?}");
        }
    }
    assert_eq!(["new", "resembles"].map(|key| column(&farm, &["thu"], key)), [json!([false]), json!([null])]);
}

#[test]
fn a_junit_file_behind_links_that_the_member_booted_with_is_no_cause() {
    let scratch = Scratch::new();
    let old = r#"<testsuite><testcase name="a"><failure message="last week"/></testcase></testsuite>"#;
    scratch.write("app/build/junit.xml", old).write("other/keep", "");
    scratch.shell("ln -s build app/near && ln -s /app/near other/far && ln -s ../other/./far/../build app/round");
    for folder in ["app/near", "other/far", "app/round"] {
        for (script, cause) in [("true", "no db"), ("sed -i s/last/this/ /app/build/junit.xml", "a: this week")] {
            let command = json!(["sh", "-c", format!("{script}; echo no db; exit 4")]);
            let files = format!("files = {{ '/app' = 'app', '/other' = 'other' }}, results = ['/{folder}/junit.xml']");
            scratch
                .run(&format!("member = [{{ name = 'm', verdict = true, command = {command}, {files} }}]"), &[])
                .exits(1);
            assert_eq!(column(&scratch, &["out"], "message"), json!([format!("m exited with 4: {cause}")]), "{folder}");
        }
    }
}

#[test]
fn a_junit_file_that_the_member_booted_with_is_no_cause() {
    let scratch = Scratch::new();
    let old = r#"<testsuite><testcase name="a"><failure message="last week"/></testcase></testsuite>"#;
    scratch.write("app/junit.xml", old).write("app/settings.xml", "<settings/>");
    for files in ["'/app' = 'app'", "'/app/junit.xml' = 'app/junit.xml', '/app/settings.xml' = 'app/settings.xml'"] {
        for (script, cause) in [("touch /app/*", "no db"), ("sed -i s/last/this/ /app/junit.xml", "a: this week")] {
            let command = json!(["sh", "-c", format!("{script}; echo no db; exit 4")]);
            let member =
                format!("name = 'm', verdict = true, command = {command}, results = ['/app'], files = {{ {files} }}");
            scratch.run(&format!("member = [{{ {member} }}]"), &[]).exits(1);
            assert_eq!(column(&scratch, &["out"], "message"), json!([format!("m exited with 4: {cause}")]));
            let is_kept = |name: &str| scratch.path(&format!("out/episode/results/m/app/{name}.xml")).exists();
            assert_eq!(["settings", "junit"].map(is_kept), [true, cause != "no db"]);
        }
    }
}

#[test]
fn a_clean_search_has_no_failures() {
    let scratch = Scratch::new();
    let members =
        "{ name = 'db', command = ['sleep', '99'] }, { name = 'm', command = ['sleep', '60'], verdict = true }";
    scratch.write("e.toml", format!("member = [{members}]\nsweep = [{{ actions = ['freeze'], faults = 1 }}]"));
    scratch.lockstep(&["search", "e.toml", "--branches", "4"]).ok();
    assert_eq!(scratch.lockstep(&["failures", "out"]).ok().trim(), "no failures");
}
