//! Which short bursts to split, so that another thread can run in the middle of them.
//!
//! Splitting all would take many times the real time. So a member spends a share of its CPU time on it, in *spells*: only the
//! first place of a spell has to cover all that its process has written for a long while.
//!
//! A brief program earns next to no share. So with several CPUs there is also a *credit*, for threads that are due together.
//!
//! Others see a thread only where it pays, so a lock looks always held or never. Two more kinds of split go against that, and
//! [`Exposure`] has the evidence for each. So it has for the last kind, which keeps a task from beating its time-out.

use crate::{
    ClusterNs, HostNs, Throttle,
    budget::Budget,
    exposure::{Exposure, SHORTEST_TASK},
};

/// Each boot draws its share from these, in thousandths. On one CPU only a wake-up can split a burst, so Linux has fewer races.
const SHARES: [u64; 4] = [5, 10, 20, 45];
const SHARES_OF_ONE_CPU: [u64; 4] = [1, 2, 4, 13];
/// Each boot draws its credit from these.
const CREDITS_NS: [u64; 4] = [8_000_000, 16_000_000, 32_000_000, 48_000_000];
/// A try on credit puts the next off by three times its cost. Starting up would otherwise use it all.
const CREDIT_PACE: Budget<ClusterNs> = Budget::on_cluster_time(3);
/// For threads that have been seen paying, and for tasks.
const STEADY: Budget = Budget { saved: HostNs(60_000_000), ..Budget::new(30) };
const TASKS: Budget = Budget { ahead: HostNs(2_000_000_000), ..Budget::new(20) };
/// A spell ends when it has spent this much, with no try counting for more than the second.
const SPELL: HostNs = HostNs(2_000_000);
const DEAREST_TRY: HostNs = HostNs(SPELL.0 / 12);
/// What it costs to decide against a try.
const PLAN: HostNs = HostNs(20);
/// A lock that was held at a stop, and waited for, earns its process this many splits. So they go on for as long as one in so many
/// meets another.
const TRIES_PER_CONTENTION: u32 = 12;
const MOST_TRIES: u32 = 48;
/// A burst is split only for a thread that could run this soon, and a task for one that could before the host's next tick.
const LATEST_RIVAL: ClusterNs = ClusterNs(2_000_000);
const LATEST_TIME_OUT: ClusterNs = ClusterNs(4_000_000);
/// And at its very start only for one that it can wait for as briefly as an interrupt would make it.
const LONGEST_STALL: ClusterNs = ClusterNs(50_000);
/// How long a task may keep a CPU from one that a timer or a packet woke.
pub const SHORT_SLICE: ClusterNs = ClusterNs(50_000);
/// A thread that is split stays behind its rival by this much.
const MARGIN: ClusterNs = ClusterNs(1_000);
const MOST_STEPS: u64 = 32;
/// The host's timer is no finer than this. A split comes up to so many doublings of it after the other thread is due.
pub const FINEST_NS: u64 = 20_000;
const DOUBLINGS: u64 = 4;

/// What a plan needs to know of a member, and of its running thread. Most plans ask for little of it.
pub trait Member {
    /// All its CPU time so far.
    fn used(&self) -> HostNs;
    fn now(&self) -> ClusterNs;
    fn throttle(&self) -> Throttle;
    fn has_several_cpus(&self) -> bool;
    /// How soon a thread that shares memory with the running one might run, or [`ClusterNs::MAX`].
    fn rival_due(&self) -> ClusterNs;
    /// Whether another thread spins on the running one's memory.
    fn is_watched(&self) -> bool;
    /// Seeded numbers under `bound`, for how to cut and for where.
    fn draw_how(&self, bound: u64) -> u64;
    fn draw_where(&self, bound: u64) -> u64;
    /// One of these, and the same until the next seeding.
    fn of_boot(&self, choices: &[u64]) -> u64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// After this many instructions.
    Steps(u8),
    /// When a timer of less than the finest rings. Arming it takes part of that, so it may come at once, or be missed.
    Early(HostNs),
    /// After this much computing.
    After(ClusterNs),
}

