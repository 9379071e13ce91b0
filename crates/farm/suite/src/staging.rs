//! Copies of the test's files that have one fixed time, so that an edit keeps the cluster's boot.
//!
//! A kept boot has its own date, at which a newer certificate is not valid yet. So a file that may hold one keeps its time.

use crate::cache::{Cache, about, fixed_time};
use lockstep_episode::{limits::MAX_FILES_BYTES, may_hold_credential, units::format_size};
use std::{
    collections::HashSet,
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::SystemTime,
};

enum Entry {
    Folder,
    Link(PathBuf),
    File { contents: Vec<u8>, mode: u32, time: SystemTime },
}

impl Entry {
    /// Sockets, pipes and devices are none.
    fn read(path: &Path) -> io::Result<Option<Self>> {
        let found = path.symlink_metadata()?;
        if found.is_symlink() {
            return Ok(Some(Self::Link(path.read_link()?)));
        } else if !found.is_file() {
            return Ok(found.is_dir().then_some(Self::Folder));
        }
        let contents = fs::read(path)?;
        // Any other file could be a key store, in which no pattern finds a certificate.
        let is_plain = contents.starts_with(b"\x7fELF") || str::from_utf8(&contents).is_ok();
        let time = if is_plain && !may_hold_credential(&contents) { fixed_time() } else { found.modified()? };
        Ok(Some(Self::File { contents, mode: found.permissions().mode() & 0o777, time }))
    }

    fn describe(&self) -> String {
        match self {
            Self::Folder => "folder".into(),
            Self::Link(target) => format!("link {target:?}"),
            Self::File { contents, mode, time } => format!("file {} {mode} {time:?}", blake3::hash(contents)),
        }
    }

    fn write(self, path: &Path) -> io::Result<()> {
        match self {
            Self::Folder => fs::create_dir(path),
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

/// The paths in a file or folder, each folder before what it holds.
pub fn list(source: &Path, heeds_git: bool, left_out: HashSet<PathBuf>) -> io::Result<Vec<PathBuf>> {
    let mut walk = ignore::WalkBuilder::new(source);
    walk.standard_filters(heeds_git).hidden(false).ignore(false).sort_by_file_name(Ord::cmp);
    walk.filter_entry(move |entry| !(left_out.contains(entry.path()) || heeds_git && entry.file_name() == ".git"));
    let (mut paths, mut bytes) = (Vec::new(), 0);
    for entry in walk.build() {
        let entry = entry.map_err(io::Error::other)?;
        bytes += entry.metadata().map_err(io::Error::other)?.len();
        if bytes > MAX_FILES_BYTES {
            let help = "have git ignore what the test does not need, or give the episode a folder of its own";
            let (source, most) = (source.display(), format_size(MAX_FILES_BYTES));
            return Err(io::Error::other(format!(
                "the test would get {source}, which holds over {most}\n help: {help}"
            )));
        }
        paths.push(entry.into_path());
    }
    Ok(paths)
}

/// The copy is found by its contents, so it is never stale.
pub fn stage(source: &Path, heeds_git: bool, left_out: HashSet<PathBuf>, cache: &Cache) -> io::Result<PathBuf> {
    let paths = list(source, heeds_git, left_out)?;
    let visit = |each: &mut dyn FnMut(&Path, Entry) -> io::Result<()>| {
        let mut key = blake3::Hasher::new();
        for path in &paths {
            let Some(entry) = Entry::read(path).map_err(about(path.display()))? else { continue };
            let below = path.strip_prefix(source).expect("the walk began there");
            writeln!(key, "{below:?} {}", entry.describe())?;
            each(below, entry)?;
        }
        io::Result::Ok(key.finalize())
    };
    let key = visit(&mut |_, _| Ok(()))?;
    cache.get(&key.to_hex(), |copy| {
        let copied = visit(&mut |below, entry| entry.write(&PathBuf::from_iter(copy.iter().chain(below))))?;
        let changed = || io::Error::other(format!("{} changed while it was read\n help: try again", source.display()));
        (copied == key).then_some(()).ok_or_else(changed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    struct Project(tempfile::TempDir);

    impl Project {
        fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
            let path = self.0.path().join("project").join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, contents)).unwrap();
        }

        fn stage(&self, heeds_git: bool) -> PathBuf {
            let cache = Cache { folder: self.0.path().join("cache"), most_idle: Duration::MAX };
            let root = self.0.path().join("project");
            stage(&root, heeds_git, [root.join("out")].into(), &cache).unwrap()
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
}
