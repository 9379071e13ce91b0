//! Random episodes, against kernels that may answer late or never.

use super::super::{
    Asked, Plan, PowerLoss, StopReason, World,
    life::{Author, Command},
};
use lockstep_device::{Delivery, DiskFault, DiskRequest, ToGuest, decode, service::News};
use lockstep_episode::{Action, Episode, Fault, Member, Readiness, Service, Span, Sweep, SweepAction};
use lockstep_record::{FaultSource, Outcome};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus as Dice;

const SECOND_NS: u64 = 1_000_000_000;
const SEEDS: u64 = 300;

/// What makes `app` abort, if it is ever carried out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Poison {
    Start,
    SecondStart,
    SlowFlush,
    Driver,
    LastCheck,
}

#[derive(Default)]
struct Kernel {
    poison: Option<Poison>,
    /// How long it takes to shut down, and to become healthy.
    slow_ns: u64,
    /// When it flushes, exits with 0, and resets itself.
    flush_ns: Option<u64>,
    exit_ns: Option<u64>,
    reset_ns: Option<u64>,
    tests: Vec<String>,

    is_on: bool,
    is_frozen: bool,
    launch_ns: Option<u64>,
    is_new: bool,
    starts: u32,
    off_ns: Option<u64>,
    disk: DiskFault,
    owes_list: bool,
    running_tests: Vec<(u32, String)>,
}

struct Cluster {
    world: World,
    kernels: Vec<Kernel>,
    news: Vec<StopReason>,
    now_ns: u64,
}

impl Cluster {
    fn new(episode: Episode, kernels: Vec<Kernel>) -> Self {
        let world = World::new(Plan::new(episode, Vec::new(), 0, &vec![0; kernels.len()], 0, false), None);
        Self { world, kernels, news: Vec::new(), now_ns: 0 }
    }

    fn obey(&mut self, slot: usize) {
        let (kernel, now_ns, mut found) = (&mut self.kernels[slot], self.now_ns, None);
        self.world.members[slot].inbox.load(|mut bytes| {
            let Delivery { message, .. } = decode(&mut bytes).unwrap();
            let launches = match message {
                ToGuest::PowerOn(ref boot) => Some(!boot.service.is_held),
                ToGuest::Crash { relaunch } => Some(relaunch),
                ToGuest::PowerOff { .. } => Some(false),
                ToGuest::Start => Some(true),
                _ => None,
            };
            match message {
                ToGuest::PowerOn(_) => kernel.is_on = true,
                ToGuest::PowerOff { .. } => (kernel.is_on, kernel.is_frozen, kernel.off_ns) = (false, false, None),
                ToGuest::Crash { relaunch: false } => found = Some(kernel.launch_ns.map(drop).ok_or("none ran")),
                ToGuest::Freeze(is_frozen) => kernel.is_frozen = is_frozen,
                ToGuest::ShutDown { grace_ns } => {
                    _ = kernel.off_ns.get_or_insert(now_ns + grace_ns.min(kernel.slow_ns))
                }
                ToGuest::DiskFault(fault) => kernel.disk = fault,
                ToGuest::RunTest { id, name } => kernel.running_tests.push((id, name.to_owned())),
                _ => {}
            }
            kernel.owes_list |= matches!(message, ToGuest::PowerOn(_) | ToGuest::ListTests);
            if let Some(launches) = launches {
                (kernel.launch_ns, kernel.is_new, kernel.running_tests) =
                    (launches.then_some(now_ns), launches, Vec::new());
            }
            true
        });
        found.into_iter().for_each(|found| self.world.hear_found(slot, found));
    }

    /// What a kernel does in one second.
    fn take_turn(&mut self, slot: usize) {
        self.obey(slot);
        let (kernel, now_ns, mut told) = (&mut self.kernels[slot], self.now_ns, Vec::new());
        if !kernel.is_on || kernel.is_frozen {
            return;
        }
        let (poison, mut code) = (kernel.poison, None);
        if std::mem::take(&mut kernel.owes_list) {
            told.extend([News::Tests(kernel.tests.clone()), News::Listed]);
        }
        for (id, name) in kernel.running_tests.drain(..) {
            let kind = if name.contains("driver") { Poison::Driver } else { Poison::LastCheck };
            told.push(News::TestEnded { id, code: Some((poison == Some(kind)).into()) });
        }
        if let Some(launch_ns) = kernel.launch_ns {
            if std::mem::take(&mut kernel.is_new) {
                kernel.starts += 1;
                told.push(News::Started { is_checked: true });
            }
            told.extend((now_ns == launch_ns + kernel.slow_ns).then_some(News::Healthy(true)));
            told.extend((slot == 0).then_some(News::SetupComplete));
            let flushes = kernel.flush_ns == Some(now_ns);
            for request in [DiskRequest::Read].into_iter().chain(flushes.then_some(DiskRequest::Flush)) {
                self.world.hear_disk_use(slot, request, false, now_ns);
            }
            let aborts = match poison {
                Some(Poison::Start) => true,
                Some(Poison::SecondStart) => kernel.starts > 1,
                Some(Poison::SlowFlush) => flushes && kernel.disk.flush_ns > 0,
                _ => false,
            };
            code = aborts.then_some(134).or(kernel.exit_ns.filter(|exit_ns| *exit_ns == now_ns).map(|_| 0));
        }
        if let Some(code) = code {
            kernel.launch_ns = None;
            self.news.extend(self.world.exited(slot, code, now_ns, false));
            told.push(News::Exited { code, by_fault: false });
        }
        told.into_iter().for_each(|news| self.news.extend(self.world.spread_news(slot, now_ns, news)));
        if kernel.off_ns.is_some_and(|off_ns| off_ns <= now_ns) || kernel.reset_ns == Some(now_ns) {
            self.news.push(StopReason::WentOff { member: slot as u16, at_ns: now_ns, resets: kernel.off_ns.is_none() });
        }
    }

