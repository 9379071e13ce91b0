//! Files whose lines count as assertions.
//!
//! No rule can know every folder that a program takes for `ANTITHESIS_OUTPUT_DIR`. So a file to which one of the SDKs' names has
//! led, in any folder, is heard for as long as it lives, by whatever name it is written. A device or a standard output has other
//! uses too, so only what is opened by such a name is heard there.

use super::{
    Last, Path, Walk,
    tree::{Body, Inode},
};
use crate::{
    file::OpenFile,
    fs::lockstep::{takes_assertions, wants_voidstar},
    machine,
    prelude::*,
    process,
};
use core::ops::Range;
use linux_raw_sys::general::RESOLVE_NO_MAGICLINKS;
use lockstep_device::{
    layout::MAX_CHUNK_BYTES,
    sdk::FALLBACK_FILES,
    service::{Doubt, News},
};

const MAX_LINKS: usize = 64;
/// The stores to a larger file are never read, so the doubt about them stays.
const MAX_MAPPED_BYTES: u64 = 16 << 20;

/// The paths of the latest symbolic links with such a name that were made or followed. Their targets may come later.
static LINKS: Global<RefCell<VecDeque<Vec<u8>>>> = Global::new(RefCell::new(VecDeque::new()));
/// The files that have been mapped, each with what it held then. No call tells of a store.
static MAPPED: Global<RefCell<Vec<Mapped>>> = Global::new(RefCell::new(Vec::new()));
/// How many files have stores that may be unread.
static DOUBTS: Global<Cell<usize>> = Global::new(Cell::new(0));

struct Mapped {
    inode: Rc<Inode>,
    /// Once a mapping has been found that can be stored to.
    before: Option<Vec<u8>>,
}

/// Or is mounted at such a name.
fn is_named(path: &Path) -> bool {
    let beneath = |path: &Path| path.is_mount_root().then(|| path.mount.point())?;
    core::iter::successors(Some(path.clone()), beneath)
        .any(|it| it.dentry.has_name(|name| FALLBACK_FILES.contains(&name)) || takes_assertions(&it))
        && wants_voidstar(&machine::boot())
}

/// A look from outside changes nothing.
fn has_sdks_name(path: &Path) -> bool {
    process::try_current().is_some() && is_named(path)
}

fn mark(inode: &Inode) -> Option<&Cell<bool>> {
    match &inode.body {
        Body::Fifo(fifo) => Some(&fifo.is_heard),
        _ => inode.regular().map(|file| &file.is_heard),
    }
}

fn is_heard(inode: &Inode) -> bool {
    mark(inode).is_some_and(Cell::get)
}

/// Says whether it was not heard before.
fn begin_to_hear(inode: &Inode) -> bool {
    let is_new = mark(inode).is_some_and(|mark| !mark.replace(true));
    if is_new {
        openings(inode).for_each(|open| open.is_heard.set(inode.regular().is_none()));
    }
    is_new
}

fn openings(inode: &Inode) -> impl Iterator<Item = Rc<OpenFile>> {
    let all = process::all().into_iter().flat_map(|process| process.open_files());
    all.filter(|open| open.anchor.get().is_some_and(|anchor| anchor.inode.is(inode)))
}

/// Says whether it has such a name.
pub(super) fn note_link(walk: &Walk, link: &Path) -> bool {
    let may_lead_to_file =
        || matches!(&link.inode().body, Body::Symlink(target) if !target.ends_with(b"/lockstep/assertions"));
    let is_sdks = has_sdks_name(link);
    if is_sdks && may_lead_to_file() {
        let (mut links, path) = (LINKS.borrow_mut(), link.spell(walk.root()));
        links.retain(|known| *known != path);
        links.push_front(path);
        links.truncate(MAX_LINKS);
    }
    is_sdks
}

fn targets_of_links() -> impl Iterator<Item = Path> {
    let links = LINKS.borrow().clone();
    links.into_iter().rev().filter(|_| process::try_current().is_some()).filter_map(|link| {
        let mut walk = Walk::current().without_stand_ins();
        let root = walk.root().clone();
        // `/dev/stdout` is another file for each process.
        walk.limit(RESOLVE_NO_MAGICLINKS, &root);
        walk.resolve(&root, &link, true).ok()
    })
}

/// Sees each file that is opened for writing, or has got a further name. What it holds is old.
pub(super) fn note_used(file: &Path) {
    note_name(file);
    targets_of_links().for_each(|path| _ = begin_to_hear(path.inode()));
}

/// Sees what a walk has opened. A plain file that is heard, and the file of assertions, tell of their writes themselves.
pub(super) fn note_opened(walk: &Walk, file: &Path, open: &OpenFile) {
    let inode = file.inode();
    let is_reopened =
        || walk.has_met_portal && !LINKS.borrow().is_empty() && openings(inode).any(|it| it.is_heard.get());
    let is_wanted = if is_heard(inode) {
        inode.regular().is_none()
    } else {
        walk.has_met_sdks_link || has_sdks_name(file) || is_reopened()
    };
    open.is_heard.update(|before| before || is_wanted && !takes_assertions(file));
}

