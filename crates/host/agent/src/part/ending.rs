//! The end of a part: its results, its last files and its record.

use super::{
    Flow, PartRunner,
    handle::{ChannelAct, PartEndpoint, Request},
    world::{Ending, Power},
};
use crate::{Answer, ChannelEvent, ChannelTarget, Command, State, capture::Results, peer::Peers};
use lockstep_barrier::Event;
use lockstep_record::{Outcome, signs};
use std::sync::atomic::Ordering;

/// A kernel that takes this many turns in a row to read files without a word is stuck.
const MAX_SILENT_TURNS: u32 = 1000;

impl PartRunner {
    pub(super) fn end(mut self, mut ending: Ending, endpoint: &PartEndpoint) {
        if ending.outcome != Outcome::ClusterFailed
            && let Err(failure) = self.wind_down().and_then(|()| self.finish_recording(&ending))
        {
            ending = failure;
        }
        ending = self.world.settle(ending);
        self.slots.iter_mut().for_each(|slot| slot.console.finish());
        // A verdict rests on the warps before it, so it does not leave unless they are durable.
        if let Err(error) = self.close_log().and_then(|()| self.write_out())
            && ending.outcome != Outcome::ClusterFailed
        {
            ending = error.into();
        }
        let _ = self.set_running(false);
        let mut record = Box::new(self.snapshot());
        if self.world.plan.episode.signs {
            signs::read_all(&self.folder, &mut record);
        }
        record.culprit = ending.culprit.map(|index| self.world.plan.names[usize::from(index)].clone());
        (record.outcome, record.reason) = (Some(ending.outcome), ending.reason);

        // Dropping the streams without a goodbye is what tells peers of a failure.
        let peers = Some(self.into_peers()).filter(|_| ending.outcome != Outcome::ClusterFailed);
        endpoint.mailbox.gauges.memory_bytes.store(0, Ordering::Relaxed);
        endpoint.state.send_replace(State::Ended(record.clone()));
        peers.into_iter().for_each(Peers::close);
        while !endpoint.mailbox.removed.load(Ordering::Relaxed) {
            for request in endpoint.requests.try_iter() {
                if let Request::Command(Command::Record, answer) = request {
                    let _ = answer.send(Ok(Answer::Record(record.clone())));
                }
            }
            endpoint.mailbox.sleep([], None);
        }
    }

    /// A failure can come between a warp and its logging, and the log is whole only with it.
    fn close_log(&mut self) -> std::io::Result<()> {
        while let Some(event) = self.barrier.next_event() {
            if let Event::Warp(warp) = event {
                self.log_warp(warp)?;
            }
        }
        self.log.close()
    }

    /// Lets go of the guests, and of all else that an ended part does not need.
    fn into_peers(self) -> Peers {
        self.peers
    }

    /// Hears each member's last words, and collects its results.
    fn wind_down(&mut self) -> Flow {
        // Peers need the stop that ended the cluster. One that has gone since cannot change the verdict.
        let _ = self.send_messages();
        let now_ns = self.barrier.now_ns();
        for slot in 0..self.world.members.len() {
            if matches!(self.world.members[slot].power, Power::Waiting { .. }) {
                continue;
            }
            self.world.members[slot].power_off(Some(false), now_ns);
            self.await_power_off(slot)?;
            let plan = self.world.plan.clone();
            let spec = &plan.episode.members[usize::from(self.world.members[slot].record.index)];
            let mut results = Results::new(self.folder.join("results").join(&spec.name));
            for path in &spec.results {
                self.log.flush()?;
                if let Err(why) = self.collect(slot, path, &mut results)? {
                    self.world.members[slot].add_notice(now_ns, &format!("{path} was not collected in full: {why}"));
                }
            }
            self.record_results(slot, results.digest())?;
        }
        Ok(())
    }

    fn collect(&mut self, slot: usize, path: &str, results: &mut Results) -> Flow<Result<(), String>> {
        let (id, (_input, mut output)) = self.open_channel(slot, ChannelTarget::ReadFiles { path: path.to_owned() });
        let mut silent_turns = 0;
        let result = loop {
            let stored = match output.events.try_recv() {
                Ok(ChannelEvent::Closed(result)) => break result.map(drop),
                Ok(ChannelEvent::File { path }) => results.begin(&path),
                Ok(ChannelEvent::Output { bytes, .. }) => {
                    self.act_on_channel(id, ChannelAct::Taken(bytes.len() as u32));
                    results.write(&bytes)
                }
                Err(_) if silent_turns == MAX_SILENT_TURNS => break Err("its kernel did not answer".to_owned()),
                Err(_) => {
                    silent_turns += 1;
                    self.still_turn(slot)?;
                    continue;
                }
            };
            silent_turns = 0;
            match stored {
                Err(error) if Results::is_guests_doing(&error) => break Err(error.to_string()),
                stored => stored?,
            }
        };
        self.act_on_channel(id, ChannelAct::Close);
        results.end(result.is_ok())?;
        Ok(result)
    }
}
