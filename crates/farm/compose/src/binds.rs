//! Mounts of this machine's folders and files. Each becomes a volume that begins with a copy of it.

use crate::{Result, node::Node};
use lockstep_episode::{GuestFile, Member, Mount, Source, VOLUMES_FOLDER};
use std::{
    collections::BTreeSet,
    path::{Component, Path, PathBuf},
};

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
        let path =
            path.map_err(|error| source.error(format!("{} leads nowhere: {error}", there.display()), "fix that link"))?;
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
        let paths = BTreeSet::from_iter(self.0.iter().map(|bind| bind.path.clone()));
        let volume_of = |path: &Path| {
            let (nth, outer) = paths.iter().enumerate().find(|(_, outer)| path.starts_with(outer))?;
            // A volume is a folder, and the path may be a file's.
            let subpath = path.strip_prefix(outer.parent()?).ok()?;
            Some((format!("+{nth}"), subpath.display().to_string(), outer))
        };
        let name_of = |path: &Path| volume_of(path).map(|(volume, subpath, _)| format!("{volume}/{subpath}"));
        for Bind { member: name, written, path, may_lack, mount } in self.0 {
            let (volume, subpath, outer) = volume_of(&path).expect("it is among them");
            let member = members.iter_mut().find(|member| member.name == name).expect("it has asked");
            let file = name_of(outer).filter(|_| outer.exists());
            let file = file
                .map(|it| GuestFile { path: format!("{VOLUMES_FOLDER}/{it}"), source: Source::Local(outer.clone()) });
            member.files.extend(file.filter(|file| !member.files.contains(file)));
            let mut links = BTreeSet::new();
            follow(PathBuf::new(), &written, &mut links);
            member.service.get_or_insert_default().mounts.push(Mount {
                subpath,
                remakes_subpath: may_lack && path != *outer && !written.is_symlink(),
                links: links.iter().filter_map(|link| name_of(link)).collect(),
                volume: Some(volume),
                ..mount
            });
        }
        for service in members.iter_mut().flat_map(|member| &mut member.service) {
            service.mounts.sort_by(|one, other| one.path.cmp(&other.path));
        }
    }
}

/// Says where a path leads from a folder, and collects the links on the way. They must not form a circle.
fn follow(folder: PathBuf, path: &Path, links: &mut BTreeSet<PathBuf>) -> PathBuf {
    path.components().fold(folder, |folder, step| match (step, folder.join(step).read_link()) {
        (Component::CurDir, _) => folder,
        (Component::ParentDir, _) => folder.parent().unwrap_or(&folder).to_owned(),
        (_, Ok(target)) => {
            links.insert(folder.join(step));
            follow(folder, &target, links)
        }
        (_, Err(_)) => folder.join(step),
    })
}

fn is_hosts_own(path: &Path) -> bool {
    ["/proc", "/sys", "/dev"].iter().any(|folder| path.starts_with(folder)) && !path.starts_with("/dev/shm")
        || path.parent().is_none()
        || path.ends_with("docker.sock")
        || path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir())
}
