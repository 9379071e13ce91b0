//! Making a shard from a snapshot, with no source. Paths, hosts and placement come from the spec, and never from the file.

use super::{Fork, NewCopy, saving::add_trees};
use crate::{
    CopySpec, Error, Host, Part, PartSpec, cores,
    files::{self, FileTree},
    guest::Guest,
    part::{Flow, PartRunner, Peering, books::Saved, turns::Slot},
    snapshot::{Snapshot, Trees, unfit},
};
use lockstep_stamps::Seal;
use rayon::prelude::*;
use std::{fs::File, os::fd::AsFd, sync::Arc, time::Duration};

/// What a restored shard is to the one that was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreAs {
    /// A [continuation](CopySpec::continuation), which goes on as the spec's episode.
    Continuation,
    /// A client's fork, with luck of its own.
    Copy,
    /// The same shard, on another host.
    Same,
    /// The same run, as the next attempt of one that was lost.
    Attempt,
}

impl PartRunner {
    pub(crate) fn restore(
        host: &Host,
        spec: &PartSpec,
        snapshot: &Snapshot,
        restore_as: RestoreAs,
        lease_ms: u64,
    ) -> Result<Part, Error> {
        let continuation = (restore_as == RestoreAs::Continuation).then(|| Box::new(spec.clone()));
        let copy = CopySpec { cluster: spec.cluster.clone(), branch: None, continuation, folder: spec.folder.clone() };
        let mut new = NewCopy::restore(host, spec, snapshot, &copy, restore_as)?;
        new.begin_continuation(&copy)?;
        Ok(new.start(lease_ms)?)
    }
}

impl NewCopy {
    fn restore(
        host: &Host,
        spec: &PartSpec,
        snapshot: &Snapshot,
        copy: &CopySpec,
        how: RestoreAs,
    ) -> Result<Self, Error> {
        cores::pool(&host.0.cores)?.install(|| {
            let base = host.0.digests.view()?;
            let mut past = snapshot.state::<Saved>()?.take_up(spec, &base, copy.continuation.is_some())?;
            past.world.tell_all(&host.0.telltales.message());
            let past = match how {
                RestoreAs::Same => past.into_same(),
                RestoreAs::Attempt => past.into_attempt(),
                RestoreAs::Continuation | RestoreAs::Copy => past.into_copy(copy),
            };
            let peering = match how == RestoreAs::Same {
                true => Peering::none(),
                false => Peering::connect(host, &copy.cluster, &past.world.plan, Duration::ZERO)?,
            };
            let mut new = Self::new(host, past, base, copy, peering)?;
            new.runner.books.output.fill_from(snapshot)?;
            new.restore_guests(snapshot).map(|()| new)
        })
    }

    fn restore_guests(&mut self, snapshot: &Snapshot) -> Result<(), Error> {
        let PartRunner { host, books, turns, .. } = &mut self.runner;
        let (world, mut trees, mut file_trees) = (&books.world, Trees::default(), Vec::new());
        let wanted = Vec::from_iter((0..world.members.len()).map(|slot| !self.anew.contains(&slot)));
        trees.add_host(books.recorder.base().root(), std::iter::empty());
        for (slot, is_wanted) in wanted.iter().enumerate() {
            let files = &world.machine(slot).files;
            let tree = (*is_wanted && !files.is_empty()).then(|| host.0.file_trees.get(files)).transpose()?;
            add_trees(&mut trees, slot, world.machine(slot), tree.as_deref())?;
            file_trees.push(tree);
        }
        let group = host.0.sandbox.sandbox_group_for(world.members.len())?;
        let pages = (books.log.page_file().as_fd(), &*turns.page);
        let home = turns.seating.home;
        let restore = |(slot, saved, files): (usize, _, Option<Arc<FileTree>>)| {
            let base = world.machine(slot).image.as_ref().map(files::local).transpose()?;
            let root = files.as_ref().map(|tree| tree.root());
            let guest = Guest::restore(saved, &group, pages, [base, root.as_deref()], home, slot)?;
            let guest =
                guest.map_err(|why| unfit(format_args!("{} could not be rebuilt: {why}", world.machine(slot).name)))?;
            Ok(Slot { guest, memory: Default::default(), files, image: base.and_then(Seal::of) })
        };
        turns.slots = snapshot.restore_guests(&wanted, &trees, |all| {
            let guests = all.into_par_iter().zip(file_trees).enumerate().with_max_len(1);
            guests.filter_map(|(slot, (saved, files))| Some((slot, saved?, files))).map(restore).collect()
        })?;
        Ok(())
    }
}

impl Fork<'_> {
    /// For tests: gives the copies that a plain fork would. It is saved to the file unless that has a snapshot already.
    /// The outer error ends the source.
    pub(super) fn copy_through(&self, file: File, specs: &[CopySpec]) -> Flow<Result<Vec<NewCopy>, Error>> {
        let is_new = file.metadata()?.len() == 0;
        let saved = if is_new {
            self.fork_to_save(specs.iter().all(|spec| spec.continuation.is_some()))?
                .and_then(|it| it.write(&file, None))
        } else {
            Ok(())
        };
        let own = crate::PartSpec::of(&self.books.world.plan, self.books.recorder.submitted.to_vec());
        let restore = |snapshot: Snapshot| {
            let restore = |copy: &CopySpec| {
                NewCopy::restore(
                    self.host,
                    copy.continuation.as_deref().unwrap_or(&own),
                    &snapshot,
                    copy,
                    RestoreAs::Copy,
                )
            };
            specs.iter().map(restore).collect()
        };
        Ok(saved.and_then(|()| Snapshot::open(file, None)).and_then(restore))
    }
}
