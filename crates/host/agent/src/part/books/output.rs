//! What members leave in the shard's folder as they run: their output, their packets and their core files.

use crate::{
    Error,
    capture::{Archive, Console, CoreFiles, Pcap, Spool},
    snapshot::Snapshot,
};
use lockstep_episode::Member;
use lockstep_world::World;
use serde::{Deserialize, Serialize};
use std::{
    io,
    path::{Path, PathBuf},
};

pub struct Output {
    pub folder: PathBuf,
    /// By slot.
    pub members: Vec<MemberOutput>,
    /// The files that a client is copying out.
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
}

/// All that has been written, in no folder.
#[derive(Serialize, Deserialize)]
pub(super) struct Written {
    consoles: Vec<Console>,
    pcap: Option<Pcap>,
}

impl Written {
    pub fn new(world: &World) -> Self {
        let consoles = (0..world.members.len()).map(|slot| Console::new(Path::new(""), world.spec(slot))).collect();
        Self { consoles, pcap: world.plan.episode.pcap.then(|| Pcap::new(Path::new(""), world.plan.part)) }
    }

    /// Whether it has just the files and the caps of this world's members.
    pub fn fits(&self, world: &World) -> bool {
        let (new, name) = (Self::new(world), |pcap: &Pcap| pcap.spool.name());
        self.consoles.len() == new.consoles.len()
            && self.consoles.iter().zip(&new.consoles).all(|(own, new)| own.may_follow(new))
            && self.pcap.as_ref().map(name) == new.pcap.as_ref().map(name)
    }

    /// Its files as they would be if the shard ended now.
    pub fn finished(&self) -> io::Result<Vec<Spool>> {
        let mut spools = Vec::from_iter(self.pcap.as_ref().map(|pcap| pcap.spool.fork()).transpose()?);
        for console in &self.consoles {
            let mut console = console.fork()?;
            console.finish();
            spools.extend(console.spools);
        }
        Ok(spools)
    }
}

impl Output {
    pub(super) fn new(folder: PathBuf, Written { mut consoles, mut pcap }: Written) -> io::Result<Self> {
        std::fs::create_dir_all(&folder)?;
        let spools = consoles.iter_mut().flat_map(|console| &mut console.spools);
        spools.chain(pcap.as_mut().map(|pcap| &mut pcap.spool)).for_each(|spool| spool.put_in(&folder));
        let members =
            consoles.into_iter().map(|console| MemberOutput { console, cores: CoreFiles::default() }).collect();
        Ok(Self { folder, members, archive: None, unwritten_bytes: 0, pcap })
    }

    /// Core files stay with the shard that wrote them.
    pub(super) fn written(&self) -> io::Result<Written> {
        let Self { folder: _, members, archive: _, unwritten_bytes: _, pcap } = self;
        let consoles =
            members.iter().map(|MemberOutput { console, cores: _ }| console.fork()).collect::<io::Result<_>>()?;
        Ok(Written { consoles, pcap: pcap.as_ref().map(Pcap::fork).transpose()? })
    }

    /// Returns whether this packet has filled the capture.
    pub(super) fn capture(&mut self, from: u16, sent_ns: u64, packet: &[u8]) -> bool {
        self.pcap.as_mut().is_some_and(|pcap| {
            self.unwritten_bytes += packet.len();
            pcap.add(from, sent_ns, packet)
        })
    }

    pub(super) fn count_growth(&mut self, slot: usize) {
        self.unwritten_bytes += self.members[slot].console.take_growth();
    }

    /// How much is still only in a source's files.
    pub(super) fn shared_bytes(&mut self) -> u64 {
        self.spools().map(|spool| spool.shared_bytes()).sum()
    }

    pub fn finish(&mut self) {
        self.members.iter_mut().for_each(|member| member.console.finish());
    }

    pub(super) fn write_out(&mut self) -> io::Result<()> {
        self.spools().try_for_each(|spool| spool.flush())?;
        self.unwritten_bytes = 0;
        Ok(())
    }

    /// Fails if a cleaner has taken any. Only a further write would notice that.
    pub fn check(&mut self) -> io::Result<()> {
        self.spools().try_for_each(|spool| spool.check())
    }

    fn spools(&mut self) -> impl Iterator<Item = &mut Spool> {
        let consoles = self.members.iter_mut().flat_map(|member| &mut member.console.spools);
        consoles.chain(self.pcap.as_mut().map(|pcap| &mut pcap.spool))
    }

    /// Gives the files of a shard that is being restored their contents.
    pub fn fill_from(&mut self, snapshot: &Snapshot) -> Result<(), Error> {
        snapshot.check_room_for_output(&self.folder)?;
        self.spools().try_for_each(|spool| snapshot.read_output(&spool.name(), |bytes| spool.refill(bytes)))
    }
}
