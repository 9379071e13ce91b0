//! Futexes. Nothing runs between a check of the word and the sleep, so plain reads and writes are atomic enough.

mod owned;
mod table;

pub use owned::leave_space;
pub use table::FutexState;

use crate::{
    machine,
    prelude::*,
    sched,
    time::{Clock, Deadline, Timespec, deadline_after},
};
use linux_raw_sys::general::*;
use table::{ANY, Key};

pub const CALLS: &[&[Call]] = &[calls![__NR_futex => futex, __NR_futex_waitv => wait_for_any], owned::CALLS];

/// The fourth argument is a timeout for some operations, and a second count for others.
fn futex(thread: &Thread, word: Ptr<u32>, op: u32, value: u32, fourth: usize, other: Ptr<u32>, last: u32) -> Result {
    let command = op & !(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME);
    let key_of = |word| Key::new(thread, word, op & FUTEX_PRIVATE_FLAG != 0);
    let is_realtime = op & FUTEX_CLOCK_REALTIME != 0;
    let deadline = || -> Result<Deadline> {
        let Some(timeout) = Ptr::<Timespec>::new(fourth).read_optional()? else { return Ok(Deadline::NEVER) };
        Ok(match command {
            FUTEX_WAIT => Deadline::At(thread.first_deadline_ns(deadline_after(timeout.to_ns()?))),
            _ if is_realtime || command == FUTEX_LOCK_PI => Deadline::on(Clock::Real, timeout.to_ns()?),
            _ => Deadline::on(Clock::Monotonic, timeout.to_ns()?),
        })
    };
    // Linux wakes one waiter even when asked for none.
    let at_least_one = |count: u32| (count as i32).max(1) as usize;
    match command {
        _ if is_realtime && !matches!(command, FUTEX_WAIT_BITSET | FUTEX_LOCK_PI2) => Err(Errno::ENOSYS),
        FUTEX_WAIT_BITSET | FUTEX_WAKE_BITSET if last == 0 => Err(Errno::EINVAL),
        FUTEX_WAIT | FUTEX_WAIT_BITSET => {
            let (deadline, key) = (deadline()?, key_of(word)?);
            sched::note_futex_wait(thread, word.address);
            expect(word, value)?;
            match table::wait(thread, &[key], if command == FUTEX_WAIT { ANY } else { last }, deadline) {
                Err(Errno::ERESTARTSYS) if fourth != 0 => Err(Errno::ERESTARTNOHAND),
                outcome => outcome.and(Ok(0)),
            }
        }
        FUTEX_WAKE => Ok(table::wake(key_of(word)?, ANY, at_least_one(value))),
        FUTEX_WAKE_BITSET => Ok(table::wake(key_of(word)?, last, at_least_one(value))),
        FUTEX_REQUEUE | FUTEX_CMP_REQUEUE if (value as i32).min(fourth as i32) < 0 => Err(Errno::EINVAL),
        FUTEX_REQUEUE | FUTEX_CMP_REQUEUE => {
            let (from, to) = (key_of(word)?, key_of(other)?);
            if command == FUTEX_CMP_REQUEUE {
                expect(word, last)?;
            }
            Ok(table::wake(from, ANY, value as usize) + table::requeue(from, to, fourth as u32 as usize))
        }
        FUTEX_WAKE_OP => {
            let (first, second) = (key_of(word)?, key_of(other)?);
            let second_count = if operate(other, last)? { at_least_one(fourth as u32) } else { 0 };
            Ok(table::wake(first, ANY, at_least_one(value)) + table::wake(second, ANY, second_count))
        }
        FUTEX_LOCK_PI | FUTEX_LOCK_PI2 => owned::lock(thread, word, key_of(word)?, Some(deadline()?)),
        FUTEX_TRYLOCK_PI => owned::lock(thread, word, key_of(word)?, None),
        FUTEX_UNLOCK_PI => owned::unlock(thread, word, key_of(word)?),
        _ => Err(machine::unsupported(&format!("futex operation {command}"), Errno::ENOSYS)),
    }
}

