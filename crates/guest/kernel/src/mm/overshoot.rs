//! Shared memory that Linux would never have given out.
//!
//! Linux stops a process at a limit, and here it is found past one. Its private pages go with it, but what it wrote to shared memory
//! stays, and would get a bystander killed too. So that much does not count, for as long as nobody else uses it.

use super::{
    AddressSpace, Backing,
    window::{SharedMemory, Window},
};
use crate::{machine, prelude::*};
use rangemap::RangeSet;

/// The survivors get this much room, as they would from the victim's stack, its page tables and the cache.
const ROOM_BYTES: u64 = 1 << 20;
/// At most this much does not count, and half the member's memory. That is half of what the agent allows for overshoot.
const MOST_BYTES: u64 = 96 << 20;

/// Call it when a victim has been killed, with how far it has left the survivors past their limit, or short of it.
pub fn excuse_overshoot(victim: &AddressSpace, survivors: &[Rc<AddressSpace>], past_bytes: i64) {
    let Some(more_bytes @ 1..) = ROOM_BYTES.checked_add_signed(past_bytes) else { return };
    let bytes = (excused_bytes(survivors) + more_bytes).min(MOST_BYTES + machine::boot().memory_bytes / 2);
    victim.visit(|| victim.list_shared());
    for region in victim.regions_where(|it| !victim.used_blocks_of(it).is_empty()) {
        if let Backing::Shared(memory) = &region.backing {
            memory.overshoot_bytes.update(|before| before.max(bytes));
        }
    }
}

/// How much of the shared memory that some spaces map does not count. This leaves no trace.
pub(super) fn excused_bytes(spaces: &[Rc<AddressSpace>]) -> u64 {
    let mut used = BTreeMap::<_, (Rc<SharedMemory>, RangeSet<u64>)>::new();
    for space in spaces.iter().filter(|space| space.has_shared_memory()) {
        let regions =
            space.regions_where(|it| matches!(&it.backing, Backing::Shared(it) if it.overshoot_bytes.get() > 0));
        if !regions.is_empty() {
            space.visit(|| space.list_shared());
        }
        for region in &regions {
            let Backing::Shared(memory) = &region.backing else { continue };
            let (_, offsets) = used.entry(Rc::as_ptr(memory)).or_insert_with(|| (memory.clone(), RangeSet::new()));
            offsets.extend(space.used_blocks_of(region).iter().map(|run| region.clipped(run).offsets()));
        }
    }
    let unused_in = |(memory, offsets): &(Rc<SharedMemory>, RangeSet<u64>)| {
        offsets.gaps(&(0..Window::BYTES)).map(|gap| memory.bytes_in(gap)).sum::<u64>()
    };
    let most_bytes = used.values().map(|(memory, _)| memory.overshoot_bytes.get()).max().unwrap_or(0);
    used.values().map(unused_in).sum::<u64>().min(most_bytes)
}
