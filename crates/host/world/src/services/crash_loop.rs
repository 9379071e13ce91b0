//! Whether a service is in a crash loop, by its runs and the faults' times alone.

use serde::{Deserialize, Serialize};

pub const LOOPING_ERRORS: u32 = 3;
const LEAST_SOUND_RUN_NS: u64 = 1_000_000_000;
/// A run that ends a row forgives its errors only once it has lasted this long too.
const LEAST_CLEARING_RUN_NS: u64 = 60_000_000_000;
const FAILING_SPAN_NS: u64 = 120_000_000_000;

/// A run of a service's command that has ended in an error.
#[derive(Clone, Copy, Debug)]
pub struct Error {
    pub start_ns: u64,
    pub end_ns: u64,
    /// When a fault had last begun or ended.
    pub last_fault_ns: u64,
    /// Set-up was complete, and no fault was in force.
    pub is_calm: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Sound,
    Looping,
    /// It has looped for so long that nothing else can be to blame.
    Failed,
}

/// A service's errors in a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Row {
    errors: u32,
    /// How long the runs of the last two lasted.
    last_ns: [u64; 2],
    /// Those that have come in one calm spell, also in rows that a short run has ended: how many, and when the first and the last did.
    calm: (u32, [u64; 2]),
}

impl Row {
    pub fn errors(&self) -> u32 {
        self.errors
    }

    /// How long a run must last to end it.
    pub fn sound_run_ns(&self) -> u64 {
        self.last_ns.into_iter().map(|ns| ns.saturating_mul(2)).fold(LEAST_SOUND_RUN_NS, u64::max)
    }

    /// A run has lasted this long, and may go on.
    pub fn note_lasting(&mut self, ran_ns: u64) {
        if ran_ns >= self.sound_run_ns() {
            let calm = if ran_ns < LEAST_CLEARING_RUN_NS { self.calm } else { Default::default() };
            *self = Self { calm, ..Self::default() };
        }
    }

    /// A run has exited with 0, say.
    pub fn end(&mut self) {
        *self = Self::default();
    }

    pub fn note_error(&mut self, Error { start_ns, end_ns, last_fault_ns, is_calm }: Error) {
        if last_fault_ns > start_ns {
            return;
        }
        (self.errors, self.last_ns) =
            (self.errors.saturating_add(1), [end_ns.saturating_sub(start_ns), self.last_ns[0]]);
        self.calm = match self.calm {
            _ if !is_calm => Default::default(),
            (count @ 1.., [first_ns, _]) if last_fault_ns < first_ns => (count.saturating_add(1), [first_ns, end_ns]),
            _ => (1, [end_ns; 2]),
        };
    }

