//! The read-only trees that guests read.
//!
//! Each is a detached mount, so `..` at its top stays there. An absolute path or symlink leads
//! to the process's root, which is an empty tree of the same kind.

use crate::{Doing, confine::NOBODY, raw, wire::Tree};
use rustix::{
    fs::CWD,
    mount::{self, MountFlags, MountPropagationFlags, OpenTreeFlags},
    process::{self, Signal, WaitOptions},
    thread::UnshareFlags,
};
use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::symlink,
    },
    path::Path,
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
    host_base: OwnedFd,
    /// For an agent that is root: a user namespace through which its files belong to the guests' user.
    owners: Option<OwnedFd>,
}

impl Trees {
    /// The caller must be in a mount namespace of its own.
    pub fn new(as_root: bool) -> io::Result<Self> {
        mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        mount::mount("lockstep", WORKSHOP, "tmpfs", MountFlags::empty(), c"mode=755")?;
        process::umask(0o022.into());
        let (empty, base) = (Path::new(WORKSHOP).join("empty"), Path::new(WORKSHOP).join("base"));
        fs::create_dir(&empty)?;
        for (folder, names) in BORROWED {
            let from = Path::new("/").join(folder);
            borrow(&from, names, &base.join(folder)).doing(from.display())?;
        }
        let owners = as_root.then(root_as_nobody).transpose().doing("mapping root's files to the guests' user")?;
        Ok(Self { empty: detach(&empty)?, host_base: detach(&base)?, owners })
    }

    pub fn open(&self, tree: &Tree) -> io::Result<OwnedFd> {
        match tree {
            Tree::Empty => self.empty.try_clone(),
            Tree::HostBase => self.host_base.try_clone(),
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

fn is_among(name: &str, names: &str) -> bool {
    names
        .split_whitespace()
        .any(|wanted| wanted.strip_suffix('*').map_or(name == wanted, |start| name.starts_with(start)))
}

/// Makes the entries of `from` that match `names` appear in the new folder `into`.
fn borrow(from: &Path, names: &str, into: &Path) -> io::Result<()> {
    fs::create_dir(into)?;
    if !from.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !is_among(&name, names) {
            continue;
        }
        let (kind, target) = (entry.file_type()?, into.join(&name));
        if kind.is_symlink() {
            symlink(fs::read_link(entry.path())?, target)?;
            continue;
        }
        if kind.is_dir() { fs::create_dir(&target) } else { fs::write(&target, "") }?;
        mount::mount_bind_recursive(entry.path(), target)?;
    }
    Ok(())
}

fn detach(folder: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let tree = mount::open_tree(CWD, folder, flags)?;
    let harmless = libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV;
    raw::set_mount_flags(tree.as_fd(), harmless, None)?;
    Ok(tree)
}

/// Only a process can make a user namespace, so a child holds one until it has been opened.
fn root_as_nobody() -> io::Result<OwnedFd> {
    let (until_closed, open_end) = rustix::pipe::pipe()?;
    let Some(child) = raw::fork(UnshareFlags::NEWUSER)? else {
        drop(open_end);
        let _ = rustix::io::read(until_closed, &mut [0]);
        raw::exit(0)
    };
    let folder = Path::new("/proc").join(child.as_raw_pid().to_string());
    for map in ["uid_map", "gid_map"] {
        fs::write(folder.join(map), format!("0 {NOBODY} 1"))?;
    }
    let namespace = File::open(folder.join("ns/user"))?;
    process::kill_process(child, Signal::KILL)?;
    process::waitpid(Some(child), WaitOptions::empty())?;
    Ok(namespace.into())
}
