//! Signals, by the names that `kill` knows.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// From number 1 on.
const NAMES: [&str; 31] = [
    "HUP", "INT", "QUIT", "ILL", "TRAP", "ABRT", "BUS", "FPE", "KILL", "USR1", "SEGV", "USR2", "PIPE", "ALRM", "TERM",
    "STKFLT", "CHLD", "CONT", "STOP", "TSTP", "TTIN", "TTOU", "URG", "XCPU", "XFSZ", "VTALRM", "PROF", "WINCH", "IO",
    "PWR", "SYS",
];

/// The real-time signals, as glibc and Docker number them.
const RTMIN: u8 = 34;
pub const LAST: u8 = 64;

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
    pub const WINCH: Self = Self(28);

    /// It is `STOP` or `CONT`, which end nothing.
    pub fn only_pauses(self) -> bool {
        [Self::STOP, Self::CONT].contains(&self)
    }

    /// The number of a container's stop signal, which may also be a real-time one, as systemd's `SIGRTMIN+3` is.
    pub fn read_stop_signal(text: &str) -> Result<u8, String> {
        let upper = text.to_ascii_uppercase();
        let name = upper.trim_start_matches("SIG");
        let from =
            |base: u8, rest: &str| base.checked_add_signed(if rest.is_empty() { 0 } else { rest.parse().ok()? });
        let real_time = match name.split_at_checked(5) {
            Some(("RTMIN", rest)) => from(RTMIN, rest),
            Some(("RTMAX", rest)) => from(LAST, rest),
            _ => text.parse().ok(),
        };
        real_time.filter(|number| (RTMIN..=LAST).contains(number)).map_or_else(|| text.parse().map(Self::number), Ok)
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
    fn a_stop_signal_may_be_a_real_time_one() {
        let read = ["SIGQUIT", "int", "15", "SIGRTMIN+3", "RTMIN", "SIGRTMAX-1", "37"].map(Signal::read_stop_signal);
        assert_eq!(read, [3, 2, 15, 37, 34, 63, 37].map(Ok));
        assert!(["", "0", "65", "RTMIN-1", "RTMAX+1", "HALT"].iter().all(|it| Signal::read_stop_signal(it).is_err()));
    }

    #[test]
    fn a_signal_is_read_however_kill_would_take_it() {
        let read = ["KILL", "SIGTERM", "sigcont", "19"].map(str::parse);
        assert_eq!(read, [Signal::KILL, Signal::TERM, Signal::CONT, Signal::STOP].map(Ok));
        assert!(["", "0", "32", "SIG", "HALT"].iter().all(|text| text.parse::<Signal>().is_err()));
    }
}
