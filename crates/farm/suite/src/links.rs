//! Each link leads where it does on the user's machine. Runners pass over a broken one in silence, and so over the tests behind it.

use crate::{Supplier, give, given, given_by};
use lockstep_episode::{GuestFile, Member, Source};
use path_clean::PathClean;
use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Component, Path, PathBuf},
};
use walkdir::WalkDir;

/// As on Linux.
const MOST_LINKS: usize = 40;
/// Every member has these as its host has, or as good as that.
const HOSTS_FOLDERS: [&str; 8] = ["/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc/alternatives", "/dev", "/proc"];

/// How the keys of the copies with mended links begin.
const MENDED: &str = "links-";

/// A link whose target the member lacks.
pub struct Broken {
    link: PathBuf,
    target: PathBuf,
}

impl From<Broken> for io::Error {
    fn from(Broken { link, target }: Broken) -> Self {
        let (link, target) = (link.display(), target.display());
        let help = "add that to the `inputs` of [test], or have git ignore the link";
        io::Error::other(format!("{link} leads to {target}, which the test would not get\n help: {help}"))
    }
}

/// What this machine has for a path of the member's that leads through no link.
fn backing(member: &Member, path: &Path) -> Option<PathBuf> {
    let is_hosts = || HOSTS_FOLDERS.iter().any(|top| path.starts_with(top)) && path.symlink_metadata().is_ok();
    // A folder that is only there for a mended link is not the user's folder.
    let is_mending = |file: &GuestFile| matches!(&file.source, Source::Local(copy) if copy.parent().and_then(Path::file_name).is_some_and(|key| key.to_string_lossy().starts_with(MENDED)));
    let files = member.files.iter().filter(|file| *path != file.path || !is_mending(file));
    given_by(files, path).or_else(|| is_hosts().then(|| path.to_owned()))
}

/// Where a path leads in the member, step by step. It may end at a folder that is only there for what is in it.
fn walk(member: &Member, path: &Path, links: &mut usize) -> Option<PathBuf> {
    let mut at = PathBuf::new();
    for step in path.components() {
        match step {
            Component::ParentDir => _ = at.pop(),
            step => at.push(step),
        }
        let mut places = member.files.iter().map(|file| file.path.as_str()).chain(HOSTS_FOLDERS).map(Path::new);
        if places.any(|place| place.starts_with(&at) && place != at)
            || given(member, &at).is_some_and(|it| !it.is_symlink())
        {
            continue;
        } else if let Ok(target) = backing(member, &at)?.read_link() {
            *links += 1;
            at = (*links <= MOST_LINKS).then(|| walk(member, &at.with_file_name(target), links))??;
        }
    }
    Some(at)
}

/// Whether an absolute path leads to the same file or folder in the member as it does on this machine.
pub fn leads_alike(member: &Member, path: &Path) -> bool {
    let end = walk(member, path, &mut 0).filter(|end| backing(member, end).is_some());
    end.is_some_and(|end| end.canonicalize().is_ok_and(|real| path.canonicalize().is_ok_and(|own| own == real)))
}

impl Supplier<'_> {
    /// Looks at the links in these folders, and at the inputs as they were written. One whose target the member has, but not
    /// the links on the way, is made to lead straight there. It gives those that stay broken.
    pub(crate) fn mend_links(
        &self,
        member: &mut Member,
        folders: &[String],
        inputs: &[PathBuf],
    ) -> io::Result<Vec<Broken>> {
        let (mut mended, mut broken) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Vec::new());
        let links = folders.iter().flat_map(|folder| self.links_in(member, folder.as_ref()));
        for link in links.chain(inputs.iter().cloned()).filter(|link| !leads_alike(member, link)) {
            // One that leads nowhere hides nothing.
            let Ok(target) = link.canonicalize() else { continue };
            let within = link.parent().zip(link.file_name());
            let place = within.and_then(|(folder, name)| Some(walk(member, folder, &mut 0)?.join(name)));
            let place = place.unwrap_or_else(|| link.clean());
            match place.parent().zip(place.file_name()).filter(|_| leads_alike(member, &target)) {
                Some(_) if place == target => {}
                Some((folder, name)) if folder != "/" && !target.starts_with(&place) => {
                    mended.entry(folder.to_owned()).or_default().insert(name.to_owned(), target);
                }
                _ => broken.push(Broken { link, target }),
            }
        }
        for (folder, links) in mended {
            let mode = folder.metadata().map_or(0o755, |found| found.permissions().mode() & 0o1777 | 0o700);
            let copy = self.copies.get(
                &format!("{MENDED}{}", blake3::hash(format!("{links:?} {mode}").as_bytes())),
                |copy| {
                    fs::create_dir(copy).and_then(|()| fs::set_permissions(copy, PermissionsExt::from_mode(mode)))?;
                    links.iter().try_for_each(|(name, target)| symlink(target, copy.join(name)))
                },
            )?;
            give(member, folder, copy)?;
        }
        Ok(broken)
    }

    fn links_in(&self, member: &Member, folder: &Path) -> Vec<PathBuf> {
        // A toolchain may have laid its own parts over it.
        let own = member.files.iter().find(|file| *folder == file.path).map(|file| &file.source);
        let Some(Source::Local(copy)) = own else { return Vec::new() };
        let mut known = self.known.borrow_mut();
        let links = known.links.entry(copy.clone()).or_insert_with(|| {
            let links = WalkDir::new(copy).sort_by_file_name().into_iter().flatten().filter(|it| it.path_is_symlink());
            links.map(|link| link.path().strip_prefix(copy).expect("the walk began there").to_owned()).collect()
        });
        links.iter().map(|below| folder.join(below)).collect()
    }
}
