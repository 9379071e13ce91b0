//! Rewrites a busy `rdtsc` or `rdtscp` to jump into the kernel, which saves a host signal each time.
//!
//! It has room only for a short jump. That leads to the padding after its function, and a long one goes from there to a stub.

use super::{AddressSpace, page_floor, patch};
use crate::prelude::*;
use lockstep_elf::counter::PADDING_BYTES;
use lockstep_platform::{Registers, reader_stub};

const SHORT_JUMP: u8 = 0xeb;
const SHORT_JUMP_BYTES: usize = 2;

/// Counts a reader of this length that came by signal, and patches it if it is busy.
pub fn note_trapped_reader(site: usize, len: usize) {
    let space = AddressSpace::current();
    if space.traps.is_due_after_one(site) {
        divert(&space, site, len);
    }
}

impl AddressSpace {
    /// The length of the reader whose jump is at this address.
    pub(super) fn diverted_bytes(&self, address: usize) -> Option<usize> {
        let len = self.counter.diverted.borrow().values().find(|site| site.start == address)?.len();
        (Addr::new(address).read() == Ok(SHORT_JUMP)).then_some(len)
    }
}

fn divert(space: &AddressSpace, site: usize, len: usize) -> Option<()> {
    let region = space.region_at(site).filter(|region| region.is_plain_code() && !space.counter.has_changed_code())?;
    let (findings, last) = (region.findings()?, region.offset_of(site + len - 1));
    let padding = site + len - 1 + usize::from(findings.readers.paddings.iter().find(|it| it.0 == last)?.1);
    let distance = i8::try_from(padding - site - SHORT_JUMP_BYTES).ok()?;
    let page = page_floor(site);
    let is_free = !space.counter.diverted.borrow().contains_key(&padding);
    (is_free && padding + PADDING_BYTES <= page + PAGE && space.lay_wire(&region, page)).then_some(())?;
    let code = reader_stub(site, len);
    let stub = patch::allocate_stub(space, site, code.len()).ok()?;
    Addr::new(stub).write_slice(&code).ok()?;
    space.counter.diverted.borrow_mut().insert(padding, site..site + len);
    for (at, new) in [(padding, patch::jump(padding, stub)), (site, vec![SHORT_JUMP, distance as u8])] {
        let old = Addr::new(at).read_vec(new.len()).ok()?;
        patch::overwrite_code(at, &new, region.protection).ok()?;
        space.note_patch(at, &new, &old);
    }
    Some(())
}

/// Takes a thread that was preempted between the two jumps back, since no unwinder knows padding, and the patch may go.
pub fn leave_padding(registers: &mut Registers) {
    if let Some(site) = AddressSpace::current().counter.diverted.borrow().get(&(registers.rip as usize)) {
        registers.rip = site.start as u64;
    }
}
