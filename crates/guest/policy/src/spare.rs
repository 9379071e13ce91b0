//! The CPUs' time that no thread has held. Only that can pay for work which is kept off the clock, or a member that is overloaded
//! would do more than a second of work in each second.

use crate::{ClusterNs, debt::Debt};

/// Time that was spare long ago pays for no more than this.
const MOST_SAVED_NS: i64 = 1_000_000;
/// This share of all time counts as spare, so that a heartbeat beside a thread that always computes is excused its cold caches.
const TIME_PER_SPARE: u64 = 20;

/// A member's reading, and how long threads have held its CPUs by then.
#[derive(Clone, Copy)]
pub struct Usage {
    pub now: ClusterNs,
    pub held: ClusterNs,
    pub cpus: u64,
}

pub struct Spare {
    /// Below zero if two debts were paid by the same time.
    left_ns: i64,
    /// What that counts up to.
    counted: Usage,
    /// All the member's idle time, and how far into it debts have been paid.
    idle: ClusterNs,
    idle_spent: ClusterNs,
}

impl Spare {
    pub const NEW: Self = Self {
        left_ns: 0,
        counted: Usage { now: ClusterNs::ZERO, held: ClusterNs::ZERO, cpus: 1 },
        idle: ClusterNs::ZERO,
        idle_spent: ClusterNs::ZERO,
    };

    #[inline]
    pub fn note_idle(&mut self, spell: ClusterNs) {
        self.idle += spell;
    }

    /// That of a new process, which earlier idle time does not pay for.
    pub fn new_debt(&self) -> Debt {
        Debt::since(self.idle)
    }

    /// Pays a debt with the idle time since its process last ran. No two processes are paid for by the same.
    #[inline]
    pub fn pay_by_idling(&mut self, debt: &mut Debt) {
        let from = core::mem::replace(&mut debt.idle_seen, self.idle).max(self.idle_spent);
        let paid = debt.write_off(self.idle - from);
        if paid > ClusterNs::ZERO {
            self.idle_spent = from + paid;
            self.left_ns = self.left_ns.saturating_sub_unsigned(paid.0);
        }
    }

    /// Takes up to this much of a debt off the clock, as far as the CPUs have had time to spare.
    #[inline]
    pub fn excuse(&mut self, debt: &mut Debt, most: ClusterNs, usage: impl FnOnce() -> Usage) {
        if debt.owed().min(most) > ClusterNs::ZERO {
            self.count(usage());
            let paid = debt.write_off(most.min(ClusterNs(self.left_ns.max(0).cast_unsigned())));
            self.left_ns = self.left_ns.saturating_sub_unsigned(paid.0);
        }
    }

    fn count(&mut self, usage: Usage) {
        let before = core::mem::replace(&mut self.counted, usage);
        let passed = usage.now - before.now;
        let more = passed * usage.cpus - (usage.held - before.held) + ClusterNs(passed.0 / TIME_PER_SPARE);
        self.left_ns = self.left_ns.saturating_add_unsigned(more.0).min(MOST_SAVED_NS);
    }
}
