//! `lockstep bench`: episodes an hour.
//!
//! Each round is a whole `lockstep run` process, so its start-up, its results and their removal are all on the clock.

use crate::load::{self, Overrides};
use crate::{
    exit::{Exit, Failure, Result},
    interrupt::Interrupt,
    print::{Printer, seconds},
};
use clap::value_parser;
use indicatif::HumanCount;
use lockstep_episode::Programs;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    process::Stdio,
    time::Instant,
};
use tokio::process::Command;

#[derive(clap::Args)]
pub struct Bench {
    /// Episode files, each timed by itself
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// How often to time each file. The median is reported
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    rounds: u16,
    /// The expected verdict. Episodes with another verdict add to the time, but not to the count
    #[arg(long, value_name = "OUTCOME", default_value = "pass", value_parser = ["pass", "fail", "timeout"])]
    expect: String,
    /// Also time this other build of lockstep, in turn with this one
    #[arg(long, value_name = "BINARY")]
    against: Option<PathBuf>,
    #[command(flatten)]
    passed_on: PassedOn,
}

/// Flags for `lockstep run`, which checks them.
#[derive(clap::Args)]
#[command(next_help_heading = "As for `run`")]
struct PassedOn {
    /// Episodes in each round
    #[arg(long, value_name = "N")]
    repeat: Option<OsString>,
    /// The most clusters at once
    #[arg(long, short, value_name = "N")]
    jobs: Option<OsString>,
    /// How many agents the temporary farm has
    #[arg(long, value_name = "N")]
    hosts: Option<OsString>,
    /// Place the members on exactly this many hosts
    #[arg(long, value_name = "N")]
    spread: Option<OsString>,
    /// How idle time is skipped
    #[arg(long, value_name = "MODE")]
    warp: Option<OsString>,
    /// Any other flags
    #[arg(last = true, value_name = "FLAGS")]
    rest: Vec<OsString>,
}

impl PassedOn {
    fn flags(&self) -> impl Iterator<Item = OsString> {
        let Self { repeat, jobs, hosts, spread, warp, rest } = self;
        let named =
            [("--repeat", repeat), ("--jobs", jobs), ("--hosts", hosts), ("--spread", spread), ("--warp", warp)];
        named.into_iter().filter_map(|(flag, value)| Some([flag.into(), value.clone()?])).flatten().chain(rest.clone())
    }
}

/// The part of a report that every build has.
#[derive(serde::Deserialize)]
struct Verdict {
    outcome: String,
    cluster_seconds: f64,
}

#[derive(serde::Serialize)]
struct Round {
    right: usize,
    wrong: usize,
    wall_seconds: f64,
    cluster_seconds: f64,
    episodes_per_hour: f64,
}

#[derive(serde::Serialize)]
struct Measured {
    file: String,
    binary: String,
    /// The median round's.
    episodes_per_hour: f64,
    /// From the slowest to the fastest.
    rounds: Vec<Round>,
}

impl Bench {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let files = Vec::from_iter(self.files.iter().cloned().map(Into::into));
        load::read_all(&files, &Overrides::default(), Programs::OnTheFarm)?;
        let binaries: Vec<_> = [std::env::current_exe()?].into_iter().chain(self.against.clone()).collect();
        let mut interrupt = Interrupt::catch()?;
        let mut exit = Exit::PASSED;
        for file in &self.files {
            let mut timed: Vec<_> = binaries.iter().map(|binary| (binary, Vec::new())).collect();
            for _ in 0..self.rounds {
                for (binary, rounds) in &mut timed {
                    rounds.push(self.round(binary, file, &mut interrupt).await?);
                }
            }
            for (binary, rounds) in timed {
                if rounds.iter().any(|round| round.wrong > 0) {
                    exit = Exit::FAILED;
                }
                let measured = Measured::new(file, binary, rounds);
                printer.value(&measured, || measured.describe(binaries.len() > 1))?;
            }
        }
        Ok(exit)
    }

    async fn round(&self, binary: &Path, file: &Path, interrupt: &mut Interrupt) -> Result<Round> {
        let started = Instant::now();
        let out = lockstep_packing::private::temporary_folder()?;
        let mut command = Command::new(binary);
        command.args(["run", "--json", "--out"]).arg(out.path()).args(self.passed_on.flags()).arg("--").arg(file);
        // No round may start from a base run that another has left.
        command.env(crate::connection::TRUNK_SHELF_VARIABLE, out.path().join(".trunks"));
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().map_err(Failure::bad_path(binary))?;
        let pid = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed()));
        let mut ended = std::pin::pin!(child.wait_with_output());
        let output = match interrupt.or(async { Ok(ended.as_mut().await?) }).await {
            Ok(output) => output,
            Err(failure) => {
                pid.map(|pid| kill_process(pid, Signal::TERM));
                return ended.await.map_err(Into::into).and(Err(failure));
            }
        };
        out.close()?;
        let wall_seconds = started.elapsed().as_secs_f64();

        let verdicts = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Verdict>();
        let verdicts = verdicts.collect::<Result<Vec<_>, _>>()?;
        if verdicts.is_empty() {
            let exit = if output.status.code() == Some(2) { Exit::BAD_INPUT } else { Exit::SERVICE };
            return Err(exit.because(format!("the run gave no verdict: {}", String::from_utf8_lossy(&output.stderr))));
        }
        let right = Vec::from_iter(verdicts.iter().filter(|verdict| verdict.outcome == self.expect));
        let untried = verdicts.iter().filter(|verdict| verdict.outcome == "untried").count();
        let Exit(expected) = if self.expect == "pass" { Exit::PASSED } else { Exit::FAILED };
        // The batch's conclusion says whether untried branches matter, and whether any verdict is missing.
        let wrong = match output.status.code() == Some(expected.into()) && !right.is_empty() {
            true => verdicts.len() - right.len() - untried,
            false => (verdicts.len() - right.len()).max(1),
        };
        Ok(Round {
            right: right.len(),
            wrong,
            wall_seconds,
            cluster_seconds: right.iter().map(|verdict| verdict.cluster_seconds).sum(),
            episodes_per_hour: right.len() as f64 * 3600.0 / wall_seconds,
        })
    }
}

impl Measured {
    fn new(file: &Path, binary: &Path, mut rounds: Vec<Round>) -> Self {
        rounds.sort_by(|one, other| one.episodes_per_hour.total_cmp(&other.episodes_per_hour));
        let episodes_per_hour = rounds[(rounds.len() - 1) / 2].episodes_per_hour;
        Self { file: file.display().to_string(), binary: binary.display().to_string(), episodes_per_hour, rounds }
    }

    fn describe(&self, name_binary: bool) -> String {
        let count = self.rounds.len();
        let rate = |round: usize| HumanCount(self.rounds[round].episodes_per_hour.round() as u64);
        let median = &self.rounds[(count - 1) / 2];
        let wrong: usize = self.rounds.iter().map(|round| round.wrong).sum();
        format!(
            "{}{}: {} episodes an hour ({} to {} over {count} rounds); {} in {}, {:.1}x real time; {wrong} wrong verdicts",
            self.file,
            if name_binary { format!(" with {}", self.binary) } else { String::new() },
            rate((count - 1) / 2),
            rate(0),
            rate(count - 1),
            median.right,
            seconds(median.wall_seconds),
            median.cluster_seconds / median.wall_seconds,
        )
    }
}
