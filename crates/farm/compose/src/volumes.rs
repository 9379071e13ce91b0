//! A service's mounts.

use crate::{
    Result,
    binds::Binds,
    node::{Keys, Map, Node},
    tmpfs,
};
use lockstep_episode::{Mount, plain_path};
use std::collections::BTreeSet;

pub struct Volumes {
    project: String,
    declared: Map,
    /// The declarations of secrets and of configs, each with their key.
    given: [(&'static str, Map); 2],
    pub binds: Binds,
}

impl Volumes {
    pub fn new(project: &str, top: &mut Keys) -> Result<Self> {
        let [declared, configs, secrets] = ["volumes", "configs", "secrets"].map(|key| top.or_default(key, Node::map));
        let given = [("secrets", secrets?), ("configs", configs?)];
        Ok(Self { project: project.to_owned(), declared: declared?, given, binds: Binds::default() })
    }

    /// Takes a service's keys about mounts. Those of this machine's paths wait for [`Binds::attach`].
    pub fn mounts(&mut self, member: &str, keys: &mut Keys) -> Result<Vec<Mount>> {
        let (mut mounts, mut taken) = (Vec::new(), BTreeSet::new());
        for (nth, item) in keys.take("volumes").iter().flat_map(Node::items).enumerate() {
            taken.insert(target(&mut item.keys()?)?);
            mounts.extend(self.mount(member, nth, &item)?);
        }
        for item in keys.take("tmpfs").iter().flat_map(Node::items) {
            let mut keys = item.keys()?;
            let (path, (options, read_only)) =
                (target(&mut keys)?, tmpfs::options(&item, keys.require("options")?.text()?)?);
            if !taken.insert(path.clone()) {
                return Err(item.error(format!("{path} is in both `tmpfs` and `volumes`"), "remove one"));
            }
            mounts.push(Mount { path, options, read_only, ..Mount::default() });
        }
        for (key, declared) in &self.given {
            for item in keys.take(key).iter().flat_map(Node::items) {
                let mut keys = item.keys()?;
                let (source, path) = (keys.require("source")?, target(&mut keys)?);
                // Compose does not heed them for a file.
                keys.ignore(&["uid", "gid", "mode"]);
                keys.finish()?;
                let mut keys = declaration(declared, key, &source)?;
                let file = keys.require("file");
                keys.ignore(&["name"]);
                keys.finish()?;
                if taken.insert(path.clone()) {
                    self.binds.add(member, &file?, false, Mount { path, read_only: true, ..Mount::default() })?;
                }
            }
        }
        Ok(mounts)
    }

    fn mount(&mut self, member: &str, nth: usize, node: &Node) -> Result<Option<Mount>> {
        let mut keys = node.keys()?;
        let (kind, path) = (keys.require("type")?, target(&mut keys)?);
        let mut mount = Mount { path, read_only: keys.or_default("read_only", Node::flag)?, ..Mount::default() };
        let mut options = node.get(kind.text()?).unwrap_or(&node.with_map([])).keys()?;
        let mount = match kind.text()? {
            "bind" => {
                let may_lack = options.read("create_host_path", Node::flag)? != Some(false);
                options.ignore(&["propagation", "selinux", "recursive"]);
                self.binds.add(member, &keys.require("source")?, may_lack, mount)?;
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
                let (options, _) = tmpfs::options(node, &Vec::from_iter(size.into_iter().chain(mode)).join(","))?;
                Some(Mount { options, ..mount })
            }
            other => return Err(kind.unsupported(&format!("`type: {other}`"), "use volume, bind or tmpfs")),
        };
        keys.ignore(&["bind", "volume", "tmpfs", "consistency"]);
        options.finish().and(keys.finish()).map(|()| mount)
    }
}

fn target(keys: &mut Keys) -> Result<String> {
    Ok(plain_path(keys.require("target")?.text()?))
}

fn declaration(declared: &Map, key: &str, source: &Node) -> Result<Keys> {
    let name = source.text()?;
    let unknown = || source.error(format!("`{name}` is not declared"), format!("add it to the top-level `{key}`"));
    let mut keys = declared.get(name).ok_or_else(unknown)?.keys()?;
    keys.ignore(&["labels"]);
    Ok(keys)
}
