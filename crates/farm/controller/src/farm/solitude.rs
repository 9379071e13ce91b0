//! A leader that hears no host may itself be the one that is cut off.
//!
//! It says so in a shared store, where a controller that agents do reach can see it. And while it hears nobody at all, it
//! ends no lease: that would lose every cluster, and free nothing that anybody could use. An open connection does not show
//! that its caller is heard, so one who waits for a cluster is told to ask again.
//!
//! A caller may be on the leader's side of a cut, and several hosts seldom stop at once. So if they fall silent together,
//! callers' clusters are spared whoever is heard: those cannot run again, and no host is left to take their place.
//!
//! Agents on its own machine show nothing of a network, nor do those on another, such as its containers' bridge. If it
//! hears only those it spares callers' clusters too, and offers its place if it has lost touch with more hosts than that.

use super::{
    leader::Leader,
    state::{Farm, Host},
};
use crate::store::Write;
use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{HEARTBEAT, SILENCE},
};
use lockstep_state::State;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    net::IpAddr,
    pin::pin,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

/// It holds the nonce of the term, so that it says nothing of a later one.
const KEY: &str = "alone";
const LOOK_GAP: Duration = Duration::from_millis(200);
/// For agents to find a leader. It is half of their lease.
pub const FINDING_TIME: Duration = Duration::from_secs(5);
/// A caller that follows a batch may send nothing, and must hear in the end that all hosts are dead.
const LONGEST_CUT: Duration = Duration::from_secs(600);

pub fn hears_no_host(state: &State) -> bool {
    state.records.get(KEY) == Ok(Some(state.nonce()))
}

/// Whether the leader seems to be cut off. It does no I/O.
#[derive(Default)]
struct Cut {
    /// Since when no host has been heard.
    since: Option<Instant>,
    /// When those that it has not heard will have had their time to come back.
    over_at: Option<Instant>,
}

impl Cut {
    fn is_on(&mut self, now: Instant, hears_no_host: bool, last_request: Option<Instant>) -> bool {
        self.since = hears_no_host.then(|| self.since.unwrap_or(now));
        if let Some(since) = self.since.filter(|since| now - *since < LONGEST_CUT && last_request <= Some(*since)) {
            self.over_at = Some(now + (now - since).min(FINDING_TIME));
        }
        self.over_at >= Some(now)
    }

    /// Whether nobody has been heard for as long as hosts need to come back.
    fn is_lasting(&self, now: Instant) -> bool {
        self.over_at >= Some(now + FINDING_TIME)
    }
}

impl Farm {
    /// Only those that it has once heard count, or the two sides of a cut would take the lead from each other for ever.
    fn misses_most_hosts(&self) -> bool {
        let count = |is: fn(&Host) -> bool| self.hosts.values().filter(|host| is(host)).count();
        count(|host| host.has_joined && host.is_missed()) > count(Host::is_heard)
    }

    /// The routes on which another machine is reached.
    pub(super) fn working_networks(&self) -> HashSet<Option<IpAddr>> {
        self.hosts.values().filter(|host| !host.is_local && host.is_reached()).map(|host| host.route).collect()
    }

    /// How many hosts on other machines are missed, on networks where no such machine is reached.
    fn missed_elsewhere(&self) -> usize {
        let working = self.working_networks();
        self.hosts.values().filter(|host| !host.is_local && host.is_missed() && !working.contains(&host.route)).count()
    }
}

/// The requests that are about clusters, their owners' renewals included.
#[derive(Default)]
pub struct Askers(Mutex<HashMap<About, (TaskTracker, Instant)>>);

/// One cluster, or all.
pub type About = Option<ClusterId>;

impl Askers {
    /// The request is open until this is dropped.
    pub fn enter(&self, about: About) -> impl Drop {
        let mut all = self.0.lock();
        let (open, last) = all.entry(about).or_insert_with(|| (TaskTracker::new(), Instant::now()));
        *last = Instant::now();
        open.token()
    }

    /// One that has just been answered counts too, since its caller may be polling.
    pub fn subjects(&self) -> HashSet<About> {
        let mut all = self.0.lock();
        all.retain(|_, (open, last)| !open.is_empty() || last.elapsed() < HEARTBEAT);
        all.keys().copied().collect()
    }
}

impl Leader {
    /// Returns once a silence is the fault of whoever is silent.
    pub(super) async fn may_blame(&self) -> Result<()> {
        let _ = self.is_cut_off.subscribe().wait_for(|is_cut_off| !is_cut_off).await;
        self.journal.can_answer().await
    }

