//! Seeded suites on hosts of unequal speeds, with and without a [`Finish`].

use crate::{Backlog, Finish, Paces, Queued, Work};
use oorandom::Rand64;
use std::collections::VecDeque;

const STEP: f64 = 1.0;
const CLUSTER_SECONDS: f64 = 480.0;
const MOVE_SECONDS: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
struct Run {
    class: u32,
    /// On a host of slowness 1. The planner is never told.
    seconds: f64,
    done: f64,
    /// It stands still until then.
    arrives: f64,
    moves: u32,
}

impl Run {
    /// It ends three times as fast as it begins.
    fn clock(&self) -> f64 {
        let share = self.done / self.seconds;
        CLUSTER_SECONDS * (share + share * share) / 2.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    /// A tenth of the hosts, and at least one.
    Deaths,
    /// One host becomes four times slower.
    Slowing,
    /// All that was learnt is forgotten.
    NewLeader,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    seed: u64,
    hosts: usize,
    cores: usize,
    trouble: Trouble,
    /// When, as a share of the suite's least time.
    at: f64,
}

#[derive(Debug)]
struct Outcome {
    seconds: f64,
    /// All the work, over all that the hosts could do.
    limit: f64,
    moves: u32,
}

fn suite(random: &mut Rand64, episodes: usize) -> VecDeque<Run> {
    let run = |nth: usize| {
        let (class, usual) = if nth < episodes * 3 / 10 { (2, 110.0) } else { (1, 60.0) };
        Run { class, seconds: usual * (0.8 + 0.4 * random.rand_float()), done: 0.0, arrives: 0.0, moves: 0 }
    };
    (0..episodes).map(run).collect()
}

fn plan(hosts: &[(f64, Vec<Run>)], cores: usize, queue: &VecDeque<Run>, paces: &Paces<usize>, now: f64) -> Finish {
    let left = |run: &Run| paces.seconds(run.class, run.clock()..CLUSTER_SECONDS);
    let work = |run: &Run| Work {
        seconds: left(run),
        move_seconds: (run.moves < 2 && run.arrives <= now).then_some(MOVE_SECONDS),
    };
    let backlog = |(host, (_, runs)): (usize, &(f64, Vec<Run>))| Backlog {
        cores,
        slowness: paces.slowness(host),
        work: runs.iter().map(work).collect(),
    };
    let whole = [1, 2].map(|class| Queued { seconds: paces.seconds(class, 0.0..CLUSTER_SECONDS), is_overtaken: false });
    let queued = Vec::from_iter(queue.iter().map(|run| whole[run.class as usize - 1]));
    Finish::plan(&Vec::from_iter(hosts.iter().enumerate().map(backlog)), &queued)
}

fn simulate(Case { seed, hosts, cores, mut trouble, at }: Case, is_planned: bool) -> Outcome {
    let random = &mut Rand64::new(seed.into());
    let (mut queue, mut paces) = (suite(random, 3 * hosts * cores), Paces::default());
    let mut hosts = Vec::from_iter((0..hosts).map(|_| (0.8 + 0.45 * random.rand_float(), Vec::<Run>::new())));
    let rate = |hosts: &[(f64, Vec<Run>)]| hosts.iter().map(|(slowness, _)| cores as f64 / slowness).sum::<f64>();
    let (episodes, mut work) = (queue.len(), queue.iter().map(|run| run.seconds).sum::<f64>());
    let (due, mut now, mut limit, mut ended, mut moves) = (at * work / rate(&hosts), 0.0, 0.0, 0, 0);
    while ended < episodes {
        match std::mem::replace(&mut trouble, Trouble::None) {
            later if now < due => trouble = later,
            Trouble::None => {}
            Trouble::Deaths => {
                for run in hosts.split_off(hosts.len() - hosts.len().div_ceil(10)).into_iter().flat_map(|host| host.1) {
                    work += run.done;
                    queue.push_front(Run { done: 0.0, ..run });
                }
            }
            Trouble::Slowing => hosts[0].0 *= 4.0,
            Trouble::NewLeader => paces = Paces::default(),
        }
        if is_planned && queue.len() <= 2 * cores * hosts.len() {
            let finish = plan(&hosts, cores, &queue, &paces, now);
            assert!(finish.starts.iter().sum::<usize>() <= queue.len());
            let mut reliefs = finish.moves;
            reliefs.sort_by_key(|relief| std::cmp::Reverse(relief.cluster));
            for relief in reliefs {
                let run = hosts[relief.from].1.remove(relief.cluster);
                assert!(run.moves < 2 && run.arrives <= now);
                hosts[relief.to].1.push(Run { arrives: now + MOVE_SECONDS, moves: run.moves + 1, ..run });
                moves += 1;
            }
            hosts.iter_mut().zip(finish.starts).for_each(|((_, runs), starts)| runs.extend(queue.drain(..starts)));
        }
        paces.age(STEP);
        for (host, (slowness, runs)) in hosts.iter_mut().enumerate() {
            runs.extend(queue.drain(..cores.saturating_sub(runs.len()).min(queue.len())));
            assert!(runs.len() <= 3 * cores + 1);
            runs.sort_by(|one, other| (other.seconds - other.done).total_cmp(&(one.seconds - one.done)));
            // A move takes a core.
            let free = cores.saturating_sub(runs.iter().filter(|run| run.arrives > now).count());
            for run in runs.iter_mut().filter(|run| run.arrives <= now).take(free) {
                let before = run.clock();
                run.done += STEP / *slowness;
                paces.note(&host, run.class, STEP, before..run.clock());
            }
            ended += runs.extract_if(.., |run| run.done >= run.seconds).count();
        }
        now += STEP;
        limit += STEP * (work / (STEP * rate(&hosts))).clamp(0.0, 1.0);
        work = (work - STEP * rate(&hosts)).max(0.0);
    }
    Outcome { seconds: now, limit, moves }
}

fn drawn(seed: u64, trouble: Trouble) -> Case {
    let random = &mut Rand64::new(u128::from(seed) << 64);
    let (hosts, cores) = [(20, 8), (16, 2), (3, 8), (6, 4)][seed as usize % 4];
    Case { seed, hosts, cores, trouble, at: 0.2 + 0.5 * random.rand_float() }
}

#[test]
fn a_suite_ends_within_a_tenth_of_its_limit_with_few_moves() {
    for case in (0..24).map(|seed| drawn(seed, Trouble::None)) {
        let [planned, plain] = [true, false].map(|is_planned| simulate(case, is_planned));
        assert!(planned.seconds <= 1.1 * planned.limit && planned.seconds < plain.seconds, "{case:?}: {planned:?}");
        assert!(planned.moves as usize <= case.hosts * case.cores, "{case:?}: {planned:?}");
    }
}

#[test]
fn trouble_costs_its_share_and_at_most_half_an_episode_more() {
    for trouble in [Trouble::Deaths, Trouble::Slowing, Trouble::NewLeader] {
        for case in (0..12).map(|seed| drawn(seed, trouble)) {
            let outcome = simulate(case, true);
            assert!(outcome.seconds <= outcome.limit + 55.0, "{case:?}: {outcome:?}");
        }
    }
}
