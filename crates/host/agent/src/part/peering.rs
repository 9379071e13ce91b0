//! Carrying the barrier's messages to and from the cluster's other shards, and waiting for them.

use super::{Flow, Mailbox, real_ns, seating::Seating};
use crate::{
    Host,
    peer::{Peers, SpinWait},
};
use lockstep_barrier::Barrier;
use lockstep_record::Cause;
use lockstep_world::{Ending, Plan};
use std::{io, time::Duration};

/// A shorter wait is spent going round the loop, since waking up would take longer.
const LEAST_SLEEP: Duration = Duration::from_micros(20);

pub struct Peering {
    peers: Peers,
    spin_wait: SpinWait,
    is_spread: bool,
}

impl Peering {
    /// For a shard that is moving here, which meets its peers only once the move is decided.
    pub fn none() -> Self {
        Self { peers: Peers::none(), spin_wait: SpinWait::default(), is_spread: false }
    }

    /// A dial that fails is repeated for `patience`. A cluster that has yet to start needs none: it can start elsewhere.
    pub fn connect(host: &Host, cluster: &str, plan: &Plan, patience: Duration) -> io::Result<Self> {
        let peers = if plan.hosts.len() <= 1 {
            Peers::none()
        } else {
            let network =
                host.0.network.as_ref().ok_or_else(|| io::Error::other("this agent has no link to others"))?;
            // A client's cluster cannot run again, so its streams must not give up on a host before the leader does.
            let more = if plan.steered { plan.episode.patience() } else { Duration::ZERO };
            let patience = if patience.is_zero() { patience } else { patience + more };
            let mut peers =
                Peers::connect(network, cluster, &plan.hosts, plan.part.into(), patience).map_err(io::Error::other)?;
            peers.outlast(crate::peer::LONGEST_CUT + more);
            peers
        };
        Ok(Self { peers, spin_wait: SpinWait::default(), is_spread: plan.is_spread() })
    }

    pub fn receive(&mut self, barrier: &mut Barrier) -> Flow {
        let mut obeyed = Ok(());
        let received = self.peers.receive(|from, message| {
            // Hosts compare their clocks by this reading, so it must be taken after the message has arrived.
            let real_ns = real_ns();
            self.spin_wait.rewarded(real_ns);
            obeyed = obeyed.and_then(|()| barrier.receive(real_ns, from, message));
        });
        obeyed.map_err(|why| Ending::failure(Cause::Broken, why))?;
        received.map_err(|lost| Ending::failure(lost.blame(), lost))
    }

    pub fn send(&mut self, barrier: &mut Barrier) -> Flow {
        while let Some((part, message)) = barrier.next_message() {
            self.peers.send(part, &message);
        }
        self.peers.flush().map_err(|lost| Ending::failure(lost.blame(), lost))
    }

    /// The shard has had something else to do.
    pub fn note_busy(&mut self) {
        self.spin_wait.interrupted();
    }

    /// Waits until `until_real_ns` at most, for a peer or a client.
    pub fn wait(
        &mut self,
        mailbox: &Mailbox,
        seating: &mut Seating,
        real_ns: u64,
        until_real_ns: u64,
    ) -> io::Result<()> {
        let left = Duration::from_nanos(until_real_ns.saturating_sub(real_ns));
        let left = left.min(self.peers.flush_due_in().unwrap_or(Duration::MAX));
        if self.spin_wait.stay_awake(real_ns) {
            seating.urgency.relax()?;
            std::thread::yield_now();
        } else if left >= LEAST_SLEEP {
            if self.is_spread {
                seating.before_sleep()?;
            }
            mailbox.sleep(self.peers.poll_fds(), Some(left));
        }
        Ok(())
    }

    /// Says goodbye, and returns whether all peers did. Dropping it without one is what tells peers of a failure.
    pub fn close(self, is_awaited: impl FnMut() -> bool) -> bool {
        self.peers.close(is_awaited)
    }
}
