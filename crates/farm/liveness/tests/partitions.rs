//! Every network partition of two controllers, four hosts and a client, in virtual time.
//!
//! Each link between a controller and another node is cut or not, so partitions with no clean sides are here too. The store
//! stays within reach, since a leader that loses it is replaced whatever else happens. Agents and the client are played.

use lockstep_api::link::SILENCE;
use lockstep_liveness::{Event, HostLiveness, LEASE, OwnersClock, Petitioners, Rival, Step};
use std::time::Duration;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

const HOSTS: usize = 4;
const TICK: Duration = Duration::from_millis(250);
const PATIENCE: Duration = seconds(600);
const OWNERS_LEASE: Duration = seconds(30);
const PROBE: Duration = seconds(1);
/// A new leader waits this long for the last one's lease to run out.
const HANDOVER: Duration = seconds(4);
const CUT_AT: Duration = seconds(10);
/// By then, a partition has had all its effects on the lead and on batches.
const SETTLED: Duration = seconds(30);

/// Whether a node reaches each controller. The first of those leads before the partition.
type Links = [bool; 2];

#[derive(Clone, Copy, Debug)]
struct Partition {
    hosts: [Links; HOSTS],
    caller: Links,
    controllers_meet: bool,
    lasts: Duration,
    /// Agents' links go through the other controller, when they can.
    is_relayed: bool,
    /// The leader starts again as the partition begins.
    restarts: bool,
    /// How long after the leader an agent notices that its link is quiet, and how long it takes over each dial.
    agents_lag: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Present,
    /// As in 0ff946fc, a host that is heard shows that the leader's network works, so an unreachable one has died.
    AnyHostVouches,
    /// As in 0ff946fc, a leader gives way if it hears nobody, or misses most of those that it has heard in its term.
    MissesMostOfItsOwn,
    /// What 0ff946fc had before that: it gives way if it misses most hosts.
    MissesHalf,
}

#[derive(Default)]
struct Term {
    number: u64,
    leader: usize,
    serves_from: Duration,
    hosts: [HostLiveness; HOSTS],
    has_joined: [bool; HOSTS],
    owners: OwnersClock,
    unrenewed: Duration,
    stored_reach: Option<usize>,
}

#[derive(Clone, Copy, Default)]
struct Agent {
    /// The controller that its link goes to first.
    link: Option<usize>,
    quiet: Duration,
    dials_at: Duration,
}

struct Farm {
    partition: Partition,
    rules: Rules,
    now: Duration,
    term: Term,
    agents: [Agent; HOSTS],
    petitioners: [Petitioners<usize>; 2],
    rival: Rival,
    probe_ends_at: Option<Duration>,
    takeovers: usize,
    /// Each host has a client's cluster and a batch's episode, and the client owns one more cluster.
    failed_at: [Option<Duration>; HOSTS],
    requeued_at: [Option<Duration>; HOSTS],
    removed_at: Option<Duration>,
}

impl Partition {
    /// Whether a node gets through to this leader, if need be by the other controller.
    fn joins(&self, links: Links, leader: usize) -> bool {
        links[leader] || links[1 - leader] && self.controllers_meet
    }

    fn reach_of(&self, leader: usize) -> usize {
        self.hosts.iter().filter(|links| self.joins(**links, leader)).count()
    }
}

impl Farm {
    fn network(&self) -> Partition {
        match (CUT_AT..CUT_AT + self.partition.lasts).contains(&self.now) {
            true => self.partition,
            false => {
                Partition { hosts: [[true; 2]; HOSTS], caller: [true; 2], controllers_meet: true, ..self.partition }
            }
        }
    }

    fn begin_term(&mut self, leader: usize, wait: Duration) {
        self.term = Term { number: self.term.number + 1, leader, serves_from: self.now + wait, ..Term::default() };
    }

