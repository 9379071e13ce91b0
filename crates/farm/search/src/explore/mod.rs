//! Choosing where to look next.
//!
//! Each feedback signal that any run showed belongs to the run that got there with the fewest faults. Such a run is a
//! *state*. A job picks a feedback signal, favouring those that are rare and little tried, follows its state there, and
//! forks branches whose faults are aimed at that moment or at a later one.

mod aim;
mod edges;
mod moments;
mod spells;

use crate::{
    run::{Job, Plan, Run},
    shrink::Bounds,
};
use aim::Aim;
pub(crate) use aim::Rules;
use indexmap::IndexMap;
use lockstep_api::ClusterId;
use lockstep_episode::{Episode, Sweep, derive_seed, limits::BRANCHES_PER_TRUNK};
use lockstep_record::Record;
use moments::{Key, Kind, Moment, Shown, TASK_NS};
use oorandom::Rand64;
use serde::{Deserialize, Serialize};
use spells::Spells;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// A job pays once to reach its state, and shares that among its branches.
pub const BRANCHES_PER_JOB: u32 = 8;
/// How their names begin.
const BRANCH_STEM: &str = "search-";
/// The share of jobs that grow from a boot and draw as a sweep does. They find what no feedback signal points to.
const BLIND_SHARE: f64 = 0.1;
/// Where programs draw numbers or test commands are drawn, the share of the other jobs that add no fault, and only draw afresh.
const REDRAW_SHARE: f64 = 0.5;
const MAX_SIGNS: usize = 20_000;
const MAX_STATES: usize = 200;
const MAX_MOMENTS: usize = 200;
/// A feedback signal whose state has been tried this often passes to the next run that is as good. The first may be a
/// dead end.
const TRIES_PER_STATE: u32 = 128;
/// A state from which the farm lost this many runs is given up.
const MAX_LOSSES: u32 = 2 * BRANCHES_PER_JOB;

#[derive(Serialize, Deserialize)]
pub struct Explorer {
    rules: Vec<Rules>,
    boots: u32,
    #[serde(default)]
    blind_jobs: u32,
    /// For each sweep, its last boot.
    #[serde(default)]
    last_boots: BTreeMap<usize, Boot>,
    signs: BTreeMap<Key, Sign>,
    /// The places in lines that have held a large number, and so name no state.
    counters: BTreeSet<Key>,
    states: BTreeMap<ClusterId, State>,
    #[serde(default)]
    pub edges: edges::Edges,
}

/// A boot up to `fork_at`, which blind jobs share as a sweep's branches do.
#[derive(Serialize, Deserialize)]
struct Boot {
    job: u32,
    /// One whose recording has it.
    run: Option<Run>,
    branches: u32,
}

#[derive(Serialize, Deserialize)]
struct Sign {
    kind: Kind,
    /// How many runs showed it after their last fork.
    hits: u32,
    /// How many branches grew from it, and how many of those from its present state.
    tries: u32,
    tries_of_state: u32,
    state: Option<ClusterId>,
    /// When that state showed it.
    moment: Moment,
    cost: Cost,
}

/// What it took a run to show a feedback signal. Less is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Cost {
    /// There is no time or no fault left to go on with.
    dead_end: bool,
    faults_before: usize,
    /// Later faults hide what would have followed.
    disturbed: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    run: Run,
    sweep: usize,
    /// The events from its first feedback signal on, in time order.
    moments: Vec<Moment>,
    /// As in [`Shown`].
    interrupted: Vec<(usize, Key)>,
    losses: u32,
    /// It has been run again without the faults that came after this many.
    calmed: BTreeSet<usize>,
    /// Its programs drew numbers, or its test commands were drawn.
    #[serde(default)]
    draws: bool,
    #[serde(default)]
    spells: Spells,
}

/// The sweeps that a search goes by: the episode's, or else one with every default that its members allow.
pub fn sweeps(episode: &Episode) -> Vec<Sweep> {
    let mut default = Sweep::new(episode);
    default.keep_possible_actions(episode);
    let default = (episode.sweeps.is_empty() && (!default.actions.is_empty() || episode.duration_ns.is_some()))
        .then_some(default);
    episode.sweeps.iter().cloned().chain(default).collect()
}

/// One of the items, each as likely as its weight.
fn pick<T>(random: &mut Rand64, items: impl IntoIterator<Item = (f64, T)>) -> Option<T> {
    let mut total = 0.0;
    items.into_iter().filter(|(weight, _)| *weight > 0.0).fold(None, |chosen, (weight, item)| {
        total += weight;
        if random.rand_float() * total < weight { Some(item) } else { chosen }
    })
}

