//! Copies of the test's files. In a Kubernetes episode they are dated back, so that an edit keeps the cluster's boot.
//!
//! A kept boot has its own date, at which a newer certificate is not valid yet. So the time of a file that may hold one must still show.

use crate::{
    cache::{Cache, about, fixed_time},
    listing::list,
};
use lockstep_episode::may_hold_credential;
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

/// The times of the copies.
#[derive(Clone, Copy)]
pub enum Times<'a> {
    Own,
    /// Only the position of each among these, which are sorted, shows. See [`stage_in_order`].
    InOrder(&'a [SystemTime]),
    /// They are no part of a stage's key, but for those of files that may hold a certificate.
    Fixed,
}

impl Times<'_> {
    fn of(self, own: SystemTime, contents: &[u8]) -> io::Result<SystemTime> {
        Ok(match self {
            // Uploads have whole seconds. Tools have the fixed time, so `make` takes them for newer, which is the safe side.
            Self::InOrder(all) => {
                let place = all.binary_search(&own).map_err(|_| changed())?;
                fixed_time() - Duration::from_secs((all.len() - place) as u64)
            }
            Self::Fixed if !may_hold_certificate(contents) => fixed_time(),
            _ => own,
        })
    }
}

fn changed() -> io::Error {
    io::Error::other("it changed while it was read\n help: try again")
}

pub fn may_hold_certificate(contents: &[u8]) -> bool {
    // Any other file could be a key store, in which no pattern finds a certificate.
    let is_plain = contents.starts_with(b"\x7fELF") || str::from_utf8(contents).is_ok();
    !is_plain || may_hold_credential(contents)
}

/// Copies that keep the order of their files' times, and nothing else of those.
#[derive(Clone)]
pub struct InOrder {
    /// One for each source.
    pub copies: Vec<PathBuf>,
    /// An empty file with the real time of the newest file that may hold a certificate.
    pub date_mark: PathBuf,
}

/// The copies are older than any kept boot, and `make` still sees which of any two files is newer.
/// With each source comes whether it loses what git ignores.
pub fn stage_in_order(
    sources: &[(PathBuf, bool)],
    left_out: &dyn Fn(&Path) -> HashSet<PathBuf>,
    cache: &Cache,
) -> io::Result<InOrder> {
    let lists = sources.iter().map(|(source, heeds_git)| Listing::new(source, *heeds_git, left_out(source)));
    let (lists, mut times, mut newest) = (lists.collect::<io::Result<Vec<_>>>()?, BTreeSet::new(), fixed_time());
    times.extend(lists.iter().flat_map(|listing| listing.folder_times.values()));
    for path in lists.iter().flat_map(|listing| &listing.paths) {
        let found = path.symlink_metadata().map_err(about(path.display()))?;
        if found.is_file() {
            let time = found.modified()?;
            times.insert(time);
            if time > newest && may_hold_certificate(&fs::read(path).map_err(about(path.display()))?) {
                newest = time;
            }
        }
    }
    let times = Vec::from_iter(times);
    let copies =
        sources.iter().zip(&lists).map(|((source, _), listing)| copy(source, listing, Times::InOrder(&times), cache));
    let key = format!("mark-{}", blake3::hash(format!("{newest:?}").as_bytes()));
    let date_mark = cache.get(&key, |path| File::create_new(path)?.set_modified(newest))?;
    Ok(InOrder { copies: copies.collect::<io::Result<_>>()?, date_mark })
}

enum Entry {
    Folder(SystemTime),
    Link(PathBuf),
    File { contents: Vec<u8>, mode: u32, time: SystemTime },
}

impl Entry {
    /// Sockets, pipes and devices are none.
    fn read(path: &Path, listing: &Listing, times: Times) -> io::Result<Option<Self>> {
        let found = path.symlink_metadata()?;
        if found.is_symlink() {
            return Ok(Some(Self::Link(path.read_link()?)));
        } else if !found.is_file() {
            let time = listing.folder_times.get(path).map_or(Ok(fixed_time()), |own| times.of(*own, b""))?;
            return Ok(found.is_dir().then_some(Self::Folder(time)));
        }
        let contents = fs::read(path)?;
        let time = times.of(found.modified()?, &contents)?;
        Ok(Some(Self::File { contents, mode: found.permissions().mode() & 0o777, time }))
    }

