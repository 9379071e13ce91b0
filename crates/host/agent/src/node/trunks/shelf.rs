//! Where temporary farms store their base runs: a folder with a catalog, and a snapshot for each base run in that.
//!
//! Commands share it, under a lock on the folder. Nothing is flushed, since a snapshot is checked before it runs.

use lockstep_api::{
    ClusterId, Space,
    catalog::{Caps, Catalog, Request, StoredTrunk},
    lock_or_give_up,
};
use lockstep_packing::upload::is_own;
use rustix::fs::{Mode, OFlags};
use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::PathBuf,
    time::SystemTime,
};

const CATALOG: &str = "catalog.json";
const CAPS: Caps = Caps { trunks: 256, bytes: 4 << 30, space: None };

#[derive(Clone)]
pub struct TrunkShelf(pub PathBuf);

impl TrunkShelf {
    pub fn snapshot(&self, id: ClusterId) -> PathBuf {
        self.0.join(id.to_string())
    }

    /// Opening a pipe would wait for its writer.
    pub fn open(&self, id: ClusterId) -> io::Result<File> {
        let flags = OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(self.snapshot(id), flags, Mode::empty())?);
        is_own(&file.metadata()?).then_some(file).ok_or_else(|| io::Error::other("another user may have written it"))
    }

    /// It will hold the guests' secrets, and the folder may be open to others.
    pub fn create(&self, id: ClusterId) -> io::Result<File> {
        File::options().read(true).write(true).create_new(true).mode(0o600).open(self.snapshot(id))
    }

    pub fn answer(&self, request: Request) -> io::Result<Vec<StoredTrunk>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        let (turn, path) = (File::open(&self.0)?, self.0.join(CATALOG));
        lock_or_give_up(&turn)?;
        let found = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let mut catalog: Catalog = found.unwrap_or_default();
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let answer = catalog.answer(request, now_s);
        let dropped = catalog.trim(Caps { space: Space::of(&self.0), ..CAPS }, now_s);
        if dropped.is_empty() && matches!(request, Request::List { .. }) {
            return Ok(answer);
        }
        for entry in fs::read_dir(&self.0)?.flatten() {
            if entry.file_name().to_string_lossy().parse().is_ok_and(|id| !catalog.wants_snapshot(id)) {
                fs::remove_file(entry.path())?;
            }
        }
        let draft = path.with_extension("draft");
        fs::write(&draft, serde_json::to_vec(&catalog)?).and_then(|()| fs::rename(draft, path))?;
        Ok(answer)
    }
}
