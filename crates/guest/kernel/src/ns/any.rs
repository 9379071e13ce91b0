//! A namespace of any kind, as a file refers to one.

use super::{CgroupNamespace, IpcNamespace, Namespaces, NetNamespace, PidNamespace, UtsNamespace};
use crate::{file::new_inode_number, prelude::*, vfs::MountNamespace};
use core::cell::OnceCell;
use linux_raw_sys::general::*;

/// The inode number that tells a namespace from all others. It is drawn when a program first asks.
#[derive(Default)]
pub struct Identity(OnceCell<u64>);

#[derive(Clone)]
pub enum Namespace {
    Cgroup(Rc<CgroupNamespace>),
    Ipc(Rc<IpcNamespace>),
    Mount(Rc<MountNamespace>),
    Net(Rc<NetNamespace>),
    Pid(Rc<PidNamespace>),
    Uts(Rc<UtsNamespace>),
}

impl Namespace {
    /// Its name under `/proc/PID/ns`, its flag, and its identity.
    fn facts(&self) -> (&'static str, u32, &Identity) {
        match self {
            Self::Cgroup(it) => ("cgroup", CLONE_NEWCGROUP, &it.identity),
            Self::Ipc(it) => ("ipc", CLONE_NEWIPC, &it.identity),
            Self::Mount(it) => ("mnt", CLONE_NEWNS, &it.identity),
            Self::Net(it) => ("net", CLONE_NEWNET, &it.identity),
            Self::Pid(it) => ("pid", CLONE_NEWPID, &it.identity),
            Self::Uts(it) => ("uts", CLONE_NEWUTS, &it.identity),
        }
    }

    pub fn kind(&self) -> &'static str {
        self.facts().0
    }

    pub(super) fn flag(&self) -> u32 {
        self.facts().1
    }

    /// Serves an `ioctl` on its file.
    pub fn control(&self, request: u32) -> Result {
        use linux_raw_sys::ioctl::{NS_GET_NSTYPE, NS_GET_OWNER_UID, NS_GET_PARENT};
        match request {
            NS_GET_NSTYPE => Ok(self.flag() as usize),
            // Only user namespaces have owners, and only they and PID namespaces have parents.
            NS_GET_OWNER_UID => Err(Errno::EINVAL),
            NS_GET_PARENT if !matches!(self, Self::Pid(_)) => Err(Errno::EINVAL),
            _ => Err(Errno::ENOTTY),
        }
    }

    pub fn inode_number(&self) -> u64 {
        *self.facts().2.0.get_or_init(new_inode_number)
    }

    /// What a link to it reads.
    pub fn name(&self) -> Vec<u8> {
        format!("{}:[{}]", self.kind(), self.inode_number()).into()
    }
}

impl Namespaces {
    /// Those of a thread with this set, whose own numbers are in `pid`.
    pub fn each(&self, pid: &Rc<PidNamespace>) -> [Namespace; 6] {
        let Self { cgroup, ipc, mount, net, uts, .. } = self.clone();
        use Namespace::*;
        [Cgroup(cgroup), Ipc(ipc), Mount(mount), Net(net), Pid(pid.clone()), Uts(uts)]
    }

    pub(super) fn set(&mut self, namespace: Namespace) {
        match namespace {
            Namespace::Cgroup(new) => self.cgroup = new,
            Namespace::Ipc(new) => self.ipc = new,
            Namespace::Mount(new) => self.mount = new,
            Namespace::Net(new) => self.net = new,
            Namespace::Pid(new) => self.pid = new,
            Namespace::Uts(new) => self.uts = new,
        }
    }
}
