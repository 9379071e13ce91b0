//! A search, which chooses its next jobs by how its last ones ended.

use super::{Job, Keep, Saved, Slot, Snapshot, Source, clock::Clock};
use lockstep_api::{
    BatchState, ClusterId, ErrorKind, Goal, Record, Result, RetrySettings, SearchSettings, SearchStatus, link::Keeping,
};
use lockstep_episode::{Episode, SharedPoint, derive_seed};
use lockstep_search::{Running, Search};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::value::RawValue;
use std::{sync::Arc, time::Duration};

const SNAPSHOT_VERSION: u32 = 1;

/// A search as it is stored. Every later version can read its status, with `S` as something that takes any JSON.
#[derive(Serialize, Deserialize)]
struct Stored<S> {
    version: u32,
    status: SearchStatus,
    #[serde(default)]
    generation: u64,
    #[serde(default)]
    line: u64,
    #[serde(default)]
    past: Vec<(u64, Duration)>,
    elapsed: Duration,
    /// How much of that it has waited for the farm.
    #[serde(default)]
    waited: Duration,
    #[serde(default)]
    has_ended: bool,
    /// Earlier versions did not say.
    was_cancelled: Option<bool>,
    /// Earlier versions left it out of the last.
    search: Option<S>,
}

fn read<'a, S: Deserialize<'a>>(snapshot: &'a RawValue) -> Result<Stored<S>> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let damaged = |why: String| ErrorKind::Damaged.because(format!("its search's state cannot be read: {why}"));
    match serde_json::from_str(snapshot.get()) {
        Ok(Versioned { version }) if version > SNAPSHOT_VERSION => {
            Err(damaged(format!("a later release stored it, in version {version}")))
        }
        _ => serde_json::from_str(snapshot.get()).map_err(|error| damaged(error.to_string())),
    }
}

pub fn status_in(snapshot: &RawValue) -> Result<SearchStatus> {
    Ok(read::<IgnoredAny>(snapshot)?.status)
}

/// Orders a search's snapshots: by how many leaders have gone on from one, and then by its own time.
pub type Rank = (u64, Duration);

/// Which snapshots one has grown from. Its rank does not say, since a leader on an older copy of the store begins another line.
pub struct Descent {
    pub rank: Rank,
    /// Drawn by the leader that stored it. Earlier versions' is 0.
    pub line: u64,
    /// The earlier lines, each with the time at which a later leader went on from it.
    past: Vec<(u64, Duration)>,
}

impl Descent {
    pub fn of(snapshot: &RawValue) -> Result<Self> {
        let Stored { generation, elapsed, line, past, .. } = read::<IgnoredAny>(snapshot)?;
        Ok(Self { rank: (generation, elapsed), line, past })
    }

    /// Whether it has all that the snapshot of this line and rank had.
    pub fn includes(&self, line: u64, rank: Rank) -> bool {
        let own = (self.line, self.rank.1);
        self.rank >= rank && self.past.iter().chain([&own]).any(|it| it.0 == line && it.1 >= rank.1)
    }
}

pub struct Searching {
    generation: u64,
    line: u64,
    past: Vec<(u64, Duration)>,
    search: Search,
    /// No job starts from a base run, or leaves one.
    fresh: bool,
    /// The stages, or the `fork_at`, at which jobs that follow no recording may start.
    shared: Vec<SharedPoint>,
    seed: Option<u64>,
    /// The keys of those points then hold that seed.
    was_seed_given: bool,
    /// How it ended, if a later copy of the store saw it to its end.
    ended: Option<SearchStatus>,
    was_cancelled: bool,
    /// For how long it is to look.
    time: Duration,
    clock: Clock,
    /// It gave no job when it was last asked, and has heard nothing since.
    has_no_job: bool,
}

impl Searching {
    /// [`Search::refusal`] must have nothing against them.
    pub fn new(
        mut episodes: Vec<Episode>,
        settings: SearchSettings,
        retry: Option<RetrySettings>,
        seed: u64,
        date_ns: u64,
        fresh: bool,
    ) -> Self {
        let submitted = episodes[episodes.len() - 1].outline();
        episodes.iter_mut().for_each(|episode| episode.settle(seed, date_ns));
        let (first, last) = (&episodes[0], &episodes[episodes.len() - 1]);
        let mut search = Search::new(last.clone(), settings, derive_seed(last.seed.unwrap_or(seed), "search"));
        if let Some(retry) = &retry {
            search = search.retrying(first, last, retry);
        }
        let time = Duration::from_nanos(settings.for_ns);
        Self {
            generation: 0,
            line: rand::random(),
            past: Vec::new(),
            shared: if fresh { Vec::new() } else { search.shared_points(&submitted) },
            seed: last.seed,
            was_seed_given: submitted.seed.is_some(),
            search,
            fresh,
            ended: None,
            was_cancelled: false,
            time,
            clock: Clock::new(Duration::ZERO, Duration::ZERO),
            has_no_job: false,
        }
    }

    fn elapsed(&self) -> Duration {
        self.clock.elapsed()
    }

    /// Whether a status that it ended with shows that it had more to look for, and time to do so.
    fn stopped_short(&self, status: &SearchStatus) -> bool {
        let wants_more = status.goal == Goal::All || status.goal == Goal::First && status.findings.is_empty();
        wants_more && status.seconds < self.time.as_secs_f64()
    }

    fn found(&self) -> SearchStatus {
        self.ended.clone().unwrap_or_else(|| self.search.status(self.elapsed()))
    }
}

