//! Recording a run, and holding a replay to its recording.

use super::host_files::{HostFiles, SeenFiles, absolute};
use crate::{
    base::BaseView,
    part::Flow,
    replay::{Replay, TRAPS_CPUID, VERSION, host_register_sets, seconds},
    stand_ins,
};
use lockstep_api::word;
use lockstep_device::{FromGuest, NEVER, Stream, ToGuest, layout::MAX_CHUNK_BYTES};
use lockstep_episode::Member;
use lockstep_record::{
    Cause, Difference, Outcome, Record,
    recording::{self, Barred, MemberRecording, Piece, Verdict},
};
use lockstep_world::{
    Ending, World,
    footprint::{members_bytes, share_of},
};
use memchr::memmem;
use serde::{Deserialize, Serialize};
use std::{io, path::Path, sync::Arc};

/// The most that one shard keeps of what its guests report for the recording.
const MAX_KEPT_BYTES: usize = 256 << 20;
/// What a path takes of that, beside its own bytes.
const PATH_BYTES: usize = 128;
/// What a trail's entry is, beside a packet, whose kind is its receiver's index.
const OUTPUT_KIND: u32 = 1 << 16;
const EXIT_KIND: u32 = 2 << 16;
const ASSERTIONS_KIND: u32 = 3 << 16;

/// In a member's log of measurements, it parts one machine's from the next one's.
const NEXT_MACHINE: &[u8] = b"\xff the next machine's measurements \xff";

/// What one of a member's kernels is to follow, of a log that it has come this far in.
fn give_log(member: &mut lockstep_world::Member, log: &[u8], from: usize, now_ns: u64) {
    let rest = log.get(from..).unwrap_or_default();
    let pieces = rest[..memmem::find(rest, NEXT_MACHINE).unwrap_or(rest.len())].chunks(MAX_CHUNK_BYTES);
    // Even an empty log tells the kernel to measure nothing.
    pieces.chain([&[][..]]).for_each(|piece| member.inbox.push(now_ns, &ToGuest::Recorded(piece)));
}

pub struct Recorder {
    /// By slot.
    members: Vec<MemberRecording>,
    /// The episode's members before their files were fetched and their images laid in.
    pub submitted: Arc<[Member]>,
    submitted_bytes: usize,
    files: HostFiles,
    kept_bytes: usize,
    barred: Option<Barred>,
    following: Option<Arc<Replay>>,
    differed: bool,
    checkpointed_runs: Vec<u64>,
}

/// What a copy's recorder starts from.
#[derive(Serialize, Deserialize)]
pub(super) struct Recorded {
    pub members: Vec<MemberRecording>,
    pub submitted: Arc<[Member]>,
    submitted_bytes: usize,
    pub files: SeenFiles,
    kept_bytes: usize,
    pub barred: Option<Barred>,
    pub was_following: bool,
    differed: bool,
    checkpointed_runs: Vec<u64>,
}

impl Recorded {
    pub fn new(world: &World, submitted: Vec<Member>) -> Self {
        let member = |index: u16| MemberRecording {
            index,
            cpu: world.plan.cpus[usize::from(index)],
            cpuid_trapped: *TRAPS_CPUID,
            register_sets: host_register_sets(),
            ..MemberRecording::default()
        };
        // Few programs use what they should not see, so a replay is still tried.
        let reason = "its host lacks `cpuid_fault`, so programs could use the CPU's own random numbers";
        Self {
            members: world.members.iter().map(|it| member(it.record.index)).collect(),
            submitted_bytes: members_bytes(&submitted),
            submitted: submitted.into(),
            files: SeenFiles::none(),
            kept_bytes: 0,
            barred: (!*TRAPS_CPUID).then(|| Barred { from_ns: NEVER, reason: reason.to_owned() }),
            was_following: false,
            differed: false,
            checkpointed_runs: Vec::new(),
        }
    }

