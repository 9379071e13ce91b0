//! Control groups, version 2: a tree of groups of processes, with limits on what each may use.
//! [`crate::fs`] shows it as files.

mod bpf;
pub mod cpu;
mod devices;
pub mod memory;

pub use devices::{DeviceAccess, require_device};

use crate::{
    prelude::*,
    process::{self, Process, Status},
    sched,
    vfs::{generated::Changes, tree::Name},
};
use bitflags::bitflags;
use core::cell::LazyCell;
use linux_raw_sys::general::SIGKILL;

pub const CALLS: &[&[Call]] = &[bpf::CALLS];

/// Linux has no limit by default. This one bounds the kernel's walks up the tree.
const MAX_DEPTH: usize = 128;

bitflags! {
    #[derive(Clone, Copy, Default, PartialEq, Eq)]
    pub struct Controllers: u8 {
        const CPUSET = 1;
        const CPU = 2;
        const IO = 4;
        const MEMORY = 8;
        const PIDS = 16;
    }
}

#[derive(Default)]
pub struct Cgroup {
    pub parent: Option<Rc<Cgroup>>,
    name: Name,
    children: RefCell<BTreeMap<Name, Rc<Cgroup>>>,
    pub is_removed: Cell<bool>,
    /// The controllers that its children have.
    delegated: Cell<Controllers>,
    /// By id, until they are reaped.
    members: RefCell<BTreeMap<u32, Weak<Process>>>,
    /// How many processes here and below have not ended.
    population: Cell<usize>,
    wants_frozen: Cell<bool>,
    /// What was last announced of that.
    had_frozen: Cell<bool>,
    /// Announces that it was frozen, thawed, emptied or populated.
    pub changes: Rc<Changes>,
    pub cpu: cpu::Share,
    pub cpuset: Cpuset,
    pub memory: memory::Account,
    pub pids: TaskLimit,
    devices: devices::Filters,
    bounds: RefCell<Bounds>,
}

/// What a group's settings and those above it come to. Every call and slice asks, and would otherwise walk up the tree.
#[derive(Clone, Default)]
struct Bounds {
    /// None in the root, which has all.
    cpus: sched::CpuSet,
    has_quota: bool,
    /// The nearest group that does.
    limits_memory: Option<Weak<Cgroup>>,
}

/// The CPUs and the memory nodes that are named. With none, they are inherited. There is one node.
#[derive(Default)]
pub struct Cpuset {
    pub cpus: Cell<sched::CpuSet>,
    pub nodes: Cell<sched::CpuSet>,
}

#[derive(Default)]
pub struct TaskLimit {
    pub max: Cell<Option<u64>>,
    pub peak: Cell<u64>,
    pub refusals: Cell<u64>,
    pub changes: Rc<Changes>,
}

static ROOT: Global<LazyCell<RefCell<Rc<Cgroup>>>> = Global::new(LazyCell::new(RefCell::default));

static IS_DIVIDED: Global<Cell<bool>> = Global::new(Cell::new(false));

pub fn root() -> Rc<Cgroup> {
    ROOT.borrow().clone()
}

/// Call it when the member may have come to a host with another clock.
pub fn forget_host_times() {
    root().subtree().iter().for_each(|group| group.forget_measurement());
}

/// Call it when a replay becomes a run of its own, since it has measured nothing.
pub fn measure_afresh() {
    if crate::machine::is_on() {
        root().subtree().iter().for_each(Cgroup::look_afresh);
    }
}

/// Comes after every process has ended.
pub fn power_off() {
    ROOT.take().subtree().iter().for_each(|group| drop(group.children.take()));
    IS_DIVIDED.set(false);
    cpu::USED_AT_START_NS.set(sched::cpu_ns());
    cpu::USED_AT_BOOT_NS.set(sched::cpu_ns());
    cpu::IDLE_NS.set(0);
}

