//! What the agent knows of one of its members.

use crate::{
    MemberState, capture::Console, course::Ending, files::FileTree, guest::Guest, inbox::Inbox, schedule::Demand,
};
use lockstep_device::{Grant, NEVER, ToGuest, Yield};
use lockstep_record::MemberRecord;
use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::Arc,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Power {
    Waiting { start_ns: u64 },
    On,
    Off,
}

pub(super) struct Member {
    pub guest: Guest,
    pub console: Console,
    /// It is a fork's copy, and has not been told so yet. That waits for its first turn, whatever that is for.
    pub forked: bool,
    pub model: Model,
}

/// The part of a member that a fork copies as it is.
#[derive(Clone)]
pub(super) struct Model {
    pub record: MemberRecord,
    pub power: Power,
    pub frozen: bool,
    pub inbox: Inbox,
    /// When its last turn ended, if it was still computing then.
    pub busy_since_ns: Option<u64>,
    /// It has not been idle since it booted.
    pub booting: bool,
    /// Its earliest timer, and its latest within the slack of that one.
    pub deadlines_ns: [u64; 2],
    /// How long each flush takes.
    pub flush_ns: u64,
    /// Each slow flush's end and id, in order.
    pub flushes: VecDeque<(u64, u64)>,
    /// As last measured.
    pub memory_bytes: u64,
    /// Real time that it has run since then.
    pub unmeasured_ns: u64,
    /// Every measurement since then has found it far past its caps.
    pub overrun_since_real_ns: Option<u64>,
    /// Keeps its `files` on disk.
    pub _files: Option<Arc<FileTree>>,
}

impl Deref for Member {
    type Target = Model;

    fn deref(&self) -> &Model {
        &self.model
    }
}

impl DerefMut for Member {
    fn deref_mut(&mut self) -> &mut Model {
        &mut self.model
    }
}

impl Model {
    pub fn new(index: u16, member: &lockstep_episode::Member, files: Option<Arc<FileTree>>) -> Self {
        Self {
            record: MemberRecord { index, name: member.name.clone(), ..MemberRecord::default() },
            power: Power::Waiting { start_ns: member.start_ns },
            frozen: false,
            inbox: Inbox::default(),
            busy_since_ns: None,
            booting: false,
            deadlines_ns: [NEVER; 2],
            flush_ns: 0,
            flushes: VecDeque::new(),
            memory_bytes: 0,
            unmeasured_ns: 0,
            overrun_since_real_ns: None,
            _files: files,
        }
    }
}

impl Member {
    pub fn ended_turn(&mut self, grant: &Grant, end: &Yield) {
        self.guest.ended(grant, end);
        self.busy_since_ns = (!end.idle).then_some(end.now_ns);
        self.booting &= !end.idle;
        self.deadlines_ns = [end.deadline_ns, end.slack_deadline_ns];
    }

    pub fn state(&self) -> MemberState {
        match self.power {
            Power::Waiting { .. } => MemberState::Waiting,
            Power::On if self.frozen => MemberState::Frozen,
            Power::On => MemberState::Running,
            Power::Off => MemberState::Off,
        }
    }

    /// Whether it needs a turn for anything but a timer. A frozen member counts as idle, with no timers.
    pub fn has_work(&self) -> bool {
        !self.frozen && (self.busy_since_ns.is_some() || self.inbox.due_ns() != NEVER)
    }

    pub fn timers_ns(&self) -> [u64; 2] {
        if self.frozen { [NEVER; 2] } else { self.deadlines_ns }
    }

    /// Nothing counts as due before `floor_ns`, the end of the last warp, since slack may have made it late on purpose.
    pub fn demand(&self, floor_ns: u64) -> Demand {
        let due_ns = self.deadlines_ns[0].min(self.inbox.due_ns()).max(floor_ns);
        if self.frozen {
            Demand::NONE
        } else {
            Demand { due_ns, busy_since_ns: self.busy_since_ns, booting: self.booting }
        }
    }

    /// The next time that the agent has to act for it.
    pub fn own_deadline_ns(&self) -> u64 {
        match self.power {
            Power::Waiting { start_ns } => start_ns,
            _ => self.flushes.front().map_or(NEVER, |(end_ns, _)| *end_ns),
        }
    }

    /// Flushes end in the order asked for, even if the disk has become faster since.
    pub fn flush(&mut self, id: u64, now_ns: u64) {
        self.record.flushes += 1;
        let end_ns = self.flushes.back().map_or(0, |(end_ns, _)| *end_ns).max(now_ns + self.flush_ns);
        self.flushes.push_back((end_ns, id));
        self.finish_flushes(now_ns);
    }

    pub fn finish_flushes(&mut self, now_ns: u64) {
        while let Some((end_ns, id)) = self.flushes.pop_front_if(|(end_ns, _)| *end_ns <= now_ns) {
            self.inbox.push(end_ns, &ToGuest::Flushed { id });
        }
    }

    /// The cluster's failure, for something that this member's kernel did or that befell it.
    pub fn lost(&self, why: impl std::fmt::Display) -> Ending {
        let failure = Ending::failure(format_args!("{} was lost: {why}", self.record.name));
        Ending { culprit: Some(self.record.index), ..failure }
    }
}