    pub fn fits(&self, world: &World) -> bool {
        world.members.iter().map(|member| member.record.index).eq(self.members.iter().map(|own| own.index))
            && self
                .members
                .iter()
                .all(|own| own.trail.is_possible() && own.cpu == world.plan.cpus[usize::from(own.index)])
            && *self.submitted == world.plan.episode.members
            && lockstep_record::are_countable(&[self.submitted_bytes as u64, self.kept_bytes as u64])
    }

    /// Whether all that it has recorded is how a replay's recording begins.
    pub fn leads_to(&self, replay: &Replay) -> bool {
        replay.own_stand_ins.is_empty()
            && self.members.iter().all(|own| replay.recording.member(own.index).measured.starts_with(&own.measured))
    }

    /// Why a replay would not even be tried.
    pub fn why_not_replayable(&self) -> Option<&str> {
        self.barred.as_ref().filter(|barred| barred.from_ns < NEVER).map(|barred| barred.reason.as_str())
    }
}

impl Recorder {
    /// It follows no replay. `base` must show the files that were seen.
    pub(super) fn new(base: BaseView, recorded: Recorded, world: &mut World, now_ns: u64) -> Self {
        let Recorded {
            members,
            submitted,
            submitted_bytes,
            files,
            kept_bytes,
            barred,
            was_following,
            differed,
            checkpointed_runs,
        } = recorded;
        let files = HostFiles::new(base, files);
        let mut new = Self {
            members,
            submitted,
            submitted_bytes,
            files,
            kept_bytes,
            barred,
            following: None,
            differed,
            checkpointed_runs,
        };
        if was_following {
            new.measure_afresh(world, now_ns);
        }
        new
    }

    pub(super) fn recorded(&self) -> Recorded {
        let Self {
            members,
            submitted,
            submitted_bytes,
            files,
            kept_bytes,
            barred,
            following,
            differed,
            checkpointed_runs,
        } = self;
        Recorded {
            members: members.clone(),
            submitted: submitted.clone(),
            submitted_bytes: *submitted_bytes,
            files: files.seen(),
            kept_bytes: *kept_bytes,
            barred: barred.clone(),
            was_following: following.is_some(),
            differed: *differed,
            checkpointed_runs: checkpointed_runs.clone(),
        }
    }

    /// The host's files, as its guests see them.
    pub fn base(&self) -> BaseView {
        self.files.base.clone()
    }

    pub fn lookups(&self) -> lockstep_record::Lookups {
        self.files.lookups()
    }

