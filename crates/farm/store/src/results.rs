//! What clusters leave behind.

use super::{
    Objects,
    ending::{self, ENDING, Files, RECORD, Read, STATUS},
    found, missing, recent, seal, unreadable,
};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{
    ByteStream, Cluster, ClusterId, ClusterState, Error, ErrorKind, Object, Record, Result,
    link::{self, Upload, part_of},
};
use lockstep_state::Lease;
use object_store::{ObjectMeta, path::Path};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    time::Duration,
};

const RESULTS: &str = "v1/results";
const CLUSTERS_AT_ONCE: usize = 16;
/// For an attempt's ending that gives 500 while the store works.
const ENDING_PATIENCE: Duration = Duration::from_secs(5);

/// How a cluster ended, as it is stored.
pub struct Ending {
    pub term: u64,
    pub record: Record,
}

/// A download that has not begun.
pub enum Contents {
    Inline(bytes::Bytes),
    /// One after another.
    Objects(Vec<Path>),
}

impl Contents {
    /// Its objects, if others can read and check them.
    pub fn objects(&self) -> Option<Vec<Object>> {
        let Self::Objects(paths) = self else { return None };
        paths.iter().map(|path| path.to_string().try_into().ok()).collect()
    }
}

/// What a cluster's shards handed in.
pub struct Output {
    pub archives: Contents,
    /// The members whose shard handed in nothing. Only a cluster that failed has any.
    pub lost: Vec<String>,
}

/// Whose a stored status is.
#[derive(Clone, Deserialize)]
pub struct Belonging {
    pub batch: Option<String>,
    /// Which batch of that name. Earlier versions did not store it.
    pub batch_stamp: Option<u64>,
    /// Several leaders have stored an ending, and none is named yet.
    #[serde(skip)]
    pub is_ambiguous: bool,
}

#[derive(Serialize)]
struct Stamped<'a> {
    #[serde(flatten)]
    status: &'a Cluster,
    batch_stamp: Option<u64>,
}

pub fn unknown_cluster(id: ClusterId) -> Error {
    ErrorKind::NotFound.because(format!("no cluster has the id {id}"))
}

pub(crate) fn folder_of(cluster: ClusterId) -> Path {
    Path::from(format!("{RESULTS}/{cluster}"))
}

fn sealed(cluster: ClusterId, kind: &str, number: u64) -> Path {
    Path::from(format!("{}/{kind}-{number}.{}", folder_of(cluster), seal::EXTENSION))
}

/// A cluster's objects of one kind, by shard or by term.
fn numbered(objects: &[ObjectMeta], kind: &str) -> BTreeMap<u64, Path> {
    let number = |path: &Path| path.filename()?.strip_prefix(kind)?.get(1..)?.split('.').next()?.parse().ok();
    objects.iter().filter_map(|object| Some((number(&object.location)?, object.location.clone()))).collect()
}

/// The objects that have a cluster's status, or its record, by term.
fn endings(objects: &[ObjectMeta], kind: &str) -> BTreeMap<u64, Path> {
    numbered(objects, kind).into_iter().chain(numbered(objects, ENDING)).collect()
}

impl Objects {
    /// A folder that is away lists as empty, and may be back by the time that the leader checks its store.
    async fn list_results(&self, cluster: ClusterId) -> Result<Vec<ObjectMeta>> {
        let objects = self.list(&folder_of(cluster)).await?;
        if !objects.is_empty() || self.folder.is_none() {
            return Ok(objects);
        }
        self.check_same_folder().await?;
        self.list(&folder_of(cluster)).await
    }

    /// A cluster's status, its inline output, and the objects that its shards handed in before it ended.
    async fn handed_in(&self, cluster: ClusterId) -> Result<(Cluster, Option<bytes::Bytes>, Vec<ObjectMeta>)> {
        let mut objects = self.list_results(cluster).await?;
        let Read { value: status, files, .. } = self.latest(cluster, &objects, STATUS).await?;
        if let Some(names) = files.handed_in {
            objects.retain(|object| names.iter().any(|name| object.location.filename() == Some(name)));
        }
        Ok((status, files.inline, objects))
    }

