//! The member's two interfaces and its routes, and the ioctls that list them.

use super::address;
use crate::{machine, prelude::*};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use linux_raw_sys::{
    ioctl::*,
    net::{AF_INET, net_device_flags::*},
};
use lockstep_netstack::{MTU, address::*};

pub const LOOPBACK: u32 = 1;
pub const ETHERNET: u32 = 2;
pub const QUEUE_LEN: u32 = 1000;
const NAME_BYTES: usize = 16;

pub struct Interface {
    pub index: u32,
    pub name: &'static str,
    pub flags: u32,
    /// An `ARPHRD` number.
    pub hardware_kind: u16,
    pub hardware_address: [u8; 6],
    pub mtu: u32,
    /// With the length of the network's prefix.
    pub v4: (Ipv4Addr, u8),
    pub v6: (Ipv6Addr, u8),
    pub broadcast: Option<Ipv4Addr>,
}

pub struct Route {
    pub network: IpAddr,
    pub prefix: u8,
    pub gateway: Option<IpAddr>,
}

/// All of them go through [`ETHERNET`].
pub const ROUTES: [Route; 4] = [
    Route { network: IpAddr::V4(Ipv4Addr::UNSPECIFIED), prefix: 0, gateway: Some(IpAddr::V4(GATEWAY_V4)) },
    Route { network: IpAddr::V4(NETWORK_V4), prefix: PREFIX_V4, gateway: None },
    Route { network: IpAddr::V6(NETWORK_V6), prefix: PREFIX_V6, gateway: None },
    Route { network: IpAddr::V6(Ipv6Addr::UNSPECIFIED), prefix: 0, gateway: Some(IpAddr::V6(GATEWAY_V6)) },
];

pub fn all() -> [Interface; 2] {
    const UP: u32 = IFF_UP as u32 | IFF_RUNNING as u32 | IFF_LOWER_UP as u32;
    let member = machine::boot().index;
    let [a, b, c, d] = member_v4(member).octets();
    [
        Interface {
            index: LOOPBACK,
            name: "lo",
            flags: UP | IFF_LOOPBACK as u32,
            hardware_kind: 772,
            hardware_address: [0; 6],
            mtu: 65_536,
            v4: (Ipv4Addr::LOCALHOST, 8),
            v6: (Ipv6Addr::LOCALHOST, 128),
            broadcast: None,
        },
        Interface {
            index: ETHERNET,
            name: "eth0",
            flags: UP | IFF_BROADCAST as u32 | IFF_MULTICAST as u32,
            hardware_kind: 1,
            hardware_address: [2, 0, a, b, c, d],
            mtu: MTU as u32,
            v4: (member_v4(member), PREFIX_V4),
            v6: (member_v6(member), PREFIX_V6),
            broadcast: Some(BROADCAST_V4),
        },
    ]
}

/// The interface whose name is at the start of `bytes`, up to a NUL.
pub fn named(bytes: &[u8]) -> Result<Interface> {
    let name = bytes.split(|&byte| byte == 0).next();
    all().into_iter().find(|interface| Some(interface.name.as_bytes()) == name).ok_or(Errno::ENODEV)
}

pub fn numbered(index: u32) -> Result<Interface> {
    all().into_iter().find(|interface| interface.index == index).ok_or(Errno::ENODEV)
}

pub fn netmask(prefix: u8) -> Ipv4Addr {
    Ipv4Addr::from_bits(!u32::MAX.unbounded_shr(prefix.into()))
}

/// Linux's `ifreq`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Request {
    name: [u8; NAME_BYTES],
    value: [u8; 24],
}

impl Request {
    fn new(interface: &Interface, value: &[u8]) -> Self {
        let mut request = Self::new_zeroed();
        request.name[..interface.name.len()].copy_from_slice(interface.name.as_bytes());
        request.value[..value.len()].copy_from_slice(value);
        request
    }
}

fn socket_address(ip: Ipv4Addr) -> Vec<u8> {
    address::encode((ip, 0).into(), AF_INET).to_vec()
}

pub fn ioctl(request: u32, argument: Addr) -> Result<()> {
    let describe: fn(&Interface) -> Vec<u8> = match request {
        SIOCGIFCONF => return list(argument.cast()),
        SIOCGIFNAME | SIOCGIFINDEX => |interface| interface.index.as_bytes().into(),
        SIOCGIFFLAGS => |interface| (interface.flags as u16).as_bytes().into(),
        SIOCGIFMTU => |interface| interface.mtu.as_bytes().into(),
        SIOCGIFTXQLEN => |_| QUEUE_LEN.as_bytes().into(),
        SIOCGIFMETRIC | SIOCGIFMAP => |_| Vec::new(),
        SIOCGIFADDR | SIOCGIFDSTADDR => |interface| socket_address(interface.v4.0),
        SIOCGIFNETMASK => |interface| socket_address(netmask(interface.v4.1)),
        SIOCGIFBRDADDR => |interface| socket_address(interface.broadcast.unwrap_or(Ipv4Addr::UNSPECIFIED)),
        SIOCGIFHWADDR => |interface| [interface.hardware_kind.as_bytes(), &interface.hardware_address].concat(),
        SIOCSIFFLAGS | SIOCSIFADDR | SIOCSIFNETMASK | SIOCSIFMTU | SIOCSIFHWADDR => {
            argument.cast::<Request>().read()?;
            return Err(machine::unsupported("changing a network interface", Errno::EPERM));
        }
        _ => return Err(Errno::ENOTTY),
    };
    let asked: Request = argument.cast().read()?;
    let interface =
        if request == SIOCGIFNAME { numbered(address::field(&asked.value, 0)?) } else { named(&asked.name) }?;
    argument.cast().write(&Request::new(&interface, &describe(&interface)))
}

/// Fills an `ifconf`: a length and a buffer, which is null to ask for the length.
fn list(configuration: Ptr<[usize; 2]>) -> Result<()> {
    let [room, buffer] = configuration.read()?;
    let mut requests = Vec::from(all().map(|interface| Request::new(&interface, &socket_address(interface.v4.0))));
    if buffer != 0 {
        requests.truncate((room as i32).max(0) as usize / size_of::<Request>());
        Ptr::new(buffer).write_slice(&requests)?;
    }
    configuration.cast().write(&(requests.as_bytes().len() as i32))
}
