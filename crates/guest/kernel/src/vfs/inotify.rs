//! inotify: queues of what happens to watched inodes.

use super::{
    Dentry, Volume,
    access::{Credentials, READ},
    at,
    tree::{Body, Inode, Name},
    walk::Last,
};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous, new_inode_number, no_offset},
    prelude::*,
    sched::{Events, WaitQueue},
    system::tuned,
};
use linux_raw_sys::{general::*, ioctl::FIONREAD};

pub const CALLS: &[Call] = calls![
    __NR_inotify_init => |thread: &Thread| create(thread, 0),
    __NR_inotify_init1 => create,
    __NR_inotify_add_watch => add_watch,
    __NR_inotify_rm_watch => remove_watch,
];

const HEADER_BYTES: usize = size_of::<inotify_event>();

/// The watched folders among those that are made anew at each lookup, by number.
static GENERATED_FOLDERS: Global<RefCell<BTreeMap<u64, Weak<Inode>>>> = Global::new(RefCell::new(BTreeMap::new()));

static QUEUES: Global<RefCell<Vec<Weak<Queue>>>> = Global::new(RefCell::new(Vec::new()));

#[derive(PartialEq)]
struct Event {
    watch: i32,
    mask: u32,
    cookie: u32,
    name: Option<Name>,
}

struct Queue {
    /// Whose limits it counts against.
    uid: u32,
    events: RefCell<VecDeque<Event>>,
    watched: RefCell<BTreeMap<i32, Rc<Inode>>>,
    last_watch: Cell<i32>,
    readers: WaitQueue,
}

#[derive(Clone)]
struct Watch {
    queue: Weak<Queue>,
    id: i32,
    mask: u32,
}

/// The watches on one inode.
#[derive(Default)]
pub struct Watches(RefCell<Vec<Watch>>);

/// The queues that have watched something in one volume.
#[derive(Default)]
pub struct Watchers(RefCell<Vec<Weak<Queue>>>);

impl Event {
    fn name_bytes(&self) -> usize {
        self.name.as_ref().map_or(0, |name| (name.len() + 1).next_multiple_of(HEADER_BYTES))
    }

    fn encode(&self) -> Vec<u8> {
        let header = [self.watch as u32, self.mask, self.cookie, self.name_bytes() as u32];
        let mut bytes = [header.as_bytes(), self.name.as_deref().unwrap_or_default()].concat();
        bytes.resize(HEADER_BYTES + self.name_bytes(), 0);
        bytes
    }
}

impl Queue {
    fn push(&self, event: Event) {
        let mut events = self.events.borrow_mut();
        let overflow = Event { watch: -1, mask: IN_Q_OVERFLOW, cookie: 0, name: None };
        let event = if events.len() < tuned(|it| &it.max_inotify_events) as usize { event } else { overflow };
        if events.back() != Some(&event) {
            events.push_back(event);
            drop(events);
            self.readers.notify(Events::IN);
        }
    }

    fn forget(self: &Rc<Self>, id: i32) -> Result<()> {
        let inode = self.watched.borrow_mut().remove(&id).ok_or(Errno::EINVAL)?;
        inode.extras().watches.0.borrow_mut().retain(|watch| watch.queue.as_ptr() != Rc::as_ptr(self));
        self.push(Event { watch: id, mask: IN_IGNORED, cookie: 0, name: None });
        Ok(())
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        for inode in self.watched.get_mut().values() {
            inode.extras().watches.0.borrow_mut().retain(|watch| watch.queue.strong_count() > 0);
        }
    }
}

