//! Gives each folder of results its own copy of the files and images that its episode names.

use super::draft::Draft;
use crate::exit::{Failure, Result};
use lockstep_api::{Client, ErrorKind, results, upload::Archive};
use lockstep_episode::Source;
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
    fetched: RefCell<HashMap<String, Rc<OnceCell<Fetched>>>>,
    copied_bytes: Cell<u64>,
}

impl<'a> Uploads<'a> {
    pub fn new(client: &'a Client, out: &'a Path) -> Self {
        Self { client, out, fetched: RefCell::default(), copied_bytes: Cell::new(0) }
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

    /// Whether copies of this size in all are few, and at most half of what the disk has free. One that gives no figures has room.
    fn may_copy(&self, bytes: u64) -> bool {
        let disk = rustix::fs::statvfs(self.out).ok().filter(|disk| disk.f_blocks > 0);
        bytes <= disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize) / 2).min(COPIED_BYTES)
    }

    async fn give(&self, Upload { shared, archive }: &Upload, to: &Path) -> Result<()> {
        if clone(&archive.path, to).is_ok() {
            return Ok(());
        }
        let copied_bytes = self.copied_bytes.get().saturating_add(archive.path.metadata()?.len());
        if self.may_copy(copied_bytes) {
            self.copied_bytes.set(copied_bytes);
            return copy(&archive.path, to).await;
        }
        let path_in = |draft: &Draft| draft.path().join("shared.tar");
        let share = async || -> Result<Draft> {
            let draft = Draft::new(self.out)?;
            copy(&archive.path, &path_in(&draft)).await?;
            let mut permissions = path_in(&draft).metadata()?.permissions();
            permissions.set_readonly(true);
            fs::set_permissions(path_in(&draft), permissions)?;
            Ok(draft)
        };
        match fs::hard_link(path_in(shared.get_or_try_init(share).await?), to) {
            Ok(()) => Ok(()),
            Err(_) => copy(&archive.path, to).await,
        }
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
