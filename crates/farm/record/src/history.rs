//! What is kept of drivers' histories.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The one anomaly of registers.
pub const NONLINEARIZABLE: &str = "nonlinearizable";

/// A history as it was last checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HistoryReport {
    pub name: String,
    pub model: String,
    pub level: String,
    /// How many operations had each outcome.
    pub done: u64,
    pub failed: u64,
    pub unknown: u64,
    /// The commonest few, with their counts.
    pub errors: Vec<(String, u64)>,
    /// The gravest first, with their counts.
    pub anomalies: Vec<(String, u64)>,
    pub periods: Vec<Period>,
}

/// The operations that ended in a span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Period {
    pub start_ns: i64,
    pub length_ns: u64,
    pub done: u64,
    pub failed: u64,
    pub unknown: u64,
    /// The latencies of those that were done.
    pub median_ns: u64,
    pub slowest_ns: u64,
}

impl HistoryReport {
    /// In lines for people.
    pub fn summary(&self) -> Vec<String> {
        let Self { name, model, level, done, failed, unknown, errors, anomalies, .. } = self;
        let listed = |what, counts: &[(String, u64)]| {
            let all = counts.iter().map(|(name, count)| format!("{name} ({count})")).join(", ");
            (!all.is_empty()).then(|| format!("  {what}: {all}"))
        };
        let counts = format!("{name} ({model}, {level}): {done} done, {failed} failed, {unknown} unknown");
        [Some(counts), listed("commonest errors", errors), listed("anomalies", anomalies)]
            .into_iter()
            .flatten()
            .collect()
    }
}

/// The part of a history that shows an anomaly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BrokenHistory {
    pub name: String,
    /// Of a register.
    pub key: String,
    /// A cycle's are in its order, and a register's in that of their calls. Long values are cut.
    pub operations: Vec<ShownOperation>,
    /// Such as `G-single`. Results that lack it are of a register.
    #[serde(default)]
    pub anomaly: Option<String>,
    /// Sentences, which call the operations T1, T2 and so on.
    #[serde(default)]
    pub explanation: Vec<String>,
    /// Its operations' times are only the positions of their lines.
    #[serde(default)]
    pub has_no_times: bool,
}

impl BrokenHistory {
    /// The assertion that it breaks, which is the failure's cause.
    pub fn assertion(&self) -> String {
        match self.anomaly.as_deref() {
            None | Some(NONLINEARIZABLE) => format!("{} is linearizable", self.name),
            Some(anomaly) => format!("{} has no {anomaly}", self.name),
        }
    }

    /// In lines for people: the operations that matter, and then what is wrong with them.
    pub fn summary(&self) -> Vec<String> {
        let line = |(nth, it): (usize, &ShownOperation)| {
            let seconds = |ns: i64| format!("{:.6}s", ns as f64 / 1e9);
            let span = format!("{} to {}", seconds(it.call_ns), it.return_ns.map_or("no answer".to_owned(), seconds));
            let client = it.client.as_ref().map(|client| format!("client {client}"));
            let node = it.node.as_ref().map(|node| format!("on {node}"));
            let notes =
                [client, node, (!self.has_no_times).then_some(span), it.error.clone()].into_iter().flatten().join(", ");
            format!("T{}: {} ({notes})", nth + 1, it.text)
        };
        let operations = self.operations.iter().enumerate().filter(|(_, it)| it.role != Role::Nearby);
        let heading = format!("{} in {}:", self.anomaly.as_deref().unwrap_or(NONLINEARIZABLE), self.name);
        let lines = operations.map(line).chain(self.explanation.iter().cloned());
        [heading].into_iter().chain(lines.map(|line| format!("  {line}"))).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ShownOperation {
    /// Such as `read 7`.
    pub text: String,
    pub call_ns: i64,
    pub return_ns: Option<i64>,
    pub role: Role,
    #[serde(default)]
    pub client: Option<String>,
    #[serde(default)]
    pub node: Option<String>,
    #[serde(default)]
    pub error: Option<String>,
    /// In a cycle, how it comes before the next: `ww`, `wr`, `rw`, `process` or `realtime`.
    #[serde(default)]
    pub edge: Option<String>,
}

impl ShownOperation {
    pub fn new(text: String, call_ns: i64, return_ns: Option<i64>, role: Role) -> Self {
        Self { text, call_ns, return_ns, role, client: None, node: None, error: None, edge: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The history was valid without this one.
    Impossible,
    /// It last showed or set the key's value before that one, or it wrote the value that that one names.
    Conflicting,
    Nearby,
}

/// The file in which a member's histories are kept, as JSON lines.
pub fn file_name(member: &str) -> String {
    format!("{member}.histories")
}
