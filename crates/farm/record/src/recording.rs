//! All that a run depended on beside its episode, and enough of what it did to check a replay.
//!
//! A recording is a folder with one file for each shard of the cluster, named by the shard's number. A file is a line of
//! text with the format and the version of Lockstep, a [`Piece`] in postcard's encoding, and a BLAKE3 hash of both.

use crate::{Cause, Outcome, Trail};
use lockstep_device::{Cpu, Look};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::{self, Read, Seek},
    path::Path,
};

/// The recording's name in a folder of results.
pub const FOLDER: &str = "recording";
/// The episode as it ran, in the same folder.
pub const EPISODE_FILE: &str = "episode.json";
/// Either of those while it is written. It comes and goes, and no member's file has such a name.
pub const DRAFT_FILE: &str = ".draft";
const FORMAT: &str = "lockstep-recording-4";

pub fn format_version() -> &'static str {
    FORMAT.trim_start_matches("lockstep-recording-")
}

/// One shard's share of a recording.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// How many there are in all.
    pub parts: u16,
    /// Where the cluster ended, or where it was paused.
    pub clock_ns: u64,
    pub verdict: Option<Verdict>,
    pub barred: Option<Barred>,
    pub members: Vec<MemberRecording>,
    /// What those members used of the host's own system folders.
    pub base: Vec<BaseEntry>,
    /// What they found at the paths there that they only looked up, or that are carried.
    pub looks: Vec<(Vec<u8>, Option<Look>)>,
    /// The ids of the clusters that stored checkpoints on this run's way, oldest first.
    pub checkpointed_runs: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub outcome: Outcome,
    pub cause: Option<Cause>,
    pub reason: Option<String>,
    pub culprit: Option<u16>,
}

/// Why a run cannot be replayed past a cluster time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Barred {
    pub from_ns: u64,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecording {
    pub index: u16,
    pub cpu: Cpu,
    /// Its host made `cpuid` trap, so its programs saw that CPU and not the host's.
    pub cpuid_trapped: bool,
    /// The sets of registers that its host had, as leaf 13 of `cpuid` gives them.
    pub register_sets: u32,
    /// What its kernel measured on the host, in a form that only that kernel reads.
    #[serde(with = "serde_bytes")]
    pub measured: Vec<u8>,
    pub trail: Trail,
    /// A digest of the files that it left as `results`.
    pub results: [u8; 16],
}

impl MemberRecording {
    /// Those of a member that ran on hosts which differ in them. No host has these.
    pub const MIXED_REGISTER_SETS: u32 = 0;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseEntry {
    /// Absolute.
    pub path: Vec<u8>,
    /// Of a file's contents, a link's target or a folder's names.
    pub digest: [u8; 16],
    pub carried: Option<Carried>,
}

/// What was at a path at which like hosts often differ, for a replay on a host that has something else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carried {
    /// A folder's, as the kernel takes them.
    Names(Vec<u8>),
    /// A file's contents, in Zstandard.
    Packed(Vec<u8>),
    Accounts(Vec<AccountLine>),
}

/// A line of `/etc/passwd` or `/etc/group`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountLine {
    System(Vec<u8>),
    /// Only its digest.
    Personal([u8; 16]),
}

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("{DAMAGED}: {0}")]
    Damaged(String),
    #[error("it was recorded by Lockstep {recorded}, and {OF_ANOTHER_VERSION}; this is {own}")]
    OtherVersion { recorded: String, own: String },
    #[error("the recording cannot be read: {0}")]
    Io(#[from] io::Error),
}

const DAMAGED: &str = "the recording is damaged";
const OF_ANOTHER_VERSION: &str = "only that version can replay it";

impl Unreadable {
    /// Whether a host's refusal is one that all must give, since they run one version and get the same bytes.
    pub fn is_so_everywhere(refusal: &str) -> bool {
        refusal.contains(DAMAGED) || refusal.contains(OF_ANOTHER_VERSION)
    }
}

/// Sets aside the memory to decode a file of this length, for as long as its result lives.
type Grant<T> = fn(u64) -> io::Result<T>;

