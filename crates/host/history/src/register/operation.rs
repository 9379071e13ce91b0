//! Operations on a key, as a driver records them.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_json::value::RawValue;
use std::{collections::BTreeMap, fmt};

const MAX_DEPTH: usize = 120;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operation {
    pub action: Action,
    pub call_ns: i64,
    /// Without it, the operation may take effect at any time after its call, or never.
    pub return_ns: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Read(Value),
    Write(Value),
    /// From the first value to the second.
    CompareAndSet(Value, Value),
    /// The key did not hold the first value.
    RefusedCompareAndSet(Value, Value),
}

impl Action {
    /// What the key held, if the operation is done. A refusal shows no value, since a key that is lost refuses too.
    pub fn seen(&self) -> Option<&Value> {
        match self {
            Self::Read(value) | Self::CompareAndSet(value, _) => Some(value),
            Self::Write(_) | Self::RefusedCompareAndSet(..) => None,
        }
    }
}

/// Any JSON, in one spelling for each meaning. Numbers keep all their digits, and `1.0` is `1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Value(String);

impl Value {
    pub fn null() -> Self {
        Self("null".to_owned())
    }

    pub fn of(value: Option<crate::value::Value>) -> Self {
        value.map_or_else(Self::null, |value| Self(value.to_string()))
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        spell(&Box::<RawValue>::deserialize(deserializer)?, 0).map(Self).map_err(Error::custom)
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.0.clone()).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

fn spell(json: &RawValue, depth: usize) -> serde_json::Result<String> {
    let text = json.get();
    Ok(match text.bytes().next() {
        _ if depth > MAX_DEPTH => return Err(Error::custom("a value is nested too deeply")),
        Some(b'[') => {
            let items = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(|item| spell(item, depth + 1));
            format!("[{}]", items.collect::<Result<Vec<_>, _>>()?.join(","))
        }
        Some(b'{') => {
            let entry = |(key, value)| Ok(format!("{}:{}", serde_json::to_string(&key)?, spell(value, depth + 1)?));
            let entries = serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?.into_iter().map(entry);
            format!("{{{}}}", entries.collect::<serde_json::Result<Vec<_>>>()?.join(","))
        }
        Some(b'"') => serde_json::to_string(&serde_json::from_str::<String>(text)?)?,
        Some(b'-' | b'0'..=b'9') => spell_number(text).ok_or_else(|| Error::custom("an exponent is too large"))?,
        _ => text.to_owned(),
    })
}

pub fn spell_number(text: &str) -> Option<String> {
    let (sign, text) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (decimal, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    let all = [whole, fraction].concat();
    let zeros = all.len() - all.trim_end_matches('0').len();
    let (digits, exponent) =
        (all.trim_matches('0'), i64::from(exponent.parse::<i32>().ok()?) + zeros as i64 - fraction.len() as i64);
    let places = exponent.unsigned_abs() as usize;
    Some(match exponent {
        _ if digits.is_empty() => "0".to_owned(),
        0..=20 => format!("{sign}{digits}{}", "0".repeat(places)),
        ..0 if places < digits.len() => {
            let (whole, fraction) = digits.split_at(digits.len() - places);
            format!("{sign}{whole}.{fraction}")
        }
        -20..0 => format!("{sign}0.{digits:0>places$}"),
        _ => format!("{sign}{digits}e{exponent}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_equal_just_if_they_mean_the_same() {
        let meanings: [&[&str]; 9] = [
            &["1", "1.0", "10e-1", "0.1E+1"],
            &["0", "-0.0", "0e5"],
            &["-0.05", "-5e-2"],
            &["1.5", "15e-1"],
            &["129127208515966861313"],
            &["129127208515966861314"],
            &["1e400", "10e399"],
            &[r#""1""#, r#""\u0031""#],
            &[r#"{"a":[100,null],"b":true}"#, r#"{ "b": true, "a": [1e2, null] }"#],
        ];
        for spellings in meanings {
            for spelling in spellings {
                let value: Value = serde_json::from_str(spelling).unwrap();
                assert_eq!(serde_json::to_string(&value).unwrap(), spellings[0]);
            }
        }
    }
}