    fn see_to(&mut self, loss: Option<PowerLoss>) {
        if let Some(PowerLoss { slot, reboots: true }) = loss {
            self.world.power_on(slot, self.now_ns);
        }
        (0..self.kernels.len()).for_each(|slot| self.obey(slot));
    }

    fn apply(&mut self, fault: &Fault, source: FaultSource) {
        if source != FaultSource::Episode || !self.world.leaves_out(fault) {
            let loss = self.world.apply(fault, source);
            self.see_to(loss);
            self.world.conclude_fault();
        }
    }

    /// Runs it to its end, and shows it to `look` after each second.
    fn run(mut self, mut look: impl FnMut(&mut Self)) -> Outcome {
        loop {
            let now_ns = self.now_ns;
            while let Some(fault) = self.world.due_fault(now_ns) {
                self.apply(&Fault { at_ns: now_ns, ..fault }, FaultSource::Episode);
            }
            self.world.serve_timers(now_ns);
            (0..self.kernels.len()).for_each(|slot| self.take_turn(slot));
            for reason in std::mem::take(&mut self.news) {
                self.world.submit(Asked { part: 0, ticket: 0, reason });
                if let StopReason::WentOff { member, at_ns, resets } = self.world.next_request(now_ns).unwrap().reason {
                    let loss = self.world.went_off(member, at_ns, resets, now_ns);
                    self.see_to(loss);
                    self.take_first_turn(member.into());
                }
            }
            self.world.tend_services(now_ns);
            for action in self.world.take_undoings(now_ns) {
                self.apply(&Fault { optional: true, ..Fault::new(now_ns, action) }, FaultSource::Guest);
            }
            self.world.tend_services(now_ns);
            (0..self.kernels.len()).for_each(|slot| self.take_first_turn(slot));
            if let Some(ending) = self.world.ending(now_ns) {
                return self.world.settle(ending).outcome;
            }
            look(&mut self);
            self.now_ns += SECOND_NS;
        }
    }

    /// A command runs as soon as it is started.
    fn take_first_turn(&mut self, slot: usize) {
        self.obey(slot);
        if self.kernels[slot].is_new {
            self.kernels[slot].reset_ns.take_if(|reset_ns| *reset_ns == self.now_ns);
            self.kernels[slot].exit_ns.take_if(|exit_ns| *exit_ns == self.now_ns);
            self.take_turn(slot);
        }
    }
}

fn seconds(dice: &mut Dice, most: u64) -> u64 {
    dice.random_range(0..=most) * SECOND_NS
}

/// `db`, an `app` that may start late, and a `judge` that gives the verdict.
fn members(dice: &mut Dice) -> (Episode, Vec<Kernel>) {
    let service = |name, depends_on| Member {
        service: Some(Box::new(Service { depends_on, ..Service::default() })),
        ..Member::new(name, ["x"])
    };
    let app = match dice.random() {
        true => service("app", [("db".to_owned(), Readiness::Healthy)].into()),
        false => Member { start_ns: seconds(dice, 40), ..Member::new("app", ["x"]) },
    };
    let members = vec![service("db", [].into()), app, Member { verdict: true, ..Member::new("judge", ["x"]) }];
    let mut kernels = Vec::from_iter((0..3).map(|_| Kernel { slow_ns: seconds(dice, 40), ..Kernel::default() }));
    kernels[2].exit_ns = Some(seconds(dice, 100));
    (Episode { limit_ns: 300 * SECOND_NS, seed: Some(dice.random()), ..Episode::new("e", members) }, kernels)
}

