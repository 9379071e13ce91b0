//! What a shard's guests have seen of their host's own folders. A replay must see the same, and so must a base run's
//! continuation.

use crate::{
    Error,
    base::{BaseView, as_path},
    replay::check_none_changed,
    snapshot::unfit,
    stand_ins::{StandIns, listing, stand_ins_for},
};
use lockstep_device::{Look, NEVER, layout::is_carried};
use lockstep_record::{
    Lookup, Lookups, holds_modules,
    recording::{Barred, BaseEntry, Piece},
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, sync::Arc, time::SystemTime};

pub struct HostFiles {
    pub base: BaseView,
    /// By absolute path. Forks share them until one sees more.
    seen: Arc<BTreeMap<Vec<u8>, Seen>>,
    pub stand_ins: Arc<StandIns>,
    /// The host's date when the run began, or was taken up as a continuation. It is compared only with its own files'
    /// times.
    began: SystemTime,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seen {
    /// How it looked to the first member that looked it up, with its inode.
    first: Option<(Option<Look>, u64)>,
    /// The first member to ask for it did not find it in its folder's listing.
    was_unlisted: bool,
    /// It was read, followed or listed.
    is_used: bool,
    /// Once it has been opened, whether any change since then will show.
    is_watched: Option<bool>,
    /// No guest had seen it before this.
    since: SystemTime,
}

/// A kernel's paths start with a dot.
pub fn absolute(path: &[u8]) -> &[u8] {
    path.get(1..).filter(|rest| !rest.is_empty()).unwrap_or(b"/")
}

fn is_plain_path(path: &[u8]) -> bool {
    path.starts_with(b"/") && !path.contains(&0) && !path.split(|byte| *byte == b'/').any(|name| name == b"..")
}

fn changed_while_running(path: &[u8], from_ns: u64) -> Barred {
    Barred { from_ns, reason: format!("{} changed on its host while it ran", as_path(path).display()) }
}

/// The same, apart from the view of the host.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeenFiles {
    seen: Arc<BTreeMap<Vec<u8>, Seen>>,
    pub stand_ins: Arc<StandIns>,
    began: SystemTime,
}

impl SeenFiles {
    pub fn none() -> Self {
        Self { seen: Arc::default(), stand_ins: Arc::default(), began: SystemTime::now() }
    }

    /// The same on another host, or on the same one later, if that has what `piece` says that they were.
    /// Times and inodes are then that host's, as if all had been seen just now.
    pub fn on_host(self, piece: &Piece, base: &BaseView) -> Result<Self, Error> {
        let (began, mut changed) = (SystemTime::now(), Vec::new());
        let mut paths =
            piece.base.iter().map(|it| &it.path).chain(piece.looks.iter().map(|it| &it.0)).chain(self.seen.keys());
        if paths.any(|path| !is_plain_path(path)) {
            return Err(unfit("it names a file that no guest can reach"));
        }
        // A new agent has read none of them, and some take a while.
        piece.base.par_iter().with_max_len(1).for_each(|entry| _ = base.find(as_path(&entry.path)));
        let mut stand_ins = stand_ins_for(piece, base, &mut changed)?;
        check_none_changed(changed).map_err(unfit)?;
        stand_ins.extend(Arc::unwrap_or_clone(self.stand_ins));
        let renew = |(path, seen): (&Vec<u8>, &Seen)| {
            let inode = base.inode(as_path(path))?.unwrap_or(0);
            let is_watched = seen.is_watched.map(|was| was && base.watch(as_path(path)).unwrap_or(false));
            let first = seen.first.map(|(look, _)| (look, inode));
            Ok((path.clone(), Seen { first, is_watched, since: began, ..*seen }))
        };
        let seen = Arc::new(self.seen.par_iter().map(renew).collect::<io::Result<_>>()?);
        Ok(Self { seen, stand_ins: Arc::new(stand_ins), began })
    }
}

impl HostFiles {
    pub fn new(base: BaseView, SeenFiles { seen, stand_ins, began }: SeenFiles) -> Self {
        Self { base, seen, stand_ins, began }
    }

    pub fn seen(&self) -> SeenFiles {
        let Self { base: _, seen, stand_ins, began } = self;
        SeenFiles { seen: seen.clone(), stand_ins: stand_ins.clone(), began: *began }
    }

    /// What was edited while a base run was kept, and that it has not seen, is no change to its continuation.
    pub fn begin_continuation(&mut self) {
        self.began = SystemTime::now();
    }

    pub fn has_seen(&self, path: &[u8]) -> bool {
        self.seen.contains_key(path)
    }

    fn entry(&mut self, path: &[u8]) -> &mut Seen {
        let new = Seen { first: None, was_unlisted: false, is_used: false, is_watched: None, since: self.began };
        Arc::make_mut(&mut self.seen).entry(path.to_vec()).or_insert(new)
    }

    /// Comes before a guest reads the file.
    pub fn add_opening(&mut self, path: &[u8]) {
        if self.seen.get(path).is_none_or(|seen| seen.is_watched.is_none()) {
            let is_watched = self.base.watch(as_path(path)).unwrap_or(false);
            self.entry(path).is_watched = Some(is_watched);
        }
    }

    pub fn add_use(&mut self, path: &[u8]) {
        if self.seen.get(path).is_none_or(|seen| !seen.is_used) {
            self.base.prepare(as_path(path));
            self.entry(path).is_used = true;
        }
    }

