//! A part's loop.

use super::{Flow, PartRunner, handle::PartEndpoint, real_ns, world::Ending};
use lockstep_barrier::{Event, Local, Packet};
use lockstep_device::{NEVER, QuietAcks};
use std::{io, sync::atomic::Ordering, time::Duration};

/// A shorter wait is spent going round the loop, since waking up would take longer.
const LEAST_SLEEP: Duration = Duration::from_micros(20);

impl PartRunner {
    /// One round of the loop. On one host, a round that opens a window makes no system call but the window's own.
    pub(super) fn advance(&mut self, endpoint: &PartEndpoint) -> Flow {
        self.removal().map_or(Ok(()), Err)?;
        self.receive_messages()?;
        self.crash_point("receive");
        let real_ns = real_ns();
        let local = self.local();
        self.barrier.step(real_ns, local);
        self.crash_point("decide");
        let moved = self.take_events(endpoint)?;
        self.crash_point("log");
        self.send_messages()?;
        self.crash_point("send");
        // These come here because the log now holds every warp that the barrier has made, so a flush covers them all.
        self.write_out_if_much()?;
        let disturbed = self.serve_callers()? | self.take_requests(endpoint)? | self.expire_leases(real_ns);
        if real_ns >= self.upkeep.due_real_ns {
            return self.keep_up(real_ns);
        }
        if moved || disturbed || self.run_window(real_ns)? {
            self.spin_wait.interrupted();
            return Ok(());
        }
        let wake_real_ns = self.upkeep.due_real_ns.min(self.callers.expiry_real_ns());
        let left_ns = self.barrier.wake_at_real_ns().unwrap_or(NEVER).min(wake_real_ns).saturating_sub(real_ns);
        let left = Duration::from_nanos(left_ns).min(self.peers.flush_due_in().unwrap_or(Duration::MAX));
        self.crash_point("wait");
        if self.spin_wait.stay_awake(real_ns) {
            std::thread::yield_now();
        } else if left >= LEAST_SLEEP {
            self.sleep(left)?;
        }
        self.record.real_time.waiting_ns += (super::real_ns() - real_ns).min(self.upkeep.running_ns());
        Ok(())
    }

    /// It blames no member, since a part is also removed when another has lost one.
    pub(super) fn removal(&self) -> Option<Ending> {
        self.mailbox.removed.load(Ordering::Relaxed).then(|| Ending::failure("the cluster was removed"))
    }

    /// The whole cluster waits for a part that a peer has woken, so it does not wait for whoever has its core meanwhile.
    fn sleep(&mut self, most: Duration) -> io::Result<()> {
        if self.world.plan.is_spread() {
            self.seating.before_sleep();
        }
        let set_preempting =
            |on| if self.world.plan.is_spread() { lockstep_sandbox::set_preempting(on) } else { Ok(()) };
        set_preempting(true)?;
        self.mailbox.sleep(self.peers.poll_fds(), Some(most));
        set_preempting(false)
    }

    /// What the barrier needs to know of this part's members.
    fn local(&mut self) -> Local {
        self.page.window.note_flight(self.world.flight_until_ns());
        let mut local = Local {
            flight_until_ns: self.world.flight_until_ns(),
            due_ns: self.world.own_deadline_ns(),
            held: self.callers.want_hold(),
            log_full: !self.log.has_room(),
            paused: self.world.control.paused || self.world.control.is_stopped_for_fork(),
            ..Local::default()
        };
        for member in &mut self.world.members {
            if member.inbox.has_outside() && self.barrier.is_awake() {
                member.inbox.stamp(self.barrier.now_ns());
            }
            local.has_input |= member.inbox.has_outside();
            if member.due_ns() < local.due_ns {
                (local.due_ns, local.due_may_lapse) = (member.due_ns(), member.due_may_lapse());
            }
            if member.activity.quiet_acks == QuietAcks::AWAITED {
                local.awaiting.insert(member.record.index);
            }
            local.busy_until_ns = local.busy_until_ns.max(member.activity.busy_until_ns);
            local.flushing |= member.activity.flushing;
        }
        local
    }

    /// Returns whether the barrier needs another step before a window or a sleep.
    fn take_events(&mut self, endpoint: &PartEndpoint) -> Flow<bool> {
        let mut moved = false;
        while let Some(event) = self.barrier.next_event() {
            moved |= !matches!(event, Event::Warp(_));
            match event {
                Event::Warp(warp) => self.log_warp(warp)?,
                Event::Packet(Packet { from, to, arrival_ns, bytes, .. }) => {
                    self.world.receive(from, to, arrival_ns, &bytes, self.barrier.now_ns());
                }
                Event::Stopped(stop) => {
                    self.log.commit()?;
                    self.stopped(endpoint, stop.at_ns, &stop.payload)?;
                    self.barrier.set_lookahead(self.world.switch.lookahead_ns());
                }
            }
        }
        self.log.commit()?;
        Ok(moved)
    }

    pub(super) fn log_warp(&mut self, warp: lockstep_barrier::Warp) -> io::Result<()> {
        self.record.gaps.record(warp.to_ns - warp.from_ns);
        self.record.timeline.add_skipped(warp.from_ns, warp.to_ns);
        self.log.append(warp)
    }

    fn receive_messages(&mut self) -> Flow {
        let mut obeyed = Ok(());
        let received = self.peers.receive(|from, message| {
            // Hosts compare their clocks by this reading, so it must be taken after the message has arrived.
            let real_ns = real_ns();
            self.spin_wait.rewarded(real_ns);
            obeyed = obeyed.and_then(|()| self.barrier.receive(real_ns, from, message));
        });
        obeyed.map_err(Ending::failure)?;
        received.map_err(Ending::failure)
    }

    pub(super) fn send_messages(&mut self) -> Flow {
        while let Some((part, message)) = self.barrier.next_message() {
            self.peers.send(part, &message);
        }
        self.peers.flush().map_err(Ending::failure)
    }
}
