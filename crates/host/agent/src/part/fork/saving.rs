//! Saving a part that stands still, and making copies from what was saved.

use super::{Fork, NewCopy};
use crate::{
    CopySpec, files,
    guest::Guest,
    part::Flow,
    snapshot::{Snapshot, SnapshotWriter},
};
use std::{
    fs::File,
    io::{self, Write},
    os::fd::AsFd,
};

impl Fork<'_> {
    /// It gives the copies that a plain fork would. It is saved to the file unless that has a snapshot already.
    /// The outer error ends the source.
    pub(super) fn copy_through(&self, file: File, specs: &[CopySpec]) -> Flow<io::Result<Vec<NewCopy>>> {
        let saved = if file.metadata()?.len() == 0 { self.save(&file)? } else { Ok(()) };
        let snapshot = saved.and_then(|()| Snapshot::open(file));
        Ok(snapshot.and_then(|snapshot| specs.iter().map(|spec| self.restore(&snapshot, spec)).collect()))
    }

    fn save(&self, to: impl Write) -> Flow<io::Result<()>> {
        let mut guests = Vec::new();
        for (member, slot) in self.books.world.members.iter().zip(&self.turns.slots) {
            let saved = slot.guest.save(self.turns.seating.home, &self.turns.page, self.cancelled);
            match saved.map_err(|why| member.lost(why))? {
                Ok(files) => guests.push(files),
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(SnapshotWriter::new(to).and_then(|mut writer| {
            guests.into_iter().try_for_each(|files| writer.add(&files))?;
            writer.finish(&self.books.past()?)
        }))
    }

    /// Of the source it takes only the trees of files that its guests see.
    fn restore(&self, snapshot: &Snapshot, spec: &CopySpec) -> io::Result<NewCopy> {
        let mut copy = NewCopy::new(self.host, snapshot.state()?, self.books.recorder.base(), spec)?;
        let (group, books, turns) = (self.host.0.sandbox.sandbox_group()?, &copy.runner.books, &mut copy.runner.turns);
        for (place, (saved, slot)) in snapshot.unpack()?.into_iter().zip(&self.turns.slots).enumerate() {
            if !copy.anew.contains(&place) {
                let base = self.books.world.spec(place).image.as_ref().map(files::local).transpose()?;
                let files = slot.files.as_ref().map(|tree| tree.root());
                let (pages, trees) = ((books.log.page_file().as_fd(), &*turns.page), [base, files.as_deref()]);
                let guest = Guest::restore(saved, &group, pages, trees, turns.seating.home, place)?;
                turns.slots.push(slot.of_copy(guest));
            }
        }
        Ok(copy)
    }
}
