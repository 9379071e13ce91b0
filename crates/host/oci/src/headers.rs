//! Finds the capabilities that `setcap` gave a layer's files.
//!
//! The tar crate splits extended headers at every line feed, and so loses a binary value that holds one.
//! This looks at the bytes that the crate reads between one entry and the next.

use std::{
    cell::RefCell,
    io::{self, Read},
};

const KEY: &[u8] = b" SCHILY.xattr.security.capability=";
const MAX_BYTES: usize = 1 << 20;

/// What has been read since the last entry. It is `None` while an entry's contents are read.
pub struct Headers(RefCell<Option<Vec<u8>>>);

struct Watched<'a, Layer>(&'a Headers, Layer);

impl Default for Headers {
    fn default() -> Self {
        Self(Some(Vec::new()).into())
    }
}

impl Headers {
    pub fn watch(&self, layer: impl Read) -> impl Read {
        Watched(self, layer)
    }

    /// Gives `unpack` the value of `security.capability` for the entry that has just begun. It is empty if there is none.
    pub fn with_capabilities<T>(&self, unpack: impl FnOnce(&[u8]) -> T) -> T {
        let bytes = self.0.take().unwrap_or_default();
        let value = bytes.windows(KEY.len()).position(|window| window == KEY).and_then(|at| {
            let value = &bytes[at + KEY.len()..];
            // The third revision adds a user to the second.
            value.get(..if value.get(3) == Some(&3) { 24 } else { 20 })
        });
        let outcome = unpack(value.unwrap_or_default());
        self.0.replace(Some(Vec::new()));
        outcome
    }
}

impl<Layer: Read> Read for Watched<'_, Layer> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = self.1.read(into)?;
        if let Some(bytes) = self.0.0.borrow_mut().as_mut().filter(|bytes| bytes.len() < MAX_BYTES) {
            bytes.extend(&into[..len]);
        }
        Ok(len)
    }
}
