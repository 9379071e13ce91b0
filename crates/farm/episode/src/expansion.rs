//! Bounds what a small file comes to, while it is being expanded.

use crate::{Invalid, limits::MAX_EXPANDED_BYTES};
use std::{cell::Cell, rc::Rc};

/// The bytes that one file or project has come to so far. Its clones share the count.
#[derive(Clone, Default)]
pub struct Expansion(Rc<Cell<usize>>);

impl Expansion {
    /// Once it has failed, it always does.
    pub fn add(&self, bytes: usize) -> Result<(), Invalid> {
        self.0.set(self.0.get().saturating_add(bytes));
        if self.0.get() <= MAX_EXPANDED_BYTES {
            return Ok(());
        }
        let message = format!("with all spelled out, it comes to over {} MiB", MAX_EXPANDED_BYTES >> 20);
        Err(Invalid::new("", message, "repeat less, and keep data in files of its own"))
    }
}