impl Piece {
    /// `version` names the build that wrote it.
    pub fn write(&self, folder: &Path, part: u16, version: &str) -> io::Result<()> {
        let mut bytes = postcard::to_extend(self, header(version)).expect("a recording is plain data");
        bytes.extend(blake3::hash(&bytes).as_bytes());
        fs::create_dir_all(folder)?;
        replace(&folder.join(part.to_string()), &bytes)
    }

    fn read<T>(folder: &Path, part: u16, version: &str, grant: Grant<T>) -> Result<Self, Unreadable> {
        let damaged = |why: &dyn std::fmt::Display| Unreadable::Damaged(format!("{FOLDER}/{part}: {why}"));
        let path = folder.join(part.to_string());
        // An upload may hold links, which would lead to the host's own files.
        let (mut file, len) = match path.symlink_metadata() {
            Ok(found) if found.is_file() => (fs::File::open(path)?, found.len()),
            Err(error) if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                return Err(error.into());
            }
            _ => return Err(damaged(&"it is missing")),
        };
        let mut start = Vec::new();
        (&file).take(100).read_to_end(&mut start)?;
        let header = start.split_inclusive(|byte| *byte == b'\n').next().filter(|line| line.len() < 100);
        let words = header.and_then(|line| str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' '));
        let is_header = |(format, _): &(&str, &str)| format.starts_with("lockstep-recording-");
        let (format, recorded) = words.filter(is_header).ok_or_else(|| damaged(&"it is not a recording"))?;
        if recorded != version {
            return Err(Unreadable::OtherVersion {
                recorded: recorded.escape_debug().to_string(),
                own: version.into(),
            });
        }
        // Its length is its sender's choice, so it takes memory only once it is known to be whole and to fit.
        let (mut hasher, mut sum, mut bytes) = (blake3::Hasher::new(), Vec::new(), Vec::new());
        let summed_bytes = len.saturating_sub(blake3::OUT_LEN as u64);
        file.rewind()?;
        hasher.update_reader((&file).take(summed_bytes))?;
        file.read_to_end(&mut sum)?;
        if format != FORMAT || hasher.finalize() != sum[..] {
            return Err(damaged(&"its checksum is wrong"));
        }
        let _room = grant(len)?;
        file.rewind()?;
        file.take(summed_bytes).read_to_end(&mut bytes)?;
        let body = bytes.get(format.len() + recorded.len() + 2..).unwrap_or_default();
        postcard::from_bytes(body).map_err(|error| damaged(&error))
    }
}

/// Writes a piece or the episode. A client may be reading an earlier one, so that is not written over.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_file_name(DRAFT_FILE);
    fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path))
}

/// Whether this version wrote the recording in a folder. It reads only the first line.
pub fn is_of(folder: &Path, version: &str) -> io::Result<bool> {
    let (own, mut start) = (header(version), Vec::new());
    fs::File::open(folder.join("0"))?.take(own.len() as u64).read_to_end(&mut start)?;
    Ok(start == own)
}

fn header(version: &str) -> Vec<u8> {
    format!("{FORMAT} {version}\n").into_bytes()
}

/// The pieces of all the shards.
#[derive(Debug, PartialEq, Eq)]
pub struct Recording {
    pieces: Vec<Piece>,
    /// Each member's piece, and its position in that.
    places: Vec<(usize, usize)>,
}

impl Recording {
    /// Reads what this `version` of Lockstep wrote.
    pub fn read<T>(folder: &Path, version: &str, grant: Grant<T>) -> Result<Self, Unreadable> {
        let mut pieces = vec![Piece::read(folder, 0, version, grant)?];
        for part in 1..pieces[0].parts {
            pieces.push(Piece::read(folder, part, version, grant)?);
        }
        let places =
            pieces.iter().enumerate().flat_map(|(part, piece)| (0..piece.members.len()).map(move |nth| (part, nth)));
        let mut places: Vec<_> = places.collect();
        let index_at = |&(part, nth): &(usize, usize)| usize::from(pieces[part].members[nth].index);
        places.sort_by_key(index_at);
        let is_alike = |piece: &Piece| (piece.parts, piece.clock_ns) == (pieces[0].parts, pieces[0].clock_ns);
        if !pieces.iter().all(is_alike) || !places.iter().map(index_at).eq(0..places.len()) {
            return Err(Unreadable::Damaged("its files are not all of one run".to_owned()));
        }
        Ok(Self { pieces, places })
    }

