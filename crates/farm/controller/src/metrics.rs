//! Prometheus metrics. Most move only at the leader, so sum them over a farm's controllers.

use lockstep_api::{HostState, Record, word};
use lockstep_record::Histogram;
use parking_lot::Mutex;
use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::{
        MetricType,
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use std::sync::{Arc, atomic::AtomicU64};

type Labelled<M> = Family<[(&'static str, String); 1], M>;

#[derive(Default)]
pub struct Metrics {
    episodes: Labelled<Counter>,
    declines: Labelled<Counter>,
    audits: Labelled<Counter>,
    warps: Counter,
    cluster_seconds: Counter<f64, AtomicU64>,
    idle_seconds: Counter<f64, AtomicU64>,
    skipped_seconds: Counter<f64, AtomicU64>,
    pauses: Durations,
    cross_host_pauses: Durations,
    pub queue_waits: Durations,
    carried_bytes: Counter,
    pub retries: Counter,
    pub hosts_lost: Counter,
    pub hosts_closed: Counter,
    pub moves: Counter,
    pub overloaded_seconds: Counter<f64, AtomicU64>,
}

/// The figures that are read at each scrape.
#[derive(Default)]
pub struct Gauges {
    pub leading: bool,
    pub queued: u64,
    pub clusters: usize,
    pub offered_cores: usize,
    pub busy_cores: f64,
    pub wanted_cores: f64,
    pub queued_core_seconds: f64,
    /// Of each host that is heard.
    pub host_clusters: Vec<(String, usize)>,
    pub hosts: Vec<HostState>,
    /// The hosts that get no work though they are heard, and why.
    pub closed: Vec<(String, String)>,
}

impl Metrics {
    pub fn new(carried_bytes: Counter) -> Self {
        Self { carried_bytes, ..Self::default() }
    }

    /// Counts a cluster that has ended for good.
    pub fn count_outcome(&self, record: &Record) {
        self.episodes.get_or_create(&[("outcome", word(record.outcome))]).inc();
    }

    pub fn count_audit(&self, has_repeated: bool) {
        self.audits.get_or_create(&[("result", if has_repeated { "same" } else { "differed" }.to_owned())]).inc();
    }

    pub fn count(&self, record: &Record) {
        self.count_outcome(record);
        let own = lockstep_record::WarpCounts::own(record);
        for (reason, count) in serde_json::json!(own.declined).as_object().into_iter().flatten() {
            self.declines.get_or_create(&[("reason", reason.clone())]).inc_by(count.as_u64().unwrap_or(0));
        }
        self.warps.inc_by(own.warps);
        self.cluster_seconds.inc_by(own.clock_ns as f64 / 1e9);
        self.idle_seconds.inc_by(own.clock_ns.saturating_sub(own.busy_ns) as f64 / 1e9);
        self.skipped_seconds.inc_by(own.skipped_ns as f64 / 1e9);
        self.pauses.0.lock().merge(&own.pauses);
        self.cross_host_pauses.0.lock().merge(&own.cross_host_pauses);
    }

    pub fn encode(&self, now: &Gauges) -> String {
        let gauge = |value: u64| {
            let gauge: Gauge = Gauge::default();
            gauge.set(value as i64);
            gauge
        };
        let hosts = Labelled::<Gauge>::default();
        for state in [HostState::Up, HostState::Draining, HostState::Closed, HostState::Silent, HostState::Lost] {
            let count = now.hosts.iter().filter(|host| **host == state).count();
            hosts.get_or_create(&[("state", word(state))]).set(count as i64);
        }
        let closed = Family::<[(&'static str, String); 2], Gauge>::default();
        for (host, why) in &now.closed {
            // The library writes a label as it is, and a guest may have chosen the path in this one.
            let why = why.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
            closed.get_or_create(&[("host", host.clone()), ("reason", why)]).set(1);
        }
        let host_clusters = Labelled::<Gauge>::default();
        for (host, count) in &now.host_clusters {
            host_clusters.get_or_create(&[("host", host.clone())]).set(*count as i64);
        }
        let mut all = Registry::with_prefix("lockstep");
        all.register("leader", "Whether this controller leads", gauge(now.leading.into()));
        all.register("queued_episodes", "Episodes that wait for room", gauge(now.queued));
        all.register("clusters", "Clusters on hosts", gauge(now.clusters as u64));
        all.register("host_clusters", "Clusters on each host", host_clusters);
        all.register("offered_cores", "Cores of the hosts that take work", gauge(now.offered_cores as u64));
        all.register("busy_cores", "How many of the offered cores are in use", ConstGauge::new(now.busy_cores));
        all.register("wanted_cores", "Further cores on which work could start now", ConstGauge::new(now.wanted_cores));
        all.register("queued_core_seconds", "An estimate of the queued work", ConstGauge::new(now.queued_core_seconds));
        all.register(
            "carried_bytes",
            "Bytes of results and uploads that passed through this controller",
            self.carried_bytes.clone(),
        );
        all.register("hosts", "Agents by state", hosts);
        all.register("hosts_lost", "Agents whose lease ran out, or that started again", self.hosts_lost.clone());
        all.register("closed_host", "An agent that is reachable but gets no work, with the reason", closed);
        all.register(
            "hosts_closed",
            "Times that an agent was closed for its files, speed or results",
            self.hosts_closed.clone(),
        );
        all.register("audits", "Runs that another host has replayed, by result", self.audits.clone());
        all.register("moves", "Clusters that have moved off drained or starved hosts", self.moves.clone());
        all.register("overloaded_seconds", "Time for which the leader was overloaded", self.overloaded_seconds.clone());
        all.register("episodes", "Episodes that have ended, by outcome", self.episodes.clone());
        all.register("retries", "Attempts that were lost and queued again", self.retries.clone());
        all.register("queue_wait_seconds", "The time from submission to launch", self.queue_waits.clone());
        all.register("warps", "Warps of ended clusters", self.warps.clone());
        all.register("declines", "Declined warps of ended clusters, by reason", self.declines.clone());
        all.register("cluster_seconds", "Cluster time of ended clusters", self.cluster_seconds.clone());
        all.register("idle_seconds", "Cluster time in which all members were idle", self.idle_seconds.clone());
        all.register("skipped_seconds", "Cluster time that warps skipped", self.skipped_seconds.clone());
        all.register("pause_seconds", "The real time of each warp", self.pauses.clone());
        all.register(
            "cross_host_pause_seconds",
            "The real time of each warp of a cluster on several hosts",
            self.cross_host_pauses.clone(),
        );
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &all).expect("a string takes any text");
        text
    }
}

/// A histogram that takes in a cluster's million samples at once. It errs upward, by an eighth at most.
#[derive(Clone, Debug, Default)]
pub struct Durations(Arc<Mutex<Histogram>>);

impl Durations {
    pub fn record(&self, duration: std::time::Duration) {
        self.0.lock().record(duration.as_nanos() as u64);
    }
}

impl EncodeMetric for Durations {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let bounds_ns = (3..12).flat_map(|power| [1, 2, 3, 5].map(|digit| digit * 10u64.pow(power)));
        let mut buckets: Vec<_> = bounds_ns.map(|ns| (ns as f64 / 1e9, 0)).chain([(f64::INFINITY, 0)]).collect();
        let (histogram, mut sum) = (self.0.lock(), 0.0);
        for (top_ns, count) in histogram.buckets() {
            let seconds = top_ns as f64 / 1e9;
            let bucket = buckets.partition_point(|(bound, _)| *bound < seconds);
            buckets[bucket].1 += count;
            sum += seconds * count as f64;
        }
        encoder.encode_histogram::<NoLabelSet>(sum, histogram.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
