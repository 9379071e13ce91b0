//! Fetches all that one run left, and gives it a folder.

use super::{
    capture,
    destination::Destination,
    uploads::{Lack, Uploads},
};
use crate::exit::{Failure, Result};
use crate::folder::{ResultFolder, WARPS, draft::Draft, listing};
use futures_util::TryStreamExt;
use lockstep_api::{ClusterId, ErrorKind, Outcome, Record, Report, pipe::write_json_line};
use lockstep_client::Client;
use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

pub struct Saver<'a> {
    client: &'a Client,
    destination: &'a Destination,
    uploads: Uploads<'a>,
    /// Save warp logs too.
    warps: bool,
}

/// What the farm has of a run.
pub struct Fetched {
    pub draft: Draft,
    pub record: Record,
    /// What it has lost, though the output is intact.
    pub lack: Option<String>,
    /// How many members' files went with their host.
    pub lost_members: usize,
}

pub fn is_loss(error: &lockstep_api::Error) -> bool {
    matches!(error.kind, ErrorKind::Damaged | ErrorKind::NotFound)
}

/// Making a file can take a millisecond, and all downloads share one thread.
async fn on_thread(work: impl FnOnce() -> Result<Draft> + Send + 'static) -> Result<Draft> {
    tokio::task::spawn_blocking(work).await.map_err(lockstep_api::Error::from)?
}

impl<'a> Saver<'a> {
    pub fn new(client: &'a Client, destination: &'a Destination, folders: u64, warps: bool) -> Self {
        Self { client, destination, uploads: Uploads::new(client, &destination.out, folders == 1), warps }
    }

    async fn draft(&self) -> Result<Draft> {
        let out = self.destination.out.clone();
        on_thread(move || Draft::new(&out)).await
    }

    /// The inner error says that the farm has lost the output. The report learns of a loss that bars a replay.
    pub async fn fetch(&self, cluster: ClusterId, report: &mut Report) -> Result<Result<Fetched, lockstep_api::Error>> {
        let (draft, out) = (self.draft().await?, &self.destination.out);
        let (record, output) =
            tokio::join!(self.client.record(cluster), self.client.save_output(cluster, draft.path()));
        let (lost_members, record) = match output.and_then(|lost| Ok((lost, record?))) {
            Err(error) if is_loss(&error) => return Ok(Err(error)),
            both => both.map_err(Failure::writing(out))?,
        };
        capture::join_parts(draft.path()).map_err(Failure::writing(out))?;
        draft.folder.name_failures(report, || Ok(record.clone()))?;
        let lack = self.uploads.copy_into(draft.path()).await?;
        if let Some(Lack::Lost(why) | Lack::NeverPacked(why)) = &lack {
            report.not_replayable.get_or_insert_with(|| why.clone());
        }
        let mut lack = if let Some(Lack::Lost(why)) = lack { Some(why) } else { None };
        let was_cut_short = report.outcome == Outcome::ClusterFailed
            || !report.outcome.is_clean() && (lost_members > 0 || report.warps == 0);
        if self.warps {
            match self.fetch_warps(cluster, draft.path()).await {
                // Its log went with its host, or it never started.
                Err(error) if error.kind == ErrorKind::NotFound && was_cut_short => {}
                Err(error) if is_loss(&error) => {
                    lack = lack.or(Some(format!("the results lack their warp log: {error}")))
                }
                saved => saved.map_err(Failure::writing(out))?,
            }
        }
        Ok(Ok(Fetched { draft, record, lack, lost_members }))
    }

    async fn fetch_warps(&self, cluster: ClusterId, folder: &Path) -> lockstep_api::Result<()> {
        let path = folder.join(WARPS);
        let download = || async {
            let mut warps = self.client.warps(cluster).await?;
            let mut file = BufWriter::new(File::create(&path)?);
            while let Some(warp) = warps.try_next().await? {
                write_json_line(&mut file, &warp)?;
            }
            Ok(file.flush()?)
        };
        self.client.patiently(download).await.inspect_err(|_| _ = std::fs::remove_file(&path))
    }

    /// A copy that lacks something does not replace an earlier one of the same run, which may be the only good one.
    pub async fn place(&self, name: &str, fetched: Fetched, report: &Report) -> Result<ResultFolder> {
        let Fetched { draft, record, lack, .. } = fetched;
        if lack.is_some()
            && let Some(earlier) = self.destination.earlier(name)?.find(|folder| folder.holds(report))
        {
            return self.destination.keep(earlier);
        }
        self.complete(draft, name, Some(record), report).await
    }

    pub async fn place_report_alone(&self, name: &str, report: &Report) -> Result<ResultFolder> {
        self.complete(self.draft().await?, name, None, report).await
    }

    async fn complete(
        &self,
        draft: Draft,
        name: &str,
        record: Option<Record>,
        report: &Report,
    ) -> Result<ResultFolder> {
        let (title, own) = (name.to_owned(), report.clone());
        let draft = on_thread(move || draft.complete(&title, record, &own).map(|()| draft)).await?;
        let files = |folder: &Path| listing::earlier(folder).map_err(Failure::writing(folder));
        // Reports of earlier releases have no id.
        let has_its_id =
            |folder: &ResultFolder| folder.report().is_some_and(|it| it.id.is_none() || it.id == report.id);
        // No copy of a run replaces one that has a file which it lacks.
        for copy in self.destination.earlier(name)?.filter(|folder| has_its_id(folder) && folder.holds(report)) {
            let (old, new) = (files(copy.path())?, files(draft.path())?);
            if !old.is_subset(&new) {
                let kept = self.destination.keep(copy)?;
                if new.is_subset(&old) {
                    return Ok(kept);
                }
            }
        }
        self.destination.place(draft, name)
    }
}
