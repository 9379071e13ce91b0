//! Made-up members, whose every try at a split costs the same.

use lockstep_policy::{
    ClusterNs, HostNs, Throttle,
    exposure::{Exposure, SHORTEST_TASK},
    splitting::{Cut, Member, Purse, Split, Splitting},
};
use proptest::prelude::*;
use std::hash::{DefaultHasher, Hash, Hasher};

const PROCESS: u32 = 7;
const SECOND_NS: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug)]
struct MadeUp {
    seed: u64,
    used_ns: u64,
    has_several_cpus: bool,
    rival_ns: u64,
    is_watched: bool,
}

fn below(key: impl Hash, bound: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish() % bound
}

impl Member for MadeUp {
    fn used(&self) -> HostNs {
        HostNs(self.used_ns)
    }

    fn now(&self) -> ClusterNs {
        ClusterNs(self.used_ns)
    }

    fn throttle(&self) -> Throttle {
        Throttle::NONE
    }

    fn has_several_cpus(&self) -> bool {
        self.has_several_cpus
    }

    fn rival_due(&self) -> ClusterNs {
        ClusterNs(self.rival_ns)
    }

    fn is_watched(&self) -> bool {
        self.is_watched
    }

    fn draw_how(&self, bound: u64) -> u64 {
        below((self.seed, self.used_ns, "how"), bound)
    }

    fn draw_where(&self, bound: u64) -> u64 {
        below((self.seed, self.used_ns, "where"), bound)
    }

    fn of_boot(&self, choices: &[u64]) -> u64 {
        choices[below(self.seed, choices.len() as u64) as usize]
    }
}

fn members(rival_ns: impl Strategy<Value = u64>) -> impl Strategy<Value = MadeUp> {
    (any::<(u64, bool)>(), rival_ns).prop_map(|((seed, has_several_cpus), rival_ns)| MadeUp {
        seed,
        used_ns: 0,
        has_several_cpus,
        rival_ns,
        is_watched: false,
    })
}

/// A thread that has been seen paying, and has just had a task. It gives reason for most kinds of split.
fn exposed() -> Exposure {
    let mut thread = Exposure::default();
    thread.note_seen();
    thread.note_used(SHORTEST_TASK);
    thread
}

/// The splits of so many bursts of 1 ms.
fn run(splitting: &mut Splitting, member: &mut MadeUp, bursts: u64, cost_ns: u64) -> Vec<Split> {
    let burst = |_| {
        member.used_ns += 1_000_000;
        let is_due = splitting.is_due(member.used(), exposed());
        let split = splitting.plan(member, PROCESS, exposed())?;
        assert!(is_due || !matches!(split.purse, Purse::Spell | Purse::Steady | Purse::Task));
        splitting.pay(member, split, HostNs(cost_ns), false);
        Some(split)
    };
    (0..bursts).filter_map(burst).collect()
}

fn count(splits: &[Split], purse: Purse) -> u64 {
    splits.iter().filter(|split| split.purse == purse).count() as u64
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_purse_is_used_and_keeps_to_its_share(mut member in members(0..50_000_u64), cost_ns in 200_000..300_000_u64) {
        let mut splitting = Splitting::NEW;
        splitting.start(&member);
        let splits = run(&mut splitting, &mut member, 30_000, cost_ns);
        let spent_ns = |purse| count(&splits, purse) * cost_ns;
        prop_assert!(spent_ns(Purse::Steady).abs_diff(30 * SECOND_NS / 30) < SECOND_NS / 100);
        // Tasks come last, so they save nothing while the credit lasts.
        prop_assert!((30 * SECOND_NS / 20..=32 * SECOND_NS / 20 + cost_ns).contains(&spent_ns(Purse::Task)));
        let (spells, credit) = match member.has_several_cpus {
            true => (SECOND_NS / 10..SECOND_NS * 3 / 2, 7_000_000..48_000_000 + cost_ns),
            false => (SECOND_NS / 100..SECOND_NS / 2, 0..1),
        };
        prop_assert!(spells.contains(&spent_ns(Purse::Spell)) && credit.contains(&spent_ns(Purse::Credit)));
    }

    #[test]
    fn a_split_lets_the_rival_go_first(mut member in members(prop_oneof![0..60_000_u64, 0..4_000_000_u64])) {
        let mut splitting = Splitting::NEW;
        splitting.note_contention(PROCESS);
        let splits = run(&mut splitting, &mut member, 500, 100_000);
        prop_assert!(!splits.is_empty());
        for split in splits {
            prop_assert!(split.stall > member.rival_due());
            let latest_ns = if let Cut::After(after) = split.cut { after.0 } else { 50_000 };
            prop_assert!(member.rival_ns <= latest_ns, "{split:?}");
        }
    }

    #[test]
    fn with_no_rival_in_sight_nothing_is_split(mut member in members(4_000_000..=u64::MAX)) {
        let mut splitting = Splitting::NEW;
        splitting.start(&member);
        splitting.note_contention(PROCESS);
        prop_assert!(run(&mut splitting, &mut member, 500, 100_000).is_empty());
    }

    #[test]
    fn evidence_earns_a_few_tries_for_its_own_process(mut member in members(0..1_000_000_u64), locks in 1..8_u64) {
        let mut splitting = Splitting::NEW;
        member.is_watched = true;
        splitting.note_vain_spin();
        prop_assert_eq!(count(&run(&mut splitting, &mut member, 100, 0), Purse::Starving), 1);
        (0..locks).for_each(|_| splitting.note_contention(PROCESS));
        prop_assert_eq!(count(&run(&mut splitting, &mut member, 100, 0), Purse::Contention), 12 * locks.min(4));
        splitting.note_contention(PROCESS + 1);
        prop_assert_eq!(count(&run(&mut splitting, &mut member, 100, 0), Purse::Contention), 0);
    }
}
