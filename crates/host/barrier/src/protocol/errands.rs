//! Packets that call no host.
//!
//! A quiet acknowledgement makes a member that awaits none do nothing. So it waits with the token until its host is called
//! anyway, and the cluster only lives through its flight. The member has not moved, and takes it as of its arrival.
//!
//! That member may be due only for the timer that the acknowledgement cancels. Its host is then sent on an *errand*: it
//! takes in what has already arrived, and says when it is due now. That can only be later, so the holder goes on meanwhile.

use super::{Protocol, Role, require};
use crate::{
    Local, Packet, Violation,
    message::{Body, Standing, Token, Window},
};
use lockstep_device::NEVER;

impl Protocol {
    /// Enters a packet in its host's standing.
    pub(super) fn note_packet(&self, standing: &mut Standing, packet: &Packet) {
        let is_heeded =
            !packet.is_quiet || standing.granted_ns.is_some() || standing.local.awaiting.may_hold(packet.to);
        if is_heeded || packet.arrival_ns > self.at.now_ns.saturating_add(self.tuning.base_ns) {
            standing.arrival_ns = standing.arrival_ns.min(packet.arrival_ns);
        } else {
            (standing.has_quiet, standing.lands_ns) = (true, standing.lands_ns.max(packet.arrival_ns));
        }
    }

    pub(super) fn send_errands(&mut self, token: &mut Token) {
        for host in self.others() {
            let standing = &mut token.hosts[host];
            let has_landed = standing.has_quiet && standing.lands_ns < self.at.now_ns.min(standing.local.due_ns);
            if has_landed && standing.local.due_may_lapse && standing.arrival_ns == NEVER && standing.is_still() {
                standing.call();
                standing.on_errand = true;
                let window = Window { limit_ns: standing.lands_ns + 1, covered_ns: standing.lands_ns };
                let news = self.news_for(token, host);
                self.send(host, Body::Errand(news, window));
            }
        }
    }

    /// Answers an errand that is done. What a caller has changed meanwhile still needs a wish, and then a grant.
    pub(super) fn end_errand(&mut self, holder: usize, vote: Local) -> Local {
        let Local { due_ns, due_may_lapse, awaiting, flight_until_ns, .. } = self.local;
        let vote = Local { due_ns, due_may_lapse, awaiting, flight_until_ns, ..vote };
        self.send(holder, Body::Noted(vote));
        vote
    }

    pub(super) fn take_noted(&mut self, from: usize, vote: Local) -> Result<(), Violation> {
        let Role::Holder(token) = &mut self.role else { return Err(Violation("an answer for a host with no token")) };
        require(std::mem::take(&mut token.hosts[from].on_errand), "an answer to no errand")?;
        token.hosts[from].local = vote;
        Ok(())
    }
}
