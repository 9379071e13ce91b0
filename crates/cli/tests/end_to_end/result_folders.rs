//! A folder of results is replaced only by a whole one, and nothing that Lockstep did not write is ever removed.

use crate::support::{BINARY, Farm, Finished, Running, Scratch, eventually, files_in, members::verdict_member};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{fs, io::Read, os::unix::fs::MetadataExt, process::Stdio};

fn script(text: &str) -> String {
    verdict_member("m", &["sh", "-c", text])
}

fn names_in(scratch: &Scratch, folder: &str) -> String {
    scratch.shell(&format!("cd '{folder}'; find . -mindepth 1 -maxdepth 1 -printf '%P\\n' | LC_ALL=C sort | xargs"))
}

/// Deletes the objects of the farm's store whose paths hold this text.
#[track_caller]
fn lose(farm: &Farm, text: &str) {
    let objects = files_in(farm.path("farm")).into_iter().filter(|path| path.to_string_lossy().contains(text));
    assert!(objects.map(|path| fs::remove_file(path).unwrap()).count() > 0);
}

#[test]
fn later_runs_remove_what_the_earlier_one_wrote_and_nothing_else() {
    let scratch = Scratch::new();
    let leaving = |name: &str| script(&format!("mkdir -p /r/{name}; echo > /r/{name}/file")) + "results = ['/r']";
    let own = ["uploads/photo", "results/table.csv", "raft.pcap", "capture-mine.pcap", "old.stdout", "hung.core"];
    own.iter().for_each(|name| _ = scratch.write(&format!("out/episode/{name}"), "mine"));
    scratch.run(&leaving("first"), &["--keep-warps"]).ok();
    scratch.write("out/episode/results/m/r/notes", "mine").run(&leaving("second"), &["--pcap"]).ok();
    assert_eq!(names_in(&scratch, "out/episode/results/m/r"), "notes second\n");
    assert!(!scratch.path("out/episode/warps.jsonl").exists());

    // Earlier releases kept no list.
    let mut record: Value = serde_json::from_str(&scratch.read("out/episode/record.json")).unwrap();
    record.as_object_mut().unwrap().remove("files").unwrap();
    scratch.write("out/episode/record.json", record.to_string()).run(&script("true"), &["--brief"]).ok();
    let left = "capture-mine.pcap hung.core old.stdout raft.pcap report.json results uploads\n";
    assert_eq!([names_in(&scratch, "out"), names_in(&scratch, "out/episode")], ["episode\n", left]);
    assert!(own.iter().all(|name| scratch.read(&format!("out/episode/{name}")) == "mine"));
}

#[test]
fn results_go_beside_a_file_of_the_users_that_is_in_their_way() {
    for name in ["report.json", "m.stdout", "recording"] {
        let scratch = Scratch::new();
        let printed = scratch.write(&format!("out/episode/{name}"), "{}").run(&script("echo hello"), &[]).ok();
        assert!(printed.contains("its results are in out/episode.again"), "{printed}");
        assert_eq!(names_in(&scratch, "out/episode"), format!("{name}\n"));
        assert_eq!(
            [scratch.read(&format!("out/episode/{name}")), scratch.stdout("episode.again", "m")],
            ["{}", "hello\n"]
        );
    }
}

#[test]
fn a_branch_with_long_names_runs_again_in_every_way_and_keeps_its_folder() {
    let (scratch, name, branch) = (Scratch::new(), "e".repeat(120), "b".repeat(120));
    let episode = format!(
        "name = '{name}'\n[vars]\nurl = '/{{name}}'\n{}[[branch]]\nname = '{branch}'\n\
         fault = [{{ at = '1s', clock = {{ member = 'm', ahead = '1s' }} }}]",
        script("sleep 2; echo {url}; exit 1")
    );
    scratch.run(&episode, &["--repeat", "1"]).exits(1);
    let folder = format!("out/{name}.{branch}-0");
    let (file, report) = (format!("{folder}/branch.toml"), scratch.read(&format!("{folder}/report.json")));
    scratch.write(&file, scratch.read(&file).replace("exit 1", "exit 0"));
    let again = scratch.lockstep(&["run", &file, "--repeat", "1", "--json"]).json();
    assert_eq!(scratch.read(&format!("{}/m.stdout", again["folder"].as_str().unwrap())), "/{name}\n");
    scratch.lockstep(&["replay", &folder, "--out", "out"]).exits(1);
    scratch.lockstep(&["shrink", &folder, "--out", "out"]).ok();
    scratch.lockstep(&["run", "episode.toml", "--branch", &branch]).exits(1);
    assert!(scratch.read(&file).contains("exit 0") && scratch.read(&format!("{folder}/report.json")) == report);
}