/// Gives a container a new tree. A client's commands, which live on, come along. Call it once its files in memory have gone.
pub fn renew_for_container() {
    let root = root();
    let groups = root.subtree().split_off(1);
    groups.iter().flat_map(|group| group.living()).for_each(|process| root.admit(&process));
    for group in groups.iter().rev() {
        group.parent.iter().for_each(|parent| parent.discard_child(group));
    }
    root.delegated.take();
    root.devices.clear();
    root.pids.peak.take();
    root.memory.forget_peak();
    root.memory.events.iter().for_each(|count| count.set(0));
    cpu::USED_AT_START_NS.set(sched::cpu_ns());
}

/// Whether there have been any groups but the root since the boot.
#[inline]
pub fn is_divided() -> bool {
    IS_DIVIDED.get()
}

impl Cgroup {
    pub fn is_root(&self) -> bool {
        self.parent.is_none()
    }

    /// Whether it has limits and counts to show. A container takes the root for a group with the member's limits.
    pub fn is_accounted(&self) -> bool {
        !self.is_root() || crate::machine::boot().service.is_container
    }

    /// Itself, and then those above it.
    pub fn ancestry(&self) -> impl Iterator<Item = &Self> {
        core::iter::successors(Some(self), |group| group.parent.as_deref())
    }

    pub fn contains(&self, other: &Self) -> bool {
        other.ancestry().any(|above| core::ptr::eq(above, self))
    }

    /// Itself and all below it, each after its parent.
    pub fn subtree(self: &Rc<Self>) -> Vec<Rc<Self>> {
        let (mut all, mut pending) = (Vec::new(), vec![self.clone()]);
        while let Some(group) = pending.pop() {
            pending.extend(group.children.borrow().values().rev().cloned());
            all.push(group);
        }
        all
    }

    /// Its path for one whose namespace starts at `top`. That leads through `..` if it lies outside.
    pub fn path_from(&self, top: &Self) -> Vec<u8> {
        let ups = top.ancestry().take_while(|above| !above.contains(self)).map(|_| Name::from(&b".."[..]));
        let downs = self.ancestry().take_while(|above| !above.contains(top)).map(|group| group.name.clone());
        crate::vfs::join(downs.chain(ups).collect())
    }

    pub fn child(&self, name: &[u8]) -> Option<Rc<Self>> {
        self.children.borrow().get(name).cloned()
    }

    pub fn child_names(&self) -> Vec<Name> {
        self.children.borrow().keys().cloned().collect()
    }

    pub fn add_child(self: &Rc<Self>, name: &[u8]) -> Result<()> {
        match () {
            () if self.is_removed.get() => return Err(Errno::ENOENT),
            () if name.contains(&b'\n') => return Err(Errno::EINVAL),
            () if self.ancestry().count() > MAX_DEPTH => return Err(Errno::EAGAIN),
            () => {}
        }
        let child =
            Self { parent: Some(self.clone()), name: name.into(), bounds: self.bounds.clone(), ..Self::default() };
        IS_DIVIDED.set(true);
        self.children.borrow_mut().insert(name.into(), Rc::new(child));
        Ok(())
    }

    pub fn remove_child(&self, name: &[u8]) -> Result<()> {
        let child = self.child(name).ok_or(Errno::ENOENT)?;
        if child.is_populated() || !child.children.borrow().is_empty() {
            return Err(Errno::EBUSY);
        }
        self.discard_child(&child);
        Ok(())
    }

    fn discard_child(&self, child: &Rc<Self>) {
        child.is_removed.set(true);
        self.cpu.add_used(child.cpu_used_ns());
        child.devices.clear();
        self.children.borrow_mut().remove(&child.name);
    }

    /// Those whose files it has.
    pub fn controllers(&self) -> Controllers {
        self.parent.as_ref().map_or(Controllers::all(), |parent| parent.delegated())
    }

    pub fn delegated(&self) -> Controllers {
        self.delegated.get()
    }