/// Sees each new mount of a part of a volume. As with a link, what a program has led the name to counts whole.
pub fn note_mounted(file: &Path) -> Result<()> {
    if is_named(file) && begin_to_hear(file.inode()) { note_written(file.inode(), 0..u64::MAX) } else { Ok(()) }
}

/// Comes before each write too, since another member may have renamed the file on a shared volume.
pub(super) fn note_name(file: &Path) {
    if has_sdks_name(file) {
        begin_to_hear(file.inode());
    }
}

/// Sees each name that a link or a move has made. What it newly leads to counts whole.
pub(super) fn note_named(walk: &Walk, Last { folder, name, .. }: &Last) -> Result<()> {
    let named = FALLBACK_FILES.contains(&&**name).then(|| folder.child(name).ok()?).flatten();
    let named = named.filter(has_sdks_name);
    named.iter().for_each(|link| _ = note_link(walk, link));
    let mut new = named.into_iter().chain(targets_of_links()).filter(|path| begin_to_hear(path.inode()));
    new.try_for_each(|path| note_written(path.inode(), 0..u64::MAX))
}

pub(super) fn note_written(inode: &Inode, part: Range<u64>) -> Result<()> {
    let Some(file) = inode.regular().filter(|_| is_heard(inode) && process::try_current().is_some()) else {
        return Ok(());
    };
    let end = part.end.min(file.size());
    for offset in (part.start..end).step_by(MAX_CHUNK_BYTES) {
        let bytes = read(inode, offset..end.min(offset + MAX_CHUNK_BYTES as u64))?;
        machine::report_assertions(&mut Reader::kernel(&bytes))?;
    }
    Ok(())
}

/// Reports the first bytes of a write, which an opening that is heard has taken.
#[cold]
pub fn note_sent(mut from: Reader, count: usize) {
    let end = from.done() + count;
    while process::try_current().is_some()
        && let Ok(bytes) = from.read_vec((end - from.done()).min(MAX_CHUNK_BYTES))
        && !bytes.is_empty()
    {
        _ = machine::report_assertions(&mut Reader::kernel(&bytes));
    }
}

fn read(inode: &Inode, part: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (part.end - part.start) as usize];
    let len = inode.regular().ok_or(Errno::EINVAL)?.read(part.start, &mut Writer::kernel(&mut bytes))?;
    bytes.truncate(len);
    Ok(bytes)
}

fn read_mapped(inode: &Inode) -> Option<Vec<u8>> {
    read(inode, 0..Some(inode.regular()?.size()).filter(|size| *size <= MAX_MAPPED_BYTES)?).ok()
}

pub(super) fn note_mapped(inode: &Rc<Inode>) {
    if is_heard(inode) && !MAPPED.borrow().iter().any(|known| known.inode.is(inode)) {
        MAPPED.borrow_mut().push(Mapped { inode: inode.clone(), before: None });
    }
}

/// Comes after each call, and each thread's end.
#[inline]
pub fn catch_up() {
    if !MAPPED.borrow().is_empty() {
        hear_stores();
    }
}

/// The lines of a file that have changed count once nothing can store to it any more.
#[cold]
fn hear_stores() {
    let is_done = |it: &mut Mapped| !it.inode.regular().is_some_and(|file| file.may_be_stored_to());
    let done = Vec::from_iter(MAPPED.borrow_mut().extract_if(.., is_done));
    for new in MAPPED.borrow_mut().iter_mut().filter(|it| it.before.is_none()) {
        new.before = Some(read_mapped(&new.inode).unwrap_or_default());
        count_doubts(1);
    }
    for Mapped { inode, before } in done {
        let Some(before) = before.filter(|_| machine::is_on() && process::try_current().is_some()) else { continue };
        let Some(after) = read_mapped(&inode) else { continue };
        let (mut offset, mut changed) = (0, Vec::new());
        for line in after.split_inclusive(|byte| *byte == b'\n') {
            if before.get(offset..offset + line.len()) != Some(line) {
                // Room that was set aside reads as zeroes.
                changed.extend(line.iter().filter(|byte| **byte != 0));
            }
            offset += line.len();
        }
        if machine::report_assertions(&mut Reader::kernel(&changed)).is_ok() && machine::is_on() {
            count_doubts(-1);
        }
    }
}

fn count_doubts(change: isize) {
    DOUBTS.update(|count| count.wrapping_add_signed(change));
    machine::tell(News::Doubt(Doubt::MappedAssertions, DOUBTS.get() > 0));
}
