//! `corrupt`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, SweepAction,
    file::{At, Keys, Names, Problem, Size},
    limits::MAX_CAP_BYTES,
    sweep::Draw,
    units::format_size,
    validate::{check_path, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_BITS: u32 = 65_536;

/// Damages files on a member's disk, whether the member is on or off. It either flips bits or truncates a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Corrupt {
    pub member: u16,
    /// A guest path, with `*`, of files or folders.
    pub path: String,
    /// How many different bits are flipped, in all those files together.
    pub bits: u32,
    /// How much one of them loses from its end.
    pub cut_bytes: u64,
    /// The bits are those from this byte on, in one of the files.
    pub offset: Option<u64>,
    /// It chooses the locations. Without it, the run's seed does.
    pub seed: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CorruptTable {
    member: At<String>,
    /// A guest path of files or folders. `*` stands for part of a name, and `**` for any folders.
    path: String,
    /// How many bits to flip, in all those files together. Default: 1, unless there is a `cut`.
    bits: Option<u32>,
    /// How much one of the files loses from its end.
    cut: Option<Size>,
    /// Flip the bits from this byte on, in one of the files. Default: anywhere.
    offset: Option<u64>,
    /// It chooses the locations. Default: the run's seed does.
    seed: Option<u32>,
}

impl CorruptTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let Self { ref path, bits, cut, offset, seed, .. } = *self;
        let (bits, cut_bytes) = (bits.unwrap_or(cut.is_none().into()), cut.map_or(0, |size| size.0));
        let path = if path.len() > 1 { path.trim_end_matches('/') } else { path };
        names.each(&self.member, |member| {
            Action::Corrupt(Corrupt { member, path: path.to_owned(), bits, cut_bytes, offset, seed })
        })
    }
}

/// It has a seed of its own, so that it hits about the same place wherever a shrink moves it.
pub fn draw(mut draw: Draw) -> Action {
    let path = draw.one_of(&draw.sweep.paths);
    let one_bit = Corrupt { seed: Some(draw.below(1_000_000) as u32), ..Corrupt::one_bit(draw.member, path) };
    Action::Corrupt(match draw.kind {
        SweepAction::Cut => Corrupt { bits: 0, cut_bytes: 1 << draw.below(21), ..one_bit },
        _ => Corrupt { bits: 1 << draw.below(4), ..one_bit },
    })
}

impl Corrupt {
    pub(crate) fn one_bit(member: u16, path: &str) -> Self {
        Self { member, path: path.to_owned(), bits: 1, cut_bytes: 0, offset: None, seed: None }
    }
}

impl Kind for Corrupt {
    fn name(&self) -> &'static str {
        "corrupt"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("corrupt", |table| {
            table.set_member("member", self.member, members);
            table.set("path", self.path.as_str());
            table.set_if(self.bits > 0, "bits", self.bits);
            table.set_if(self.cut_bytes > 0, "cut", format_size(self.cut_bytes));
            table.set_some("offset", self.offset.map(|offset| offset as i64));
            table.set_some("seed", self.seed);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        let Self { bits, cut_bytes, offset, .. } = *self;
        check_path("corrupt", &self.path)?;
        require!(
            bits > 0 || cut_bytes > 0,
            "corrupt",
            "this `corrupt` would change nothing",
            "write bits = 1, or cut = \"100B\""
        );
        require!(
            cut_bytes == 0 || (bits == 0 && offset.is_none()),
            "corrupt",
            "`cut` does not go with `bits` or `offset`",
            "give each a fault of its own"
        );
        require!(bits <= MAX_BITS, "corrupt", "`bits` cannot be {bits}", "use 1 to {MAX_BITS}");
        require!(
            offset.max(Some(cut_bytes)) <= Some(MAX_CAP_BYTES),
            "corrupt",
            "no file is that long",
            "use up to 1TiB"
        );
        Ok(())
    }

    fn target(&self) -> Option<Target> {
        None
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(if self.cut_bytes > 0 { SweepAction::Cut } else { SweepAction::Corrupt })
    }
}
