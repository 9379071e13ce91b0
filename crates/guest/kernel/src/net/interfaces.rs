//! The ioctls that list and change a namespace's links, as `ifconfig` uses them.

use super::{
    address::{self, field},
    netlink,
    network::Network,
};
use crate::prelude::*;
use core::net::{IpAddr, Ipv4Addr};
use linux_raw_sys::{general::CAP_NET_ADMIN, ioctl::*, net::AF_INET};
use lockstep_routing::{Address, Change, IpNet, Link, Namespace};

const NAME_BYTES: usize = 16;
const SIOCETHTOOL: u32 = 0x8946;

/// Linux's `ifreq`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Request {
    name: [u8; NAME_BYTES],
    value: [u8; 24],
}

impl Request {
    fn new(name: &[u8], value: &[u8]) -> Self {
        let mut request = Self::new_zeroed();
        request.name[..name.len()].copy_from_slice(name);
        request.value[..value.len()].copy_from_slice(value);
        request
    }

    fn name(&self) -> &[u8] {
        self.name[..NAME_BYTES - 1].split(|&byte| byte == 0).next().unwrap_or_default()
    }
}

/// A link's first IPv4 address.
pub fn address_v4(tables: &Namespace, link: u32) -> Result<&Address> {
    tables.addresses().iter().find(|it| it.link == link && it.net.addr().is_ipv4()).ok_or(Errno::EADDRNOTAVAIL)
}

fn socket_address(ip: IpAddr) -> Vec<u8> {
    address::encode((ip, 0).into(), AF_INET).to_vec()
}

pub fn ioctl(network: &Network, request: u32, argument: Addr) -> Result<()> {
    match request {
        SIOCGIFCONF => list(&network.tables(), argument.cast()),
        SIOCGIFNAME | SIOCGIFINDEX | SIOCGIFFLAGS | SIOCGIFMTU | SIOCGIFTXQLEN | SIOCGIFMETRIC | SIOCGIFMAP
        | SIOCGIFADDR | SIOCGIFDSTADDR | SIOCGIFNETMASK | SIOCGIFBRDADDR | SIOCGIFHWADDR => {
            argument.cast().write(&describe(network, request, &argument.cast().read()?)?)
        }
        SIOCSIFFLAGS | SIOCSIFMTU | SIOCSIFTXQLEN | SIOCSIFHWADDR | SIOCSIFADDR | SIOCSIFNETMASK | SIOCSIFBRDADDR => {
            let asked = argument.cast().read()?;
            super::may(CAP_NET_ADMIN).then_some(()).ok_or(Errno::EPERM)?;
            change(network, request, &asked).inspect(|()| netlink::announce_changes())
        }
        SIOCETHTOOL => {
            network.tables().link_named(argument.cast::<Request>().read()?.name())?;
            Err(crate::machine::unsupported("ioctl SIOCETHTOOL", Errno::EOPNOTSUPP))
        }
        _ => Err(Errno::ENOTTY),
    }
}

fn describe(network: &Network, request: u32, asked: &Request) -> Result<Request> {
    let tables = network.tables();
    let link: &Link =
        if request == SIOCGIFNAME { tables.link(field(&asked.value, 0)?) } else { tables.link_named(asked.name()) }?;
    let address = address_v4(&tables, link.index);
    let value = match request {
        SIOCGIFNAME | SIOCGIFINDEX => link.index.as_bytes().into(),
        SIOCGIFFLAGS => (network.topology.borrow().flags((network.id, link.index)) as u16).as_bytes().into(),
        SIOCGIFMTU => link.mtu.as_bytes().into(),
        SIOCGIFTXQLEN => link.queue_len.as_bytes().into(),
        SIOCGIFADDR | SIOCGIFDSTADDR => socket_address(address?.net.addr()),
        SIOCGIFNETMASK => socket_address(address?.net.netmask()),
        SIOCGIFBRDADDR => socket_address(address?.broadcast.unwrap_or(Ipv4Addr::UNSPECIFIED.into())),
        SIOCGIFHWADDR => [link.hardware_kind().as_bytes(), &link.hardware_address].concat(),
        _ => Vec::new(),
    };
    Ok(Request::new(&link.name, &value))
}

fn change(network: &Network, request: u32, asked: &Request) -> Result<()> {
    let (index, value) = (network.tables().link_named(asked.name())?.index, &asked.value);
    let change = match request {
        SIOCSIFFLAGS => {
            Change { flags: field::<u16>(value, 0)?.into(), flags_mask: u16::MAX.into(), ..Change::default() }
        }
        SIOCSIFMTU => Change { mtu: Some(field(value, 0)?), ..Change::default() },
        SIOCSIFTXQLEN => Change { queue_len: Some(field(value, 0)?), ..Change::default() },
        SIOCSIFHWADDR => Change { hardware_address: Some(field(value, 2)?), ..Change::default() },
        _ => {
            let ip = address::decode(value, AF_INET)?.ip();
            return change_address(&mut network.topology.borrow_mut()[network.id], index, request, ip);
        }
    };
    Ok(network.topology.borrow_mut().change_link((network.id, index), &change)?)
}

/// Replaces a link's first IPv4 address with one that differs in the part that `request` names.
fn change_address(tables: &mut Namespace, link: u32, request: u32, ip: IpAddr) -> Result<()> {
    let old = address_v4(tables, link).cloned();
    let with_broadcast =
        |net: IpNet| Address { broadcast: (net.prefix_len() < 31).then(|| net.broadcast()), ..Address::new(link, net) };
    let new = match request {
        SIOCSIFBRDADDR => Address { broadcast: Some(ip), ..old.clone()? },
        SIOCSIFNETMASK => with_broadcast(IpNet::with_netmask(old.clone()?.net.addr(), ip).or(Err(Errno::EINVAL))?),
        // The network is that of the address's class.
        _ => match address::octets(ip)[0].leading_ones() {
            class @ 0..=2 => with_broadcast(IpNet::new_assert(ip, 8 * (class as u8 + 1))),
            _ => return Err(Errno::EINVAL),
        },
    };
    if let Ok(old) = old {
        tables.delete_address(link, |address| *address == old)?;
    }
    Ok(tables.add_address(new, true)?)
}

/// Fills an `ifconf`: a length and a buffer, which is null to ask for the length.
fn list(tables: &Namespace, configuration: Ptr<[usize; 2]>) -> Result<()> {
    let [room, buffer] = configuration.read()?;
    let addresses = tables.addresses().iter().filter(|address| address.net.addr().is_ipv4());
    let mut requests: Vec<_> =
        addresses.map(|it| Request::new(tables.label_of(it), &socket_address(it.net.addr()))).collect();
    if buffer != 0 {
        requests.truncate((room as i32).max(0) as usize / size_of::<Request>());
        Ptr::new(buffer).write_slice(&requests)?;
    }
    configuration.cast().write(&(requests.as_bytes().len() as i32))
}
