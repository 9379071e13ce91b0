//! A shard's guests and their turns: opening windows, what waits for each member, and whether a guest's account of
//! itself can be true.

mod memory_use;
mod shortcuts;
pub mod validate;
mod walked;
mod window;

pub use shortcuts::{Shortcuts, WARPED_IN_FLIGHT};

use super::{Books, Flow, Mailbox, seating::Seating};
use crate::{
    Host,
    files::{self, FileTree},
    guest::Guest,
};
use lockstep_device::{ClusterPage, Mapped};
use lockstep_sandbox::SandboxGroup;
use lockstep_stamps::Seal;
use lockstep_world::{Ending, Power, World};
use memory_use::MemoryUse;
use std::{io, os::fd::AsFd, sync::Arc};
use window::{Scratch, StallWatch};

pub struct Turns {
    /// What runs each of the world's members, at the same index.
    pub slots: Vec<Slot>,
    pub seating: Seating,
    /// Guests write their warps to it, so it is a file of the log.
    pub page: Mapped<ClusterPage>,
    /// When a client was last served.
    pub called_real_ns: u64,
    mailbox: Arc<Mailbox>,
    shortcuts: Shortcuts,
    opened: u64,
    stall_watch: StallWatch,
    scratch: Scratch,
}

/// What the host keeps for one member.
pub struct Slot {
    pub guest: Guest,
    pub memory: MemoryUse,
    /// Keeps the member's `files` on disk.
    pub files: Option<Arc<FileTree>>,
    /// Set if this host has unpacked the member's image.
    pub image: Option<Arc<Seal>>,
}

impl Slot {
    /// That of this member's copy in a fork.
    pub fn of_copy(&self, guest: Guest) -> Self {
        Self { guest, memory: self.memory.of_copy(), files: self.files.clone(), image: self.image.clone() }
    }
}

fn check_files(slots: &[Slot], check: fn(&Seal) -> io::Result<()>) -> io::Result<()> {
    let trees = slots.iter().filter_map(|slot| Some(&slot.files.as_ref()?.seal));
    let mut seals: Vec<_> = trees.chain(slots.iter().filter_map(|slot| slot.image.as_deref())).collect();
    seals.dedup_by(|one, other| std::ptr::eq(*one, *other));
    seals.into_iter().try_for_each(check)
}

impl Turns {
    /// It has no guests yet.
    pub fn new(host: &Host, mailbox: &Arc<Mailbox>, books: &Books) -> io::Result<Self> {
        books.log.reserve_page(books.world.plan.names.len())?;
        Ok(Self {
            slots: Vec::new(),
            seating: Seating::new(host, mailbox, &books.world.plan.episode),
            page: Mapped::new(books.log.page_file())?,
            called_real_ns: super::real_ns(),
            mailbox: mailbox.clone(),
            shortcuts: Shortcuts::default(),
            opened: 0,
            stall_watch: StallWatch::default(),
            scratch: Scratch::default(),
        })
    }

    pub fn launch(&self, host: &Host, group: &SandboxGroup, books: &Books, slot: usize) -> io::Result<Slot> {
        let member = books.world.machine(slot);
        let tree = (!member.files.is_empty()).then(|| host.0.file_trees.get(&member.files)).transpose()?;
        let base = member.image.as_ref().map(files::local).transpose()?;
        let (files, page) = (tree.as_ref().map(|tree| tree.root()), books.log.page_file().as_fd());
        let guest = Guest::launch(group, page, base, files.as_deref(), self.seating.home, slot)?;
        Ok(Slot { guest, memory: MemoryUse::default(), files: tree, image: base.and_then(Seal::of) })
    }

    /// Comes between a guest's launch and its first boot. The host's own link counts change with its packages, so they are left out.
    pub fn take_in_surveys(&self, host: &Host, world: &mut World, slot: usize) -> io::Result<()> {
        let image = world.machine(slot).image.as_ref();
        let in_image = image.map(|image| host.0.image_surveys.get(files::local(image)?)).transpose()?;
        let in_files = self.slots[slot].files.iter().map(|tree| (&tree.survey, false));
        for (survey, is_in_base) in in_image.iter().map(|survey| (&**survey, true)).chain(in_files) {
            survey.hard_links.messages(is_in_base).for_each(|it| world.members[slot].inbox.push(0, &it));
            world.members[slot].declared.extend_from_slice(&survey.assertions);
        }
        Ok(())
    }

    /// Fails if a member may have missed one of its files. It comes before a verdict, an exit code, a copy or a pause.
    pub fn check_files(&self) -> io::Result<()> {
        check_files(&self.slots, Seal::check)
    }

    /// The same, in a small share of the time.
    pub fn check_files_if_due(&self) -> io::Result<()> {
        check_files(&self.slots, Seal::check_if_due)
    }

    pub fn first_death(&self, world: &World) -> Option<Ending> {
        let mut members = world.members.iter().zip(&self.slots);
        members.find_map(|(member, slot)| Some(member.lost(crate::guest::trouble_of(slot.guest.processes.death()?))))
    }

    /// Brings each thread to a recorded place. A kernel gives the log of a long burst only then. Call it at a stop.
    pub fn settle_bursts(&mut self, books: &mut Books) -> Flow {
        for slot in 0..self.slots.len() {
            if !matches!(books.world.members[slot].power, Power::Waiting { .. }) {
                self.still_turn(books, slot)?;
            }
        }
        Ok(())
    }

    /// Lets the kernel of a member that the world has switched off see to that, and hears its last output.
    pub fn await_power_off(&mut self, books: &mut Books, slot: usize) -> Flow {
        books.channels.close_those_of(slot, "the member was powered off", books.world.plan.is_spread());
        self.still_turn(books, slot)
    }

    /// A member has run for `took_ns` of real time.
    fn check_memory(&mut self, books: &mut Books, slot: usize, took_ns: u64) -> Flow {
        let own = &mut self.slots[slot];
        if own.memory.is_due_after(took_ns) {
            own.guard_host(&books.world, slot, &self.page, &self.mailbox.removed)?;
        }
        Ok(())
    }
}
