//! What a history is checked against.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, VariantNames, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Model {
    Register,
    ListAppend,
    RwRegister,
    Set,
    Queue,
    Log,
    Bank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, VariantNames, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Level {
    ReadUncommitted,
    ReadCommitted,
    /// As Adya defines it, which on single keys is serializable.
    RepeatableRead,
    SnapshotIsolation,
    StrongSessionSnapshotIsolation,
    StrongSnapshotIsolation,
    Serializable,
    StrongSessionSerializable,
    StrictSerializable,
    Linearizable,
    EventuallyConsistent,
    ExactlyOnce,
    AtLeastOnce,
}

impl Model {
    /// The first is the default.
    pub fn levels(self) -> &'static [Level] {
        use Level::*;
        match self {
            Self::Register => &[Linearizable],
            Self::ListAppend | Self::RwRegister => &[
                StrictSerializable,
                StrongSessionSerializable,
                Serializable,
                StrongSnapshotIsolation,
                StrongSessionSnapshotIsolation,
                SnapshotIsolation,
                RepeatableRead,
                ReadCommitted,
                ReadUncommitted,
            ],
            Self::Set => &[Linearizable, EventuallyConsistent],
            Self::Queue | Self::Log => &[AtLeastOnce, ExactlyOnce, Linearizable],
            Self::Bank => &[SnapshotIsolation],
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub model: Option<Model>,
    pub level: Option<Level>,
    /// The seconds after the last fault within which a write must succeed.
    pub recovers_within: Option<f64>,
    /// The seconds for which the last read of a queue, a log or an eventually consistent set may lag.
    pub settles_within: Option<f64>,
    /// What a bank's accounts add up to. Without it, the first read says.
    pub total: Option<i64>,
}

impl Settings {
    /// Takes from `other` what it does not say itself.
    pub fn or(self, other: Self) -> Self {
        Self {
            model: self.model.or(other.model),
            level: self.level.or(other.level),
            recovers_within: self.recovers_within.or(other.recovers_within),
            settles_within: self.settles_within.or(other.settles_within),
            total: self.total.or(other.total),
        }
    }

    pub fn model_and_level(&self) -> Result<(Model, Level), String> {
        let model = self.model.ok_or("it names no model")?;
        let (levels, level) = (model.levels(), self.level.unwrap_or(model.levels()[0]));
        if !levels.contains(&level) {
            return Err(format!("the model {model} has no level {level}, but {}", itertools::join(levels, ", ")));
        }
        if self.recovers_within.is_some_and(|seconds| !seconds.is_finite() || seconds <= 0.0) {
            return Err("`recovers_within` must be a number of seconds above 0".to_owned());
        }
        if self.settles_within.is_some_and(|seconds| !seconds.is_finite() || seconds < 0.0) {
            return Err("`settles_within` must be a number of seconds".to_owned());
        }
        Ok((model, level))
    }
}