impl Source for Searching {
    fn next(&mut self) -> Option<Job> {
        let next = self.search.next(self.elapsed());
        self.has_no_job = next.is_none();
        let (job, next) = next?;
        let (mut stops_ns, boot) = (next.stops_ns().filter(|_| !self.fresh), next.boot(job));
        let (last, borrows) = (self.shared.last(), self.search.borrows_boot(&next));
        let lockstep_search::Job { mut episode, follow } = next;
        let key = stops_ns.and_then(|_| episode.boot_key(boot));
        let mut points = Vec::from_iter(key.map(|key| SharedPoint::at(0, key)));
        match last.map(|last| last.steps.is_some()) {
            // If no stage is kept, it boots with the search's own seed.
            Some(true) if key.is_none() && follow.is_none() => {
                (points, episode.seed) = (self.shared.clone(), self.seed)
            }
            Some(false) if borrows && (!self.was_seed_given || episode.seed == self.seed) => {
                (points, stops_ns) = (self.shared.clone(), None);
            }
            // The recording may pass through it.
            Some(is_stage) if key.is_some() && (is_stage || follow.is_some_and(|it| it.origin.is_some())) => {
                points.extend(last.map(|last| SharedPoint { takers: Some(0), ..*last }));
            }
            _ => {}
        }
        Some(Job {
            rank: job,
            points,
            stops_ns,
            root: Slot { job, trunk: 0, branch: None },
            file: 0,
            seed: episode.seed.unwrap_or_default(),
            date_ns: episode.date_ns.unwrap_or_default(),
            branches: (0..episode.branches.len() as u32).collect(),
            ancestor: follow,
            episode: Arc::new(episode),
        })
    }

    /// It gives their runs out again as other jobs, whose numbers may be these.
    fn resumes(&self) -> bool {
        false
    }

    fn resume(&mut self, _: Slot) -> Option<Job> {
        None
    }

    fn hear(&mut self, slot: Slot, cluster: ClusterId, record: &Record) -> Keep {
        // A short run may begin and end between two looks.
        self.clock.note(false);
        self.has_no_job = false;
        let elapsed = self.elapsed();
        let keeps = self.search.hear(elapsed, slot.job, slot.branch, cluster, record);
        if let Some(ended) = self.ended.as_mut().filter(|_| keeps) {
            ended.findings = self.search.status(elapsed).findings;
        }
        if keeps { Keep::Run } else { Keep::Nothing }
    }

    /// Its branches differ by their names, and later jobs need only the boot's seed to follow them.
    fn gives_own_seeds(&self) -> bool {
        false
    }

    fn keeping(&self) -> Keeping {
        Keeping::Failures
    }

    fn left(&self) -> Option<u64> {
        None
    }

    fn is_done(&self) -> bool {
        self.search.is_done(self.elapsed())
    }

    fn awaits(&self, slot: Slot) -> bool {
        self.search.awaits(self.elapsed(), slot.job)
    }

    fn begin(&mut self, slot: Slot) {
        self.search.begin(slot.job, slot.branch);
    }

    fn wants(&self, slot: Slot) -> bool {
        self.search.wants(self.elapsed(), slot.job, slot.branch)
    }

    fn watch(&mut self, running: &[Running]) -> Vec<(ClusterId, String)> {
        self.search.watch(self.elapsed(), running)
    }

    fn note_service(&mut self, is_served: bool, has_waiting: bool) {
        self.clock.note(!is_served && (has_waiting || !self.has_no_job));
    }

    fn needs_snapshots(&self) -> bool {
        true
    }

    fn status(&self) -> Option<SearchStatus> {
        Some(self.found())
    }

    fn snapshot(&mut self, end: Option<BatchState>) -> Result<Option<Snapshot>> {
        self.was_cancelled |= end == Some(BatchState::Cancelled);
        let end = end.map(|state| if self.was_cancelled { BatchState::Cancelled } else { state });
        let released = self.search.take_released();
        let stored = Stored {
            version: SNAPSHOT_VERSION,
            status: self.found(),
            generation: self.generation,
            line: self.line,
            past: self.past.clone(),
            elapsed: self.clock.age(),
            waited: self.clock.waited(),
            has_ended: end.is_some() || self.ended.is_some(),
            was_cancelled: Some(self.was_cancelled),
            search: Some(&self.search),
        };
        let rank = (stored.generation, stored.elapsed);
        Ok(Some(Snapshot {
            json: serde_json::to_vec(&stored)?,
            rank,
            line: self.line,
            status: stored.status,
            end,
            released,
        }))
    }

    fn restore(&mut self, saved: Saved) -> Result<Vec<ClusterId>> {
        let Some(snapshot) = saved.snapshot else { return Ok(Vec::new()) };
        let Stored { status, generation, line, past, elapsed, waited, has_ended, was_cancelled, search, .. } =
            read(&snapshot)?;
        (self.generation, self.clock) = (generation + 1, Clock::new(elapsed, waited));
        self.past = past.into_iter().chain([(line, elapsed)]).collect();
        self.ended = (has_ended || search.is_none()).then_some(status);
        self.was_cancelled = was_cancelled.unwrap_or(self.ended.as_ref().is_some_and(|it| self.stopped_short(it)));
        if let Some(search) = search {
            self.search = search;
            self.search.restart();
        }
        let Some(ended) = &self.ended else { return Ok(self.search.kept().collect()) };
        self.search.close();
        Ok(ended.runs().collect())
    }

    fn recover(&mut self, runs: &[ClusterId]) {
        self.search.recover(self.elapsed(), runs);
    }
}
