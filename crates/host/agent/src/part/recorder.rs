//! Recording a run, and holding a replay to its recording.

use super::{
    Flow, PartRunner,
    world::{Ending, Power, World},
};
use crate::replay::{Replay, TRAPS_CPUID, VERSION, host_register_sets, seconds};
use lockstep_api::word;
use lockstep_device::{FromGuest, NEVER, Stream, ToGuest, layout::MAX_CHUNK_BYTES};
use lockstep_episode::Member;
use lockstep_record::{
    Difference, Outcome, Record,
    recording::{self, Barred, BaseEntry, MemberRecording, Piece, Verdict},
};
use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

/// The most that one part keeps of what its guests report for the recording.
const MAX_KEPT_BYTES: usize = 256 << 20;
/// What a trail's entry is, beside a packet, whose kind is its receiver's index.
const OUTPUT_KIND: u32 = 1 << 16;
const EXIT_KIND: u32 = 2 << 16;

#[derive(Clone)]
pub(super) struct Recorder {
    /// By slot.
    members: Vec<MemberRecording>,
    /// The episode's members before their files were fetched and their images laid in.
    pub submitted: Arc<[Member]>,
    base: BTreeSet<PathBuf>,
    /// The host's date, which is compared only with its own files' times.
    pub began: SystemTime,
    kept_bytes: usize,
    barred: Option<Barred>,
    following: Option<Arc<Replay>>,
    differed: bool,
}

impl Recorder {
    pub fn new(world: &mut World, submitted: Vec<Member>, following: Option<Arc<Replay>>) -> Self {
        let member = |index: u16| MemberRecording {
            index,
            cpu: world.plan.cpus[usize::from(index)],
            cpuid_trapped: *TRAPS_CPUID,
            register_sets: host_register_sets(),
            ..MemberRecording::default()
        };
        // Few programs use what they should not see, so a replay is still tried.
        let reason = "its host lacks `cpuid_fault`, so programs could use the CPU's own random numbers";
        let mut new = Self {
            members: world.members.iter().map(|it| member(it.record.index)).collect(),
            submitted: submitted.into(),
            base: BTreeSet::new(),
            began: SystemTime::now(),
            kept_bytes: 0,
            barred: (!*TRAPS_CPUID).then(|| Barred { from_ns: NEVER, reason: reason.to_owned() }),
            following: None,
            differed: false,
        };
        following.into_iter().for_each(|replay| new.follow(world, replay, 0));
        new
    }

    /// Whether all that it has recorded is how a replay's recording begins.
    pub fn leads_to(&self, replay: &Replay, now_ns: u64) -> bool {
        self.members.iter().all(|own| {
            let whole = replay.recording.member(own.index);
            let kills_ns = whole.memory_kills_ns.iter().filter(|at_ns| **at_ns <= now_ns);
            whole.measured.starts_with(&own.measured) && kills_ns.eq(&own.memory_kills_ns)
        })
    }

    /// Follows a replay that it [leads to](Self::leads_to), from now on.
    pub fn follow(&mut self, world: &mut World, replay: Arc<Replay>, now_ns: u64) {
        for (member, own) in world.members.iter_mut().zip(&mut self.members) {
            // The places that it follows become its own.
            own.register_sets = replay.recording.member(own.index).register_sets;
            if own.register_sets != host_register_sets() {
                member.inbox.push(now_ns, &ToGuest::RecordedOnOtherCpu);
            }
            // Even an empty log tells the kernel to measure nothing.
            let pieces = replay.recording.member(own.index).measured[own.measured.len()..].chunks(MAX_CHUNK_BYTES);
            pieces.chain([&[][..]]).for_each(|piece| member.inbox.push(now_ns, &ToGuest::Recorded(piece)));
        }
        self.following = Some(replay);
    }

    pub fn is_following(&self) -> bool {
        self.following.is_some()
    }

    /// Why a replay would not even be tried.
    pub fn why_not_replayable(&self) -> Option<&str> {
        self.barred.as_ref().filter(|barred| barred.from_ns < NEVER).map(|barred| barred.reason.as_str())
    }

    /// The run cannot be replayed past this cluster time.
    pub fn bar(&mut self, from_ns: u64, reason: String) {
        self.barred = self.barred.take().into_iter().chain([Barred { from_ns, reason }]).min();
    }

    fn has_room(&mut self, bytes: usize, now_ns: u64) -> bool {
        self.kept_bytes += bytes;
        if self.kept_bytes > MAX_KEPT_BYTES {
            self.bar(now_ns, "its recording grew too large".to_owned());
        }
        self.kept_bytes <= MAX_KEPT_BYTES
    }

    /// Where a replay needs its next stop: at a memory kill, where it stops following, or where it should end and then
    /// just past that.
    pub fn next_tick_ns(&self, now_ns: u64) -> u64 {
        let Some(Replay { recording, until_ns, .. }) = self.following.as_deref() else { return NEVER };
        let last_ns = until_ns.unwrap_or(recording.clock_ns().max(now_ns + 1));
        let kills_ns = (0..recording.member_count() as u16).flat_map(|index| &recording.member(index).memory_kills_ns);
        kills_ns.copied().filter(|kill_ns| *kill_ns > now_ns).fold(last_ns, u64::min)
    }

