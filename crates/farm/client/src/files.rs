//! Getting episodes' files to a farm, and back.

use super::Client;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    ErrorKind, Object, Result,
    swarm::{Progress, Transfer},
};
use lockstep_episode::{Episode, GuestFile, Member, Source, VOLUMES_FOLDER};
use lockstep_packing::{
    results, spares,
    upload::{self, Archive, Piece},
};
use reqwest::Method;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};
use tokio::task::spawn_blocking;

const SOURCES_AT_ONCE: usize = 4;
const PIECES_AT_ONCE: usize = 4;

/// A local source, with the paths in it that must not be cut into pieces.
type Wanted = (Source, Vec<PathBuf>);

struct Uploaded {
    /// Each piece's position in the whole, and its name on the farm.
    pieces: Vec<(String, Source)>,
    dropped: Vec<PathBuf>,
    owners: Vec<(PathBuf, [u32; 2])>,
}

impl Uploaded {
    fn as_one(source: Source) -> Self {
        Self { pieces: vec![(String::new(), source)], dropped: Vec::new(), owners: Vec::new() }
    }
}

fn whole(source: &Source) -> Wanted {
    (source.clone(), vec![PathBuf::new()])
}

/// Each piece becomes an entry of `files`, and must not win over one that the episode lays inside this one.
fn entries(member: &Member) -> impl Iterator<Item = Wanted> {
    let paths = BTreeSet::from_iter(member.files.iter().map(|file| Path::new(&file.path)));
    member.files.iter().map(move |file| {
        let inside =
            paths.range(Path::new(&file.path)..).skip(1).map_while(|other| other.strip_prefix(&file.path).ok());
        (file.source.clone(), inside.map(Path::to_owned).collect())
    })
}

impl Client {
    /// Uploads every local file and image that the farm lacks, and makes the episodes name them by digest.
    /// A large folder becomes several entries of `files`. It gives the sockets and devices that members will lack.
    pub async fn upload(&self, episodes: &mut [Episode]) -> Result<Vec<PathBuf>> {
        let mut wanted = HashSet::new();
        for episode in &*episodes {
            wanted.extend(episode.follow.iter().map(|follow| whole(&follow.recording)));
            for member in episode.machines() {
                wanted.extend(member.image.iter().map(whole));
                wanted.extend(entries(member));
            }
        }
        let images =
            HashSet::<&Source>::from_iter(episodes.iter().flat_map(Episode::machines).flat_map(|it| &it.image));
        let is_root_folder =
            |source: &Source| matches!(source, Source::Local(path) if path.is_dir()) && images.contains(source);
        let upload = async |wanted: Wanted| match self.upload_source(&wanted).await {
            // A farm on this machine can still read in place all that is not private to another user.
            Err(error) if error.kind == ErrorKind::BadInput && self.shares_files() && is_root_folder(&wanted.0) => {
                Ok((wanted.clone(), Uploaded::as_one(wanted.0)))
            }
            uploaded => uploaded.map(|uploaded| (wanted, uploaded)),
        };
        let uploaded: Vec<_> = stream::iter(wanted).map(upload).buffer_unordered(SOURCES_AT_ONCE).try_collect().await?;
        let (mut pieces, mut lacking) = (HashMap::new(), BTreeSet::new());
        for (wanted, Uploaded { pieces: its_pieces, dropped, owners }) in uploaded {
            if let Source::Local(path) = &wanted.0 {
                // Every boot makes its own `/dev`.
                let is_missed = |below: &&PathBuf| !(images.contains(&wanted.0) && below.starts_with("dev"));
                lacking.extend(dropped.iter().filter(is_missed).map(|below| path.join(below)));
            }
            pieces.insert(wanted, (its_pieces, owners));
        }

        let rename =
            |source: &mut Source| pieces.get(&whole(source)).map(|(pieces, _)| source.clone_from(&pieces[0].1));
        for episode in episodes {
            episode.follow.as_mut().and_then(|follow| rename(&mut follow.recording));
            for (index, steps) in episode.machine_places() {
                let member = episode.members[index].machine_mut(steps);
                member.image.as_mut().and_then(rename);
                let (mut files, mut volumes_owners) = (Vec::new(), Vec::new());
                for (file, wanted) in member.files.iter().zip(entries(member)) {
                    let at =
                        |below: &Path| PathBuf::from_iter(&Path::new(&file.path).join(below)).display().to_string();
                    let (pieces, owners) = &pieces[&wanted];
                    files.extend(
                        pieces.iter().map(|(below, it)| GuestFile { path: at(below.as_ref()), source: it.clone() }),
                    );
                    if Path::new(&file.path).starts_with(VOLUMES_FOLDER) {
                        volumes_owners.extend(owners.iter().map(|(below, owners)| (at(below), *owners)));
                    }
                }
                member.files = files;
                if let Some(service) = &mut member.service {
                    service.owners.extend(volumes_owners);
                }
            }
        }
        Ok(Vec::from_iter(lacking))
    }

