//! The file that holds a shard and its guests: journal/snapshots.md.
//!
//! | bytes | |
//! |---|---|
//! | 16 | `lockstep-snapsht` |
//! | 4 | the format's version, little-endian |
//! | any | zstd frames |
//! | any | the table of contents, as JSON |
//! | 8 | its length |
//! | 32, 32 | its digest, and its digest under a [`Key`] or zeroes |
//!
//! Every later build reads the [`Summary`] and the output. The rest is for the build that wrote it.
//! Nothing in it is trusted, with a key or without.

#[cfg(test)]
mod damage_tests;
mod frames;
mod pages;
#[cfg(test)]
mod tests;
mod trees;

pub(crate) use trees::{Tree, Trees};

use crate::{Error, guest::GuestFiles, memory, replay::VERSION};
use frames::{FrameWriter, Frames, read_at};
use lockstep_device::layout::MAX_PROCESSES;
use lockstep_episode::Episode;
use lockstep_sandbox::MemoryFile;
use pages::Pages;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::File,
    io::{self, Read, Write},
    path::Path,
    sync::LazyLock,
};

const MAGIC: &[u8; 16] = b"lockstep-snapsht";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = MAGIC.len() + 4;
const TRAILER_BYTES: usize = 8 + 2 * blake3::OUT_LEN;
/// Decoded, a byte of JSON, CBOR or postcard takes no more than about this much memory.
const DECODED_BYTES: u64 = 32;

/// A guest's memory holds addresses in every part of its kernel's code.
static BUILD: LazyLock<String> =
    LazyLock::new(|| format!("{}.{:.16}", *VERSION, blake3::hash(lockstep_kernel_image::KERNEL).to_hex()));

/// A secret that shows who wrote a snapshot. It hides nothing.
#[derive(Clone, Copy)]
pub struct Key(pub [u8; blake3::KEY_LEN]);

/// What a snapshot says that it is. Check its episodes as any from outside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// What the shard was launched with, with its members as they were submitted.
    pub episode: Episode,
    /// The episode that gives this run from its boot.
    pub as_it_ran: Episode,
    pub clock_ns: u64,
    pub epoch_ns: u64,
    pub part: u16,
    pub parts: u16,
    pub steered: bool,
    pub own_seed: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    build: String,
    /// By their names in a shard's folder.
    output: BTreeMap<String, Frames>,
    /// The shard's, as CBOR.
    state: Frames,
    /// [`Guests`], as postcard.
    guests: Frames,
}

#[derive(Serialize, Deserialize)]
struct Guests {
    process_counts: Vec<u32>,
    /// Each one's memory file, and then its store.
    pages: Pages,
}

pub(crate) fn unfit(why: impl Display) -> Error {
    Error::Refused(format!("the snapshot cannot be used: {why}"))
}

fn damaged() -> Error {
    Error::Refused("the snapshot is damaged or cut short".to_owned())
}

/// Writes one to an empty file, on the caller's pool of threads.
pub(crate) fn write(
    (to, key): (&File, Option<&Key>),
    summary: &Summary,
    output: impl Iterator<Item = (String, impl Read)>,
    state: &impl Serialize,
    guests: &[GuestFiles],
    trees: &Trees,
) -> io::Result<()> {
    let (to, mut state_bytes) = (FrameWriter::new(to), Vec::new());
    to.append(&[MAGIC, &FORMAT.to_le_bytes()[..]].concat())?;
    ciborium::into_writer(state, &mut state_bytes).map_err(io::Error::other)?;
    let files = Vec::from_iter(guests.iter().flat_map(|guest| [&guest.memory, &guest.store]));
    let process_counts = guests.iter().map(|guest| guest.process_count).collect();
    let guests = Guests { process_counts, pages: Pages::pack(&files, trees, &to)? };
    let contents = Contents {
        build: BUILD.clone(),
        output: output.map(|(name, bytes)| Ok((name, to.add_all(bytes)?))).collect::<io::Result<_>>()?,
        state: to.add_all(&state_bytes[..])?,
        guests: to.add_all(&postcard::to_stdvec(&guests).map_err(io::Error::other)?[..])?,
    };
    finish(&to, key, summary, &contents)
}

fn finish(to: &FrameWriter, key: Option<&Key>, summary: &Summary, contents: &Contents) -> io::Result<()> {
    let table = serde_json::to_vec(&(summary, contents))?;
    let seal = key.map_or([0; blake3::OUT_LEN], |key| blake3::keyed_hash(&key.0, &table).into());
    to.append(&[&table, &table.len().to_le_bytes()[..], blake3::hash(&table).as_bytes(), &seal].concat()).map(drop)
}

/// One whose table of contents is whole. The rest is checked as it is read.
pub struct Snapshot {
    pub summary: Summary,
    file: File,
    contents: Contents,
}

/// With the memory to decode it.
struct Undecoded {
    bytes: Vec<u8>,
    _room: memory::Grant<'static>,
}

