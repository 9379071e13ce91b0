//! Core files, for a debugger outside the cluster. Making one changes nothing that a program can see.

use super::{Process, find};
use crate::{
    machine,
    mm::{AddressSpace, Backing, Region},
    prelude::*,
    signal::Info,
    user::Sink,
    vfs::location_of,
};
use linux_raw_sys::{
    auxvec::AT_SYSINFO_EHDR,
    general::{PROT_EXEC, PROT_READ, PROT_WRITE},
};
use lockstep_device::layout::MAX_CHUNK_BYTES;
use lockstep_elf::core_file::{self, Core, MAX_SEGMENTS, MappedFile, Segment};
use lockstep_platform::{layout::GUEST_END, map};

/// A program that crashes in a loop leaves only its first cores.
const MAX_CRASH_CORES: u32 = 8;
/// Memory is stored or left out in blocks of this size.
const BLOCK_BYTES: usize = 64 << 10;
/// Sanitizers map terabytes, and looking through them would take minutes.
const MAX_REGION_BYTES: usize = 256 << 30;
const USER_CODE_SEGMENT: u64 = 0x33;
const USER_STACK_SEGMENT: u64 = 0x2b;

static CRASH_CORES: Global<Cell<u32>> = Global::new(Cell::new(0));

/// For the running thread, which this signal is about to kill.
pub(super) fn dump_crash(thread: &Thread, info: &Info) {
    if machine::boot().dumps_cores && CRASH_CORES.replace(CRASH_CORES.get().saturating_add(1)) < MAX_CRASH_CORES {
        dump(&thread.process, Some((thread.tid(), info)));
    }
}

/// Sends nothing if there is no such process.
pub fn dump_core(pid: u32) {
    if let Some(process) = find(pid) {
        dump(&process, None);
    }
}

fn dump(process: &Process, crash: Option<(u32, &Info)>) {
    let (Some(space), Some(program)) = (process.space(), process.program()) else { return };
    let mut threads = process.threads();
    threads.sort_by_key(|thread| crash.is_some_and(|(tid, _)| tid != thread.tid()));
    let Some(root) = threads.first().map(|thread| thread.fs().root()) else { return };
    let mapped = |region: &Region| {
        Some(MappedFile {
            range: region.start..region.end,
            offset: region.offset,
            path: location_of(region.file.as_ref()?).spell(&root),
        })
    };
    space.visit(|| {
        let arguments = Addr::new(program.args.start).read_vec(program.args.len().min(80)).unwrap_or_default();
        let core = Core {
            pid: process.pid,
            name: process.leader().map(|leader| leader.name()).unwrap_or_default(),
            arguments: arguments.iter().map(|&byte| if byte == 0 { b' ' } else { byte }).collect(),
            signal: crash.map(|(_, info)| zerocopy::transmute!(*info)),
            // The vDSO is the kernel's own code, which the file does not hold.
            auxv: program.auxv.iter().copied().filter(|[key, _]| *key != AT_SYSINFO_EHDR.into()).collect(),
            threads: threads.iter().filter_map(|thread| describe(thread)).collect(),
            files: space.regions().iter().filter_map(mapped).collect(),
            segments: segments(&space),
        };
        let mut offset = 0;
        let mut send = |bytes: &[u8]| {
            machine::send_core(process.pid, offset, bytes);
            offset += bytes.len() as u64;
        };
        core.head().chunks(MAX_CHUNK_BYTES).for_each(&mut send);
        for Segment { range, stored_bytes, .. } in &core.segments {
            for page in (range.start..range.start + stored_bytes).step_by(PAGE) {
                send(&contents(&space, page));
            }
        }
    });
}

/// A page of no file that was never touched is not read, since that would make it resident.
fn contents(space: &AddressSpace, page: usize) -> [u8; PAGE] {
    let mut residency = [0];
    let is_untouched = space.region_at(page).is_some_and(|region| !matches!(region.backing, Backing::File(_)))
        && map::residency(page, Sink::Kernel(&mut residency)).is_ok()
        && residency[0] & 1 == 0;
    if is_untouched { [0; PAGE] } else { Ptr::new(page).read().unwrap_or([0; PAGE]) }
}

fn describe(thread: &Thread) -> Option<core_file::Thread> {
    let mut context = thread.context.try_borrow_mut().ok()?;
    let mut it = *context.registers();
    // A thread in the vDSO is about to return from it.
    if it.rip >= GUEST_END as u64 {
        (it.rip, it.rsp) = Ptr::new(it.rsp as usize).read().map_or((it.rip, it.rsp), |caller| (caller, it.rsp + 8));
    }
    let mut registers = [0; 27];
    let integers =
        [it.r15, it.r14, it.r13, it.r12, it.rbp, it.rbx, it.r11, it.r10, it.r9, it.r8, it.rax, it.rcx, it.rdx];
    let rest = [
        it.rsi,
        it.rdi,
        u64::MAX,
        it.rip,
        USER_CODE_SEGMENT,
        it.rflags,
        it.rsp,
        USER_STACK_SEGMENT,
        context.fs_base(),
        context.gs_base(),
    ];
    registers.iter_mut().zip(integers.into_iter().chain(rest)).for_each(|(register, value)| *register = value);
    Some(core_file::Thread { tid: thread.tid(), registers, floating_point: *context.extended_state().first_chunk()? })
}

/// What a debugger cannot read from the mapped files themselves is stored, unless it was never touched.
fn segments(space: &AddressSpace) -> Vec<Segment> {
    let (regions, mut segments) = (space.regions(), Vec::new());
    for (nth, region) in regions.iter().enumerate() {
        let has = |right| region.protection & right != 0;
        let flags = u32::from(has(PROT_EXEC)) | u32::from(has(PROT_WRITE)) << 1 | u32::from(has(PROT_READ)) << 2;
        let (range, len) = (region.start..region.end, region.end - region.start);
        // The linker writes to the data just before a library's own, and then protects it.
        let precedes_data =
            regions.get(nth + 1).is_some_and(|next| next.file.is_some() && next.protection & PROT_WRITE != 0);
        let stored_bytes = match &region.file {
            _ if !has(PROT_READ) || len > MAX_REGION_BYTES => 0,
            Some(_) if !region.shared && (has(PROT_WRITE) || (precedes_data && !has(PROT_EXEC))) => len,
            // The first page has the build's id.
            Some(_) if !has(PROT_WRITE) => usize::from(region.offset == 0) * PAGE,
            _ => {
                add_touched(&mut segments, Segment { range, stored_bytes: 0, flags });
                continue;
            }
        };
        segments.push(Segment { range, stored_bytes, flags });
    }
    segments.truncate(MAX_SEGMENTS);
    segments
}

/// Adds a segment for each run of blocks that are in use, with the unused ones that follow it.
fn add_touched(segments: &mut Vec<Segment>, mut last: Segment) {
    let (end, mut pages) = (last.range.end, [0; BLOCK_BYTES / PAGE]);
    for start in last.range.clone().step_by(BLOCK_BYTES) {
        let pages = &mut pages[..(end - start).min(BLOCK_BYTES) / PAGE];
        if map::residency(start, Sink::Kernel(pages)).is_err() || pages.iter().all(|page| page & 1 == 0) {
            continue;
        }
        if last.range.start + last.stored_bytes < start {
            segments.push(Segment { range: last.range.start..start, ..last });
            (last.range.start, last.stored_bytes) = (start, 0);
        }
        last.stored_bytes += pages.len() * PAGE;
    }
    segments.push(last);
}
