//! Lets Linux judge the guest kernel. Each C program in `guest/` is a test:
//! it must pass on this machine and in a guest, and print the same on both.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "end_to_end/support/mod.rs"]
mod support;

use libtest_mimic::{Arguments, Trial};
use std::{
    fs,
    process::{Command, ExitCode},
};
use support::{Scratch, repository};

fn main() -> ExitCode {
    let files = fs::read_dir(repository("crates/cli/tests/guest")).unwrap().map(|entry| entry.unwrap().path());
    let trials = files.filter(|path| path.extension().is_some_and(|extension| extension == "c")).map(|source| {
        let name = source.file_stem().unwrap().to_str().unwrap().to_owned();
        Trial::test(name.clone(), move || {
            compare(&name);
            Ok(())
        })
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

fn compare(name: &str) {
    let scratch = Scratch::new();
    let (program, folder) = (scratch.path(name), scratch.path("work"));
    fs::rename(scratch.compile(&format!("guest/{name}.c"), &[]).path("program"), &program).unwrap();
    fs::create_dir(&folder).unwrap();
    // A test harness may ignore signals, and its children would inherit that.
    let on_linux = stdout_of(Command::new("env").arg("--default-signal").arg(&program).current_dir(folder));

    let episode = format!(
        r#"
        [[member]]
        name = "guest"
        command = ["sh", "-c", "mkdir /work && cd /work && exec /tests/{name}"]
        files = {{ "/tests/{name}" = "{name}" }}
        verdict = true
        "#
    );
    scratch.run(&episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest"), on_linux, "the guest's output is on the left");
}

fn stdout_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "on plain Linux, {command:?} ended with {}\n{stdout}{stderr}", output.status);
    stdout
}
