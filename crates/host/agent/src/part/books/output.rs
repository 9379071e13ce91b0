//! What members leave in the part's folder as they run: their output, their packets and their core files.

use crate::{
    capture::{Archive, Console, CoreFiles, Pcap},
    part::world::World,
};
use lockstep_episode::Member;
use std::{
    io,
    path::{Path, PathBuf},
};

pub struct Output {
    pub folder: PathBuf,
    /// By slot.
    pub members: Vec<MemberOutput>,
    /// The files that a caller is copying out.
    pub archive: Option<Archive>,
    pub(super) unwritten_bytes: usize,
    pcap: Option<Pcap>,
}

pub struct MemberOutput {
    pub console: Console,
    pub cores: CoreFiles,
}

impl MemberOutput {
    pub fn new(folder: &Path, member: &Member) -> Self {
        Self { console: Console::new(folder, member), cores: CoreFiles::default() }
    }

    pub fn fork(&self, folder: &Path) -> io::Result<Self> {
        Ok(Self { console: self.console.fork(folder)?, cores: CoreFiles::default() })
    }
}

impl Output {
    pub fn new(folder: PathBuf, world: &World) -> Self {
        let members = (0..world.members.len()).map(|slot| MemberOutput::new(&folder, world.spec(slot))).collect();
        let pcap = world.plan.episode.pcap.then(|| Pcap::new(&folder, world.plan.part));
        Self { folder, members, archive: None, unwritten_bytes: 0, pcap }
    }

    /// The members' own are left to the caller, which copies them side by side.
    pub fn fork_without_members(&self, folder: PathBuf) -> io::Result<Self> {
        std::fs::create_dir_all(&folder)?;
        let pcap = self.pcap.as_ref().map(|pcap| pcap.fork(&folder)).transpose()?;
        Ok(Self { folder, members: Vec::new(), archive: None, unwritten_bytes: 0, pcap })
    }

    /// Returns whether this packet has filled the capture.
    pub(super) fn capture(&mut self, sent_ns: u64, packet: &[u8]) -> bool {
        self.pcap.as_mut().is_some_and(|pcap| {
            self.unwritten_bytes += packet.len();
            pcap.add(sent_ns, packet)
        })
    }

    pub(super) fn count_growth(&mut self, slot: usize) {
        self.unwritten_bytes += self.members[slot].console.take_growth();
    }

    pub fn finish(&mut self) {
        self.members.iter_mut().for_each(|member| member.console.finish());
    }

    pub(super) fn write_out(&mut self) -> io::Result<()> {
        self.unwritten_bytes = 0;
        let consoles = self.members.iter_mut().flat_map(|member| &mut member.console.spools);
        consoles.chain(self.pcap.as_mut().map(|pcap| &mut pcap.spool)).try_for_each(|spool| spool.flush())
    }
}