    pub fn standing(&self) -> Standing {
        match self.calm {
            (LOOPING_ERRORS.., [first_ns, last_ns]) if last_ns.saturating_sub(first_ns) >= FAILING_SPAN_NS => {
                Standing::Failed
            }
            _ if self.errors >= LOOPING_ERRORS => Standing::Looping,
            _ => Standing::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    use rand_xoshiro::Xoshiro256PlusPlus as Dice;

    const MS: u64 = 1_000_000;

    /// How many milliseconds a run lasts, and its exit code unless a fault or the verdict ends it.
    type Run = (u64, Option<i32>);

    /// The runs follow each other at once. Each fault is in force from one millisecond until another.
    fn judge(runs: &[Run], faults: &[[u64; 2]]) -> Standing {
        let (mut row, mut start) = (Row::default(), 0);
        for &(ran, code) in runs {
            let end = start + ran;
            let last_fault = faults.as_flattened().iter().filter(|at| **at <= end).max().unwrap_or(&0);
            let is_calm = !faults.iter().any(|[from, until]| (*from..*until).contains(&end));
            row.note_lasting(ran * MS);
            match code {
                Some(0) => row.end(),
                Some(_) => row.note_error(Error {
                    start_ns: start * MS,
                    end_ns: end * MS,
                    last_fault_ns: last_fault * MS,
                    is_calm,
                }),
                None => {}
            }
            if row.standing() == Failed {
                break;
            }
            start = end;
        }
        row.standing()
    }

    fn errors(count: usize, ran: u64) -> Vec<Run> {
        vec![(ran, Some(1)); count]
    }

    #[test]
    fn timelines_stand_as_the_manual_says() {
        let (standing, then) = ([[1000, u64::MAX]], |runs: Vec<Run>, more: &[Run]| [&runs, more].concat());
        let table: [(_, _, &[_], _); _] = [
            ("two errors", errors(2, 10), &[], Sound),
            ("three", errors(3, 10), &[], Looping),
            ("and nearly a second", then(errors(3, 10), &[(999, None)]), &[], Looping),
            ("and a second", then(errors(3, 10), &[(1000, None)]), &[], Sound),
            ("and an exit with 0", then(errors(3, 10), &[(10, Some(0))]), &[], Sound),
            ("slow ones, and nearly twice that", then(errors(3, 20_000), &[(39_999, None)]), &[], Looping),
            ("slow ones, and twice that", then(errors(3, 20_000), &[(40_000, None)]), &[], Sound),
            ("quick and slow by turns", [(10, Some(1)), (5000, Some(1))].repeat(3), &[], Looping),
            ("three in nearly two minutes", errors(3, 59_999), &[], Looping),
            ("three in two minutes", errors(3, 60_000), &[], Failed),
            ("a fault in one of three", errors(3, 60_000), &[[70_000, 80_000]], Sound),
            ("a fault between calm errors", errors(4, 60_000), &[[70_000, 80_000]], Looping),
            ("a slow loop beside a standing fault", errors(11, 150_000), &standing, Looping),
            ("a slow client that has given up twice", then(errors(3, 114_000), &[(18_000, None)]), &standing, Sound),
            (
                "one error long after an outage",
                then(errors(4, 102_000), &[(152_000, Some(1)), (640_000, None)]),
                &[[1000, 310_000]],
                Sound,
            ),
        ];
        for (name, runs, faults, expected) in table {
            assert_eq!(judge(&runs, faults), expected, "{name}");
        }
    }

    #[test]
    fn a_service_that_never_lasts_a_minute_fails_however_its_runs_vary() {
        for seed in 0..5000 {
            let (dice, mut runs) = (&mut Dice::seed_from_u64(seed), Vec::new());
            while length(&runs) < 180_000 {
                let most = *[500, 5000, 60_000].choose(dice).unwrap();
                runs.push((dice.random_range(1..most), Some(1)));
            }
            assert_eq!(judge(&runs, &[]), Failed, "seed {seed}: {runs:?}");
        }
    }

    fn draw_faults(dice: &mut Dice, until: u64) -> Vec<[u64; 2]> {
        let count = dice.random_range(0..4);
        let draw = |_| {
            let from = dice.random_range(0..=until);
            [from, if dice.random() { u64::MAX } else { dice.random_range(from..=until) }]
        };
        (0..count).map(draw).collect()
    }

    fn draw_runs(dice: &mut Dice) -> Vec<Run> {
        let count = dice.random_range(0..12);
        let draw = |_| {
            let most = *[500, 5000, 500_000].choose(dice).unwrap();
            (dice.random_range(1..most), *[None, Some(0), Some(1), Some(1), Some(1)].choose(dice).unwrap())
        };
        (0..count).map(draw).collect()
    }

    fn length(runs: &[Run]) -> u64 {
        runs.iter().map(|(ran, _)| ran).sum()
    }

    #[test]
    fn no_steady_loop_is_sound_however_slow_it_is_and_whatever_came_before() {
        for seed in 0..5000 {
            let dice = &mut Dice::seed_from_u64(seed);
            let (mut runs, period) = (draw_runs(dice), 1 << dice.random_range(1..24));
            let faults = draw_faults(dice, length(&runs));
            runs.extend((0..dice.random_range(5..20)).map(|_| (dice.random_range(period..2 * period), Some(1))));
            runs.push((dice.random_range(0..2 * period), None));
            assert_ne!(judge(&runs, &faults), Sound, "seed {seed}: {runs:?} {faults:?}");
        }
    }

    #[test]
    fn a_service_that_errs_only_under_faults_never_fails_and_is_sound_once_it_lasts() {
        for seed in 0..5000 {
            let dice = &mut Dice::seed_from_u64(seed);
            let mut runs = draw_runs(dice);
            let mut faults = draw_faults(dice, length(&runs));
            faults.push([0, length(&runs) + 1]);
            runs.extend(errors(dice.random_range(0..3), dice.random_range(1..500_000)));
            assert_ne!(judge(&runs, &faults), Failed, "seed {seed}: {runs:?} {faults:?}");
            runs.push((1_000_000, None));
            assert_eq!(judge(&runs, &faults), Sound, "seed {seed}: {runs:?} {faults:?}");
        }
    }
}