impl File for Queue {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        self.readers.retry(Events::IN, open.deadline_ns(), || {
            let (mut events, mut written) = (self.events.borrow_mut(), 0);
            while let Some(bytes) = events.front().map(Event::encode).filter(|bytes| bytes.len() <= to.remaining()) {
                written += to.write(&bytes)?;
                events.pop_front();
            }
            match written {
                0 if events.is_empty() => Err(Errno::EAGAIN),
                0 => Err(Errno::EINVAL),
                _ => Ok(written),
            }
        })
    }

    fn poll(&self) -> Events {
        if self.events.borrow().is_empty() { Events::empty() } else { Events::IN }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.readers.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:inotify".into()
    }

    fn details(&self) -> String {
        let line = |(id, inode): (&i32, &Rc<Inode>)| {
            let watches = inode.extras().watches.0.borrow();
            let mask = watches.iter().find(|watch| core::ptr::eq(watch.queue.as_ptr(), self)).map_or(0, |it| it.mask);
            let (number, device, mask) =
                (inode.number, inode.volume.minor, mask & (IN_ALL_EVENTS | IN_ONESHOT | IN_EXCL_UNLINK));
            format!("inotify wd:{id:x} ino:{number:x} sdev:{device:x} mask:{mask:x} ignored_mask:0\n")
        };
        self.watched.borrow().iter().map(line).collect()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        if request != FIONREAD {
            return Err(Errno::ENOTTY);
        }
        let bytes: usize = self.events.borrow().iter().map(|event| HEADER_BYTES + event.name_bytes()).sum();
        argument.cast().write(&(bytes as i32)).map(|()| 0)
    }
}

fn create(thread: &Thread, flags: u32) -> Result<i32> {
    let (uid, (events, watched, last_watch, readers)) = (thread.credentials().uid.effective, Default::default());
    if sum_for_user(uid, |_| 1) >= tuned(|it| &it.max_inotify_instances) {
        return Err(Errno::EMFILE);
    }
    let queue = Rc::new(Queue { uid, events, watched, last_watch, readers });
    QUEUES.borrow_mut().push(Rc::downgrade(&queue));
    install_anonymous(thread, queue, flags)
}

fn sum_for_user(uid: u32, count: fn(&Queue) -> usize) -> u64 {
    let mut queues = QUEUES.borrow_mut();
    queues.retain(|queue| queue.strong_count() > 0);
    queues.iter().filter_map(Weak::upgrade).filter(|queue| queue.uid == uid).map(|queue| count(&queue) as u64).sum()
}

fn queue_of(thread: &Thread, fd: i32) -> Result<Rc<Queue>> {
    thread.files().get(fd)?.downcast().ok_or(Errno::EINVAL)
}

fn add_watch(thread: &Thread, fd: i32, path: Addr, mask: u32) -> Result<i32> {
    let (queue, has) = (queue_of(thread, fd)?, |flag: u32| mask & flag != 0);
    if mask == 0 || has(IN_MASK_ADD) && has(IN_MASK_CREATE) {
        return Err(Errno::EINVAL);
    }
    let found = at::lookup(AT_FDCWD, path, if has(IN_DONT_FOLLOW) { AT_SYMLINK_NOFOLLOW } else { 0 }, 0)?;
    if has(IN_ONLYDIR) {
        found.inode().directory()?;
    }
    Credentials::effective().require(found.inode(), READ)?;
    let inode = &watched_twin(found.dentry.own_inode()).unwrap_or_else(|| found.dentry.own_inode().clone());
    let mut watches = inode.extras().watches.0.borrow_mut();
    match watches.iter_mut().find(|watch| watch.queue.as_ptr() == Rc::as_ptr(&queue)) {
        Some(_) if has(IN_MASK_CREATE) => Err(Errno::EEXIST),
        Some(watch) => {
            watch.mask = if has(IN_MASK_ADD) { watch.mask | mask } else { mask };
            Ok(watch.id)
        }
        None if sum_for_user(queue.uid, |it| it.watched.borrow().len()) >= tuned(|it| &it.max_inotify_watches) => {
            Err(Errno::ENOSPC)
        }
        None => {
            let id = queue.last_watch.get().checked_add(1).ok_or(Errno::ENOSPC)?;
            queue.last_watch.set(id);
            queue.watched.borrow_mut().insert(id, inode.clone());
            if let Body::Text(text) = &inode.body {
                text.changes.iter().for_each(|changes| changes.watch(inode));
            }
            if inode.is_generated() && inode.is_directory() {
                let mut folders = GENERATED_FOLDERS.borrow_mut();
                folders.retain(|_, folder| folder.strong_count() > 0);
                folders.insert(inode.number, Rc::downgrade(inode));
            }
            let mut watchers = inode.volume.watchers.0.borrow_mut();
            watchers.retain(|other| other.strong_count() > 0 && other.as_ptr() != Rc::as_ptr(&queue));
            watchers.push(Rc::downgrade(&queue));
            watches.push(Watch { queue: Rc::downgrade(&queue), id, mask });
            Ok(id)
        }
    }
}

