//! A hunt's way from its request to its end.

use super::{
    super::{
        World,
        ledger::Effect,
        life::{Author, Life},
    },
    End, Hunt, Miss, Stage, Step, Strike,
    errands::LAST_WORDS_BYTES,
    pods, roles,
};
use lockstep_device::ToGuest;
use lockstep_episode::{Action, Fault, PodAction, RUNS_OWN_IDS, limits::MAX_FAULTS};
use lockstep_node_plan::pods::MET;
use lockstep_record::{Event, EventKind, FaultSource};

const NO_PACKET: &str = "no packet met it: check its labels and `peers`, or make it last longer";

impl World {
    /// The next plain fault that a hunt has come to. Take them all after each fault and request, and at the end of a stop.
    pub fn next_chosen(&mut self, now_ns: u64) -> Option<(Fault, FaultSource)> {
        if self.aiming.due.is_empty() {
            self.tend_hunts(now_ns);
        }
        self.aiming.taken = self.aiming.due.pop_front();
        self.aiming.taken.as_ref().map(|due| (due.fault.clone(), due.source))
    }

    /// Takes in a plain fault of the plan, and says whether it must wait for a hunt. It then becomes one, or the end of one.
    pub(in super::super) fn holds_back(&mut self, fault: &Fault) -> bool {
        if fault.aim.is_some() || fault.by_caller {
            return false;
        } else if fault.is_end {
            return self.give_end(fault, FaultSource::Episode);
        }
        let must_wait = self.aiming.hunts.iter().rev().any(|hunt| hunt.holds_up(fault));
        self.aiming.hunts.extend(must_wait.then(|| Hunt::new(fault.clone(), FaultSource::Episode, Stage::Queued)));
        must_wait
    }

    /// Takes in an aimed fault, or its end.
    pub(in super::super) fn aim(&mut self, fault @ &Fault { at_ns, .. }: &Fault, source: FaultSource) {
        let by = Author::of(fault, source);
        if fault.is_end {
            let had_void = self.forget_void_of(fault);
            if !self.give_end(fault, source) && fault.id.is_none() && !had_void {
                self.record_aim(fault.to_line(&self.plan.names), None, source, at_ns);
                self.enter(fault, by, Effect::NothingToUndo("no such fault was in force"));
            }
            return;
        }
        self.note_fault(&fault.action, at_ns);
        self.record_aim(fault.to_line(&self.plan.names), None, source, at_ns);
        if self.aiming.hunts.len() >= MAX_FAULTS {
            return self.enter_miss(fault, by, "too many aimed faults were in force: end some", None);
        }
        // Faults of one time that choose from one group rank it alike, as the links that one line gives must.
        let among = fault.group().map_or(&[][..], |group| &group.among);
        let drawn = self.lineage.entropy(&format!("aim at {at_ns} among {among:?}"));
        let drawn = u64::from_le_bytes(*drawn.first_chunk().expect("it is longer"));
        let seed = fault.aim.as_ref().and_then(|aim| aim.seed).map_or(drawn, u64::from);
        let id = Some(fault.id.unwrap_or_else(|| self.next_aiming_id() | RUNS_OWN_IDS));
        self.aiming.hunts.push(Hunt { id, seed, ..Hunt::new(fault.clone(), source, Stage::Queued) });
    }

    /// Says whether it is the end of a hunt that is not over. A random fault must be over within its sweep's time.
    fn give_end(&mut self, fault: &Fault, source: FaultSource) -> bool {
        let is_its =
            |hunt: &&mut Hunt| hunt.stage < Stage::Undoing && hunt.end.is_none() && fault.is_end_of(&hunt.fault);
        let hunts = self.aiming.hunts.iter_mut().filter(is_its);
        let Some(hunt) = hunts.min_by_key(|hunt| hunt.fault.id != fault.id) else { return false };
        let counts_from_hit = fault.id.is_some() && !fault.drawn;
        hunt.end = Some(End { fault: fault.clone(), source, counts_from_hit, has_come: false });
        true
    }

    /// A quiet spell ends those that only errands can end. It gives each of them, with its author.
    pub(in super::super) fn end_hunts(&mut self, now_ns: u64) -> Vec<(Fault, Author)> {
        let (latency_ns, mut ended) = (self.plan.episode.latency_ns, Vec::new());
        for hunt in self.aiming.hunts.iter_mut().filter(|hunt| hunt.awaits_errand()) {
            let end = |fault| End { fault, source: FaultSource::Guest, counts_from_hit: false, has_come: false };
            hunt.end = hunt.fault.end_at(now_ns, latency_ns).map(end);
            ended.push((Fault::clone(&hunt.fault), hunt.author()));
        }
        ended
    }

