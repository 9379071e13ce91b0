//! Links, and Linux's rules for making, changing, moving and deleting them.

use crate::{LinkId, MAX_ENTRIES, MTU, NamespaceId, Refusal, Result, Topology, require};
use alloc::{format, vec::Vec};
use linux_raw_sys::{errno::*, net::net_device_flags::*};

const MAX_NAME_BYTES: usize = 15;
const MIN_MTU: u32 = 68;
/// The flags that are only kept. They widen what a link hears, and with no frames it hears all that is sent to it.
const KEPT_FLAGS: u32 = IFF_PROMISC as u32 | IFF_ALLMULTI as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Loopback,
    /// The member's link to the others.
    Cluster,
    /// One end of a pair. It holds the other.
    Veth(LinkId),
    Bridge,
    /// It holds addresses, and drops what is sent through it.
    Dummy,
}

#[derive(Clone, Debug)]
pub struct Link {
    pub index: u32,
    pub name: Vec<u8>,
    pub kind: Kind,
    pub hardware_address: [u8; 6],
    pub mtu: u32,
    pub queue_len: u32,
    pub alias: Vec<u8>,
    pub is_up: bool,
    pub(crate) kept_flags: u32,
    /// The bridge that it is a port of.
    pub master: Option<u32>,
    /// Its bridge may send a packet back out of it.
    pub is_hairpin: bool,
    pub received: Traffic,
    pub sent: Traffic,
}

/// A batch of TCP segments counts as one packet, as it does with Linux's offloads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub packets: u64,
    /// With the header of a frame for each packet, but on the loopback link.
    pub bytes: u64,
}

impl Traffic {
    pub(crate) fn add(&mut self, link: u32, packet: &[u8]) {
        let header_bytes = if link == crate::LOOPBACK { 0 } else { linux_raw_sys::if_ether::ETH_HLEN };
        self.packets += 1;
        self.bytes += packet.len() as u64 + u64::from(header_bytes);
    }
}

/// What is to differ about a link.
#[derive(Clone, Default)]
pub struct Change<'a> {
    pub namespace: Option<NamespaceId>,
    pub name: Option<&'a [u8]>,
    pub hardware_address: Option<[u8; 6]>,
    pub mtu: Option<u32>,
    pub queue_len: Option<u32>,
    pub alias: Option<&'a [u8]>,
    /// `IFF` bits, and which of them count.
    pub flags: u32,
    pub flags_mask: u32,
    /// Zero takes it out of its bridge.
    pub master: Option<u32>,
    pub is_hairpin: Option<bool>,
}

impl Link {
    pub(crate) fn new(index: u32, name: &[u8], kind: Kind, hardware_address: [u8; 6]) -> Self {
        let (name, (alias, is_up, kept_flags, master, is_hairpin)) = (name.to_vec(), Default::default());
        Self {
            index,
            name,
            kind,
            hardware_address,
            mtu: 1500,
            queue_len: 1000,
            alias,
            is_up,
            kept_flags,
            master,
            is_hairpin,
            received: Traffic::default(),
            sent: Traffic::default(),
        }
    }

    pub(crate) fn set_master(&mut self, master: Option<u32>) {
        self.is_hairpin &= self.master == master;
        self.master = master;
    }

    /// An `ARPHRD` number.
    pub fn hardware_kind(&self) -> u16 {
        if self.kind == Kind::Loopback { 772 } else { 1 }
    }

    /// The name of its kind, if a program can make one.
    pub fn kind_name(&self) -> Option<&'static str> {
        match self.kind {
            Kind::Loopback | Kind::Cluster => None,
            Kind::Veth(_) => Some("veth"),
            Kind::Bridge => Some("bridge"),
            Kind::Dummy => Some("dummy"),
        }
    }
}

impl Topology {
    pub fn link(&self, (namespace, index): LinkId) -> &Link {
        self[namespace].link(index).expect("the caller has found the link")
    }

    pub(crate) fn ports(&self, (namespace, bridge): LinkId) -> impl Iterator<Item = LinkId> {
        self[namespace].links().iter().filter(move |it| it.master == Some(bridge)).map(move |it| (namespace, it.index))
    }

