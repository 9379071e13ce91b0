//! Calls on any descriptor.

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[];
