//! Keeping `rdtsc`, which shows real time, away from programs.
//!
//! At first the host traps it. That also denies it to the kernel, whose every clock reading is then a
//! host call. So once a space has made enough calls to pay for it, the kernel searches its code, and
//! lifts the trap if it can put each `rdtsc` out of reach:
//!
//! - one in a file that has trapped, or that closely follows one that has, is surely code, and becomes `ud2`;
//! - any other may be data, or generated code that its owner will copy. It is left as it is, and its page loses
//!   the right to run.
//!
//! When such a page is run, its sites become `ud2` too if their file's unwind index puts them in functions.
//! Failing that, or when more code is mapped, the trap is put back.

use super::{AddressSpace, Backing, Region, page_floor, patch::overwrite_code};
use crate::prelude::*;
use alloc::collections::BTreeSet;
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, SI_KERNEL, SIGILL, SIGSEGV};
use lockstep_platform::{Fault, map, trap_rdtsc};
use memchr::memmem;
use yaxpeax_x86::long_mode::{InstDecoder, Opcode};

const RDTSC: &[u8] = &[0x0f, 0x31];
const RDTSCP: &[u8] = &[0x0f, 0x01, 0xf9];
const UD2: &[u8] = &[0x0f, 0x0b];
/// Searching this much code costs about what one call saves.
const CODE_BYTES_PER_CALL: usize = 512;
const LEAST_CALLS: usize = 2048;
const CHUNK_BYTES: usize = 16 << 10;
const MAX_INSTRUCTION_BYTES: usize = 15;
/// Decoding that starts at a wrong byte falls into step within a few instructions.
/// The shorter run-ups are for code that has an instruction which the decoder does not know.
const RUN_UP_BYTES: [usize; 3] = [80, 56, 32];
const NEIGHBOUR_BYTES: usize = 32;
const MAX_SITES: usize = 256;

/// One address space's protection.
#[derive(Clone, Default)]
pub(super) struct Guard {
    calls: usize,
    /// Each search doubles the calls that the next must wait for.
    searches: u32,
    lifted: bool,
    /// Each `rdtsc` that is known to be one, and its length. That holds only until its mapping changes.
    sites: BTreeMap<usize, usize>,
    /// Those that became `ud2`. They outlast a new mapping, into which a program may copy its old code.
    rewritten: BTreeMap<usize, usize>,
    hidden_pages: BTreeSet<usize>,
}

/// If a fault at `rip` stands for `rdtsc` or `rdtscp`, the length of that instruction.
pub fn trapped_length(fault: &Fault, rip: usize) -> Option<usize> {
    let space = AddressSpace::current();
    let mut guard = space.rdtsc.borrow_mut();
    if fault.signal == SIGILL && starts_with(rip, UD2) {
        return guard.rewritten.get(&rip).copied();
    }
    let trapped = (fault.signal, fault.code) == (SIGSEGV, SI_KERNEL as i32);
    let len = [RDTSC, RDTSCP].into_iter().find(|code| trapped && starts_with(rip, code))?.len();
    if guard.sites.len() < MAX_SITES {
        guard.sites.insert(rip, len);
    }
    Some(len)
}

/// If a fault was on a page that the search hid, makes it run again.
pub fn recover(fault: &Fault) -> bool {
    let space = AddressSpace::current();
    let page = page_floor(fault.address as usize);
    let hidden = fault.signal == SIGSEGV && space.rdtsc.borrow().hidden_pages.contains(&page);
    if hidden && space.region_at(page).and_then(|region| space.rdtsc.borrow_mut().reveal(page, &region)).is_none() {
        restore_trap(&space);
    }
    hidden
}

/// Called when a space gains code, or changes any that it has.
pub(super) fn restore_trap(space: &AddressSpace) {
    let mut guard = space.rdtsc.borrow_mut();
    if core::mem::take(&mut guard.lifted) {
        trap_rdtsc(true).expect("the host trapped rdtsc before");
    }
    for page in core::mem::take(&mut guard.hidden_pages) {
        if let Some(region) = space.region_at(page) {
            let _ = map::protect(page, PAGE, region.protection);
        }
    }
}

/// Counts calls by the running thread, and lifts the trap when that has come to pay.
pub fn note_calls(count: usize) {
    let space = AddressSpace::current();
    let mut guard = space.rdtsc.borrow_mut();
    guard.calls += count;
    if guard.lifted || guard.calls % LEAST_CALLS >= count {
        return;
    }
    let is_stub = |region: &Region| space.holds_only_stubs(region);
    let code: Vec<_> =
        space.regions().into_iter().filter(|it| it.protection & PROT_EXEC != 0 && !is_stub(it)).collect();
    if guard.calls >> guard.searches < code.iter().map(Region::bytes).sum::<usize>() / CODE_BYTES_PER_CALL {
        return;
    }
    (guard.calls, guard.searches) = (0, guard.searches + 1);
    // Code that can change unseen cannot be vouched for.
    let fixed = code.iter().all(|region| region.protection == PROT_READ | PROT_EXEC && !region.shared);
    guard.lifted = fixed && code.iter().all(|region| guard.secure(region).is_ok()) && trap_rdtsc(false).is_ok();
}

impl Guard {
    /// Other bytes may come to stand in this range.
    pub(super) fn note_change(&mut self, range: &Range<usize>) {
        self.sites.extract_if(range.clone(), |_, _| true).for_each(drop);
    }

