//! Reads a log, whether its writer is running, has ended or has crashed.

use super::{
    LOANS_FILE, TAIL_FILE,
    format::{self, Entry},
    warp_in,
};
use lockstep_barrier::{Position, Warp};
use lockstep_device::{Mapped, WarpPage};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

/// What a log says about warps after its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The cluster ended, and there were none.
    Closed,
    /// The agent is running or has crashed. No guest on this host has run after a later warp.
    Open,
    /// The host has restarted, or the log is damaged. There may have been more, so the cluster has failed.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Log {
    /// The position before the first warp that is kept. A very long log loses its oldest warps.
    pub start: Position,
    pub warps: Vec<Warp>,
    /// The position just after the last warp.
    pub end: Position,
    pub ending: Ending,
}

impl Log {
    fn push(&mut self, warp: Warp) -> Option<()> {
        self.end = self.end.after(warp)?;
        self.warps.push(warp);
        Some(())
    }

    /// Adds a segment's warps. Returns `None` if it does not end on a block's boundary.
    fn extend(&mut self, mut blocks: &[u8]) -> Option<()> {
        while !blocks.is_empty() {
            match Entry::take(&mut blocks)? {
                Entry::Warps(packed) => packed.into_iter().try_for_each(|p| self.push(format::unpack(self.end, p)?))?,
                Entry::Closed => self.ending = Ending::Closed,
                Entry::Start { .. } => return None,
            }
        }
        Some(())
    }
}

pub fn read(folder: &Path) -> io::Result<Log> {
    read_in_boot(folder, &format::boot_id()?)
}

pub(super) fn read_in_boot(folder: &Path, this_boot: &str) -> io::Result<Log> {
    // A warp moves from the guests' page to the tail to a segment. Reading in that order misses none.
    let pages = read_page(&folder.join(LOANS_FILE)).and_then(|loans| {
        // A writer can overtake one pass, which then has a gap. The next has all up to the newest that this one saw.
        let newest_seq = read_page(&folder.join(TAIL_FILE))?.into_keys().next_back().unwrap_or(0);
        Ok((loans, read_page(&folder.join(TAIL_FILE))?, newest_seq))
    });
    let mut log = read_segments(folder, this_boot)?;
    match pages {
        Ok((loans, tail, newest_seq)) if log.ending == Ending::Open => {
            // The tail was written by the agent, so it comes before what a guest claims.
            for page in [&tail, &loans] {
                while page.get(&(log.end.seq + 1)).and_then(|&warp| log.push(warp)).is_some() {}
            }
            if newest_seq > log.end.seq {
                log.ending = Ending::Lost;
            }
        }
        Err(_) if log.ending == Ending::Open => log.ending = Ending::Lost,
        _ => {}
    }
    Ok(log)
}

fn read_page(path: &Path) -> io::Result<BTreeMap<u64, Warp>> {
    let page = Mapped::<WarpPage>::new(File::options().read(true).write(true).open(path)?)?;
    let warps = (0..WarpPage::SLOTS).filter_map(|slot| warp_in(&page, slot, page.read(slot)?.seq));
    Ok(warps.filter(|warp| warp.seq > 0).map(|warp| (warp.seq, warp)).collect())
}

fn read_segments(folder: &Path, this_boot: &str) -> io::Result<Log> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        numbers.extend(format::segment_number(&entry?.path()));
    }
    numbers.sort_unstable();
    let mut log: Option<Log> = None;
    for number in numbers {
        let bytes = match fs::read(folder.join(format::segment_name(number))) {
            // The writer has just dropped its oldest segment.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                log = None;
                continue;
            }
            result => result?,
        };
        let mut blocks = bytes.strip_prefix(format::MAGIC).unwrap_or_default();
        let start = match Entry::take(&mut blocks) {
            Some(Entry::Start { boot_id, position }) => Some((position, boot_id == this_boot)),
            _ => None,
        };
        let Some((start, same_boot)) = start.filter(|(start, _)| log.as_ref().is_none_or(|log| log.end == *start))
        else {
            log = log.map(|log| Log { ending: Ending::Lost, ..log });
            break;
        };
        let ending = if same_boot { Ending::Open } else { Ending::Lost };
        // A torn last block does no harm, since its warps are still in the tail.
        let _ = log.get_or_insert(Log { start, warps: Vec::new(), end: start, ending }).extend(blocks);
    }
    log.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "no warp log of a version that this program reads"))
}