fn remove_watch(thread: &Thread, fd: i32, id: i32) -> Result<()> {
    queue_of(thread, fd)?.forget(id)
}

/// The inode that holds a generated folder's watches.
fn watched_twin(inode: &Inode) -> Option<Rc<Inode>> {
    inode.is_generated().then(|| GENERATED_FOLDERS.borrow().get(&inode.number)?.upgrade()).flatten()
}

/// Tells the watchers of `watched` about itself or, with a name, about an entry.
fn deliver(watched: &Inode, mask: u32, cookie: u32, name: Option<&Name>, is_unlinked: bool) {
    let twin = watched_twin(watched);
    let Some(extras) = twin.as_deref().unwrap_or(watched).extras_if_any() else { return };
    extras.leases.announce(mask);
    let watches = extras.watches.0.borrow().clone();
    for (queue, watch) in watches.iter().filter_map(|watch| Some((watch.queue.upgrade()?, watch))) {
        let wanted = watch.mask & mask & IN_ALL_EVENTS != 0 && !(is_unlinked && watch.mask & IN_EXCL_UNLINK != 0);
        if wanted {
            queue.push(Event { watch: watch.id, mask, cookie, name: name.cloned() });
        }
        if wanted && watch.mask & IN_ONESHOT != 0 || mask == IN_DELETE_SELF {
            let _ = queue.forget(watch.id);
        }
    }
}

fn with_kind(entry: &Dentry, mask: u32) -> u32 {
    if entry.inode().is_directory() { mask | IN_ISDIR } else { mask }
}

/// Something happened to a file, of which the watchers of the folder that it was reached through hear too.
pub fn event(entry: &Dentry, mask: u32) {
    super::shared::note_event(entry, mask);
    let mask = with_kind(entry, mask);
    if let Some((folder, name)) = entry.place() {
        deliver(folder.own_inode(), mask, 0, Some(&name), entry.is_removed());
    }
    own_event(entry.own_inode(), mask);
}

/// Something happened that only the inode's own watchers hear of.
pub fn own_event(inode: &Inode, mask: u32) {
    deliver(inode, mask, 0, None, false);
}

/// A name came or went.
pub fn entry_event(last: &Last, entry: &Dentry, mask: u32, cookie: u32) {
    deliver(last.folder.dentry.own_inode(), with_kind(entry, mask), cookie, Some(&last.name), false);
}

/// A file lost this one of its names.
pub fn unlinked(entry: &Dentry) {
    if !entry.inode().is_directory() {
        own_event(entry.own_inode(), IN_ATTRIB);
    }
    released(entry);
}

/// A removed entry is done with. As on Linux, a file is deleted only once nobody has it open.
pub fn released(entry: &Dentry) {
    if entry.is_nameless() && entry.inode().regular().is_none_or(|file| file.opens.get() == 0) {
        own_event(entry.own_inode(), IN_DELETE_SELF);
    }
}

pub fn moved(from: &Last, to: &Last, entry: &Dentry, replaced: Option<&Dentry>) {
    let cookie = new_inode_number() as u32;
    entry_event(from, entry, IN_MOVED_FROM, cookie);
    entry_event(to, entry, IN_MOVED_TO, cookie);
    let [left, reached] = [from, to].map(|last| last.folder.dentry.own_inode());
    left.extras_if_any().filter(|_| Rc::ptr_eq(left, reached)).inspect(|extras| extras.leases.notify(DN_RENAME));
    own_event(entry.own_inode(), IN_MOVE_SELF);
    replaced.into_iter().for_each(unlinked);
}

/// A volume has lost its last mount, which ends every watch in it.
pub fn unmounted(volume: &Volume) {
    for queue in volume.watchers.0.take().iter().filter_map(Weak::upgrade) {
        let watched = queue.watched.borrow().clone();
        for (&watch, inode) in watched.iter().filter(|(_, inode)| inode.volume.is(volume)) {
            let is_folder = inode.layers().map_or(inode, |layers| layers.top()).is_directory();
            queue.push(Event { watch, mask: IN_UNMOUNT | if is_folder { IN_ISDIR } else { 0 }, cookie: 0, name: None });
            let _ = queue.forget(watch);
        }
    }
}
