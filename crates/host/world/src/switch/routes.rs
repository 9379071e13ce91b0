//! What members may do with their links' packets without the agent. It goes by classes of members whose links are alike,
//! so it takes no time or room for each pair of members.

use super::Switch;
use lockstep_device::{MAX_CLASSES, MAX_POSTED_LATENCY_NS, Route};
use std::collections::HashMap;

/// The class of the members that are too many kinds. Their packets go through the agent.
const OTHERS: usize = MAX_CLASSES - 1;

pub struct Routes {
    /// By member, its class as a sender and as a receiver.
    pub classes: Vec<[u8; 2]>,
    /// For each class of senders and each of receivers.
    pub routes: Vec<([u8; 2], Route)>,
}

impl Switch {
    /// That of two different members on one host.
    pub fn route(&self, from: u16, to: u16) -> Route {
        let fixed = self.fixed_latency_ns(from, to).filter(|latency_ns| *latency_ns <= MAX_POSTED_LATENCY_NS);
        match fixed {
            _ if self.cuts_all(from, to) => Route::Nowhere,
            Some(latency_ns) if self.cuts(from, to).next().is_none() => Route::Post { latency_ns },
            _ => Route::Agent,
        }
    }

    pub fn routes(&self) -> Routes {
        // By member, the links from it and to it that differ from those of its zone.
        let mut changed = vec![[Vec::new(), Vec::new()]; self.members];
        for &(from, to) in self.links.keys() {
            let latency_ns = self.fixed_latency_ns(from, to);
            if latency_ns != Some(self.usual_latency_ns(from, to)) {
                changed[usize::from(from)][0].push((to, latency_ns));
                changed[usize::from(to)][1].push((from, latency_ns));
            }
        }
        let mut classes = vec![[0; 2]; self.members];
        let [senders, receivers] = [0, 1].map(|end| {
            let (mut known, mut firsts) = (HashMap::new(), Vec::new());
            for (member, index) in (0..).zip(0..self.members) {
                let sides = Vec::from_iter(self.partitions.iter().map(|cut| &cut.sides[index]));
                let class =
                    *known.entry((self.zones.number(member), sides, &changed[index][end])).or_insert_with(|| {
                        firsts.push(member);
                        OTHERS.min(firsts.len() - 1)
                    });
                classes[index][end] = class as u8;
            }
            Vec::from_iter((0..=u8::MAX).zip(firsts))
        });
        let route = |(&(from_class, from), &(to_class, to)): (&(u8, u16), &(u8, u16))| {
            let is_known = usize::from(from_class.max(to_class)) < OTHERS;
            ([from_class, to_class], if is_known { self.route(from, to) } else { Route::Agent })
        };
        Routes { classes, routes: itertools::iproduct!(&senders, &receivers).map(route).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Conditions, *};
    use lockstep_episode::{Episode, Member, Partition};
    use proptest::{collection::vec, prelude::*};

    const MS: u64 = 1_000_000;

    fn switch(zones: &[u8], latencies: &[(u8, u8, u64)]) -> (Episode, Switch) {
        let member = |zone: &u8| Member { zone: Some(zone.to_string()), ..Member::new("m", ["true"]) };
        let mut episode = Episode { latency_ns: 4 * MS, ..Episode::new("e", zones.iter().map(member).collect()) };
        for (from, to, latency_ms) in latencies {
            episode.zones.entry(from.to_string()).or_default().insert(to.to_string(), latency_ms * MS);
        }
        let switch = Switch::new(zones.len(), episode.latency_ns, [0; 32]).with_zones(&episode);
        (episode, switch)
    }

    fn partition(sides: Vec<Vec<u16>>, one_way: bool, port: Option<u16>) -> Partition {
        Partition { sides, one_way, port, ..Partition::default() }
    }

    proptest! {
        #[test]
        fn classes_and_lookaheads_agree_with_each_link_by_itself(
            zones in vec(0..4u8, 8),
            latencies in vec((0..4u8, 0..4u8, 0..13u64), 0..6),
            links in vec((0..8u16, 0..8u16, 0..13u64, any::<bool>()), 0..6),
            cuts in vec((vec(vec(0..8u16, 1..4), 2..4), any::<bool>(), prop::option::of(80..81u16)), 0..3),
        ) {
            let (episode, mut switch) = switch(&zones, &latencies);
            let given_ns = |from, to| episode.zones_latency_ns(from, to).unwrap_or(4 * MS);
            let mut least_ns = Vec::from_iter((0..8).map(|from| Vec::from_iter((0..8).map(|to| given_ns(from, to)))));
            for (from, to, latency_ms, is_lossy) in links.into_iter().filter(|link| link.0 != link.1) {
                let (latency_ns, loss) = (latency_ms * MS, if is_lossy { 0.5 } else { 0.0 });
                switch.set_link(from, to, Conditions { latency_ns, loss, ..Conditions::default() });
                least_ns[usize::from(from)][usize::from(to)] = latency_ns;
            }
            cuts.into_iter().for_each(|(sides, one_way, port)| switch.partition(&partition(sides, one_way, port)));
            let (Routes { classes, routes }, ahead) = (switch.routes(), switch.lookaheads());
            let lookahead_ns = |from: usize, to: usize| ahead.rows_ns[ahead.zones[from]][ahead.zones[to]];
            for (from, to) in itertools::iproduct!(0..8, 0..8).filter(|(from, to)| from != to) {
                let latency_ns = least_ns[from][to].max(lockstep_device::BASE_LATENCY_NS);
                let route = routes.iter().find(|(ends, _)| *ends == [classes[from][0], classes[to][1]]).unwrap().1;
                assert_eq!(route, switch.route(from as u16, to as u16));
                assert!(!matches!(route, Route::Post { latency_ns: posted_ns } if posted_ns != latency_ns));
                assert!((switch.lookahead_ns()..=latency_ns.min(switch.reach_ns())).contains(&lookahead_ns(from, to)));
                assert!((0..8).all(|last| lookahead_ns(from, last) <= lookahead_ns(from, to) + lookahead_ns(to, last)));
            }
        }
    }

    #[test]
    fn close_control_planes_leave_their_workers_the_whole_lookahead() {
        let ahead = switch(&[0, 0, 1, 1], &[(0, 0, 1)]).1.lookaheads();
        assert_eq!((ahead.zones, ahead.rows_ns), (vec![1, 1, 0, 0], vec![vec![4 * MS; 2], vec![4 * MS, MS]]));
    }

    #[test]
    fn a_large_cluster_has_few_routes_and_members_of_too_many_kinds_use_the_agent() {
        let (_, mut switch) = switch(&[0, 1].repeat(1000), &[(0, 1, 2)]);
        switch.partition(&partition(vec![(0..700).collect(), (700..2000).collect()], false, None));
        (1..2000).for_each(|to| switch.set_link(0, to, Conditions { loss: 0.5, ..Conditions::default() }));
        assert_eq!(switch.routes().routes.len(), 25);
        switch.partition(&partition((0..2000).map(|member| vec![member]).collect(), false, None));
        let Routes { classes, routes } = switch.routes();
        assert_eq!((classes[1999], routes.len(), routes.last().unwrap().1), ([255; 2], 1 << 16, Route::Agent));
    }
}
