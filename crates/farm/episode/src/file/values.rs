//! The kinds of value in an episode file.

use crate::units::{self, UnitError};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, de};
use std::{borrow::Cow, ops::Range};

/// A value with its location in the file.
#[derive(Clone, Deserialize)]
#[serde(transparent)]
pub struct At<T> {
    value: toml::Spanned<T>,
}

impl<T> At<T> {
    /// For a value that stands in for one which the file lacks.
    pub fn new(offset: usize, value: T) -> Self {
        Self { value: toml::Spanned::new(offset..offset, value) }
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.value.get_mut()
    }

    pub fn span(&self) -> Range<usize> {
        self.value.span()
    }
}

impl<T> std::ops::Deref for At<T> {
    type Target = T;
    fn deref(&self) -> &T {
        self.value.get_ref()
    }
}

impl<T: JsonSchema> JsonSchema for At<T> {
    fn inline_schema() -> bool {
        true
    }
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }
    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        generator.subschema_for::<T>()
    }
}

/// Takes a string with a unit, and tells someone who wrote a bare number what is missing.
struct Quantity(&'static str, fn(&str) -> Result<u64, UnitError>);

impl de::Visitor<'_> for Quantity {
    type Value = u64;
    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a number with a unit, in quotes, such as \"{}\"", self.0)
    }
    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        self.1(text).map_err(E::custom)
    }
}

macro_rules! quantity {
    ($name:ident, $parse:path, $example:literal, $units:literal) => {
        #[derive(Clone, Copy)]
        pub struct $name(pub u64);

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(Quantity($example, $parse)).map(Self)
            }
        }

        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }
            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                let pattern = concat!("^ *([0-9.]+ *(", $units, ") *)+$");
                json_schema!({ "type": "string", "pattern": pattern, "examples": [$example] })
            }
        }
    };
}

quantity!(Duration, units::parse_duration, "90s", "ns|us|µs|ms|s|m|h|d");
quantity!(Size, units::parse_size, "512MiB", "B|KiB|MiB|GiB|TiB|kB|MB|GB|TB");
quantity!(Rate, units::parse_rate, "10Mbit/s", "([kKMmGg]?bit|[kMG]bps|([KMGT]i|[kMGT])?B)(/s)?");

/// Text, or a number, boolean or date that stands for its text.
#[derive(JsonSchema)]
#[schemars(extend("type" = ["string", "number", "boolean"]))]
pub struct Word(pub String);

impl<'de> Deserialize<'de> for Word {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => Ok(Self(text)),
            toml::Value::Datetime(date) => Ok(Self(date.to_string())),
            toml::Value::Table(_) => Err(de::Error::custom("expected one value; put a key that has a dot in quotes")),
            toml::Value::Array(_) => Err(de::Error::custom("expected one value; write text in quotes, or a number")),
            other => Ok(Self(other.to_string())),
        }
    }
}

impl At<Word> {
    /// What was typed in this file, without its quotes. The number 1.10 would print as 1.1.
    pub fn as_typed<'a>(&'a self, file: &'a str) -> &'a str {
        let typed = &file[self.span()];
        if typed.starts_with(['"', '\'']) { &self.value.get_ref().0 } else { typed }
    }
}

/// A day, a time and a zone, as in RFC 3339.
#[derive(Clone, Copy, JsonSchema)]
pub struct Date(#[schemars(with = "String")] pub u64);

impl<'de> Deserialize<'de> for Date {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        units::parse_date(&Word::deserialize(deserializer)?.0).map(Self).map_err(de::Error::custom)
    }
}

/// A list, or one item by itself.
#[derive(Deserialize, JsonSchema)]
#[serde(from = "Listed<T>")]
pub struct OneOrMany<T>(pub Vec<T>);

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, expecting = "expected text in quotes, or a list of such")]
pub enum Listed<T> {
    One(T),
    Many(Vec<T>),
}

impl<T> From<Listed<T>> for OneOrMany<T> {
    fn from(listed: Listed<T>) -> Self {
        match listed {
            Listed::One(item) => Self(vec![item]),
            Listed::Many(items) => Self(items),
        }
    }
}