    /// The names of a cluster's objects, unless they cannot be read.
    pub async fn result_names(&self, cluster: ClusterId) -> Result<Option<Vec<String>>> {
        let name = |object: &ObjectMeta| object.location.filename().map(str::to_owned);
        Ok(self.results_if_readable(cluster).await?.map(|objects| objects.iter().filter_map(name).collect()))
    }

    async fn results_if_readable(&self, cluster: ClusterId) -> Result<Option<Vec<ObjectMeta>>> {
        self.check_mounted().await?;
        match self.list_results(cluster).await {
            Err(error) if error.kind == ErrorKind::Damaged => Ok(None),
            objects => objects.map(Some),
        }
    }

    pub async fn output(&self, cluster: ClusterId) -> Result<Output> {
        let whole = |inline: &bytes::Bytes| {
            Ok(Output { archives: Contents::Inline(link::expand_output(inline)?), lost: Vec::new() })
        };
        if let Some(inline) = &self.recent.get(cluster).and_then(|ending| ending.inline) {
            return whole(inline);
        }
        let ((status, inline, objects), kind) = (self.handed_in(cluster).await?, Upload::Output.as_str());
        if let Some(inline) = &inline {
            return whole(inline);
        }
        let parts = numbered(&objects, kind);
        let hosts: HashSet<_> = status.members.values().map(|member| &member.host).collect();
        let lacking = (0..hosts.len() as u64).find(|part| !parts.contains_key(part));
        let could_boot = status.report.as_ref().is_none_or(|report| !report.bad_input);
        let is_lost = |index: u16| could_boot && !parts.contains_key(&(part_of(index.into(), hosts.len()) as u64));
        let lost = status.members.iter().filter(|(_, it)| is_lost(it.index)).map(|(name, _)| name.clone()).collect();
        let archives = match lacking.filter(|_| status.state == ClusterState::Ended) {
            Some(part) => return Err(missing(&sealed(cluster, kind, part))),
            // Two blocks of zeroes are an archive of nothing.
            None if parts.is_empty() => Contents::Inline(vec![0; 1024].into()),
            None => self.unless_damaged(parts.into_values().collect())?,
        };
        Ok(Output { archives, lost })
    }

    /// The shards that have handed in their output, unless that cannot be read. The first may owe the warp log too.
    pub async fn parts_with_output(&self, cluster: ClusterId, keeps_warps: bool) -> Result<Option<HashSet<u64>>> {
        let Some(objects) = self.results_if_readable(cluster).await? else { return Ok(None) };
        let lacks_warps = keeps_warps && numbered(&objects, Upload::Warps.as_str()).is_empty();
        Ok(Some(
            numbered(&objects, Upload::Output.as_str()).into_keys().filter(|part| *part > 0 || !lacks_warps).collect(),
        ))
    }

    /// The longest warp log that a shard handed in. After a failure, a shard that had nothing to do may lack the last warps.
    pub async fn warps(&self, cluster: ClusterId) -> Result<Option<Contents>> {
        let mut objects = match self.handed_in(cluster).await {
            // The log is of use without the status.
            Err(error) if error.kind == ErrorKind::Damaged => self.list_results(cluster).await?,
            handed_in => handed_in?.2,
        };
        let logs = numbered(&objects, Upload::Warps.as_str());
        objects.retain(|object| logs.values().any(|path| *path == object.location));
        let longest = objects.into_iter().max_by_key(|object| object.size);
        longest.map(|log| self.unless_damaged(vec![log.location])).transpose()
    }

    fn unless_damaged(&self, paths: Vec<Path>) -> Result<Contents> {
        paths.iter().try_for_each(|path| self.check_not_damaged(path)).map(|()| Contents::Objects(paths))
    }