    fn play_agent(&mut self, host: usize) {
        let (network, leader, now) = (self.network(), self.term.leader, self.now);
        let (links, agent) = (network.hosts[host], &mut self.agents[host]);
        let works = |first: usize| links[first] && (first == leader || network.controllers_meet);
        if let Some(first) = agent.link {
            let was_dropped = !self.term.has_joined[host] || self.term.hosts[host].is_lost();
            if works(first) && !was_dropped {
                agent.quiet = Duration::ZERO;
                return self.term.hosts[host].take(Event::Heard);
            }
            agent.quiet += TICK;
            if links[first] && was_dropped || agent.quiet >= SILENCE + network.agents_lag {
                *agent = Agent::default();
            }
        } else if now >= agent.dials_at {
            agent.dials_at = now + 3 * network.agents_lag;
            for asked in (0..2).filter(|it| links[*it] || *it == leader && works(1 - leader)) {
                self.petitioners[asked].note(now, host);
            }
            let order = if network.is_relayed { [1 - leader, leader] } else { [leader, 1 - leader] };
            agent.link = order.into_iter().find(|first| works(*first) && now >= self.term.serves_from);
            if agent.link.is_some() {
                (self.term.hosts[host], self.term.has_joined[host]) = (HostLiveness::linked(), true);
            }
        }
    }

    fn lead(&mut self) {
        let (network, now, term) = (self.network(), self.now, &mut self.term);
        let Some(led) = now.checked_sub(term.serves_from) else { return };
        term.hosts.iter_mut().for_each(|host| host.take(Event::Passed(TICK)));
        let heard = term.hosts.iter().filter(|host| host.is_heard()).count();
        for (nth, host) in term.hosts.iter().enumerate() {
            let is_blamed = self.rules == Rules::AnyHostVouches && host.is_lost() && heard > 0;
            self.failed_at[nth] = self.failed_at[nth].or((host.has_outlasted(PATIENCE) || is_blamed).then_some(now));
            self.requeued_at[nth] = self.requeued_at[nth].or(host.is_lost().then_some(now));
        }

        let expected = term.hosts.iter().filter(|host| !host.is_given_up()).count();
        term.unrenewed += term.owners.count(TICK, heard, expected);
        if network.joins(network.caller, term.leader) {
            term.unrenewed = Duration::ZERO;
        }
        self.removed_at = self.removed_at.or((term.unrenewed > OWNERS_LEASE).then_some(now));

        let reach = self.petitioners[term.leader].reach(now, led, heard, |host| term.hosts[*host].is_heard());
        let joined = term.has_joined.iter().filter(|it| **it).count();
        term.stored_reach = match self.rules {
            Rules::MissesMostOfItsOwn => reach.filter(|_| heard == 0 || joined - heard > heard).map(|_| 0),
            Rules::MissesHalf => reach.filter(|_| 2 * heard <= HOSTS).map(|_| 0),
            _ => reach,
        };
    }

    fn follow(&mut self) {
        let (own, now, Term { number, stored_reach, .. }) = (1 - self.term.leader, self.now, &self.term);
        let (number, stored_reach) = (*number, *stored_reach);
        if self.probe_ends_at.take_if(|due| now >= *due).is_some() {
            self.rival.note_no_answer(now, number);
        }
        match self.rival.step(now, number, stored_reach, self.petitioners[own].count(now)) {
            _ if self.probe_ends_at.is_some() => {}
            Step::Probe if !self.network().controllers_meet => self.probe_ends_at = Some(now + PROBE),
            Step::Probe | Step::Follow => {}
            Step::TakeOver => {
                self.takeovers += 1;
                self.begin_term(own, HANDOVER);
            }
        }
    }

    fn run(partition: Partition, rules: Rules) -> Self {
        let (now, term, agents, petitioners, rival, probe_ends_at, takeovers, failed_at, requeued_at, removed_at) =
            Default::default();
        let mut farm = Self {
            partition,
            rules,
            now,
            term,
            agents,
            petitioners,
            rival,
            probe_ends_at,
            takeovers,
            failed_at,
            requeued_at,
            removed_at,
        };
        while farm.now < CUT_AT + partition.lasts + SETTLED {
            if farm.now == CUT_AT && partition.restarts {
                farm.begin_term(0, Duration::ZERO);
            }
            (0..HOSTS).for_each(|host| farm.play_agent(host));
            farm.lead();
            farm.follow();
            farm.now += TICK;
        }
        farm
    }

