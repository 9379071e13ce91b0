//! Durations, sizes, rates and dates as people write them.

use crate::limits::{MAX_CAP_BYTES, MAX_DATE_NS, MAX_DURATION_NS};
use chrono::{DateTime, FixedOffset, SecondsFormat};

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
const BIT_UNITS: [(&str, u64); 10] = [
    ("Gbit", 1_000_000_000),
    ("Mbit", 1_000_000),
    ("kbit", 1000),
    ("bit", 1),
    ("Gbps", 1_000_000_000),
    ("Mbps", 1_000_000),
    ("kbps", 1000),
    ("gbit", 1_000_000_000),
    ("mbit", 1_000_000),
    ("Kbit", 1000),
];

/// A quantity that cannot be read.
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
    let bytes = sum_terms(text, &SIZE_UNITS).or((text.trim() == "0").then_some(0)).ok_or_else(|| {
        error("not a size", "write a number and a unit (KiB, MiB, GiB, MB or GB), such as \"512MiB\"")
    })?;
    at_most(bytes, MAX_CAP_BYTES).ok_or_else(|| error("too large", "the largest size is 1TiB"))
}

/// Reads `10Mbit`, `10Mbit/s` or `1MiB/s` as bits a second.
pub fn parse_rate(text: &str) -> Result<u64, UnitError> {
    let amount = text.trim().trim_end_matches("/s");
    let bits = sum_terms(amount, &BIT_UNITS).or_else(|| Some(sum_terms(amount, &SIZE_UNITS)?.saturating_mul(8)));
    bits.and_then(|bits| at_most(bits, MAX_CAP_BYTES)).ok_or_else(|| UnitError {
        message: format!("`{text}` is not a bandwidth"),
        help: "write a number and a unit, such as \"10Mbit/s\" or \"1MiB/s\", up to 1000Gbit/s",
    })
}

/// Reads `2027-01-05T12:00:00Z` as nanoseconds from the Unix epoch.
pub fn parse_date(text: &str) -> Result<u64, UnitError> {
    let error = |what, help| UnitError { message: format!("`{text}` is {what}"), help };
    let date = text
        .parse::<DateTime<FixedOffset>>()
        .map_err(|_| error("not a date", "write a day, a time and a zone, such as \"2027-01-05T12:00:00Z\""))?;
    let ns = date.timestamp_nanos_opt().and_then(|ns| at_most(ns.try_into().ok()?, MAX_DATE_NS));
    ns.ok_or_else(|| error("out of range", "use a date from 1970 to 2199"))
}

/// Writes a date exactly, in UTC.
pub fn format_date(ns: u64) -> String {
    DateTime::from_timestamp_nanos(ns.cast_signed()).to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

/// Writes bits a second exactly.
pub fn format_rate(bits_per_second: u64) -> String {
    format_exact(bits_per_second, &BIT_UNITS) + "/s"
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
