//! `disk`.

use super::{Action, Kind, Target, either_share};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem},
    limits::MAX_DURATION_NS,
    sweep::Draw,
    units::format_duration,
    validate::{check_duration, check_path, check_share, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The conditions of a member's disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Disk {
    pub member: u16,
    /// Each flush takes this long.
    pub flush_ns: u64,
    /// Whatever needs more room gets `ENOSPC`.
    #[serde(default)]
    pub full: bool,
    /// The share of writes and flushes that get `EIO`, from 0 to 1.
    #[serde(default)]
    pub fail: f64,
    /// Each read that the cache does not serve takes this much longer.
    #[serde(default)]
    pub read_ns: u64,
    /// So does each write that waits for the disk, and each flush.
    #[serde(default)]
    pub write_ns: u64,
    /// The share of those reads that get `EIO`, from 0 to 1.
    #[serde(default)]
    pub fail_reads: f64,
    /// The disk takes no request, and writes nothing back.
    #[serde(default)]
    pub stall: bool,
    /// Flushes and changes get `EROFS`, but for writes to the cache.
    #[serde(default)]
    pub read_only: bool,
    /// The conditions are only of this file or folder, and hold beside those of the whole disk.
    #[serde(default)]
    pub path: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskTable {
    member: At<String>,
    /// How long each flush takes. Default: no time.
    flush: Option<Duration>,
    /// Whatever needs more room gets ENOSPC.
    #[serde(default)]
    full: bool,
    /// The share of writes and flushes that get EIO, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    fail: f64,
    /// How long each read takes that the cache does not serve. Default: no time.
    read: Option<Duration>,
    /// How long each direct write, waiting `sync_file_range` and flush takes. Default: no time.
    write: Option<Duration>,
    /// The share of the reads that the cache does not serve that get EIO, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    fail_reads: f64,
    /// Whatever needs the disk waits, until another `disk` fault ends this one.
    #[serde(default)]
    stall: bool,
    /// Flushes and changes get EROFS, as when ext4 is remounted read-only after an error.
    #[serde(default)]
    read_only: bool,
    /// The conditions are only of this file or folder, until another `disk` fault names it. Default: the whole disk.
    path: Option<String>,
}

impl DiskTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let Self { flush, full, fail, read, write, fail_reads, stall, read_only, .. } = *self;
        let path = self.path.as_ref().map(|path| path.trim_end_matches('/').to_owned()).filter(|path| !path.is_empty());
        let [flush_ns, read_ns, write_ns] = [flush, read, write].map(|time| time.map_or(0, |time| time.0));
        let disk = Disk { member: 0, flush_ns, full, fail, read_ns, write_ns, fail_reads, stall, read_only, path };
        names.each(&self.member, |member| Action::Disk(Disk { member, ..disk.clone() }))
    }
}

pub fn draw(mut draw: Draw) -> Action {
    let paths = &draw.sweep.disk_paths;
    let sound = Disk { path: (!paths.is_empty()).then(|| draw.one_of(paths).clone()), ..Disk::sound(draw.member) };
    Action::Disk(match draw.kind {
        SweepAction::Full => Disk { full: true, ..sound },
        SweepAction::Fail => Disk { fail: draw.percent(1, 100), ..sound },
        SweepAction::FailReads => Disk { fail_reads: draw.percent(1, 100), ..sound },
        SweepAction::Read => Disk { read_ns: draw.delay_ns().max(1000), ..sound },
        SweepAction::Write => Disk { write_ns: draw.delay_ns().max(1000), ..sound },
        SweepAction::Stall => Disk { stall: true, ..sound },
        SweepAction::ReadOnly => Disk { read_only: true, ..sound },
        _ => Disk { flush_ns: draw.delay_ns().max(1000), ..sound },
    })
}

impl Disk {
    fn sound(member: u16) -> Self {
        Self { member, ..Self::default() }
    }

    /// Which of its conditions are worse than a healthy disk's.
    pub(super) fn flaws(&self) -> [bool; 8] {
        let Self { flush_ns, full, fail, read_ns, write_ns, fail_reads, stall, .. } = *self;
        [flush_ns > 0, full, fail > 0.0, read_ns > 0, write_ns > 0, fail_reads > 0.0, stall, self.read_only]
    }

    /// Whether it had to meet a request in format 3 too.
    pub fn awaits_request(&self) -> bool {
        matches!(self.flaws(), [false, false, false, rest @ ..] if rest.contains(&true))
    }

    pub(super) fn plus(self, added: &Self) -> Self {
        let sum = |time: fn(&Self) -> u64| (time(&self) + time(added)).min(MAX_DURATION_NS);
        Self {
            member: self.member,
            flush_ns: sum(|disk| disk.flush_ns),
            full: self.full || added.full,
            fail: either_share(self.fail, added.fail),
            read_ns: sum(|disk| disk.read_ns),
            write_ns: sum(|disk| disk.write_ns),
            fail_reads: either_share(self.fail_reads, added.fail_reads),
            stall: self.stall || added.stall,
            read_only: self.read_only || added.read_only,
            path: added.path.clone(),
        }
    }
}

impl Kind for Disk {
    fn name(&self) -> &'static str {
        "disk"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        let Self { member, flush_ns, full, fail, read_ns, write_ns, fail_reads, stall, read_only, ref path } = *self;
        keys.set_table("disk", |disk| {
            disk.set_member("member", member, members);
            disk.set_some("path", path.as_deref());
            disk.set_if(flush_ns > 0 || !self.flaws().contains(&true), "flush", format_duration(flush_ns));
            disk.set_if(full, "full", true);
            disk.set_if(fail > 0.0, "fail", fail);
            disk.set_if(read_ns > 0, "read", format_duration(read_ns));
            disk.set_if(write_ns > 0, "write", format_duration(write_ns));
            disk.set_if(fail_reads > 0.0, "fail_reads", fail_reads);
            disk.set_if(stall, "stall", true);
            disk.set_if(read_only, "read_only", true);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        if let Some(path) = &self.path {
            check_path("disk", path)?;
            require!(!path.contains('*'), "disk", "a disk's `path` takes no `*`", "name one file or folder");
        }
        check_share("disk", "fail", self.fail)?;
        check_share("disk", "fail_reads", self.fail_reads)?;
        check_duration("disk", self.flush_ns.max(self.read_ns).max(self.write_ns))
    }

    fn target(&self) -> Option<Target> {
        let hash = |path: &String| *blake3::hash(path.as_bytes()).as_bytes().first_chunk().expect("a hash is longer");
        Some(self.path.as_ref().map_or(Target::Disk(self.member), |path| Target::Path(self.member, hash(path))))
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        Some(Action::Disk(Self { path: self.path.clone(), ..Self::sound(self.member) }))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(match self.flaws() {
            [_, true, ..] => SweepAction::Full,
            [_, _, true, ..] => SweepAction::Fail,
            [.., true] => SweepAction::ReadOnly,
            [.., true, _] => SweepAction::Stall,
            [.., true, _, _] => SweepAction::FailReads,
            [.., true, _, _, _] => SweepAction::Write,
            [.., true, _, _, _, _] => SweepAction::Read,
            _ => SweepAction::Disk,
        })
    }
}
