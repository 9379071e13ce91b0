//! A shard whose cluster is being moved: journal/moving-clusters.md.
//!
//! It is *fenced*: its thread waits here, so it runs no guest, hears no peer and ends no hold. No lease ends that.
//! Only a [`Fence`] lets it go on, and otherwise it waits until it is removed.

use super::{
    Flow, PartRunner, Peering,
    callers::Holds,
    fork::Fork,
    handle::{Mailbox, PartEndpoint, Responder},
};
use crate::{Error, PeerHost, Replay, Saving, State, WARPS_FOLDER, peer::LONGEST_CUT, warp_log};
use lockstep_api::moving::Fenced;
use lockstep_barrier::{Position, Warp};
use lockstep_world::StopReason;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    sync::{Arc, mpsc},
};
use tokio::sync::oneshot;

/// What a shard keeps when it moves, though a fork leaves it behind.
#[derive(Serialize, Deserialize)]
pub struct Remainder {
    fork_stop: u64,
    holds: Box<Holds>,
    log_start: Position,
    warps: Vec<Warp>,
    is_following: bool,
}

pub(crate) enum Role {
    /// The shard has run on this host, and stands at this fork stop.
    Old { fork_stop: u64 },
    /// It has just been restored.
    New { remainder: Remainder, replay: Option<Arc<Replay>> },
}

pub(crate) struct FenceRequest {
    pub role: Role,
    pub answer: Responder<(Fence, Fenced)>,
}

enum Order {
    Save(File, Responder<(Saving, Remainder)>),
    /// The cluster's new hosts and its name among them, if it has moved.
    Lift(Option<(Arc<str>, Vec<PeerHost>)>),
}

/// The only way to a fenced shard.
#[derive(Clone)]
pub struct Fence {
    orders: mpsc::Sender<Order>,
    mailbox: Arc<Mailbox>,
}

impl Fence {
    fn order(&self, order: Order) {
        let _ = self.orders.send(order);
        self.mailbox.wake();
    }

    pub async fn save(&self, to: File) -> Result<Remainder, Error> {
        let (answer, answered) = oneshot::channel();
        self.order(Order::Save(to, answer));
        let (saving, remainder) = answered.await.unwrap_or(Err(Error::Ended))?;
        saving.finish().await.map(|()| remainder)
    }

    /// The move was given up.
    pub fn lift(self) {
        self.order(Order::Lift(None));
    }

    /// Each of these hosts' shards must be given the same name, which no other cluster has had.
    pub fn lift_among(self, name: Arc<str>, hosts: Vec<PeerHost>) {
        self.order(Order::Lift(Some((name, hosts))));
    }
}

impl PartRunner {
    pub(super) fn stay_fenced(&mut self, endpoint: &PartEndpoint, FenceRequest { role, answer }: FenceRequest) -> Flow {
        let fork_stop = match role {
            Role::Old { fork_stop } => match self.callers.give_way_to_move(&self.books, fork_stop) {
                Ok(()) => fork_stop,
                Err(error) => {
                    let _ = answer.send(Err(error));
                    return Ok(());
                }
            },
            Role::New { remainder, replay } => self.take_over(endpoint, remainder, replay)?,
        };
        self.turns.seating.urgency.relax()?;
        self.turns.seating.give_back(&self.turns.slots)?;
        self.turns.settle_bursts(&mut self.books)?;
        self.upkeep.set_running(&mut self.books, &mut self.turns, false)?;
        let (sender, orders) = mpsc::channel();
        let fenced = Fenced { clock_ns: self.books.now_ns(), holds: self.callers.holds().leases_ms() };
        let _ = answer.send(Ok((Fence { orders: sender, mailbox: endpoint.mailbox.clone() }, fenced)));

        let moved = loop {
            endpoint.mailbox.removal().map_or(Ok(()), Err)?;
            match orders.try_recv() {
                Ok(Order::Save(to, answer)) => drop(answer.send(self.save_to_move(endpoint, to, fork_stop)?)),
                Ok(Order::Lift(moved)) => break moved,
                Err(_) => endpoint.mailbox.sleep([], None),
            }
        };
        if let Some((name, hosts)) = moved {
            self.books.change_hosts(hosts, fork_stop);
            self.peering = Peering::connect(&self.host, &name, &self.books.world.plan, LONGEST_CUT)?;
            self.books.ask_next_tick();
        }
        self.callers.restart_holds();
        if self.books.world.plan.part == 0 {
            self.books.ask(StopReason::EndForkStop { id: fork_stop }, None);
        }
        let is_running = !self.books.world.control.paused;
        Ok(self.upkeep.set_running(&mut self.books, &mut self.turns, is_running)?)
    }

    /// The outer error ends the shard.
    fn save_to_move(
        &mut self,
        endpoint: &PartEndpoint,
        to: File,
        fork_stop: u64,
    ) -> Flow<Result<(Saving, Remainder), Error>> {
        let Self { host, books, turns, callers, .. } = self;
        let saving = Fork { host, books, turns, cancelled: &endpoint.mailbox.removed }.save(to, None)?;
        Ok(saving.and_then(|saving| {
            let warp_log::Log { start: log_start, warps, .. } =
                warp_log::read(&books.output.folder.join(WARPS_FOLDER))?;
            let (holds, is_following) = (callers.holds().into(), books.recorder.is_following());
            Ok((saving, Remainder { fork_stop, holds, log_start, warps, is_following }))
        }))
    }

    /// Gives the fork stop at which the cluster stands.
    fn take_over(&mut self, endpoint: &PartEndpoint, remainder: Remainder, replay: Option<Arc<Replay>>) -> Flow<u64> {
        let Remainder { fork_stop, holds, log_start, warps, is_following } = remainder;
        self.books.log.prepend(log_start, &warps)?;
        self.books.recorder.go_on_following(replay.filter(|_| is_following));
        self.callers.take_over(*holds);
        // Whoever waits for a pause must not take the move for one.
        if !self.books.world.control.paused {
            endpoint.state.send_replace(State::Running);
        }
        Ok(fork_stop)
    }
}
