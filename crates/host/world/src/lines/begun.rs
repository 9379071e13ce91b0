//! What the start of an assertion's line already says.

use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::Value;
use std::fmt;

/// Notes the fields that decide an assertion as they come, so that they are known though the text breaks off.
struct Fields<'a>(&'a mut Value);

impl<'de> DeserializeSeed<'de> for Fields<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Fields<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(key) = map.next_key::<String>()? {
            match key.as_str() {
                "antithesis_assert" => map.next_value_seed(Fields(self.0))?,
                "assert_type" | "hit" | "must_hit" | "condition" => self.0[key] = map.next_value()?,
                _ => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}

/// Whether it has shown a false `always` or an `unreachable`, and has not said that this is only a declaration.
pub fn shows_a_broken_assertion(start: &[u8]) -> bool {
    let (mut seen, text) = (Value::Null, super::as_json(&String::from_utf8_lossy(start)));
    let _broken_off = Fields(&mut seen).deserialize(&mut serde_json::Deserializer::from_str(&text));
    let is_false = |kind: &str, field: &str| seen["assert_type"] == kind && seen[field] == false;
    seen["hit"] != false && (is_false("always", "condition") || is_false("reachability", "must_hit"))
}
