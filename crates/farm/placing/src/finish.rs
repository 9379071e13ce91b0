//! How a batch's last episodes are dealt out, so that all hosts end together.
//!
//! An agent with more clusters than cores has them take turns, so a host ends when its work is done or its longest cluster is.
//! Episodes are dealt as late as they can be, since all figures are estimates. Moves correct what is wrong after that.

use std::{cmp::Reverse, collections::BinaryHeap};

/// An episode starts once the time that is left is no more than this many times its own.
const MARGIN: f64 = 1.3;
/// A host is dealt no more clusters than this for each core, since each holds memory while it waits. Moves may add one.
const MOST_FOR_A_CORE: usize = 2;
/// A move must end its cluster sooner by this share, and by this many seconds. Less may be an error of the estimates.
const LEAST_GAIN: (f64, f64) = (0.15, 2.0);
/// A cluster that would end before this share of the batch's time moves only to an idle core.
const LATE: f64 = 0.75;
/// Each looks at every host.
const MOST_MOVES: usize = 64;

/// What a cluster has left to do.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// On a host of usual speed.
    pub seconds: f64,
    /// How long it would stand still if it moved, if it may.
    pub move_seconds: Option<f64>,
}

/// An episode that has not started.
#[derive(Clone, Copy, Debug)]
pub struct Queued {
    pub seconds: f64,
    /// Smaller ones have started while it waited for a boot. It is likely to be long, so it waits for no core.
    pub is_overtaken: bool,
}

/// A host and the batch's clusters on it.
#[derive(Clone, Debug)]
pub struct Backlog {
    /// Those that other work leaves. There is at least one.
    pub cores: usize,
    pub slowness: f64,
    pub work: Vec<Work>,
}

/// A cluster is named by its position in its host's [`Backlog::work`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Relief {
    pub from: usize,
    pub cluster: usize,
    pub to: usize,
}

/// What is to be done now.
#[derive(Debug, Default, PartialEq)]
pub struct Finish {
    /// How many queued episodes each host should start, whether or not it has cores for them.
    pub starts: Vec<usize>,
    pub moves: Vec<Relief>,
}

/// A host's work, added up.
#[derive(Clone, Copy)]
struct Sum {
    cores: f64,
    slowness: f64,
    clusters: usize,
    seconds: f64,
    /// The real time that its longest cluster takes.
    longest: f64,
}

impl Sum {
    fn of(host: &Backlog) -> Self {
        let empty = Self { cores: host.cores as f64, slowness: host.slowness, clusters: 0, seconds: 0.0, longest: 0.0 };
        host.work.iter().fold(empty, |sum, work| sum.with(work.seconds, 0.0))
    }

    /// With one more cluster, which can begin after a delay.
    fn with(self, seconds: f64, delay: f64) -> Self {
        let longest = self.longest.max(delay + seconds * self.slowness);
        Self { clusters: self.clusters + 1, seconds: self.seconds + seconds + delay / self.slowness, longest, ..self }
    }

    fn without(self, seconds: f64) -> Self {
        Self { clusters: self.clusters - 1, seconds: self.seconds - seconds, ..self }
    }

    /// When a cluster of it would end. A short one lets the others go first only if they need the cores.
    fn end_of(self, seconds: f64) -> f64 {
        let shared = if self.clusters as f64 > self.cores { self.seconds / self.cores } else { 0.0 };
        shared.max(seconds) * self.slowness
    }

    fn end(self) -> f64 {
        self.end_of(0.0).max(self.longest)
    }
}

impl Finish {
    /// `queued` is in the order in which they would start.
    pub fn plan(hosts: &[Backlog], queued: &[Queued]) -> Self {
        let mut sums = Vec::from_iter(hosts.iter().map(Sum::of));
        let starts = deal(hosts, &mut sums, queued);
        // Until all have a host, the rest of the queue evens things out for nothing.
        let dealt = sums.iter().zip(hosts).map(|(sum, host)| sum.clusters - host.work.len()).sum::<usize>();
        let is_all_placed = dealt == queued.len()
            && sums
                .iter()
                .zip(hosts)
                .all(|(sum, host)| sum.clusters <= host.work.len().max(MOST_FOR_A_CORE * host.cores));
        Self { starts, moves: if is_all_placed { relieve(hosts, &mut sums) } else { Vec::new() } }
    }
}

