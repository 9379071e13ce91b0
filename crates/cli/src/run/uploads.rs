//! Gives each folder of results its own copy of the files and images that its episode names.

use super::ResultFolder;
use crate::exit::{Failure, Result};
use lockstep_api::{Client, ErrorKind, results};
use lockstep_episode::Source;
use lockstep_record::recording::EPISODE_FILE;
use std::{
    cell::RefCell,
    collections::HashMap,
    fs::{self, File},
    io,
    path::Path,
    rc::Rc,
};
use tempfile::TempPath;
use tokio::sync::OnceCell;

/// An upload and its digest. It is absent if the farm or this machine no longer has it.
type Archive = Option<(TempPath, String)>;

/// Each is brought to this file system once, and the folders get hard links to it, so a thousand take the room of one.
pub struct Uploads<'a> {
    client: &'a Client,
    out: &'a Path,
    archives: RefCell<HashMap<Source, Rc<OnceCell<Archive>>>>,
}

impl<'a> Uploads<'a> {
    pub fn new(client: &'a Client, out: &'a Path) -> Self {
        Self { client, out, archives: RefCell::default() }
    }

    pub async fn copy_into(&self, folder: &ResultFolder) -> Result<()> {
        let episode_path = folder.path().join(EPISODE_FILE);
        if !episode_path.exists() {
            return Ok(());
        }
        let (mut episode, mut renamed) = (results::read_episode(folder.path())?, false);
        for source in episode.sources_mut() {
            let archive = self.archives.borrow_mut().entry(source.clone()).or_default().clone();
            let Some((file, digest)) = archive.get_or_try_init(|| self.fetch(source)).await? else { continue };
            let path = results::upload_path(folder.path(), digest);
            if !path.exists() {
                fs::create_dir_all(folder.path().join(results::UPLOADS_FOLDER))
                    .and_then(|()| link_or_copy(file, &path))
                    .map_err(Failure::writing(&path))?;
            }
            renamed |= matches!(std::mem::replace(source, Source::Stored(digest.clone())), Source::Local(_));
        }
        if renamed {
            fs::write(&episode_path, serde_json::to_vec_pretty(&episode)?).map_err(Failure::writing(&episode_path))?;
        }
        Ok(())
    }

    async fn fetch(&self, source: &Source) -> Result<Archive> {
        let archive = match self.client.archive(source).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::BadInput) => {
                eprintln!("note: the results lack a file that a replay needs: {error}");
                None
            }
            archive => archive?,
        };
        let Some(archive) = archive else { return Ok(None) };
        let here = tempfile::Builder::new().make_in(self.out, |path| link_or_copy(&archive.path, path));
        Ok(Some((here.map_err(Failure::writing(self.out))?.into_temp_path(), archive.digest)))
    }
}

fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to).or_else(|_| io::copy(&mut File::open(from)?, &mut File::create_new(to)?).map(drop))
}