    /// The pages of a range have left it, for the address `to` or for good.
    pub(super) fn note_departure(&mut self, range: &Range<usize>, to: Option<usize>) {
        self.note_change(range);
        let gone: Vec<_> = self.rewritten.extract_if(range.clone(), |_, _| true).collect();
        self.rewritten.extend(gone.into_iter().filter_map(|(site, len)| Some((to? + (site - range.start), len))));
    }

    fn secure(&mut self, region: &Region) -> Result<()> {
        let is_generated = matches!(region.backing, Backing::Zero);
        for (site, len) in find_candidates(region.start..region.end)? {
            let near = self.sites.range(site.saturating_sub(NEIGHBOUR_BYTES).max(region.start)..=site).next();
            if !is_generated
                && near.is_some_and(|(&known, &known_len)| {
                    known == site || leads_to_rdtsc(known + known_len, site) == Some(true)
                })
            {
                self.rewrite(site, len, region)?;
            } else if self.sites.contains_key(&site) || may_be_instruction(site, region) {
                self.hidden_pages.insert(page_floor(site));
            }
        }
        self.hidden_pages.range(region.start..region.end).try_for_each(|&page| Ok(map::protect(page, PAGE, PROT_READ)?))
    }

    fn rewrite(&mut self, site: usize, len: usize, region: &Region) -> Result<()> {
        overwrite_code(site, UD2, region.protection)?;
        self.sites.insert(site, len);
        self.rewritten.insert(site, len);
        Ok(())
    }

    /// Lets a hidden page run, unless it has a site that may be either code or data.
    fn reveal(&mut self, page: usize, region: &Region) -> Option<()> {
        if matches!(region.backing, Backing::Zero) {
            return None;
        }
        let candidates = find_candidates(page..region.end.min(page + PAGE + RDTSCP.len())).ok()?;
        for (site, len) in candidates.into_iter().filter(|(site, _)| page_floor(*site) == page) {
            if may_be_instruction(site, region) && leads_to_rdtsc(function_start(site, region)?, site)? {
                self.rewrite(site, len, region).ok()?;
            }
        }
        map::protect(page, PAGE, region.protection).ok()?;
        self.hidden_pages.remove(&page).then_some(())
    }
}

/// Where the function over `site` starts, if the file that `region` maps says so.
fn function_start(site: usize, region: &Region) -> Option<usize> {
    // Linkers put the headers as far before the code in memory as in the file.
    let headers = region.start.checked_sub(region.offset as usize)?;
    let elf = lockstep_elf::parse(|offset, len| Addr::new(headers + offset as usize).read_vec(len).ok())?;
    let index = (headers as u64 + elf.unwind_index?).checked_sub(elf.span.start)?;
    let function = lockstep_elf::function_at(|at| Ptr::new(at as usize).read().ok(), index, site as u64)?;
    Some(function.start as usize).filter(|start| *start >= region.start)
}

fn starts_with(address: usize, code: &[u8]) -> bool {
    let mut found = [0; 3];
    Addr::new(address).read_slice(&mut found[..code.len()]).is_ok() && found.starts_with(code)
}

/// Every place where the bytes of either instruction stand, with their length.
fn find_candidates(code: Range<usize>) -> Result<Vec<(usize, usize)>> {
    let (mut found, mut buffer) = (Vec::new(), vec![0; CHUNK_BYTES + RDTSCP.len()]);
    for start in code.clone().step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..(code.end - start).min(CHUNK_BYTES + RDTSCP.len())];
        Addr::new(start).read_slice(chunk)?;
        for bytes in [RDTSC, RDTSCP] {
            let offsets = memmem::find_iter(chunk, bytes).filter(|&offset| offset < CHUNK_BYTES);
            found.extend(offsets.map(|offset| (start + offset, bytes.len())));
        }
    }
    found.sort_unstable();
    Ok(found)
}

/// False only if some run-up decodes, and each that does finds the bytes inside another instruction.
fn may_be_instruction(site: usize, region: &Region) -> bool {
    // A run-up through the data before a function may not have fallen into step yet.
    let near_start = function_start(site, region).filter(|start| site - start <= RUN_UP_BYTES[0]);
    if let Some(verdict) = near_start.and_then(|start| leads_to_rdtsc(start, site)) {
        return verdict;
    }
    let verdict = |run_up: &usize| {
        let first = site.saturating_sub(*run_up).max(region.start);
        let starts = first..=site.min(first + MAX_INSTRUCTION_BYTES);
        starts.filter_map(|start| leads_to_rdtsc(start, site)).reduce(|one, other| one || other)
    };
    RUN_UP_BYTES.iter().find_map(verdict).unwrap_or(true)
}

/// Decodes from `start`, and says whether the instruction over `site` reads the counter.
fn leads_to_rdtsc(start: usize, site: usize) -> Option<bool> {
    let code = Addr::new(start).read_vec(site.checked_sub(start)? + MAX_INSTRUCTION_BYTES).ok()?;
    let (decoder, mut rest) = (InstDecoder::default(), &code[..]);
    loop {
        let instruction = decoder.decode_slice(rest).ok()?;
        rest = rest.get(yaxpeax_arch::LengthedInstruction::len(&instruction).to_const() as usize..)?;
        if rest.len() < MAX_INSTRUCTION_BYTES {
            return Some(matches!(instruction.opcode(), Opcode::RDTSC | Opcode::RDTSCP));
        }
    }
}