    /// Gives its children controllers, and takes others from them, along with their settings.
    pub fn delegate(&self, given: Controllers, taken: Controllers) -> Result<()> {
        let (children, new) = (self.children.borrow().clone(), (self.delegated() | given) - taken);
        if !self.controllers().contains(given) {
            return Err(Errno::ENOENT);
        }
        let is_passed_on = children.values().any(|child| child.delegated().intersects(taken));
        if is_passed_on || (!self.delegated().contains(new) && !self.living().is_empty() && !self.may_have_members(new))
        {
            return Err(Errno::EBUSY);
        }
        self.delegated.set(new);
        children.values().for_each(|child| child.forget_settings(taken));
        sched::review_all_claims();
        Ok(())
    }

    fn forget_settings(self: &Rc<Self>, controllers: Controllers) {
        if controllers.contains(Controllers::CPUSET) {
            self.cpuset.cpus.take();
            self.cpuset.nodes.take();
        }
        if controllers.contains(Controllers::CPU) {
            self.forget_cpu_settings();
        }
        if controllers.contains(Controllers::MEMORY) {
            self.memory.settings.take();
            self.all_living().iter().for_each(|process| memory::forgive_delays(process));
        }
        if controllers.contains(Controllers::PIDS) {
            self.pids.max.take();
            self.pids.peak.take();
        }
        self.review_bounds();
    }

    /// Call it when its settings have changed.
    fn review_bounds(self: &Rc<Self>) {
        for group in self.subtree() {
            let Some(parent) = &group.parent else { continue };
            let above = parent.bounds.borrow().clone();
            group.bounds.replace(Bounds {
                cpus: group.cpuset.cpus.get().within(parent.effective_cpus()),
                has_quota: above.has_quota || group.cpu.settings().quota_ns.is_some(),
                limits_memory: group.lowest_limit().map(|_| Rc::downgrade(&group)).or(above.limits_memory),
            });
        }
    }

    /// A group's own processes must not compete with its children for what it delegates.
    fn may_have_members(&self, delegated: Controllers) -> bool {
        let has_busy_child = self.children.borrow().values().any(|child| child.is_populated());
        self.is_root() || delegated.is_empty() || !(delegated.contains(Controllers::MEMORY) || has_busy_child)
    }

    pub fn is_populated(&self) -> bool {
        self.population.get() > 0
    }