    pub fn clock_ns(&self) -> u64 {
        self.pieces[0].clock_ns
    }

    /// A cluster that was only paused has none.
    pub fn verdict(&self) -> Option<&Verdict> {
        self.pieces[0].verdict.as_ref()
    }

    pub fn barred(&self) -> Option<&Barred> {
        self.pieces.iter().filter_map(|piece| piece.barred.as_ref()).min()
    }

    pub fn checkpointed_runs(&self) -> &[u64] {
        &self.pieces[0].checkpointed_runs
    }

    pub fn member_count(&self) -> usize {
        self.places.len()
    }

    pub fn member(&self, index: u16) -> &MemberRecording {
        let (part, nth) = self.places[usize::from(index)];
        &self.pieces[part].members[nth]
    }

    /// The pieces that hold any of these members.
    pub fn pieces_of(&self, members: &[u16]) -> impl Iterator<Item = &Piece> {
        self.pieces.iter().filter(|piece| piece.members.iter().any(|member| members.contains(&member.index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::any, sample::Index};

    fn piece(index: u16) -> Piece {
        let mut member = MemberRecording { index, measured: vec![7; 40], ..MemberRecording::default() };
        (0..20).for_each(|nth| member.trail.add(nth, 1, b"text"));
        let base = vec![BaseEntry { path: b"/usr/bin/true".to_vec(), digest: [1; 16], carried: None }];
        Piece { parts: 2, clock_ns: 20, members: vec![member], base, ..Piece::default() }
    }

    fn written() -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        (0..2).for_each(|part| piece(1 - part).write(folder.path(), part, "1.0").unwrap());
        folder
    }

    #[test]
    fn it_reads_back_only_whole_and_in_the_same_version() {
        let folder = written();
        let refusal = |version| Recording::read(folder.path(), version, |_| Ok(())).unwrap_err().to_string();
        assert_eq!(*Recording::read(folder.path(), "1.0", |_| Ok(())).unwrap().member(1), piece(1).members[0]);
        assert!(refusal("2.0").contains("recorded by Lockstep 1.0"));
        piece(1).write(folder.path(), 1, "1.0").unwrap();
        assert!(refusal("1.0").contains("not all of one run"));
        fs::remove_file(folder.path().join("1")).unwrap();
        assert!(refusal("1.0").contains("recording/1: it is missing"));
    }

    proptest::proptest! {
        #[test]
        fn any_damage_is_refused(from: Index, removed in 0..600_usize, inserted in vec(any::<u8>(), 0..8)) {
            let folder = written();
            let path = folder.path().join("1");
            let whole = fs::read(&path).unwrap();
            let (mut bytes, from) = (whole.clone(), from.index(whole.len()));
            bytes.splice(from..whole.len().min(from + removed), inserted);
            fs::write(&path, &bytes).unwrap();
            assert_eq!(Recording::read(folder.path(), "1.0", |_| Ok(())).is_ok(), bytes == whole);
        }

        #[test]
        fn damage_under_a_true_checksum_causes_no_panic(edits in vec((any::<Index>(), any::<u8>()), 1..6)) {
            let folder = written();
            let path = folder.path().join("0");
            let mut bytes = fs::read(&path).unwrap();
            bytes.truncate(bytes.len() - blake3::OUT_LEN);
            edits.into_iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = byte);
            bytes.extend(blake3::hash(&bytes).as_bytes());
            fs::write(&path, bytes).unwrap();
            if let Ok(recording) = Recording::read(folder.path(), "1.0", |_| Ok(())) {
                for index in 0..recording.member_count() as u16 {
                    let (member, replay) = (recording.member(index), &piece(0).members[0].trail);
                    assert_eq!(member.index, index);
                    let _ = (member.trail.check_latest(replay), member.trail.check_none_missing(replay, 30));
                }
            }
        }
    }
}
