//! Saving a shard that stands still. It waits only for a fork of each guest, and another thread does the rest.

use super::Fork;
use crate::base::BaseView;
use crate::{
    Error, Host, cores, files,
    files::FileTree,
    guest::ThrowawayFork,
    memory,
    part::{
        Flow,
        books::{Past, Saved},
    },
    snapshot::{self, Key, Tree, Trees},
};
use rayon::prelude::*;
use std::{fs::File, io, sync::Arc};
use tokio::sync::oneshot;

/// A snapshot that is being written. The shard that it is of may run or end meanwhile, but its images must last.
pub struct Saving(oneshot::Receiver<Result<(), Error>>);

impl Saving {
    /// Waits until the file is whole. It has not been flushed to its disk.
    pub async fn finish(self) -> Result<(), Error> {
        self.0.await.unwrap_or(Err(Error::Ended))
    }
}

/// All that a snapshot is made from.
pub(super) struct Unsaved {
    host: Host,
    past: Past,
    base: BaseView,
    guests: Vec<(ThrowawayFork, Option<Arc<FileTree>>)>,
    room: memory::Grant<'static>,
}

impl Fork<'_> {
    /// The shard must stand still. The outer error ends it.
    pub(super) fn fork_to_save(&self, is_trunk: bool) -> Flow<Result<Unsaved, Error>> {
        // Each guest copies its private pages and its frozen files.
        let private_bytes: u64 = self.turns.slots.iter().map(|slot| slot.memory.bytes).sum();
        let room = match memory::grant(private_bytes + self.turns.frozen_bytes(&self.books.world)) {
            Ok(room) => room,
            Err(error) => return Ok(Err(error)),
        };
        let (home, page, cancelled) = (self.turns.seating.home, &*self.turns.page, self.cancelled);
        let guests = self.for_each_member(&[home], |_, slot| {
            Ok(slot.guest.fork_to_save(home, page, cancelled)?.map(|fork| (fork, slot.files.clone())))
        })?;
        let (host, base) = (self.host.clone(), self.books.recorder.base());
        Ok(guests
            .and_then(|guests| Ok(Unsaved { host, past: self.books.past(is_trunk)?, base, guests, room }))
            .map_err(Error::from))
    }
}

impl Unsaved {
    pub fn write_in_background(self, to: File, key: Option<Key>) -> Result<Saving, Error> {
        let (done, outcome) = oneshot::channel();
        let write = move || _ = done.send(self.write(&to, key.as_ref()));
        std::thread::Builder::new().name("save".to_owned()).spawn(write)?;
        Ok(Saving(outcome))
    }

    pub fn write(self, to: &File, key: Option<&Key>) -> Result<(), Error> {
        let Self { host, past, base, guests, room } = self;
        let ((forks, file_trees), mut trees): ((Vec<_>, Vec<_>), _) = (guests.into_iter().unzip(), Trees::default());
        // A continuation may give other files to a member that has yet to boot.
        for slot in (0..forks.len()).filter(|slot| past.world.members[*slot].has_booted) {
            add_trees(&mut trees, slot, past.world.machine(slot), file_trees[slot].as_deref())?;
        }
        cores::pool(&host.0.cores)?.install(|| {
            let guests: io::Result<Vec<_>> =
                forks.into_par_iter().with_max_len(1).map(|fork| fork.save(&host.0.cores)).collect();
            drop(room);
            let (summary, output) = (past.summary(), past.finished_output()?);
            let saved = Saved::new(past, &base, &host.0.digests.view()?)?;
            trees.add_host(base.root(), saved.used_host_paths());
            let output = output.iter().map(|spool| (spool.name(), spool.reader()));
            let guests = guests?;
            snapshot::write((to, key), &summary, output, &saved, &guests, &trees)?;
            // The host takes a fifth of a second to free each gigabyte.
            rayon::spawn(move || drop(guests));
            Ok(())
        })
    }
}

pub(super) fn add_trees(
    trees: &mut Trees,
    slot: usize,
    member: &lockstep_episode::Member,
    files: Option<&FileTree>,
) -> io::Result<()> {
    member.image.iter().try_for_each(|image| trees.add(Tree::Image { slot }, files::local(image)?))?;
    files.iter().try_for_each(|files| trees.add(Tree::Files { slot }, &files.root()))
}
