//! Remembers where the [telltales](lockstep_elf::telltale) of programs are, so that guests seldom have to search them.
//!
//! A guest only names a file. The search is made here again, since what it finds is patched into others' programs.
//! That waits until the file is named a second time, so that an agent which runs one episode makes none.

use crate::{
    Host,
    base::{as_path, open_beneath},
    files,
};
use lockstep_device::{FileId, ToGuest};
use lockstep_elf::telltale::{self, Findings};
use lockstep_episode::Member;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use std::{
    collections::{HashSet, VecDeque},
    fs::File,
    io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
};

/// Each boot is told of all that are remembered, so past this many files and findings the oldest are forgotten.
const MOST_KEPT: usize = 4096;
const MOST_WAITING: usize = 256;

type Known = Mutex<VecDeque<(FileId, Findings)>>;

pub struct Telltales {
    known: Arc<Known>,
    wanted: mpsc::SyncSender<Wanted>,
}

struct Wanted {
    root: Arc<OwnedFd>,
    path: PathBuf,
    /// It is one of the host's own files, which others may store to.
    is_borrowed: bool,
}

impl Telltales {
    pub fn new() -> io::Result<Self> {
        let (known, (wanted, files)) = (Arc::<Known>::default(), mpsc::sync_channel::<Wanted>(MOST_WAITING));
        let (filled, mut named) = (known.clone(), HashSet::new());
        let fill = move || files.iter().for_each(|file| _ = search(&filled, &mut named, &file));
        std::thread::Builder::new().name("telltales".to_owned()).spawn(fill)?;
        Ok(Self { known, wanted })
    }

    pub fn message(&self) -> ToGuest<'static> {
        ToGuest::Telltales(self.known.lock().iter().cloned().collect())
    }
}

impl Host {
    /// Has a file of a member's base, or else of its `files`, searched in the background.
    pub(crate) fn learn_telltales(&self, member: &Member, is_in_base: bool, path: &[u8]) -> io::Result<()> {
        let open = |folder: &Path| Ok::<_, io::Error>(Arc::new(File::open(folder)?.into()));
        let root = match &member.image {
            _ if !is_in_base => open(&self.0.file_trees.get(&member.files)?.root())?,
            Some(image) => open(files::local(image)?)?,
            None => Arc::new(self.0.sandbox.host_base()?),
        };
        let wanted = Wanted { root, path: as_path(path).into(), is_borrowed: is_in_base && member.image.is_none() };
        self.0.telltales.wanted.try_send(wanted).map_err(io::Error::other)
    }
}

fn identity(file: &File) -> Option<FileId> {
    let found = file.metadata().ok().filter(|found| found.is_file())?;
    Some([found.dev(), found.ino(), found.ctime() as u64, found.ctime_nsec() as u64])
}

fn search(known: &Known, named: &mut HashSet<FileId>, Wanted { root, path, is_borrowed }: &Wanted) -> Option<()> {
    let id = identity(&open_beneath(root, path, OFlags::PATH).ok()?)?;
    known.lock().iter().all(|(other, _)| *other != id).then_some(())?;
    if named.len() > MOST_KEPT {
        named.clear();
    }
    (!named.insert(id)).then_some(())?;
    let file = open_beneath(root, path, OFlags::RDONLY | OFlags::NONBLOCK).ok()?;
    (!is_borrowed || lockstep_stamps::arm(&file)).then_some(())?;
    let failed = std::cell::Cell::new(false);
    let found = telltale::find(|offset, len| {
        let mut bytes = vec![0; len];
        let read = file.read_exact_at(&mut bytes, offset);
        failed.update(|before| before || read.is_err());
        read.ok().map(|()| bytes)
    });
    (!failed.get() && identity(&file) == Some(id)).then_some(())?;
    let mut known = known.lock();
    known.push_back((id, found));
    while known.iter().map(|(_, found)| 1 + found.count()).sum::<usize>() > MOST_KEPT {
        known.pop_front();
    }
    Some(())
}
