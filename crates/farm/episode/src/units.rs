//! Durations and sizes as people write them.

use crate::limits::{MAX_CAP_BYTES, MAX_DURATION_NS};

const SECOND: u64 = 1_000_000_000;
const TIME_UNITS: [(&str, u64); 8] = [
    ("d", 86_400 * SECOND),
    ("h", 3600 * SECOND),
    ("m", 60 * SECOND),
    ("s", SECOND),
    ("ms", 1_000_000),
    ("us", 1000),
    ("µs", 1000),
    ("ns", 1),
];
const SIZE_UNITS: [(&str, u64); 9] = [
    ("TiB", 1 << 40),
    ("GiB", 1 << 30),
    ("MiB", 1 << 20),
    ("KiB", 1 << 10),
    ("B", 1),
    ("TB", 1_000_000_000_000),
    ("GB", 1_000_000_000),
    ("MB", 1_000_000),
    ("kB", 1000),
];

/// A duration or size that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}; {help}")]
pub struct UnitError {
    pub message: String,
    pub help: &'static str,
}

/// Reads `90s`, `1.5m` or `1m30s` as nanoseconds.
pub fn parse_duration(text: &str) -> Result<u64, UnitError> {
    let error = |what, help| UnitError { message: format!("`{text}` is {what}"), help };
    let ns = sum_terms(text, &TIME_UNITS).ok_or_else(|| {
        error("not a duration", "write a number and a unit (us, ms, s, m, h or d), such as \"90s\" or \"1.5h\"")
    })?;
    at_most(ns, MAX_DURATION_NS).ok_or_else(|| error("too long", "the longest duration is 3650d"))
}

/// Reads `512MiB` or `2GB` as bytes.
pub fn parse_size(text: &str) -> Result<u64, UnitError> {
    let error = |what, help| UnitError { message: format!("`{text}` is {what}"), help };
    let bytes = sum_terms(text, &SIZE_UNITS).ok_or_else(|| {
        error("not a size", "write a number and a unit (KiB, MiB, GiB, MB or GB), such as \"512MiB\"")
    })?;
    at_most(bytes, MAX_CAP_BYTES).ok_or_else(|| error("too large", "the largest size is 1TiB"))
}

/// Writes a duration exactly, in the largest unit that divides it.
pub fn format_duration(ns: u64) -> String {
    if ns == 0 { "0s".to_owned() } else { format_exact(ns, &TIME_UNITS) }
}

/// Writes a size exactly, in the largest binary unit that divides it.
pub fn format_size(bytes: u64) -> String {
    if bytes == 0 { "0B".to_owned() } else { format_exact(bytes, &SIZE_UNITS) }
}

fn format_exact(value: u64, units: &[(&str, u64)]) -> String {
    let (name, scale) = units.iter().find(|(_, scale)| value.is_multiple_of(*scale)).expect("one unit is 1");
    format!("{}{name}", value / scale)
}

fn at_most(value: u128, limit: u64) -> Option<u64> {
    u64::try_from(value).ok().filter(|&value| value <= limit)
}

/// Adds up terms of a decimal number and a unit. It uses integers, since a float would make `0.1s` inexact.
fn sum_terms(text: &str, units: &[(&str, u64)]) -> Option<u128> {
    let numeric = |c: char| c.is_ascii_digit() || c == '.';
    let mut rest = text.trim();
    let mut total = 0u128;
    loop {
        let (number, after) = rest.split_at(rest.find(|c| !numeric(c))?);
        let (unit, after) = after.split_at(after.find(numeric).unwrap_or(after.len()));
        let scale = u128::from(units.iter().find(|(name, _)| *name == unit.trim())?.1);
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits: u128 = [whole, fraction].concat().parse().ok()?;
        let divisor = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
        total = total.saturating_add(digits.saturating_mul(scale) / divisor);
        if after.is_empty() {
            return Some(total);
        }
        rest = after;
    }
}