    pub fn read_contents(&self, contents: Contents) -> ByteStream {
        let (objects, paths) = match contents {
            Contents::Inline(bytes) => return stream::iter([Ok(bytes)]).boxed(),
            Contents::Objects(paths) => (self.clone(), paths),
        };
        let bodies = stream::iter(paths).then(move |path| {
            let objects = objects.clone();
            async move { objects.read_checked(path).await.map_err(std::io::Error::from) }
        });
        bodies.try_flatten().boxed()
    }

    pub async fn put_ending(
        &self,
        status: &Cluster,
        batch_stamp: Option<u64>,
        record: &Record,
        files: &Files,
        term: u64,
    ) -> Result<()> {
        let _turn = self.ending_turns.acquire().await;
        let ending = ending::encode(&Stamped { status, batch_stamp }, record, files)?;
        self.carried.inc_by(ending.len() as u64);
        let path = sealed(status.id, ENDING, term);
        if self.is_temporary && files.inline.is_some() && self.unwritten.keep(&path, &ending) {
            return Ok(());
        }
        self.write_sealed_bytes(&path, ending).await
    }

    /// The last ending that a leader stored whole.
    pub async fn ending(&self, cluster: ClusterId) -> Result<Option<Ending>> {
        self.patient().last_ending(cluster).await
    }

    /// The same for an attempt at an episode. That can be run again, so one that stays unreadable is done without.
    pub async fn ending_of_attempt(&self, cluster: ClusterId) -> Result<Option<Ending>> {
        match self.ending(cluster).await {
            Err(_) if self.folder.is_none() && self.works().await => {
                tokio::time::sleep(ENDING_PATIENCE).await;
                self.last_ending(cluster).await
            }
            ending => ending,
        }
    }

    async fn last_ending(&self, cluster: ClusterId) -> Result<Option<Ending>> {
        let Some(objects) = self.results_if_readable(cluster).await? else { return Ok(None) };
        let Some((term, _)) = endings(&objects, STATUS).pop_last() else { return Ok(None) };
        let Some(path) = endings(&objects, RECORD).remove(&term) else { return Ok(None) };
        match self.read_whole(path, RECORD).await {
            Err(error) if error.kind == ErrorKind::Damaged => Ok(None),
            record => Ok(Some(Ending { term, record: record?.value })),
        }
    }

    /// The status that a verdict points to, with its size, unless that is over `most_bytes`.
    pub async fn status_in_term(
        &self,
        cluster: ClusterId,
        term: u64,
        most_bytes: usize,
    ) -> Result<Option<(Cluster, usize)>> {
        let path = sealed(cluster, ENDING, term);
        self.recent.forget(cluster);
        let status: Option<Read<Box<RawValue>>> = match found(self.read_ending(path.clone(), STATUS, most_bytes).await)?
        {
            Some(status) => status,
            None => {
                let earlier = numbered(&self.list_results(cluster).await?, STATUS).remove(&term);
                self.read_ending(earlier.ok_or_else(|| missing(&path))?, STATUS, most_bytes).await?
            }
        };
        let Some(Read { value: json, bytes, files, record }) = status else { return Ok(None) };
        let status = serde_json::from_str(json.get()).map_err(|error| unreadable(&path, error))?;
        if let Some(Ok(belonging)) = self.folder.is_none().then(|| serde_json::from_str(json.get())) {
            self.recent.keep(cluster, recent::Ending { term, belonging, record, inline: files.inline });
        }
        Ok(Some((status, bytes)))
    }

    pub async fn status(&self, cluster: ClusterId) -> Result<Cluster> {
        Ok(self.latest(cluster, &self.list_results(cluster).await?, STATUS).await?.value)
    }

    pub async fn belonging(&self, cluster: ClusterId) -> Result<Belonging> {
        if let Some(ending) = self.recent.get(cluster) {
            return Ok(ending.belonging);
        }
        let objects = self.list_results(cluster).await?;
        let is_ambiguous = endings(&objects, STATUS).len() > 1 && !self.named_endings.lock().contains_key(&cluster);
        Ok(Belonging { is_ambiguous, ..self.latest(cluster, &objects, STATUS).await?.value })
    }

