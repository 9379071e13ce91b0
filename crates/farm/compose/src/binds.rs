//! Mounts of this machine's folders and files. Each becomes a volume that begins with a copy of it.

use crate::{Result, node::Node};
use lockstep_episode::{GuestFile, Member, Mount, Source, VOLUMES_FOLDER};
use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};
use walkdir::WalkDir;

/// How many paths in one mounted folder can have other owners than their folders. The outermost count.
const MAX_OWNERS: usize = 256;

#[derive(Default)]
pub struct Binds(Vec<Bind>);

struct Bind {
    member: String,
    written: PathBuf,
    /// The same path on this machine, free of links.
    path: PathBuf,
    may_lack: bool,
    /// It has no volume yet.
    mount: Mount,
}

impl Binds {
    /// A path that is not there stands for an empty folder, which Docker would make.
    pub fn add(&mut self, member: &str, source: &Node, may_lack: bool, mount: Mount) -> Result<()> {
        let written = source.path()?;
        let there = written.ancestors().find(|path| path.symlink_metadata().is_ok()).unwrap_or(&written);
        let path = there
            .canonicalize()
            .map(|path| PathBuf::from_iter(path.iter().chain(written.iter().skip(there.iter().count()))));
        if is_hosts_own(&written) || path.as_deref().is_ok_and(is_hosts_own) {
            let help =
                "remove it from `volumes`: members get copies of plain files and folders, and nothing else of the host";
            return Err(source.unsupported(&format!("mounting {}", written.display()), help));
        }
        let path = path
            .map_err(|error| source.error(format!("{} leads nowhere: {error}", there.display()), "mend that link"))?;
        if !may_lack && !path.exists() {
            return Err(
                source.error(format!("{} is not there", path.display()), "paths are relative to the Compose file")
            );
        }
        self.0.push(Bind { member: member.to_owned(), written, path, may_lack, mount });
        Ok(())
    }

    /// Makes a volume of each outermost path, so that members that mount parts of one folder see each other's changes.
    pub fn attach(self, members: &mut [Member]) {
        let (paths, mut known_owners) =
            (BTreeSet::from_iter(self.0.iter().map(|bind| bind.path.clone())), BTreeMap::new());
        for Bind { member: name, written, path, may_lack, mount } in self.0 {
            let (nth, outer) = paths.iter().enumerate().find(|(_, it)| path.starts_with(it)).expect("it is among them");
            // A volume is a folder, and the path may be a file's.
            let (volume, above) = (format!("+{nth}"), outer.parent().unwrap_or(outer));
            let subpath = |path: &Path| path.strip_prefix(above).unwrap_or(path).display().to_string();
            let in_guest = |path: &Path| format!("{VOLUMES_FOLDER}/{volume}/{}", subpath(path));
            let member = members.iter_mut().find(|member| member.name == name).expect("it has asked");
            let file =
                outer.exists().then(|| GuestFile { path: in_guest(outer), source: Source::Local(outer.clone()) });
            member.files.extend(file.filter(|file| !member.files.contains(file)));
            let (service, owners) =
                (member.service.get_or_insert_default(), known_owners.entry(nth).or_insert_with(|| owners(outer)));
            service.owners.extend(owners.iter().map(|(path, owners)| (in_guest(path), *owners)));
            let way = way_within(outer, &written);
            service.mounts.push(Mount {
                subpath: subpath(&path),
                remakes_subpath: may_lack && path != *outer && way.is_some(),
                linked_subpath: way.filter(|way| *way != path).map(|way| subpath(&way)),
                volume: Some(volume),
                ..mount
            });
        }
        for service in members.iter_mut().flat_map(|member| &mut member.service) {
            service.mounts.sort_by(|one, other| one.path.cmp(&other.path));
        }
    }
}

/// A path with the links that it has in `top`, and no others, if a copy of `top` is enough to follow them.
fn way_within(top: &Path, written: &Path) -> Option<PathBuf> {
    let entries = written.ancestors().filter_map(|above| Some((above.canonicalize().ok()?, above)));
    let (entry, above) = entries.filter(|(entry, _)| entry.starts_with(top)).last()?;
    let rest = written.strip_prefix(above).ok()?;
    follow_within(top, entry.clone(), rest).map(|_| PathBuf::from_iter(entry.iter().chain(rest)))
}

/// Gives nothing if a link is absolute, or leads out of `top`.
fn follow_within(top: &Path, folder: PathBuf, path: &Path) -> Option<PathBuf> {
    path.components().try_fold(folder, |folder, step| match step {
        Component::CurDir => Some(folder),
        Component::ParentDir => folder.parent().filter(|above| above.starts_with(top)).map(Path::to_owned),
        Component::Normal(name) => match folder.join(name).read_link() {
            Ok(target) => follow_within(top, folder, &target),
            Err(_) => Some(folder.join(name)),
        },
        Component::RootDir | Component::Prefix(_) => None,
    })
}

fn is_hosts_own(path: &Path) -> bool {
    ["/proc", "/sys", "/dev"].iter().any(|folder| path.starts_with(folder)) && !path.starts_with("/dev/shm")
        || path.parent().is_none()
        || path.ends_with("docker.sock")
        || path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir())
}

/// What has another user or group than its folder, the outermost first. The top is compared with root.
fn owners(top: &Path) -> Vec<(PathBuf, [u32; 2])> {
    let (mut found, mut above) = (Vec::new(), vec![[0, 0]]);
    // The upload reports what cannot be read.
    for (metadata, entry) in WalkDir::new(top).into_iter().flatten().filter_map(|it| Some((it.metadata().ok()?, it))) {
        let own = [metadata.uid(), metadata.gid()];
        above.truncate(entry.depth() + 1);
        if above.last() != Some(&own) {
            found.push((entry.depth(), entry.into_path(), own));
        }
        above.push(own);
    }
    found.sort();
    found.into_iter().take(MAX_OWNERS).map(|(_, path, owners)| (path, owners)).collect()
}
