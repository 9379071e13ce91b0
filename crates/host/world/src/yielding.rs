//! The planned faults that are left out: all in a quiet spell, and random or optional ones that would spoil something else.

use super::{
    World,
    ledger::Effect,
    life::{Author, Life},
};
use lockstep_episode::{Action, Fault};
use std::collections::BTreeSet;

impl World {
    /// Takes in a planned fault, and says whether it is left out. Its recovery action is then left out too.
    pub fn leaves_out(&mut self, fault @ Fault { action, .. }: &Fault) -> bool {
        let latency_ns = self.plan.episode.latency_ns;
        if fault.by_caller {
            return false;
        } else if self.undoes_only_void(fault) || self.takes_back_void_step(fault) {
            return true;
        }
        let stopped = action.member().filter(|_| action.stops_or_starts()).map(|member| self.life(member));
        let why = self.why_hushed(fault).or_else(|| stopped?.why_it_yields(fault)).or_else(|| self.why_no_room(fault));
        let Some(why) = why else {
            self.void.retain(|(void, drawn)| {
                *drawn != fault.drawn || matches!(void, Action::Add(_)) || !void.clashes_with(action)
            });
            return false;
        };
        self.void.extend(action.undoing(latency_ns).map(|_| (action.clone(), fault.drawn)));
        self.enter(fault, if fault.drawn { Author::Draw } else { Author::File }, Effect::LeftOut(why));
        true
    }

    /// The file undoes its faults, and sweeps undo theirs. The file's recovery action also ends what a guest or a
    /// client has in force.
    fn undoes_only_void(&mut self, Fault { action, drawn, .. }: &Fault) -> bool {
        let latency_ns = self.plan.episode.latency_ns;
        let undoes = |earlier: &Action| action.undoes(earlier, latency_ns);
        self.void.extract_if(.., |(void, was_drawn)| was_drawn == drawn && undoes(void)).count() > 0
            && (*drawn || !self.faults_in_force().any(|(earlier, (_, by))| by.asks() && undoes(earlier)))
    }

    /// A random shutdown or reboot is in force until its member is off, which no sweep can foresee.
    fn why_no_room(&self, fault: &Fault) -> Option<&'static str> {
        let overlap = fault.overlap.filter(|_| self.lives.iter().any(|life| life.shutdown().is_some()))?;
        let shutdowns = self.lives.iter().filter_map(Life::shutdown).map(|(_, origin)| origin);
        let origins = self.faults_in_force().map(|(_, origin)| origin).chain(shutdowns);
        // What hits a zone begins at one time, and is one fault.
        let drawn =
            BTreeSet::from_iter(origins.filter(|(since_ns, by)| *by == Author::Draw && *since_ns < fault.at_ns));
        (drawn.len() >= overlap.into()).then_some("an earlier shutdown had outlasted the sweep's `gap`")
    }
}

impl Life {
    /// No random fault ends what somebody else has in force, nor does an optional recovery action end a stop that was
    /// asked for.
    fn why_it_yields(&self, Fault { action, optional, drawn, .. }: &Fault) -> Option<&'static str> {
        let mut planned = self.stops().iter().filter(|stop| stop.authors.iter().any(|by| !by.asks()));
        if let Some(undone) = planned.find(|stop| action.undoes(&stop.action, 0)).filter(|_| *optional) {
            return undone
                .authors
                .iter()
                .any(|by| by.asks())
                .then_some("a guest or a caller has stopped the member too");
        }
        let ended = self.stops().iter().filter(|stop| action.ends(&stop.action)).flat_map(|stop| stop.authors.clone());
        let mut authors = ended.chain(self.shutdown().map(|(_, (_, by))| by));
        (*drawn && authors.any(|by| by != Author::Draw))
            .then_some("the file, a guest or a caller had stopped the member")
    }
}
