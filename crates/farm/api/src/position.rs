//! What a node remembers of its farm's state, so that a store that is missing, foreign or older is noticed.

use serde::{Deserialize, Serialize};
use std::{fmt, num::ParseIntError, str::FromStr};

/// Drawn as a farm begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarmId(pub u64);

impl fmt::Display for FarmId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for FarmId {
    type Err = ParseIntError;
    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// One entry of a farm's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub farm: FarmId,
    /// It rises with each restore.
    pub epoch: u64,
    pub entry: u64,
    /// That of the term that wrote it, since a store that has been rolled back gives its number out again.
    pub nonce: u64,
    /// When it was written, by its leader's date. A restore gives up nothing that came after it.
    #[serde(default)]
    pub date_us: u64,
    /// How many tokens had been revoked by then.
    #[serde(default)]
    pub revocations: u64,
}
