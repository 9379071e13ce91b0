//! The JUnit XML report that CI systems read.

use super::summary::Finished;
use lockstep_api::{Outcome, word};
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestRerun, TestSuite};
use std::{
    error::Error,
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    time::Duration,
};

#[derive(Default)]
pub struct Cases(Vec<TestCase>);

impl Cases {
    pub fn add(&mut self, finished: &Finished) {
        let report = &finished.report;
        let mut status = match report.outcome {
            Outcome::Pass => TestCaseStatus::success(),
            Outcome::Fail | Outcome::Timeout => TestCaseStatus::non_success(NonSuccessKind::Failure),
            Outcome::Incomplete | Outcome::ClusterFailed => TestCaseStatus::non_success(NonSuccessKind::Error),
        };
        if report.outcome != Outcome::Pass {
            status.set_type(word(report.outcome));
            status.set_message(report.reason.clone().unwrap_or_default()).set_description(finished.details(usize::MAX));
        }
        for reason in &report.retries {
            let mut rerun = TestRerun::new(NonSuccessKind::Error);
            rerun.set_type(if report.flaky { "flaky" } else { "lost-attempt" }).set_message(reason.as_str());
            status.add_rerun(rerun);
        }
        let mut case = TestCase::new(finished.title.as_str(), status);
        case.set_classname("lockstep").set_time(Duration::try_from_secs_f64(report.wall_seconds).unwrap_or_default());
        case.add_property(("cluster_seconds".to_owned(), report.cluster_seconds.to_string()));
        case.add_properties(report.seed.map(|seed| ("seed".to_owned(), seed.to_string())));
        if report.outcome == Outcome::Pass {
            case.system_out = Some(finished.details(usize::MAX)).filter(|text| !text.is_empty()).map(Into::into);
        }
        self.0.push(case);
    }

    /// A case that stands for many runs, none of which failed.
    pub fn add_pass(&mut self, name: &str, summary: &str) {
        let mut case = TestCase::new(name, TestCaseStatus::success());
        case.set_classname("lockstep").set_system_out(summary);
        self.0.push(case);
    }

    /// A case with no run behind it.
    pub fn add_error(&mut self, name: &str, why: &str) {
        let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
        status.set_type("no-verdict").set_message(why);
        let mut case = TestCase::new(name, status);
        case.set_classname("lockstep");
        self.0.push(case);
    }

    pub fn write(mut self, path: &Path) -> Result<(), Box<dyn Error>> {
        self.0.sort_by(|one, other| one.name.cmp(&other.name));
        let mut suite = TestSuite::new("lockstep");
        suite.set_time(self.0.iter().filter_map(|case| case.time).sum()).add_test_cases(self.0);
        let mut file = BufWriter::new(File::create(path)?);
        Report::new("lockstep").add_test_suite(suite).serialize(&mut file)?;
        Ok(file.flush()?)
    }
}
