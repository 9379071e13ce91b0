//! Clocks and sleeps.

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[];
