//! What a run's faults went without. A pass shows a fix only if its faults did all that they do when the old programs fail.

use crate::run::met;
use lockstep_episode::{Episode, Fault, Span, units::format_duration};
use lockstep_record::Record;
use serde::{Deserialize, Serialize};

pub const NOT_MET: &str = "came after the verdict, or did nothing";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lacks(Vec<Lack>);

#[derive(Clone, Serialize, Deserialize)]
struct Lack {
    /// The fault's position in the plan, and then 0 for its start or 1 for its recovery action.
    place: [usize; 2],
    /// Without it, the fault did nothing at all.
    need: Option<String>,
    text: String,
}

pub fn describe(fault: &Fault, episode: &Episode, lack: &str) -> String {
    let (line, at) = (fault.to_line(&episode.member_names()), format_duration(fault.at_ns));
    format!("the fault `{line}` at {at} {lack}")
}

impl Lacks {
    pub fn of(spans: &[Span], episode: &Episode, record: &Record) -> Self {
        let (met, names, mut lacks) = (met(episode, record), episode.member_names(), Vec::new());
        for (nth, span) in spans.iter().enumerate() {
            for (edge, fault) in [&span.start].into_iter().chain(&span.end).enumerate() {
                let lack = |need, text| Lack { place: [nth, edge], need, text: describe(fault, episode, text) };
                let unmet = record.unmet_needs.iter().flatten();
                let unmet = unmet.filter(|it| it.at_ns == fault.at_ns && it.fault == fault.to_line(&names));
                match met(fault) {
                    true => lacks.extend(unmet.map(|it| lack(Some(it.need.clone()), &it.lack))),
                    false => lacks.push(lack(None, NOT_MET)),
                }
            }
        }
        Self(lacks)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tells of the first of these that another run did not have too.
    pub fn first_beyond(&self, other: &Self) -> Option<&str> {
        let is_shared =
            |own: &Lack| other.0.iter().any(|it| it.place == own.place && (it.need.is_none() || it.need == own.need));
        self.0.iter().find(|own| !is_shared(own)).map(|own| own.text.as_str())
    }
}