impl Sign {
    fn weight(&self) -> f64 {
        let worth = match self.kind {
            Kind::Event => 1.0,
            Kind::Number { .. } => 0.2,
            Kind::Repeat | Kind::Count | Kind::Interruption => 0.03,
        };
        worth / f64::from(self.hits.max(1)) / (16.0 + f64::from(self.tries))
    }
}

impl State {
    /// How much likelier than usual a moment is to be a weak one, after this many of the run's faults.
    fn promise(&self, moment: &Moment, faults: usize) -> f64 {
        let begins_a_task = TASK_NS.contains(&moment.quiet_ns);
        let led_here = self.interrupted.iter().any(|(nth, key)| *nth < faults && *key == moment.key);
        [begins_a_task, led_here].map(|holds| if holds { 4.0 } else { 1.0 }).iter().product()
    }
}

impl Explorer {
    pub fn new(episode: &Episode) -> Self {
        Self {
            rules: sweeps(episode).into_iter().map(|sweep| Rules::new(sweep, episode)).collect(),
            boots: 0,
            blind_jobs: 0,
            last_boots: BTreeMap::new(),
            signs: BTreeMap::new(),
            counters: BTreeSet::new(),
            states: BTreeMap::new(),
            edges: Default::default(),
        }
    }

    pub fn signs(&self) -> usize {
        self.signs.values().filter(|sign| sign.kind == Kind::Event).count()
    }

    pub fn states(&self) -> usize {
        self.states.len()
    }

    /// No sweep asks for several `trunks`.
    pub fn needs_one_boot(&self) -> bool {
        self.rules.iter().all(|rules| rules.sweep.trunks <= Some(1))
    }

    pub fn bounds(&self, sweep: usize) -> Bounds {
        self.rules[sweep].bounds()
    }

