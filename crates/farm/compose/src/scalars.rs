//! YAML's values without quotes, as Compose spells them.

use crate::node::Value;
use chrono::{FixedOffset, NaiveDate};
use regex::Regex;
use std::sync::LazyLock;

/// A time has a zone just if it follows a `T`.
static TIMESTAMP: LazyLock<Regex> = LazyLock::new(|| {
    let time = r"(\d\d?):(\d\d?):(\d\d?)(?:[.,](\d{1,9})\d*)?(Z|[+-]\d\d:\d\d)?";
    Regex::new(&format!(r"(?-u)^(\d{{4}})-(\d\d?)-(\d\d?)(?:(?:([Tt])| +){time})?$")).expect("it is valid")
});

/// What has no quotes may be a number, which Compose then spells in its own way: `1.10` reaches a program as `1.1`.
pub fn plain(text: &str) -> Value {
    match text {
        "" | "~" | "null" | "Null" | "NULL" => Value::Null,
        "True" | "TRUE" | "False" | "FALSE" => Value::Text(text.to_lowercase()),
        _ => Value::Text(number(text).unwrap_or_else(|| text.to_owned())),
    }
}

fn number(text: &str) -> Option<String> {
    let sign = if text.starts_with('-') { "-" } else { "" };
    let digits = Some(text.strip_prefix(['-', '+']).unwrap_or(text));
    let digits =
        digits.filter(|it| it.starts_with(|c: char| c.is_ascii_digit() || c == '.'))?.replace('_', "").to_lowercase();
    let in_base = |(prefix, base)| u64::from_str_radix(digits.strip_prefix(prefix)?, base).ok();
    if let Some(whole) = [("0x", 16), ("0o", 8), ("0b", 2), ("0", 8), ("", 10)].into_iter().find_map(in_base) {
        return Some(format!("{sign}{whole}"));
    }
    let real = digits.parse::<f64>().ok()?;
    let scientific = format!("{real:e}");
    let (mantissa, exponent) = scientific.split_once('e')?;
    Some(match exponent.parse::<i32>().ok()? {
        -4..6 => format!("{sign}{real}"),
        exponent => format!("{sign}{mantissa}e{exponent:+03}"),
    })
}

pub fn timestamp(text: &str) -> Option<String> {
    let parts = TIMESTAMP.captures(text).filter(|parts| parts.get(4).is_some() == parts.get(9).is_some())?;
    let part = |nth| parts.get(nth).map_or("", |part| part.as_str());
    let [year, month, day, hour, minute, second] = [1, 2, 3, 5, 6, 7].map(|nth| part(nth).parse().unwrap_or(0u32));
    let time = NaiveDate::from_ymd_opt(year.cast_signed(), month, day)?.and_hms_opt(hour, minute, second)?;
    let fraction = format!(".{}", part(8));
    let zone = match part(9).parse::<FixedOffset>() {
        Ok(offset) if offset.local_minus_utc() != 0 => format!("{offset} {offset}").replace(':', ""),
        _ => "+0000 UTC".to_owned(),
    };
    Some(format!("{time}{} {zone}", fraction.trim_end_matches('0').trim_end_matches('.')))
}
