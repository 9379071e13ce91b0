//! What is kept of drivers' histories.

use serde::{Deserialize, Serialize};

/// The part of a history that shows why it is not linearizable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BrokenHistory {
    pub name: String,
    pub key: String,
    /// In the order of their calls. Long values are cut.
    pub operations: Vec<ShownOperation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ShownOperation {
    /// Such as `read 7`.
    pub text: String,
    pub call_ns: i64,
    pub return_ns: Option<i64>,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The history was linearizable until this one returned.
    Impossible,
    /// It last showed or set the key's value before that one, or it wrote the value that that one names.
    Conflicting,
    Nearby,
}

/// The file in which a member's histories are kept, a line for each key.
pub fn file_name(member: &str) -> String {
    format!("{member}.histories")
}