    /// Gives the answer for a caller that would wait in vain, since its cluster's host is neither heard nor fenced.
    pub async fn doubt_caller(&self, about: About) -> Error {
        self.doubt(&self.askers, about).await
    }

    /// The same for one that only reads.
    pub async fn doubt_onlooker(&self, about: About) -> Error {
        self.doubt(&self.onlookers, about).await
    }

    async fn doubt(&self, among: &Askers, about: About) -> Error {
        let _asking = among.enter(about);
        self.doubts_callers.notified().await;
        ErrorKind::Unavailable.because("every host has stalled, or the leader is cut off; ask again to find out which")
    }

    pub(super) async fn keep_listening(&self) -> Infallible {
        let is_shared = self.journal.state().leader.as_ref().is_some_and(|own| own.renews);
        let nonce = is_shared.then(|| self.journal.nonce());
        let (mut joined, mut has_told, mut cut) = (pin!(self.joined.notified()), None, Cut::default());
        let (mut cut_from_hosts, mut fell_together, mut others_fell) = (Cut::default(), None, false);
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let hears = self.farm().hosts.values().any(|host| host.is_heard());
            let (now, last_request) = (Instant::now(), *self.controller.last_request.lock());
            // A cut that closed a host's link would have closed a waiting caller's connection too.
            let has_hung_up = || self.farm().hosts.values().any(|it| it.has_hung_up && it.record.lost_at_s.is_none());
            let is_no_cut = || self.controller.config.has_own_hosts || has_hung_up();
            let is_awaited = !hears && self.controller.open_requests.load(Relaxed) > 0 && is_no_cut();
            self.is_cut_off.send_replace(cut.is_on(now, !hears, if is_awaited { Some(now) } else { last_request }));
            let silent =
                || self.farm().hosts.values().filter(|it| !it.has_hung_up && it.record.lost_at_s.is_none()).count();
            fell_together = (!hears && !self.controller.config.has_own_hosts)
                .then(|| fell_together.unwrap_or_else(|| silent() > 1));
            let missed = self.farm().missed_elsewhere();
            others_fell = hears && (missed > 1 || others_fell && missed > 0);
            self.farm().hears_only_its_own = others_fell;
            self.farm().spares_callers = cut_from_hosts.is_on(now, fell_together == Some(true) || others_fell, None);
            if cut.is_lasting(now) {
                self.doubts_callers.notify_waiters();
            }

            let is_alone = match hears {
                true => others_fell && self.farm().misses_most_hosts(),
                false => joined.as_mut().enable() || self.since.elapsed() >= SILENCE,
            };
            if let Some(nonce) = nonce.filter(|_| has_told.replace(is_alone) != Some(is_alone)) {
                let key = KEY.to_owned();
                self.journal.write([if is_alone { Write::put(key, &nonce) } else { Write::Delete(key) }]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::{
        hosts::fake::FakeAgent,
        state::{HostRecord, Link},
    };

    /// The seconds in which the leader seems cut off, if all hosts are silent from 10 s on and a request comes at this one.
    fn cut_seconds(request_s: u64) -> Vec<u64> {
        let (start, mut cut) = (Instant::now(), Cut::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        (0..1000)
            .filter(|now_s| cut.is_on(at(*now_s), *now_s >= 10, (*now_s >= request_s).then(|| at(request_s))))
            .collect()
    }

    #[test]
    fn a_host_that_is_heard_shows_only_that_its_own_network_works() {
        let missed_beside = |network: u8| {
            let mut farm = Farm::default();
            for (name, network) in [("a", 0), ("b", 0), ("heard", network)] {
                let (agent, drain) = (FakeAgent::describe(name), <_>::default());
                let host = Host::new(HostRecord { agent, draining: false, drain, lost_at_s: None, given_up: false });
                let link = Some(Link::new(name.to_owned(), <_>::default()).0);
                let (route, silence) = (Some([10, network, 0, 1].into()), SILENCE * u32::from(name != "heard"));
                farm.hosts.insert_in_order(name.to_owned(), Host { is_local: false, route, link, silence, ..host });
            }
            farm.missed_elsewhere()
        };
        assert_eq!([0, 1].map(missed_beside), [0, 2]);
    }

    #[test]
    fn leases_stand_still_only_while_nobody_is_heard_and_a_little_after() {
        assert_eq!(cut_seconds(11), [10]);
        assert_eq!(cut_seconds(40), Vec::from_iter(10..45));
        assert_eq!(cut_seconds(5), Vec::from_iter(10..615));
    }
}