#[test]
fn a_detached_run_of_a_branchs_file_is_collected_beside_it() {
    let farm = Farm::up(1);
    for (flags, out, folder, left) in [
        (&[][..], "once", "e.b", "e.b e.b.again\n"),
        (&["--repeat", "2"], "twice", "e.b-1", "e.b-0 e.b-1 e.b.again-0 e.b.again-1\n"),
    ] {
        farm.write("e.toml", script("sleep 1; exit 1") + "[[branch]]\nname = 'b'");
        farm.lockstep(&[&["run", "e.toml", "--out", out], flags].concat()).exits(1);
        let (file, report) = (format!("{out}/{folder}/branch.toml"), format!("{out}/{folder}/report.json"));
        let before = farm.read(&report);
        farm.lockstep(&[&["run", &file, "--out", out, "--batch", out, "--detach"], flags].concat()).ok();
        farm.lockstep(&["collect", out, "--out", out]).exits(1);
        assert_eq!([names_in(&farm, out), farm.read(&report)], [left, &before]);
    }
}

#[test]
fn a_branch_that_is_collected_without_its_file_says_why() {
    let farm = Farm::up(1);
    farm.run(&format!("fork_at = '1m'\n{}[[branch]]\nname = 'b'", script("exit 1")), &["--batch", "b", "--detach"])
        .ok();
    let printed = farm.lockstep(&["collect", "b"]).exits(1).stdout;
    assert!(printed.contains("it has no branch.toml: it ended before its fork"), "{printed}");
    assert!(!printed.contains("this branch alone") && !farm.path("out/episode.b/branch.toml").exists(), "{printed}");
}

#[test]
fn a_branch_with_more_faults_than_one_list_may_have_replays() {
    let (scratch, half) = (Scratch::new(), "{ at = '1s', heal = true },".repeat(5001));
    let member = script("sleep 2; exit 1");
    scratch.run(&format!("fault = [{half}]\n{member}[[branch]]\nname = 'b'\nfault = [{half}]"), &[]).exits(1);
    scratch.lockstep(&["replay", "out/episode.b"]).exits(1);
    scratch.lockstep(&["check", "out/episode.b/branch.toml"]).ok();
}

#[test]
fn what_the_farm_has_lost_is_told_and_costs_no_copy() {
    let farm = Farm::up(1);
    let episode = script("cat /app") + "files = { '/app' = 'app' }";
    farm.write("app", "the clue").run(&episode, &["--batch", "night", "--keep-warps"]).ok();
    let saved =
        || files_in(farm.path("out")).into_iter().map(|path| fs::read(&path).map(|bytes| (path, bytes)).unwrap());
    let whole = Vec::from_iter(saved());

    lose(&farm, "v1/files/");
    let told = farm.lockstep(&["collect", "night", "--out", "new", "--junit", "junit.xml"]).exits(3).stderr;
    assert!(told.contains("a file that a replay needs") && farm.read("junit.xml").contains("<error"), "{told}");
    assert!(farm.read("new/episode/report.json").contains("a file that a replay needs"));
    assert_eq!(farm.read("new/episode/m.stdout"), "the clue");
    farm.lockstep(&["collect", "night"]).exits(3);
    assert!(saved().eq(whole.clone()));

    lose(&farm, "output-0");
    farm.lockstep(&["collect", "night"]).exits(3);
    assert!(saved().eq(whole));
}

