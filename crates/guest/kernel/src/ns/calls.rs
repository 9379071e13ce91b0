//! Making new namespaces.

use super::{Namespaces, UtsNamespace};
use crate::{machine, prelude::*, vfs::Context};
use linux_raw_sys::general::*;

/// The flags of `clone`, `unshare` and `setns` that name a kind of namespace.
pub const FLAGS: u32 = CLONE_NEWIPC | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWUTS | UNSUPPORTED;
const UNSUPPORTED: u32 = CLONE_NEWCGROUP | CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWTIME;

/// The thread's set, with a new namespace of each kind in `flags`. `context` moves into a new mount namespace.
pub fn unshared(thread: &Thread, flags: u32, context: &Context) -> Result<Rc<Namespaces>> {
    let (old, has) = (thread.namespaces(), |flag: u32| flags & flag != 0);
    if !has(FLAGS) {
        return Ok(old);
    }
    if has(UNSUPPORTED) {
        return Err(machine::unsupported("a new namespace of this kind", Errno::EINVAL));
    }
    thread.credentials().require(CAP_SYS_ADMIN)?;
    let mut new = Namespaces::clone(&old);
    if has(CLONE_NEWIPC) {
        new.ipc = Rc::default();
    }
    if has(CLONE_NEWPID) {
        if !Rc::ptr_eq(&old.pid, thread.process.pid_namespace()) {
            return Err(Errno::EINVAL);
        }
        new.pid = old.pid.new_child()?;
    }
    if has(CLONE_NEWUTS) {
        new.uts = Rc::new(UtsNamespace::clone(&old.uts));
    }
    if has(CLONE_NEWNS) {
        new.mount = old.mount.copy(context)?;
    }
    Ok(Rc::new(new))
}