    /// A path that has been seen is absent only because a guest has removed it.
    pub fn add_miss(&mut self, path: &[u8]) {
        if !self.has_seen(path) {
            self.entry(path).was_unlisted = true;
        }
    }

    /// A guest that is saved takes along the carried files that it has looked up, since the next host may have others.
    pub fn use_carried(&mut self) {
        let found =
            self.seen.iter().filter(|(path, seen)| is_carried(path) && matches!(seen.first, Some((Some(_), _))));
        Vec::from_iter(found.map(|(path, _)| path.clone())).iter().for_each(|path| self.add_use(path));
    }

    /// Says so if another member found something else there.
    pub fn add_look(&mut self, path: &[u8], look: Option<Look>, inode: u64) -> Option<Barred> {
        let Some((first, first_inode)) = self.seen.get(path).and_then(|seen| seen.first) else {
            self.entry(path).first = Some((look, inode));
            return None;
        };
        let is_replaced = look.is_some_and(|look| !look.is_folder()) && inode != first_inode;
        (first != look || is_replaced).then(|| changed_while_running(path, 0))
    }

    /// Whether a run that began now, on `present` and with these stand-ins, would have seen the same.
    pub fn check_same(&self, present: &BaseView, stand_ins: &StandIns) -> Result<(), String> {
        if !self.seen.is_empty() && !self.base.is_same_tree(present).is_ok_and(|same| same) {
            return Err("a file of /etc has been replaced on its host".to_owned());
        }
        if let Some((path, _)) = self.seen.iter().find(|(_, seen)| seen.is_used && seen.is_watched == Some(false)) {
            return Err(format!("{} was read before a change in it could be noticed", as_path(path).display()));
        }
        let mut replaced = self.stand_ins.keys().chain(stand_ins.keys().filter(|path| self.has_seen(path)));
        let other = replaced.find(|path| self.stand_ins.get(*path) != stand_ins.get(*path));
        let has_changed =
            |(path, seen): &(&Vec<u8>, &Seen)| self.base.has_changed(as_path(path), seen.is_used, seen.since);
        let changed = other.or_else(|| self.seen.iter().find(has_changed).map(|(path, _)| path));
        changed.map_or(Ok(()), |path| Err(format!("{} has changed on its host", as_path(path).display())))
    }

    fn why_unlisted(&self, path: &[u8], seen: &Seen) -> Lookup {
        let is_there = matches!(self.base.look(as_path(path)), Ok(Some(_)));
        let folder = as_path(path).parent().map(|folder| folder.as_os_str().as_encoded_bytes());
        if is_there && folder.is_some_and(|folder| self.stand_ins.contains_key(folder)) {
            Lookup::Hidden
        } else if is_there && !self.base.has_changed(as_path(path), false, seen.since) {
            // Its guests may not list that folder, on any host.
            Lookup::Found
        } else {
            Lookup::Absent
        }
    }

    pub fn lookups(&self) -> Lookups {
        let own = self.seen.iter().map(|(path, seen)| match seen.first {
            Some((None, _)) if self.stand_ins.contains_key(path) => (&path[..], Lookup::Hidden),
            Some((None, _)) => (&path[..], Lookup::Absent),
            _ if seen.was_unlisted => (&path[..], self.why_unlisted(path, seen)),
            _ => (&path[..], Lookup::Found),
        });
        let folders =
            self.seen.iter().filter(|(path, seen)| seen.is_used && str::from_utf8(path).is_ok_and(holds_modules));
        let modules =
            Vec::from_iter(folders.filter_map(|(path, _)| listing(path, &self.stand_ins, &self.base)).flatten());
        Lookups::new(own.chain(modules.iter().map(|(path, lookup)| (&path[..], *lookup))))
    }

    /// Puts them in a recording, and says what keeps that from being followed.
    pub fn fill_in(&self, piece: &mut Piece) -> Option<Barred> {
        let bars = self.seen.iter().filter_map(|(path, seen)| {
            self.fill_in_path(piece, path, seen).unwrap_or_else(|error| {
                let reason = format!("{} could not be read on its host: {error}", as_path(path).display());
                Some(Barred { from_ns: 0, reason })
            })
        });
        bars.min()
    }

    fn fill_in_path(&self, piece: &mut Piece, path: &[u8], seen: &Seen) -> io::Result<Option<Barred>> {
        let (mut look, mut barred) = (seen.first.map(|(look, _)| look), None);
        if let Some(stand_in) = self.stand_ins.get(path).filter(|_| seen.is_used) {
            piece.base.extend(stand_in.iter().map(|it| it.entry.clone()));
        } else if seen.is_used {
            let Some(found) = self.base.find(as_path(path))? else { return Ok(Some(changed_while_running(path, 0))) };
            // A file that came with a renamed folder has old times. Folders' inodes need not last on an overlay.
            let is_replaced = !found.is_folder && seen.first.is_some_and(|(_, inode)| inode != found.inode);
            if is_replaced || (seen.since..=SystemTime::now()).contains(&found.changed_at) {
                // Another name in a folder seldom changes a run, so a replay is still tried.
                barred = Some(changed_while_running(path, if found.is_folder { NEVER } else { 0 }));
            }
            // Its digest says more.
            look = look.filter(|_| found.carried.is_some());
            let carried = found.carried.as_deref().cloned();
            piece.base.push(BaseEntry { path: path.to_vec(), digest: found.digest, carried });
        }
        piece.looks.extend(look.map(|look| (path.to_vec(), look)));
        Ok(barred)
    }
}
