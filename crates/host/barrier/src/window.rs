//! Checks the warps that members made in a window against what they were lent, and adopts them.

use crate::{
    Position, Warp,
    protocol::{Protocol, Shares},
};
use lockstep_device::{Tally, Terms, WarpRecord};

/// A guest claimed what its window did not allow. Its cluster cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a guest broke the terms of its turn: {0}")]
pub struct Lie(pub &'static str);

/// Takes the protocol through a window that its members ended at `now_ns`. Their warps are left in `records`.
pub(crate) fn end(
    protocol: &mut Protocol,
    terms: &Terms,
    now_ns: u64,
    tally: &Tally,
    read_slot: impl Fn(usize) -> Option<WarpRecord>,
    records: &mut Vec<WarpRecord>,
) -> Result<(), Lie> {
    check(terms, now_ns, tally.warps, read_slot, records)?;
    let mut shares = Shares { busy_ns: tally.busy_ns, transit_ns: tally.transit_ns };
    let mut live_to = |protocol: &mut Protocol, to_ns: u64| {
        protocol.ran(to_ns, shares.take(to_ns - protocol.at.now_ns));
    };
    for &record in &*records {
        live_to(protocol, record.from_ns);
        assert!(protocol.apply(warp_of(record)), "the barrier moved during a window");
    }
    live_to(protocol, now_ns);
    Ok(())
}

/// Reads `count` warps into `records`, once each.
fn check(
    terms: &Terms,
    now_ns: u64,
    count: u64,
    read_slot: impl Fn(usize) -> Option<WarpRecord>,
    records: &mut Vec<WarpRecord>,
) -> Result<(), Lie> {
    records.clear();
    let mut at = Position { now_ns: terms.now_ns, seq: terms.next_seq - 1, offset_ns: 0 };
    for slot in 0..count as usize {
        let record = read_slot(slot).ok_or(Lie("more warps than the page holds"))?;
        if record.to_ns >= terms.loan_until_ns {
            return Err(Lie("a warp past its loan"));
        }
        at = at.after(warp_of(record)).ok_or(Lie("a warp out of order"))?;
        records.push(record);
    }
    if now_ns < at.now_ns {
        return Err(Lie("a clock that went back"));
    }
    if now_ns > terms.limit_ns.max(terms.now_ns) {
        return Err(Lie("a reading past its limit"));
    }
    Ok(())
}

pub(crate) fn warp_of(WarpRecord { seq, from_ns, to_ns, .. }: WarpRecord) -> Warp {
    Warp { seq, from_ns, to_ns }
}
