//! The JUnit XML report that CI systems read.

use super::summary::Finished;
use crate::exit::{Exit, Failure, Result};
use itertools::Itertools;
use lockstep_api::{FailureKind, Outcome, word};
use lockstep_record::{
    Complaint,
    cases::{self, Status},
};
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestRerun, TestSuite};
use std::{
    error::Error,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

/// The name of a case that stands for the whole command.
const COMMAND: &str = "lockstep";
const CAUSES_NAMED: usize = 5;

#[derive(clap::Args)]
pub struct Junit {
    /// Also write a JUnit XML report
    #[arg(long = "junit", value_name = "FILE")]
    pub path: Option<PathBuf>,
}

impl Junit {
    /// Runs a command, and leaves a report that tells how it ended, however that is.
    pub async fn around(&self, command: impl AsyncFnOnce(&mut Cases) -> Result<Exit>) -> Result<Exit> {
        let Some(path) = &self.path else { return command(&mut Cases::default()).await };
        // This stays if the command is killed. A pipe, or a link such as /dev/stdout, must get only one report.
        if !path.symlink_metadata().is_ok_and(|found| !found.is_file() && !found.is_dir()) {
            write_error(path, "the command was killed, or is still running").map_err(Failure::bad_path(path))?;
        }
        let mut cases = Cases { is_wanted: true, ..Cases::default() };
        let ended = command(&mut cases).await;
        let cancelled = cases.cancelled_by.map(|by| format!("the batch was cancelled, since {}", by.reason()));
        let why = ended.as_ref().err().map(|failure| &failure.message).or(cancelled.as_ref());
        let why = why.map_or("the batch was left running", String::as_str);
        for name in std::mem::take(&mut cases.awaited) {
            cases.add_error(&name, &format!("it has no verdict: {why}"));
        }
        if ended.is_err() && !cases.has_errors {
            cases.add_error(COMMAND, why);
        }
        match cases.write(path).map_err(Failure::writing(path)) {
            Ok(()) => ended,
            Err(unwritten) => Err(match ended {
                Err(failure) => failure.and(unwritten),
                Ok(_) => unwritten,
            }),
        }
    }
}

/// Writes the report of a command that has no results.
pub fn write_error(path: &Path, why: &str) -> Result<(), Box<dyn Error>> {
    let mut cases = Cases { is_wanted: true, ..Cases::default() };
    cases.add_error(COMMAND, why);
    cases.write(path)
}

/// An episode's reason, what its member said of each failure, and what its evidence shows.
fn cause(report: &lockstep_api::Report) -> String {
    let said =
        report.failures.iter().map(FailureKind::words).filter(|words| !words.is_empty()).take(CAUSES_NAMED).join("; ");
    let cause = report.reason.iter().chain([&said]).filter(|part| !part.is_empty()).join(": ");
    let amiss = report.clues.iter().filter(|clue| clue.kind != lockstep_evidence::OUTPUT).take(CAUSES_NAMED);
    [&cause].into_iter().chain(amiss.map(|clue| &clue.text)).join("; ")
}

/// By default it keeps nothing.
#[derive(Default)]
pub struct Cases {
    pub cancelled_by: Option<lockstep_api::Canceller>,
    is_wanted: bool,
    all: Vec<TestCase>,
    has_errors: bool,
    awaited: Vec<String>,
}

impl Cases {
    /// Names the episodes that are errors if the command ends now.
    pub fn await_only(&mut self, names: impl IntoIterator<Item = String>) {
        if self.is_wanted {
            self.awaited = names.into_iter().collect();
        }
    }

    pub fn add(&mut self, finished: &Finished) -> Result<()> {
        if !self.is_wanted {
            return Ok(());
        }
        let report = &finished.report;
        let mut status = match report.outcome {
            Outcome::Untried | Outcome::Skipped => TestCaseStatus::skipped(),
            Outcome::Pass => TestCaseStatus::success(),
            Outcome::Fail | Outcome::Timeout => TestCaseStatus::non_success(NonSuccessKind::Failure),
            Outcome::Incomplete | Outcome::ClusterFailed => TestCaseStatus::non_success(NonSuccessKind::Error),
        };
        self.has_errors |= matches!(report.outcome, Outcome::Incomplete | Outcome::ClusterFailed);
        if report.outcome != Outcome::Pass {
            status.set_type(word(report.outcome));
            let details = format!("{}\nits id: {}", finished.details(usize::MAX), finished.cluster);
            status.set_message(cause(report)).set_description(details);
        }
        for reason in &report.retries {
            let mut rerun = TestRerun::new(NonSuccessKind::Error);
            rerun.set_type(if report.flaky { "flaky" } else { "lost-attempt" }).set_message(reason.as_str());
            status.add_rerun(rerun);
        }
        let title = finished.title.as_str();
        let (name, class) = finished.test.as_ref().map_or((title, COMMAND), |test| (&test.id.name, title));
        let mut case = TestCase::new(name, status);
        case.set_classname(class).set_time(Duration::try_from_secs_f64(report.wall_seconds).unwrap_or_default());
        case.add_property(("cluster_seconds".to_owned(), report.cluster_seconds.to_string()));
        case.add_property(("id".to_owned(), finished.cluster.to_string()));
        case.add_properties(report.seed.map(|seed| ("seed".to_owned(), seed.to_string())));
        if report.outcome == Outcome::Pass {
            case.system_out = Some(finished.details(usize::MAX)).filter(|text| !text.is_empty()).map(Into::into);
        }
        self.all.push(case);
        self.add_own_tests(finished)
    }

    /// A case for each test that one of an episode's members ran.
    fn add_own_tests(&mut self, Finished { report, folder, title, cluster, test, .. }: &Finished) -> Result<()> {
        for member in &cases::members(folder.path()) {
            let (code, has_failed) = (report.exit_codes.get(member), !report.outcome.is_clean());
            let mut own = cases::read(folder.path(), member, has_failed && code != Some(&0))
                .map_err(Failure::writing(folder.path()))?;
            // The episode's case stands for a test that has a fork of its own, and only its parts are left.
            own.retain(|case| test.as_ref().is_none_or(|test| test.has_part(&case.name)));
            for test in own {
                let status = match test.status {
                    Status::Passed => TestCaseStatus::success(),
                    Status::Skipped => TestCaseStatus::skipped(),
                    // A fault or the episode's end may stop a test that has done nothing wrong.
                    Status::Unfinished(_) if !has_failed => TestCaseStatus::skipped(),
                    Status::Unfinished(Complaint { message, .. }) => {
                        let mut status = TestCaseStatus::non_success(NonSuccessKind::Failure);
                        status
                            .set_message(message)
                            .set_description(format!("it never ended\nits episode's id: {cluster}"));
                        status
                    }
                    Status::Failed(Complaint { message, place, .. }, text) => {
                        let said = || place.iter().chain([&message]).join(": ");
                        let text = if text.is_empty() { said() } else { text };
                        let mut status = TestCaseStatus::non_success(NonSuccessKind::Failure);
                        status.set_message(message).set_description(format!("{text}\nits episode's id: {cluster}"));
                        status
                    }
                };
                let mut case = TestCase::new(test.name, status);
                case.set_classname([title, member].into_iter().chain(&test.class).join("."));
                case.add_property(("id".to_owned(), cluster.to_string()));
                self.all.push(case);
            }
        }
        Ok(())
    }

    /// A case that stands for many runs, none of which failed.
    pub fn add_pass(&mut self, name: &str, summary: &str) {
        let mut case = TestCase::new(name, TestCaseStatus::success());
        case.set_classname("lockstep").set_system_out(summary);
        self.all.push(case);
    }

    /// A case with no run behind it.
    pub fn add_error(&mut self, name: &str, why: &str) {
        self.has_errors = true;
        let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
        status.set_type("no-verdict").set_message(why);
        let mut case = TestCase::new(name, status);
        case.set_classname("lockstep");
        self.all.push(case);
    }

    fn write(mut self, path: &Path) -> Result<(), Box<dyn Error>> {
        self.all.sort_by(|one, other| one.name.cmp(&other.name));
        let mut suite = TestSuite::new("lockstep");
        suite.set_time(self.all.iter().filter_map(|case| case.time).sum()).add_test_cases(self.all);
        let mut text = Report::new("lockstep").add_test_suite(suite).to_string()?;
        // Beside the control characters, which are gone, XML forbids only these.
        for forbidden in ['\u{fffe}', '\u{ffff}'] {
            text = text.replace(forbidden, &forbidden.escape_default().to_string());
        }
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        Ok(fs::write(path, text)?)
    }
}
