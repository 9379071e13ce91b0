//! A member's `follow`: what is written to its log files also goes to its output.
//!
//! Nothing polls. A write to a followed file is passed on at once, and after a call that changed a name the
//! search goes on from that name alone. None of it is charged, or leaves a trace that a program could see.

mod pattern;

use super::tree::{Inode, Name};
use crate::{fs, machine, prelude::*, sched};
use core::ops::Range;
use pattern::{MAX_STEPS, Search};

/// A longer line is given in pieces.
const MAX_LINE_BYTES: usize = 16 << 10;

/// It is followed for as long as it lives, whatever becomes of its name. So rotation loses no line, and repeats none.
struct Log {
    inode: Weak<Inode>,
    path: Vec<u8>,
    /// The start of a line, and the offset at which it would go on.
    unfinished: Vec<u8>,
    next: u64,
}

#[derive(Default)]
struct Follower {
    /// By their inodes' numbers.
    logs: BTreeMap<u64, Log>,
    search: Search,
    /// How many steps the search took before any change, and how often the mounts had changed by then.
    first_steps: usize,
    mount_changes: u64,
    has_complained: bool,
}

/// Only while the member is on, and follows something.
static FOLLOWER: Global<RefCell<Option<Follower>>> = Global::new(RefCell::new(None));
static MUST_SEARCH: Global<Cell<bool>> = Global::new(Cell::new(false));

/// The files that some paths with `*` name, each once, in the order of their paths. There may be too many to find.
pub fn matching(patterns: &[String]) -> Option<Vec<(Vec<u8>, Rc<Inode>)>> {
    let search = Search::new(&fs::initial_namespace().root(), patterns);
    let by_number = BTreeMap::from_iter(search.found.into_iter().rev().map(|found| (found.1.number, found)));
    (search.steps <= MAX_STEPS).then(|| BTreeMap::from_iter(by_number.into_values()).into_iter().collect())
}

/// What files hold at boot is old.
pub fn power_on() {
    if !machine::boot().follow.is_empty() {
        let mut follower = Follower::default();
        follower.start_again();
        follower.take_found(false);
        FOLLOWER.replace(Some(follower));
    }
}

pub fn power_off() {
    FOLLOWER.take().iter_mut().flat_map(|follower| follower.logs.values_mut()).for_each(Log::finish_line);
}

pub(super) fn note_name_changed(folder: &Inode, name: &Name) {
    if FOLLOWER.borrow_mut().as_mut().is_some_and(|follower| follower.search.note_change(folder, name)) {
        MUST_SEARCH.set(true);
    }
}

pub(super) fn note_written(inode: &Inode, range: Range<u64>) {
    let Some(follower) = &mut *FOLLOWER.borrow_mut() else { return };
    match follower.logs.get_mut(&inode.number).filter(|log| core::ptr::eq(log.inode.as_ptr(), inode)) {
        Some(log) => sched::off_the_clock(|| log.take(inode, range)),
        None if follower.mount_changes != fs::initial_namespace().change_count() => MUST_SEARCH.set(true),
        None => {}
    }
}

/// Comes after each call.
#[inline]
pub fn catch_up() {
    if MUST_SEARCH.take() {
        sched::off_the_clock(|| FOLLOWER.borrow_mut().iter_mut().for_each(Follower::update));
    }
}

impl Follower {
    #[cold]
    fn update(&mut self) {
        let mounts = fs::initial_namespace();
        // A search grows with every change, so it starts again once that costs no more than the changes did.
        let is_worn = self.search.steps > (2 * self.first_steps).max(1000);
        let is_sound = !is_worn && self.mount_changes == mounts.change_count();
        if !is_sound || self.search.update(&mounts.root()).is_none() {
            self.start_again();
        }
        self.take_found(true);
    }

    fn start_again(&mut self) {
        let mounts = fs::initial_namespace();
        self.search = Search::new(&mounts.root(), &machine::boot().follow);
        (self.first_steps, self.mount_changes) = (self.search.steps, mounts.change_count());
        self.logs.extract_if(.., |_, log| log.inode.strong_count() == 0).for_each(|(_, mut log)| log.finish_line());
        if self.first_steps > MAX_STEPS && !core::mem::replace(&mut self.has_complained, true) {
            machine::notice(&format!("its `follow` leads through over {MAX_STEPS} names, so some files are left out"));
        }
    }

    fn take_found(&mut self, are_contents_new: bool) {
        for (path, inode) in core::mem::take(&mut self.search.found) {
            self.logs.entry(inode.number).or_insert_with(|| {
                let mut log = Log { inode: Rc::downgrade(&inode), path, unfinished: Vec::new(), next: 0 };
                let mut offset = 0;
                while let Some(data) =
                    inode.regular().filter(|_| are_contents_new).and_then(|file| file.next_data(offset))
                {
                    offset = data.end;
                    log.take(&inode, data);
                }
                log
            });
        }
    }
}

impl Log {
    fn take(&mut self, inode: &Inode, range: Range<u64>) {
        let Some(file) = inode.regular() else { return };
        if core::mem::replace(&mut self.next, range.end) != range.start {
            self.finish_line();
        }
        for start in range.clone().step_by(MAX_LINE_BYTES) {
            let mut bytes = vec![0; MAX_LINE_BYTES.min((range.end - start) as usize)];
            let len = file.read(start, &mut Writer::kernel(&mut bytes)).unwrap_or(0);
            // Room that was set aside for a log reads as zeroes.
            for &byte in bytes[..len].iter().filter(|&&byte| byte != 0) {
                if byte == b'\n' || self.unfinished.len() == MAX_LINE_BYTES {
                    self.print();
                }
                self.unfinished.extend(Some(byte).filter(|&byte| byte != b'\n'));
            }
        }
    }

    fn print(&mut self) {
        let tag = &self.path[self.path.len().saturating_sub(PAGE)..];
        machine::print_line(&[b"[", tag, b"] ", &self.unfinished].concat());
        self.unfinished.clear();
    }

    fn finish_line(&mut self) {
        if !self.unfinished.is_empty() {
            self.print();
        }
    }
}
