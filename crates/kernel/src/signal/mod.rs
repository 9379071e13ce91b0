//! Signals.

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[];
