//! Facts about the machine.

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[];
