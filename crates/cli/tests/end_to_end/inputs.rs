//! Folders and lists of episode files.

use crate::support::{Finished, Scratch};
use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt};

const PASSES: &str = "[[member]]\nname = 'main'\nverdict = true\ncommand = ['true']\n";

fn with_episodes(paths: &[&str]) -> Scratch {
    let scratch = Scratch::new();
    paths.iter().for_each(|path| _ = scratch.write(path, PASSES));
    scratch
}

fn names(checked: Finished) -> Vec<String> {
    checked.json_lines().iter().map(|episode| episode["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_folder_gives_its_episodes_by_name_and_names_them_by_their_subfolders() {
    let scratch = with_episodes(&[".s/b.toml", ".s/x/y/b.toml", ".s/a.toml", ".s/c.toml/é -b.toml", "z.toml"]);
    scratch.write(".s/x/own.toml", format!("name = 'given'\n{PASSES}"));
    scratch.write(".s/inline.toml", "member = [{ name = 'main', command = ['true'] }]");
    scratch.shell("ln -s ../z.toml .s/link.toml; ln -s .s linked");
    let all = ["z", "a", "b", "c.toml.é -b", "inline", "link", "x.given", "x.y.b"];
    for folder in [".s", ".s/", "linked", ".s/x/.."] {
        assert_eq!(names(scratch.lockstep(&["check", "--json", "z.toml", folder])), all);
    }
}

#[test]
fn what_is_no_episode_is_skipped_and_named_unless_it_is_hidden() {
    let scratch = with_episodes(&["s/a.toml", "s/.#a.toml", "s/.git/b.toml", "s/a.toml~"]);
    scratch.write("s/app/Cargo.toml", "[workspace]\nmembers = ['a']\n").shell("mkfifo s/pipe.toml; ln -s . s/loop");
    let checked = scratch.lockstep(&["check", "--json", "s"]);
    assert_eq!(checked.stderr, "notice: skipped, as no episode files: s/app/Cargo.toml, s/loop, s/pipe.toml\n");
    assert_eq!(names(checked), ["a"]);
    scratch.lockstep(&["check", "s/app/Cargo.toml"]).exits(2);
}

#[test]
fn a_file_that_may_be_a_broken_episode_stops_the_whole_folder() {
    let scratch = with_episodes(&["s/a.toml"]);
    let refuse = || {
        let refused = scratch.lockstep(&["run", "s"]).exits(2);
        assert!(refused.stderr.contains("s/b.toml") && !scratch.path("out").exists(), "{refused:?}");
    };
    let misnamed = |table| PASSES.replace("member", table);
    for text in ["", "[[mem", &misnamed("members"), &format!("limit = '1s'\n{}", misnamed("node")), "[[fault]]"] {
        scratch.write("s/b.toml", text);
        refuse();
    }
    scratch.shell("ln -sf gone s/b.toml");
    refuse();
}

#[test]
fn nothing_to_run_and_names_that_clash_are_refused() {
    let scratch = with_episodes(&["s/a/b.toml", "s/a.b.toml", "bare/episode.txt"]);
    for (args, why) in [
        (&["s/a", "bare"][..], "bare: it has no episode file"),
        (&["--files-from", "-"], "names no file"),
        (&["--files-from", "/dev/zero"], "over 256 MiB"),
        (&["--files-from", "gone"], "gone: No such file"),
        (&["s"], "s/a/b.toml and s/a.b.toml both hold an episode `a.b`"),
        (&[], "<PATH>"),
    ] {
        let refused = scratch.lockstep(&[&["run"], args].concat()).exits(2);
        assert!(refused.stderr.contains(why), "{refused:?}");
    }
}

#[test]
fn a_list_keeps_its_order_and_any_name() {
    let scratch = with_episodes(&["first.toml", " b #.toml", "-a.toml", "s/c.toml", "new\nline/d.toml"]);
    fs::write(scratch.path("").join(OsStr::from_bytes(b"\xff.toml")), format!("name = 'e'\n{PASSES}")).unwrap();
    scratch.write("lists/lines", " b #.toml\r\n\n-a.toml\ns").write("lists/nuls", b"new\nline/d.toml\0\xff.toml\0");
    let mut command =
        scratch.command(&["check", "--json", "--files-from", "lists/lines", "--files-from", "-", "first.toml"]);
    command.stdin(fs::File::open(scratch.path("lists/nuls")).unwrap());
    assert_eq!(names(Finished::of(command)), ["first", " b #", "-a", "c", "d", "e"]);
}

#[test]
fn a_folder_runs_again_without_the_branches_in_its_own_results() {
    let scratch = with_episodes(&["a/same.toml", "b/same.toml"]);
    scratch.write("fails.toml", PASSES.replace("'true'", "'false'") + "[[branch]]\nname = 'only'\n");
    for _ in 0..2 {
        let ran = scratch.lockstep(&["run", ".", "--json"]).exits(1);
        assert_eq!(ran.stdout.matches("\"exit_codes\"").count(), 3, "{ran:?}");
        assert_eq!(["a.same", "b.same"].map(|name| scratch.report(name)["outcome"].clone()), ["pass", "pass"]);
        assert!(scratch.path("out/fails.only/branch.toml").exists());
    }
}

#[test]
fn a_linked_folder_gives_its_episodes_once() {
    let scratch = with_episodes(&["s/x/a.toml", "common/y/b.toml", "beside.toml"]);
    scratch
        .shell("ln -s ../../common s/x/c; ln -s ../common s/z; ln -s x s/twin; ln -s ../s common/back; ln -s .. s/up");
    assert_eq!(names(scratch.lockstep(&["check", "--json", "s"])), ["x.a", "x.c.y.b"]);
}

#[test]
fn a_folder_that_is_linked_for_its_parts_is_skipped_and_nested_links_count_once() {
    let scratch = with_episodes(&["lib/sub/c.toml"]);
    let part = "[[member]]\nname = 'db'\ncommand = ['true']";
    scratch.write("parts/used.toml", part).write("parts/unused.toml", part);
    scratch.write("s/z.toml", format!("include = 'parts/used.toml'\n{PASSES}"));
    scratch.shell("ln -s ../parts s/parts; ln -s ../lib/sub s/a; ln -s ../lib s/b");
    assert_eq!(names(scratch.lockstep(&["check", "--json", "s"])), ["b.sub.c", "z"]);
}

#[test]
fn a_member_that_does_not_get_the_shells_program_has_a_notice() {
    let mut scratch = Scratch::new();
    scratch.shell("mkdir venv && ln -s /usr/bin/true venv/true");
    let venv = scratch.path("venv").display().to_string();
    for (path, program, has_notice) in
        [(&*venv, "true", true), (&venv, "/usr/bin/true", false), ("/bin", "true", false)]
    {
        scratch.set_env("PATH", &format!("{path}:/usr/bin"));
        let episode = crate::support::members::verdict_member("m", &[program]);
        let said = scratch.run(&episode, &[]).exits(0).stderr;
        let notice = format!("m runs /usr/bin/true, where your shell would run {venv}/true");
        assert_eq!((said.contains(&notice), said.contains("your shell")), (has_notice, has_notice), "{said}");
    }
}

#[test]
fn a_file_with_only_a_test_table_is_an_episode_unless_that_table_is_another_programs() {
    let scratch = with_episodes(&["s/a.toml"]);
    scratch.write("s/suite.toml", "test.command = ['false']").write("s/bunfig.toml", "test.preload = ['a.ts']");
    assert_eq!(names(scratch.lockstep(&["check", "--json", "s"])), ["a", "suite"]);
}