/// Linux's `futex_waitv`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Watched {
    value: u64,
    word: Ptr<u32>,
    flags: u32,
    reserved: u32,
}

fn wait_for_any(thread: &Thread, list: Ptr<Watched>, len: u32, flags: u32, until: Ptr<Timespec>, clock: u32) -> Result {
    if flags != 0 || list.is_null() || !(1..=FUTEX_WAITV_MAX).contains(&len) {
        return Err(Errno::EINVAL);
    }
    let deadline = match (until.read_optional()?, clock) {
        (None, _) => Deadline::NEVER,
        (Some(time), CLOCK_REALTIME) => Deadline::on(Clock::Real, time.to_ns()?),
        (Some(time), CLOCK_MONOTONIC) => Deadline::on(Clock::Monotonic, time.to_ns()?),
        _ => return Err(Errno::EINVAL),
    };
    let list = list.read_vec(len as usize)?;
    let key_of = |watched: &Watched| match (watched.flags & !FUTEX_PRIVATE_FLAG, watched.reserved) {
        (FUTEX_32, 0) => Key::new(thread, watched.word, watched.flags & FUTEX_PRIVATE_FLAG != 0),
        _ => Err(Errno::EINVAL),
    };
    let keys = list.iter().map(key_of).collect::<Result<Vec<_>>>()?;
    list.iter().try_for_each(|watched| expect(watched.word, watched.value as u32))?;
    table::wait(thread, &keys, ANY, deadline)
}

fn expect(word: Ptr<u32>, value: u32) -> Result<()> {
    if word.read()? == value { Ok(()) } else { Err(Errno::EAGAIN) }
}

/// Applies `FUTEX_WAKE_OP`'s packed operation to a word, and returns how its packed comparison came out.
fn operate(word: Ptr<u32>, packed: u32) -> Result<bool> {
    let (new, holds) = evaluate(word.read()? as i32, packed)?;
    word.write(&(new as u32))?;
    holds.ok_or(Errno::ENOSYS)
}

/// The new value, and the comparison's outcome if there is such a comparison.
fn evaluate(old: i32, packed: u32) -> Result<(i32, Option<bool>)> {
    let (operand, bound) = ((packed as i32) << 8 >> 20, (packed as i32) << 20 >> 20);
    let operand = if (packed >> 28) & FUTEX_OP_OPARG_SHIFT != 0 { 1 << (operand & 31) } else { operand };
    let new = match (packed >> 28) & 7 {
        FUTEX_OP_SET => operand,
        FUTEX_OP_ADD => old.wrapping_add(operand),
        FUTEX_OP_OR => old | operand,
        FUTEX_OP_ANDN => old & !operand,
        FUTEX_OP_XOR => old ^ operand,
        _ => return Err(Errno::ENOSYS),
    };
    let comparisons = [old == bound, old != bound, old < bound, old <= bound, old > bound, old >= bound];
    Ok((new, comparisons.get((packed >> 24) as usize & 15).copied()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_operation_has_signed_operands() {
        let pack = |op: u32, operand: i32, test: u32, bound: i32| {
            op << 28 | test << 24 | (operand as u32 & 0xfff) << 12 | bound as u32 & 0xfff
        };
        assert_eq!(evaluate(5, pack(FUTEX_OP_ADD, -7, FUTEX_OP_CMP_GT, -1)), Ok((-2, Some(true))));
        assert_eq!(evaluate(1, pack(FUTEX_OP_OR | FUTEX_OP_OPARG_SHIFT, 4, FUTEX_OP_CMP_EQ, 0)), Ok((17, Some(false))));
        assert_eq!(evaluate(1, pack(FUTEX_OP_SET, 3, 9, 0)), Ok((3, None)));
        assert_eq!(evaluate(1, pack(7, 0, 0, 0)), Err(Errno::ENOSYS));
    }
}
