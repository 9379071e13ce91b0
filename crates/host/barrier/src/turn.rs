//! Checks a guest's account of its turn against what it was granted.

use crate::{Position, Warp};
use lockstep_device::{Grant, WarpRecord, Yield};

/// A guest claimed what its grant did not allow. Its cluster cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a guest broke the terms of its turn: {0}")]
pub struct Lie(pub &'static str);

/// Reads the turn's loaned warps into `records`, once each, and checks them and the final reading.
pub(crate) fn check(
    grant: &Grant,
    end: &Yield,
    read_slot: impl Fn(usize) -> Option<WarpRecord>,
    records: &mut Vec<WarpRecord>,
) -> Result<(), Lie> {
    records.clear();
    let mut at = Position { now_ns: grant.start_ns, seq: grant.next_seq - 1, offset_ns: grant.offset_ns };
    for slot in 0..end.warps as usize {
        let record = read_slot(slot).ok_or(Lie("more warps than the page holds"))?;
        if record.to_ns >= grant.loan_until_ns {
            return Err(Lie("a warp past its loan"));
        }
        at = at.after(warp_of(record)).ok_or(Lie("a warp out of order"))?;
        records.push(record);
    }
    if end.offset_ns != at.offset_ns {
        return Err(Lie("an offset that is not the sum of its warps"));
    }
    if end.now_ns < at.now_ns {
        return Err(Lie("a clock that went back"));
    }
    if end.now_ns > grant.limit_ns.max(grant.start_ns) {
        return Err(Lie("a reading past its limit"));
    }
    Ok(())
}

pub(crate) fn warp_of(WarpRecord { seq, from_ns, to_ns, .. }: WarpRecord) -> Warp {
    Warp { seq, from_ns, to_ns }
}
