//! One episode's folder of results. [`lockstep_record`] lists the files that come from the cluster itself.

pub mod draft;
pub mod listing;
pub mod written;

use self::{
    draft::is_draft,
    listing::{Listed, Listing},
};
use crate::exit::{Failure, Result};
use itertools::Itertools;
use lockstep_api::{ClusterId, FailureKind, Finding, Record, Report, WholePlan};
use lockstep_episode::Episode;
pub use lockstep_packing::results::RECORD;
use lockstep_packing::{
    results::{self, RECORD_VERSION},
    saved,
};
use lockstep_record::{
    output::{Line, Lines, Stream, index_file_name},
    seek::Log,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
};
use tempfile::TempDir;

/// Where `run` and `collect` write by default.
pub const OUT: &str = "out";
pub const REPORT: &str = "report.json";
pub const BRANCH: &str = "branch.toml";
pub const PLAN: &str = "plan.json";
const PLAN_VERSION: u32 = 1;
pub const WARPS: &str = "warps.jsonl";
/// Marks what a search, a shrink or a retry found. It may have taken hours, so nothing is written over it.
pub const FINDING: &str = "finding.json";

/// `record.json`: all that `explain` and `timeline` need.
#[derive(Serialize, Deserialize)]
struct RecordFile {
    version: u32,
    name: String,
    record: Record,
    /// All else that the run wrote, but for its report.
    #[serde(default)]
    files: Vec<Listed>,
}

/// `plan.json`, which a run that failed has for `retry`.
#[derive(Serialize, Deserialize)]
struct PlanFile {
    version: u32,
    /// Null if whoever saved the results could not know it.
    plan: Option<WholePlan>,
}

