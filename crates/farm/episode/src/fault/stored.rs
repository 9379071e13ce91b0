//! Storing a fault, and reading one of any format. Up to format 5, an aimed fault and its end were actions that wrapped the real one.

use super::{Action, Fault, Run};
use crate::{Aim, CHOSEN, Group, Pods};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error, ser::SerializeStruct};
use serde_json::Value;

#[derive(Deserialize)]
#[serde(rename = "Fault", deny_unknown_fields)]
pub struct StoredFault {
    at_ns: u64,
    action: StoredAction,
    #[serde(default)]
    aim: Option<Box<Aim>>,
    #[serde(default)]
    id: Option<u32>,
    #[serde(default)]
    is_end: bool,
    #[serde(default)]
    optional: bool,
    #[serde(default)]
    drawn: bool,
    #[serde(default)]
    overlap: Option<u16>,
    #[serde(default)]
    by_caller: bool,
}

enum StoredAction {
    Plain(Action),
    Wrapped(Wrapper),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Wrapper {
    Aimed(Aimed),
    Recover(Aimed),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Aimed {
    at: Quarry,
    seed: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Quarry {
    Members { group: Group, deed: Deed },
    Pods(Box<Pods>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Deed {
    Fault(Action),
    Run { name: String, lasts: bool },
}

/// All that outlives a build is stored as JSON.
impl<'de> Deserialize<'de> for StoredAction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Action::deserialize(deserializer).map(Self::Plain);
        }
        let value = Value::deserialize(deserializer)?;
        let read = match value.get("aimed").or(value.get("recover")) {
            Some(_) => Wrapper::deserialize(value).map(Self::Wrapped),
            None => Action::deserialize(value).map(Self::Plain),
        };
        read.map_err(D::Error::custom)
    }
}

impl From<StoredFault> for Fault {
    fn from(StoredFault { at_ns, action, aim, id, is_end, optional, drawn, overlap, by_caller }: StoredFault) -> Self {
        let unwrap = |Aimed { at, seed }, is_end| {
            let (action, group) = match at {
                Quarry::Members { group, deed: Deed::Fault(action) } => (action, Some(group)),
                Quarry::Members { group, deed: Deed::Run { name, lasts } } => {
                    (Action::Run(Run { member: CHOSEN, name, lasts }), Some(group))
                }
                Quarry::Pods(pods) => (Action::Pods(pods), None),
            };
            (action, Some(Box::new(Aim { group, seed })), is_end)
        };
        let (action, aim, is_end) = match action {
            StoredAction::Plain(action) => (action, aim, is_end),
            StoredAction::Wrapped(Wrapper::Aimed(aimed)) => unwrap(aimed, false),
            StoredAction::Wrapped(Wrapper::Recover(aimed)) => unwrap(aimed, true),
        };
        Self { at_ns, action, aim, id, is_end, optional, drawn, overlap, by_caller }
    }
}

/// An episode may have millions of faults, so JSON leaves out what most of them lack.
impl Serialize for Fault {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { at_ns, action, aim, id, is_end, optional, drawn, overlap, by_caller } = self;
        let has = [aim.is_some(), id.is_some(), *is_end].map(|has| has || !serializer.is_human_readable());
        let mut fields = serializer.serialize_struct("Fault", 6 + has.iter().filter(|has| **has).count())?;
        fields.serialize_field("at_ns", at_ns)?;
        fields.serialize_field("action", action)?;
        has[0].then(|| fields.serialize_field("aim", aim)).transpose()?;
        has[1].then(|| fields.serialize_field("id", id)).transpose()?;
        has[2].then(|| fields.serialize_field("is_end", is_end)).transpose()?;
        fields.serialize_field("optional", optional)?;
        fields.serialize_field("drawn", drawn)?;
        fields.serialize_field("overlap", overlap)?;
        fields.serialize_field("by_caller", by_caller)?;
        fields.end()
    }
}