    /// Whether it is up and has something at the other end.
    pub fn has_carrier(&self, id: LinkId) -> bool {
        let link = self.link(id);
        link.is_up
            && match link.kind {
                Kind::Veth(peer) => self.link(peer).is_up,
                Kind::Bridge => self.ports(id).any(|port| self.has_carrier(port)),
                Kind::Loopback | Kind::Cluster | Kind::Dummy => true,
            }
    }

    /// Its `IFF` bits.
    pub fn flags(&self, id: LinkId) -> u32 {
        let link = self.link(id);
        let of_kind = match link.kind {
            Kind::Loopback => IFF_LOOPBACK as u32,
            Kind::Dummy => IFF_BROADCAST as u32 | IFF_NOARP as u32,
            _ => IFF_BROADCAST as u32 | IFF_MULTICAST as u32,
        };
        let of_carrier = if self.has_carrier(id) { IFF_RUNNING as u32 | IFF_LOWER_UP as u32 } else { 0 };
        of_kind | of_carrier | link.kept_flags | if link.is_up { IFF_UP as u32 } else { 0 }
    }

    /// Its `IF_OPER` number, and the word for that.
    pub fn state(&self, id: LinkId) -> (u8, &'static str) {
        let link = self.link(id);
        match link.kind {
            Kind::Veth(_) if link.is_up && !self.has_carrier(id) => (3, "lowerlayerdown"),
            _ if !self.has_carrier(id) => (2, "down"),
            Kind::Loopback | Kind::Dummy => (0, "unknown"),
            _ => (6, "up"),
        }
    }

    /// Checks a name that is to be used in a namespace, and puts the lowest free number in place of a `%d`.
    fn settle_name(&self, namespace: NamespaceId, name: &[u8]) -> Result<Vec<u8>> {
        let is_free = |name: &Vec<u8>| self[namespace].link_named(name).is_err();
        let name = match name.windows(2).position(|pair| pair == b"%d") {
            Some(at) => (0..)
                .map(|number| [&name[..at], format!("{number}").as_bytes(), &name[at + 2..]].concat())
                .find(is_free),
            None => Some(name.to_vec()).filter(is_free),
        };
        let name = name.ok_or(Refusal::Errno(EEXIST))?;
        let is_plain = name.iter().all(|byte| !b"/:%".contains(byte) && !byte.is_ascii_whitespace());
        require(is_plain && !matches!(&name[..], b"" | b"." | b"..") && name.len() <= MAX_NAME_BYTES, EINVAL)
            .and(Ok(name))
    }

    /// Makes a link that is down, with the name and in the namespace that `settings` may give.
    fn plug(&mut self, namespace: NamespaceId, index: u32, kind: Kind, settings: &Change) -> Result<LinkId> {
        let namespace = settings.namespace.unwrap_or(namespace);
        require(self[namespace].links().len() < MAX_ENTRIES, ENOSPC)?;
        require(self[namespace].link(index).is_err(), EEXIST)?;
        let [_, _, rest @ ..] = self.random.u64(..).to_be_bytes();
        // A local address, and no group's.
        let mut link =
            Link::new(index, b"", kind, core::array::from_fn(|at| if at == 0 { rest[0] & !1 | 2 } else { rest[at] }));
        let pattern = format!("{}%d", link.kind_name().unwrap_or_default());
        link.name = self.settle_name(namespace, settings.name.unwrap_or(pattern.as_bytes()))?;
        Ok((namespace, self[namespace].insert_link(link)))
    }

    pub(crate) fn unplug(&mut self, (namespace, index): LinkId) {
        if let Kind::Veth((namespace, index)) = self[namespace].take_link(index).kind {
            self[namespace].take_link(index);
        }
    }

    /// Gives a new link the rest of its settings, or deletes it again.
    fn finish(&mut self, id: LinkId, settings: &Change) -> Result {
        let rest = Change { namespace: None, name: None, ..settings.clone() };
        self.change_link(id, &rest).inspect_err(|_| self.unplug(id))
    }

    /// Makes a bridge or a dummy. An index of zero asks for any.
    pub(crate) fn add_link(&mut self, (namespace, index): LinkId, kind: Kind, settings: &Change) -> Result {
        let id = self.plug(namespace, index, kind, settings)?;
        self.finish(id, settings)
    }

