//! A namespace of any kind, as a file refers to one.

use super::{CgroupNamespace, IpcNamespace, Namespaces, NetNamespace, PidNamespace, UserNamespace, UtsNamespace};
use crate::{
    file::new_inode_number,
    fs,
    prelude::*,
    process,
    vfs::{self, MountNamespace},
};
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
    User(Rc<UserNamespace>),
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
            Self::User(it) => ("user", CLONE_NEWUSER, &it.identity),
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
    pub fn control(&self, request: u32, argument: Addr) -> Result {
        use linux_raw_sys::ioctl::{NS_GET_NSTYPE, NS_GET_OWNER_UID, NS_GET_PARENT, NS_GET_USERNS};
        let thread = process::current();
        let related = match (request, self) {
            (NS_GET_NSTYPE, _) => return Ok(self.flag() as usize),
            (NS_GET_OWNER_UID, Self::User(_)) => return argument.cast().write(&0_u32).and(Ok(0)),
            (NS_GET_USERNS | NS_GET_PARENT, Self::User(_)) => None,
            (NS_GET_USERNS, _) => Some(Self::User(thread.namespaces().user.clone())),
            (NS_GET_PARENT, Self::Pid(pid)) => {
                pid.parent().filter(|parent| thread.process.pid_namespace().contains(parent)).map(Self::Pid)
            }
            (NS_GET_OWNER_UID | NS_GET_PARENT, _) => return Err(Errno::EINVAL),
            _ => return Err(Errno::ENOTTY),
        };
        let open = vfs::open_path(fs::place_of_namespace(related.ok_or(Errno::EPERM)?), O_RDONLY)?;
        Ok(thread.files().install(open, true)? as usize)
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
    pub fn each(&self, pid: &Rc<PidNamespace>) -> [Namespace; 7] {
        let Self { cgroup, ipc, mount, net, user, uts, .. } = self.clone();
        use Namespace::*;
        [Cgroup(cgroup), Ipc(ipc), Mount(mount), Net(net), Pid(pid.clone()), User(user), Uts(uts)]
    }

    pub(super) fn set(&mut self, namespace: Namespace) {
        match namespace {
            Namespace::Cgroup(new) => self.cgroup = new,
            Namespace::Ipc(new) => self.ipc = new,
            Namespace::Mount(new) => self.mount = new,
            Namespace::Net(new) => self.net = new,
            Namespace::Pid(new) => self.pid = new,
            Namespace::User(new) => self.user = new,
            Namespace::Uts(new) => self.uts = new,
        }
    }
}
