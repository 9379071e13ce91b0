//! The files that show a process's memory.

use crate::{
    file::{File, OpenFile, Stat, new_inode_number},
    mm::{AddressSpace, Backing, Region, STACK_TOP, page_floor},
    prelude::*,
    process, sched,
    vfs::{generated::Text, location_of, path_of, tree::Body},
};
use linux_raw_sys::general::*;
use lockstep_platform::layout::GUEST_END;

const ENTRY_BYTES: usize = size_of::<u64>();
/// Bits of an entry of `pagemap`.
const IS_PRESENT: u64 = 1 << 63;
const IS_FILE_OR_SHARED: u64 = 1 << 61;

/// What is resident of some regions, in bytes. The host does not tell what relatives share, so each has all of it.
#[derive(Clone, Copy, Default)]
struct Usage {
    anonymous: usize,
    shared: usize,
    of_files: usize,
    locked: usize,
}

impl Usage {
    /// Adds a region of the space in view.
    fn and(self, region: &Region) -> Self {
        let measure = || sched::measured(|| region.measure_resident_bytes() as u64) as usize;
        let mut sum = self;
        let (kind, bytes) = match region.bytes_in_file(region.start) {
            _ if region.protection == PROT_NONE => return self,
            Some(bytes) => (&mut sum.of_files, bytes),
            None if region.shared => (&mut sum.shared, measure()),
            None => (&mut sum.anonymous, measure()),
        };
        *kind += bytes;
        Self { locked: sum.locked + if region.wishes.locked { bytes } else { 0 }, ..sum }
    }

    fn rows(self) -> String {
        let Self { anonymous, shared, of_files, locked } = self;
        let all = anonymous + shared + of_files;
        rows(&[
            ("Rss", all),
            ("Pss", all),
            ("Shared_Clean", of_files),
            ("Shared_Dirty", shared),
            ("Private_Clean", 0),
            ("Private_Dirty", anonymous),
            ("Referenced", all),
            ("Anonymous", anonymous),
            ("AnonHugePages", 0),
            ("Swap", 0),
            ("SwapPss", 0),
            ("Locked", locked),
        ])
    }
}

fn rows(rows: &[(&str, usize)]) -> String {
    rows.iter().map(|(name, bytes)| format!("{:<16}{:>8} kB\n", format!("{name}:"), bytes >> 10)).collect()
}

