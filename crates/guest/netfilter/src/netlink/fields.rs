//! The kinds of attribute that netfilter's messages share. Their numbers are big-endian.

use crate::{MILLISECOND, rules::Counter};
use alloc::vec::Vec;
use linux_raw_sys::errno::{EINVAL, ENOENT, ERANGE};
use lockstep_netlink::{Attributes, Body, Refusal, Result, parse, require};

pub const INVALID: Refusal = Refusal::Errno(EINVAL);
pub const ABSENT: Refusal = Refusal::Errno(ENOENT);

const LIST_ENTRY: u32 = 1;
const DATA_VALUE: u32 = 1;
pub const DATA_VERDICT: u32 = 2;
const COUNTER_BYTES: u32 = 1;
const COUNTER_PACKETS: u32 = 2;

const MAX_NAME_BYTES: usize = 255;
const MAX_NOTE_BYTES: usize = 256;
pub const MAX_VALUE_BYTES: usize = 64;

pub trait Read<'a> {
    fn number(&mut self, kind: u32) -> Result<Option<u32>>;
    fn needed(&mut self, kind: u32) -> Result<u32>;
    fn long(&mut self, kind: u32) -> Result<Option<u64>>;
    /// It is given in milliseconds, of which zero are none.
    fn time_ns(&mut self, kind: u32) -> Result<Option<u64>>;
    fn name(&mut self, kind: u32) -> Result<Option<&'a [u8]>>;
    fn note(&mut self, kind: u32) -> Result<Option<Vec<u8>>>;
    /// Bytes for registers.
    fn data(&mut self, kind: u32) -> Result<Option<&'a [u8]>>;
    /// The entries of a list, each of which is some attributes.
    fn list(&mut self, kind: u32) -> Result<Vec<Attributes<'a>>>;
    /// Takes these attributes for those of a counter.
    fn counter(&mut self) -> Result<Counter>;
}

pub fn attributes_of(bytes: &[u8]) -> Result<Attributes<'_>> {
    parse::<()>(bytes).map(|((), attributes)| attributes)
}

/// The bytes that some attributes hold, as opposed to a verdict.
pub fn value_of<'a>(mut data: Attributes<'a>) -> Result<&'a [u8]> {
    data.bytes(DATA_VALUE).filter(|value| (1..=MAX_VALUE_BYTES).contains(&value.len())).ok_or(INVALID)
}

impl<'a> Read<'a> for Attributes<'a> {
    fn number(&mut self, kind: u32) -> Result<Option<u32>> {
        Ok(self.value(kind)?.map(u32::from_be_bytes))
    }

    fn needed(&mut self, kind: u32) -> Result<u32> {
        self.number(kind)?.ok_or(INVALID)
    }

    fn long(&mut self, kind: u32) -> Result<Option<u64>> {
        Ok(self.value(kind)?.map(u64::from_be_bytes))
    }

    fn time_ns(&mut self, kind: u32) -> Result<Option<u64>> {
        let given = self.long(kind)?.filter(|&milliseconds| milliseconds != 0);
        given.map(|milliseconds| milliseconds.checked_mul(MILLISECOND).ok_or(Refusal::Errno(ERANGE))).transpose()
    }

    fn name(&mut self, kind: u32) -> Result<Option<&'a [u8]>> {
        let name = self.text(kind);
        require(name.is_none_or(|name| name.len() <= MAX_NAME_BYTES), ERANGE).and(Ok(name))
    }

    fn note(&mut self, kind: u32) -> Result<Option<Vec<u8>>> {
        let note = self.bytes(kind);
        require(note.is_none_or(|note| note.len() <= MAX_NOTE_BYTES), ERANGE).and(Ok(note.map(Vec::from)))
    }

    fn data(&mut self, kind: u32) -> Result<Option<&'a [u8]>> {
        self.bytes(kind).map(|bytes| value_of(attributes_of(bytes)?)).transpose()
    }

    fn list(&mut self, kind: u32) -> Result<Vec<Attributes<'a>>> {
        self.nested(kind)?.into_iter().map(|(_, entry)| attributes_of(entry)).collect()
    }

    fn counter(&mut self) -> Result<Counter> {
        let (packets, bytes) = (self.long(COUNTER_PACKETS)?, self.long(COUNTER_BYTES)?);
        Ok(Counter { packets: packets.unwrap_or(0).into(), bytes: bytes.unwrap_or(0).into() })
    }
}

pub trait Build {
    fn number(self, kind: u32, number: impl Into<Option<u32>>) -> Self;
    fn long(self, kind: u32, number: impl Into<Option<u64>>) -> Self;
    fn time_ns(self, kind: u32, ns: Option<u64>) -> Self;
    fn name(self, kind: u32, name: &[u8]) -> Self;
    fn nested(self, kind: u32, inner: impl Into<Option<Body>>) -> Self;
    fn data(self, kind: u32, value: Option<&[u8]>) -> Self;
    fn list(self, kind: u32, entries: impl IntoIterator<Item = Body>) -> Self;
    /// Adds the attributes of a counter.
    fn counter(self, counter: &Counter) -> Self;
}

impl Build for Body {
    fn number(self, kind: u32, number: impl Into<Option<u32>>) -> Self {
        self.with_optional(kind, number.into().map(u32::to_be_bytes))
    }

    fn long(self, kind: u32, number: impl Into<Option<u64>>) -> Self {
        self.with_optional(kind, number.into().map(u64::to_be_bytes))
    }

    fn time_ns(self, kind: u32, ns: Option<u64>) -> Self {
        self.long(kind, ns.map(|ns| ns / MILLISECOND))
    }

    fn name(self, kind: u32, name: &[u8]) -> Self {
        self.with_text(kind, Some(name))
    }

    fn nested(self, kind: u32, inner: impl Into<Option<Body>>) -> Self {
        self.with_optional(kind, inner.into().map(|inner| inner.0))
    }

    fn data(self, kind: u32, value: Option<&[u8]>) -> Self {
        self.nested(kind, value.map(|value| Self::default().with(DATA_VALUE, value)))
    }

    fn list(self, kind: u32, entries: impl IntoIterator<Item = Body>) -> Self {
        self.nested(kind, entries.into_iter().fold(Self::default(), |list, entry| list.nested(LIST_ENTRY, entry)))
    }

    fn counter(self, counter: &Counter) -> Self {
        self.long(COUNTER_BYTES, counter.bytes.get()).long(COUNTER_PACKETS, counter.packets.get())
    }
}