    pub async fn record(&self, cluster: ClusterId) -> Result<Record> {
        if let Some(Ok(record)) =
            self.recent.get(cluster).and_then(|it| it.record).map(|it| serde_json::from_slice(&it))
        {
            return Ok(record);
        }
        Ok(self.latest(cluster, &self.list_results(cluster).await?, RECORD).await?.value)
    }

    /// Those of these clusters whose report, record or output is missing or damaged.
    pub async fn lacking_results(&self, clusters: Vec<ClusterId>) -> Result<Vec<ClusterId>> {
        clusters.iter().for_each(|cluster| self.recent.forget(*cluster));
        let lacks =
            async |objects: &Self, cluster| match tokio::try_join!(objects.record(cluster), objects.output(cluster)) {
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Ok(true),
                results => results.map(|_| false),
            };
        // What may come back is not lost, and is not waited for either.
        let look = async |cluster| {
            let is_lost = lacks(self, cluster).await? && lacks(&self.patient(), cluster).await == Ok(true);
            Ok(is_lost.then_some(cluster))
        };
        stream::iter(clusters).map(look).buffered(CLUSTERS_AT_ONCE).try_filter_map(future::ok).try_collect().await
    }

    /// Those of these clusters that lack an object which their ending names, as that of a failed one does.
    pub async fn lacking_named(&self, clusters: Vec<ClusterId>) -> Result<Vec<ClusterId>> {
        let look = async |cluster| {
            let objects = self.list_results(cluster).await?;
            let names = self.latest::<Cluster>(cluster, &objects, STATUS).await?.files.handed_in.unwrap_or_default();
            let is_upload =
                |name: &&String| [Upload::Output, Upload::Warps].iter().any(|it| name.starts_with(it.as_str()));
            let is_gone = |name: &String| objects.iter().all(|object| object.location.filename() != Some(name));
            Ok(names.iter().filter(is_upload).any(is_gone).then_some(cluster))
        };
        stream::iter(clusters).map(look).buffered(CLUSTERS_AT_ONCE).try_filter_map(future::ok).try_collect().await
    }

    /// Those of these clusters that warped and ended well, and have no warp log.
    pub async fn lacking_warps(&self, clusters: Vec<ClusterId>) -> Result<Vec<ClusterId>> {
        let look = async |cluster| {
            let objects = self.list_results(cluster).await?;
            let Read::<Cluster> { value: status, files, .. } = self.latest(cluster, &objects, STATUS).await?;
            // One that was cut short names what its hosts handed in.
            let is_due = status.state == ClusterState::Ended && status.warps > 0 && files.handed_in.is_none();
            Ok((is_due && numbered(&objects, Upload::Warps.as_str()).is_empty()).then_some(cluster))
        };
        stream::iter(clusters).map(look).buffered(CLUSTERS_AT_ONCE).try_filter_map(future::ok).try_collect().await
    }

    /// Takes all the endings that a store names, in place of any others.
    pub fn name_endings(&self, terms: HashMap<ClusterId, u64>) {
        *self.named_endings.lock() = terms;
        self.recent.clear();
    }

    pub fn name_ending(&self, cluster: ClusterId, term: u64) {
        self.named_endings.lock().insert(cluster, term);
    }

    pub fn forget_ending(&self, cluster: ClusterId) {
        self.named_endings.lock().remove(&cluster);
    }

    /// A leader ends a cluster only if no earlier one's ending was committed, so the latest is the one that counts.
    /// But a leader on an older copy of the store may have added one, so none counts after one that the store names.
    async fn latest<T: DeserializeOwned>(
        &self,
        cluster: ClusterId,
        objects: &[ObjectMeta],
        kind: &str,
    ) -> Result<Read<T>> {
        let named = self.named_endings.lock().get(&cluster).copied();
        let named = match named.or_else(|| self.recent.term(cluster)) {
            Some(term) => term,
            None => self.hidden_ending(objects).await?.unwrap_or(u64::MAX),
        };
        let last = |kind| endings(objects, kind).into_iter().rfind(|(term, _)| *term <= named);
        match (last(kind), last(STATUS)) {
            (Some((_, path)), _) => self.read_whole(path, kind).await,
            (None, Some((term, _))) => Err(missing(&sealed(cluster, kind, term))),
            (None, None) => Err(unknown_cluster(cluster)),
        }
    }