    /// It stops at the first that comes to plain faults, so that the next chooses from what those have left.
    fn tend_hunts(&mut self, now_ns: u64) {
        for nth in 0..self.aiming.hunts.len() {
            let (earlier, hunt) = (&self.aiming.hunts[..nth], &self.aiming.hunts[nth]);
            let is_ending = hunt.end_ns().is_some_and(|end_ns| end_ns <= now_ns);
            let can_go_on = match hunt.stage {
                Stage::Queued => !earlier.iter().rev().any(|earlier| earlier.holds_up(&hunt.fault)),
                Stage::InForce => is_ending || self.is_spent(hunt),
                Stage::Over => false,
                Stage::Asking { .. } | Stage::Hitting | Stage::Watching | Stage::Undoing => true,
            };
            if can_go_on {
                let stand_in = Hunt::new(Fault::new(0, Action::Heal), hunt.source, Stage::Over);
                let mut hunt = std::mem::replace(&mut self.aiming.hunts[nth], stand_in);
                self.tend(&mut hunt, now_ns);
                self.aiming.hunts[nth] = hunt;
            }
            if !self.aiming.due.is_empty() {
                return;
            }
        }
        if !self.aiming.hunts.is_empty() {
            // The verdict may have come a moment ago.
            let earliest_ns = self.verdict_ns().unwrap_or(now_ns.saturating_sub(self.switch.reach_ns()));
            self.aiming.hunts.retain(|hunt| hunt.over_ns.is_none_or(|over_ns| over_ns > earliest_ns));
        }
        self.release_waiters(now_ns);
    }

    /// Whether nothing is left for its end to undo, as when a `heal` or a quiet spell has done that.
    fn is_spent(&self, hunt: &Hunt) -> bool {
        hunt.undoings.iter().all(|step| matches!(step, Step::Fault(end) if !self.is_in_force(end, hunt.key())))
    }

    /// Takes a hunt as far as it can go now. Nothing else changes its stage.
    fn tend(&mut self, hunt: &mut Hunt, now_ns: u64) {
        loop {
            self.let_end_come(hunt, now_ns);
            self.give_up_errands(hunt, now_ns);
            let is_witnessed = hunt.errands.iter().any(|sent| matches!(sent.answer, Some(Ok(_))));
            if hunt.stage == Stage::Watching && (is_witnessed || hunt.is_ended()) {
                for sent in hunt.errands.extract_if(.., |sent| sent.answer.is_none()) {
                    self.tell(sent.member, now_ns, &ToGuest::KillErrand { id: sent.id });
                }
            } else if !hunt.is_answered() || !self.aiming.due.is_empty() {
                return;
            }
            match hunt.stage {
                Stage::Queued => self.ask_for_targets(hunt, now_ns),
                Stage::Asking { from_ns, .. } if now_ns < from_ns && !hunt.is_ended() => return,
                Stage::Asking { .. } => self.strike(hunt, now_ns),
                Stage::Hitting => self.note_hit(hunt, now_ns),
                Stage::Watching if is_witnessed => self.conclude_hunt(hunt, None, now_ns),
                // The errands that end it look for a packet once more.
                Stage::Watching if hunt.is_ended() => self.undo(hunt, now_ns),
                Stage::Watching => {
                    let why = self.failures(hunt).next().unwrap_or_default();
                    self.conclude_hunt(hunt, Some(format!("{why} until a packet came: check its time")), now_ns);
                }
                Stage::InForce if self.is_spent(hunt) => {
                    hunt.holds.drain(..).for_each(|hold| _ = self.aiming.held.remove(&hold));
                    (hunt.stage, hunt.over_ns, hunt.undoings) = (Stage::Over, Some(now_ns), Vec::new());
                }
                Stage::InForce if hunt.is_ended() => self.undo(hunt, now_ns),
                Stage::Undoing => self.conclude_undoing(hunt, now_ns),
                Stage::InForce | Stage::Over => return,
            }
        }
    }