    async fn upload_source(&self, (source, whole): &Wanted) -> Result<Uploaded> {
        let Source::Local(path) = source else { return Ok(Uploaded::as_one(source.clone())) };
        if let Some(digest) = source.packed_digest() {
            self.upload_packed(path, digest).await?;
            return Ok(Uploaded::as_one(Source::Stored(digest.to_owned())));
        }
        let (path, whole) = (path.clone(), whole.clone());
        let upload = async |piece: Piece| {
            let (below, archive) = (piece.below.clone(), self.pack(piece).await?);
            let digest = archive.digest.clone();
            if let Err(archive) = self.lend(archive)
                && !self.has_file(&digest).await?
            {
                self.put_file(&archive.path, &digest).await?;
            }
            Result::<_>::Ok((below, Source::Stored(digest)))
        };
        // An image or a recording is taken as it is.
        let unwanted = self.unwanted.clone().filter(|_| whole != [PathBuf::new()]);
        let cut = move || match unwanted {
            Some(unwanted) => Piece::cut_without(&path, &whole, &*unwanted),
            None => Piece::cut(&path, &whole),
        };
        let pieces = spawn_blocking(cut).await??;
        let dropped = pieces.iter().flat_map(|piece| piece.dropped.clone()).collect();
        let owners = pieces.iter().flat_map(|piece| piece.owners.clone()).collect();
        let pieces = stream::iter(pieces).map(upload).buffered(PIECES_AT_ONCE).try_collect().await?;
        Ok(Uploaded { pieces, dropped, owners })
    }

    async fn pack(&self, piece: Piece) -> Result<Archive> {
        let shelf = self.shelf.clone();
        spawn_blocking(move || shelf.pack(&piece)).await?
    }

    async fn find(&self, digest: &str) -> Result<Option<Archive>> {
        let (shelf, digest) = (self.shelf.clone(), digest.to_owned());
        Ok(spawn_blocking(move || shelf.find(&digest)).await?)
    }

    /// Keeps an archive in the local cache for a farm that reads it there, or else gives it back.
    fn lend(&self, archive: Archive) -> Result<(), Archive> {
        let Some(lent) = self.lent.as_ref().filter(|_| archive.is_shelved()) else { return Err(archive) };
        lent.lock().insert(archive.digest.clone(), archive);
        Ok(())
    }

    async fn has_file(&self, digest: &str) -> Result<bool> {
        self.get(&["files", digest, "present"]).await
    }

    async fn put_file(&self, path: &Path, digest: &str) -> Result<()> {
        let (object, bytes) = (Object::File(digest.to_owned()), path.metadata()?.len());
        let body = || stream::iter([File::open(path).map(upload::body_of)]).try_flatten().boxed();
        self.patiently(|| self.put_object(&object, bytes, body)).await
    }

    /// Uploads all that the episode from [`results::read_replay`] needs of its folder of results.
    pub async fn upload_replay(&self, folder: &Path, episode: &mut Episode) -> Result<()> {
        let mut seen = HashSet::new();
        for member in episode.machines() {
            let files = member.files.iter().map(|file| (file.path.as_str(), &file.source));
            for (what, source) in files.chain(member.image.iter().map(|image| ("the image", image))) {
                if let Source::Stored(digest) = source
                    && seen.insert(digest)
                {
                    let sent = self.upload_packed(&results::upload_path(folder, digest), digest).await;
                    sent.map_err(|error| error.kind.because(format!("{what} of {}: {error}", member.name)))?;
                }
            }
        }
        self.upload(std::slice::from_mut(episode)).await.map(drop)
    }