    fn describe(&self) -> String {
        match self {
            Self::Folder(time) => format!("folder {time:?}"),
            Self::Link(target) => format!("link {target:?}"),
            Self::File { contents, mode, time } => format!("file {} {mode} {time:?}", blake3::hash(contents)),
        }
    }

    fn write(self, path: &Path) -> io::Result<()> {
        match self {
            Self::Folder(_) => fs::create_dir(path),
            Self::Link(target) => symlink(target, path),
            Self::File { contents, mode, time } => {
                let mut file = File::create_new(path)?;
                file.write_all(&contents)?;
                file.set_permissions(Permissions::from_mode(mode))?;
                file.set_modified(time)
            }
        }
    }
}

struct Listing {
    paths: Vec<PathBuf>,
    /// They are read once, since a file that is not copied can change them. A project's own folder has none, since results
    /// go there, and nor has one that holds anything else of Lockstep's.
    folder_times: BTreeMap<PathBuf, SystemTime>,
}

impl Listing {
    fn new(source: &Path, heeds_git: bool, left_out: HashSet<PathBuf>) -> io::Result<Self> {
        let undated = HashSet::<_>::from_iter(left_out.iter().flat_map(|path| path.ancestors()).map(Path::to_owned));
        let paths = list(source, heeds_git, left_out)?;
        let dated =
            paths.iter().filter(|path| !heeds_git || *path != source && !undated.contains(*path)).filter_map(|path| {
                Some((path.clone(), path.symlink_metadata().ok().filter(fs::Metadata::is_dir)?.modified().ok()?))
            });
        Ok(Self { folder_times: dated.collect(), paths })
    }
}

/// A copy of a folder with only these of its paths, which must include the folders that lead to them.
pub fn stage_some(source: &Path, paths: BTreeSet<PathBuf>, times: Times, cache: &Cache) -> io::Result<PathBuf> {
    copy(source, &Listing { paths: Vec::from_iter(paths), folder_times: BTreeMap::new() }, times, cache)
}

/// The copy is found by its contents, so it is never stale.
pub fn stage(
    source: &Path,
    heeds_git: bool,
    times: Times,
    left_out: HashSet<PathBuf>,
    cache: &Cache,
) -> io::Result<PathBuf> {
    copy(source, &Listing::new(source, heeds_git, left_out)?, times, cache)
}