fn heading(space: &AddressSpace, region: &Region) -> Vec<u8> {
    let heap = space.heap.borrow().clone();
    let letter = |right: u32, letter: char| if region.protection & right != 0 { letter } else { '-' };
    let sharing = if region.shared { 's' } else { 'p' };
    let rights = String::from_iter([letter(PROT_READ, 'r'), letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'), sharing]);
    let (offset, stat, name) = match &region.file {
        Some(file) => (
            region.offset,
            location_of(file).as_last_seen().dentry.own_inode().stat().unwrap_or_default(),
            path_of(file),
        ),
        None if region.end == STACK_TOP => (0, Default::default(), b"[stack]".into()),
        None if region.start < heap.end && heap.start < region.end => (0, Default::default(), b"[heap]".into()),
        None => Default::default(),
    };
    let (Region { start, end, .. }, device) = (region, stat.device & 0xff | stat.device >> 12);
    let head = format!("{start:08x}-{end:08x} {rights} {offset:08x} 00:{device:02x} {}", stat.inode);
    let width = if name.is_empty() { 0 } else { 72 };
    [format!("{head:<width$} ").as_bytes(), &name, b"\n"].concat()
}

pub fn maps(thread: &Thread) -> Vec<u8> {
    let Some(space) = thread.process.space() else { return Vec::new() };
    space.regions().iter().flat_map(|region| heading(&space, region)).collect()
}

/// `smaps`.
pub fn detailed_maps(thread: &Thread) -> Vec<u8> {
    let Some(space) = thread.process.space() else { return Vec::new() };
    let describe = |region: &Region| {
        let Region { protection, wishes, .. } = region;
        let flags = [
            ("rd ", protection & PROT_READ != 0),
            ("wr ", protection & PROT_WRITE != 0),
            ("ex ", protection & PROT_EXEC != 0),
            ("sh ", region.shared),
            ("gd ", wishes.grows_down),
            ("lo ", wishes.locked),
            ("dc ", wishes.omit_on_fork),
            ("nr ", wishes.unreserved),
            ("wf ", wishes.wipe_on_fork),
        ];
        let flags: String = flags.into_iter().filter_map(|(name, is_set)| is_set.then_some(name)).collect();
        let sizes = rows(&[("Size", region.bytes()), ("KernelPageSize", PAGE), ("MMUPageSize", PAGE)]);
        let details = format!("{sizes}{}VmFlags: {flags}\n", Usage::default().and(region).rows());
        [heading(&space, region), details.into()].concat()
    };
    space.visit(|| space.regions().iter().flat_map(describe).collect())
}

/// `smaps_rollup`.
pub fn summed_maps(thread: &Thread) -> Vec<u8> {
    let Some(space) = thread.process.space() else { return Vec::new() };
    let regions = space.regions();
    let (Some(first), Some(last)) = (regions.first(), regions.last()) else { return Vec::new() };
    let head = format!("{:08x}-{:08x} ---p 00000000 00:00 0", first.start, last.end);
    format!("{head:<72} [rollup]\n{}", space.visit(|| regions.iter().fold(Usage::default(), Usage::and)).rows()).into()
}

/// A file whose offsets stand for addresses.
#[derive(Clone, Copy)]
pub enum Addressed {
    /// `mem`.
    Contents,
    /// `pagemap`. Its frame numbers are zero, as Linux shows them without privilege.
    Pages,
}

impl Addressed {
    pub fn entry(self, thread: Weak<Thread>) -> (u32, Body) {
        let open = move || -> Result<Rc<dyn File>> {
            let target = thread.upgrade().ok_or(Errno::ESRCH)?;
            let require =
                if let Self::Contents = self { Thread::require_may_attach } else { Thread::require_may_inspect };
            require(&process::current(), &target).or(Err(Errno::EACCES))?;
            let program = target.process.program().as_ref().map(Rc::downgrade).unwrap_or_default();
            let (process, inode) = (Rc::downgrade(&target.process), new_inode_number());
            Ok(Rc::new(Opened { kind: self, process, program, inode, position: Cell::new(0) }))
        };
        (S_IFREG | if let Self::Contents = self { 0o600 } else { 0o400 }, Body::Text(Text::opened_by(open)))
    }
}

struct Opened {
    kind: Addressed,
    process: Weak<process::Process>,
    /// What the process ran when its opener was checked. The file shows nothing of a later program.
    program: Weak<process::Program>,
    inode: u64,
    position: Cell<u64>,
}

impl Opened {
    /// Repeats a step, which gives how far it got from a position, until it fails or gets nowhere.
    fn transfer(&self, offset: Option<u64>, mut step: impl FnMut(&AddressSpace, usize) -> Result) -> Result {
        let runs_it = |process: &Rc<process::Process>| {
            process.program().is_some_and(|it| Rc::as_ptr(&it) == self.program.as_ptr())
        };
        let Some(process) = self.process.upgrade().filter(runs_it) else { return Ok(0) };
        let Some(space) = process.space() else { return Ok(0) };
        let (start, mut done) = (offset.unwrap_or(self.position.get()) as usize, 0);
        loop {
            match step(&space, start.saturating_add(done)) {
                Ok(len @ 1..) => done += len,
                Err(error) if done == 0 => return Err(error),
                _ => break,
            }
        }
        if offset.is_none() {
            self.position.set((start + done) as u64);
        }
        Ok(done)
    }
}

/// The entries of `pagemap` for some pages from `address`.
fn page_entries(space: &AddressSpace, address: usize, most: usize) -> Result<Vec<u64>> {
    let Some(region) = space.region_at(address) else { return Ok(vec![0; most.min((address < GUEST_END).into())]) };
    let entry = IS_PRESENT | if matches!(region.backing, Backing::Zero) { 0 } else { IS_FILE_OR_SHARED };
    Ok(space.visit(|| region.residency(address, most))?.into_iter().map(|page| u64::from(page) * entry).collect())
}

fn reach<T>(space: &AddressSpace, address: usize, right: u32, work: impl FnOnce(Addr) -> Result<T>) -> Result<T> {
    space.visit(|| space.overriding(address, right, || work(Addr::new(address)))).or(Err(Errno::EIO))
}

fn to_page_end(address: usize) -> usize {
    PAGE - (address - page_floor(address))
}

impl File for Opened {
    fn read(&self, _: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        self.transfer(offset, |space, at| match self.kind {
            _ if to.remaining() == 0 => Ok(0),
            Addressed::Contents => {
                let bytes = reach(space, at, PROT_READ, |it| it.read_vec(to.remaining().min(to_page_end(at))))?;
                to.write(&bytes)
            }
            Addressed::Pages if !(at | to.remaining()).is_multiple_of(ENTRY_BYTES) => Err(Errno::EINVAL),
            Addressed::Pages => {
                let most = PAGE.min(to.remaining() / ENTRY_BYTES);
                to.write(page_entries(space, (at / ENTRY_BYTES).saturating_mul(PAGE), most)?.as_bytes())
            }
        })
    }

    fn write(&self, _: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        self.transfer(offset, |space, at| match self.kind {
            Addressed::Pages => Err(Errno::EINVAL),
            Addressed::Contents if from.remaining() == 0 => Ok(0),
            Addressed::Contents => {
                let bytes = from.read_vec(to_page_end(at))?;
                reach(space, at, PROT_WRITE, |it| it.write_slice(&bytes)).map(|()| bytes.len())
            }
        })
    }

    fn seek(&self, offset: i64, whence: u32) -> Result<u64> {
        match whence {
            SEEK_SET => self.position.set(offset.cast_unsigned()),
            SEEK_CUR => self.position.update(|position| position.wrapping_add_signed(offset)),
            _ => return Err(Errno::EINVAL),
        }
        Ok(self.position.get())
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat::anonymous(self.inode, S_IFREG | 0o600))
    }

    fn name(&self) -> Vec<u8> {
        b"memory".into()
    }
}
