//! Passes on the log of edges that `libvoidstar.so` keeps. The kernel only reads it, so when it does cannot change a run.

use super::outbox;
use crate::{file::OpenFile, fs, mm::AddressSpace, prelude::*, sched::clock, vfs};
use lockstep_device::{FromGuest, layout::MAX_CHUNK_BYTES};
use lockstep_voidstar::{LOG_OFFSET, MAP_BYTES, MAX_EDGES, MAX_HITS_LOGGED};

/// A fork comes a nanosecond after its feedback signal, and must come before the call that is being served.
const LEAD_NS: u64 = 2;
const MAX_UNWRITTEN: usize = 16;

/// It outlasts a power loss, so only what is new to the member is logged.
static MAP: Global<RefCell<Option<Rc<OpenFile>>>> = Global::new(RefCell::new(None));
/// The first edge of each, by its name and size. A guard of zero is off, so no edge has that number.
static MODULES: Global<RefCell<BTreeMap<(String, u64), u64>>> = Global::new(RefCell::new(BTreeMap::new()));
static SENT: Global<Cell<u64>> = Global::new(Cell::new(0));
/// The places of the latest entries that had been counted and not yet written. Their threads may have been killed since.
static UNWRITTEN: Global<RefCell<Vec<u64>>> = Global::new(RefCell::new(Vec::new()));
static DRAWN_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

pub fn open_map(thread: &Thread) -> Result {
    let map = MAP.take().map_or_else(|| fs::open_memory_file(b"coverage", 0o666, 0, MAP_BYTES), Ok)?;
    MAP.replace(Some(map.clone()));
    thread.files().install(map, true).map(|fd| fd as usize)
}

pub fn add_module(edges: u64, symbols: Addr, guards: usize) -> Result {
    let name = match guards {
        0 => symbols.read_string(4096).unwrap_or_default(),
        _ => vfs::path_of(&AddressSpace::current().region_at(guards).and_then(|it| it.file).ok_or(Errno::EFAULT)?),
    };
    let (mut modules, key) = (MODULES.borrow_mut(), (String::from_utf8_lossy(&name).into_owned(), edges));
    if !modules.contains_key(&key) {
        let first = 1 + modules.keys().map(|(_, edges)| edges).sum::<u64>();
        if edges > MAX_EDGES - first {
            return Err(outbox::unsupported(&format!("coverage of over {MAX_EDGES} edges"), Errno::ENOSPC));
        }
        outbox::send(&FromGuest::Module { name: outbox::clipped(&key.0), edges: edges as u32, is_native: guards != 0 });
        modules.insert(key.clone(), first);
    }
    Ok(modules[&key] as usize)
}

/// A program is about to get a random number. A search must be able to fork between what led here and that.
pub(super) fn note_draw() {
    send_log();
    DRAWN_NS.set(stamp_ns());
}

fn stamp_ns() -> u64 {
    clock::now().saturating_sub(LEAD_NS)
}

#[inline]
pub(super) fn send_log() {
    if let Some(map) = &*MAP.borrow() {
        send_from(map);
    }
}

fn send_from(map: &Rc<OpenFile>) {
    let inode = vfs::location_of(map).as_last_seen().inode().clone();
    let read = |offset, to: &mut [u8]| inode.regular().map(|file| file.read(offset, &mut Writer::kernel(to)));
    let mut logged = 0u64;
    read(0, logged.as_mut_bytes());
    let sent = SENT.replace(logged.clamp(SENT.get(), MAX_HITS_LOGGED));
    let awaited = UNWRITTEN.take();
    let mut log = vec![0u64; awaited.len() + (SENT.get() - sent) as usize];
    awaited.iter().zip(&mut log).for_each(|(nth, entry)| _ = read(LOG_OFFSET + 8 * nth, entry.as_mut_bytes()));
    read(LOG_OFFSET + 8 * sent, log[awaited.len()..].as_mut_bytes());
    let places = awaited.into_iter().chain(sent..).zip(&log);
    let mut unwritten = Vec::from_iter(places.filter(|(_, entry)| **entry == 0).map(|(nth, _)| nth));
    UNWRITTEN.replace(unwritten.split_off(unwritten.len().saturating_sub(MAX_UNWRITTEN)));
    log.retain(|entry| *entry != 0);
    // A program runs first and pays afterwards, so the clock may still stand at the draw that led to these.
    let (at_ns, drawn_ns) = (stamp_ns().max(DRAWN_NS.get() + LEAD_NS), DRAWN_NS.get());
    log.as_bytes().chunks(MAX_CHUNK_BYTES).for_each(|bytes| outbox::send(&FromGuest::Hits { at_ns, drawn_ns, bytes }));
}
