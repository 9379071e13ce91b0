//! `/proc/PID/ns`, and the files that its links lead to. Holding one, or binding it, keeps its namespace alive.

use super::portal;
use crate::{
    ns::{Namespace, Namespaces, PidNamespace},
    prelude::*,
    vfs::{
        FileSystem, Path, Storage, Volume,
        generated::{Generator, name_of},
        tree::{Attributes, Body, Inode, Name},
    },
};
use core::cell::LazyCell;
use linux_raw_sys::general::{NSFS_MAGIC, S_IFREG};

static NSFS: FileSystem =
    FileSystem { name: "nsfs", magic: NSFS_MAGIC, storage: Storage::Generated, mount: |_| Err(Errno::EINVAL) };
static VOLUME: Global<LazyCell<Rc<Volume>>> = Global::new(LazyCell::new(|| Volume::new(&NSFS)));

/// Holds a way to get a thread's present set, and the namespace of its own numbers.
pub struct Links<F>(pub F);

impl<F: Fn() -> Option<(Rc<Namespaces>, Rc<PidNamespace>)>> Links<F> {
    fn all(&self) -> Vec<(&'static str, Namespace)> {
        let Some((set, own)) = self.0() else { return Vec::new() };
        let named = set.each(&own).map(|namespace| (namespace.kind(), namespace));
        // As on Linux, a namespace cannot be held before its first process is there.
        let for_children = set.pid.has_had_init().then(|| ("pid_for_children", Namespace::Pid(set.pid.clone())));
        named.into_iter().chain(for_children).collect()
    }
}

impl<F: Fn() -> Option<(Rc<Namespaces>, Rc<PidNamespace>)> + 'static> Generator for Links<F> {
    fn names(&self) -> Vec<Name> {
        self.all().iter().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (_, namespace) = self.all().into_iter().find(|(other, _)| other.as_bytes() == name)?;
        Some(portal(place_of_namespace(namespace)))
    }
}

pub fn place_of_namespace(namespace: Namespace) -> Path {
    let attributes = Attributes { links: 1, ..Attributes::new(S_IFREG | 0o444, 0) };
    Path::outside(Inode::numbered(namespace.inode_number(), &VOLUME, attributes, Body::Namespace(namespace)))
}