fn copy(source: &Path, listing: &Listing, times: Times, cache: &Cache) -> io::Result<PathBuf> {
    let visit = |each: &mut dyn FnMut(&Path, Entry) -> io::Result<()>| {
        let mut key = blake3::Hasher::new();
        for path in &listing.paths {
            let Some(entry) = Entry::read(path, listing, times).map_err(about(path.display()))? else { continue };
            let below = path.strip_prefix(source).expect("the walk began there");
            writeln!(key, "{below:?} {}", entry.describe())?;
            each(below, entry)?;
        }
        io::Result::Ok(key.finalize())
    };
    let key = visit(&mut |_, _| Ok(()))?;
    cache.get(&key.to_hex(), |copy| {
        let mut folders = Vec::new();
        let copied = visit(&mut |below, entry| {
            let path = PathBuf::from_iter(copy.iter().chain(below));
            if let Entry::Folder(time) = entry {
                folders.push((path.clone(), time));
            }
            entry.write(&path)
        })?;
        folders.into_iter().try_for_each(|(path, time)| File::open(path)?.set_modified(time))?;
        (copied == key).then_some(()).ok_or_else(changed).map_err(about(source.display()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Project(tempfile::TempDir);

    impl Project {
        fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
            let path = self.0.path().join("project").join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, contents)).unwrap();
        }

        fn stage(&self, heeds_git: bool) -> PathBuf {
            let cache = Cache { folder: self.0.path().join("cache"), most_idle: Duration::MAX };
            let root = self.0.path().join("project");
            stage(&root, heeds_git, Times::Fixed, [root.join("out")].into(), &cache).unwrap()
        }
    }

    #[test]
    fn a_copy_is_found_by_its_contents_and_modes_alone() {
        let project = Project(tempfile::tempdir().unwrap());
        project.write("a/test.sh", "one");
        let first = project.stage(true);
        project.write("a/test.sh", "two");
        assert_eq!(fs::read_to_string(project.stage(true).join("a/test.sh")).unwrap(), "two");
        project.write("a/test.sh", "one");
        assert_eq!(project.stage(true), first);
        fs::set_permissions(project.0.path().join("project/a/test.sh"), Permissions::from_mode(0o755)).unwrap();
        assert_eq!(project.stage(true).join("a/test.sh").metadata().unwrap().permissions().mode() & 0o777, 0o755);
    }

    #[test]
    fn a_project_loses_what_git_ignores_and_earlier_results() {
        let project = Project(tempfile::tempdir().unwrap());
        let names = [".git/HEAD", ".hidden", "build/big", "out/report.json"];
        names.iter().for_each(|name| project.write(name, ""));
        project.write(".gitignore", "build/\n");
        let kept = |heeds_git| names.map(|name| project.stage(heeds_git).join(name).exists());
        assert_eq!([kept(true), kept(false)], [[false, true, false, false], [true, true, true, false]]);
    }

    #[test]
    fn a_copy_of_a_checkout_keeps_the_files_of_its_submodules() {
        let project = Project(tempfile::tempdir().unwrap());
        project.write("lib/.git", "gitdir: ../.git/modules/lib\n");
        project.write("lib/.gitignore", "key");
        ["lib/test", "lib/key"].iter().for_each(|name| project.write(name, ""));
        let copy = project.stage(true);
        assert_eq!(["lib/test", "lib/key", "lib/.git"].map(|name| copy.join(name).exists()), [true, false, false]);
    }

    #[test]
    fn only_what_may_hold_a_certificate_keeps_its_time() {
        let project = Project(tempfile::tempdir().unwrap());
        let files: [(_, &[u8]); 4] = [
            ("text", b"plain"),
            ("program", b"\x7fELF\xff"),
            ("secret", b"tls.crt: LS0tLS1CRUdJTi"),
            ("store", b"\x30\x82\xff"),
        ];
        files.iter().for_each(|(name, contents)| project.write(name, contents));
        let is_fixed = |name| project.stage(true).join(name).metadata().unwrap().modified().unwrap() == fixed_time();
        assert_eq!(files.map(|(name, _)| is_fixed(name)), [true, true, false, false]);
    }

    #[test]
    fn dating_back_keeps_the_order_of_times_and_marks_the_newest_certificate() {
        let project = Project(tempfile::tempdir().unwrap());
        let (root, cache) = (
            project.0.path().join("project"),
            Cache { folder: project.0.path().join("cache"), most_idle: Duration::MAX },
        );
        let files: [(_, &[u8]); 3] =
            [("secret", b"tls.crt: LS0tLS1CRUdJTi"), ("built.jar", b"\xff"), ("source", b"plain")];
        let own = |nth: u64| fixed_time() + Duration::from_secs(nth);
        for (nth, (name, contents)) in (1..).zip(files) {
            project.write(name, contents);
            File::open(root.join(name)).unwrap().set_modified(own(nth)).unwrap();
        }
        let InOrder { copies, date_mark } = stage_in_order(&[(root, true)], &|_| HashSet::new(), &cache).unwrap();
        let time = |path: PathBuf| path.metadata().unwrap().modified().unwrap();
        let earlier = |seconds| fixed_time() - Duration::from_secs(seconds);
        assert_eq!(files.map(|(name, _)| time(copies[0].join(name))), [3, 2, 1].map(earlier));
        assert_eq!(time(date_mark), own(2));
    }
}
