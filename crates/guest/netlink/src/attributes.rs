//! The layout that all messages share: a fixed part, and then attributes.

use crate::{Refusal, Result};
use alloc::vec::Vec;
use core::net::IpAddr;
use linux_raw_sys::{
    errno::{EAFNOSUPPORT, EINVAL},
    net::{AF_INET, AF_INET6},
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const INVALID: Refusal = Refusal::Errno(EINVAL);
/// The rest of an attribute's type says how its value is laid out.
const TYPE_MASK: u16 = 0x3fff;

/// A message's body, as it is built.
#[derive(Clone, Default, PartialEq)]
pub struct Body(pub Vec<u8>);

impl Body {
    pub fn new(fixed: impl IntoBytes + Immutable) -> Self {
        Self(fixed.as_bytes().to_vec())
    }

    pub fn with(mut self, kind: u32, value: &[u8]) -> Self {
        self.0.extend_from_slice([4 + value.len() as u16, kind as u16].as_bytes());
        self.0.extend_from_slice(value);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self
    }

    pub fn with_optional(self, kind: u32, value: Option<impl AsRef<[u8]>>) -> Self {
        value.into_iter().fold(self, |body, value| body.with(kind, value.as_ref()))
    }

    pub fn with_number(self, kind: u32, number: impl Into<Option<u32>>) -> Self {
        self.with_optional(kind, number.into().map(u32::to_ne_bytes))
    }

    pub fn with_text(self, kind: u32, text: Option<&[u8]>) -> Self {
        self.with_optional(kind, text.map(|text| [text, &[0]].concat()))
    }

    pub fn with_ip(self, kind: u32, ip: impl Into<Option<IpAddr>>) -> Self {
        match ip.into() {
            Some(IpAddr::V4(ip)) => self.with(kind, &ip.octets()),
            Some(IpAddr::V6(ip)) => self.with(kind, &ip.octets()),
            None => self,
        }
    }
}

/// Those of a request that nobody has taken yet.
#[derive(Default)]
pub struct Attributes<'a>(Vec<(u32, &'a [u8])>);

/// Splits a request into its fixed part and its attributes.
pub fn parse<Fixed: FromBytes>(body: &[u8]) -> Result<(Fixed, Attributes<'_>)> {
    let (fixed, mut rest) = Fixed::read_from_prefix(body).or(Err(INVALID))?;
    let mut all = Vec::new();
    // As on Linux, what does not parse is left aside.
    while let Ok(([len, kind], _)) = <[u16; 2]>::read_from_prefix(rest)
        && let Some(value) = rest.get(4..len.into())
    {
        all.push(((kind & TYPE_MASK).into(), value));
        rest = rest.get(usize::from(len).next_multiple_of(4)..).unwrap_or_default();
    }
    Ok((fixed, Attributes(all)))
}

impl<'a> IntoIterator for Attributes<'a> {
    type Item = (u32, &'a [u8]);
    type IntoIter = alloc::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a> Attributes<'a> {
    /// If it is given twice, the last counts.
    pub fn bytes(&mut self, kind: u32) -> Option<&'a [u8]> {
        self.0.extract_if(.., |(other, _)| *other == kind).last().map(|(_, value)| value)
    }

    pub fn value<T: FromBytes>(&mut self, kind: u32) -> Result<Option<T>> {
        self.bytes(kind).map(|bytes| T::read_from_prefix(bytes).map(|(value, _)| value).or(Err(INVALID))).transpose()
    }

    pub fn text(&mut self, kind: u32) -> Option<&'a [u8]> {
        self.bytes(kind)?.split(|&byte| byte == 0).next()
    }

    pub fn ip(&mut self, kind: u32, family: u8) -> Result<Option<IpAddr>> {
        match unspecified(family)? {
            IpAddr::V4(_) => Ok(self.value::<[u8; 4]>(kind)?.map(IpAddr::from)),
            IpAddr::V6(_) => Ok(self.value::<[u8; 16]>(kind)?.map(IpAddr::from)),
        }
    }

    pub fn nested(&mut self, kind: u32) -> Result<Self> {
        parse::<()>(self.bytes(kind).unwrap_or_default()).map(|((), attributes)| attributes)
    }

    /// Takes those that cannot make a difference here.
    pub fn pass_over(&mut self, kinds: &[u32]) {
        self.0.retain(|(kind, _)| !kinds.contains(kind));
    }

    /// Refuses what is left, unless it only turns something off.
    pub fn finish(self, what: &'static str) -> Result {
        let is_zero = self.0.iter().all(|(_, value)| value.iter().all(|&byte| byte == 0));
        if is_zero { Ok(()) } else { Err(Refusal::Unsupported(what)) }
    }
}

pub fn family_of(ip: IpAddr) -> u8 {
    (if ip.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

/// The address of all zeroes.
pub fn unspecified(family: u8) -> Result<IpAddr> {
    match family.into() {
        AF_INET => Ok([0; 4].into()),
        AF_INET6 => Ok([0u8; 16].into()),
        _ => Err(Refusal::Errno(EAFNOSUPPORT)),
    }
}
