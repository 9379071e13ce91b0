//! Teams, which share a farm, and their tokens.

use crate::{Error, ErrorKind, NAME_RULE, Result, is_name, tls::Authority};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lockstep_episode::PrefixKey;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};
use utoipa::ToSchema;

const OPERATOR: &str = "operator";
const TOKEN_START: &str = "lockstep_team1_";
const SECRET_BYTES: usize = 22;

/// The default is `operator`, which has all that is made with the farm's own token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$")]
pub struct Team(Option<Arc<str>>);

impl Team {
    pub const OPERATOR: Self = Self(None);

    pub fn is_operator(&self) -> bool {
        self.0.is_none()
    }

    pub fn as_str(&self) -> &str {
        self.0.as_deref().unwrap_or(OPERATOR)
    }

    /// The team of the batch that has this [key](Self::batch_key).
    pub fn of_batch(key: &str) -> Self {
        Self(key.split_once('@').map(|(_, team)| team.into()))
    }

    /// The farm's key for the batch that this team calls `id`: `NAME@TEAM`, or only the name for the operator's.
    pub fn batch_key(&self, id: &str) -> String {
        match id.split_once('@').unwrap_or((id, self.as_str())) {
            (name, OPERATOR) => name.to_owned(),
            (name, team) => format!("{name}@{team}"),
        }
    }

    /// What this team calls a batch: its name if it is the team's own, and otherwise `NAME@TEAM`.
    pub fn batch_id(&self, key: &str) -> String {
        match key.split_once('@').unwrap_or((key, OPERATOR)) {
            (name, team) if team == self.as_str() => name.to_owned(),
            (name, team) => format!("{name}@{team}"),
        }
    }

    /// Makes a base run's key this team's own, so that no other team's episodes start from it.
    pub fn claim(&self, key: &mut PrefixKey) {
        if let Some(name) = &self.0 {
            key.0 = blake3::keyed_hash(&key.0, name.as_bytes()).into();
        }
    }
}

impl fmt::Display for Team {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for Team {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        if !is_name(name) {
            return Err(ErrorKind::BadInput.because(format!("a team's name must be {NAME_RULE}")));
        }
        Ok(Self((name != OPERATOR).then(|| name.into())))
    }
}

impl From<Team> for String {
    fn from(team: Team) -> Self {
        team.as_str().to_owned()
    }
}

impl TryFrom<String> for Team {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Right {
    /// Make, steer and remove the team's batches and clusters.
    Submit,
    /// See those, and their results.
    Read,
    /// Run commands in the team's clusters, connect to them, and copy their files or memory.
    Exec,
    /// See every team's batches, clusters and results.
    ReadAll,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub team: Team,
    #[schema(value_type = Vec<Right>, min_items = 1)]
    pub can: BTreeSet<Right>,
}

/// All that a farm can say of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// It is no secret.
    pub id: String,
    pub team: Team,
    pub can: BTreeSet<Right>,
    /// From the Unix epoch.
    pub created_at_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    /// The farm keeps only its hash, and cannot show it again.
    pub token: String,
    #[serde(flatten)]
    pub about: Token,
}

/// A team's part of a full farm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Share {
    /// Teams that have work waiting get cores in proportion to this.
    #[schema(minimum = 1, maximum = 1000)]
    pub weight: u32,
    /// The most that it gets, even on an idle farm.
    #[schema(minimum = 1, maximum = 1_000_000)]
    pub max_cores: Option<u32>,
}

impl Share {
    pub const MAX_WEIGHT: u32 = 1000;
    pub const MAX_CORES: u32 = 1_000_000;
}

impl Default for Share {
    fn default() -> Self {
        Self { weight: 1, max_cores: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TeamStatus {
    pub name: Team,
    pub weight: u32,
    pub max_cores: Option<u32>,
    /// Those that are on hosts.
    pub clusters: u64,
    /// Episodes that wait.
    pub queued: u64,
}

/// A team's token has a secret, and the public key by which its holder knows the farm.
pub fn new_token(authority: Authority) -> String {
    let bytes = [&authority.0[..], &rand::random::<[u8; SECRET_BYTES]>()].concat();
    format!("{TOKEN_START}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

/// Only a team's token has one.
pub fn authority_in(token: &str) -> Option<Authority> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(token.strip_prefix(TOKEN_START)?).ok()?;
    bytes.split_first_chunk().filter(|(_, secret)| secret.len() == SECRET_BYTES).map(|(key, _)| Authority(*key))
}

/// The id of a token that is given whole or by its id. Nothing else is repeated, since it may be most of a token.
pub fn id_in(text: &str) -> crate::Result<String> {
    match text.trim() {
        token if authority_in(token).is_some() => Ok(token_id(token)),
        id if id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) => Ok(id.to_owned()),
        _ => {
            Err(crate::ErrorKind::BadInput.because("that is neither a team's token nor the 16 hex digits of one's id"))
        }
    }
}

pub fn token_id(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_hex()[..16].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_team_has_one_id_for_each_batch_and_its_own_are_bare() {
        let teams: [Team; 3] = ["operator", "a", "b"].map(|name| name.parse().unwrap());
        let keys = teams.each_ref().map(|team| team.batch_key("night"));
        assert_eq!(keys, ["night", "night@a", "night@b"]);
        for (owner, key) in teams.iter().zip(&keys) {
            assert_eq!(Team::of_batch(key), *owner);
            for team in &teams {
                let id = team.batch_id(key);
                assert_eq!((id == "night", &team.batch_key(&id)), (team == owner, key));
                assert_eq!(&team.batch_key(&format!("night@{owner}")), key);
            }
        }
    }
}
