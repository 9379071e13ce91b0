//! Giving a fork's copies their guests, which copy themselves.

use super::{Fork, NewCopy};
use crate::{
    cores,
    part::{Flow, turns::Slot},
};
use itertools::Itertools;
use lockstep_world::{Member, Trouble};
use rustix::thread::sched_setaffinity;
use std::{
    io,
    os::fd::AsFd,
    thread::{self, ScopedJoinHandle},
};

/// With more members than this, each thread copies several.
const MOST_WORKERS: usize = 64;

impl Fork<'_> {
    pub(super) fn copy_guests(&self, copies: &mut [NewCopy]) -> Flow<io::Result<()>> {
        let targets: Vec<_> = copies
            .iter()
            .map(|NewCopy { runner, anew, .. }| {
                (runner.books.log.page_file(), &*runner.turns.page, runner.turns.seating.home, anew)
            })
            .collect();
        let (page, cancelled) = (&*self.turns.page, self.cancelled);
        let homes = Vec::from_iter(targets.iter().map(|(_, _, core, _)| *core));
        let copied = self.for_each_member(&homes, |place, slot| {
            let mut made = Vec::new();
            for (warp_page, copys_page, core, anew) in &targets {
                if anew.contains(&place) {
                    made.push(None);
                    continue;
                }
                match slot.guest.fork((warp_page.as_fd(), copys_page), *core, page, cancelled)? {
                    Ok(guest) => made.push(Some(slot.of_copy(guest))),
                    Err(error) => return Ok(Err(error)),
                }
            }
            Ok(Ok(made))
        })?;
        Ok(copied.map(|copied| {
            for made in copied {
                copies.iter_mut().zip(made).for_each(|(copy, slot)| copy.runner.turns.slots.extend(slot));
            }
        }))
    }

    /// The cluster stands still meanwhile, so members are copied side by side, each on cores of its own: left to the host,
    /// several end up waiting for one. Other shards' cores are left alone, but for the copies' `homes`.
    pub(super) fn for_each_member<T: Send>(
        &self,
        homes: &[usize],
        copy: impl Fn(usize, &Slot) -> Result<io::Result<T>, Trouble> + Sync,
    ) -> Flow<io::Result<Vec<T>>> {
        let (home, own) =
            (self.turns.seating.home, Vec::from_iter(self.turns.seating.claimed_cores().chain(homes.iter().copied())));
        let usable = cores::own_and_unclaimed(&self.host.0.cores, &own);
        // New threads inherit it.
        sched_setaffinity(None, &cores::set_of(&usable)).map_err(io::Error::from)?;
        let members = Vec::from_iter(self.books.world.members.iter().zip(&self.turns.slots).enumerate());
        let (shares, count) =
            (members.chunks(members.len().div_ceil(MOST_WORKERS).max(1)), self.books.world.plan.names.len());
        let copy = &copy;
        let is_shared = shares.len() < members.len();
        let copied: Flow<Vec<_>> = thread::scope(|scope| {
            let workers = shares.enumerate().map(|(nth, share)| {
                let (_, (first, _)) = share[0];
                let own_cores =
                    cores::share_of(&usable, if is_shared { nth } else { first.record.index.into() }, count);
                let work = move || {
                    let _ = sched_setaffinity(None, &own_cores);
                    let copy = |&(place, (member, slot)): &(usize, (&Member, &Slot))| {
                        slot.guest
                            .processes
                            .roaming(&own_cores, home, || copy(place, slot).map_err(|why| member.lost(why)))
                    };
                    share.iter().map(copy).collect::<Flow<io::Result<Vec<_>>>>()
                };
                thread::Builder::new().name("fork".to_owned()).spawn_scoped(scope, work)
            });
            let join = |worker: io::Result<ScopedJoinHandle<_>>| match worker {
                Ok(worker) => worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(error) => Ok(Err(error)),
            };
            workers.collect::<Vec<_>>().into_iter().map(join).collect()
        });
        self.turns.seating.sit()?;
        Ok(copied?.into_iter().flatten_ok().collect())
    }
}
