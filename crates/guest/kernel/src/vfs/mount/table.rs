//! The mount table, as `/proc` spells it.

use super::{Mount, MountNamespace};
use crate::{
    prelude::*,
    vfs::{Path, generated::Text, path},
};

/// Writes in octal the bytes that would break a line into fields.
fn escape(text: &[u8]) -> Vec<u8> {
    let spell = |&byte: &u8| if b" \t\n\\".contains(&byte) { format!("\\{byte:03o}").into() } else { vec![byte] };
    text.iter().flat_map(spell).collect()
}

impl MountNamespace {
    /// A line of fields for each mount that can be reached from `root`, oldest first.
    fn table(self: &Rc<Self>, root: Path, fields: fn(&Rc<Mount>, &Path) -> Vec<Vec<u8>>) -> Text {
        let namespace = self.clone();
        let make = move || {
            let mut all = namespace.base.subtree().split_off(1);
            all.retain(|mount| mount.root().is_within(&root));
            all.sort_by_key(|mount| mount.id);
            let line = |mount| fields(mount, &root).iter().map(|field| escape(field)).collect::<Vec<_>>().join(&b' ');
            Ok(all.iter().flat_map(|mount| line(mount).into_iter().chain([b'\n'])).collect())
        };
        Text::new(make).announced_by(&self.changes)
    }

    /// Some mount of the volume that `stat` gives this number.
    pub fn find_device(&self, device: u64) -> Option<Rc<Mount>> {
        self.base.subtree().into_iter().find(|mount| mount.volume().device() == device)
    }

    /// `/proc/PID/mounts`, for a process with this root.
    pub fn mounts_file(self: &Rc<Self>, root: Path) -> Text {
        self.table(root, |mount, root| {
            let (volume, source) = (mount.volume(), mount.source.to_vec());
            let options = mount.flags().spell() + &volume.spell_settings();
            vec![source, mount.root().spell(root), volume.kind.name.into(), options.into(), "0".into(), "0".into()]
        })
    }

    /// `/proc/PID/mountinfo`, for a process with this root.
    pub fn info_file(self: &Rc<Self>, root: Path) -> Text {
        self.table(root, |mount, root| {
            let (parent, volume) = (mount.point().map_or(mount.id, |point| point.mount.id), mount.volume());
            let mut fields =
                Vec::from([mount.id.to_string(), parent.to_string(), format!("0:{}", volume.minor)].map(Vec::from));
            fields.extend([shown_part(mount), mount.root().spell(root), mount.flags.get().spell().into()]);
            fields.extend(sharing(mount, root).map(Vec::from));
            let options = if volume.is_read_only.get() { "ro" } else { "rw" }.to_owned() + &volume.spell_settings();
            fields.extend(["-".into(), volume.kind.name.into(), mount.source.to_vec(), options.into()]);
            fields
        })
    }
}

/// Where the mount's root is in its volume.
fn shown_part(mount: &Mount) -> Vec<u8> {
    mount.root.inode().object_name().unwrap_or_else(|| {
        let names = mount.root.ancestry().filter_map(|dentry| Some(dentry.place()?.1)).collect();
        [&path::join(names)[..], if mount.root.is_removed() { b"//deleted" } else { b"" }].concat()
    })
}

fn sharing(mount: &Mount, root: &Path) -> impl Iterator<Item = String> {
    let mut masters = core::iter::successors(mount.master(), |group| group.peers().first()?.master());
    let nearest_in_sight = masters.find(|group| group.peers().iter().any(|peer| peer.root().is_within(root)));
    let master = mount.master().map(|group| group.id);
    let groups = [
        ("shared", mount.group().map(|group| group.id)),
        ("master", master),
        ("propagate_from", nearest_in_sight.map(|group| group.id).filter(|&id| Some(id) != master)),
    ];
    let tags = groups.into_iter().filter_map(|(tag, id)| Some(format!("{tag}:{}", id?)));
    tags.chain(mount.sharing.is_unbindable.get().then(|| "unbindable".into()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_cannot_break_its_line() {
        assert_eq!(super::escape(b"a b\tc\nd\\e\xff"), b"a\\040b\\011c\\012d\\134e\xff");
    }
}
