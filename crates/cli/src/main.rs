//! The `lockstep` command.

use clap::Parser;
use lockstep_episode::Programs;
use std::{path::PathBuf, process::ExitCode};

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Check an episode file without running it
    Check { file: PathBuf },
}

fn main() -> ExitCode {
    let Command::Check { file } = Command::parse();
    match lockstep_episode::load(&file, Programs::OnThisMachine) {
        Ok(_) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}
