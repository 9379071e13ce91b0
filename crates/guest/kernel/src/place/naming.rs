//! Bringing a thread from wherever a tick stopped it to a place that has a name. Its code is not patched for this.

use super::{
    Memory, Onward, Place, Program,
    comparator::{Comparator, Probe},
    cost::guard,
    guarding::{begin_name, guard_what_is_still},
    operands::spans,
    program::general,
    site::{JUMP_BYTES, Site, code_at, decode, length},
};
use crate::{
    mm::{AddressSpace, Backing, PageCopy, page_floor},
    prelude::*,
    sched::dice::{self, Draw},
};
use alloc::collections::BTreeSet;
use core::result::Result;
use lockstep_platform::{Trap, meter::host_now_ns};
use rangemap::RangeSet;

/// A loop whose rounds are longer than this can afford a trap in each, so only shorter ones need probes.
const WATCH_NS: u64 = 100_000;
const MOST_WATCHES: usize = 16;
const GLANCE_STEPS: u8 = 8;
const UNGUARDED_STEPS: u8 = 64;
const PAGE_FINDING_STEPS: u8 = 32;
/// A loop that has met this many guards has changed enough to tell its rounds apart.
const ENOUGH_FAULTS: u64 = 48;
const MOST_WORDS: usize = 12;
const MOST_LANES: usize = 4;
const MOST_SUMS: usize = 6;
/// How many steps to take in the hope of a site of the first rank, of the second, and of any.
const STEPS_BY_RANK: [usize; 3] = [24, 48, 160];
const MOST_ONWARD_STEPS: u64 = 160;

/// How long to follow a thread before its place, to see what its loop changes.
#[derive(Clone, Copy)]
enum Watch {
    Steps(u8),
    Timed,
}

/// Runs a thread a little further, and names the place that it has come to, if it has come to any. Its burst has used `used_ns`.
pub fn name(program: Program, used_ns: u64) -> Result<Option<Place>, Trap> {
    name_after(program, Watch::Timed, begin_name(used_ns))
}

/// As [`name`], for a thread that should go no further than it must. If its burst has used little, a replay can afford a trap
/// in each round of any loop that a few steps do not show.
pub fn name_soon(program: Program, used_ns: u64) -> Result<Option<Place>, Trap> {
    let watch = if watched_ns(used_ns) > 0 { Watch::Timed } else { Watch::Steps(GLANCE_STEPS) };
    name_after(program, watch, begin_name(used_ns))
}

/// As [`name_soon`], for a space whose next place will probably be counted. Guards would cost more than this digest, in vain.
pub fn name_once(program: Program) -> Result<Option<Place>, Trap> {
    name_after(program, Watch::Steps(UNGUARDED_STEPS), false)
}

/// About how much further than a few steps [`name_soon`] runs a thread.
pub fn watched_ns(used_ns: u64) -> u64 {
    if used_ns > 2 * WATCH_NS { WATCH_NS } else { 0 }
}

fn name_after(program: Program, watch: Watch, guards_all: bool) -> Result<Option<Place>, Trap> {
    let space = AddressSpace::current();
    // Guards would hide what the burst has written so far.
    let mut written = if guards_all { space.written() } else { RangeSet::new() };
    let (old_registers, old_lanes) = (general(&program.registers()), program.lanes());
    let (ran, mut copies) =
        space.copying_on_write(|| Ok((watch.run(program, &space, guards_all)?, step_to_site(program, &space)?)));
    let (operands, site) = ran?;
    copies.extend(operands);
    let give_up = |written: RangeSet<usize>| {
        // The burst goes on, so its next name must cover these pages too.
        written.iter().for_each(|run| _ = space.unguard(run));
        Ok(None)
    };
    let Some((site, steps)) = site else { return give_up(written) };
    program.stand_at(site.address, program.registers().rflags);
    written.extend(space.written());

    let (registers, mut probes) = (program.snapshot(), changed_words(&copies, &site));
    let lanes = (0..).zip(program.lanes()).zip(old_lanes).filter(|((_, new), old)| new != old);
    probes.extend(lanes.take(MOST_LANES).map(|((nth, value), _)| Probe::Lane { nth, value }));
    let mut order: Vec<usize> = (0..16).collect();
    order.sort_by_key(|&nth| rank(old_registers[nth], registers.general[nth]));
    probes.extend(order.into_iter().map(|nth| Probe::Register(nth as u8)));
    // A replay's patch would be part of those.
    let views = space.writable_views(page_floor(site.address));
    let unpatched = copies.iter().filter(|(address, _)| !views.contains(&page_floor(*address)));
    probes.extend(unpatched.filter_map(sum_of_changes).take(MOST_SUMS));
    let (memory, digests) = Memory::of(written.iter().cloned());
    let Some(onward) = go_onward(program, steps)? else { return give_up(written) };
    if !guards_all {
        guard_what_is_still(&space, &memory.pages(), &digests);
    }
    space.choices.history.end_name();
    Ok(Some(Place { site, registers, probes, memory, onward }))
}