    fn members(&self) -> Vec<Rc<Process>> {
        self.members.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// Its own processes that still have a thread.
    pub fn living(&self) -> Vec<Rc<Process>> {
        self.members().into_iter().filter(|process| !process.threads.borrow().is_empty()).collect()
    }

    fn all_living(self: &Rc<Self>) -> Vec<Rc<Process>> {
        self.subtree().iter().flat_map(|group| group.living()).collect()
    }

    /// Threads and zombies, here and below.
    pub fn task_count(self: &Rc<Self>) -> u64 {
        let count = |process: Rc<Process>| {
            1 + process.survey_threads(|all| all.iter().filter(|it| it.tid() != process.pid).count()) as u64
        };
        self.subtree().iter().flat_map(|group| group.members()).map(count).sum()
    }

    /// Call it when it has gained a thread.
    pub fn raise_task_peaks(self: &Rc<Self>) {
        let groups = core::iter::successors(Some(self), |group| group.parent.as_ref());
        for group in groups.filter(|it| it.is_accounted() && it.controllers().contains(Controllers::PIDS)) {
            group.pids.peak.update(|peak| peak.max(sched::off_the_clock(|| group.task_count())));
        }
    }

    /// Refuses a new thread that `pids.max` has no room for.
    pub fn require_room(self: &Rc<Self>) -> Result<()> {
        let mut groups = core::iter::successors(Some(self), |group| group.parent.as_ref());
        if !groups.any(|group| group.pids.max.get().is_some_and(|max| group.task_count() >= max)) {
            return Ok(());
        }
        if let Some(counter) = self.ancestry().find(|group| group.controllers().contains(Controllers::PIDS)) {
            counter.pids.refusals.update(|count| count + 1);
            counter.pids.changes.announce();
        }
        Err(Errno::EAGAIN)
    }

    /// Whether a process may come in from another group.
    pub fn require_welcome(&self) -> Result<()> {
        match self.is_removed.get() {
            true => Err(Errno::ENODEV),
            false => self.may_have_members(self.delegated()).then_some(()).ok_or(Errno::EBUSY),
        }
    }

    /// Takes in a process that is new, or has not ended. Its private memory comes with it.
    pub fn admit(self: &Rc<Self>, process: &Rc<Process>) {
        process.cgroup.borrow().clone().inspect(Self::measure_peaks);
        let old = process.cgroup.replace(Some(self.clone()));
        self.count_population(1);
        if let Some(old) = &old {
            old.members.borrow_mut().remove(&process.pid);
            old.count_population(-1);
            old.review_freeze();
        }
        self.members.borrow_mut().insert(process.pid, Rc::downgrade(process));
        old.inspect(|old| self.note_memory_moved(process, old));
        update_holds(process);
        self.review_freeze();
    }

    pub fn note_ended(&self) {
        self.count_population(-1);
    }

    pub fn note_reaped(&self, process: &Process) {
        self.members.borrow_mut().remove(&process.pid);
    }

    fn count_population(&self, change: isize) {
        for group in self.ancestry() {
            let before = group.population.replace(group.population.get().strict_add_signed(change));
            if (before > 0) != group.is_populated() {
                group.changes.announce();
            }
        }
    }

    pub fn wants_frozen(&self) -> bool {
        self.wants_frozen.get()
    }

    pub fn is_frozen(&self) -> bool {
        self.ancestry().any(Self::wants_frozen)
    }

    /// Whether it is frozen, and all its threads have halted.
    pub fn has_frozen(self: &Rc<Self>) -> bool {
        self.is_frozen() && !self.all_living().iter().any(|process| process.has_leaving_threads())
    }

    pub fn set_frozen(self: &Rc<Self>, frozen: bool) {
        let groups = self.subtree();
        groups.iter().for_each(|group| group.had_frozen.set(group.has_frozen()));
        self.wants_frozen.set(frozen);
        self.update_all_holds();
        groups.iter().for_each(Self::announce_freeze);
    }

    /// Call it when a process has halted, come or gone.
    pub fn review_freeze(self: &Rc<Self>) {
        core::iter::successors(Some(self), |group| group.parent.as_ref()).for_each(Self::announce_freeze);
    }

    fn announce_freeze(self: &Rc<Self>) {
        let has_frozen = self.has_frozen();
        if self.had_frozen.replace(has_frozen) != has_frozen {
            self.changes.announce();
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.ancestry().any(|group| group.cpu.is_throttled())
    }

    fn update_all_holds(self: &Rc<Self>) {
        self.all_living().iter().for_each(|process| update_holds(process));
    }

    pub fn kill_all(self: &Rc<Self>) {
        self.all_living().iter().for_each(|process| process::kill(process, Status::Killed(SIGKILL)));
    }
}

fn update_holds(process: &Process) {
    process.threads.borrow().iter().for_each(|thread| thread.update_hold());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_climbs_out_of_its_viewers_namespace() {
        let root = Rc::<Cgroup>::default();
        let add =
            |parent: &Rc<Cgroup>, name: &str| parent.add_child(name.as_bytes()).map(|()| parent.child(name.as_bytes()));
        let pod = add(&root, "pod").unwrap().unwrap();
        let [first, second] = ["first", "second"].map(|name| add(&pod, name).unwrap().unwrap());
        let seen = [&root, &pod, &first, &second].map(|top| String::from_utf8(first.path_from(top)).unwrap());
        assert_eq!(seen, ["/pod/first", "/first", "/", "/../first"]);
        assert_eq!(root.path_from(&first), b"/../..");
    }
}