impl std::ops::Deref for Undecoded {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Snapshot {
    /// With a key, it must have been saved under that one.
    pub fn open(file: File, key: Option<&Key>) -> Result<Self, Error> {
        let header = read_at(&file, 0, HEADER_BYTES)?.unwrap_or_default();
        let format = header.strip_prefix(MAGIC).ok_or_else(|| Error::Refused("the file is no snapshot".to_owned()))?;
        if format != FORMAT.to_le_bytes() {
            return Err(unfit("its format is that of a later Lockstep"));
        }
        let end = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64).ok_or_else(damaged)?;
        let trailer = read_at(&file, end, TRAILER_BYTES)?.ok_or_else(damaged)?;
        let (len, digests) = trailer.split_first_chunk().expect("a trailer is longer");
        let (len, (digest, seal)) = (u64::from_le_bytes(*len), digests.split_at(blake3::OUT_LEN));
        let start = end.checked_sub(len).ok_or_else(damaged)?;
        let _room = memory::grant(len.saturating_mul(DECODED_BYTES))?;
        let table =
            read_at(&file, start, len as usize)?.filter(|it| blake3::hash(it) == *digest).ok_or_else(damaged)?;
        if key.is_some_and(|key| blake3::keyed_hash(&key.0, &table) != *seal) {
            return Err(unfit("it does not have this farm's seal"));
        }
        let (summary, contents) = serde_json::from_slice(&table).map_err(unfit)?;
        Ok(Self { summary, file, contents })
    }

    /// Puts what its members have printed and sent in a folder, under the names that results have.
    pub fn write_output(&self, folder: &Path) -> Result<(), Error> {
        std::fs::create_dir_all(folder)?;
        self.check_room_for_output(folder)?;
        self.contents.output.iter().try_for_each(|(name, frames)| {
            if Path::new(name).file_name() != Some(name.as_ref()) || name.starts_with('.') {
                return Err(damaged());
            }
            let mut file = File::create_new(folder.join(name))?;
            frames.read_each(&self.file, |bytes| file.write_all(bytes))
        })
    }

    pub(crate) fn check_room_for_output(&self, folder: &Path) -> Result<(), Error> {
        Ok(crate::room::check_spare(&File::open(folder)?, self.contents.output.values().map(Frames::bytes).sum())?)
    }

    pub(crate) fn read_output(&self, name: &str, each: impl FnMut(&[u8]) -> io::Result<()>) -> Result<(), Error> {
        self.contents.output.get(name).ok_or_else(damaged)?.read_each(&self.file, each)
    }

    /// What only the build that wrote it can decode.
    fn read_own(&self, frames: &Frames) -> Result<Undecoded, Error> {
        let (build, own) = (&self.contents.build, &*BUILD);
        if build != own {
            return Err(unfit(format_args!(
                "it was saved by Lockstep {build}, and only that build runs it; this is {own}"
            )));
        }
        let _room = memory::grant(frames.bytes().saturating_mul(DECODED_BYTES))?;
        Ok(Undecoded { bytes: frames.read(&self.file)?, _room })
    }

    pub(crate) fn state<T: DeserializeOwned>(&self) -> Result<T, Error> {
        ciborium::from_reader(&self.read_own(&self.contents.state)?[..]).map_err(|_| damaged())
    }

    /// New files for each guest that is wanted, filled on the caller's pool of threads.
    #[cfg(test)]
    fn unpack(&self, wanted: &[bool], trees: &Trees) -> Result<Vec<Option<GuestFiles>>, Error> {
        self.restore_guests(wanted, trees, Ok)
    }

    /// Has `restore` make guests from such files, within the memory that was granted for both.
    pub(crate) fn restore_guests<T>(
        &self,
        wanted: &[bool],
        trees: &Trees,
        restore: impl FnOnce(Vec<Option<GuestFiles>>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Guests { process_counts, pages } =
            postcard::from_bytes(&self.read_own(&self.contents.guests)?).map_err(|_| damaged())?;
        let are_possible = process_counts.iter().all(|count| (1..=MAX_PROCESSES).contains(&(*count as usize)));
        if !are_possible || [process_counts.len() * 2, pages.file_bytes().len()] != [wanted.len() * 2; 2] {
            return Err(damaged());
        }
        // A guest copies its private pages out of its memory file.
        let _room =
            memory::grant(pages.file_bytes().zip([2, 1].iter().cycle()).map(|(bytes, times)| bytes * times).sum())?;
        let new_files = |process_count| {
            io::Result::Ok(GuestFiles { memory: MemoryFile::new()?, store: MemoryFile::new()?, process_count })
        };
        let all =
            process_counts.into_iter().zip(wanted).map(|(count, wanted)| wanted.then(|| new_files(count)).transpose());
        let all = all.collect::<io::Result<Vec<_>>>()?;
        let files = all.iter().map(Option::as_ref).flat_map(|it| [it.map(|it| &it.memory), it.map(|it| &it.store)]);
        pages.unpack(&self.file, trees, &Vec::from_iter(files))?;
        restore(all)
    }
}
