//! About how much of the agent's own memory a world takes, by all that guests and episodes can make large.

use super::{Member, World};
use lockstep_api::link::encoded_bytes;
use lockstep_episode::{Episode, Fault};
use lockstep_record::Assertion;
use std::sync::Arc;

/// What the allocator may add to each block.
const ALLOCATION_BYTES: usize = 24;

fn block(text: &str) -> usize {
    text.len() + ALLOCATION_BYTES
}

pub fn members_bytes(members: &[lockstep_episode::Member]) -> usize {
    let listed = |text: &String| size_of_val(text) + block(text);
    let member = |it: &lockstep_episode::Member| {
        let texts: usize = it.command.iter().chain(&it.results).chain(&it.follow).map(listed).sum();
        // A map's nodes may be half empty.
        let env: usize = it.env.iter().map(|(name, value)| 2 * size_of_val(name) + listed(name) + listed(value)).sum();
        let files = it.files.len() * (size_of::<lockstep_episode::GuestFile>() + 2 * ALLOCATION_BYTES);
        size_of_val(it) + texts + env + files + encoded_bytes(&it.files)
    };
    members.iter().flat_map(lockstep_episode::Member::machines).map(member).sum()
}

pub fn episode_bytes(episode: &Episode) -> usize {
    let faults = episode.faults.iter().chain(episode.branches.iter().flat_map(|branch| &branch.faults));
    // A member's number mostly takes one byte on the link, and two here.
    let fault = |it: &Fault| size_of_val(it) + ALLOCATION_BYTES + 2 * encoded_bytes(it);
    members_bytes(&episode.members) + faults.map(fault).sum::<usize>()
}

/// One holder's part of something that a fork's copies share.
pub fn share_of<T: ?Sized>(shared: &Arc<T>, bytes: usize) -> usize {
    bytes / Arc::strong_count(shared)
}

impl World {
    /// What each copy of it takes.
    pub fn heap_bytes(&self) -> usize {
        let assertion = |it: &Assertion| size_of_val(it) + block(&it.message) + it.location.as_deref().map_or(0, block);
        let member = |it: &Member| {
            let notices: usize = it.record.notices.iter().map(|notice| size_of_val(notice) + block(&notice.text)).sum();
            size_of_val(it)
                + notices
                + it.inbox.bytes()
                + it.declared.iter().map(assertion).sum::<usize>()
                + it.assertion_lines.unfinished_bytes()
                + it.coverage.heap_bytes()
        };
        self.assertions.iter().map(assertion).sum::<usize>()
            + self.events.iter().map(|event| size_of_val(event) + block(&event.text)).sum::<usize>()
            + self.members.iter().map(member).sum::<usize>()
            + self.plan.episode.faults.len() * (size_of::<Fault>() + ALLOCATION_BYTES)
            + self.in_force.heap_bytes()
            + self.aiming.heap_bytes()
            + self.ledger.heap_bytes()
            + self.histories.heap_bytes()
            + self.switch.heap_bytes()
    }

    /// The same, with its part of what the copies share.
    pub fn held_bytes(&self) -> usize {
        self.heap_bytes() + share_of(&self.plan, self.plan.episode_bytes)
    }
}