    /// What each copy of it takes of the agent's memory.
    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes.min(MAX_KEPT_BYTES)
    }

    /// The same, with its part of what a fork's copies share.
    pub fn held_bytes(&self) -> usize {
        let followed = |replay: &Arc<Replay>| {
            let members = (0..replay.recording.member_count() as u16).map(|index| replay.recording.member(index));
            share_of(replay, members.map(|member| member.measured.len() + member.trail.held_bytes()).sum())
        };
        self.kept_bytes()
            + self.members.iter().map(|own| own.trail.held_bytes()).sum::<usize>()
            + share_of(&self.submitted, self.submitted_bytes)
            + self.following.as_ref().map_or(0, followed)
    }

    /// Goes on as the run of an episode with these members.
    pub fn begin_continuation(&mut self, submitted: &[Member]) {
        (self.submitted, self.submitted_bytes) = (submitted.into(), members_bytes(submitted));
        self.files.begin_continuation();
    }

    /// Follows a replay that it [leads to](Recorded::leads_to), from now on.
    pub fn follow(&mut self, world: &mut World, replay: Arc<Replay>, now_ns: u64) {
        for (member, own) in world.members.iter_mut().zip(&mut self.members) {
            // The places that it follows become its own.
            own.register_sets = replay.recording.member(own.index).register_sets;
            if own.register_sets != host_register_sets() {
                member.inbox.push(now_ns, &ToGuest::RecordedOnOtherCpu);
            }
            let all = replay.own_stand_ins.get(&own.index).unwrap_or(&replay.stand_ins).iter();
            let new = all.filter(|(path, _)| !self.files.stand_ins.contains_key(*path));
            new.flat_map(|(path, it)| stand_ins::messages(path, it)).for_each(|it| member.inbox.push(now_ns, &it));
            give_log(member, &replay.recording.member(own.index).measured, own.measured.len(), now_ns);
        }
        if !replay.own_stand_ins.is_empty() {
            self.bar(0, "it put members on one host that had run on hosts with other files".to_owned());
        }
        self.files.stand_ins = replay.stand_ins.clone();
        self.following = Some(replay);
    }

    /// Tells the new kernel of a member whose step has ended what the last one knew.
    pub fn begin_machine(&mut self, world: &mut World, slot: usize, now_ns: u64) {
        let (steps, member, own) = (world.steps_done(slot), &mut world.members[slot], &mut self.members[slot]);
        own.measured.extend(NEXT_MACHINE);
        let own_stand_ins = self.following.as_ref().and_then(|replay| replay.own_stand_ins.get(&own.index));
        let all = own_stand_ins.unwrap_or(&self.files.stand_ins).iter();
        all.flat_map(|(path, it)| stand_ins::messages(path, it)).for_each(|it| member.inbox.push(now_ns, &it));
        let Some(recorded) = self.following.as_ref().map(|replay| replay.recording.member(own.index)) else { return };
        if recorded.register_sets != host_register_sets() {
            member.inbox.push(now_ns, &ToGuest::RecordedOnOtherCpu);
        }
        let from = memmem::find_iter(&recorded.measured, NEXT_MACHINE).nth(steps - 1);
        give_log(member, &recorded.measured, from.map_or(usize::MAX, |at| at + NEXT_MACHINE.len()), now_ns);
    }

    /// For a shard that has moved, whose guests have the recording already.
    pub fn go_on_following(&mut self, replay: Option<Arc<Replay>>) {
        self.following = replay;
    }

    pub fn note_checkpoint(&mut self, run: u64) {
        self.checkpointed_runs.push(run);
        self.checkpointed_runs.dedup();
    }

    pub fn is_following(&self) -> bool {
        self.following.is_some()
    }

    /// Set if a replay may have left its run after this time, and not have been found out yet.
    pub fn checked_only_to_ns(&self) -> Option<u64> {
        let recording = &self.following.as_ref()?.recording;
        self.members.iter().filter_map(|own| recording.member(own.index).trail.checked_only_to_ns(&own.trail)).min()
    }

    /// The run cannot be replayed past this cluster time.
    pub fn bar(&mut self, from_ns: u64, reason: String) {
        self.add_bar(Some(Barred { from_ns, reason }));
    }

    fn add_bar(&mut self, barred: Option<Barred>) {
        self.barred = self.barred.take().into_iter().chain(barred).min();
    }

    pub fn has_room(&mut self, bytes: usize, now_ns: u64) -> bool {
        self.kept_bytes += bytes;
        if self.kept_bytes > MAX_KEPT_BYTES {
            self.bar(now_ns, "its recording grew too large".to_owned());
        }
        self.kept_bytes <= MAX_KEPT_BYTES
    }

    fn has_room_for(&mut self, path: &[u8], now_ns: u64) -> bool {
        self.files.has_seen(path) || self.has_room(PATH_BYTES + path.len(), now_ns)
    }

    /// Where a replay needs its next stop: where it stops following, or where it should end and then
    /// just past that.
    pub fn next_tick_ns(&self, now_ns: u64) -> u64 {
        let Some(Replay { recording, until_ns, .. }) = self.following.as_deref() else { return NEVER };
        until_ns.unwrap_or(recording.clock_ns().max(now_ns + 1))
    }

    pub fn ends_at_once(&self) -> bool {
        self.following.as_ref().is_some_and(|replay| replay.recording.clock_ns() == 0)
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
        let suspect = self.following.as_ref().and_then(|replay| replay.suspect);
        let hint = suspect.map(|suspect| format!("; {suspect}")).unwrap_or_default();
        Ending {
            culprit,
            ..Ending::failure(Cause::Differed, format_args!("the replay differs from its recording: {how}{hint}"))
        }
    }

    /// Sees each message of a guest before the shard acts on it. The turn that sent it began at `turn_ns`.
    pub fn record_message(&mut self, world: &World, slot: usize, turn_ns: u64, message: &FromGuest) -> Flow {
        let (at_ns, kind, bytes) = match *message {
            FromGuest::Packet { to, sent_ns, bytes, .. } => (sent_ns, to.into(), bytes),
            FromGuest::Output { stream, at_ns, bytes } => (at_ns, OUTPUT_KIND + stream as u32, bytes),
            FromGuest::Line { at_ns, bytes } => (at_ns, OUTPUT_KIND + Stream::Stderr as u32, bytes),
            FromGuest::Exited { code, at_ns, .. } => (at_ns, EXIT_KIND, &code.to_le_bytes()[..]),
            FromGuest::Assertions { at_ns, bytes, .. } => (at_ns, ASSERTIONS_KIND, bytes),
            FromGuest::Measured(bytes) => {
                if self.has_room(bytes.len(), turn_ns) {
                    self.members[slot].measured.extend(bytes);
                }
                return Ok(());
            }
            FromGuest::NotReplayable { at_ns, why } => {
                self.bar(at_ns, format!("in {}, {why}", world.members[slot].record.name));
                return Ok(());
            }
            FromGuest::Astray { why } if self.is_following() => {
                let member = &world.members[slot];
                let how = format!("at {} in {}, {why}", seconds(member.activity.now_ns), member.record.name);
                return Err(self.differ(how, Some(member.record.index)));
            }
            FromGuest::BaseOpened { path } if self.has_room_for(absolute(path), turn_ns) => {
                self.files.add_opening(absolute(path));
                return Ok(());
            }
            FromGuest::BaseUsed { path } if self.has_room_for(absolute(path), turn_ns) => {
                self.files.add_use(absolute(path));
                return Ok(());
            }
            FromGuest::BaseMissed { path } if self.has_room_for(absolute(path), turn_ns) => {
                self.files.add_miss(absolute(path));
                return Ok(());
            }
            FromGuest::BaseSeen { look, inode, path } if self.has_room_for(absolute(path), turn_ns) => {
                let barred = self.files.add_look(absolute(path), look, inode);
                self.add_bar(barred);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let MemberRecording { index, trail, .. } = &mut self.members[slot];
        trail.add(at_ns, kind, bytes);
        let replay = self.following.as_ref().filter(|replay| replay.until_ns.is_none_or(|until| at_ns < until));
        let checked = replay.map_or(Ok(()), |replay| replay.recording.member(*index).trail.check_latest(trail));
        checked.map_err(|difference| self.member_differs(world, slot, difference))
    }

    fn member_differs(&mut self, world: &World, slot: usize, Difference { from_ns, to_ns }: Difference) -> Ending {
        let (record, [from, to]) = (&world.members[slot].record, [from_ns, to_ns].map(seconds));
        let how = format!("what {} printed and sent was the same at {from}, and not at {to}", record.name);
        self.differ(how, Some(record.index))
    }

    /// Checks that a replay's members have done all that they did before this cluster time.
    fn check_none_missing(&mut self, world: &World, now_ns: u64) -> Flow {
        let Some(replay) = &self.following else { return Ok(()) };
        let check = |(slot, own): (usize, &MemberRecording)| {
            Some((slot, replay.recording.member(own.index).trail.check_none_missing(&own.trail, now_ns).err()?))
        };
        let first = self.members.iter().enumerate().filter_map(check).min_by_key(|(_, found)| found.to_ns);
        first.map_or(Ok(()), |(slot, difference)| Err(self.member_differs(world, slot, difference)))
    }

    /// Comes first at each stop.
    pub fn follow_to(&mut self, world: &mut World, now_ns: u64) -> Flow {
        self.check_none_missing(world, now_ns)?;
        if self.following.as_ref().is_some_and(|replay| replay.until_ns.is_some_and(|until| until <= now_ns)) {
            self.stop_following(world, now_ns);
        }
        Ok(())
    }

    /// From this stop on, the run is a new one.
    pub fn stop_following(&mut self, world: &mut World, now_ns: u64) {
        if self.following.take().is_some() {
            self.measure_afresh(world, now_ns);
        }
    }

    fn measure_afresh(&mut self, world: &mut World, now_ns: u64) {
        // Its later places will show this host's registers, and its earlier ones another's.
        let others = self.members.iter_mut().filter(|own| own.register_sets != host_register_sets());
        others.for_each(|own| own.register_sets = MemberRecording::MIXED_REGISTER_SETS);
        world.members.iter_mut().for_each(|member| member.inbox.push(now_ns, &ToGuest::MeasureAfresh));
    }

    /// How a run ends at this stop, given how its world would end it.
    ///
    /// The recorded run may have waited for a client or a branch, or been cut off, and its episode no longer says so.
    pub fn ending_as_recorded(&mut self, own: Option<Ending>, now_ns: u64) -> Option<Ending> {
        let Some(replay) = self.following.clone() else { return own };
        let end_ns = replay.recording.clock_ns();
        let Verdict { outcome, cause, reason, culprit } =
            replay.recording.verdict().filter(|_| now_ns >= end_ns)?.clone();
        // A client's kill is a planned one here, so nothing waits for its restart.
        let own = own.filter(|own| own.cause != Some(Cause::Killed) || cause == own.cause);
        let how = match own.as_ref().map(|own| own.outcome) {
            _ if now_ns > end_ns => "it did not end".to_owned(),
            None | Some(Outcome::Pass | Outcome::Untried | Outcome::Incomplete) if outcome == Outcome::Incomplete => {
                return Some(Ending { outcome, cause, reason, culprit });
            }
            Some(own) if own != outcome => format!("its outcome was {} and not {}", word(own), word(outcome)),
            _ => return own,
        };
        let culprit = own.and_then(|own| own.culprit).or(culprit);
        Some(self.differ(format!("at {}, {how}", seconds(end_ns)), culprit))
    }

    /// Takes the digest of the `results` that a member has left.
    pub fn record_results(&mut self, world: &World, slot: usize, digest: [u8; 16]) -> Flow {
        let record = &world.members[slot].record;
        self.members[slot].results = digest;
        let replay = self.following.as_ref().filter(|replay| replay.until_ns.is_none());
        if replay.is_some_and(|replay| replay.recording.member(record.index).results != digest) {
            return Err(self.differ(format!("{} left other results", record.name), Some(record.index)));
        }
        Ok(())
    }

    /// Comes last, once the members have had their last words.
    pub fn finish(&mut self, world: &World, folder: &Path, now_ns: u64, ending: &Ending) -> Flow {
        self.check_none_missing(world, NEVER)?;
        let Ending { outcome, cause, reason, culprit } = ending.clone();
        Ok(self.save(world, folder, now_ns, Some(Verdict { outcome, cause, reason, culprit }))?)
    }

    /// Writes the recording so far to the shard's folder. The cluster must be at a stop.
    pub fn save(&mut self, world: &World, folder: &Path, clock_ns: u64, verdict: Option<Verdict>) -> io::Result<()> {
        let (plan, members) = (&world.plan, std::mem::take(&mut self.members));
        let mut piece = Piece { parts: plan.hosts.len().max(1) as u16, clock_ns, verdict, members, ..Piece::default() };
        self.add_bar(self.files.fill_in(&mut piece));
        (piece.barred, piece.checkpointed_runs) = (self.barred.clone(), self.checkpointed_runs.clone());
        let written = piece.write(&folder.join(recording::FOLDER), plan.part, &VERSION);
        self.members = piece.members;
        written?;
        if plan.part == 0 {
            let episode = serde_json::to_vec_pretty(&world.as_it_ran(&self.submitted))?;
            recording::replace(&folder.join(recording::EPISODE_FILE), &episode)?;
        }
        Ok(())
    }
}
