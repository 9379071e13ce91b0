//! A shard's loop.

use super::{Flow, PartRunner, fork::Fork, handle::PartEndpoint, real_ns, stop::Stop};
use lockstep_barrier::{Event, Packet};
use lockstep_device::NEVER;
use std::{convert::Infallible, io, num::NonZero};

impl PartRunner {
    pub(super) fn run(&mut self, endpoint: &PartEndpoint) -> Flow<Infallible> {
        self.begin()?;
        loop {
            self.advance(endpoint)?;
        }
    }

    /// Makes the calling thread the shard's.
    pub(super) fn begin(&mut self) -> Flow {
        self.turns.seating.sit()?;
        // While time passes at the real rate, the default slack of 50 µs would make every guest timer that late.
        rustix::thread::set_current_timer_slack(NonZero::new(1)).map_err(io::Error::from)?;
        // A guest wakes this thread just before it sleeps, and preempting it there would cost a third switch.
        lockstep_sandbox::set_preempting(false)?;
        if self.books.world.plan.is_spread() {
            lockstep_sandbox::shorten_time_slice(None)?;
        }
        let is_running = !self.books.world.control.paused;
        self.upkeep.set_running(&mut self.books, &mut self.turns, is_running)?;
        self.books.ask_first_tick();
        Ok(())
    }

    /// One round of the loop. On one host, a round that opens a window makes no system call but the window's own.
    pub(super) fn advance(&mut self, endpoint: &PartEndpoint) -> Flow {
        endpoint.mailbox.removal().map_or(Ok(()), Err)?;
        self.peering.receive(&mut self.books.barrier)?;
        self.books.crash_point("receive");
        let real_ns = real_ns();
        self.turns.page.window.note_flight(self.books.world.flight_until_ns());
        let awaits_reading = self.callers.tell_reading(&mut self.books);
        let mut local = self.books.local(self.callers.want_hold(&self.books.world));
        local.has_input |= awaits_reading;
        self.books.barrier.step(real_ns, local);
        self.books.crash_point("decide");
        let moved = self.take_events(endpoint)?;
        self.books.crash_point("log");
        self.peering.send(&mut self.books.barrier)?;
        self.books.crash_point("send");
        // These come here because the log now holds every warp that the barrier has made, so a flush covers them all.
        self.books.write_out_if_much()?;
        let disturbed = self.serve_callers(endpoint, real_ns)?;
        if disturbed {
            self.turns.called_real_ns = real_ns;
        }
        if let Some(request) = self.callers.fence.take() {
            return self.stay_fenced(endpoint, *request);
        }
        let Self { books, turns, peering, upkeep, callers, .. } = self;
        if real_ns >= upkeep.due_real_ns {
            return upkeep.keep_up(books, turns, real_ns);
        }
        if moved || disturbed || turns.run_window(books, real_ns)? {
            peering.note_busy();
            return Ok(());
        }
        let wake_real_ns = books.barrier.wake_at_real_ns().unwrap_or(NEVER).min(upkeep.due_real_ns);
        books.crash_point("wait");
        peering.wait(&endpoint.mailbox, &mut turns.seating, real_ns, wake_real_ns.min(callers.expiry_real_ns()))?;
        books.report.note_wait(real_ns);
        Ok(())
    }

    /// Returns whether the barrier needs another step before a window or a sleep.
    fn take_events(&mut self, endpoint: &PartEndpoint) -> Flow<bool> {
        let Self { books, turns, upkeep, callers, .. } = self;
        let mut moved = false;
        while let Some(event) = books.next_event()? {
            moved |= !matches!(event, Event::Warp(_));
            match event {
                Event::Warp(_) => {}
                Event::Packet(Packet { from, to, arrival_ns, bytes, .. }) => {
                    books.world.receive(from, to, arrival_ns, &bytes, books.barrier.now_ns(), false);
                }
                Event::Stopped(stop) => {
                    books.log.commit()?;
                    turns.seating.urgency.relax()?;
                    Stop { books, turns, upkeep, callers, at_ns: stop.at_ns }.carry_out(endpoint, &stop.payload)?;
                    books.barrier.set_lookahead(books.world.switch.lookahead_ns());
                    super::failing::tell_early(books, turns, endpoint)?;
                }
            }
        }
        books.log.commit()?;
        Ok(moved)
    }

    /// Returns whether any was served, since more may then be waiting.
    fn serve_callers(&mut self, endpoint: &PartEndpoint, real_ns: u64) -> Flow<bool> {
        let Self { host, books, turns, callers, .. } = self;
        let mut served = callers.serve_waiting(books, turns)?;
        if let Some(request) = callers.next_fork(&books.world) {
            turns.seating.urgency.relax()?;
            let (lease, lease_ms) = (request.lease, request.lease_ms);
            Fork { host, books, turns, cancelled: &endpoint.mailbox.removed }.serve(request)?;
            // However long the copying took, the source is still there to be read. Only the first shard has the lease.
            let _ = callers.renew(lease, lease_ms);
            served = true;
        }
        Ok(served | callers.take_requests(books, turns, endpoint)? | callers.expire_leases(books, real_ns))
    }
}