/// A saved cluster's is temporary.
pub struct ResultFolder(PathBuf, #[expect(dead_code, reason = "it is kept until it is dropped")] Option<TempDir>);

impl ResultFolder {
    pub fn new(path: PathBuf) -> Self {
        Self(path, None)
    }

    /// The folder, if it holds an episode's results.
    pub fn at(path: PathBuf) -> Option<Self> {
        path.join(RECORD).exists().then_some(Self(path, None))
    }

    /// Says what was found, and keeps later commands from writing over it.
    pub fn mark_as_finding(&self, finding: &impl Serialize) -> Result<()> {
        let file = serde_json::json!({ "version": RECORD_VERSION, "finding": finding });
        self.write(FINDING, serde_json::to_string_pretty(&file)? + "\n")
    }

    /// What it is a finding of, if that is a failure. Its run may have had others.
    pub fn finding(&self) -> Option<Finding> {
        let mut file: serde_json::Value = serde_json::from_slice(&std::fs::read(self.0.join(FINDING)).ok()?).ok()?;
        serde_json::from_value(file.get_mut("finding")?.take()).ok()
    }

    pub fn found_failure(&self) -> Option<FailureKind> {
        self.finding().map(|finding| finding.failure)
    }

    pub fn is_finding(&self) -> bool {
        self.0.join(FINDING).exists()
    }

    /// The folder itself if it holds one episode's results, and otherwise those in it that do.
    pub fn find(path: &Path) -> Result<Vec<Self>> {
        if path.join(RECORD).exists() {
            return Ok(vec![Self::new(path.to_owned())]);
        } else if saved::is_saved_cluster(path) {
            let folder = lockstep_packing::private::temporary_folder()?;
            saved::unpack_results(path, folder.path()).map_err(Failure::bad_path(path))?;
            return Ok(vec![Self(folder.path().to_owned(), Some(folder))]);
        }
        let entries = fs::read_dir(path).map_err(Failure::bad_path(path))?;
        let mut found: Vec<_> = entries
            .flatten()
            .map(|entry| entry.path())
            .filter(|sub| sub.join(RECORD).exists() && !is_draft(sub))
            .collect();
        if found.is_empty() {
            return Err(Failure::bad_path(path)("it holds no results; name a folder that `lockstep run` wrote"));
        }
        // By length first, so that `sweep-2` comes before `sweep-10`.
        found.sort_by_cached_key(|sub| {
            let text = sub.to_string_lossy();
            (text.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), text.len(), text.into_owned())
        });
        Ok(found.into_iter().map(Self::new).collect())
    }

    /// The same with their reports, those that have nothing else included. A path that is no folder has none.
    pub fn with_reports(path: &Path) -> impl Iterator<Item = Result<(Self, Report)>> + use<> {
        let within = || fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path()).sorted().collect();
        let folders = if path.join(REPORT).exists() { vec![path.to_owned()] } else { within() };
        folders.into_iter().filter(|folder| !is_draft(folder)).filter_map(|folder| {
            let path = folder.join(REPORT);
            let report = match fs::read(&path) {
                Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                    return None;
                }
                json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
            };
            Some(report.map(|report| (Self::new(folder), report)).map_err(Failure::bad_path(&path)))
        })
    }

    /// Reads the causes of a failure whose report is from an earlier release.
    pub fn name_failures(&self, report: &mut Report, record: impl FnOnce() -> Result<Record>) -> Result<()> {
        if !report.outcome.is_clean() && report.failures.is_empty() {
            let mut record = record()?;
            lockstep_record::signs::read_complaints(&self.0, &mut record).map_err(Failure::bad_path(&self.0))?;
            report.failures = lockstep_search::failure::named(results::read_episode(&self.0).ok().as_ref(), &record);
        }
        Ok(())
    }

    pub fn with_id(id: ClusterId) -> Option<Self> {
        Self::with_reports(OUT.as_ref()).flatten().find(|(_, report)| report.id == Some(id)).map(|(folder, _)| folder)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.0.join(name);
        fs::write(&path, contents).map_err(Failure::writing(&path))
    }

    pub fn write_report(&self, report: &Report) -> Result<()> {
        self.write(REPORT, serde_json::to_string_pretty(report)? + "\n")
    }

    pub fn write_record(&self, name: &str, record: Record, files: Listing) -> Result<()> {
        let files = files.into_iter().map(Listed::from).collect();
        let file = RecordFile { version: RECORD_VERSION, name: name.to_owned(), record, files };
        self.write(RECORD, serde_json::to_vec(&file)?)
    }

    /// Writes a failing branch as an episode file of its own.
    pub fn write_episode(&self, episode: &Episode) -> Result<()> {
        self.write(BRANCH, episode.to_toml())
    }

    pub fn write_plan(&self, plan: Option<WholePlan>) -> Result<()> {
        self.write(PLAN, serde_json::to_string(&PlanFile { version: PLAN_VERSION, plan })? + "\n")
    }

    /// The whole plan of the run, if it is known. Its own faults do not show that, since it may be a replay of a shrunk run.
    pub fn plan(&self) -> Result<Option<WholePlan>> {
        let path = self.0.join(PLAN);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(Failure::bad_path(&path))?,
        };
        match serde_json::from_slice(&bytes).map_err(Failure::bad_path(&path))? {
            PlanFile { version: PLAN_VERSION, plan } => Ok(plan),
            PlanFile { version, .. } => {
                Err(Failure::bad_path(&path)(format!("this build cannot read version {version}")))
            }
        }
    }

    /// A folder that is not whole has none.
    pub fn report(&self) -> Option<Report> {
        serde_json::from_slice(&fs::read(self.0.join(REPORT)).ok()?).ok()
    }

    /// Whether it is a copy of the run that has this report.
    pub fn holds(&self, report: &Report) -> bool {
        let identity = |report: &Report| (report.digest.clone(), report.seed, report.reason.clone(), report.warps);
        self.report().is_some_and(|own| identity(&own) == identity(report))
    }

    /// The episode's name and record.
    pub fn record(&self) -> Result<(String, Record)> {
        let path = self.0.join(RECORD);
        let bytes = fs::read(&path).map_err(Failure::bad_path(&path))?;
        match serde_json::from_slice(&bytes).map_err(Failure::bad_path(&path))? {
            RecordFile { version: RECORD_VERSION, name, record, .. } => Ok((name, record)),
            RecordFile { version, .. } => {
                Err(Failure::bad_path(&path)(format!("this build cannot read version {version}")))
            }
        }
    }

    /// The episode that replays these results exactly. [`lockstep_client::Client::upload_replay`] readies a farm for it.
    pub fn replay(&self) -> Result<Episode> {
        let name = self.record()?.0;
        Ok(results::read_replay(&self.0)?.named(&name))
    }

    /// The core files that crashes left.
    pub fn cores(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "core")).sorted().collect()
    }

    /// A member's lines. One whose host was lost has none.
    pub fn lines(&self, member: &str) -> Result<Lines<Box<dyn BufRead>>> {
        let open = |name: String| -> io::Result<Box<dyn BufRead>> {
            match File::open(self.0.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Box::new(io::empty())),
                file => Ok(Box::new(BufReader::with_capacity(64 << 10, file?))),
            }
        };
        let [stdout, stderr] = Stream::BOTH.map(|stream| open(stream.file_name(member)));
        let lines = || Lines::new(open(index_file_name(member))?, stdout?, stderr?);
        lines().map_err(Failure::bad_path(&self.0))
    }

    /// A member's last lines. It reads only the last writes, however much was printed.
    pub fn last_lines(&self, member: &str, count: usize) -> io::Result<VecDeque<Line>> {
        const WRITES_PER_LINE: usize = 32;
        let mut last = VecDeque::new();
        for line in Log::open(&self.0, member)?.tail((count * WRITES_PER_LINE) as u64, u64::MAX)? {
            last.push_back(line?);
            last.drain(..last.len().saturating_sub(count));
        }
        Ok(last)
    }
}
