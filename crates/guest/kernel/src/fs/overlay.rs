//! overlayfs: its options. [`crate::vfs::layers`] joins the layers.

use crate::{
    machine,
    prelude::*,
    vfs::{self, Dentry, FileSystem, Flags, Mount, Options, Path, Settings, Storage, Volume, layers},
};
use linux_raw_sys::general::OVERLAYFS_SUPER_MAGIC;

pub static OVERLAY: FileSystem =
    FileSystem { name: "overlay", magic: OVERLAYFS_SUPER_MAGIC, storage: Storage::Layers, mount };

/// As many lower layers as Linux stacks.
const MAX_LOWERS: usize = 500;
/// The features that can be named, with the values that describe what is done here. Inode numbers are always unique.
const FEATURES: &[(&str, &[&str])] = &[
    ("index", &["off"]),
    ("metacopy", &["off"]),
    ("nfs_export", &["off"]),
    ("redirect_dir", &["off", "nofollow"]),
    ("xino", &["on", "auto", "off"]),
];

/// The options that name folders, as they were given.
struct Folders([(&'static str, Option<String>); 3]);

impl Folders {
    fn take(options: &mut Options) -> Result<Self> {
        let mut folders = ["lowerdir", "upperdir", "workdir"].map(|name| (name, None));
        for (name, text) in &mut folders {
            *text = options.value(name, |text| Some(text.to_owned()))?;
        }
        for (name, values) in FEATURES {
            options.accept(name, values);
        }
        options.finish().map(|()| Self(folders))
    }
}

struct Overlay {
    folders: Folders,
    /// Where its layers are, from the top down. It keeps no mount busy.
    layers: Vec<(Weak<Mount>, Rc<Dentry>)>,
}

/// Where an overlay stores an entry: the layer that `is_read`, or else the one that takes changes.
/// If that lacks the entry, it is the last folder on the way there.
pub fn stored_place(path: &Path, is_read: bool) -> Option<Path> {
    let overlay = path.dentry.volume().settings::<Overlay>()?;
    let names = Vec::from_iter(path.dentry.ancestry().filter_map(|entry| Some(entry.place()?.1)));
    let mut places = overlay.layers.iter().map(|(mount, top)| {
        let step = |folder: &mut Rc<Dentry>, name: &Rc<[u8]>| {
            *folder = folder.child(name).ok()??;
            Some(folder.clone())
        };
        let dentry = names.iter().rev().scan(top.clone(), step).last().unwrap_or_else(|| top.clone());
        Path { mount: mount.upgrade().unwrap_or_else(|| path.mount.clone()), dentry }
    });
    let is_lower = path.dentry.layers().is_some_and(|layers| !layers.is_copied_up());
    if is_read && is_lower { places.find(|place| place.inode().is(path.inode())) } else { places.next() }
}

impl Settings for Overlay {
    fn spell(&self) -> String {
        self.folders.0.iter().filter_map(|(name, text)| Some(format!(",{name}={}", text.as_ref()?))).collect()
    }

    fn allows_writes(&self) -> bool {
        let [_, (_, upper), _] = &self.folders.0;
        upper.is_some()
    }

    /// A remount may repeat the options, and cannot change them.
    fn change(&self, options: &mut Options) -> Result<()> {
        let given = Folders::take(options)?;
        if given.0.iter().zip(&self.folders.0).all(|(new, old)| new.1.is_none() || new == old) {
            Ok(())
        } else {
            Err(Errno::EINVAL)
        }
    }
}

/// Splits a list at each `separator` that has no backslash before it, and drops the backslashes.
fn split(list: &str, separator: Option<char>) -> Vec<String> {
    let (mut items, mut item, mut letters) = (Vec::new(), String::new(), list.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => item.extend(letters.next()),
            _ if Some(letter) == separator => items.push(core::mem::take(&mut item)),
            _ => item.push(letter),
        }
    }
    items.push(item);
    items
}

fn find_layer(path: &str) -> Result<Path> {
    let found = if path.is_empty() { Err(Errno::EINVAL) } else { vfs::find(path.as_bytes()) }?;
    match found.dentry.volume().kind.storage {
        _ if !found.inode().is_directory() => Err(Errno::EINVAL),
        Storage::Disk | Storage::Memory => Ok(found),
        _ => Err(machine::unsupported("an overlay with a layer that is not on the disk or a tmpfs", Errno::EINVAL)),
    }
}

fn mount(options: &mut Options) -> Result<Rc<Dentry>> {
    let folders = Folders::take(options)?;
    let [(_, lowers), (_, upper), (_, work)] = &folders.0;
    let find_one = |text: &Option<String>| text.as_ref().map(|text| find_layer(&split(text, None)[0])).transpose();
    let lowers = split(lowers.as_ref().ok_or(Errno::EINVAL)?, Some(':'));
    if !(if upper.is_some() { 1 } else { 2 }..=MAX_LOWERS).contains(&lowers.len()) {
        return Err(Errno::EINVAL);
    }
    let (upper, work) = (find_one(upper)?, find_one(work)?);
    let overlap = |a: &Path, b: &Path| a.dentry.is_within(&b.dentry) || b.dentry.is_within(&a.dentry);
    // Each change here is one step, so the work folder stays empty.
    if let Some(upper) = &upper {
        let is_beside = |work: &&Path| Rc::ptr_eq(&work.mount, &upper.mount) && !overlap(work, upper);
        work.as_ref().filter(is_beside).filter(|_| !upper.mount.has(Flags::READ_ONLY)).ok_or(Errno::EINVAL)?;
    }
    let lowers = lowers.iter().map(|path| find_layer(path)).collect::<Result<Vec<_>>>()?;
    for (index, lower) in lowers.iter().enumerate() {
        let is_in_upper = upper.iter().chain(&work).any(|above| lower.dentry.is_within(&above.dentry));
        if is_in_upper || lowers[..index].iter().any(|other| overlap(lower, other)) {
            return Err(Errno::ELOOP);
        }
    }
    let quota = upper.as_ref().unwrap_or(&lowers[0]).inode().volume.quota.clone();
    let layers = upper.iter().chain(&lowers).map(|it| (Rc::downgrade(&it.mount), it.dentry.clone())).collect();
    let volume = Volume::with_quota(&OVERLAY, quota, Rc::new(Overlay { folders, layers }));
    volume.is_read_only.set(upper.is_none());
    let inode = |path: &Path| path.inode().clone();
    Ok(Dentry::root(layers::stack(&volume, upper.as_ref().map(inode), lowers.iter().map(inode).collect())))
}

#[cfg(test)]
mod tests {
    use super::split;

    #[test]
    fn a_backslash_keeps_a_colon_in_a_name() {
        assert_eq!(split(r"a:b\:c::d\\", Some(':')), ["a", "b:c", "", r"d\"]);
        assert_eq!(split(r"a:b\", None), ["a:b"]);
    }
}
