//! Gives each folder of results its own copy of the files and images that its episode names.

use super::ResultFolder;
use crate::exit::{Failure, Result};
use futures_util::TryStreamExt;
use lockstep_api::{Client, ErrorKind, results, upload};
use lockstep_episode::Source;
use lockstep_record::recording::EPISODE_FILE;
use std::{
    cell::RefCell,
    collections::HashMap,
    fs::{self, Permissions},
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
    rc::Rc,
};
use tempfile::NamedTempFile;
use tokio::sync::OnceCell;

/// An upload and its digest. It is absent if the farm or this machine no longer has it.
type Archive = Option<(NamedTempFile, String)>;

/// Each is fetched once, and the folders get hard links to it, so a thousand of them take the room of one.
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
                    .and_then(|()| fs::hard_link(file, &path).or_else(|_| fs::copy(file, &path).map(drop)))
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
        let create = || tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(self.out);
        let fetched = match source.clone() {
            // A temporary farm reads images in place.
            Source::Local(path) if self.client.shares_files() => {
                let file = create().map_err(Failure::writing(self.out))?;
                let pack = move || upload::pack_into(&path, file.as_file()).map(|digest| (file, digest));
                tokio::task::spawn_blocking(pack).await.map_err(lockstep_api::Error::from)?
            }
            Source::Stored(digest) if upload::is_digest(&digest) => {
                let download = || async {
                    let mut file = create()?;
                    let mut bytes = upload::checked(&digest, self.client.download(&["files", &digest], &()).await?);
                    while let Some(chunk) = bytes.try_next().await? {
                        file.write_all(&chunk)?;
                    }
                    Ok((file, digest.clone()))
                };
                self.client.patiently(download).await
            }
            _ => return Ok(None),
        };
        match fetched {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::BadInput) => {
                eprintln!("note: the results lack a file that a replay needs: {error}");
                Ok(None)
            }
            fetched => fetched.map(Some).map_err(Failure::writing(self.out)),
        }
    }
}
