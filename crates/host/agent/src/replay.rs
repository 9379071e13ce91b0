//! Whether this host can follow a recording, decided before anything runs.

use crate::{
    base::BaseView,
    stand_ins::{StandIns, stand_ins_for},
};
use lockstep_device::Cpu;
use lockstep_episode::Episode;
use lockstep_record::recording::{MemberRecording, Piece, Recording, Unreadable};
use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::Path,
    sync::{Arc, LazyLock},
};

/// Recordings name it, and only the same version replays them.
pub static VERSION: LazyLock<String> = LazyLock::new(|| {
    // Programs hold addresses in their kernel, such as the vDSO's, and another compiler or profile moves those.
    let layout = blake3::hash(&lockstep_kernel_image::KERNEL[KERNEL_PROGRAM_HEADERS]);
    format!("{}+{}.{:.4}", env!("CARGO_PKG_VERSION"), env!("LOCKSTEP_SOURCES"), layout.to_hex())
});
/// Those of its code and its statics.
const KERNEL_PROGRAM_HEADERS: Range<usize> = 64..64 + 2 * 56;
const PATHS_NAMED: usize = 5;

/// Whether this host makes `cpuid` trap. A thread of its own finds out, so that no other is left trapping.
pub static TRAPS_CPUID: LazyLock<bool> =
    LazyLock::new(|| std::thread::spawn(|| lockstep_sandbox::trap_like_guests(false)).join().unwrap_or(false));

/// A recording that this host has found that it can follow.
#[derive(Debug)]
pub struct Replay {
    pub recording: Recording,
    /// The run goes its own way from here. If it is `None`, the run must end as the recording does.
    pub until_ns: Option<u64>,
    /// For all of this host's members.
    pub(crate) stand_ins: Arc<StandIns>,
    /// For those that need others, since they ran on a host with other files than the rest.
    pub(crate) own_stand_ins: BTreeMap<u16, Arc<StandIns>>,
    /// What is not as it was, and may be the cause of a difference.
    pub suspect: Option<&'static str>,
}

/// Why a recording cannot be followed here.
#[derive(Debug)]
pub enum Unfit {
    /// The cause lies in the recording, or in what this host has.
    Refused(String),
    /// The host could not find out.
    Unknown(io::Error),
}

impl From<String> for Unfit {
    fn from(why: String) -> Self {
        Self::Refused(why)
    }
}

impl From<io::Error> for Unfit {
    fn from(error: io::Error) -> Self {
        Self::Unknown(error)
    }
}

impl From<Unreadable> for Unfit {
    fn from(why: Unreadable) -> Self {
        match why {
            Unreadable::Io(error) => Self::Unknown(error),
            _ => Self::Refused(why.to_string()),
        }
    }
}

impl Replay {
    /// `members` are those on this host, and `pause_ns` is where the cluster is to pause.
    pub fn prepare(
        folder: &Path,
        episode: &Episode,
        members: &[u16],
        pause_ns: Option<u64>,
        base: &BaseView,
    ) -> Result<Self, Unfit> {
        // A file is in memory beside what is decoded from it, which is mostly bytes.
        let grant = |bytes: u64| Ok(crate::memory::grant(bytes.saturating_mul(4)).map_err(lockstep_api::Error::from)?);
        let recording = Recording::read(folder, &VERSION, grant)?;
        if recording.member_count() != episode.members.len() {
            return Err("the recording is of another episode".to_owned().into());
        }
        let asked_ns = episode.follow.as_ref().and_then(|follow| follow.until_ns);
        let mut until_ns = asked_ns.or(recording.verdict().is_none().then_some(u64::MAX));
        until_ns = until_ns.map(|until_ns| until_ns.min(recording.clock_ns()).min(episode.limit_ns));
        if let Some(barred) = recording.barred().filter(|barred| barred.from_ns < until_ns.unwrap_or(u64::MAX)) {
            if pause_ns.is_none_or(|pause_ns| pause_ns > barred.from_ns) {
                return Err(format!("it cannot be replayed past {}: {}", seconds(barred.from_ns), barred.reason).into());
            }
            until_ns = Some(barred.from_ns);
        }
        members.iter().try_for_each(|index| check_cpu(recording.member(*index)))?;

        let mut changed = Vec::new();
        let pieces = recording.pieces_of(members).map(|piece| Ok((piece, stand_ins_for(piece, base, &mut changed)?)));
        let pieces = pieces.collect::<io::Result<Vec<_>>>()?;
        check_none_changed(changed)?;
        let (stand_ins, own_stand_ins) = merge(pieces);
        let is_alike = members.iter().all(|index| recording.member(*index).register_sets == host_register_sets());
        let registers = "it was recorded on a CPU with other vector registers, which shows in programs' memory";
        Ok(Self { suspect: (!is_alike).then_some(registers), stand_ins, own_stand_ins, until_ns, recording })
    }
}

/// A member may go on past its recording, so it also gets what stands in for paths that only other hosts' members saw.
fn merge(pieces: Vec<(&Piece, StandIns)>) -> (Arc<StandIns>, BTreeMap<u16, Arc<StandIns>>) {
    let all: StandIns = pieces.iter().flat_map(|(_, own)| own.clone()).collect();
    let mut by_member = BTreeMap::new();
    for (piece, mut own) in pieces {
        let has_seen = |path: &Vec<u8>| {
            piece.looks.iter().map(|it| &it.0).chain(piece.base.iter().map(|it| &it.path)).any(|it| it == path)
        };
        own.extend(all.clone().into_iter().filter(|(path, _)| !has_seen(path)));
        if own != all {
            let own = Arc::new(own);
            by_member.extend(piece.members.iter().map(|member| (member.index, own.clone())));
        }
    }
    (Arc::new(all), by_member)
}

/// A cluster time as logs show it, and as `--until` takes it.
pub fn seconds(ns: u64) -> String {
    format!("{}.{:06}s", ns / 1_000_000_000, ns % 1_000_000_000 / 1000)
}

/// A bit for each set of registers that this CPU has. `xgetbv` and `xsave` cannot be made to hide those that guests lack.
pub fn host_register_sets() -> u32 {
    core::arch::x86_64::__cpuid_count(0xd, 0).eax
}

pub fn check_cpu(recorded: &MemberRecording) -> Result<(), String> {
    let (then, now) = (recorded.cpu, Cpu::of_this_host());
    if then.vendor != now.vendor {
        return Err(format!(
            "it was recorded on a CPU by {}, and this one is by {}",
            then.vendor_name(),
            now.vendor_name()
        ));
    }
    if let Some(flag) = then.flags().find(|flag| !now.flags().any(|own| own == *flag)) {
        return Err(format!("it was recorded on a CPU with {flag}, which this one lacks"));
    }
    if recorded.cpuid_trapped && !*TRAPS_CPUID {
        return Err("it was recorded on a host with `cpuid_fault`, which this one lacks".to_owned());
    }
    Ok(())
}

pub fn check_none_changed(changed: Vec<&Path>) -> Result<(), String> {
    name_some(changed).map_or(Ok(()), |them| Err(format!("the run used files that are now changed or missing: {them}")))
}

fn name_some(mut paths: Vec<&Path>) -> Option<String> {
    paths.sort();
    paths.dedup();
    let named: Vec<_> = paths.iter().take(PATHS_NAMED).map(|path| path.to_string_lossy()).collect();
    match paths.len() - named.len() {
        0 => Some(named.join(", ")).filter(|text| !text.is_empty()),
        more => Some(format!("{} and {more} more", named.join(", "))),
    }
}
