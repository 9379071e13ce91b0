//! Namespaces: the views of the machine that a thread holds, and hands to its children.
//!
//! Each boot starts with one of every kind, the [`initial`] set. What a namespace holds belongs to its family of
//! calls, and goes when the last thread or file that refers to it does.

mod any;
mod calls;
mod cgroup;
mod ipc;
mod net;
mod pid;
mod user;
mod uts;

pub use any::{Identity, Namespace};
pub use calls::{FLAGS, unshared};
pub use cgroup::CgroupNamespace;
pub use ipc::IpcNamespace;
pub use net::NetNamespace;
pub use pid::{Count, INIT_PID, Pid, PidNamespace};
pub use user::UserNamespace;
pub use uts::UtsNamespace;

use crate::{fs, machine, prelude::*, process, vfs::MountNamespace};

pub const CALLS: &[&[Call]] = &[calls::CALLS];

/// One namespace of each kind. Threads share a set until one of them changes a member, which copies it.
#[derive(Clone)]
pub struct Namespaces {
    pub cgroup: Rc<CgroupNamespace>,
    pub ipc: Rc<IpcNamespace>,
    pub mount: Rc<MountNamespace>,
    pub net: Rc<NetNamespace>,
    /// Where the thread's children are born.
    pub pid: Rc<PidNamespace>,
    pub user: Rc<UserNamespace>,
    pub uts: Rc<UtsNamespace>,
}

static INITIAL: Global<RefCell<Option<Rc<Namespaces>>>> = Global::new(RefCell::new(None));
/// The last process id that earlier boots gave out.
static LAST_ID: Global<Cell<u32>> = Global::new(Cell::new(0));
/// One boot in so many gives out the same ids again, so that a stale pid file can name a live process. A member has so
/// few processes that doing it always would make that far likelier than on a real machine.
const BOOTS_PER_FRESH_COUNT: u64 = 8;

/// The machine's own set, while it is on.
pub fn try_initial() -> Option<Rc<Namespaces>> {
    INITIAL.borrow().clone()
}

pub fn initial() -> Rc<Namespaces> {
    try_initial().expect("the member is on")
}

/// The running thread's set. The machine's own tasks use the initial one.
pub fn current() -> Rc<Namespaces> {
    process::try_current().map_or_else(initial, |thread| thread.namespaces())
}

fn own_names() -> Rc<UtsNamespace> {
    UtsNamespace::new(machine::boot().hostname().as_bytes(), b"(none)")
}

/// Replaces those that Docker makes anew for each start of a container. A client's commands, which live on, come along.
pub fn renew_for_container() {
    crate::net::power_off();
    let (old, net) = (initial(), Rc::new(NetNamespace::of_machine()));
    INITIAL.replace(Some(Rc::new(Namespaces { ipc: Rc::default(), net, uts: own_names(), ..(*old).clone() })));
    let threads = process::all().into_iter().flat_map(|process| process.threads());
    threads.filter(|it| Rc::ptr_eq(&it.namespaces(), &old)).for_each(|it| it.set_namespaces(initial()));
}

pub fn power_on() {
    let net = Rc::new(NetNamespace::of_machine());
    if LAST_ID.get() > 0 && crate::entropy::below(BOOTS_PER_FRESH_COUNT) == 0 {
        LAST_ID.set(0);
    }
    INITIAL.replace(Some(Rc::new(Namespaces {
        cgroup: CgroupNamespace::new(crate::cgroup::root()),
        ipc: Rc::default(),
        mount: fs::initial_namespace(),
        net,
        pid: Rc::new(PidNamespace::initial(LAST_ID.get())),
        user: Rc::default(),
        uts: own_names(),
    })));
}

/// Comes after every process has ended.
pub fn power_off() {
    LAST_ID.set(initial().pid.last_number());
    INITIAL.take();
}
