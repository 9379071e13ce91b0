//! Builds the programs that tests run in guests.

use super::{Scratch, members::verdict_member, repository};
use std::process::Command;

impl Scratch {
    /// Compiles a C or Go file under `crates/cli/tests` into this folder, as `program`.
    #[track_caller]
    pub fn compile(&self, source: &str, flags: &[&str]) -> &Self {
        let mut command = Command::new(if source.ends_with(".go") { "go" } else { "gcc" });
        match source.ends_with(".go") {
            true => command.arg("build").env("CGO_ENABLED", "0"),
            false => command.args(["-O1", "-Wall", "-Werror", "-pthread"]),
        };
        let (libraries, flags): (Vec<&str>, Vec<&str>) = flags.iter().partition(|flag| **flag == "-lm");
        command.args(flags).arg("-o").arg(self.path("program"));
        command.arg(repository("crates/cli/tests").join(source)).args(libraries);
        assert!(command.status().unwrap().success(), "{source} does not compile");
        self
    }
}

/// An episode in which one member, `guest`, runs `program` with these arguments. More of its keys may follow.
pub fn program_episode(limit: &str, arguments: &[&str]) -> String {
    let member = verdict_member("guest", &[&["/program"], arguments].concat());
    format!("limit = '{limit}'\n{member}files = {{ '/program' = 'program' }}\n")
}