    async fn upload_packed(&self, path: &Path, digest: &str) -> Result<()> {
        let shelved = match self.find(digest).await?.map(|archive| self.lend(archive)) {
            Some(Ok(())) => return Ok(()),
            kept => kept.and_then(Result::err),
        };
        if self.has_file(digest).await? {
            return Ok(());
        }
        let (own, wanted) = (path.to_owned(), digest.to_owned());
        let error = match spawn_blocking(move || results::intact_upload(&own, &wanted)).await? {
            Ok(intact) => return self.put_file(&intact, digest).await,
            Err(error) => error,
        };
        let archive = match shelved {
            Some(archive) => archive,
            None => self.unpack_spare(path, digest).await?.ok_or(error)?,
        };
        self.put_file(&archive.path, digest).await
    }

    async fn unpack_spare(&self, path: &Path, digest: &str) -> Result<Option<Archive>> {
        // The folder may be a link to another disk, or be reached through a link.
        let mut outs = path.ancestors().skip(2).take(2).map(Path::to_owned).chain(results::out_of(path));
        let Some(out) = outs.find(|out| spares::path(out, digest).exists()) else { return Ok(None) };
        let (shelf, digest) = (self.shelf.clone(), digest.to_owned());
        let unpack = move || {
            let draft = shelf.draft()?;
            let unreadable = |error| format!("cannot unpack {}: {error}", spares::path(&out, &digest).display());
            spares::unpack(&out, &digest, draft.as_file()).map_err(|it| ErrorKind::BadInput.because(unreadable(it)))?;
            Ok(Some(shelf.keep(draft, digest)))
        };
        spawn_blocking(unpack).await?
    }

    /// The archive of an upload. It comes from the farm only if this machine lacks it.
    pub async fn archive(&self, digest: &str) -> Result<Archive> {
        if !upload::is_digest(digest) {
            return Err(ErrorKind::BadInput.because(format!("{digest:?} is not a digest")));
        }
        if let Some(archive) = self.find(digest).await? {
            return Ok(archive);
        }
        let digest = digest.to_owned();
        let download = || async {
            let mut draft = self.shelf.draft()?;
            let mut bytes = self.get_object(&Object::File(digest.clone())).await?;
            while let Some(chunk) = bytes.try_next().await? {
                draft.write_all(&chunk)?;
            }
            Ok(draft)
        };
        let (shelf, draft) = (self.shelf.clone(), self.patiently(download).await?);
        Ok(spawn_blocking(move || shelf.keep(draft, digest)).await?)
    }

    /// For an agent: the size of an upload, if agents should get it from each other.
    pub async fn shared_size(&self, digest: &str) -> Result<Option<u64>> {
        self.get(&["link", "files", digest]).await
    }

    pub async fn next_transfer(&self, digest: &str, progress: &Progress) -> Result<Option<Transfer>> {
        self.ask(|| self.request(Method::POST, &["link", "files", digest]).json(progress)).await
    }

    pub async fn ask_catalog(
        &self,
        request: lockstep_api::catalog::Request,
    ) -> Result<Vec<lockstep_api::catalog::StoredTrunk>> {
        self.ask(|| self.request(Method::POST, &["link", "trunks"]).json(&request)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_very_many_entries_knows_those_inside_it() {
        let paths = ["/a/b/c", "/a.x", "/a", "/a/d"].map(String::from).into_iter();
        let paths = paths.chain((0..200_000).map(|nth| format!("/many/{nth}")));
        let files = paths.map(|path| GuestFile { path, source: Source::Stored(String::new()) }).collect();
        let member = Member { files, ..Member::new("m", ["true"]) };
        let inside = entries(&member).map(|(_, inside)| inside).enumerate().filter(|(_, inside)| !inside.is_empty());
        assert_eq!(Vec::from_iter(inside), [(2, vec!["b/c".into(), "d".into()])]);
    }
}