/// Adds each queued episode to the host that would end it first, and counts those that cannot wait.
fn deal(hosts: &[Backlog], sums: &mut [Sum], queued: &[Queued]) -> Vec<usize> {
    let mut starts = vec![0; hosts.len()];
    let Some(usual) = queued.last().map(|last| last.seconds) else { return starts };
    // Floats that are not negative are in the order of their bits.
    let rank = |sum: Sum, host: usize| {
        let sum = sum.with(usual, 0.0);
        Reverse((sum.end_of(usual).to_bits(), (sum.seconds * sum.slowness / sum.cores).to_bits(), host))
    };
    let most = |host: usize| MOST_FOR_A_CORE * hosts[host].cores;
    // Those that take turns end together, so no run slot comes free among them in time.
    let is_shut = |sum: Sum, host: usize| hosts[host].work.len() > hosts[host].cores && sum.clusters >= most(host);
    let open = |sum: Sum, host: usize| (!is_shut(sum, host)).then(|| rank(sum, host));
    let mut best = BinaryHeap::from_iter(sums.iter().enumerate().filter_map(|(host, sum)| open(*sum, host)));
    let mut dealt = Vec::with_capacity(queued.len());
    for episode in queued {
        let Some(Reverse((.., host))) = best.pop() else { break };
        sums[host] = sums[host].with(episode.seconds, 0.0);
        best.extend(open(sums[host], host));
        dealt.push((host, episode));
    }
    for (host, Queued { seconds, is_overtaken }) in dealt {
        let sum = sums[host];
        let is_due = sum.clusters <= most(host) && MARGIN * seconds * sum.slowness >= sum.end_of(*seconds);
        starts[host] += usize::from(is_due || *is_overtaken && hosts[host].work.len() + starts[host] < most(host));
    }
    starts
}

/// Takes clusters from the hosts that would end last, to wherever they would end much sooner.
fn relieve(hosts: &[Backlog], sums: &mut [Sum]) -> Vec<Relief> {
    let last = sums.iter().map(|sum| sum.end()).fold(0.0, f64::max);
    let mut late = Vec::from_iter(0..hosts.len());
    late.sort_by(|first, second| sums[*second].end().total_cmp(&sums[*first].end()));
    let (mut moves, mut tries) = (Vec::<Relief>::new(), 0..MOST_MOVES);
    // In turns, so that one host does not take all the room that there is.
    while !late.is_empty() {
        late.retain(|&from| {
            let has_left = |cluster| moves.iter().any(|it| (it.from, it.cluster) == (from, cluster));
            let staying = hosts[from].work.iter().enumerate().filter(|(cluster, _)| !has_left(*cluster));
            let option = |(cluster, work): (usize, &Work)| {
                let (seconds, delay, end) = (work.seconds, work.move_seconds?, sums[from].end_of(work.seconds));
                let latest = (end * (1.0 - LEAST_GAIN.0)).min(end - LEAST_GAIN.1);
                let end_at = |to: usize| sums[to].with(seconds, delay).end_of(seconds + delay / sums[to].slowness);
                let most = |to: usize| hosts[to].cores * if end >= LATE * last { MOST_FOR_A_CORE + 1 } else { 1 };
                let roomy = (0..hosts.len()).filter(|to| *to != from && sums[*to].clusters < most(*to));
                let to = roomy.min_by(|one, other| end_at(*one).total_cmp(&end_at(*other)))?;
                // The move that leaves least of this host's delay is the best.
                let left = sums[from].without(seconds).end_of(0.0).max(end_at(to)) - end;
                (end_at(to) <= latest).then_some((left, Relief { from, cluster, to }, seconds, delay))
            };
            let best =
                tries.next().and_then(|_| staying.filter_map(option).min_by(|one, other| one.0.total_cmp(&other.0)));
            let Some((_, relief, seconds, delay)) = best else { return false };
            (sums[from], sums[relief.to]) = (sums[from].without(seconds), sums[relief.to].with(seconds, delay));
            moves.push(relief);
            true
        });
    }
    moves
}
