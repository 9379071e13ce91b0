//! Checking a backup's objects against what its state names.
//!
//! Recordings, and the runs of a search that goes on, are left out: the farm makes those again.

use super::{
    batches::verdicts::read_chunk,
    state::{
        BATCH_FOLDER, Batch, BatchRecord, CLUSTER_FOLDER, ClusterRecord, ENDED_FOLDER, Origin, VerdictRecord,
        missing_upload, note_kept, uploads_of, verdict_folders,
    },
    uploads,
};
use crate::{FILES, Objects, source::status_in};
use lockstep_api::{ClusterId, ErrorKind, Result, Submission};
use lockstep_episode::Episode;
use lockstep_state::{Records, under};
use lockstep_store::Place;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
};

struct Inventory<'a> {
    records: &'a Records,
    objects: &'a Objects,
    digests: &'a BTreeMap<String, String>,
    lacking: Lacking,
}

/// What is missing or damaged.
#[derive(Default)]
pub struct Lacking {
    /// One for each thing.
    pub lines: BTreeSet<String>,
    /// Where a store keeps those things.
    pub places: BTreeSet<Place>,
}

/// `digests` has that of each object, by its name.
pub async fn lacking(records: &Records, objects: &Objects, digests: &BTreeMap<String, String>) -> Result<Lacking> {
    let mut inventory = Inventory { records, objects, digests, lacking: Lacking::default() };
    for (id, record) in records.all::<BatchRecord>(BATCH_FOLDER)?.into_iter().filter(|(_, record)| !record.removed) {
        inventory.check_batch(&id, &Batch::new(record)).await?;
    }
    inventory.check_callers_clusters().await?;
    Ok(inventory.lacking)
}

impl Inventory<'_> {
    async fn check_batch(&mut self, id: &str, batch: &Batch) -> Result<()> {
        let (owner, folder, objects) = (&format!("batch {id}"), batch.folder(id), self.objects);
        let (file, place) = (Place::File(batch.record.submission.clone()), &Place::Batch(folder.clone()));
        if let Some(mut submission) =
            self.intact(owner, &file, objects.value::<Submission>(&batch.record.submission).await)?
        {
            self.check_files(owner, uploads_of(&mut submission.episodes));
        }
        let [loose, chunks] = verdict_folders(id).map(|folder| self.records.part(&under(&folder)));
        let clusters = |verdicts: Vec<VerdictRecord>| verdicts.into_iter().map(|verdict| verdict.cluster);
        self.check_results(owner, clusters(loose.values()?), batch.record.keep_warps).await?;
        for digest in chunks.values::<String>()? {
            let verdicts = self.intact(owner, place, read_chunk(objects, &folder, &digest).await)?;
            self.check_results(owner, clusters(verdicts.unwrap_or_default()), batch.record.keep_warps).await?;
        }
        if batch.record.search.is_some()
            && let Some((_, search)) =
                self.intact(owner, place, batch.record.latest_snapshot(&folder, objects).await)?.flatten()
            && batch.record.ended_at_s.is_some()
        {
            let mut status = status_in(&search)?;
            note_kept(&mut status, id, self.records);
            self.check_results(owner, status.stored_runs(), false).await?;
        }
        Ok(())
    }

    async fn check_callers_clusters(&mut self) -> Result<()> {
        for (id, ClusterRecord { origin, .. }) in self.records.all(CLUSTER_FOLDER)? {
            let (Origin::Caller { episode, .. }, owner) = (origin, &format!("cluster {id}")) else { continue };
            if let Some(episode) =
                self.intact(owner, &Place::File(episode.clone()), self.objects.value::<Episode>(&episode).await)?
            {
                self.check_files(owner, uploads_of(&mut [episode]));
            }
        }
        let mut ended = Vec::new();
        for (id, _) in self.records.all::<u64>(ENDED_FOLDER)? {
            let cluster = id.parse()?;
            let files: Option<Vec<String>> = self.records.get(&uploads::key(cluster))?;
            self.check_files(&format!("cluster {id}"), files.unwrap_or_default());
            ended.push(cluster);
        }
        self.check_results("ended clusters", ended.into_iter(), true).await
    }

    fn add(&mut self, owner: &str, place: Place, what: impl Display) {
        self.lacking.lines.insert(format!("{owner}: {what}"));
        self.lacking.places.insert(place);
    }

    fn intact<T>(&mut self, owner: &str, place: &Place, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error) if error.kind == ErrorKind::Damaged => {
                self.add(owner, place.clone(), error);
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    fn check_files(&mut self, owner: &str, files: impl IntoIterator<Item = String>) {
        let lacking = files.into_iter().filter(|digest| self.digests.get(&format!("{FILES}/{digest}")) != Some(digest));
        for digest in Vec::from_iter(lacking) {
            self.add(owner, Place::File(digest.clone()), missing_upload(&digest));
        }
    }

    async fn check_results(
        &mut self,
        owner: &str,
        clusters: impl Iterator<Item = ClusterId>,
        keeps_warps: bool,
    ) -> Result<()> {
        let mut clusters = Vec::from_iter(clusters);
        let mut lacking = self.objects.lacking_results(clusters.clone()).await?;
        clusters.retain(|cluster| !lacking.contains(cluster));
        lacking.extend(self.objects.lacking_named(clusters.clone()).await?);
        clusters.retain(|cluster| keeps_warps && !lacking.contains(cluster));
        lacking.extend(self.objects.lacking_warps(clusters).await?);
        for cluster in lacking {
            self.add(
                owner,
                Place::Results(cluster),
                format!("the results of cluster {cluster} are missing or damaged"),
            );
        }
        Ok(())
    }
}