    fn let_end_come(&mut self, hunt: &mut Hunt, now_ns: u64) {
        let is_due = hunt.end_ns().is_some_and(|end_ns| end_ns <= now_ns) && hunt.stage < Stage::Undoing;
        if let Some(end) = hunt.end.as_mut().filter(|end| is_due && !end.has_come) {
            end.has_come = true;
            if end.fault.aim.is_some() {
                self.record_aim(end.fault.to_line(&self.plan.names), None, end.source, now_ns);
            }
        }
    }

    fn ask_for_targets(&mut self, hunt: &mut Hunt, now_ns: u64) {
        let (fault, mut from_ns) = (hunt.fault.clone(), now_ns);
        let answered = self.aiming.last_answers.as_ref();
        let answered = answered.filter(|(other, _)| other.at_ns == fault.at_ns && other.group() == fault.group());
        let (questions, kept_bytes, patience_ns) = match (&fault.action, fault.group(), answered) {
            (_, Some(_), Some((_, answers))) => {
                (hunt.stage, hunt.errands) = (Stage::Asking { from_ns, until_ns: now_ns }, answers.clone());
                return;
            }
            (_, Some(group), None) => {
                // By then all shards have heard of every line that came before the fault.
                from_ns = if self.has_printed_role(group) { fault.at_ns + self.switch.reach_ns() } else { now_ns };
                (self.questions_for_role(group, now_ns), 0, roles::PATIENCE_NS)
            }
            (Action::Pods(pods), None, _) => (self.question_for_pods(pods), pods::FOUND_BYTES, pods::PATIENCE_NS),
            (_, None, _) => (Vec::new(), 0, 0),
        };
        hunt.stage = Stage::Asking { from_ns, until_ns: now_ns + patience_ns };
        self.take_steps(hunt, questions, Vec::new(), kept_bytes, now_ns);
    }

    fn strike(&mut self, hunt: &mut Hunt, now_ns: u64) {
        if now_ns > hunt.fault.at_ns && hunt.fault.group().is_some() && !hunt.is_ended() {
            self.aiming.last_answers = Some((hunt.fault.clone(), hunt.errands.clone()));
        }
        let Strike { titles, chosen, steps, witnesses, holds, undoings } = match self.choose(hunt, now_ns) {
            Ok(strike) => strike,
            Err(miss) => return self.conclude_hunt(hunt, Some(miss), now_ns),
        };
        self.aiming.has_met_draw |= hunt.fault.drawn && !titles.is_empty();
        for (title, member) in titles {
            self.record_aim(title, Some(member), hunt.source, now_ns);
        }
        self.aiming.held.extend(holds.clone());
        hunt.runners.extend(chosen.iter().filter(|_| matches!(hunt.fault.action, Action::Run(_))));
        (hunt.stage, hunt.witnesses, hunt.holds, hunt.undoings) = (Stage::Hitting, witnesses, holds, undoings);
        self.take_steps(hunt, steps, chosen, LAST_WORDS_BYTES, now_ns);
    }

    fn choose(&mut self, hunt: &Hunt, now_ns: u64) -> Result<Strike, Miss> {
        let fault = &*hunt.fault;
        if fault.aim.is_none() {
            let mut strike = Strike::default();
            strike.add_faults(vec![fault.action.clone()], self.plan.episode.latency_ns);
            return Ok(strike);
        } else if hunt.is_ended() {
            return Err("it was ended before it had found its targets: make it last longer".into());
        } else if let Some(why) = self.why_hushed(&Fault { at_ns: now_ns, ..fault.clone() })
            && !hunt.author().asks()
        {
            return Err(format!("{why}: check its time"));
        }
        match (&fault.action, fault.group()) {
            (_, Some(group)) => self.strike_members(hunt, group, now_ns),
            (Action::Pods(pods), None) => self.strike_pods(hunt, pods, now_ns),
            (_, None) => Err("it had nothing to choose from: give it a group".into()),
        }
    }

    fn note_hit(&mut self, hunt: &mut Hunt, now_ns: u64) {
        hunt.hit_ns = Some(now_ns);
        if !hunt.errands.is_empty() {
            self.note_effect(now_ns);
        }
        let (witnesses, failure) = (std::mem::take(&mut hunt.witnesses), self.failures(hunt).next());
        if failure.is_some() || witnesses.is_empty() {
            let miss = failure.map(|why| format!("{why}: check the fault and its time"));
            self.conclude_hunt(hunt, miss, now_ns);
        } else {
            hunt.stage = Stage::Watching;
            self.take_steps(hunt, witnesses, Vec::new(), LAST_WORDS_BYTES, now_ns);
        }
    }