#[derive(Clone, Copy, Debug)]
pub struct Split {
    pub cut: Cut,
    /// The least that the thread pays there, so that the other goes first, even if it needs this one's CPU.
    pub stall: ClusterNs,
    pub purse: Purse,
}

/// What pays for a try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purse {
    Spell,
    Credit,
    Steady,
    Contention,
    Starving,
    Task,
}

impl Split {
    fn new(cut: Cut, rival: ClusterNs, purse: Purse) -> Self {
        Self { cut, stall: rival.max(SHORT_SLICE) + MARGIN, purse }
    }
}

/// What one member may spend on splits.
pub struct Splitting {
    /// It is open during a spell. What that has cost, and how much of that counts towards its end.
    spells: Budget,
    spell_cost: HostNs,
    spell_spent: HostNs,
    credit: HostNs,
    credit_pace: Budget<ClusterNs>,
    steady: Budget,
    tasks: Budget,
    /// The process that last had a contended lock, and the tries that are left for it.
    contended: (u32, u32),
    /// A spin has outlasted its charge since the last split for one.
    has_spun_in_vain: bool,
}

impl Splitting {
    pub const NEW: Self = Self {
        spells: Budget::new(1),
        spell_cost: HostNs::ZERO,
        spell_spent: HostNs::ZERO,
        credit: HostNs::ZERO,
        credit_pace: CREDIT_PACE,
        steady: STEADY,
        tasks: TASKS,
        contended: (0, 0),
        has_spun_in_vain: false,
    };

    /// Draws the time of a boot's first spell. With several CPUs, even a brief program meets it.
    pub fn start(&mut self, member: &impl Member) {
        self.rest(member, HostNs(SPELL.0 / if member.has_several_cpus() { 32 } else { 4 }));
        self.renew_credit(member);
    }

    /// Draws the credit of a boot or a branch.
    pub fn renew_credit(&mut self, member: &impl Member) {
        self.credit = HostNs(if member.has_several_cpus() { member.of_boot(&CREDITS_NS) } else { 0 });
        self.credit_pace = CREDIT_PACE;
    }

    /// Threads of this process hold a lock through their bursts, which must then not be paid side by side.
    pub fn note_contention(&mut self, process: u32) {
        self.contended = (process, (self.contended.1 + TRIES_PER_CONTENTION).min(MOST_TRIES));
    }

    pub fn note_vain_spin(&mut self) {
        self.has_spun_in_vain = true;
    }

    /// Whether a thread on the only CPU might be split now.
    #[inline]
    pub fn is_due(&self, used: HostNs, thread: Exposure) -> bool {
        self.spells.is_open(used) || self.is_steady_due(used, thread) || self.is_task_due(used, thread)
    }

    /// Whether to split the burst that a thread of this process is about to begin, and where.
    pub fn plan(&mut self, member: &impl Member, process: u32, thread: Exposure) -> Option<Split> {
        self.plan_for_locks(member, process, thread)
            .or_else(|| self.plan_for_races(member))
            .or_else(|| self.plan_for_task(member, thread))
    }

    /// A try has cost this much, whether or not the burst lasted until its split. It `has_spun` if it was stopped in a spin.
    pub fn pay(&mut self, member: &impl Member, split: Split, cost: HostNs, has_spun: bool) {
        match split.purse {
            Purse::Spell => self.spend_in_spell(member, cost),
            Purse::Credit => {
                self.credit -= cost;
                self.credit_pace.spend(member.now(), Throttle::NONE.apply(cost));
            }
            Purse::Steady => self.steady.spend(member.used(), cost),
            // Waiters would use up the tries before the lock's holder has had one.
            Purse::Contention if !has_spun => self.contended.1 = self.contended.1.saturating_sub(1),
            Purse::Contention | Purse::Starving => {}
            Purse::Task => self.tasks.spend(member.used(), cost),
        }
    }

    #[inline]
    fn is_steady_due(&self, used: HostNs, thread: Exposure) -> bool {
        thread.is_seen && self.steady.is_open(used)
    }

    #[inline]
    fn is_task_due(&self, used: HostNs, thread: Exposure) -> bool {
        thread.expects_task() && self.tasks.is_open(used)
    }

