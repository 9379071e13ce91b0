//! The `corrupt` fault. It acts beneath the file system, so no file's times change and no watcher hears of it.

use super::{Inode, Regular, SECTOR_BYTES, durability};
use crate::{machine, mm::Extent, prelude::*, vfs::follow};
use alloc::collections::BTreeSet;
use core::ops::Range;
use lockstep_device::Damage;
use rand_chacha::{
    ChaCha12Rng,
    rand_core::{RngCore, SeedableRng},
};

/// A notice names up to this many of the places.
const MAX_NAMED: usize = 8;

/// A file that may be hit.
struct Victim {
    path: String,
    inode: Rc<Inode>,
    /// Its data, without holes and without the room that is set aside at its end.
    contents: Vec<Range<u64>>,
}

impl Victim {
    fn new((path, inode): (Vec<u8>, Rc<Inode>)) -> Option<Self> {
        let file = inode.regular().filter(|file| file.size() > 0)?;
        let end = last_nonzero_end(file).filter(|end| file.size() - end >= SECTOR_BYTES).unwrap_or(file.size());
        let contents = file.extent.data_in(&(0..end)).into_vec();
        (!contents.is_empty()).then(|| Self { path: String::from_utf8_lossy(&path).into(), inode, contents })
    }

    fn file(&self) -> &Regular {
        self.inode.regular().expect("only regular files are taken")
    }

    fn bits(&self) -> u64 {
        self.contents.iter().map(|run| 8 * (run.end - run.start)).sum()
    }

    /// The place in the file of one of its contents' bits.
    fn locate(&self, nth: u64) -> u64 {
        let (run, nth) = pick(&self.contents, nth, |run| 8 * (run.end - run.start));
        8 * run.start + nth
    }

    fn flip(&self, bit: u64) -> Result<String> {
        let (file, mut byte) = (self.file(), [0]);
        file.settle(&self.inode)?;
        file.read(bit / 8, &mut Writer::kernel(&mut byte))?;
        file.extent.write(bit / 8, 1, &mut Reader::kernel(&[byte[0] ^ 1 << (bit % 8)]))?;
        Ok(format!("bit {} of byte {} of {}", bit % 8, bit / 8, self.path))
    }

    fn cut(&self, bytes: u64) -> Result<String> {
        let (file, size) = (self.file(), self.contents.last().map_or(0, |run| run.end).saturating_sub(bytes));
        let before = file.size();
        file.settle(&self.inode)?;
        file.extent.resize(size)?;
        file.release(size..Extent::BYTES);
        Ok(format!("{} from {before} to {size} bytes", self.path))
    }
}

fn last_nonzero_end(file: &Regular) -> Option<u64> {
    let runs = file.extent.data_in(&(0..file.size()));
    let mut pages = runs.iter().rev().flat_map(|run| (run.start as usize..run.end as usize).step_by(PAGE).rev());
    pages.find_map(|start| {
        let mut page = [0; PAGE];
        file.read(start as u64, &mut Writer::kernel(&mut page)).ok()?;
        Some((start + page.iter().rposition(|byte| *byte != 0)? + 1) as u64)
    })
}

/// With the items laid end to end, the one that has this place, and the place within it.
fn pick<T>(items: &[T], mut place: u64, length: impl Fn(&T) -> u64) -> (&T, u64) {
    let item = items.iter().find(|item| place.checked_sub(length(item)).inspect(|rest| place = *rest).is_none());
    (item.expect("the place is within the items"), place)
}

/// Damages the files at or under a path, and names the places in a notice. The error says why there was nothing to damage.
/// Otherwise it says whether it had to spare data on a shared volume.
pub fn corrupt(path: &str, damage: Damage, seed: [u8; 32]) -> core::result::Result<bool, &'static str> {
    durability::catch_up();
    let mut found = follow::matching(&[path.into(), format!("{path}/**")]).ok_or("too many files have that path")?;
    if found.is_empty() {
        return Err("no file had that path");
    }
    let has_spared =
        found.iter().any(|(_, inode)| inode.volume.is_shared() && inode.regular().is_some_and(|file| file.size() > 0));
    found.retain(|(_, inode)| inode.volume.is_disk());
    if found.is_empty() {
        return Err("the files with that path were in memory or on a shared volume, and not on the disk");
    }
    let mut victims = Vec::from_iter(found.into_iter().filter_map(Victim::new));
    if victims.is_empty() {
        return Err("the files with that path held no data");
    }
    if let Damage::Burst { bits, offset } = damage {
        victims.retain(|victim| offset + u64::from(bits).div_ceil(8) <= victim.file().size());
    }
    let all_bits: u64 = victims.iter().map(Victim::bits).sum();
    // A share of the whole, so that one seed hits about the same place in files that have grown a little.
    let mut random = ChaCha12Rng::from_seed(seed);
    let mut below = |bound: u64| ((u128::from(random.next_u64()) * u128::from(bound)) >> 64) as u64;
    let (verb, places): (_, Result<Vec<String>>) = match damage {
        _ if all_bits == 0 => return Err("no file with that path was that long"),
        Damage::Cut { bytes } => ("cut", pick(&victims, below(all_bits), Victim::bits).0.cut(bytes).map(|it| vec![it])),
        Damage::Burst { bits, offset } => {
            let (victim, _) = pick(&victims, below(all_bits), Victim::bits);
            ("flipped", (0..bits).map(|nth| victim.flip(8 * offset + u64::from(nth))).collect())
        }
        Damage::Scattered { bits } => {
            // Floyd's way to draw without repeats.
            let mut drawn = BTreeSet::new();
            for last in all_bits.saturating_sub(bits.into())..all_bits {
                if !drawn.insert(below(last + 1)) {
                    drawn.insert(last);
                }
            }
            let places = drawn.into_iter().map(|place| pick(&victims, place, Victim::bits));
            ("flipped", places.map(|(victim, nth)| victim.flip(victim.locate(nth))).collect())
        }
    };
    let mut places = places.or(Err("the host had no memory for the change"))?;
    if let more @ 1.. = places.split_off(MAX_NAMED.min(places.len())).len() {
        places.push(format!("and {more} more"));
    }
    machine::notice(&format!("`corrupt` {verb} {}", places.join(", ")));
    Ok(has_spared)
}