/// An episode that requires what the poison is in. With `is_poisoned`, the poison is there.
fn outcome(poison: Poison, is_poisoned: bool, seed: u64) -> Outcome {
    let dice = &mut Dice::seed_from_u64(seed);
    let (mut episode, mut kernels) = members(dice);
    let plans: &[&[&str]] = match poison {
        Poison::SecondStart => &[
            &["restart = 'app'"],
            &["reboot = 'app'"],
            &["relaunch = 'app'"],
            &["crash = 'app'", "relaunch = 'app'"],
            &["shutdown = 'app'", "reboot = 'app'"],
        ],
        Poison::SlowFlush => &[
            &["disk = { member = 'app', flush = '1s' }"],
            &["disk = { member = 'app', flush = '1s', read = '1s' }", "disk = { member = 'app' }"],
        ],
        _ => &[&[], &["freeze = 'app'", "thaw = 'app'"], &["crash = 'app'", "relaunch = 'app'"], &["freeze = 'db'"]],
    };
    let mut at_ns = 0;
    for line in *plans.choose(dice).unwrap() {
        at_ns += seconds(dice, 40);
        episode.faults.push(Fault::new(at_ns, episode.parse_fault(line).unwrap().remove(0)));
    }
    if let Poison::Driver | Poison::LastCheck = poison {
        episode.duration_ns = dice.random_bool(0.9).then(|| seconds(dice, 60));
        kernels[usize::from(poison == Poison::Driver)].tests.push("t/parallel_driver_x".to_owned());
        kernels[1].tests.push("t/finally_x".to_owned());
    }
    (kernels[1].poison, kernels[1].flush_ns) = (is_poisoned.then_some(poison), Some(seconds(dice, 80)));
    Cluster::new(episode, kernels).run(|_| {})
}

#[test]
fn an_episode_with_a_poisoned_obligation_never_passes() {
    for poison in [Poison::Start, Poison::SecondStart, Poison::SlowFlush, Poison::Driver, Poison::LastCheck] {
        let pairs = Vec::from_iter((0..SEEDS).map(|seed| [true, false].map(|with| outcome(poison, with, seed))));
        for (seed, [poisoned, sound]) in pairs.iter().enumerate() {
            assert_ne!(*poisoned, Outcome::Pass, "{poison:?}, seed {seed}");
            assert_ne!(*sound, Outcome::Fail, "{poison:?}, seed {seed}");
        }
        let count = |pair| pairs.iter().filter(|it| **it == pair).count();
        let (met, owed) = (count([Outcome::Fail, Outcome::Pass]), count([Outcome::Incomplete; 2]));
        assert!(met >= 10 && owed >= 10, "{poison:?} was met in {met} runs, and owed in {owed}");
    }
}

#[test]
fn after_any_faults_a_members_life_is_its_kernels_and_no_draw_ends_a_guests_stop() {
    use SweepAction::*;
    const ASKED: [&str; 9] = ["kill", "restart", "crash", "relaunch", "freeze", "thaw", "shutdown", "reboot", "wipe"];
    for seed in 0..SEEDS {
        let dice = &mut Dice::seed_from_u64(seed);
        let (mut episode, mut kernels) = members(dice);
        let sweep = Sweep {
            actions: vec![Kill, Restart, Crash, Relaunch, Freeze, Shutdown, Reboot, Wipe],
            ..Sweep::new(&episode)
        };
        let sweep = Sweep { gap_ns: Some([SECOND_NS, 10 * SECOND_NS]), ..sweep };
        let (mut random, mut spans) = (oorandom::Rand64::new(seed.into()), Vec::new());
        (0..8).for_each(|_| spans.push(sweep.draw(&mut random, &spans, 0, &episode).unwrap()));
        (episode.faults, kernels[2].exit_ns) = (Span::flatten(&spans), None);
        for kernel in &mut kernels[..2] {
            (kernel.exit_ns, kernel.reset_ns) = (Some(seconds(dice, 600)), Some(seconds(dice, 300)));
        }
        // The members that the guest has switched off.
        let mut is_killed = [false; 2];
        Cluster::new(episode.clone(), kernels).run(|cluster| {
            let (Cluster { world, kernels, now_ns, .. }, mut drawn) = (&*cluster, 0);
            for (index, (life, kernel)) in world.lives.iter().zip(kernels).enumerate().take(2) {
                let is_frozen = life.stops().iter().any(|stop| matches!(stop.action, Action::Freeze { .. }));
                let runs = life.is_powered(*now_ns) && matches!(life.command(), Command::Running { .. });
                let its_kernels = (kernel.is_on, kernel.is_frozen, kernel.launch_ns.is_some());
                assert_eq!((life.is_powered(*now_ns), is_frozen, runs), its_kernels, "seed {seed}: {life:?}");
                assert!(!(is_killed[index] && kernel.is_on), "seed {seed}: {life:?}");
                let authors = life.stops().iter().flat_map(|stop| stop.authors.last().copied());
                drawn += u16::from(authors.chain(life.shutdown().map(|(_, (_, by))| by)).any(|by| by == Author::Draw));
            }
            assert!(drawn <= sweep.overlap, "seed {seed}: {:?}", world.lives);
            if dice.random_bool(0.05) {
                let (member, asked) = (dice.random_range(0..2), *ASKED.choose(dice).unwrap());
                let action =
                    episode.parse_fault(&format!("{asked} = '{}'", episode.members[member].name)).unwrap().remove(0);
                is_killed[member] = asked == "kill" || is_killed[member] && !action.powers_on();
                cluster.apply(&Fault::new(cluster.now_ns, action), FaultSource::Guest);
            }
        });
    }
}
