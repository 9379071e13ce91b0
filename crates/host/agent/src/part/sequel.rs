//! Making a fork's copy go on as another episode with the same prefix, if this run is still a past that it could have.

use super::{PartRunner, Slot};
use crate::{Error, PartSpec, base::BaseDigests};
use std::{
    ffi::OsStr,
    io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

/// Past this, a trunk is not kept.
const MAX_SEEN_BYTES: usize = 16 << 20;

/// The paths in the host's own folders that a trunk's kernels have looked up or listed, whether or not they were there.
#[derive(Clone, Default)]
pub(super) struct SeenPaths(Option<Arc<Vec<u8>>>);

impl SeenPaths {
    pub fn new(is_wanted: bool) -> Self {
        Self(is_wanted.then(Arc::default))
    }

    pub fn add(&mut self, path: &[u8]) {
        self.0.take_if(|paths| paths.len() > MAX_SEEN_BYTES);
        self.0.iter_mut().for_each(|paths| Arc::make_mut(paths).extend(path.iter().chain(&[0])));
    }

    fn check(&self, base: &BaseDigests, since: SystemTime) -> Result<(), String> {
        let paths = self.0.as_ref().ok_or("it has seen too many of the host's files")?.split(|byte| *byte == 0);
        let mut paths =
            paths.map(|path| Path::new("/").join(OsStr::from_bytes(path)).components().collect::<PathBuf>());
        let changed = paths.find(|path| base.has_changed(path, since));
        changed.map_or(Ok(()), |path| Err(format!("{} has changed on its host", path.display())))
    }
}

impl PartRunner {
    pub(super) fn check_sequel(&self, spec: &PartSpec) -> Result<(), Error> {
        let now_ns = self.barrier.now_ns();
        let is_other = spec.replay.as_ref().is_some_and(|replay| !self.recorder.leads_to(replay, now_ns));
        let why_not = self.world.why_no_sequel(now_ns).or(self.recorder.why_not_replayable());
        let why_not = why_not.or(is_other.then_some("the recording that is to be followed begins otherwise"));
        let checked = why_not.map_or(Ok(()), |why| Err(why.to_owned()));
        checked.and_then(|()| self.seen.check(&self.host.0.base, self.recorder.began)).map_err(Error::Refused)
    }

    /// Gives the members that start later the new episode's commands and files, or has a replay follow its
    /// recording from here. The world is already that episode's.
    pub(super) fn begin_sequel(&mut self, spec: &PartSpec) -> io::Result<()> {
        let group = self.host.0.sandbox.sandbox_group()?;
        for slot in self.world.late_slots(self.barrier.now_ns()) {
            let member = &spec.episode.members[usize::from(self.world.members[slot].record.index)];
            self.slots[slot] =
                Slot::launch(&self.host, &group, &self.log, self.seating.home, &self.folder, member, slot)?;
        }
        if let Some(replay) = &spec.replay {
            self.recorder.follow(&mut self.world, replay.clone(), self.barrier.now_ns());
        }
        self.recorder.submitted = spec.submitted.as_slice().into();
        self.record.shared_ns = self.record.wall_ns;
        Ok(())
    }
}
