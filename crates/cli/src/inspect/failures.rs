//! `lockstep failures`, and the table with which `run` ends.

use crate::{
    connection::Connection,
    exit::{Failure, Result},
    print::{Printer, counted, harmless, table},
    run::ResultFolder,
};
use indicatif::HumanCount;
use itertools::Itertools;
use lockstep_api::{FailureGroup, text::percent};
use lockstep_search::failure::{self, Groups};
use std::path::{Path, PathBuf};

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
        let mut groups = self.groups(&self.source).await?;
        if let Some(other) = &self.against {
            failure::compare(&mut groups, &self.groups(other).await?);
        }
        match printer.json {
            true => groups.iter().try_for_each(|group| printer.value(group, String::new)),
            false if groups.is_empty() => printer.value(&(), || "no failures"),
            false => printer.value(&(), || table_of_failures(&groups, usize::MAX)),
        }
    }

    async fn groups(&self, source: &Path) -> Result<Vec<FailureGroup>> {
        let (mut groups, mut count) = (Groups::default(), 0);
        for found in ResultFolder::with_reports(source) {
            let (folder, mut report) = found?;
            folder.name_failures(&mut report, || Ok(folder.record()?.1))?;
            let name = folder.path().file_name().map_or(report.name.as_str().into(), |name| name.to_string_lossy());
            groups.add(&name, report.id, &report.failures, 1);
            count += 1;
        }
        // A batch may well be named after its folder of episode files.
        match source.to_str().filter(|name| self.farm.is_given() && !name.contains('/') && !name.starts_with('.')) {
            _ if count > 0 => Ok(groups.list(count)),
            Some(batch) => Ok(self.farm.client()?.failures(batch).await?),
            None => {
                let why = "it holds no results; name a folder that `lockstep run` wrote, or a batch and its --server";
                Err(Failure::bad_path(source)(why))
            }
        }
    }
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
        ("CAUSE", |group| Some(group.message.chars().take(MESSAGE_CHARS).collect())),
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
