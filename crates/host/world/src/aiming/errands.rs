//! Taking a hunt's steps, and hearing how its errands have ended.

use super::{super::World, AsAsked, Due, Hunt, Stage, Step};
use lockstep_device::{ToGuest, service::Errand};
use lockstep_episode::{Action, Fault};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Of an errand's output, if only its last line is wanted.
pub const LAST_WORDS_BYTES: u32 = 400;

#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    pub id: u32,
    pub member: u16,
    /// How often all the member's processes had been ended when it was sent.
    ends: u64,
    what: String,
    /// Its output, or why it failed.
    pub answer: Option<Result<String, String>>,
}

impl Hunt {
    pub(super) fn is_answered(&self) -> bool {
        self.errands.iter().all(|sent| sent.answer.is_some())
    }

    pub(super) fn first_to_fail(&self) -> Option<u16> {
        self.errands.iter().find(|sent| matches!(sent.answer, Some(Err(_)))).map(|sent| sent.member)
    }
}

impl World {
    /// A plain fault has the marks of the one that calls for it.
    pub(super) fn take_steps(&mut self, hunt: &mut Hunt, steps: Vec<Step>, chosen: Vec<u16>, bytes: u32, now_ns: u64) {
        let (source, fault, is_end) = match &hunt.end {
            Some(end) if hunt.stage == Stage::Undoing => (end.source, end.fault.clone(), true),
            _ => (hunt.source, Fault::clone(&hunt.fault), false),
        };
        let (asked, as_root) = (Arc::new(AsAsked { fault, chosen }), matches!(hunt.fault.action, Action::Pods(_)));
        hunt.errands.clear();
        for step in steps {
            match step {
                Step::Fault(action) => {
                    let Fault { optional, by_caller, overlap, .. } = asked.fault;
                    let (optional, overlap) = (optional || is_end, overlap.filter(|_| hunt.fault.aim.is_none()));
                    let marked = Fault { id: hunt.id, drawn: hunt.fault.drawn, ..Fault::new(now_ns, action) };
                    let fault = Fault { is_end, optional, by_caller, overlap, ..marked };
                    if !is_end || self.is_in_force(&fault.action, hunt.key()) {
                        self.aiming.due.push_back(Due { fault, source, asked: asked.clone() });
                    }
                }
                Step::Errand { member, command, what } => {
                    let (id, life) = (self.next_aiming_id(), self.life(member));
                    let answer = (!life.is_powered(now_ns)).then(|| Err("it was off".to_owned()));
                    hunt.errands.push(Sent { id, member, ends: life.ends(), what, answer });
                    if life.is_powered(now_ns) {
                        let errand = Errand { id, command, as_root, kept_bytes: bytes };
                        self.tell(member, now_ns, &ToGuest::RunErrand(errand));
                    }
                }
            }
        }
    }

    pub(super) fn next_aiming_id(&mut self) -> u32 {
        self.aiming.last_id = self.aiming.last_id.wrapping_add(1);
        self.aiming.last_id
    }

    pub(in super::super) fn hear_errand(&mut self, member: u16, id: u32, code: i32, output: &[u8]) {
        let output = String::from_utf8_lossy(output);
        let answer = match output.lines().rfind(|line| !line.trim().is_empty()) {
            _ if code == 0 => Ok(output.to_string()),
            Some(line) => {
                let line = line.trim_start_matches("lockstep: ");
                Err(format!("{}, exit code {code}", &line[..line.floor_char_boundary(LAST_WORDS_BYTES as usize)]))
            }
            None => Err(format!("exit code {code}")),
        };
        let errands = self.aiming.hunts.iter_mut().flat_map(|hunt| &mut hunt.errands);
        errands.filter(|sent| (sent.id, sent.member) == (id, member)).for_each(|sent| {
            sent.answer.get_or_insert_with(|| answer.clone());
        });
    }

    pub(super) fn give_up_errands(&mut self, hunt: &mut Hunt, now_ns: u64) {
        let is_late = matches!(hunt.stage, Stage::Asking { until_ns, .. } if until_ns <= now_ns || hunt.is_ended());
        for sent in hunt.errands.iter_mut().filter(|sent| sent.answer.is_none()) {
            if self.life(sent.member).ends() != sent.ends {
                sent.answer = Some(Err("its processes were ended".into()));
            } else if is_late {
                sent.answer = Some(Err("it took too long".into()));
                self.tell(sent.member, now_ns, &ToGuest::KillErrand { id: sent.id });
            }
        }
    }

    /// Those of a hunt's errands.
    pub(super) fn failures<'a>(&'a self, hunt: &'a Hunt) -> impl Iterator<Item = String> {
        hunt.errands.iter().filter_map(|Sent { member, what, answer, .. }| {
            let (name, why) = (&self.plan.names[usize::from(*member)], answer.as_ref()?.as_ref().err()?);
            Some(format!("{name} could not {what} ({why})"))
        })
    }
}