#[test]
fn the_draft_of_a_command_that_was_killed_is_never_taken_for_results() {
    let scratch = Scratch::new();
    scratch.run(&script("echo old"), &[]).ok();
    fs::rename(scratch.path("out/episode"), scratch.path("out/.lockstep-draft-left")).unwrap();
    scratch.lockstep(&["logs", "out"]).exits(2);
    scratch.run(&script("true"), &[]).ok();
    assert_eq!(names_in(&scratch, "out"), "episode\n");
}

#[test]
fn an_interrupt_tells_why_nothing_was_saved() {
    let farm = Farm::up(1);
    farm.write("quick.toml", script("true")).write("slow.toml", format!("warp = 'off'\n{}", script("sleep 1000")));
    let mut run = Running(farm.command(&["run", "quick.toml", "slow.toml"]).stderr(Stdio::piped()).spawn().unwrap());
    eventually("one is saved and the other runs", || {
        let clusters = farm.lockstep(&["status", "--json"]).json_lines();
        let runs = clusters.iter().any(|cluster| cluster["name"] == "slow" && cluster["clock_ns"].as_u64() > Some(0));
        (runs && farm.path("out/quick/report.json").exists()).then_some(())
    });
    fs::rename(farm.path("out"), farm.path("moved")).unwrap();
    run.signal(Signal::INT);
    let mut told = String::new();
    run.0.stderr.take().unwrap().read_to_string(&mut told).unwrap();
    assert!(run.0.wait().unwrap().code() == Some(130) && told.contains("cannot write out"), "{told}");
}

#[test]
fn folders_share_no_upload_until_the_copies_would_be_large() {
    let scratch = Scratch::new();
    let episode = script("true") + "files = { '/data' = 'data' }";
    scratch.shell("truncate -s 90M data");
    scratch.run(&episode, &["--repeat", "5"]).ok();
    let mut uploads =
        [0, 1, 2, 3, 4].map(|nth| files_in(scratch.path(&format!("out/episode-{nth}/uploads"))).remove(0));
    let names = |path: &std::path::PathBuf| path.metadata().unwrap().nlink();
    uploads.sort_by_key(names);
    // Reflinks take no room, so there every folder has one.
    let has_reflinks = scratch.other_command("cp", &["--reflink", "data", "clone"]).output().unwrap().status.success();
    assert_eq!(uploads.each_ref().map(names), if has_reflinks { [1; 5] } else { [1, 4, 4, 4, 4] });
    assert!(has_reflinks || uploads[4].metadata().unwrap().permissions().readonly());
    fs::write(&uploads[0], "edited").unwrap();
    let replay = |upload: &std::path::PathBuf| {
        fs::remove_dir_all(scratch.path(".cache")).unwrap();
        scratch.lockstep(&["replay", upload.ancestors().nth(2).unwrap().to_str().unwrap()]).ok();
    };
    uploads[1..3].iter().for_each(replay);
    scratch.shell(&format!("chmod u+w {0}; echo edited > {0}", uploads[4].display()));
    replay(&uploads[1]);
}

#[test]
fn copies_of_uploads_leave_a_small_disk_room_for_all_results() {
    let scratch = Scratch::new();
    scratch.write("e.toml", script("true") + "files = { '/data' = 'data' }").shell("truncate -s 4M data; mkdir out");
    let run = "mount -t tmpfs -o size=24M none out; user='unshare --map-user=1000 --map-group=1000'
               $user \"$0\" run e.toml --repeat 8; rm data; $user \"$0\" replay out/e-7";
    Finished::of(scratch.other_command("unshare", &["-rm", "sh", "-ec", run, BINARY])).exits(0);
}

