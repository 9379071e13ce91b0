//! The ring in which a program finds the completions of its asynchronous I/O, with or without a call.
//!
//! It is the program's memory, and may hold anything. Only the head is believed, and only within the ring's size.

use crate::{mm::page_ceil, prelude::*};
use core::mem::offset_of;

const MAGIC: u32 = 0xa10a_10a1;

/// Linux's `aio_ring`. The slots follow it.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    id: u32,
    slots: u32,
    head: u32,
    tail: u32,
    magic: u32,
    compatible_features: u32,
    incompatible_features: u32,
    len: u32,
}

/// Linux's `io_event`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Completion {
    pub data: u64,
    pub request: usize,
    pub results: [i64; 2],
}

/// Gives the address of an offset in the ring, if the program still maps it there.
pub type Locate<'a> = &'a dyn Fn(usize) -> Result<Addr>;

/// What the kernel knows of it for sure.
pub struct Ring {
    slots: u32,
    tail: Cell<u32>,
}

fn offset_of_slot(slot: u32) -> usize {
    size_of::<Header>() + slot as usize * size_of::<Completion>()
}

impl Ring {
    /// Linux rounds up as generously, and programs count on it.
    pub fn with_room_for(events: u32) -> Self {
        let bytes = page_ceil(offset_of_slot(2 * events + 2));
        Self { slots: ((bytes - size_of::<Header>()) / size_of::<Completion>()) as u32, tail: Cell::new(0) }
    }

    pub fn bytes(&self) -> usize {
        offset_of_slot(self.slots)
    }

    pub fn write_header(&self, start: Addr) -> Result<()> {
        let len = size_of::<Header>() as u32;
        start.cast().write(&Header {
            slots: self.slots,
            magic: MAGIC,
            compatible_features: 1,
            len,
            ..Header::default()
        })
    }

    fn head(&self, locate: Locate) -> Result<u32> {
        Ok(locate(offset_of!(Header, head))?.cast::<u32>().read()? % self.slots)
    }

    /// How many more it can hold. One slot stays empty, so that a full ring does not look like an empty one.
    pub fn room(&self, locate: Locate) -> Result<u32> {
        Ok((self.head(locate)? + self.slots - 1 - self.tail.get()) % self.slots)
    }

    pub fn push(&self, locate: Locate, completion: &Completion) -> Result<()> {
        let next = (self.tail.get() + 1) % self.slots;
        locate(offset_of_slot(self.tail.get()))?.cast().write(completion)?;
        locate(offset_of!(Header, tail))?.cast().write(&next)?;
        self.tail.set(next);
        Ok(())
    }

    /// Moves up to `most` completions out. After an error, all are still there.
    pub fn take(&self, locate: Locate, to: Ptr<Completion>, most: usize) -> Result {
        let (mut head, mut count) = (self.head(locate)?, 0);
        while count < most && head != self.tail.get() {
            to.at(count).write(&locate(offset_of_slot(head))?.cast().read()?)?;
            (head, count) = ((head + 1) % self.slots, count + 1);
        }
        if count > 0 {
            locate(offset_of!(Header, head))?.cast().write(&head)?;
        }
        Ok(count)
    }
}
