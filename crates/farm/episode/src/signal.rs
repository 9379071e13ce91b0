//! Signals, by the names that `kill` knows.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// From number 1 on.
const NAMES: [&str; 31] = [
    "HUP", "INT", "QUIT", "ILL", "TRAP", "ABRT", "BUS", "FPE", "KILL", "USR1", "SEGV", "USR2", "PIPE", "ALRM", "TERM",
    "STKFLT", "CHLD", "CONT", "STOP", "TSTP", "TTIN", "TTOU", "URG", "XCPU", "XFSZ", "VTALRM", "PROF", "WINCH", "IO",
    "PWR", "SYS",
];

/// A signal's name without `SIG`, such as `KILL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
#[serde(try_from = "String", into = "String")]
pub struct Signal(u8);

impl Signal {
    pub const KILL: Self = Self(9);
    pub const TERM: Self = Self(15);
    pub const CONT: Self = Self(18);
    pub const STOP: Self = Self(19);

    /// It is `STOP` or `CONT`, which end nothing.
    pub fn only_pauses(self) -> bool {
        [Self::STOP, Self::CONT].contains(&self)
    }

    /// Its number on Linux.
    pub fn number(self) -> u8 {
        self.0
    }
}

/// It also reads `SIGKILL`, `kill` and `9`.
impl FromStr for Signal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let upper = text.to_ascii_uppercase();
        let is_meant =
            |(number, name): &(u8, &str)| upper.trim_start_matches("SIG") == *name || text.parse() == Ok(*number);
        (1..)
            .zip(NAMES)
            .find(is_meant)
            .map(|(number, _)| Self(number))
            .ok_or_else(|| format!("there is no signal `{text}`"))
    }
}

impl TryFrom<String> for Signal {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Signal> for String {
    fn from(signal: Signal) -> Self {
        signal.to_string()
    }
}

impl fmt::Display for Signal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(NAMES[usize::from(self.0) - 1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signal_is_read_however_kill_would_take_it() {
        let read = ["KILL", "SIGTERM", "sigcont", "19"].map(str::parse);
        assert_eq!(read, [Signal::KILL, Signal::TERM, Signal::CONT, Signal::STOP].map(Ok));
        assert!(["", "0", "32", "SIG", "HALT"].iter().all(|text| text.parse::<Signal>().is_err()));
    }
}