#[test]
fn junit_tells_how_each_command_ended() {
    let scratch = Scratch::new();
    scratch.write("good.toml", script("true")).write("typo.toml", "verdit = true");
    scratch.write("odd.toml", script(r"printf '\357\277\277\357\277\276\n'; false"));
    scratch.lockstep(&["run", "good.toml", "--junit", "green.xml"]).ok();
    let reader = "import xml.etree.ElementTree as tree
for case in tree.parse('junit.xml').iter('testcase'): print(case.get('name'), *(c.tag for c in case if c.get('type')))";
    for (command, code, cases) in [
        ("run odd.toml", 1, "odd failure\n"),
        ("run typo.toml", 2, "lockstep error\n"),
        ("run good.toml --repeat 2 --detach", 2, "good-0 error\ngood-1 error\n"),
        ("run good.toml --no-such-flag", 2, "lockstep error\n"),
        ("collect night", 2, "lockstep error\n"),
        ("search typo.toml", 2, "lockstep error\n"),
        ("shrink out/good", 2, "lockstep error\n"),
        ("retry out/odd typo.toml", 2, "lockstep error\n"),
    ] {
        scratch.write("junit.xml", scratch.read("green.xml"));
        scratch.lockstep(&Vec::from_iter(command.split(' ').chain(["--junit", "junit.xml"]))).exits(code);
        assert_eq!(scratch.write("read.py", reader).shell("python3 read.py"), cases, "{command}");
    }
    scratch.lockstep(&["run", "--junit", "good.toml"]).exits(2);
    assert_eq!(scratch.read("good.toml"), script("true"));
}

#[test]
fn a_root_folder_that_is_edited_during_the_run_is_saved_as_it_ran() {
    let scratch = Scratch::new();
    let waits = "#include <unistd.h>\nint main(void) { sleep(1); }";
    scratch.write("main.c", waits).write("root/word", "a").shell("cc -static -o root/main main.c");
    scratch.write("e.toml", format!("warp = 'off'\n{}image = 'root'", verdict_member("m", &["/main"])));
    let mut command = scratch.command(&["run", "e.toml"]);
    fs::create_dir(scratch.path("tmp")).unwrap();
    let mut run = Running(command.env("TMPDIR", scratch.path("tmp")).spawn().unwrap());
    eventually("it has begun", || {
        let mut made = walkdir::WalkDir::new(scratch.path("tmp")).into_iter().flatten();
        let runs = made.any(|entry| entry.path().parent().is_some_and(|folder| folder.ends_with("clusters")));
        (runs || run.0.try_wait().unwrap().is_some()).then_some(())
    });
    scratch.write("root/word", "b");
    assert!(run.0.wait().unwrap().success());
    assert_eq!(scratch.shell("tar -xOf out/e/uploads/*.tar v1/word"), "a");
}

#[test]
fn doctor_names_a_missing_folder_for_temporary_files() {
    let mut scratch = Scratch::new();
    scratch.set_env("TMPDIR", "absent");
    assert!(scratch.lockstep(&["doctor"]).exits(1).stdout.contains("set TMPDIR"));
}

#[test]
fn with_json_a_bad_argument_is_told_as_json() {
    for args in [&["run", "--json", "--no-such-flag"][..], &["--json", "pause", "12"], &["--json"]] {
        let told: Value = serde_json::from_str(&Scratch::new().lockstep(args).exits(2).stderr).unwrap();
        assert!(told["code"] == json!(2) && told["error"].as_str().is_some_and(|why| !why.is_empty()), "{told}");
    }
}

#[test]
fn collect_gives_each_episode_of_one_name_its_own_folder_and_its_warp_log() {
    let farm = Farm::up(1);
    let episodes = ["sleep 9; false", "sleep 9"]
        .map(|text| farm.write("e.toml", script(text)).lockstep(&["check", "e.toml", "--json"]).json());
    farm.write("batch.json", json!({ "episodes": episodes, "repeat": 1, "keep_warps": true }).to_string());
    let put = "curl -fsS --noproxy '*' -X PUT -H \"Authorization: Bearer $LOCKSTEP_TOKEN\" \
               -H 'Content-Type: application/json' -d @batch.json $LOCKSTEP_SERVER/v1/batches/b";
    Finished::of(farm.other_command("sh", &["-c", put])).ok();
    for _ in 0..2 {
        farm.lockstep(&["collect", "b"]).exits(1);
        assert_eq!(names_in(&farm, "out"), "e e.1\n");
        assert_eq!(["e", "e.1"].map(|name| farm.report(name)["outcome"].clone()), ["fail", "pass"]);
        assert!(!farm.read("out/e.1/warps.jsonl").is_empty());
    }
}

