//! Gives each folder of results the files and images that its episode names. Folders share a copy only beside a [spare](spares).

use crate::exit::{Failure, Result};
use crate::folder::draft::Draft;
use lockstep_api::{ErrorKind, Space};
use lockstep_client::Client;
use lockstep_episode::Source;
use lockstep_packing::{results, spares, upload::Archive};
use lockstep_record::recording::EPISODE_FILE;
use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    rc::Rc,
};
use tokio::{sync::OnceCell, task::spawn_blocking};

/// Once a command has copied this much, its further folders share a copy. The room on the disk is no measure of what it may take,
/// since nobody knows how much of that the farm and the results to come will need.
const COPIED_BYTES: u64 = 256 << 20;
const SHARED: &str = "shared.tar";

struct Upload {
    /// This command's own copy, to which folders may have hard links.
    shared: OnceCell<Draft>,
    archive: Archive,
}

/// An upload, or why the farm and this machine no longer have it.
type Fetched = Result<Upload, String>;

pub enum Lack {
    /// By the farm.
    Lost(String),
    /// A root folder that a temporary farm read in place.
    NeverPacked(String),
}

pub struct Uploads<'a> {
    client: &'a Client,
    out: &'a Path,
    /// There is only one folder to come.
    is_alone: bool,
    fetched: RefCell<HashMap<String, Rc<OnceCell<Fetched>>>>,
    copied_bytes: Cell<u64>,
}

impl<'a> Uploads<'a> {
    pub fn new(client: &'a Client, out: &'a Path, is_alone: bool) -> Self {
        Self { client, out, is_alone, fetched: RefCell::default(), copied_bytes: Cell::new(0) }
    }

    /// Says why a replay would lack one, if it could not copy all.
    pub async fn copy_into(&self, folder: &Path) -> Result<Option<Lack>> {
        if !folder.join(EPISODE_FILE).exists() {
            return Ok(None);
        }
        let mut lack = None;
        for source in results::read_episode(folder)?.sources_mut() {
            let digest = match source {
                Source::Stored(digest) => digest,
                Source::Local(path) => {
                    lack.get_or_insert(Lack::NeverPacked(format!(
                        "not all of the image {} can be read",
                        path.display()
                    )));
                    continue;
                }
            };
            let fetched = self.fetched.borrow_mut().entry(digest.clone()).or_default().clone();
            let path = results::upload_path(folder, digest);
            match fetched.get_or_try_init(|| self.fetch(digest)).await? {
                Err(why) => lack = Some(Lack::Lost(format!("the results lack a file that a replay needs: {why}"))),
                Ok(_) if path.exists() => {}
                Ok(upload) => {
                    fs::create_dir_all(folder.join(results::UPLOADS_FOLDER)).map_err(Failure::writing(&path))?;
                    self.give(upload, &path).await?;
                }
            }
        }
        Ok(lack)
    }

    async fn fetch(&self, digest: &str) -> Result<Fetched> {
        match self.client.archive(digest).await {
            Ok(archive) => Ok(Ok(Upload { shared: OnceCell::new(), archive })),
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::BadInput | ErrorKind::Damaged) => {
                Ok(Err(error.message))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// A disk that gives no figures has room.
    fn free_bytes(&self) -> u64 {
        Space::of(self.out).map_or(u64::MAX, |space| space.free_bytes)
    }

    async fn give(&self, Upload { shared, archive }: &Upload, to: &Path) -> Result<()> {
        if clone(&archive.path, to).is_ok() {
            return Ok(());
        }
        let bytes = archive.path.metadata()?.len();
        let copied_bytes = self.copied_bytes.get().saturating_add(bytes);
        // The bound leaves room for the spare that a later folder may need.
        if self.is_alone || copied_bytes.saturating_add(bytes) <= COPIED_BYTES.min(self.free_bytes() / 2) {
            self.copied_bytes.set(copied_bytes);
            return copy(&archive.path, to).await;
        }
        let shared = shared.get_or_try_init(|| self.share(archive, bytes)).await?.path().join(SHARED);
        if !shared.exists() {
            let spare = spares::path(Path::new(".."), &archive.digest);
            let note = format!("The disk had room for only one copy: {}\n", spare.display());
            fs::write(to, note).map_err(Failure::writing(to))?;
        } else if fs::hard_link(shared, to).is_err() {
            return copy(&archive.path, to).await;
        }
        let folder = to.ancestors().nth(2).expect("an upload is in a folder of results");
        spares::give(self.out, folder, &archive.digest).map_err(Failure::writing(folder))
    }

    /// Makes the spare, and then the copy to link to, if that leaves the results to come some room.
    async fn share(&self, archive: &Archive, bytes: u64) -> Result<Draft> {
        let draft = Draft::new(self.out)?;
        // Other commands then leave the spare alone.
        let claim = results::upload_path(draft.path(), &archive.digest);
        fs::create_dir(draft.path().join(results::UPLOADS_FOLDER))
            .and_then(|()| File::create(&claim))
            .map_err(Failure::writing(self.out))?;
        let ([out, from, drafts], digest) =
            ([self.out, &archive.path, draft.path()].map(PathBuf::from), archive.digest.clone());
        let spare = spares::path(self.out, &digest);
        let kept = spawn_blocking(move || spares::keep(&out, &digest, &from, &drafts)).await;
        kept.map_err(Failure::writing(&spare))?.map_err(Failure::writing(&spare))?;
        if bytes > self.free_bytes() / 4 * 3 {
            return Ok(draft);
        }
        let shared = draft.path().join(SHARED);
        copy(&archive.path, &shared).await?;
        let mut permissions = shared.metadata()?.permissions();
        permissions.set_readonly(true);
        fs::set_permissions(shared, permissions)?;
        Ok(draft)
    }
}

impl Drop for Uploads<'_> {
    /// This command's results may have replaced the last that needed a spare.
    fn drop(&mut self) {
        let _ = spares::sweep(self.out);
    }
}

/// A copy that takes no room until it is edited, on the file systems that can make one.
fn clone(from: &Path, to: &Path) -> io::Result<()> {
    let (from, file) = (File::open(from)?, File::create_new(to)?);
    rustix::fs::ioctl_ficlone(file, from).or_else(|error| fs::remove_file(to).and(Err(error.into())))
}

async fn copy(from: &Path, to: &Path) -> Result<()> {
    let paths = [from, to].map(PathBuf::from);
    let copying = spawn_blocking(move || io::copy(&mut File::open(&paths[0])?, &mut File::create_new(&paths[1])?));
    copying.await.map_err(Failure::writing(to))?.map(drop).map_err(Failure::writing(to))
}
