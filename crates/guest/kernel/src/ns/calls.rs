//! Making namespaces, and entering them.

use super::{CgroupNamespace, Namespace, Namespaces, NetNamespace, UtsNamespace};
use crate::{
    cgroup::Cgroup,
    machine,
    prelude::*,
    process,
    vfs::{self, Context, tree::Body},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![__NR_setns => setns];

/// The flags of `clone`, `unshare` and `setns` that name a kind of namespace.
pub const FLAGS: u32 =
    CLONE_NEWCGROUP | CLONE_NEWIPC | CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWUTS | UNSUPPORTED;
const UNSUPPORTED: u32 = CLONE_NEWUSER | CLONE_NEWTIME;

/// The thread's set, with a new namespace of each kind in `flags`.
/// `context` moves into a new mount namespace, and `group` is the top of a new cgroup namespace.
pub fn unshared(thread: &Thread, flags: u32, context: &Context, group: &Rc<Cgroup>) -> Result<Rc<Namespaces>> {
    let (old, has) = (thread.namespaces(), |flag: u32| flags & flag != 0);
    if !has(FLAGS) {
        return Ok(old);
    }
    if has(UNSUPPORTED) {
        return Err(machine::unsupported("a user or time namespace", Errno::EINVAL));
    }
    thread.credentials().require(CAP_SYS_ADMIN)?;
    let mut new = Namespaces::clone(&old);
    if has(CLONE_NEWCGROUP) {
        new.cgroup = CgroupNamespace::new(group.clone());
    }
    if has(CLONE_NEWIPC) {
        new.ipc = Rc::default();
    }
    if has(CLONE_NEWNET) {
        new.net = Rc::new(NetNamespace::new(old.net.network.new_sibling()?));
    }
    if has(CLONE_NEWPID) {
        if !Rc::ptr_eq(&old.pid, thread.process.pid_namespace()) {
            return Err(Errno::EINVAL);
        }
        new.pid = old.pid.new_child()?;
    }
    if has(CLONE_NEWUTS) {
        new.uts = UtsNamespace::new(&old.uts.host_name.borrow(), &old.uts.domain_name.borrow());
    }
    if has(CLONE_NEWNS) {
        new.mount = old.mount.copy(context)?;
    }
    Ok(Rc::new(new))
}

/// The namespaces that a descriptor names: its own, or those of a process that `flags` pick.
fn targets(thread: &Thread, fd: i32, flags: u32) -> Result<Vec<Namespace>> {
    let open = thread.files().get(fd)?;
    if let Body::Namespace(namespace) = &vfs::location_of(&open).as_last_seen().inode().body {
        return [0, namespace.flag()].contains(&flags).then(|| vec![namespace.clone()]).ok_or(Errno::EINVAL);
    }
    let process = process::process_of_pidfd(&open).or(Err(Errno::EINVAL))?;
    if flags == 0 || flags & !FLAGS != 0 || flags & UNSUPPORTED != 0 {
        return Err(Errno::EINVAL);
    }
    let owner = process.threads().first().cloned().ok_or(Errno::ESRCH)?;
    thread.credentials().require_control_of(&owner.credentials(), CAP_SYS_PTRACE)?;
    Ok(owner.namespaces().each(process.pid_namespace()).into_iter().filter(|it| it.flag() & flags != 0).collect())
}

fn setns(thread: &Thread, fd: i32, flags: u32) -> Result<()> {
    let (targets, mut new) = (targets(thread, fd, flags)?, Namespaces::clone(&thread.namespaces()));
    thread.credentials().require(CAP_SYS_ADMIN)?;
    let mut changes_mounts = false;
    for target in targets {
        match &target {
            // Linux lets nobody enter the one that it is in.
            Namespace::User(_) => return Err(Errno::EINVAL),
            Namespace::Mount(_) if !thread.credentials().can(CAP_SYS_CHROOT) => return Err(Errno::EPERM),
            Namespace::Mount(_) if thread.shares_fs() => return Err(Errno::EINVAL),
            Namespace::Mount(_) => changes_mounts = true,
            Namespace::Pid(pid) if !thread.process.pid_namespace().contains(pid) => return Err(Errno::EINVAL),
            _ => {}
        }
        new.set(target);
    }
    if changes_mounts {
        new.mount.enter(&thread.fs());
    }
    thread.set_namespaces(Rc::new(new));
    Ok(())
}
