//! The life of a shard on this host: prepared, launched or forked, ended, handed in and removed.

use super::{
    Node, State,
    awaited::Streams,
    cache::Entry,
    load::Meter,
    moving::Departure,
    shedding,
    stay::Stay,
    time_sharing::Turn,
    trunks::{Launch, Ties},
};
use crate::{CopySpec, Part, PartSpec, PeerHost, Replay, files, replay::Unfit};
use futures_util::future::{BoxFuture, Shared, join};
use lockstep_api::{
    Cause, ClusterId, Error, ErrorKind, KeepPasses, Outcome, Record, Result, Team,
    link::{Agent, Failed, Keeping, LEAST_DISK_BYTES, LaunchSpec, PartState, Prefix, ToController, Upload, part_of},
};
use lockstep_episode::{Branch, Episode, PrefixKey, Programs, Source, Warp};
use lockstep_record::Notice;
use std::{
    collections::HashMap,
    io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio_util::{bytes::Bytes, sync::DropGuard};

const DEADLINE_CHECK_GAP: Duration = Duration::from_secs(1);
/// The folders that a failure does without if the store has no room, in this order, each with its notice.
const SPARED_BY_FAILURES: [(&str, &str); 2] = [
    (lockstep_evidence::FOLDER, "the evidence of the failure is lacking: the farm had no room for it"),
    (crate::part::RESULTS_FOLDER, "the `results` of the failure are lacking: the farm had no room for them"),
];

/// What a shard has in common with its forks.
#[derive(Default)]
pub struct ForkLineage {
    pub part: u16,
    pub parts: usize,
    pub keeping: Keeping,
    /// A client started it, so it cannot run again.
    pub steered: bool,
    /// Set if only its verdict is awaited, and it would keep a core busy for as long as it runs.
    turn: Option<Turn>,
    /// Set for a base run that other episodes may share.
    pub prefix: Option<Prefix>,
    /// These five are as in [`LaunchSpec`].
    pub lost_attempts: Vec<ClusterId>,
    pub team: Team,
    pub head: Option<(PrefixKey, ClusterId)>,
    pub has_other_hosts: bool,
    pub search: Option<(String, u64)>,
    /// Those on this host.
    pub members: Vec<String>,
    /// Its [`LaunchSpec`], encoded, for a host that it may move to.
    pub spec: Bytes,
    _files: Vec<Arc<Entry>>,
}

pub struct Held {
    pub stay: Arc<Stay>,
    pub state: PartState,
    /// Each leader is told of it.
    pub failed: Option<Failed>,
    /// From its preparing until its launch.
    spec: Option<PartSpec>,
    pub ties: Ties,
    /// Its preparing and its launch, once they have been asked for.
    pub steps: [Option<Shared<BoxFuture<'static, Result<()>>>>; 2],
    /// From its launch on.
    pub part: Option<Part>,
    pub lineage: Arc<ForkLineage>,
    /// A fork made it.
    pub is_copy: bool,
    /// It was launched to pause and be forked. If it ends first, that is no pass.
    pub is_trunk: bool,
    /// How much of its output it hands in.
    pub kept: KeepPasses,
    pub since: Instant,
    /// Why it was ended to free memory.
    pub shed: Option<Cause>,
    /// Set if it may be paused to let another have its core.
    pub turn: Option<Turn>,
    pub brief_stop: super::shortage::BriefStop,
    pub meter: Meter,
    pub streams: Streams,
    /// Set while a move keeps it fenced.
    pub departure: Option<Departure>,
    pub standing: lockstep_api::moving::Standing,
    _ends_stay: DropGuard,
}

impl Held {
    pub(super) fn new(stay: Arc<Stay>, lineage: Arc<ForkLineage>) -> Self {
        let (spec, ties, steps, part, meter, streams, departure, standing) = Default::default();
        let (state, since) = (PartState::Preparing, Instant::now());
        Self {
            state,
            failed: None,
            spec,
            ties,
            steps,
            part,
            lineage,
            is_copy: false,
            is_trunk: false,
            kept: KeepPasses::All,
            since,
            shed: None,
            turn: None,
            brief_stop: Default::default(),
            meter,
            streams,
            departure,
            standing,
            _ends_stay: stay.over.clone().drop_guard(),
            stay,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, PartState::Running | PartState::Paused)
    }
}

pub fn ended() -> Error {
    crate::Error::Ended.into()
}

pub(super) fn peer(Agent { name, incarnation, address, .. }: Agent) -> PeerHost {
    PeerHost { name, incarnation, address }
}

/// Points a source at its fetched copy, and gives that.
fn localize(fetched: &HashMap<String, Arc<Entry>>, source: &mut Source) -> Option<Arc<Entry>> {
    let Source::Stored(digest) = source else { return None };
    fetched.get(digest).cloned().inspect(|entry| *source = Source::Local(entry.content()))
}

impl State {
    pub(super) fn report(&mut self, cluster: ClusterId, state: PartState) {
        if let Some(held) = self.parts.get_mut(&cluster) {
            held.state = state.clone();
        }
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send(ToController::Changed { cluster, state });
        }
    }

    /// If this host is lost from now on, or anything else befalls the shard, its episode still fails.
    fn report_any_failure(&mut self, id: ClusterId) {
        let Some(held) = self.parts.get_mut(&id).filter(|held| held.failed.is_none()) else { return };
        let failed = held.part.as_ref().and_then(Part::failed);
        held.failed = failed.map(|failed| Failed { search: held.lineage.search.clone(), ..failed.clone() });
        if let Some((outbox, failed)) = self.outbox.as_ref().zip(held.failed.clone()) {
            let _ = outbox.send(ToController::Failed(id, Box::new(failed)));
        }
    }

    pub(super) fn remove(&mut self, id: ClusterId) -> impl Future<Output = ()> + use<> {
        let launched = self.parts.remove(&id).and_then(|held| Some((held.part?, held.lineage, held.stay)));
        async move {
            if let Some((part, _files, stay)) = launched {
                end_stay(part, stay).await;
            }
        }
    }

    pub(super) fn preparing(&mut self, id: ClusterId) -> Result<&mut Held> {
        self.parts.get_mut(&id).filter(|held| held.state == PartState::Preparing).ok_or_else(ended)
    }

    /// The same after a wait, in which a later stay may have begun.
    pub(super) fn still_preparing(&mut self, stay: &Stay) -> Result<&mut Held> {
        if stay.over.is_cancelled() { Err(ended()) } else { self.preparing(stay.id) }
    }
}

/// Any host that runs an agent has room for fewer, and reading its limits would slow short episodes.
const FEWEST_CHECKED_MEMBERS: usize = 32;

impl Node {
    /// The shard counts as held at once, so that whatever the controller says next finds it.
    pub(super) fn prepare<S: Future<Output = Result<LaunchSpec>>>(
        self: &Arc<Self>,
        id: ClusterId,
        spec: S,
    ) -> impl Future<Output = Result<()>> + use<S> {
        let (node, stay) = (self.clone(), self.stays.begin(id));
        self.state.lock().parts.insert(id, Held::new(stay.clone(), Arc::default()));
        async move {
            let spec = spec.await?;
            let encoded = lockstep_api::link::encode(&spec);
            let LaunchSpec {
                mut episode,
                agents,
                part,
                epoch_ns,
                until_ns,
                keeping,
                steered,
                prefix,
                own_seed,
                head,
                lost_attempts,
                team,
                has_other_hosts,
                search,
            } = spec;
            let placement: Vec<_> =
                (0..episode.members.len()).map(|member| part_of(member, agents.len()) as u16).collect();
            let here: Vec<_> = (0..placement.len()).filter(|member| placement[*member] == part).collect();
            let on_this_host = |error: Error| error.kind.because(format!("on host {}, {error}", node.agent.name));
            if here.len() >= FEWEST_CHECKED_MEMBERS {
                super::load::check_size(here.len() as u64)
                    .map_err(|why| on_this_host(ErrorKind::BadInput.because(why)))?;
            }
            let submitted = episode.members.clone();
            crate::hooks::miscompute(&mut episode.members);
            let replay = node.fetch_recording(&mut episode, &here, until_ns).await.map_err(on_this_host)?;
            let files = node.fetch_files(&mut episode, &here).await.map_err(on_this_host)?;
            node.free_descriptors(1, here.len()).await;
            let members = here.iter().map(|member| episode.members[*member].name.clone()).collect();
            let parts = agents.len();
            let takes_turns = !steered
                && parts == 1
                && keeping != Keeping::Failures
                && episode.warp != Warp::Off
                && episode.claimed_cores() == 1;
            let turn = takes_turns.then(|| Turn::new(episode.limit_ns));
            let (cluster, hosts, folder) =
                (id.to_string(), agents.into_iter().map(peer).collect(), stay.folder.clone());
            let mut state = node.state.lock();
            let held = state.still_preparing(&stay)?;
            // The controller alone pauses and resumes a base run.
            held.is_trunk = until_ns.is_some();
            held.turn = turn.filter(|_| until_ns.is_none());
            held.spec = Some(PartSpec {
                cluster,
                episode,
                submitted,
                replay,
                hosts,
                part,
                placement,
                epoch_ns,
                until_ns,
                steered,
                own_seed,
                folder,
            });
            held.lineage = Arc::new(ForkLineage {
                part,
                parts,
                keeping,
                steered,
                turn,
                prefix,
                members,
                head,
                lost_attempts,
                team,
                has_other_hosts,
                search,
                spec: encoded,
                _files: files,
            });
            Ok(())
        }
    }

    /// Makes these members' sources local, and checks that their programs are here.
    pub(super) async fn fetch_files(&self, episode: &mut Episode, members: &[usize]) -> Result<Vec<Arc<Entry>>> {
        let here = members.iter().flat_map(|index| episode.members[*index].machines());
        let sources = here.flat_map(|member| member.files.iter().map(|file| &file.source).chain(&member.image));
        let fetched = self.cache.get_all(&self.client, sources.cloned().collect()).await?;
        for (index, steps) in episode.machine_places().into_iter().filter(|(index, _)| members.contains(index)) {
            let member = episode.members[index].machine_mut(steps);
            for file in &mut member.files {
                localize(&fetched, &mut file.source);
            }
            let Some(image) = &mut member.image else {
                if let Some(name) = &member.image_name {
                    let why = format!("the image `{name}` of {} is only named; upload it as its `image`", member.name);
                    return Err(ErrorKind::BadInput.because(why));
                }
                let missing = |invalid| ErrorKind::BadInput.because(invalid);
                Programs::OnThisMachine.check(member, None).map_err(missing)?;
                continue;
            };
            let entry = localize(&fetched, image);
            let images = entry.as_ref().map_or_else(|| self.cache.local_images(), |entry| entry.images());
            let mut resolved = member.clone();
            let unpacked = tokio::task::spawn_blocking(move || {
                lockstep_oci::prepare_within(&mut resolved, &images, &crate::room::spare_in(&images))?;
                entry.inspect(|entry| entry.count_images());
                Ok::<_, io::Error>(resolved)
            });
            *member = unpacked.await?.map_err(|error| match error.kind() {
                io::ErrorKind::InvalidData => ErrorKind::BadInput.because(error),
                _ => ErrorKind::from(&error).because(error),
            })?;
        }
        Ok(fetched.into_values().collect())
    }

    /// Reads what a replay follows, and checks that this host can give these members what they had then.
    async fn fetch_recording(
        &self,
        episode: &mut Episode,
        members: &[usize],
        pause_ns: Option<u64>,
    ) -> Result<Option<Arc<Replay>>> {
        let Some(follow) = &mut episode.follow else { return Ok(None) };
        // Real time cannot be repeated: if its limit cut the run off, the recording says where.
        episode.real_limit_ns.take_if(|_| follow.until_ns.is_none());
        let fetched = self.cache.get_all(&self.client, [follow.recording.clone()].into()).await?;
        localize(&fetched, &mut follow.recording);
        let (folder, episode, host) = (files::local(&follow.recording)?.to_owned(), episode.clone(), self.host.clone());
        let members: Vec<_> = members.iter().map(|member| *member as u16).collect();
        let prepare = move || Replay::prepare(&folder, &episode, &members, pause_ns, &host.0.digests.view()?);
        let replay = tokio::task::spawn_blocking(prepare).await?.map_err(|unfit| match unfit {
            Unfit::Refused(why) => ErrorKind::BadInput.because(why),
            Unfit::Unknown(error) => error.into(),
        })?;
        Ok(Some(Arc::new(replay)))
    }

    pub(super) fn take_spec(&self, id: ClusterId) -> Result<(Arc<Stay>, PartSpec)> {
        let state = &mut *self.state.lock();
        let held = state.preparing(id)?;
        Ok((held.stay.clone(), held.spec.take().ok_or_else(ended)?))
    }

    pub(super) async fn launch(self: &Arc<Self>, id: ClusterId) -> Result<()> {
        let lineage = self.state.lock().preparing(id)?.lineage.clone();
        let (stay, spec) = self.take_spec(id)?;
        let launch = Launch::new(self, id, lineage, spec).await;
        let state = &mut *self.state.lock();
        let Ok(held) = state.still_preparing(&stay) else {
            drop(launch.copy.map(|copy| tokio::spawn(end_stay(copy, stay))));
            return Err(ended());
        };
        let (part, ties) = launch.go(&mut held.turn)?;
        (held.is_copy, held.ties) = (ties.is_copy, ties);
        self.adopt(state, id, part);
        Ok(())
    }

    pub(super) async fn fork(
        self: &Arc<Self>,
        source: ClusterId,
        lease: u64,
        copies: Vec<(ClusterId, Option<Branch>)>,
        lease_ms: u64,
    ) -> Result<()> {
        let (part, lineage) = self.part(source)?;
        self.free_descriptors(copies.len(), lineage.members.len()).await;
        let stays: Vec<_> = copies.iter().map(|(id, _)| self.stays.begin(*id)).collect();
        let spec = |((id, branch), stay): ((ClusterId, _), &Arc<Stay>)| CopySpec {
            cluster: id.to_string(),
            branch,
            continuation: None,
            folder: stay.folder.clone(),
        };
        let specs: Vec<_> = copies.into_iter().zip(&stays).map(spec).collect();
        let parts = loop {
            match part.fork(lease, specs.clone(), lease_ms).await {
                Ok(parts) => break parts,
                Err(crate::Error::NoRoom { .. }) if self.make_room().await || self.shed_for_fork(source).await => {}
                Err(error) => {
                    return Err(match error {
                        // A batch takes a conflict to mean that the source has ended, and would try again for ever.
                        crate::Error::Refused(why) if !lineage.steered => {
                            ErrorKind::Damaged.because(format!("its trunk cannot be forked: {why}"))
                        }
                        error => error.into(),
                    });
                }
            }
        };
        let mut state = self.state.lock();
        for (stay, part) in stays.into_iter().zip(parts) {
            let (id, turn) = (stay.id, lineage.turn);
            state.parts.insert(id, Held { is_copy: true, turn, ..Held::new(stay, lineage.clone()) });
            self.adopt(&mut state, id, part);
        }
        drop(state);
        if lineage.steered {
            // A drain may come at once, and goes by their sizes.
            self.report_load();
        }
        Ok(())
    }

    pub(super) fn part(&self, id: ClusterId) -> Result<(Part, Arc<ForkLineage>)> {
        let state = self.state.lock();
        state.parts.get(&id).and_then(|held| Some((held.part.clone()?, held.lineage.clone()))).ok_or_else(ended)
    }

    /// It keeps the shard's files, even if the shard is removed.
    pub(super) fn stay(&self, id: ClusterId) -> Result<Arc<Stay>> {
        self.state.lock().parts.get(&id).map(|held| held.stay.clone()).ok_or_else(ended)
    }

    pub(super) fn adopt(self: &Arc<Self>, state: &mut State, id: ClusterId, part: Part) {
        let Some(held) = state.parts.get_mut(&id) else { return };
        if held.lineage.keeping == Keeping::Failures {
            part.forgo_evidence();
        }
        let states = part.state();
        let now = if *states.borrow() == crate::State::Running { PartState::Running } else { PartState::Paused };
        let checkpoints = self.clone().keep_taking_checkpoints(id, states.clone());
        let following = join(self.clone().follow(id, states, held.lineage.clone()), checkpoints);
        tokio::spawn(held.stay.over.clone().run_until_cancelled_owned(following));
        (held.meter, held.part) = (Meter::start(part.gauges()), Some(part));
        state.report(id, now);
        self.started.notify_one();
    }

    /// Reports a shard's states. It counts as ended only once its output is in the object store, or comes with the record.
    async fn follow(
        self: Arc<Self>,
        id: ClusterId,
        mut states: tokio::sync::watch::Receiver<crate::State>,
        lineage: Arc<ForkLineage>,
    ) {
        let mut overdue = None;
        let mut record = loop {
            let now = match &*states.borrow_and_update() {
                crate::State::Running => PartState::Running,
                crate::State::Paused { .. } => PartState::Paused,
                crate::State::Ended(record) => break record.clone(),
            };
            if self.state.lock().parts.get(&id).is_some_and(|held| held.state != now) {
                if now == PartState::Paused {
                    // Its copies are admitted on its size.
                    self.report_load();
                }
                self.state.lock().report(id, now);
            }
            self.state.lock().report_any_failure(id);
            let Ok(changed) = tokio::time::timeout(DEADLINE_CHECK_GAP, states.changed()).await else {
                overdue = overdue.or_else(|| self.part(id).ok()?.0.stop_if_overdue());
                continue;
            };
            if changed.is_err() {
                let reason = format!("its thread on host {} ended without a word", self.agent.name);
                break Box::new(Record::failed(Cause::Broken, reason));
            }
        };
        self.state.lock().report_any_failure(id);
        if record.outcome.is_some_and(Outcome::is_clean) {
            let state = &mut *self.state.lock();
            state.passed_ns = state.passed_ns.max(record.clock_ns);
        }
        let has_failed = record.outcome == Some(Outcome::ClusterFailed);
        if let Some((cause, reason)) = overdue.filter(|_| has_failed) {
            record.force(cause, reason);
        }
        if record.cause == Some(Cause::Shortage) && self.disk.free_bytes() < LEAST_DISK_BYTES {
            record.cause = Some(self.blame_full_disk(id).await);
        }
        let shed = self.state.lock().parts.get(&id).and_then(|held| held.shed);
        match shed {
            Some(cause) if has_failed => {
                record.end(cause, format_args!("host {} {}", self.agent.name, shedding::why(cause)))
            }
            None if has_failed => {
                self.distrust(id, lineage.prefix.as_ref(), record.cause == Some(Cause::Aborted)).await
            }
            _ => {}
        }
        if lineage.keeping.withholds(lineage.parts, &record) {
            return self.state.lock().report(id, PartState::Ended(record, None));
        }
        if let Some(held) = self.state.lock().parts.get_mut(&id).filter(|held| !held.is_trunk) {
            held.kept = lineage.keeping.of_output(lineage.parts, &record);
            if !held.kept.is_all() {
                record.not_replayable.get_or_insert_with(|| "its batch keeps no recordings of passes".to_owned());
            }
        }
        // Any other's output must outlast its host, or its record may wait long for its peers'.
        if !lineage.steered
            && lineage.parts == 1
            && !lineage.keeping.has_warps()
            && record.outcome != Some(Outcome::ClusterFailed)
            && let Some((output, _room)) = self.inline_output(id).await
        {
            self.state.lock().report(id, PartState::Ended(record, Some(output)));
            // Until the shard is removed.
            return std::future::pending().await;
        }
        self.state.lock().report(id, PartState::Uploading);
        // Shards' warp logs are the same, but after a failure there is no knowing which shard is left.
        let keep_warps = lineage.keeping.has_warps() && (lineage.part == 0 || has_failed);
        for kind in [Upload::Output].into_iter().chain(keep_warps.then_some(Upload::Warps)) {
            let mut handed_in = self.hand_in(id, lineage.part, kind).await;
            let lacks_room = |error: &Error| matches!(error.kind, ErrorKind::DiskFull | ErrorKind::StoreFull);
            let may_do_without = kind == Upload::Output && record.outcome.is_some_and(Outcome::is_failure);
            for (folder, text) in SPARED_BY_FAILURES.into_iter().filter(|_| may_do_without) {
                if handed_in.as_ref().is_err_and(lacks_room) && self.drop_folder(id, folder).await {
                    let notice = Notice { at_ns: record.clock_ns, text: text.to_owned() };
                    record.members.iter_mut().take(1).for_each(|member| member.notices.push(notice.clone()));
                    handed_in = self.hand_in(id, lineage.part, kind).await;
                }
            }
            let Err(error) = handed_in else { continue };
            let lost = format!("host {} could not hand in the {}: {error}", self.agent.name, kind.as_str());
            tracing::warn!(cluster = %id, "{lost}");
            // The leader may have a reason of its own for the report.
            if let Some(member) = record.members.first_mut().filter(|_| lineage.steered) {
                member.notices.push(Notice { at_ns: record.clock_ns, text: lost.clone() });
            }
            match &mut record.reason {
                Some(reason) if has_failed => *reason += &format!("; {lost}"),
                _ if error.kind == ErrorKind::DiskFull && !self.disk.has_objects() => record.end(Cause::DiskFull, lost),
                _ if lacks_room(&error) && self.disk.has_objects() => record.end(self.blame_full_disk(id).await, lost),
                _ => record.end(Cause::HostFault, lost),
            }
        }
        // The next attempt need not wait for this one's removal.
        if record.cause == Some(Cause::DiskFull)
            && let Ok(stay) = self.stay(id)
        {
            remove_folder(&stay.folder).await;
        }
        if record.outcome == Some(Outcome::ClusterFailed) {
            self.report_trouble();
        }
        self.state.lock().report(id, PartState::Ended(record, None));
    }

    /// Says whether the shard had it.
    async fn drop_folder(&self, id: ClusterId, name: &str) -> bool {
        let Ok(stay) = self.stay(id) else { return false };
        tokio::fs::remove_dir_all(stay.folder.join(name)).await.is_ok()
    }

    async fn blame_full_disk(&self, id: ClusterId) -> Cause {
        if self.has_had_whole_disk(id).await { Cause::DiskFull } else { Cause::HostFault }
    }

    pub(super) async fn hand_in_on_request(&self, id: ClusterId) -> Result<()> {
        let (_, lineage) = self.part(id)?;
        // The controller goes by the output, so that comes last.
        if lineage.keeping.has_warps() && lineage.part == 0 {
            self.hand_in(id, lineage.part, Upload::Warps).await?;
        }
        self.hand_in(id, lineage.part, Upload::Output).await
    }

    pub(super) fn abort(&self, id: ClusterId) {
        let mut state = self.state.lock();
        match state.parts.get(&id).and_then(|held| held.part.clone()) {
            Some(part) => drop(tokio::spawn(async move { part.remove().await })),
            None => {
                let record = Record::failed(Cause::Aborted, "it was given up before it started");
                state.report(id, PartState::Ended(Box::new(record), None));
            }
        }
    }

    /// Forgets a shard at once. The future ends its guests, and deletes its folder unless somebody is reading that.
    pub(super) fn remove(&self, id: ClusterId) -> impl Future<Output = ()> + use<> {
        self.state.lock().remove(id)
    }
}

pub(super) async fn end_stay(part: Part, stay: Arc<Stay>) {
    part.remove().await;
    if let Some(unread) = Arc::into_inner(stay) {
        remove_folder(&unread.folder).await;
    }
}

pub(super) async fn remove_part(part: Part, folder: impl AsRef<Path>) {
    part.remove().await;
    remove_folder(folder).await;
}

/// Says whether it has gone.
pub(super) async fn remove_folder(folder: impl AsRef<Path>) -> bool {
    let error = tokio::fs::remove_dir_all(&folder).await.err().filter(|error| error.kind() != io::ErrorKind::NotFound);
    let warn = |error: &io::Error| tracing::warn!(folder = %folder.as_ref().display(), %error, "cannot delete a shard's folder");
    error.inspect(warn).is_none()
}
