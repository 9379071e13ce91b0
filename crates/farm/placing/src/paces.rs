//! What each stretch of a batch's episodes costs, and how fast each host is, as seen while they run.
//!
//! A host's probe times one idle core. It misses hardware threads, neighbours and a full memory bus, which these figures include.
//! An episode's clock races through its calm spells, so a host is compared with others at the same cluster time.

use std::{borrow::Borrow, collections::HashMap, hash::Hash, iter::successors, ops::Range};

/// What was seen of a host this many seconds ago counts half, so one that slows down is soon known for it.
const HALF_LIFE: f64 = 20.0;
/// A host counts as usual until it has been seen for much longer than this many core-seconds.
const DOUBT: f64 = 5.0;
/// Each stretch of cluster time ends this many times later than the one before, whatever an episode's length.
const STRETCH: f64 = 1.05;

/// Seconds of a core, and what they have brought.
#[derive(Clone, Copy, Default)]
struct Sample {
    real: f64,
    brought: f64,
}

impl Sample {
    fn add(&mut self, real: f64, brought: f64) {
        *self = Self { real: self.real + real, brought: self.brought + brought };
    }

    /// The seconds for each unit. It is `usual` until much more than `doubt` units have been seen.
    fn cost(self, usual: f64, doubt: f64) -> f64 {
        (self.real + usual * doubt) / (self.brought + doubt)
    }
}

/// The stretches that some seconds of cluster time lie in, each with how many do. There is at least one.
fn stretches(Range { start, end }: Range<f64>) -> impl Iterator<Item = (usize, f64)> {
    let (first, end) = ((start + 1.0).log(STRETCH) as usize, end.max(start));
    let lows =
        successors(Some(STRETCH.powi(first as i32)), move |low| Some(low * STRETCH).filter(|low| *low < end + 1.0));
    (first..).zip(lows.map(move |low| (low * STRETCH - 1.0).min(end) - (low - 1.0).max(start)))
}

/// By hosts, and by classes of episodes.
pub struct Paces<H, C = u32> {
    /// What these bring is cluster time: in all, for each class of episodes, and for each stretch of a class.
    all: Sample,
    classes: HashMap<C, (Sample, Vec<Sample>)>,
    /// What these bring is the seconds that a usual host would have taken.
    hosts: HashMap<H, Sample>,
}

impl<H, C> Default for Paces<H, C> {
    fn default() -> Self {
        Self { all: Sample::default(), classes: HashMap::new(), hosts: HashMap::new() }
    }
}

impl<H: Clone + Eq + Hash, C: Copy + Eq + Hash> Paces<H, C> {
    /// Takes in that a cluster has had a core for `real` seconds, in which its clock has passed these.
    pub fn note(&mut self, host: &H, class: C, real: f64, clock: Range<f64>) {
        let covered = (clock.end - clock.start).max(0.0);
        let (whole, parts) = self.classes.entry(class).or_default();
        for (nth, seconds) in stretches(clock.clone()) {
            parts.resize(parts.len().max(nth + 1), Sample::default());
            parts[nth].add(if covered > 0.0 { real * seconds / covered } else { real }, seconds);
        }
        whole.add(real, covered);
        self.all.add(real, covered);
        let usual = self.seconds(class, clock);
        self.hosts.entry(host.clone()).or_default().add(real, usual);
    }

    pub fn age(&mut self, seconds: f64) {
        let weight = 0.5_f64.powf(seconds / HALF_LIFE);
        self.hosts.values_mut().for_each(|it| *it = Sample { real: it.real * weight, brought: it.brought * weight });
    }

    /// What a usual host's core takes for these seconds of cluster time. With nothing to go by, that is real time.
    pub fn seconds(&self, class: C, clock: Range<f64>) -> f64 {
        let (own, of_all) = (self.classes.get(&class), self.all.cost(1.0, 1.0));
        let usual = own.map_or(of_all, |(whole, _)| whole.cost(of_all, 1.0));
        let pace = |nth: usize| own.and_then(|(_, parts)| parts.get(nth)).map_or(usual, |part| part.cost(usual, 1.0));
        stretches(clock).map(|(nth, seconds)| seconds * pace(nth)).sum()
    }

    /// How many times as long a host takes as a usual one.
    pub fn slowness(&self, host: impl Borrow<H>) -> f64 {
        self.hosts.get(host.borrow()).map_or(1.0, |sample| sample.cost(1.0, DOUBT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_not_called_slow_for_a_costly_stretch_but_is_once_it_slows_down() {
        let mut paces = Paces::default();
        let mut watch = |slowness: f64| {
            for _ in 0..60 {
                paces.age(1.0);
                for host in 0..20 {
                    paces.note(&host, 1, 4.0, 100.0..102.0);
                    paces.note(&host, 1, 4.0, 300.0..400.0);
                }
                paces.note(&20, 1, 8.0, 100.0..100.0 + 4.0 / slowness);
            }
            (paces.slowness(20), paces.seconds(1, 100.0..102.0), paces.seconds(1, 300.0..400.0))
        };
        let (slowness, costly, calm) = watch(1.0);
        assert!([slowness, costly / 4.0, calm / 4.0].iter().all(|ratio| (ratio - 1.0).abs() < 0.03));
        assert!((2.2..3.0).contains(&watch(3.0).0));
        assert_eq!((paces.slowness(21), Paces::<u8>::default().seconds(1, 5.0..5.0)), (1.0, 0.0));
    }
}
