//! Socket addresses as programs pass them.

use crate::prelude::*;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use linux_raw_sys::net::{AF_INET, AF_INET6};
use smallvec::SmallVec;

/// The size of `sockaddr_storage`.
const MAX_BYTES: usize = 128;

/// A `sockaddr` of any family. An empty one stands for none.
pub type Address = SmallVec<[u8; 32]>;

pub fn read(from: Addr, len: i32) -> Result<Address> {
    let len = usize::try_from(len).ok().filter(|&len| len <= MAX_BYTES).ok_or(Errno::EINVAL)?;
    let mut address = Address::from_elem(0, len);
    from.read_slice(&mut address)?;
    Ok(address)
}

/// Writes as much as `*len` allows, and sets it to the whole length.
pub fn write(address: &[u8], to: Addr, len: Ptr<i32>) -> Result<()> {
    let room = usize::try_from(len.read()?).map_err(|_| Errno::EINVAL)?;
    if room > 0 && !address.is_empty() {
        to.write_slice(&address[..address.len().min(room)])?;
    }
    len.write(&(address.len() as i32))
}

pub fn domain_of(address: &[u8]) -> Result<u32> {
    address.first_chunk().map(|&bytes| u16::from_ne_bytes(bytes).into()).ok_or(Errno::EINVAL)
}

/// An address of this domain, made of these fields.
pub fn build(domain: u32, fields: &[&[u8]]) -> Address {
    let mut address = Address::from_slice((domain as u16).as_bytes());
    fields.iter().for_each(|field| address.extend_from_slice(field));
    address
}

/// The value at an offset in a structure that a program passed.
pub fn field<T: FromBytes>(bytes: &[u8], offset: usize) -> Result<T> {
    Ok(T::read_from_prefix(bytes.get(offset..).ok_or(Errno::EINVAL)?).map_err(|_| Errno::EINVAL)?.0)
}

/// Reads an IP address and port as `domain` lays them out, whatever domain the bytes name.
pub fn decode(address: &[u8], domain: u32) -> Result<SocketAddr> {
    let ip: IpAddr = match (domain, address.len()) {
        (AF_INET, 16..) => Ipv4Addr::from_octets(field(address, 4)?).into(),
        (AF_INET6, 24..) => Ipv6Addr::from_octets(field(address, 8)?).into(),
        _ => return Err(Errno::EINVAL),
    };
    Ok((ip, u16::from_be_bytes(field(address, 2)?)).into())
}

pub fn encode(address: SocketAddr, domain: u32) -> Address {
    let port = address.port().to_be_bytes();
    match address.ip() {
        IpAddr::V4(ip) if domain == AF_INET => build(AF_INET, &[&port, &ip.octets(), &[0; 8]]),
        ip => build(AF_INET6, &[&port, &[0; 4], &as_v6(ip).octets(), &[0; 4]]),
    }
}

/// An address as an IPv6 socket sees it.
pub fn as_v6(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    }
}

pub fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}