    /// The term of a client's cluster's verdict, if only failures follow it that got no further. A leader that had seen
    /// it would have adopted it. This stands in for the name that earlier releases did not store.
    async fn hidden_ending(&self, objects: &[ObjectMeta]) -> Result<Option<u64>> {
        let (statuses, records) = (endings(objects, STATUS), endings(objects, RECORD));
        if statuses.len() < 2 {
            return Ok(None);
        }
        let mut reached_ns = 0;
        for (term, path) in statuses.into_iter().rev() {
            let status: Cluster = match self.patient().read_whole(path, STATUS).await {
                Err(error) if error.kind == ErrorKind::Damaged => break,
                status => status?.value,
            };
            if status.state != ClusterState::Failed || status.batch.is_some() {
                let stands = status.batch.is_none() && status.clock_ns >= reached_ns && records.contains_key(&term);
                return Ok(stands.then_some(term));
            }
            reached_ns = reached_ns.max(status.clock_ns);
        }
        Ok(None)
    }

    async fn read_whole<T: DeserializeOwned>(&self, path: Path, kind: &str) -> Result<Read<T>> {
        Ok(self.read_ending(path, kind, usize::MAX).await?.expect("nothing is larger"))
    }

    /// The clusters whose results are all from between two dates.
    pub async fn results_from(&self, dates_s: &Range<u64>) -> Result<HashSet<ClusterId>> {
        Ok(self.names_from(RESULTS, dates_s).await?.filter_map(|id| id.parse().ok()).collect())
    }

    /// For a temporary farm, whose only client has all that it wants of a verdict. A base run's results stay, since
    /// they stand for each branch that it never reached.
    pub async fn forget_verdict(&self, cluster: ClusterId, is_of_branch: bool) -> Result<()> {
        if is_of_branch && self.status(cluster).await?.source.is_none() {
            return Ok(());
        }
        self.delete_results(&Lease::UNENDING, vec![cluster]).await
    }

    pub async fn delete_results(&self, lease: &Lease, clusters: Vec<ClusterId>) -> Result<()> {
        if clusters.is_empty() {
            return Ok(());
        }
        let delete = async |cluster| {
            let deleted = self.delete_folder(lease, &folder_of(cluster)).await;
            self.recent.forget(cluster);
            deleted
        };
        // One that cannot be deleted must not keep the rest.
        let deleted: Vec<_> = stream::iter(clusters).map(delete).buffer_unordered(CLUSTERS_AT_ONCE).collect().await;
        deleted.into_iter().collect::<Result<()>>()?;
        self.flush_deletions(RESULTS).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cluster_is_unknown_only_while_the_farms_folder_is_there() {
        let home = tempfile::tempdir().unwrap();
        let (folder, aside) = (home.path().join("objects"), home.path().join("aside"));
        let objects = Objects::in_folder(&folder, false).unwrap();
        std::fs::create_dir_all(folder.join(crate::STATE)).unwrap();
        objects.expect_folder(objects.folder_now().await);
        let refusal = async || objects.status(ClusterId(1)).await.unwrap_err().kind;
        let of_upload = async || objects.get(&"v1/files/none".into()).await.unwrap_err().kind;
        assert_eq!(refusal().await, ErrorKind::NotFound);
        assert_eq!(of_upload().await, ErrorKind::NotFound);
        std::fs::rename(&folder, aside).and_then(|()| std::fs::create_dir(&folder)).unwrap();
        assert_eq!(refusal().await, ErrorKind::Unavailable);
        assert_eq!(of_upload().await, ErrorKind::Unavailable);
    }
}
