//! What members' kernels have seen and cannot judge.

use super::{World, cause_of, debt};
use lockstep_device::{NEVER, service::Doubt};
use lockstep_record::{Cause, pending::Claim};

impl World {
    pub(in super::super) fn hear_doubt(&mut self, slot: usize, doubt: Doubt, holds: bool, at_ns: u64) {
        let (member, spec) = (self.members[slot].record.index, self.spec(slot));
        if doubt == Doubt::Unbegun && spec.verdict || self.waiver_of_format().is_some() {
            return;
        }
        let [since_ns, until_ns] = self.ledger.doubts.entry((member, doubt)).or_insert([at_ns; 2]);
        // Spells that a verdict may lie between are one.
        if holds && until_ns.saturating_add(self.switch.reach_ns()) < at_ns {
            *since_ns = at_ns;
        }
        *until_ns = if holds { NEVER } else { at_ns };
    }

    pub(super) fn debts_of_doubts(&self) -> impl Iterator<Item = Claim> {
        self.debts_of(|_| true).chain(self.debts_of_signals())
    }

    fn debts_of(&self, counts: impl Fn(Doubt) -> bool) -> impl Iterator<Item = Claim> {
        self.ledger.doubts.iter().filter(move |((_, doubt), _)| counts(*doubt)).filter_map(
            |(&(member, doubt), &[since_ns, until_ns])| {
                let name = self.plan.names.get(usize::from(member))?;
                let done_ns = [since_ns, if until_ns == NEVER { u64::MAX } else { until_ns.checked_sub(1)? }];
                let why = match doubt {
                    Doubt::MappedAssertions => format!(
                        "what {name} stored in a mapped file of assertions was not checked: \
                    write to that file, or keep it under 16 MiB and unmap it before the verdict"
                    ),
                    Doubt::Unbegun => {
                        format!("the verdict came before {name} had started, since a freeze held it: thaw it sooner")
                    }
                };
                let is_by_draw = doubt == Doubt::Unbegun && self.life(member).has_met_draw();
                Some(Claim { done_ns, ..debt(cause_of(is_by_draw, Cause::Unchecked), why) })
            },
        )
    }

    /// The first that still holds, with its time. A start is required only by the verdict.
    pub(in super::super) fn first_doubt(&self) -> Option<(u64, String)> {
        self.debts_of(|doubt| doubt != Doubt::Unbegun)
            .chain(self.debts_of_signals())
            .filter(|debt| debt.done_ns[1] == u64::MAX)
            .map(|debt| (debt.done_ns[0], debt.reason))
            .min()
    }
}
