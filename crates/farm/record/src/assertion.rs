//! What became of the assertions that members reported.

use serde::{Deserialize, Serialize};

/// As Antithesis's SDKs have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum AssertionKind {
    Always,
    AlwaysOrUnreachable,
    Sometimes,
    Reachable,
    Unreachable,
}

/// Its kind and message name it, whichever members report it. One that was only declared has no times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Assertion {
    pub kind: AssertionKind,
    pub message: String,
    /// As `FILE:LINE`.
    pub location: Option<String>,
    pub first_reached_ns: Option<u64>,
    pub first_true_ns: Option<u64>,
    /// It fails the episode: an `always` was false, or an `unreachable` was reached.
    pub broken: bool,
    /// The pattern of the episode's `mute` that kept it from doing so.
    #[serde(default)]
    pub muted_by: Option<String>,
    /// How often it was reached with its condition true, and how often with it false.
    #[serde(default)]
    pub times_true: u64,
    #[serde(default)]
    pub times_false: u64,
}

impl Assertion {
    /// `hit` is when it was reached and whether its condition was true, unless it is only declared.
    pub fn new(kind: AssertionKind, message: String, hit: Option<(u64, bool)>) -> Self {
        let [true_ns, false_ns] = [true, false].map(|wanted| hit.filter(|it| it.1 == wanted).map(|(at_ns, _)| at_ns));
        Self {
            kind,
            message,
            location: None,
            first_reached_ns: true_ns.or(false_ns),
            first_true_ns: true_ns,
            broken: false,
            muted_by: None,
            times_true: true_ns.is_some().into(),
            times_false: false_ns.is_some().into(),
        }
    }

    pub fn key(&self) -> (AssertionKind, &str) {
        (self.kind, &self.message)
    }

    /// Adds it to a list that is in the order of keys. The order in which they are added does not show.
    pub fn add_to(self, list: &mut Vec<Self>) {
        fn least<T: Ord>(first: Option<T>, second: Option<T>) -> Option<T> {
            first.into_iter().chain(second).min()
        }
        match list.binary_search_by_key(&self.key(), Self::key) {
            Err(place) => list.insert(place, self),
            Ok(place) => {
                let known = &mut list[place];
                known.location = least(known.location.take(), self.location);
                known.first_reached_ns = least(known.first_reached_ns, self.first_reached_ns);
                known.first_true_ns = least(known.first_true_ns, self.first_true_ns);
                known.muted_by = least(known.muted_by.take(), self.muted_by);
                known.broken |= self.broken;
                known.times_true = known.times_true.saturating_add(self.times_true);
                known.times_false = known.times_false.saturating_add(self.times_false);
            }
        }
    }
}

/// In how many runs each thing became of an assertion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AssertionCount {
    pub kind: AssertionKind,
    pub message: String,
    pub held: u64,
    /// Muted or not.
    pub broke: u64,
    /// It is a `sometimes`, and was reached only with its condition false.
    pub never_true: u64,
    pub unreached: u64,
}

/// The assertions of many runs.
#[derive(Default, Serialize, Deserialize)]
pub struct AssertionTable {
    runs: u64,
    /// In the order of their keys.
    rows: Vec<AssertionCount>,
}

impl AssertionTable {
    const MAX_ROWS: usize = 10_000;

    /// Adds one run's.
    pub fn add(&mut self, assertions: &[Assertion]) {
        self.runs += 1;
        for assertion @ &Assertion { kind, .. } in assertions {
            let place = match self.rows.binary_search_by_key(&assertion.key(), |row| (row.kind, &row.message)) {
                Ok(place) => place,
                Err(_) if self.rows.len() == Self::MAX_ROWS => continue,
                Err(place) => {
                    let message = assertion.message.clone();
                    self.rows.insert(
                        place,
                        AssertionCount { kind, message, held: 0, broke: 0, never_true: 0, unreached: 0 },
                    );
                    place
                }
            };
            let row = &mut self.rows[place];
            match assertion.first_reached_ns {
                None => {}
                _ if assertion.broken || assertion.muted_by.is_some() => row.broke += 1,
                _ if kind == AssertionKind::Sometimes && assertion.first_true_ns.is_none() => row.never_true += 1,
                _ => row.held += 1,
            }
        }
    }

    pub fn counts(&self) -> Vec<AssertionCount> {
        let unreached = |row: &AssertionCount| self.runs.saturating_sub(row.held + row.broke + row.never_true);
        self.rows.iter().map(|row| AssertionCount { unreached: unreached(row), ..row.clone() }).collect()
    }
}
