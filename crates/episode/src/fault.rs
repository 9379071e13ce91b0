//! Faults, resolved and as written.

use crate::{suggest, units};
use serde::{Deserialize, Serialize};

/// An action at a cluster time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Fault {
    pub at_ns: u64,
    pub action: Action,
}

/// What a fault does. Members are given by index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Power off.
    Kill {
        member: u16,
        lose_unsynced: bool,
    },
    /// Power off if on, then boot on the same disk.
    Restart {
        member: u16,
        lose_unsynced: bool,
    },
    Freeze {
        member: u16,
    },
    Thaw {
        member: u16,
    },
    /// Replaces any earlier partition. No member is on two sides, and members on none reach all.
    Partition {
        sides: Vec<Vec<u16>>,
    },
    /// Ends the partition. Link settings stay.
    Heal,
    /// Replaces one direction's conditions. `loss` is from 0 to 1.
    Link {
        from: u16,
        to: u16,
        latency_ns: u64,
        loss: f64,
    },
    /// Each of the member's flushes takes this long.
    Disk {
        member: u16,
        flush_ns: u64,
    },
}

/// A one-line fault that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FaultError(String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    kill: Option<String>,
    restart: Option<String>,
    freeze: Option<String>,
    thaw: Option<String>,
    partition: Option<Vec<Vec<String>>>,
    heal: Option<bool>,
    link: Option<Link>,
    disk: Option<Disk>,
    #[serde(default)]
    lose_unsynced: bool,
}

#[derive(Deserialize)]
struct Link {
    from: String,
    to: String,
    latency: Option<String>,
    #[serde(default)]
    loss: f64,
}

#[derive(Deserialize)]
struct Disk {
    member: String,
    flush: String,
}

/// Reads a one-line fault such as `kill = "etcd3"` or `kill = "a", lose_unsynced = true`.
pub fn parse_fault(line: &str, members: &[String]) -> Result<Action, FaultError> {
    let table = format!("{{{}}}", line.trim());
    let bad = |error: toml::de::Error| FaultError(error.message().to_owned());
    let written = Written::deserialize(toml::de::ValueDeserializer::parse(&table).map_err(bad)?).map_err(bad)?;
    let index = |name: &String| match members.iter().position(|member| member == name) {
        Some(index) => Ok(index as u16),
        None => Err(FaultError(suggest::choose_from(name, members.iter().map(String::as_str)))),
    };
    let time = |text: &str| units::parse_duration(text).map_err(|error| FaultError(error.to_string()));
    let lose_unsynced = written.lose_unsynced;
    Ok(match &written {
        Written { kill: Some(name), .. } => Action::Kill { member: index(name)?, lose_unsynced },
        Written { restart: Some(name), .. } => Action::Restart { member: index(name)?, lose_unsynced },
        Written { freeze: Some(name), .. } => Action::Freeze { member: index(name)? },
        Written { thaw: Some(name), .. } => Action::Thaw { member: index(name)? },
        Written { partition: Some(sides), .. } => Action::Partition {
            sides: sides.iter().map(|side| side.iter().map(index).collect()).collect::<Result<_, _>>()?,
        },
        Written { heal: Some(true), .. } => Action::Heal,
        Written { link: Some(link), .. } => Action::Link {
            from: index(&link.from)?,
            to: index(&link.to)?,
            latency_ns: link.latency.as_deref().map_or(Ok(0), time)?,
            loss: link.loss,
        },
        Written { disk: Some(disk), .. } => Action::Disk { member: index(&disk.member)?, flush_ns: time(&disk.flush)? },
        _ => return Err(FaultError("a fault needs an action".to_owned())),
    })
}
