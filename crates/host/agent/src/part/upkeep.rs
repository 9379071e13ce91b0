//! The chores that go by real time: watching guests' lives and memory, and the limits of real time.

use super::{Books, Flow, Mailbox, Turns, deadline::Due, real_ns};
use lockstep_device::NEVER;
use lockstep_episode::units::format_duration;
use lockstep_record::Cause;
use lockstep_world::{Ending, StopReason};
use std::{
    io,
    sync::{Arc, atomic::Ordering},
};

const PERIOD_NS: u64 = 100_000_000;
/// One member is also measured this often, since a guest that has taken over its kernel need not wait for a turn.
const SPOT_CHECK_NS: u64 = 1_000_000_000;

pub struct Upkeep {
    pub due_real_ns: u64,
    /// A fork's copy that is not committed by then is given up.
    pub commit_by_real_ns: u64,
    mailbox: Arc<Mailbox>,
    asked_cut_off: bool,
    /// How many spans of `SPOT_CHECK_NS` the host's clock had counted at the last check.
    spot_check: u64,
}

impl Upkeep {
    pub fn new(mailbox: &Arc<Mailbox>) -> Self {
        Self {
            due_real_ns: real_ns() + PERIOD_NS,
            commit_by_real_ns: NEVER,
            mailbox: mailbox.clone(),
            asked_cut_off: false,
            spot_check: real_ns() / SPOT_CHECK_NS,
        }
    }

    pub fn keep_up(&mut self, books: &mut Books, turns: &mut Turns, real_ns: u64) -> Flow {
        self.due_real_ns = real_ns + PERIOD_NS;
        if real_ns >= self.commit_by_real_ns {
            return Err(Ending::failure(Cause::Uncommitted, "the fork that made it was not completed"));
        }
        if let Some(ending) = turns.first_death(&books.world) {
            return Err(ending);
        }
        if books.world.control.is_stopped_for_fork() && !books.world.plan.is_spread() {
            self.count_real_time(books, !books.world.control.paused);
        }
        self.check_real_limit(books);
        let check = real_ns / SPOT_CHECK_NS;
        if std::mem::replace(&mut self.spot_check, check) != check && !books.world.members.is_empty() {
            let slot = check as usize % turns.slots.len();
            turns.slots[slot].measure_memory(&books.world, slot)?;
            if !books.world.control.paused {
                turns.check_files_if_due()?;
            }
        }
        self.update_gauges(books, turns);
        Ok(turns.seating.review(&turns.slots, books.world.control.paused, PERIOD_NS)?)
    }

    fn check_real_limit(&mut self, books: &mut Books) {
        if let Some(Due { cause, reason, .. }) = real_limit(books).filter(|due| due.real_ns <= real_ns())
            && !std::mem::replace(&mut self.asked_cut_off, true)
        {
            books.ask(StopReason::CutOff(cause, reason), None);
        }
    }

    pub fn update_gauges(&self, books: &Books, turns: &Turns) {
        let (gauges, position) = (&self.mailbox.gauges, books.barrier.position());
        gauges.clock_ns.store(position.now_ns, Ordering::Relaxed);
        gauges.warps.store(position.seq, Ordering::Relaxed);
        gauges.skipped_ns.store(position.offset_ns, Ordering::Relaxed);
        let guests_bytes: u64 = turns.slots.iter().map(|slot| slot.memory.bytes).sum();
        let books_bytes = books.world.held_bytes() + books.recorder.held_bytes();
        gauges.memory_bytes.store(guests_bytes + books_bytes as u64, Ordering::Relaxed);
        gauges.frozen_bytes.store(turns.frozen_bytes(&books.world), Ordering::Relaxed);
        gauges.processes.store(turns.slots.iter().map(|slot| slot.guest.process_count()).sum(), Ordering::Relaxed);
    }

    /// The time for which the farm holds a cluster at a fork stop is not the cluster's own. The deadline stays set, in case
    /// a peer never lets that stop end, so call this again at each sign that it can.
    pub fn count_real_time(&self, books: &mut Books, running: bool) {
        books.report.set_running(running && !books.world.control.is_stopped_for_fork());
        self.mailbox.deadline.set_limit(real_limit(books).filter(|_| running));
    }

    pub fn set_running(&self, books: &mut Books, turns: &mut Turns, running: bool) -> io::Result<()> {
        self.count_real_time(books, running);
        // Forks and cached base runs go by these figures. Whatever is wrong is found again at the member's next turn.
        for (slot, own) in turns.slots.iter_mut().enumerate() {
            if !running && own.memory.is_stale() {
                let _ = own.measure_memory(&books.world, slot);
            }
        }
        self.update_gauges(books, turns);
        if running {
            return turns.seating.resume(&turns.slots);
        }
        turns.seating.review(&turns.slots, true, PERIOD_NS).and_then(|()| turns.check_files())
    }
}

/// When the cluster reaches its limit of real time if it runs on. Shard 0 keeps that for all.
fn real_limit(books: &Books) -> Option<Due> {
    let limit_ns = books.world.plan.episode.real_limit_ns.filter(|_| books.world.plan.part == 0)?;
    let reason = format!("it reached its limit of {} of real time", format_duration(limit_ns));
    Some(Due {
        real_ns: real_ns().saturating_add(limit_ns.saturating_sub(books.report.wall_ns())),
        cause: Cause::RealLimit,
        reason,
    })
}

#[cfg(test)]
mod tests {
    use crate::{Answer, Command, Host, HostConfig, PartSpec};
    use lockstep_episode::{Episode, Member, Warp};

    #[tokio::test]
    async fn real_time_is_not_counted_at_a_fork_stop_and_is_again_after_it() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = folder.path().join("scratch");
        let host = Host::new(HostConfig { scratch, flush_before_resume: false, cores: None, network: None }).unwrap();
        let episode = Episode { warp: Warp::Off, ..Episode::new("e", vec![Member::new("m", ["sleep", "999"])]) };
        let spec = PartSpec {
            cluster: "c".to_owned(),
            submitted: episode.members.clone(),
            episode,
            replay: None,
            hosts: Vec::new(),
            part: 0,
            placement: vec![0],
            epoch_ns: 0,
            until_ns: None,
            steered: true,
            own_seed: None,
            folder: folder.path().join("part"),
        };
        let part = host.start(spec).unwrap();
        let wall_ns = async || match part.command(Command::Record).await {
            Ok(Answer::Record(record)) => record.wall_ns,
            other => panic!("{other:?}"),
        };
        let Ok(Answer::Lease { lease, .. }) = part.command(Command::ForkStop { lease_ms: 600_000 }).await else {
            panic!("it has not stopped")
        };
        let stopped_ns = wall_ns().await;
        assert_eq!(wall_ns().await, stopped_ns);
        part.command(Command::Release { lease }).await.unwrap();
        // Its answer comes once the fork stop has ended.
        part.command(Command::Resume { until_ns: None }).await.unwrap();
        assert!(wall_ns().await > stopped_ns);
        part.remove().await;
    }
}
