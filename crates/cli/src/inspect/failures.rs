//! `lockstep failures`, and the table with which `run` ends.

use crate::{
    connection::Connection,
    exit::{Failure, Result},
    folder::ResultFolder,
    print::{Printer, counted, harmless, table},
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{ErrorKind, FailureGroup, FailureKind, Finding, Resemblance, SearchStatus, text::percent};
use lockstep_search::failure::{self, Fingerprint, Groups};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

const MESSAGE_CHARS: usize = 200;

#[derive(clap::Args)]
pub struct Failures {
    /// A batch on the farm, or a folder of results
    #[arg(value_name = "BATCH|DIR")]
    source: PathBuf,
    /// A failure is new if this batch or folder lacks it [default: every earlier batch of the team]
    #[arg(long, value_name = "OTHER")]
    against: Option<PathBuf>,
    #[command(flatten)]
    farm: Connection,
}

impl Failures {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let mut groups = self.groups(&self.source, printer).await?;
        if let Some(other) = &self.against {
            failure::compare(&mut groups, &self.groups(other, printer).await?);
        }
        self.tell_of_hosts(printer).await;
        match printer.json {
            true => groups.iter().try_for_each(|group| printer.value(group, String::new)),
            false if groups.is_empty() => printer.value(&(), || "no failures"),
            false => printer.value(&(), || table_of_failures(&groups, usize::MAX)),
        }
    }

    /// A host may be the cause of a batch's failures.
    async fn tell_of_hosts(&self, printer: Printer) {
        let Some(Ok(client)) = self.batch_name(&self.source).map(|_| self.farm.client()) else { return };
        // A folder of that name can be read without the farm.
        let hosts = tokio::time::timeout(lockstep_api::link::SILENCE, client.hosts()).await;
        for host in hosts.into_iter().flatten().flatten() {
            host.trouble().inspect(|why| printer.notice(format_args!("host {} is {}", host.name, harmless(why))));
        }
    }

    fn batch_name<'a>(&self, source: &'a Path) -> Option<&'a str> {
        source.to_str().filter(|name| self.farm.is_given() && !name.contains('/') && !name.starts_with('.'))
    }

    async fn groups(&self, source: &Path, printer: Printer) -> Result<Vec<FailureGroup>> {
        let name = self.batch_name(source);
        // A batch may well be named after its folder of episode files, or of results.
        let (name, own) = match (name, in_folder(source)?) {
            (Some(name), Some(own)) => (name, own),
            (Some(name), None) => return Ok(self.farm.client()?.failures(name).await?),
            (None, own) => {
                let why = "it holds no results; name a folder that `lockstep run` wrote, or a batch and its --server";
                return own.ok_or_else(|| Failure::bad_path(source)(why));
            }
        };
        let advice = format!("for the folder, write ./{name}");
        match self.farm.client()?.failures(name).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::BadInput) => Ok(own),
            Err(error) => {
                printer.notice(format_args!("these failures are the folder's, since the farm did not answer: {error}"));
                Ok(own)
            }
            Ok(all) if own.iter().all(|own| all.iter().any(|it| it.signature == own.signature)) => {
                printer.notice(format_args!("these failures are the batch's; {}", harmless(&advice)));
                Ok(all)
            }
            Ok(_) => Err(Failure::bad_path(source)(format!(
                "a batch has this name too, and different results; {advice}, and for the batch run this in another \
                 folder"
            ))),
        }
    }
}

/// Unless it holds no results. A search's finding stands for all its branches that failed that way.
fn in_folder(path: &Path) -> Result<Option<Vec<FailureGroup>>> {
    let status =
        |folder: PathBuf| serde_json::from_slice::<SearchStatus>(&std::fs::read(folder.join("search.json")).ok()?).ok();
    let own = status(path.to_owned());
    let (is_search, search) = (own.is_some(), own.or_else(|| status(path.join(".."))).unwrap_or_default());
    let (mut groups, mut found, mut runs, mut branches) = (Groups::default(), BTreeSet::new(), 0, 0);
    // Each finding is its own group's example, and not another that had that failure too.
    let mut others = Vec::new();
    // A run may have several copies. The branches of a base run that ended early share its id.
    let mut seen = BTreeSet::new();
    for next in ResultFolder::with_reports(path) {
        let (folder, mut report) = next?;
        if report.id.is_some_and(|id| !seen.insert((id, report.name.clone()))) && !folder.is_finding() {
            continue;
        }
        folder.name_failures(&mut report, || Ok(folder.record()?.1))?;
        let name = folder.path().file_name().map_or(report.name.clone(), |name| name.to_string_lossy().into_owned());
        // A search that finds the very same run again leaves its report, with the earlier id.
        let finding = folder.finding();
        let id = finding.as_ref().map(|finding| finding.cluster).or(report.id);
        if folder.is_finding() && search.runs().any(|run| Some(run) == id) {
            branches = search.branches;
            let undecided = search.no_verdict.iter().find(|kind| Some(kind.cluster) == report.id);
            if let Some(Finding { failure, count, .. }) = finding {
                let named = report.failures.iter().find(|it| FailureKind { table: None, ..(*it).clone() } == failure);
                found.extend(named.map(Fingerprint::of));
                groups.add(&name, report.id, named.cloned().as_slice(), count.max(1));
            }
            others.push((name, report, undecided.map_or(1, |kind| kind.count)));
        } else {
            groups.add(&name, report.id, &report.failures, 1);
            runs += 1;
        }
    }
    for (name, mut report, count) in others {
        report.failures.retain(|failure| !found.contains(&Fingerprint::of(failure)));
        groups.add(&name, report.id, &report.failures, count);
    }
    Ok((is_search || runs + branches > 0).then(|| groups.list(runs + branches)))
}

/// New failures come first. A column that nothing is known for is left out.
pub fn table_of_failures(groups: &[FailureGroup], most: usize) -> String {
    type Cell = fn(&FailureGroup) -> Option<String>;
    let columns: [(&str, Cell); 7] = [
        ("COUNT", |group| Some(HumanCount(group.count).to_string())),
        ("RATE", |group| Some(percent(group.rate))),
        ("NEW", |group| group.new.map(|is_new| if is_new { "new" } else { "no" }.to_owned())),
        ("FIRST BATCH", |group| group.first_batch.clone()),
        ("EXAMPLE", |group| group.example.map(|id| id.to_string())),
        ("EPISODE", |group| Some(group.episode.clone())),
        ("CAUSE", |group| {
            let message = String::from_iter(group.message.chars().take(MESSAGE_CHARS));
            Some([message].into_iter().chain(group.resembles.iter().map(Resemblance::hint)).join("; "))
        }),
    ];
    let columns = Vec::from_iter(columns.iter().filter(|(_, cell)| groups.iter().any(|group| cell(group).is_some())));
    let row = |group| {
        columns.iter().map(|(_, cell)| harmless(&cell(group).unwrap_or_default()).replace('\t', " ")).join("\t")
    };
    let shown = groups.iter().sorted_by_key(|group| group.new != Some(true)).take(most);
    let text = table(&columns.iter().map(|(title, _)| title).join("\t"), shown.map(row));
    match groups.len().saturating_sub(most) {
        0 => text,
        more => format!("{text}\n... and {}, which `lockstep failures` lists", counted(more as u64, "more cause")),
    }
}
