//! Futexes.

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[];
