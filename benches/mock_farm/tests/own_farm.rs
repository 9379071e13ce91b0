//! The farm as an episode: checks/own_farm.

use std::{path::Path, process::Command};

/// Gives its exit code, and all that it printed.
fn run(episode: &str, vars: &[&str]) -> (Option<i32>, String) {
    let (folder, driver) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_BIN_EXE_farm-driver")));
    let programs = format!("programs={}", driver.parent().unwrap().display());
    let mut command = Command::new(driver.with_file_name("lockstep"));
    command.arg("run").arg(format!("{}/../../checks/own_farm/{episode}.toml", env!("CARGO_MANIFEST_DIR")));
    command.args([&*programs].iter().chain(vars).flat_map(|var| ["--set", var]));
    command.current_dir(&folder).env_remove("LOCKSTEP_SERVER").env("XDG_CACHE_HOME", folder.path());
    let output = command.output().expect("the whole workspace must be built");
    let said = ["stdout", "stderr"].map(|it| std::fs::read(folder.path().join(format!("out/{episode}/driver.{it}"))));
    let all = said.into_iter().flatten().chain([output.stdout, output.stderr]);
    (output.status.code(), String::from_utf8_lossy(&Vec::from_iter(all.flatten())).into_owned())
}

#[track_caller]
fn check(episode: &str, vars: &[&str], code: i32, words: &str) {
    let (found, said) = run(episode, vars);
    assert!(found == Some(code) && said.contains(words), "{found:?}: {said}");
}

#[test]
fn the_farm_keeps_its_promises_through_power_losses_a_partition_a_freeze_and_a_restore() {
    check("short", &["restore=openly"], 0, "steps were taken once each");
}

#[test]
fn a_restore_of_a_whole_store_amid_moves_fails_no_cluster() {
    check("farm", &["seconds=15", "restore=openly"], 0, "callers' failures: []");
}

#[test]
fn the_driver_catches_a_cluster_that_lives_twice() {
    check("farm", &["seconds=15", "ignore_fences=true"], 1, "a cluster has lived twice");
}

#[test]
fn the_driver_catches_a_lost_batch() {
    check("farm", &["seconds=15", "restore=hiding-batches"], 1, "a batch is lost");
}

#[test]
fn the_driver_catches_a_second_verdict() {
    check("farm", &["seconds=15", "restore=hiding-verdicts"], 1, "an episode has two verdicts");
}