/// Takes a thread past a site that took `steps` to reach, so that signals find it at any instruction. Go preempts only at some.
fn go_onward(program: Program, steps: usize) -> Result<Option<Onward>, Trap> {
    let (most, mut steps) = (dice::below(Draw::Stand, (2 * steps as u64 + 2).min(MOST_ONWARD_STEPS)) as u8, 0);
    while steps < most && program.step()? {
        steps += 1;
    }
    Ok(program.step_and_stand(0)?.then(|| Onward { steps, flags: program.registers().rflags }))
}

impl Watch {
    /// Returns some memory as it was before, beside the pages whose guards it meets.
    fn run(self, program: Program, space: &AddressSpace, guards_all: bool) -> Result<Vec<PageCopy>, Trap> {
        if guards_all {
            guard(space);
        }
        let copies = match self {
            Self::Steps(count) if guards_all => return program.step_and_stand(count).map(|_| Vec::new()),
            Self::Steps(count) => return step_copying_operands(program, count),
            Self::Timed if guards_all => Vec::new(),
            Self::Timed => copy_pages_in_use(program, space)?,
        };
        run_a_while(program, space).map(|()| copies)
    }
}

/// Runs for long enough to see what a tight loop changes. Faults, and waiting for the host's core, do not count.
fn run_a_while(program: Program, space: &AddressSpace) -> Result<(), Trap> {
    let enough_faults = space.guard_faults() + ENOUGH_FAULTS;
    for _ in 0..MOST_WATCHES {
        let (faults, began_ns) = (space.guard_faults(), host_now_ns());
        program.run_for(WATCH_NS)?;
        let took_ns = host_now_ns().saturating_sub(began_ns);
        let was_undisturbed = space.guard_faults() == faults && (WATCH_NS..2 * WATCH_NS).contains(&took_ns);
        if was_undisturbed || space.guard_faults() >= enough_faults {
            break;
        }
    }
    Ok(())
}

/// The pages that its registers point at, and that some steps touch, of those that it may have written.
fn copy_pages_in_use(program: Program, space: &AddressSpace) -> Result<Vec<PageCopy>, Trap> {
    let touched = step_copying_operands(program, PAGE_FINDING_STEPS)?.into_iter().map(|(address, _)| address);
    let registers = program.registers();
    let pointed = general(&registers).into_iter().chain([registers.rsp.wrapping_add(PAGE as u64)]);
    let pages = BTreeSet::from_iter(touched.chain(pointed.map(|it| it as usize)).map(page_floor));
    let copy = |page| Some((page, Ptr::new(page).read_vec(PAGE / size_of::<u32>()).ok()?));
    Ok(pages.into_iter().filter(|page| space.has_written(*page)).filter_map(copy).collect())
}

fn step_copying_operands(program: Program, steps: u8) -> Result<Vec<PageCopy>, Trap> {
    let mut operands = Vec::new();
    let fs_base = program.thread.context.borrow_mut().fs_base();
    for _ in 0..steps {
        let touched = decode(&code_at(program.rip())).and_then(|it| spans(&it, &program.registers(), fs_base));
        let copy = |address| Some((address, Ptr::new(address).read_vec(1).ok()?));
        operands.extend(touched.iter().flatten().filter_map(|span| copy(span.address)));
        if !program.step()? {
            break;
        }
    }
    Ok(operands)
}

/// How poorly a value is likely to tell one round from the next. Best is one that looks like a count.
fn rank(old: u64, new: u64) -> (bool, bool, bool) {
    (old == new, new < 64 || new.abs_diff(old) > 1 << 20, new.abs_diff(old).is_multiple_of(8))
}

