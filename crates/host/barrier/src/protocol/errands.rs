//! Packets that call no host.
//!
//! A quiet acknowledgement makes a member that awaits none do nothing. So it waits with the token until its host is called
//! anyway, and the cluster only lives through its flight. The member has not moved, and takes it as of its arrival.
//!
//! That member may be due only for the timer that the acknowledgement cancels. Its host is then sent on an *errand*: it
//! takes in what has already arrived, and says when it is due now. That can only be later, so the holder goes on meanwhile.
//! It may even pass the token on, or call that host, which then drops the errand.

use super::{Protocol, Role};
use crate::{
    Local, Packet,
    message::{Body, Standing, Token, Window},
};
use lockstep_device::NEVER;

impl Protocol {
    /// Enters a packet in its host's standing.
    pub(super) fn note_packet(&self, standing: &mut Standing, packet: &Packet) {
        let is_heeded =
            !packet.is_quiet || standing.granted_ns.is_some() || standing.local.awaiting.may_hold(packet.to);
        if is_heeded || packet.arrival_ns >= self.at.now_ns.saturating_add(self.tuning.base_ns) {
            standing.arrival_ns = standing.arrival_ns.min(packet.arrival_ns);
        } else {
            (standing.has_quiet, standing.lands_ns) = (true, standing.lands_ns.max(packet.arrival_ns));
        }
    }

    /// Whether all that waits for a host is acknowledgements that have arrived, and all before it is due.
    pub(super) fn suits_errand(&self, standing: &Standing) -> bool {
        let has_landed = standing.lands_ns < self.at.now_ns.min(standing.local.due_ns);
        has_landed && standing.arrival_ns == NEVER && standing.is_still() && !standing.local.paused
    }

    pub(super) fn send_errands(&mut self, token: &mut Token) {
        for host in self.others() {
            let standing = &token.hosts[host];
            if standing.has_quiet && (standing.local.due_may_lapse || standing.on_errand) && self.suits_errand(standing)
            {
                self.send_errand(token, host);
            }
        }
    }

    pub(super) fn send_errand(&mut self, token: &mut Token, host: usize) {
        let standing = &mut token.hosts[host];
        (standing.has_quiet, standing.on_errand) = (false, true);
        let window = Window { limit_ns: standing.lands_ns + 1, covered_ns: standing.lands_ns };
        let news = self.news_for(token, host);
        self.send(host, Body::Errand(news, window));
    }

    /// Answers an errand that is done. What a client has changed meanwhile still needs a wish, and then a grant.
    pub(super) fn end_errand(&mut self, (holder, number): (usize, u64), vote: Local) -> Local {
        let Local { due_ns, due_may_lapse, awaiting, flight_until_ns, .. } = self.local;
        let vote = Local { due_ns, due_may_lapse, awaiting, flight_until_ns, ..vote };
        self.send(holder, Body::Noted(number, vote));
        vote
    }

    /// An answer is void if the token has left, or if its host has been written to or called since.
    pub(super) fn take_noted(&mut self, from: usize, number: u64, vote: Local) {
        if let Role::Holder(token) = &mut self.role
            && let standing = &mut token.hosts[from]
            && standing.on_errand
            && standing.news == number
        {
            (standing.local, standing.on_errand) = (vote, false);
        }
    }
}