    fn plan_for_locks(&mut self, member: &impl Member, process: u32, thread: Exposure) -> Option<Split> {
        // A spinner sees only how this thread's bursts end.
        let is_starving = thread.is_seen && member.is_watched() && core::mem::take(&mut self.has_spun_in_vain);
        let is_contended = matches!(self.contended, (which, 1..) if which == process);
        let is_steady = is_starving || self.is_steady_due(member.used(), thread);
        let rival = if is_contended || is_steady { member.rival_due() } else { ClusterNs::MAX };
        if is_contended && rival < LATEST_RIVAL {
            let cut = if rival.0 <= FINEST_NS / 2 { early(member) } else { Cut::After(rival) };
            // The rival has a CPU of its own.
            return Some(Split { cut, stall: rival + MARGIN, purse: Purse::Contention });
        }
        // One that spins looks all the time.
        let rival = if rival != ClusterNs::MAX && member.is_watched() { ClusterNs::ZERO } else { rival };
        if !is_steady || rival >= LATEST_RIVAL {
            return None;
        }
        let cut = match member.draw_how(3) {
            0 if rival < LONGEST_STALL => some_steps(member),
            1 if rival < LONGEST_STALL => early(member),
            _ => soon_after(member, rival),
        };
        Some(Split::new(cut, rival, if is_starving { Purse::Starving } else { Purse::Steady }))
    }

    fn plan_for_races(&mut self, member: &impl Member) -> Option<Split> {
        if !self.spells.is_open(member.used()) {
            return if self.credit > HostNs::ZERO { self.plan_on_credit(member) } else { None };
        }
        let rival = member.rival_due();
        if rival >= LATEST_RIVAL {
            // A spell that never finds a use must end too.
            self.spend_in_spell(member, PLAN);
            return None;
        }
        let is_stepped = member.has_several_cpus() && rival < LONGEST_STALL && member.draw_how(4) == 0;
        Some(Split::new(if is_stepped { some_steps(member) } else { soon_after(member, rival) }, rival, Purse::Spell))
    }

    #[cold]
    fn plan_on_credit(&mut self, member: &impl Member) -> Option<Split> {
        let rival = if self.credit_pace.is_open(member.now()) { member.rival_due() } else { ClusterNs::MAX };
        if rival >= LONGEST_STALL {
            self.credit -= PLAN;
            return None;
        }
        Some(Split::new(if member.draw_how(8) == 0 { some_steps(member) } else { early(member) }, rival, Purse::Credit))
    }

    fn plan_for_task(&self, member: &impl Member, thread: Exposure) -> Option<Split> {
        let rival = if self.is_task_due(member.used(), thread) { member.rival_due() } else { ClusterNs::MAX };
        (rival < LATEST_TIME_OUT).then(|| {
            let after = (rival + ClusterNs(FINEST_NS)).max(member.throttle().apply(SHORTEST_TASK));
            Split::new(Cut::After(after), rival, Purse::Task)
        })
    }

    fn spend_in_spell(&mut self, member: &impl Member, cost: HostNs) {
        self.spell_cost += cost;
        self.spell_spent += cost.min(DEAREST_TRY);
        if self.spell_spent >= SPELL {
            self.rest(member, self.spell_cost);
            (self.spell_cost, self.spell_spent) = Default::default();
        }
    }

    /// Puts the next spell off for long enough, on average, to make up for this cost.
    fn rest(&mut self, member: &impl Member, cost: HostNs) {
        let share = member.of_boot(if member.has_several_cpus() { &SHARES } else { &SHARES_OF_ONE_CPU });
        self.spells.earned_at = member.used() + HostNs(member.draw_where(2 * cost.0 * 1000 / share));
    }
}

fn soon_after(member: &impl Member, rival: ClusterNs) -> Cut {
    let latest_ns = FINEST_NS << (member.draw_how(12 * DOUBLINGS) % DOUBLINGS);
    Cut::After(rival + ClusterNs(member.draw_where(latest_ns)))
}

fn early(member: &impl Member) -> Cut {
    Cut::Early(HostNs(1 + member.draw_where(FINEST_NS / 2)))
}

fn some_steps(member: &impl Member) -> Cut {
    Cut::Steps(1 + member.draw_where(MOST_STEPS) as u8)
}
