//! What a part's guests have seen of their host's own folders. A replay must see the same, and so must a trunk's sequel.

use crate::{
    base::{BaseView, as_path},
    stand_ins::StandIns,
};
use lockstep_device::{Look, NEVER};
use lockstep_record::recording::{Barred, BaseEntry, Piece};
use lockstep_sandbox::Sandbox;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::SystemTime,
};

/// Paths are absolute. Forks share them until one sees more.
#[derive(Clone)]
pub struct HostFiles {
    /// Those that were read, followed or listed.
    used: Arc<BTreeSet<Vec<u8>>>,
    looks: Arc<BTreeMap<Vec<u8>, Option<Look>>>,
    pub stand_ins: Arc<StandIns>,
    /// The host's date, which is compared only with its own files' times.
    began: SystemTime,
}

/// A kernel's paths start with a dot.
pub fn absolute(path: &[u8]) -> &[u8] {
    path.get(1..).filter(|rest| !rest.is_empty()).unwrap_or(b"/")
}

pub fn changed_while_running(path: &[u8], from_ns: u64) -> Barred {
    Barred { from_ns, reason: format!("{} changed on its host while it ran", as_path(path).display()) }
}

impl HostFiles {
    pub fn new(sandbox: &Sandbox) -> Self {
        // A new agent may still be making the folders at the top, which is no change. A failure shows at the launch.
        let _ = sandbox.host_base();
        Self { used: Arc::default(), looks: Arc::default(), stand_ins: Arc::default(), began: SystemTime::now() }
    }

    pub fn is_used(&self, path: &[u8]) -> bool {
        self.used.contains(path)
    }

    pub fn add_use(&mut self, path: &[u8]) {
        Arc::make_mut(&mut self.used).insert(path.to_vec());
    }

    /// How a path looked to the first member that looked it up, if any has.
    pub fn look(&self, path: &[u8]) -> Option<Option<Look>> {
        self.looks.get(path).copied()
    }

    pub fn add_look(&mut self, path: &[u8], look: Option<Look>) {
        Arc::make_mut(&mut self.looks).insert(path.to_vec(), look);
    }

    /// Whether a run that began now, with these stand-ins, would have seen the same.
    pub fn check_same(&self, base: &BaseView, stand_ins: &StandIns) -> Result<(), String> {
        let is_seen = |path: &&Vec<u8>| self.is_used(path) || self.looks.contains_key(*path);
        let mut replaced = self.stand_ins.keys().chain(stand_ins.keys().filter(is_seen));
        let other = replaced.find(|path| self.stand_ins.get(*path) != stand_ins.get(*path));
        let mut seen = self.looks.keys().chain(self.used.iter().filter(|path| !self.looks.contains_key(*path)));
        let changed = other.or_else(|| seen.find(|path| base.has_changed(as_path(path), self.began)));
        changed.map_or(Ok(()), |path| Err(format!("{} has changed on its host", as_path(path).display())))
    }

    /// Puts them in a recording, and says what keeps that from being followed.
    pub fn fill_in(&self, base: &BaseView, piece: &mut Piece) -> Option<Barred> {
        let (mut changes, mut looks) = (Vec::new(), BTreeMap::clone(&self.looks));
        for path in self.used.iter() {
            if let Some(stand_in) = self.stand_ins.get(path) {
                piece.base.extend(stand_in.iter().map(|it| it.entry.clone()));
            } else if let Some(found) = base.find(as_path(path)) {
                if (self.began..=SystemTime::now()).contains(&found.changed_at) {
                    // Another name in a folder seldom changes a run, so a replay is still tried.
                    changes.push(changed_while_running(path, if found.is_folder { NEVER } else { 0 }));
                }
                // Its digest says more.
                if found.carried.is_none() {
                    looks.remove(path);
                }
                let carried = found.carried.as_deref().cloned();
                piece.base.push(BaseEntry { path: path.clone(), digest: found.digest, carried });
            }
        }
        piece.looks = looks.into_iter().collect();
        changes.into_iter().min()
    }
}