    pub fn fill_in(&self, record: &mut Record) {
        for (member, recorded) in record.members.iter_mut().zip(&self.members) {
            member.digest = Some(recorded.trail.digest());
        }
        record.not_replayable = self.barred.as_ref().map(|barred| barred.reason.clone());
        record.differed = self.differed;
    }

    /// A difference is never a verdict.
    fn differ(&mut self, how: String, culprit: Option<u16>) -> Ending {
        self.differed = true;
        let suspects = self.following.iter().flat_map(|replay| &replay.suspects);
        let hint: String = suspects.map(|suspect| format!("; {suspect}")).collect();
        Ending { culprit, ..Ending::failure(format_args!("the replay differs from its recording: {how}{hint}")) }
    }
}

impl PartRunner {
    /// Sees each message of a guest before the part acts on it.
    pub(super) fn record_message(&mut self, slot: usize, message: &FromGuest) -> Flow {
        let (at_ns, kind, bytes) = match *message {
            FromGuest::Packet { to, sent_ns, bytes, .. } => (sent_ns, to.into(), bytes),
            FromGuest::Output { stream, at_ns, bytes } => (at_ns, OUTPUT_KIND + stream as u32, bytes),
            FromGuest::Line { at_ns, bytes } => (at_ns, OUTPUT_KIND + Stream::Stderr as u32, bytes),
            FromGuest::Exited { code, at_ns } => (at_ns, EXIT_KIND, &code.to_le_bytes()[..]),
            FromGuest::Measured(bytes) => {
                if self.recorder.has_room(bytes.len(), 0) {
                    self.recorder.members[slot].measured.extend(bytes);
                }
                return Ok(());
            }
            FromGuest::NotReplayable { at_ns, why } => {
                self.recorder.bar(at_ns, format!("in {}, {why}", self.world.members[slot].record.name));
                return Ok(());
            }
            FromGuest::Astray { why } if self.recorder.is_following() => {
                let member = &self.world.members[slot];
                let how = format!("at {} in {}, {why}", seconds(member.activity.now_ns), member.record.name);
                return Err(self.recorder.differ(how, Some(member.record.index)));
            }
            FromGuest::BaseUsed { path } => {
                let path: PathBuf = Path::new("/").join(OsStr::from_bytes(path)).components().collect();
                if !self.recorder.base.contains(&path)
                    && self.recorder.has_room(size_of_val(&path) + path.capacity(), 0)
                {
                    self.host.0.base.prepare(&path);
                    self.recorder.base.insert(path);
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        let MemberRecording { index, trail, .. } = &mut self.recorder.members[slot];
        trail.add(at_ns, kind, bytes);
        let replay =
            self.recorder.following.as_ref().filter(|replay| replay.until_ns.is_none_or(|until| at_ns < until));
        let checked = replay.map_or(Ok(()), |replay| replay.recording.member(*index).trail.check_latest(trail));
        checked.map_err(|difference| self.member_differs(slot, difference))
    }

    /// Has a member that is over its cap lose a process. A replay loses only those that its recording lost.
    pub(super) fn note_out_of_memory(&mut self, slot: usize) {
        let last_ns = self.recorder.members[slot].memory_kills_ns.last();
        let is_pending = last_ns.is_some_and(|last_ns| *last_ns >= self.world.members[slot].activity.now_ns);
        if !is_pending && !self.recorder.is_following() {
            // It may have done some of what is due at this reading, and a replay could not tell how much.
            self.kill_for_memory(slot, self.barrier.now_ns() + 1);
        }
    }

    fn kill_for_memory(&mut self, slot: usize, at_ns: u64) {
        self.recorder.members[slot].memory_kills_ns.push(at_ns);
        self.world.members[slot].inbox.push(at_ns, &ToGuest::OutOfMemory);
    }

    fn member_differs(&mut self, slot: usize, Difference { from_ns, to_ns }: Difference) -> Ending {
        let (record, [from, to]) = (&self.world.members[slot].record, [from_ns, to_ns].map(seconds));
        let how = format!("what {} printed and sent was the same at {from}, and not at {to}", record.name);
        self.recorder.differ(how, Some(record.index))
    }

    /// Checks that a replay's members have done all that they did before this cluster time.
    fn check_none_missing(&mut self, now_ns: u64) -> Flow {
        let Some(replay) = &self.recorder.following else { return Ok(()) };
        let check = |(slot, own): (usize, &MemberRecording)| {
            Some((slot, replay.recording.member(own.index).trail.check_none_missing(&own.trail, now_ns).err()?))
        };
        let first = self.recorder.members.iter().enumerate().filter_map(check).min_by_key(|(_, found)| found.to_ns);
        first.map_or(Ok(()), |(slot, difference)| Err(self.member_differs(slot, difference)))
    }

    /// Comes first at each stop.
    pub(super) fn follow_to(&mut self, now_ns: u64) -> Flow {
        self.check_none_missing(now_ns)?;
        if self.recorder.following.as_ref().is_some_and(|replay| replay.until_ns.is_some_and(|until| until <= now_ns)) {
            self.stop_following();
        }
        let Some(replay) = self.recorder.following.clone() else { return Ok(()) };
        for slot in 0..self.recorder.members.len() {
            let own = &self.recorder.members[slot];
            if replay.recording.member(own.index).memory_kills_ns.get(own.memory_kills_ns.len()) == Some(&now_ns) {
                self.kill_for_memory(slot, now_ns);
            }
        }
        Ok(())
    }

    /// From this stop on, the run is a new one.
    pub(super) fn stop_following(&mut self) {
        if self.recorder.following.take().is_some() {
            let now_ns = self.barrier.now_ns();
            self.world.members.iter_mut().for_each(|member| member.inbox.push(now_ns, &ToGuest::MeasureAfresh));
        }
    }

    /// How a run ends at this stop, given how its world would end it.
    ///
    /// The recorded run may have waited for a caller or a branch, or been cut off, and its episode no longer says so.
    pub(super) fn ending_as_recorded(&mut self, own: Option<Ending>, now_ns: u64) -> Option<Ending> {
        let Some(replay) = self.recorder.following.clone() else { return own };
        let end_ns = replay.recording.clock_ns();
        let Verdict { outcome, reason, culprit } = replay.recording.verdict().filter(|_| now_ns >= end_ns)?.clone();
        let how = match own.as_ref().map(|own| own.outcome) {
            _ if now_ns > end_ns => "it did not end".to_owned(),
            None | Some(Outcome::Pass | Outcome::Incomplete) if outcome == Outcome::Incomplete => {
                return Some(Ending { outcome, reason, culprit });
            }
            Some(own) if own != outcome => format!("its outcome was {} and not {}", word(own), word(outcome)),
            _ => return own,
        };
        let culprit = own.and_then(|own| own.culprit).or(culprit);
        Some(self.recorder.differ(format!("at {}, {how}", seconds(end_ns)), culprit))
    }

    /// Takes the digest of the `results` that a member has left.
    pub(super) fn record_results(&mut self, slot: usize, digest: [u8; 16]) -> Flow {
        let record = &self.world.members[slot].record;
        self.recorder.members[slot].results = digest;
        let replay = self.recorder.following.as_ref().filter(|replay| replay.until_ns.is_none());
        if replay.is_some_and(|replay| replay.recording.member(record.index).results != digest) {
            return Err(self.recorder.differ(format!("{} left other results", record.name), Some(record.index)));
        }
        Ok(())
    }

    /// Comes last, once the members have had their last words.
    pub(super) fn finish_recording(&mut self, ending: &Ending) -> Flow {
        self.check_none_missing(NEVER)?;
        let Ending { outcome, reason, culprit } = ending.clone();
        Ok(self.save_recording(Some(Verdict { outcome, reason, culprit }))?)
    }

    /// Brings each thread to a recorded place. A kernel gives the log of a long burst only then. Call it at a stop.
    pub(super) fn settle_bursts(&mut self) -> Flow {
        for slot in 0..self.world.members.len() {
            if !matches!(self.world.members[slot].power, Power::Waiting { .. }) {
                self.still_turn(slot)?;
            }
        }
        Ok(())
    }

    /// Writes the recording of a paused cluster.
    pub(super) fn save_recording_so_far(&mut self) -> Flow {
        self.settle_bursts()?;
        Ok(self.save_recording(None)?)
    }

    /// Writes the recording so far to the part's folder. The cluster must be at a stop.
    fn save_recording(&mut self, verdict: Option<Verdict>) -> io::Result<()> {
        let (mut base, mut changed) = (Vec::new(), Vec::new());
        for path in &self.recorder.base {
            let Some(found) = self.host.0.base.find(path) else { continue };
            if (self.recorder.began..=SystemTime::now()).contains(&found.changed_at) {
                // Another name in a folder seldom changes a run, so a replay is still tried.
                let from_ns = if found.is_folder { NEVER } else { 0 };
                changed.push((from_ns, format!("{} changed on its host while it ran", path.display())));
            }
            base.push(BaseEntry { path: path.as_os_str().as_bytes().to_vec(), digest: found.digest });
        }
        changed.into_iter().for_each(|(from_ns, reason)| self.recorder.bar(from_ns, reason));

        let (plan, Recorder { members, barred, submitted, .. }) = (&self.world.plan, &self.recorder);
        let (parts, clock_ns) = (plan.hosts.len().max(1) as u16, self.barrier.now_ns());
        let piece = Piece { parts, clock_ns, verdict, barred: barred.clone(), members: members.clone(), base };
        piece.write(&self.folder.join(recording::FOLDER), plan.part, &VERSION)?;
        if plan.part == 0 {
            let episode = serde_json::to_vec_pretty(&self.world.as_it_ran(submitted))?;
            fs::write(self.folder.join(recording::EPISODE_FILE), episode)?;
        }
        Ok(())
    }
}
