//! devpts: each mount is a set of pseudo-terminals, with its own numbers.

use super::dev::{PTMX, TERMINALS_MAJOR, device};
use crate::{
    file::File,
    io::pty,
    prelude::*,
    vfs::{
        Credentials, Dentry, FileSystem, Options, Path, Settings, Storage, Volume,
        generated::name_of,
        tree::{Attributes, Body, Directory, Inode, now_ns},
    },
};
use linux_raw_sys::general::{DEVPTS_SUPER_MAGIC, S_IFCHR};

pub static DEVPTS: FileSystem =
    FileSystem { name: "devpts", magic: DEVPTS_SUPER_MAGIC, storage: Storage::Generated, mount };

/// Linux's default `kernel.pty.max`.
const MAX_TERMINALS: u32 = 4096;

#[derive(Clone, Copy, Default)]
struct Choices {
    uid: Option<u32>,
    gid: Option<u32>,
    mode: u32,
    master_mode: u32,
    most: Option<u32>,
}

#[derive(Default)]
struct Instance {
    choices: Cell<Choices>,
    root: RefCell<Weak<Inode>>,
}

/// A terminal's name, which goes when this is dropped.
pub struct TerminalName {
    pub number: u32,
    pub path: Path,
}

fn mount(options: &mut Options) -> Result<Rc<Dentry>> {
    let instance = Rc::new(Instance::default());
    instance.change(options)?;
    let root = Volume::with_settings(&DEVPTS, instance.clone()).root(0o755, Directory::empty());
    instance.root.replace(Rc::downgrade(root.inode()));
    instance.add_node("ptmx", Attributes::new(S_IFCHR | instance.choices.get().master_mode, now_ns()), PTMX);
    Ok(root)
}

impl Instance {
    fn add_node(&self, name: impl ToString, attributes: Attributes, device: u64) {
        let Some(root) = self.root.borrow().upgrade() else { return };
        root.set_entry(&name_of(name), Some(&Inode::new(&root.volume, attributes, Body::Device(device))));
    }
}

impl Settings for Instance {
    fn spell(&self) -> String {
        let Choices { uid, gid, mode, master_mode, most } = self.choices.get();
        let optional =
            |name: &str, value: Option<u32>| value.map(|value| format!(",{name}={value}")).unwrap_or_default();
        let (uid, gid, most) = (optional("uid", uid), optional("gid", gid), optional("max", most));
        format!("{uid}{gid},mode={mode:03o},ptmxmode={master_mode:03o}{most}")
    }

    fn change(&self, options: &mut Options) -> Result<()> {
        // Every mount is a new instance, as on Linux since 4.7.
        options.flag("newinstance")?;
        let choices = Choices {
            uid: options.id("uid")?,
            gid: options.id("gid")?,
            mode: options.mode("mode")?.unwrap_or(0o600),
            master_mode: options.mode("ptmxmode")?.unwrap_or(0),
            most: options.value("max", |digits| digits.parse().ok().filter(|&most| most <= 1 << 20))?,
        };
        options.finish()?;
        self.choices.set(choices);
        let master = self.root.borrow().upgrade().and_then(|root| root.find(b"ptmx").ok()?);
        master.inspect(|master| master.edit(|attributes| attributes.mode = S_IFCHR | choices.master_mode));
        Ok(())
    }
}

/// Makes a terminal. A `ptmx` outside devpts serves the instance that is mounted at `pts` beside it.
pub fn open_master(node: &Path) -> Result<Rc<dyn File>> {
    let is_devpts = |path: &Path| path.dentry.volume().settings::<Instance>().is_some();
    let folder = match node.parent(&node.mount.root()).or_else(|| node.mount.point()?.parent(node)) {
        Some(folder) if is_devpts(&folder) => folder,
        folder => folder.and_then(|folder| folder.child(b"pts").ok()?).ok_or(Errno::ENOENT)?.topmost(),
    };
    let instance = folder.dentry.volume().settings::<Instance>().ok_or(Errno::ENODEV)?;
    let (choices, who) = (instance.choices.get(), Credentials::effective());
    let mut numbers = 0..choices.most.unwrap_or(MAX_TERMINALS).min(MAX_TERMINALS);
    let number =
        numbers.find(|number| matches!(folder.inode().find(&name_of(number)), Ok(None))).ok_or(Errno::ENOSPC)?;
    let (uid, gid) = (choices.uid.unwrap_or(who.uid), choices.gid.unwrap_or(who.gid));
    let attributes = Attributes { uid, gid, ..Attributes::new(S_IFCHR | choices.mode, now_ns()) };
    instance.add_node(number, attributes, device(TERMINALS_MAJOR.into(), number.into()));
    let path = folder.child(&name_of(number))?.ok_or(Errno::ENOENT)?;
    Ok(pty::open_master(TerminalName { number, path }))
}

impl Drop for TerminalName {
    fn drop(&mut self) {
        self.path.dentry.note_removed();
        self.path.dentry.parent().inspect(|root| drop(root.inode().set_entry(&name_of(self.number), None)));
    }
}