    /// The first promise that was broken.
    fn broken_promise(&self) -> Option<&'static str> {
        let (partition, leader) = (self.partition, self.term.leader);
        let within = |at: Option<Duration>, time| at.is_some_and(|at| at <= CUT_AT + time);
        // The last heartbeat came a tick before the partition, and the tick in which it came counts whole.
        let sooner = |at, time: Duration| within(at, time - 3 * TICK);
        let (is_long, is_longest) = (partition.lasts > SETTLED, partition.lasts > PATIENCE + SETTLED);
        let each_host = |is_right: &dyn Fn(usize, bool) -> bool| {
            (0..HOSTS).all(|host| is_right(host, !partition.joins(partition.hosts[host], leader)))
        };
        // An agent that keeps its link to the leader asks nowhere else.
        let is_better = partition.reach_of(1) > partition.reach_of(0);
        let is_needed = partition.hosts.iter().filter(|links| links[1] && !partition.joins(**links, 0)).count()
            > partition.reach_of(0);
        let (hears_most, hears_owner) =
            (2 * partition.reach_of(leader) > HOSTS, partition.joins(partition.caller, leader));
        let promises = [
            ("no cluster fails within its patience", each_host(&|host, _| !sooner(self.failed_at[host], PATIENCE))),
            ("the lead changes at most once", self.takeovers <= 1),
            ("the lead goes to a controller that more agents ask", !(is_long && is_needed) || leader == 1),
            ("the lead stays unless more hosts reach the other", leader == 0 || is_better),
            (
                "a cluster fails if, and only if, its host is away for its patience",
                each_host(&|host, is_away| match is_away && is_longest {
                    true => within(self.failed_at[host], PATIENCE + SETTLED),
                    false => self.failed_at[host].is_none(),
                }),
            ),
            ("no episode runs again within a lease", each_host(&|host, _| !sooner(self.requeued_at[host], LEASE))),
            (
                "an episode on a host that is away runs again",
                each_host(&|host, is_away| !(is_away && is_long) || within(self.requeued_at[host], SETTLED)),
            ),
            (
                "an owner that is heard keeps its cluster, and one that may be cut off does for ten minutes",
                match (hears_owner, hears_most) {
                    (true, _) => self.removed_at.is_none(),
                    (false, true) => !sooner(self.removed_at, OWNERS_LEASE),
                    (false, false) => !sooner(self.removed_at, PATIENCE),
                },
            ),
            (
                "a silent owner's cluster goes",
                hears_owner
                    || !(is_longest || is_long && hears_most)
                    || within(self.removed_at, OWNERS_LEASE + SETTLED + PATIENCE * u32::from(!hears_most)),
            ),
            ("all hosts come back", self.term.hosts.iter().all(HostLiveness::is_heard)),
        ];
        promises.into_iter().find_map(|(promise, is_kept)| (!is_kept).then_some(promise))
    }
}

/// Hosts are alike, so of partitions that differ only in their order there is one.
fn partitions(lasts: Duration) -> impl Iterator<Item = Partition> {
    (0u32..1 << 14).filter_map(move |number| {
        let bit = |place: usize| number >> place & 1 == 1;
        let links = |node: usize| [bit(2 * node), bit(2 * node + 1)];
        let hosts = std::array::from_fn(links);
        hosts.is_sorted().then(|| Partition {
            hosts,
            caller: links(HOSTS),
            controllers_meet: bit(10),
            lasts,
            is_relayed: bit(11),
            restarts: bit(12),
            agents_lag: seconds(bit(13).into()),
        })
    })
}

#[test]
fn every_partition_keeps_every_promise() {
    for lasts in [5, 60, 660].map(seconds) {
        assert_eq!(partitions(lasts).count(), 35 * 64);
        for partition in partitions(lasts) {
            assert_eq!(Farm::run(partition, Rules::Present).broken_promise(), None, "{partition:?}");
        }
    }
}

#[test]
fn earlier_rules_break_them() {
    for (rules, promise) in [
        (Rules::AnyHostVouches, "no cluster fails within its patience"),
        (Rules::MissesMostOfItsOwn, "the lead goes to a controller that more agents ask"),
        (Rules::MissesHalf, "the lead changes at most once"),
    ] {
        let breaks = |partition| Farm::run(partition, rules).broken_promise() == Some(promise);
        assert!(partitions(seconds(60)).any(breaks), "{promise}");
    }
}