    /// The runs that jobs may follow.
    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        let boots = self.last_boots.values().filter_map(|boot| Some(boot.run.as_ref()?.cluster));
        self.states.keys().copied().chain(boots)
    }

    /// A job, the index of its sweep, and the plan of each of its runs.
    pub fn next(&mut self, base: &Episode, number: u32, random: &mut Rand64) -> (usize, Job, Vec<Plan>) {
        let blind = random.rand_float() < BLIND_SHARE;
        let aimed = if blind { None } else { self.aim(base, number, random) };
        aimed.unwrap_or_else(|| {
            let (sweep, boot) = (self.blind_jobs as usize % self.rules.len(), self.boots / self.rules.len() as u32);
            self.blind_jobs += 1;
            let (rules, last) = (&self.rules[sweep], self.last_boots.get_mut(&sweep));
            if let Some(Boot { run: Some(run), branches, .. }) = last
                && *branches + BRANCHES_PER_JOB <= BRANCHES_PER_TRUNK
            {
                *branches += BRANCHES_PER_JOB;
                let (job, plans) = rules.blind_job(base, number, &run.plan, false, random);
                return (sweep, Job { follow: run.follow_until(rules.start_ns()), ..job }, plans);
            }
            self.boots += 1;
            self.last_boots.insert(sweep, Boot { job: number, run: None, branches: BRANCHES_PER_JOB });
            let seed = match rules.sweep.trunks.map_or(boot, |trunks| boot % u32::from(trunks)) {
                0 => base.seed,
                trunk => base.seed.map(|seed| derive_seed(seed, &format!("trunk {trunk}"))),
            };
            // A run with no faults shows what is ordinary, and is the best state for it.
            let (job, plans) = rules.blind_job(base, number, &Plan { seed, ..Plan::default() }, boot % 4 == 0, random);
            (sweep, job, plans)
        })
    }

    fn aim(&mut self, base: &Episode, number: u32, random: &mut Rand64) -> Option<(usize, Job, Vec<Plan>)> {
        // A run with many new feedback signals has more to try, but not that many times more.
        let weights = self.weights_of_states().into_iter().map(|(state, (sum, most))| ((sum * most).sqrt(), state));
        let cluster = pick(random, weights)?;
        let owned = Vec::from_iter(self.signs.values().filter(|sign| sign.state == Some(cluster)));
        let first = *pick(random, owned.iter().map(|sign| (sign.weight(), sign)))?;
        let (state, faults) = (self.states.get_mut(&cluster)?, first.cost.faults_before);
        let rules = &self.rules[state.sweep];
        if rules.sweep.actions.is_empty() || state.draws && random.rand_float() < REDRAW_SHARE {
            let Moment { at_ns, drawn_ns, .. } = first.moment;
            let after_ns = if drawn_ns > 0 && random.rand_float() < 0.5 { drawn_ns } else { at_ns };
            let ((job, plans), sweep) = (rules.redraw_job(base, number, &state.run, after_ns), state.sweep);
            self.note_tries(vec![first.moment.key; BRANCHES_PER_JOB as usize]);
            return Some((sweep, job, plans));
        }
        if first.cost.disturbed && state.calmed.insert(faults) {
            let (job, plan) = rules.calm_job(base, &state.run, faults);
            return Some((state.sweep, job, vec![plan]));
        }
        let signs =
            owned.iter().filter(|sign| sign.cost.faults_before == faults).map(|sign| (sign.weight(), sign.moment));
        // Lines that few runs print, and that few faults were aimed at, are the more promising moments.
        let later = state.moments.iter().filter(|moment| state.spells.is_open(moment.at_ns)).filter_map(|moment| {
            Some((self.signs.get(&moment.key)?.weight().sqrt() * state.promise(moment, faults), *moment))
        });
        let aim = Aim {
            rules,
            run: &state.run,
            spells: &state.spells,
            faults,
            signs: signs.collect(),
            later: later.collect(),
        };
        let (sweep, first) = (state.sweep, first.moment);
        let (aimed, mut tried) = aim.job(base, number, first, random);
        // A feedback signal that leaves no room for a fault must still lose its place.
        tried.resize(BRANCHES_PER_JOB as usize, first.key);
        self.note_tries(tried);
        aimed.map(|(job, plans)| (sweep, job, plans))
    }

    fn note_tries(&mut self, tried: Vec<Key>) {
        for key in tried {
            self.signs.entry(key).and_modify(|sign| {
                (sign.tries, sign.tries_of_state) =
                    (sign.tries.saturating_add(1), sign.tries_of_state.saturating_add(1));
            });
        }
    }

    /// For each state that has feedback signals, the sum of their weights and the highest. They are in the order of
    /// their first feedback signals, since the seed does not give a cluster's id.
    fn weights_of_states(&self) -> IndexMap<ClusterId, (f64, f64)> {
        let mut weights = IndexMap::<_, (f64, f64)>::new();
        for (state, weight) in self.signs.values().filter_map(|sign| Some((sign.state?, sign.weight()))) {
            let (sum, most) = weights.entry(state).or_default();
            (*sum, *most) = (*sum + weight, most.max(weight));
        }
        weights
    }

    /// Hears of a run that did not fail, and says whether jobs may follow it.
    pub fn hear(&mut self, base: &Episode, sweep: usize, run: Run, record: &Record) -> bool {
        if self.states.contains_key(&run.cluster) {
            return true;
        }
        let is_whole =
            run.follow_until(self.rules[sweep].start_ns()).is_some() && run.end_ns > self.rules[sweep].start_ns();
        if let Some(boot) = self.last_boots.get_mut(&sweep).filter(|boot| boot.job == run.boot && is_whole) {
            boot.run.get_or_insert_with(|| run.clone());
        }
        if run.plan.spans.is_empty() {
            self.rules.iter_mut().for_each(|rules| rules.hear_of_calm_run(run.end_ns));
        }
        let mut shown = Shown::of(base, &run, record);
        shown.moments.extend(self.edges.hear(record, run.setup_ns.unwrap_or(0), |key| self.signs.contains_key(&key)));
        shown.moments.sort_by_key(|(_, moment)| moment.at_ns);
        let forgot = self.forget_counters(&shown.counters);
        let (mut seen, mut first_ns, spells) = (HashSet::new(), None, Spells(record.quiet_ns.clone()));
        for &(kind, moment) in &shown.moments {
            let is_counter = matches!(kind, Kind::Number { place } if self.counters.contains(&place));
            if !is_counter && seen.insert(moment.key) && self.claim(sweep, &run, &spells, kind, moment) {
                first_ns.get_or_insert(moment.at_ns);
            }
        }
        let cluster = run.cluster;
        if let Some(first_ns) = first_ns {
            let moments = self.moments_to_keep(&shown, first_ns.max(self.rules[sweep].start_ns()));
            self.states.insert(
                cluster,
                State {
                    run,
                    sweep,
                    moments,
                    interrupted: shown.interrupted,
                    losses: 0,
                    calmed: BTreeSet::new(),
                    draws: record.members.iter().any(|member| member.draws),
                    spells,
                },
            );
        }
        if forgot || first_ns.is_some() {
            self.prune();
        }
        self.runs().any(|run| run == cluster)
    }

    /// Counts a feedback signal that a run showed, and says whether it is now that run's.
    fn claim(&mut self, sweep: usize, run: &Run, spells: &Spells, kind: Kind, moment: Moment) -> bool {
        let faults_before = run.faults_by(moment.at_ns);
        let rules = &self.rules[sweep];
        // A spell is no hindrance to a sweep that only varies randomness.
        let open_ns = if rules.sweep.actions.is_empty() { moment.at_ns } else { spells.open_ns(moment.at_ns) };
        let dead_end = !rules.has_room(faults_before, open_ns);
        let cost = Cost { dead_end, faults_before, disturbed: run.faults_that_happened() > faults_before };
        // Shapes of line must find room after the lesser feedback signals have filled theirs.
        let room = if kind == Kind::Event { MAX_SIGNS } else { MAX_SIGNS / 2 };
        let is_new = !self.signs.contains_key(&moment.key);
        if is_new && self.signs.len() >= room {
            return false;
        }
        let new = Sign { kind, hits: 0, tries: 0, tries_of_state: 0, state: None, moment, cost };
        let sign = self.signs.entry(moment.key).or_insert(new);
        let is_its_own =
            run.plan.forks.last().is_none_or(|fork| fork.at_ns <= moment.at_ns && fork.at_ns != moment.drawn_ns + 1);
        sign.hits = sign.hits.saturating_add(is_its_own.into());
        let is_stale =
            is_its_own && sign.tries_of_state >= TRIES_PER_STATE && cost.faults_before <= sign.cost.faults_before;
        if dead_end || !(is_new || cost < sign.cost || is_stale) {
            return false;
        }
        (sign.state, sign.moment, sign.cost, sign.tries_of_state) = (Some(run.cluster), moment, cost, 0);
        true
    }

    /// Says whether any of the places was not yet known to hold a counter.
    fn forget_counters(&mut self, places: &[Key]) -> bool {
        let known = self.counters.len();
        self.counters.extend(places.iter().take(MAX_SIGNS.saturating_sub(known)));
        let forgot = self.counters.len() > known;
        if forgot {
            self.signs.retain(|_, sign| !matches!(sign.kind, Kind::Number { place } if self.counters.contains(&place)));
        }
        forgot
    }

    /// The events from a time on. If there are too many, the first few of each kind come first, and rare kinds before others.
    fn moments_to_keep(&self, shown: &Shown, from_ns: u64) -> Vec<Moment> {
        let mut counts = HashMap::<Key, u32>::new();
        let events = shown.moments.iter().filter(|(kind, moment)| *kind == Kind::Event && moment.at_ns >= from_ns);
        let mut ranked = Vec::from_iter(events.map(|&(_, moment)| {
            let nth = *counts.entry(moment.key).and_modify(|count| *count += 1).or_default();
            ((nth, self.signs.get(&moment.key).map_or(u32::MAX, |sign| sign.hits)), moment)
        }));
        ranked.sort_by_key(|(rank, _)| *rank);
        let mut moments = Vec::from_iter(ranked.into_iter().take(MAX_MOMENTS).map(|(_, moment)| moment));
        moments.sort_by_key(|moment| moment.at_ns);
        moments
    }

    /// Lets go of the states that have no feedback signal left, and of the least promising if there are too many.
    fn prune(&mut self) {
        let weights = self.weights_of_states();
        self.states.retain(|cluster, _| weights.contains_key(cluster));
        let least = weights.iter().min_by(|one, other| one.1.1.total_cmp(&other.1.1));
        if let Some((&cluster, _)) = least.filter(|_| self.states.len() > MAX_STATES) {
            self.give_up(cluster);
        }
    }

    fn give_up(&mut self, cluster: ClusterId) {
        self.states.remove(&cluster);
        for sign in self.signs.values_mut().filter(|sign| sign.state == Some(cluster)) {
            (sign.state, sign.tries_of_state) = (None, TRIES_PER_STATE);
        }
    }

    /// A run from this state was lost. If it could not follow the recording, no later one tries to.
    pub fn distrust(&mut self, cluster: ClusterId, could_not_follow: bool) {
        self.last_boots.retain(|_, boot| boot.run.as_ref().is_none_or(|run| run.cluster != cluster));
        let Some(state) = self.states.get_mut(&cluster) else { return };
        state.losses += 1;
        state.run.replayable &= !could_not_follow;
        if state.losses >= MAX_LOSSES {
            self.give_up(cluster);
        }
    }
}