    fn undo(&mut self, hunt: &mut Hunt, now_ns: u64) {
        // All that a fault has done to a pod ends when its node loses power. A cordon is with the API server.
        let ends_with_power = matches!(&hunt.fault.action, Action::Pods(pods) if pods.action != PodAction::Drain);
        let mut undoings = std::mem::take(&mut hunt.undoings);
        undoings.retain(|step| {
            !matches!(step, Step::Errand { member, .. } if ends_with_power && !self.life(*member).is_powered(now_ns))
        });
        if let Some(End { fault: Fault { action, aim: None, .. }, .. }) = &hunt.end {
            undoings = vec![Step::Fault(action.clone())];
        }
        self.note_if_cut_short(hunt, now_ns);
        (hunt.stage, hunt.undo_ns) = (Stage::Undoing, Some(now_ns));
        self.take_steps(hunt, undoings, Vec::new(), LAST_WORDS_BYTES, now_ns);
    }

    /// A random fault ends at its time however late it hit, and may then have tested much less than was planned.
    fn note_if_cut_short(&mut self, hunt: &Hunt, now_ns: u64) {
        let is_own = hunt.end.as_ref().is_some_and(|end| end.source == FaultSource::Episode && end.fault.drawn);
        let hit_ns = hunt.hit_ns.filter(|_| is_own && hunt.runners.is_empty() && hunt.concluded_ns.is_some());
        if hit_ns.is_some_and(|hit_ns| hit_ns - hunt.fault.at_ns > (now_ns - hit_ns).max(self.switch.reach_ns())) {
            self.miss(hunt, &hunt.fault, "it took most of its time to find its targets: make it last longer", None);
        }
    }

    /// A run whose fault could not be ended has not tested the recovery, so that is required as the fault is.
    fn conclude_undoing(&mut self, hunt: &mut Hunt, now_ns: u64) {
        if !hunt.errands.is_empty() {
            self.note_effect(now_ns);
        }
        if let Some(why) = Vec::from_iter(self.failures(hunt)).first() {
            let end = Fault { at_ns: now_ns, is_end: true, ..Fault::clone(&hunt.fault) };
            self.miss(hunt, &end, &format!("{why}: check how and when the fault ends"), hunt.first_to_fail());
        }
        let mut outputs = hunt.errands.iter().flat_map(|sent| &sent.answer).flatten();
        let has_acted = hunt.concluded_ns.is_some() || outputs.any(|output| output.contains(MET));
        self.conclude_hunt(hunt, (!has_acted).then(|| NO_PACKET.into()), now_ns);
    }

    fn conclude_hunt(&mut self, hunt: &mut Hunt, miss: Option<Miss>, now_ns: u64) {
        let about = hunt.first_to_fail().filter(|_| hunt.stage == Stage::Hitting);
        (hunt.stage, hunt.errands) = (Stage::InForce, Vec::new());
        hunt.concluded_ns.get_or_insert(now_ns);
        self.note_fault(&hunt.fault.action, now_ns);
        miss.into_iter().for_each(|miss| self.miss(hunt, &hunt.fault, &miss, about));
    }

    /// A random fault may have taken a planned one's targets away, or changed who has their role.
    fn miss(&mut self, hunt: &Hunt, fault: &Fault, miss: &str, about: Option<u16>) {
        let has_met_draw = self.aiming.has_met_draw || self.lives.iter().any(Life::has_met_draw);
        let by = if hunt.author() == Author::File && has_met_draw { Author::Draw } else { hunt.author() };
        self.enter_miss(fault, by, miss, about);
        let why = self.conclude_fault();
        self.keep_for_caller(hunt.source, why);
    }

    fn record_aim(&mut self, text: String, member: Option<u16>, source: FaultSource, at_ns: u64) {
        if self.plan.part == 0 {
            self.record(Event { at_ns, kind: EventKind::Fault, member, text, source: Some(source) });
        }
    }

    /// Whether a fault can find it at work.
    pub(super) fn is_up(&self, member: u16, now_ns: u64) -> bool {
        self.is_awake(member, now_ns) && self.life(member).is_running()
    }

    /// The same, though its command may have ended.
    pub(super) fn is_awake(&self, member: u16, now_ns: u64) -> bool {
        let life = self.life(member);
        life.is_powered(now_ns) && !life.is_down() && life.shutdown().is_none()
    }
}