#[test]
fn results_keep_any_name_and_a_notice_says_what_is_left_out() {
    let scratch = Scratch::new();
    let program = "import os
os.mkdir('/r'); os.chdir('/r'); os.symlink('z', 'link')
for name in b'M\\xe4ller', b'M\\xf6ller', b'z': open(name, 'wb').write(name)
for _ in range(500): os.mkdir('snapshot'); os.chdir('snapshot')
open('wal', 'w')";
    scratch.run(&(verdict_member("m", &["python3", "-c", program]) + "results = ['/r']"), &[]).ok();
    let files = files_in(scratch.path("out/episode/results"));
    assert!(
        files.len() == 3
            && files.iter().all(|path| fs::read(path).unwrap() == path.file_name().unwrap().as_encoded_bytes())
    );
    let notices = scratch.report("episode")["notices"].to_string();
    assert!(notices.contains("links are left out (1, such as /r/link)") && notices.contains("too long"), "{notices}");
    scratch.run(&script("true"), &[]).ok();
    assert!(!scratch.path("out/episode/results").exists());
}

#[test]
fn links_in_files_keep_their_targets() {
    let scratch = Scratch::new();
    let targets = ["/", "a//b/.", &"./long/".repeat(30)];
    scratch.shell(&format!(
        "mkdir links; cd links; ln -s {} 0; ln -s {} 1; ln -s {} 2",
        targets[0], targets[1], targets[2]
    ));
    scratch.run(&(script("readlink /links/*") + "files = { '/links' = 'links' }"), &[]).ok();
    assert_eq!(Vec::from_iter(scratch.stdout("episode", "m").lines()), targets);
}

#[test]
fn a_guest_may_ask_for_a_fault_of_several_pages() {
    let scratch = Scratch::new();
    let line = format!("partition = [['m'],{}['other']]", " ".repeat(20_000));
    let write = format!("echo \"{line}\" > /run/lockstep/fault");
    let episode = verdict_member("m", &["sh", "-c", "sh -c \"$0\" && bash -c \"$0\"", &write]);
    scratch
        .run(&format!("guest_faults = true\n{episode}[[member]]\nname = 'other'\ncommand = ['sleep', '9']"), &[])
        .ok();
    assert_eq!(scratch.report("episode")["faults"].as_array().unwrap().len(), 2);
}

#[test]
fn a_batch_can_keep_less_of_its_passes_and_of_nothing_else() {
    use crate::support::nodes::leaver;
    let scratch = Scratch::new();
    let branches = |fork_at| format!("fork_at = '{fork_at}'\n{}[[branch]]\nname = 'b'", leaver(fork_at, 10, 0));
    scratch.write("all/small.toml", leaver("small", 10, 0)).write("all/large.toml", leaver("large", 100_000, 0));
    scratch.write("all/fails.toml", leaver("fails", 10, 1));
    scratch.write("all/forked.toml", branches("1us")).write("all/unforked.toml", branches("1m"));
    for kept in ["all", "output", "report"] {
        let ran = scratch.lockstep(&["run", "all", "--keep-passes", kept, "--out", kept, "--json"]).exits(1);
        let reports = Vec::from_iter(ran.stdout.lines().map(|line| line.parse::<serde_json::Value>().unwrap()));
        assert_eq!((reports.len(), reports.iter().filter(|it| it["outcome"] == "pass").count()), (5, 3));
        for report in reports {
            let kept = if report["outcome"] == "pass" { kept } else { "all" };
            let has = |name| scratch.path(report["folder"].as_str().unwrap()).join(name).exists();
            let found = ["record.json", "m.stdout", "results/m/left", "recording"].map(has);
            assert_eq!(found, [true, kept != "report", kept != "report", kept == "all"], "{kept}: {report}");
            assert_eq!(report["not_replayable"].is_null(), kept == "all", "{report}");
        }
    }
    assert!(scratch.lockstep(&["replay", "output/small"]).exits(2).stderr.contains("recording"));
    scratch.lockstep(&["replay", "report/fails"]).exits(1);
}
