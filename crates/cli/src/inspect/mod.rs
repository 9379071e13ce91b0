//! Finding out why an episode failed or was slow, from its folder of results or from the farm.

mod explain;
mod failures;
mod history;
mod logs;
pub mod moments;
mod perfetto;
mod picture;
mod pod_logs;
mod tail;

pub use failures::table_of_failures;
pub use picture::page_of_findings;

use crate::{
    connection::Connection,
    exit::{Exit, Failure, Result},
    folder::ResultFolder,
    print::Printer,
};
use itertools::Itertools;
use lockstep_api::{ClusterId, ErrorKind, Outcome, Record, Report};
use lockstep_client::Client;
use std::path::Path;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Group a batch's failures by cause, and say which are new
    Failures(failures::Failures),
    /// Print what members printed, merged in cluster time
    Logs(logs::Logs),
    /// Show where an episode's real time went, and what --slack would save
    Explain(explain::Explain),
    /// Draw episodes as one HTML page, or as a trace for Perfetto
    Timeline(picture::Timeline),
    /// Check a saved history of operations, or one from Jepsen, without running anything
    CheckHistory(history::CheckHistory),
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::CheckHistory(check) => return check.run(printer),
            Self::Failures(failures) => failures.run(printer).await,
            Self::Logs(logs) => logs.run(printer).await,
            Self::Explain(explain) => explain.run(printer).await,
            Self::Timeline(timeline) => timeline.run(printer).await,
        }?;
        Ok(Exit::PASSED)
    }
}

/// Where one episode's results are.
pub enum Results {
    Folder(ResultFolder),
    Farm(Client, ClusterId),
}

impl Results {
    /// Reads a cluster's id, an episode's folder, or a folder of such folders. With no farm, an id is looked for where
    /// `run` writes by default.
    pub fn find(name: &Path, farm: &Connection) -> Result<Vec<Self>> {
        match name.to_string_lossy().parse() {
            _ if name.exists() => Ok(ResultFolder::find(name)?.into_iter().map(Self::Folder).collect()),
            Ok(id)
                if !farm.is_given()
                    && let Some(folder) = ResultFolder::with_id(id) =>
            {
                Ok(vec![Self::Folder(folder)])
            }
            Ok(id) => Ok(vec![Self::Farm(farm.client()?, id)]),
            Err(_) => Err(Failure::bad_path(name)("no such cluster or folder; an id is 16 hex digits")),
        }
    }

    pub fn find_one(name: &Path, farm: &Connection) -> Result<Self> {
        let mut found = Self::find(name, farm)?;
        match found.as_slice() {
            [Self::Folder(first), _, ..] => {
                let (count, first) = (found.len(), first.path().display());
                Err(Failure::bad_path(name)(format!("it holds {count} episodes; name one, such as {first}")))
            }
            _ => Ok(found.remove(0)),
        }
    }

    /// The episode's report, or as much of it as its record gives so far.
    async fn report(&self) -> Result<Report> {
        let (name, record) = self.record().await?;
        let whole = self.final_report().await?;
        let so_far = Report::new(name, &record, Default::default(), Vec::new());
        Ok(Report { retries: whole.map(|whole| whole.retries).unwrap_or_default(), ..so_far })
    }

    /// The episode that replays it.
    pub async fn replay(&self) -> Result<lockstep_episode::Episode> {
        let (client, id) = match self {
            Self::Folder(folder) => return folder.replay(),
            Self::Farm(client, id) => (client, *id),
        };
        let status = client.status(id).await?;
        if let Some(why) = status.report.and_then(|report| report.not_replayable) {
            return Err(Exit::SERVICE.because(format!("{id} cannot be replayed: {why}")));
        }
        Ok(client.keep_recording(id).await?.named(&status.name))
    }

    pub async fn final_report(&self) -> Result<Option<Report>> {
        Ok(match self {
            Self::Folder(folder) => folder.report(),
            Self::Farm(client, id) => client.status(*id).await?.report,
        })
    }

    /// Names the members of which a lost host left nothing, if there are any, or `only` is one.
    async fn loss(&self, record: &Record, only: Option<&str>) -> Result<Option<lockstep_api::Error>> {
        if !matches!(record.outcome, Some(Outcome::ClusterFailed | Outcome::Incomplete)) {
            return Ok(None);
        }
        let Some(report) = self.final_report().await? else { return Ok(None) };
        let lost = lost_members(&report, record).filter(|name| only.is_none_or(|only| only == *name)).join(", ");
        let why = report.reason.unwrap_or_default();
        Ok((!lost.is_empty())
            .then(|| ErrorKind::Damaged.because(format!("there is no output or record of {lost}: {why}"))))
    }

    /// The episode's name and record.
    pub async fn record(&self) -> Result<(String, Record)> {
        match self {
            Self::Folder(folder) => folder.record(),
            Self::Farm(client, id) => Ok((client.status(*id).await?.name, client.record(*id).await?)),
        }
    }
}

/// The members of which a lost host left nothing.
pub fn lost_members<'a>(report: &'a lockstep_api::Report, record: &'a Record) -> impl Iterator<Item = &'a String> {
    report.hosts.keys().filter(|name| !report.bad_input && record.members.iter().all(|member| member.name != **name))
}
