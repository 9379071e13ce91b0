//! Mounts. A folder or file of this machine becomes a volume that begins with a copy of it.

use crate::{
    Result,
    node::{Keys, Map, Node},
};
use lockstep_episode::{GuestFile, Member, Mount, Source, VOLUMES_FOLDER, plain_path};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

pub struct Volumes {
    project: String,
    declared: Map,
    /// For configs and secrets: their key, their declarations, and where they go.
    given: [(&'static str, Map, &'static str); 2],
    /// A member's name, a path on this machine, and its mount, which has no volume yet.
    binds: Vec<(String, PathBuf, Mount)>,
}

impl Volumes {
    pub fn new(project: &str, top: &mut Keys) -> Result<Self> {
        let [declared, configs, secrets] = ["volumes", "configs", "secrets"].map(|key| top.or_default(key, Node::map));
        let given = [("configs", configs?, "/"), ("secrets", secrets?, "/run/secrets")];
        Ok(Self { project: project.to_owned(), declared: declared?, given, binds: Vec::new() })
    }

    /// Takes a service's keys about mounts. Those of this machine's paths wait for [`Self::bind`].
    pub fn mounts(&mut self, member: &str, keys: &mut Keys) -> Result<Vec<Mount>> {
        let mut mounts = Vec::new();
        for item in keys.or_default("tmpfs", Node::strings)? {
            let (path, options) = item.split_once(':').unwrap_or((&item, ""));
            mounts.push(Mount { path: plain_path(path), options: options.to_owned(), ..Mount::default() });
        }
        for (nth, node) in keys.or_default("volumes", Node::map)?.values().enumerate() {
            mounts.extend(self.mount(member, nth, node)?);
        }
        for (key, declared, folder) in &self.given {
            for item in keys.take(key).iter().flat_map(Node::items) {
                let mut keys = item.keys_or("source")?;
                let source = keys.require("source")?;
                let path = Path::new(folder).join(keys.text("target")?.unwrap_or(source.string()?));
                // Compose does not heed them for a file.
                keys.ignore(&["uid", "gid", "mode"]);
                keys.finish()?;
                let mut keys = declaration(declared, key, &source)?;
                let file = keys.require("file");
                keys.ignore(&["name"]);
                keys.finish()?;
                let mount = Mount { path: plain_path(&path.to_string_lossy()), read_only: true, ..Mount::default() };
                self.binds.push((member.to_owned(), host_path(&file?, false)?, mount));
            }
        }
        Ok(mounts)
    }

    fn mount(&mut self, member: &str, nth: usize, node: &Node) -> Result<Option<Mount>> {
        let mut keys = node.keys()?;
        let (kind, path) = (keys.require("type")?, plain_path(keys.require("target")?.text()?));
        let mut mount = Mount { path, read_only: keys.or_default("read_only", Node::flag)?, ..Mount::default() };
        let mut options = node.get(kind.text()?).unwrap_or(&node.with_map([])).keys()?;
        let mount = match kind.text()? {
            "bind" => {
                let may_lack = options.read("create_host_path", Node::flag)? != Some(false);
                options.ignore(&["propagation", "selinux", "recursive"]);
                self.binds.push((member.to_owned(), host_path(&keys.require("source")?, may_lack)?, mount));
                None
            }
            "volume" => {
                let name = keys.read("source", |source| {
                    let mut keys = declaration(&self.declared, "volumes", source)?;
                    // The second asks Antithesis for faults that every member's disk can have here.
                    keys.allow("driver", &["local", "disk_fault"])?;
                    keys.allow("external", &["false"])?;
                    let name = keys.text("name")?.unwrap_or(format!("{}_{}", self.project, source.text()?));
                    keys.finish().map(|()| name)
                })?;
                mount.volume = Some(name.unwrap_or_else(|| format!("{member}+{nth}")));
                mount.subpath = plain_path(&options.or_default("subpath", Node::string)?)[1..].to_owned();
                mount.copies_image = !options.or_default("nocopy", Node::flag)? && mount.subpath.is_empty();
                Some(mount)
            }
            "tmpfs" => {
                let size = options.read("size", Node::bytes)?.map(|bytes| format!("size={bytes}"));
                let mode = options.read("mode", |mode| mode.parse::<u32>("a mode"))?.map(|it| format!("mode={it:o}"));
                Some(Mount { options: Vec::from_iter(size.into_iter().chain(mode)).join(","), ..mount })
            }
            other => return Err(kind.unsupported(&format!("`type: {other}`"), "use volume, bind or tmpfs")),
        };
        keys.ignore(&["bind", "volume", "tmpfs", "consistency"]);
        options.finish().and(keys.finish()).map(|()| mount)
    }

    /// Makes a volume of each outermost path, so that members that mount parts of one folder see each other's changes.
    pub fn bind(self, members: &mut [Member]) {
        let paths = BTreeSet::from_iter(self.binds.iter().map(|(_, path, _)| path.clone()));
        for (name, path, mount) in self.binds {
            let (nth, outer) = paths.iter().enumerate().find(|(_, it)| path.starts_with(it)).expect("it is among them");
            // A volume is a folder, and the path may be a file's.
            let (volume, top) = (format!("+{nth}"), Path::new(outer.file_name().unwrap_or_default()));
            let subpath = PathBuf::from_iter(top.iter().chain(path.iter().skip(outer.iter().count())));
            let member = members.iter_mut().find(|member| member.name == name).expect("it has asked");
            let source = outer.canonicalize().ok().map(Source::Local);
            let file =
                source.map(|source| GuestFile { path: format!("{VOLUMES_FOLDER}/{volume}/{}", top.display()), source });
            member.files.extend(file.filter(|file| !member.files.contains(file)));
            let mount = Mount { volume: Some(volume), subpath: subpath.display().to_string(), ..mount };
            member.service.get_or_insert_default().mounts.push(mount);
        }
        for service in members.iter_mut().flat_map(|member| &mut member.service) {
            service.mounts.sort_by(|one, other| one.path.cmp(&other.path));
            service.mounts.dedup();
        }
    }
}

fn declaration(declared: &Map, key: &str, source: &Node) -> Result<Keys> {
    let name = source.text()?;
    let unknown = || source.error(format!("`{name}` is not declared"), format!("add it to the top-level `{key}`"));
    let mut keys = declared.get(name).ok_or_else(unknown)?.keys()?;
    keys.ignore(&["labels"]);
    Ok(keys)
}

/// A path that is not there stands for an empty folder, which Docker would make.
fn host_path(node: &Node, may_lack: bool) -> Result<PathBuf> {
    let path = node.path()?;
    let is_hosts_own = ["/proc", "/sys", "/dev"].iter().any(|folder| path.starts_with(folder))
        && !path.starts_with("/dev/shm")
        || path.parent().is_none()
        || path.ends_with("docker.sock")
        || path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir());
    if is_hosts_own {
        let help =
            "remove it from `volumes`: members get copies of plain files and folders, and nothing else of the host";
        return Err(node.unsupported(&format!("mounting {}", path.display()), help));
    } else if !may_lack && !path.exists() {
        return Err(node.error(format!("{} is not there", path.display()), "paths are relative to the Compose file"));
    }
    Ok(path)
}