    pub(crate) fn add_pair(&mut self, namespace: NamespaceId, [own, peer]: [(u32, &Change); 2]) -> Result {
        // Linux makes the peer first, and so gives it the lower index.
        let far = self.plug(namespace, peer.0, Kind::Veth((namespace, 0)), peer.1)?;
        let near =
            self.plug(namespace, own.0, Kind::Veth(far), own.1).inspect_err(|_| drop(self[far.0].take_link(far.1)))?;
        self[far.0].link_mut(far.1).kind = Kind::Veth(near);
        self.finish(far, peer.1)?;
        self.finish(near, own.1)
    }

    pub(crate) fn delete_link(&mut self, id: LinkId) -> Result {
        require(self.link(id).kind_name().is_some(), EOPNOTSUPP).map(|()| self.unplug(id))
    }

    fn move_link(&mut self, id: LinkId, to: NamespaceId, name: Option<&[u8]>) -> Result<LinkId> {
        match self.link(id).kind {
            Kind::Cluster => return Err(Refusal::Unsupported("moving a member's eth0")),
            kind => require(!matches!(kind, Kind::Loopback | Kind::Bridge), EINVAL)?,
        }
        require(self[to].links().len() < MAX_ENTRIES, ENOSPC)?;
        let name = self.settle_name(to, name.unwrap_or(&self.link(id).name))?;
        let link = Link { name, ..self[id.0].take_link(id.1) };
        let moved = (to, self[to].insert_link(link));
        if let Kind::Veth((namespace, index)) = self.link(moved).kind {
            self[namespace].link_mut(index).kind = Kind::Veth(moved);
        }
        Ok(moved)
    }

    /// As on Linux, the parts before one that is refused stay in force.
    pub fn change_link(&mut self, mut id: LinkId, change: &Change) -> Result {
        match (change.namespace.filter(|&to| to != id.0), change.name) {
            (Some(to), name) => id = self.move_link(id, to, name)?,
            (None, Some(name)) if name != self.link(id).name => {
                self[id.0].link_mut(id.1).name = self.settle_name(id.0, name)?
            }
            (None, _) => {}
        }
        let (old_flags, (namespace, index)) = (self.flags(id), id);
        let flags = old_flags & !change.flags_mask | change.flags & change.flags_mask;
        let link = self[namespace].link_mut(index);
        if let Some(address) = change.hardware_address {
            require(address != [0; 6] && address[0] & 1 == 0, EADDRNOTAVAIL)?;
            link.hardware_address = address;
        }
        if let Some(mtu) = change.mtu.filter(|&mtu| mtu != link.mtu) {
            require(mtu >= MIN_MTU && (mtu as usize <= MTU || link.kind == Kind::Loopback), EINVAL)?;
            link.mtu = mtu;
        }
        link.queue_len = change.queue_len.unwrap_or(link.queue_len);
        change.alias.inspect(|alias| link.alias = alias.to_vec());
        if flags & !old_flags & IFF_NOARP as u32 != 0 {
            return Err(Refusal::Unsupported("a link without ARP"));
        }
        link.kept_flags = flags & KEPT_FLAGS;
        self[namespace].set_up(index, flags & IFF_UP as u32 != 0);
        change.master.map_or(Ok(()), |master| self.enslave(id, master))?;
        if let Some(is_hairpin) = change.is_hairpin {
            require(self.link(id).master.is_some(), EOPNOTSUPP)?;
            self[namespace].link_mut(index).is_hairpin = is_hairpin;
        }
        Ok(())
    }

    fn enslave(&mut self, id: LinkId, master: u32) -> Result {
        if master != 0 {
            let bridge = self[id.0].link(master).or(Err(Refusal::Errno(EINVAL)))?;
            require(bridge.kind == Kind::Bridge, EOPNOTSUPP)?;
            match self.link(id).kind {
                Kind::Cluster => return Err(Refusal::Unsupported("bridging a member's eth0")),
                Kind::Loopback => return Err(Refusal::Errno(EINVAL)),
                kind => require(kind != Kind::Bridge, ELOOP)?,
            }
        }
        self[id.0].link_mut(id.1).set_master(Some(master).filter(|&master| master != 0));
        Ok(())
    }
}
