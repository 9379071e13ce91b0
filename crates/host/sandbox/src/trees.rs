//! The read-only trees that guests read.
//!
//! Each is a detached mount, so `..` at its top stays there. An absolute path or symlink leads
//! to the process's root, which is an empty tree of the same kind.

use crate::{
    Doing,
    confine::{NOBODY, user_namespace},
    raw,
    wire::Tree,
};
use rustix::{
    fs::CWD,
    mount::{self, MountFlags, MountPropagationFlags, OpenTreeFlags, UnmountFlags},
    process,
};
use std::{
    fs, io,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::fs::{MetadataExt, symlink},
    },
    path::{Path, PathBuf},
};

/// What the default base takes from the host's `/`. A final `*` matches any ending.
const SYSTEM_FOLDERS: &str = "usr bin sbin lib*";
/// What it takes from `/etc`: what programs need in order to run, and nothing that may hold a secret.
const SETTINGS: &str = "alternatives bash.bashrc bindresvport.blacklist ca-certificates crypto-policies \
    debian_version ethertypes fonts gai.conf group host.conf inputrc java* ld.so.* locale.alias localtime login.defs \
    lsb-release magic mime.types netconfig networks os-release passwd perl profile protocols python* rpc services \
    shells terminfo timezone";
const CERTIFICATES: &str = "certs cert.pem openssl.cnf";
/// The folders that the default base has only some entries of.
const BORROWED: [(&str, &str); 3] = [("", SYSTEM_FOLDERS), ("etc", SETTINGS), ("etc/ssl", CERTIFICATES)];

/// Where the host's base is put together, in the warden's own mount namespace.
const WORKSHOP: &str = "/sys";

pub struct Trees {
    pub empty: OwnedFd,
    /// With what it was made of.
    host_base: Option<(Vec<Borrowed>, OwnedFd)>,
    /// For an agent that is root and has `CAP_SYS_ADMIN`: a user namespace through which its files belong to the guests' user.
    owners: Option<OwnedFd>,
}

/// One of the host's entries that the default base has.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Borrowed {
    /// From the root.
    path: PathBuf,
    link: Option<PathBuf>,
    is_folder: bool,
    /// Its device and inode. A bind mount keeps showing these after another file has taken its name.
    /// A link is copied, and so has none.
    identity: Option<(u64, u64)>,
}

/// The default base, with what it was made of.
pub struct HostBase {
    made_of: Vec<Borrowed>,
    pub root: OwnedFd,
}

impl HostBase {
    pub fn of(root: OwnedFd) -> io::Result<Self> {
        Ok(Self { made_of: borrowed_entries(&Path::new("/proc/self/fd").join(root.as_raw_fd().to_string()))?, root })
    }

    /// Whether the host has replaced, added or removed none of its entries.
    pub fn is_current(&self) -> io::Result<bool> {
        Ok(self.made_of == borrowed_entries("/".as_ref())?)
    }
}

impl Trees {
    /// The caller must be in a mount namespace of its own.
    pub fn new(maps_owners: bool) -> io::Result<Self> {
        mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        mount::mount("lockstep", WORKSHOP, "tmpfs", MountFlags::empty(), c"mode=755")?;
        process::umask(0o022.into());
        let empty = Path::new(WORKSHOP).join("empty");
        fs::create_dir(&empty)?;
        let owners = maps_owners.then(|| user_namespace(&format!("0 {NOBODY} 1"))).transpose()?;
        let mut trees = Self { empty: detach(&empty)?, host_base: None, owners };
        trees.host_base()?;
        Ok(trees)
    }

    /// It is made anew if the host has replaced, added or removed one of its entries. Those who have the old one keep that.
    fn host_base(&mut self) -> io::Result<OwnedFd> {
        let entries = borrowed_entries("/".as_ref())?;
        let base = match self.host_base.take().filter(|(made_of, _)| *made_of == entries) {
            Some((_, base)) => base,
            None => assemble(&entries)?,
        };
        self.host_base.insert((entries, base)).1.try_clone()
    }

    pub fn open(&mut self, tree: &Tree) -> io::Result<OwnedFd> {
        match tree {
            Tree::Empty => self.empty.try_clone(),
            Tree::HostBase => self.host_base(),
            Tree::Folder(path) => {
                let tree = detach(&Path::new(path).join(".")).doing(path.display())?;
                if let Some(owners) = &self.owners {
                    // A file system that cannot map owners still shows guests all that everyone may read.
                    let _ = raw::set_mount_flags(tree.as_fd(), 0, Some(owners.as_fd()));
                }
                Ok(tree)
            }
        }
    }
}

fn is_among(name: &str, names: &[&str]) -> bool {
    names.iter().any(|wanted| wanted.strip_suffix('*').map_or(name == *wanted, |start| name.starts_with(start)))
}

fn borrowed_entries(root: &Path) -> io::Result<Vec<Borrowed>> {
    let mut entries = Vec::new();
    for (folder, names) in BORROWED {
        let (from, names) = (root.join(folder), Vec::from_iter(names.split_whitespace()));
        if !from.try_exists()? {
            continue;
        }
        for entry in fs::read_dir(&from).doing(from.display())? {
            let entry = entry?;
            if is_among(&entry.file_name().to_string_lossy(), &names) {
                let found = match entry.metadata() {
                    // A package's temporary file has just gone.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    found => found?,
                };
                entries.push(Borrowed {
                    path: Path::new(folder).join(entry.file_name()),
                    link: found.is_symlink().then(|| fs::read_link(entry.path())).transpose()?,
                    is_folder: found.is_dir(),
                    identity: (!found.is_symlink()).then(|| (found.dev(), found.ino())),
                });
            }
        }
    }
    entries.sort();
    Ok(entries)
}

/// Puts the entries together on a file system of their own.
fn assemble(entries: &[Borrowed]) -> io::Result<OwnedFd> {
    let base = Path::new(WORKSHOP).join("base");
    fs::create_dir_all(&base)?;
    mount::mount("lockstep", &base, "tmpfs", MountFlags::empty(), c"mode=755")?;
    let fill = || {
        BORROWED.iter().try_for_each(|(folder, _)| fs::create_dir_all(base.join(folder)))?;
        entries.iter().try_for_each(|entry| entry.lay_in(&base).doing(format_args!("/{}", entry.path.display())))?;
        detach(&base)
    };
    let tree = fill();
    mount::unmount(&base, UnmountFlags::DETACH)?;
    tree
}

impl Borrowed {
    fn lay_in(&self, base: &Path) -> io::Result<()> {
        let target = base.join(&self.path);
        if let Some(link) = &self.link {
            return symlink(link, target);
        }
        if self.is_folder { fs::create_dir(&target) } else { fs::write(&target, "") }?;
        Ok(mount::mount_bind_recursive(Path::new("/").join(&self.path), target)?)
    }
}

fn detach(folder: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let tree = mount::open_tree(CWD, folder, flags)?;
    let harmless = libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV;
    raw::set_mount_flags(tree.as_fd(), harmless, None)?;
    Ok(tree)
}
