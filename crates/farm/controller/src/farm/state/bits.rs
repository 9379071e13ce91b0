//! A set of numbers as the store has it.

use base64::{Engine, prelude::BASE64_STANDARD};
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serializer, de::Error};

pub fn encode(mut set: RoaringBitmap) -> String {
    let mut bytes = Vec::new();
    set.optimize();
    set.serialize_into(&mut bytes).expect("a vector takes any bytes");
    BASE64_STANDARD.encode(bytes)
}

pub fn decode(text: &str) -> Option<RoaringBitmap> {
    RoaringBitmap::deserialize_from(&BASE64_STANDARD.decode(text).ok()?[..]).ok()
}

pub fn serialize<S: Serializer>(set: &RoaringBitmap, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&encode(set.clone()))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RoaringBitmap, D::Error> {
    decode(&String::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("it is no set of numbers"))
}