/// The best of the words that have changed. Each page has its turn, since the one that counts rounds may be on any.
fn changed_words(copies: &[PageCopy], site: &Site) -> Vec<Probe> {
    let mut best = Vec::new();
    for &(page, ref old) in copies {
        let new = Ptr::<u32>::new(page).read_vec(old.len()).unwrap_or_default();
        let words = (page..).step_by(4).zip(old.iter().copied().zip(new));
        let is_fit = |address: usize| !site.contains(address) && !site.contains(address + 3);
        let changed = words.filter(|&(address, (old, new))| old != new && is_fit(address));
        let mut changed: Vec<_> = changed.map(|(at, (old, new))| (rank(old.into(), new.into()), at, new)).collect();
        if changed.len() > MOST_WORDS {
            changed.select_nth_unstable(MOST_WORDS);
            changed.truncate(MOST_WORDS);
        }
        changed.sort_unstable();
        best.extend(changed.into_iter().enumerate().map(|(turn, word)| (turn / 2, word)));
    }
    best.sort_unstable();
    best.into_iter().take(MOST_WORDS).map(|(_, (_, address, value))| Probe::Word { address, value }).collect()
}

/// Covers all that has changed in a page, if that is more than a word. The copy is from another point of the loop's round. So
/// most of those words, such as return addresses, are the same at every visit to the site, and the one that counts is hard to pick.
fn sum_of_changes(&(page, ref old): &PageCopy) -> Option<Probe> {
    let new = Ptr::<u64>::new(page).read_vec(old.len() / 2).ok()?;
    let mut changed = (0..new.len()).filter(|&nth| new[nth].as_bytes() != old[2 * nth..][..2].as_bytes());
    let (first, last) = (changed.next()?, changed.next_back()?);
    Some(Probe::sum_of(page + first * size_of::<u64>(), &new[first..=last]))
}

/// Returns the steps that it took, too.
fn step_to_site(program: Program, space: &AddressSpace) -> Result<Option<(Site, usize)>, Trap> {
    let (mut targets, mut next) = (Vec::new(), program.rip());
    for steps in 0..STEPS_BY_RANK[2] {
        let (at, code) = (program.rip(), code_at(program.rip()));
        if at != next {
            targets.push(at);
        }
        let worst_rank = STEPS_BY_RANK.partition_point(|most| *most <= steps);
        let is_good = |(site, ends): &(Site, Vec<usize>)| {
            program.is_in_own_code()
                && !space.is_wire(site.address)
                && !space.is_absent(site.address)
                && rank_of_site(space, site, ends, &targets).is_some_and(|rank| rank <= worst_rank)
                && site.address.abs_diff(program.registers().rsp as usize) > 2 * PAGE
                && Comparator::new(space, site, &[Probe::Register(0)], &[0; 16]).is_some()
        };
        if let Some((site, _)) = Site::new(at, &code).filter(is_good) {
            return Ok(Some((site, steps)));
        }
        next = at + decode(&code).as_ref().map_or(0, length);
        if !program.step()? {
            break;
        }
    }
    Ok(None)
}

/// Best is one long instruction. Next are several that nothing jumps between, since each such jump costs a trap.
fn rank_of_site(space: &AddressSpace, site: &Site, ends: &[usize], targets: &[usize]) -> Option<usize> {
    // A replay could not patch these without the file, or the program, noticing.
    let region = space.region_at(site.address).filter(|it| !it.shared || (it.may_write && !it.is_writable()))?;
    let is_generated = region.shared || matches!(region.backing, Backing::Zero);
    let is_entered = |end: &usize| targets.contains(&(site.address + end)) || may_be_jumped_to(site.address + end);
    let jumps_far =
        |start: &usize| matches!(site.code[*start..], [0xe9, ..] | [0x0f, 0x80..=0x8f, ..] | [0xff, 0x25, ..]);
    match ends {
        // A collector reads the addresses in generated code.
        _ if is_generated && site.code.len() >= 10 => None,
        // And a runtime reads the far jumps of its stubs, to learn their kinds and targets.
        _ if is_generated && [0].iter().chain(ends).any(jumps_far) => Some(2),
        [.., last] if *last < JUMP_BYTES => Some(2),
        [_] => Some(0),
        [inner @ .., _] => Some(if inner.iter().any(is_entered) { 2 } else { 1 }),
        [] => None,
    }
}

/// Whether any bytes of its page could be a direct jump to `target`.
fn may_be_jumped_to(target: usize) -> bool {
    let (page, offset) = (target - target % PAGE, (target % PAGE).cast_signed());
    let code = Addr::new(page).read_vec(PAGE).unwrap_or_default();
    (0..).zip(code.windows(JUMP_BYTES)).any(|(at, bytes): (isize, _)| match *bytes {
        [0x70..=0x7f | 0xeb, distance, ..] => at + 2 + isize::from(distance.cast_signed()) == offset,
        [0x80..=0x8f | 0xe9, a, b, c, d] => at + 5 + i32::from_le_bytes([a, b, c, d]) as isize == offset,
        _ => false,
    })
}
