//! A round of placing: brings what has changed up to date, and then gives batches their turns.

use super::{giving_way::make_way, replicas, round::Round};
use crate::farm::{
    batches::Batches,
    leader::Leader,
    state::{Backoff, Farm},
};
use lockstep_api::Team;
use lockstep_placing::{Claim, Shares};
use std::{cmp::Reverse, collections::BTreeSet, mem::take, sync::Arc, time::Instant};

/// A round holds the farm's lock, so it ends after this many turns.
const MOST_TURNS: usize = 256;

const BEHIND: &str = "the farm is overloaded with clusters that are starting or handing in their results";

/// When the next round is due, if nothing changes.
#[derive(Debug, PartialEq)]
pub enum Next {
    AtOnce,
    Soon,
    Never,
}

/// Gives out free run slots.
pub fn hold_round(leader: &Arc<Leader>, farm: &mut Farm) -> Next {
    farm.plan();
    for (batch, root) in take(&mut farm.agenda.jobs) {
        replicas::tend(leader, farm, &batch, root);
    }
    farm.agenda.rotate(farm.plan.room.has_open_host());
    let mut batches = farm.take_batches_to_look_at();
    for id in &batches {
        if farm.batches.get(id).is_some_and(|batch| batch.queue.is_some()) {
            Batches::of(leader).end_if_over(farm, id);
        }
    }
    farm.plan();
    batches.extend(farm.take_batches_to_look_at());
    let now = Instant::now();
    batches.iter().for_each(|id| farm.renew_claim(id, now));
    for team in take(&mut farm.agenda.teams) {
        farm.agenda.turns.set_quota(&team, farm.quota(&team));
    }
    if let Some(extra) = farm.agenda.turns.only().and_then(|batch| farm.last_wave(batch)) {
        farm.plan.room.overbook(0, extra);
    }
    let has_wave = farm
        .agenda
        .last_wave
        .as_ref()
        .is_some_and(|wave| farm.agenda.turns.only().is_some_and(|only| *only == wave.batch));

    let allowance = farm.plan.room.allowance();
    let mut turns = take(&mut farm.agenda.turns);
    let mut round = Round::new(leader, farm);
    round.allow_wave(has_wave);
    let is_cut_short =
        (0..MOST_TURNS).all(|_| !round.is_full() && round.grants() < allowance && give_turn(&mut round, &mut turns));
    let is_held_back = round.grants() >= allowance;
    if round.is_full() {
        // A base run may still have to be forked, or a small cluster may pass. The rotation finds those that did not change.
        let mut rest = turns.among(&batches);
        while give_turn(&mut round, &mut rest) {}
    }
    let keepers = round.end();
    turns.end_round();
    farm.agenda.turns = turns;
    // A turn that gave a batch nothing is no reason for another.
    farm.batches.take_changed();
    make_way(leader, farm, &keepers);
    match is_cut_short {
        true => Next::AtOnce,
        false if is_held_back || farm.agenda.needs_rotation() => Next::Soon,
        false => Next::Never,
    }
}

/// Says whether anyone was left to have one.
fn give_turn(round: &mut Round, turns: &mut Shares<String>) -> bool {
    let Some(claim) = turns.take() else { return false };
    match round.serve(&claim.claimant, claim.held) {
        Ok(served) => turns.grant(claim, served),
        Err(why) => turns.pass(claim, why),
    }
    true
}

impl Farm {
    fn take_batches_to_look_at(&mut self) -> BTreeSet<String> {
        let mut batches = take(&mut self.agenda.batches);
        batches.extend(self.batches.take_changed());
        batches
    }

    /// Puts a batch in line if it has something to start, and otherwise takes it out.
    fn renew_claim(&mut self, id: &String, now: Instant) {
        let (team, held) = (Team::of_batch(id), self.plan.running.count(id));
        let capped = if held == 0 { self.why_capped(&team, 1) } else { None };
        let claim = self.batches.get_mut(id).and_then(|batch| {
            let (may_have_work, since_ns) = (batch.may_have_work(), batch.record.submitted_at_ns);
            let (queue, priority) = (batch.queue.as_mut()?, Reverse(batch.record.priority));
            let backoff = queue.backoff.as_ref().filter(|backoff| backoff.holds(now));
            let hindrance = capped.or_else(|| (self.plan.room.allowance() == 0).then(|| BEHIND.to_owned()));
            queue.waiting_for = backoff.and_then(Backoff::describe).or(hindrance.filter(|_| may_have_work));
            let claim = || Claim { priority, held, served: queue.served, since_ns, claimant: id.clone() };
            Some((may_have_work && backoff.is_none()).then(claim))
        });
        self.agenda.note_live(id, claim.is_some());
        match claim.flatten() {
            Some(claim) => self.agenda.turns.set(&team, claim),
            None => self.agenda.turns.withdraw(id),
        }
        self.agenda.teams.insert(team);
    }
}
