//! Pages that relatives would still share on Linux, but of which each [had to be given a copy](super::view).
//!
//! A page keeps its [name](super::census), and so counts once, for as long as the host says that another process has it too. So each
//! relative gets a *keeper*: a fork that never runs, and maps only those pages. A store then parts one, as it would from a relative.

use super::{AddressSpace, Precision, space::spaces};
use crate::{prelude::*, sched};
use lockstep_platform::{layout::GUEST_END, map};
use rangemap::RangeSet;

/// Runs `work`, which may write pages of these spaces' private mappings of files anew, and says whether it did.
pub(super) fn keeping_names(relatives: &[Rc<AddressSpace>], work: impl FnOnce() -> Result<bool>) -> Result<()> {
    sched::off_the_clock(|| {
        relatives.iter().for_each(|space| _ = space.private_bytes(Precision::Exact));
        if work()? {
            relatives.iter().for_each(|space| space.visit(|| space.renew_keeper()));
        }
        Ok(())
    })
}

/// A snapshot makes pages of one name one page again. Call it before any space is rebuilt.
pub(super) fn end_keepers() {
    spaces().iter().filter_map(|space| space.keeper.take()).for_each(|keeper| keeper.fork_again(None));
}

impl AddressSpace {
    /// If the member has no process to spare, the copies count for each.
    fn renew_keeper(&self) {
        let Ok(keeper) = self.host.fork() else { return };
        let is_kept = |it: &super::Region| it.borrows && self.census.has_inherited(&(it.start..it.end));
        let kept = RangeSet::from_iter(self.regions_where(is_kept).iter().map(|it| it.start..it.end));
        keeper.enter();
        kept.gaps(&(0..GUEST_END)).for_each(|gap| map::unmap(gap.start, gap.len()).expect("they are a program's"));
        self.host.enter();
        self.keeper.set(Some(keeper));
    }
}
