//! Counts the edges of instrumented programs, in memory that all of a member's processes share with its kernel.
//!
//! An edge is logged as its count reaches each of a few levels, and is no longer counted after the last. So counting makes no
//! call, and a hot edge costs only a look at its guard.

use crate::{
    COUNTS_OFFSET, LOG_OFFSET, MAP_BYTES, MAP_KEY, MAX_EDGES, MAX_HITS_LOGGED, MODULE_KEY,
    exports::{TUXCALL, call},
};
use core::{
    arch::naked_asm,
    sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
};

const CLOSE: u64 = 3;
const MMAP: u64 = 9;
const LEVELS: [u8; 8] = [1, 2, 3, 4, 8, 16, 32, 128];
/// The most hits that a caller may count by itself. A lease has that number twice, as granted and as left.
const MAX_LEASE: u64 = (1 << 20) - 1;

/// The address of this process's mapping, once it has one.
static MAP: AtomicU64 = AtomicU64::new(0);

/// # Safety
/// A `T` must fit the mapping at this offset, and be an atomic.
unsafe fn shared<T>(offset: u64) -> Option<&'static T> {
    // SAFETY: the mapping is never undone, and any bytes make an atomic.
    Some(MAP.load(Relaxed)).filter(|map| *map != 0).map(|map| unsafe { &*((map + offset) as *const T) })
}

/// Gives the number of a module's first edge. It is named by its file of symbols, or else by the file that has its guards.
fn register(edges: u64, symbols: u64, guards: u64) -> Option<u64> {
    let succeeded = |result: i64| u64::try_from(result).ok();
    // SAFETY: these calls write to nothing of the program's, and the kernel chooses where the mapping goes.
    unsafe {
        if MAP.load(Relaxed) == 0 {
            let (file, read_write, shared) = (succeeded(call(TUXCALL, [MAP_KEY]))?, 3, 1);
            let map = call(MMAP, [0, MAP_BYTES, read_write, shared, file]);
            call(CLOSE, [file]);
            MAP.store(succeeded(map)?, Relaxed);
        }
        succeeded(call(TUXCALL, [MODULE_KEY, edges, symbols, guards]))
    }
}

/// Counts some hits, and says how many more would reach the next level, if there is one.
fn count(edge: u64, hits: u64, place: u32) -> Option<u8> {
    // SAFETY: each offset is checked against the size of its part of the mapping.
    unsafe {
        let count = shared::<AtomicU8>(COUNTS_OFFSET + Some(edge).filter(|edge| *edge < MAX_EDGES)?)?;
        let before = count.load(Relaxed);
        let after = before.saturating_add(hits.min(u8::MAX.into()) as u8);
        count.store(after, Relaxed);
        let [old, level] = [before, after].map(|count| LEVELS.iter().filter(|level| **level <= count).count());
        if level > old
            && let nth @ ..MAX_HITS_LOGGED = shared::<AtomicU64>(0)?.fetch_add(1, Relaxed)
        {
            shared::<AtomicU64>(LOG_OFFSET + 8 * nth)?
                .store(u64::from(place) << 32 | (level as u64) << 24 | edge, Relaxed);
        }
        LEVELS.get(level).map(|next| next - after)
    }
}

#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_trace_pc_guard_init(start: u64, stop: u64) {
    for (guard, edge) in
        (start..stop).step_by(4).zip(register((stop - start) / 4, 0, start).into_iter().flat_map(|it| it..))
    {
        // SAFETY: the compiler has set these aside for the library.
        unsafe { (guard as *mut u32).write(edge as u32) }
    }
}

#[unsafe(no_mangle)]
#[unsafe(naked)]
extern "C" fn __sanitizer_cov_trace_pc_guard(guard: Option<&AtomicU32>) {
    naked_asm!("test rdi, rdi", "jz 3f", "cmp dword ptr [rdi], 0", "jne 2f", "3: ret", "2: mov rsi, [rsp]", "jmp {}", sym count_guard)
}

/// The C++ header looks this one up.
#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_trace_pc_guard_internal(guard: Option<&AtomicU32>, caller: u64) {
    if let Some(guard) = guard.filter(|guard| guard.load(Relaxed) != 0) {
        count_guard(guard, caller);
    }
}

#[inline(never)]
extern "C" fn count_guard(guard: &AtomicU32, caller: u64) {
    if count(guard.load(Relaxed).into(), 1, caller.wrapping_sub(guard.as_ptr() as u64) as u32).is_none() {
        guard.store(0, Relaxed);
    }
}

/// Some instrumentors count their edges from 1.
#[unsafe(no_mangle)]
extern "C" fn init_coverage_module(edges: u64, symbols: u64) -> u64 {
    register(edges.saturating_add(1), symbols, 0).unwrap_or(MAX_EDGES)
}

/// Says whether to go on reporting the edge.
#[unsafe(no_mangle)]
extern "C" fn notify_coverage(edge: u64) -> bool {
    count(edge, 1, 0).is_some()
}

/// Gives a lease on the hits before the next level.
#[unsafe(no_mangle)]
extern "C" fn notify_coverage_v2(edge: u64, unreported: u64) -> u64 {
    count(edge, unreported.saturating_add(1), 0).map_or(MAX_LEASE, |left| u64::from(left) - 1) * (MAX_LEASE + 2)
}

/// No lease is ever taken back.
#[unsafe(no_mangle)]
extern "C" fn coverage_lease_generation_addr() -> &'static u64 {
    &0
}

#[unsafe(no_mangle)]
extern "C" fn instrumentation_max_abi_version() -> u64 {
    2
}

#[unsafe(no_mangle)]
extern "C" fn instrumentation_request_abi_version(wanted: u64) -> u64 {
    wanted.min(2)
}
