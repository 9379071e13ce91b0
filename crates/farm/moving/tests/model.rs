//! Every order of moves, changes of leader, a backup and restores, for one cluster on three hosts.
//!
//! The real state machines decide. A host that is cut off is one that takes no step, so an answer or a fence may come
//! any time late. A copy is *stale* once another has run on without it.

use itertools::Itertools;
use lockstep_moving::{Change, Event, Fate, Finding, Placement, Recorded, Register, Standing, Try};
use stateright::{Checker, Model, Property};

const HOSTS: usize = 3;

const ROLLBACK: &str = "no stale copy runs";
const HANG: &str = "the cluster comes to run or to fail, and then no other part is left";
const NEEDLESS_FAILURE: &str = "it fails only after a restore, with a move that was open at the backup or began later";

/// The index of the shard that each host has.
type Layout = [Option<u8>; HOSTS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    layout: Layout,
    register: Register,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Move {
    attempt: Try,
    from: Placement,
    layout: Layout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Part {
    index: u8,
    standing: Standing,
    is_stale: bool,
    /// It is on its way from a leader, which may have been replaced since.
    answer: Option<Recorded>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// There is none once the cluster has been reported failed.
    record: Option<Record>,
    epoch: u64,
    open: Option<Move>,
    /// A try that its leader has left, whose orders to fence may still arrive.
    left: Option<Move>,
    tries: u64,
    has_joined: [bool; HOSTS],
    parts: [Option<Part>; HOSTS],
    backup: Option<Record>,
    /// A move was open at the backup, or has begun since.
    is_touched: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    GiveUp,
    Join(usize),
    Remove(usize),
    Answer(usize),
    Hear(usize),
    NewLeader,
    BackUp,
    Restore { is_lost: bool },
    Run,
    Begin(Layout),
    Fence(usize),
    FenceLate(usize),
    Arrive(usize),
    Commit,
}

/// A rule that can be left out, to show that the model needs it. 0ff946fc had none of them, after a leader's first 10 s.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Epochs,
    Joins,
    Drops,
}

struct Farm {
    parts: u8,
    tries: u64,
    restores: u64,
    has_late_fences: bool,
    lacks: &'static [Rule],
}

impl Part {
    fn awaits(&self) -> Option<Try> {
        if let Standing::Fenced { attempt, .. } = self.standing { Some(attempt) } else { None }
    }
}

impl World {
    fn is_named(&self, host: usize) -> bool {
        self.record.is_some_and(|record| record.layout[host].is_some())
    }

    fn named(&self) -> impl Iterator<Item = usize> {
        (0..HOSTS).filter(|host| self.is_named(*host))
    }

    fn is_running(&self) -> bool {
        let Some(Record { layout, .. }) = self.record else { return false };
        let free = |host: usize| self.parts[host].filter(|it| it.awaits().is_none() && Some(it.index) == layout[host]);
        matches!(self.named().map(|host| Some(free(host)?.standing)).all_equal_value(), Ok(Some(_)))
    }

    fn change(&mut self, change: Change) {
        self.record.iter_mut().for_each(|record| record.register.take(change));
    }

    fn fail(&mut self) {
        (self.record, self.open) = (None, None);
    }
}

impl Farm {
    fn epoch(&self, world: &World) -> u64 {
        if self.lacks.contains(&Rule::Epochs) { 0 } else { world.epoch }
    }

    fn leave_try(&self, world: &mut World) {
        world.left = world.open.take().or(world.left).filter(|_| self.has_late_fences);
    }

    fn change_leader(&self, world: &mut World, record: Option<Record>) {
        self.leave_try(world);
        world.record = record.map(|it| Record { register: Register::stored(it.register.placement()), ..it });
        world.has_joined = [false; HOSTS];
    }

    fn join(&self, world: &mut World, host: usize) {
        world.has_joined[host] = true;
        let (Some(record), is_named) = (world.record, world.is_named(host)) else { return };
        let finding = world.parts[host].map(|part| match self.lacks.contains(&Rule::Joins) {
            true => Finding::Recorded,
            false => record.register.judge(self.epoch(world), part.standing, is_named),
        });
        if finding == Some(Finding::Later) || is_named && finding != Some(Finding::Recorded) {
            world.fail();
        }
    }

    fn hear(&self, world: &mut World, host: usize) -> Option<()> {
        let part = world.parts[host].as_mut()?;
        let heard = Event::Heard(part.awaits()?, part.answer.take()?);
        if part.standing.take(heard) == Some(Fate::Drop) {
            (!self.lacks.contains(&Rule::Drops)).then_some(())?;
            world.parts[host] = None;
            if world.has_joined[host] && world.is_named(host) {
                world.fail();
            }
        }
        Some(())
    }

    fn fence(world: &mut World, host: usize, Move { attempt, from, layout }: Move) -> Option<()> {
        let part = world.parts[host].as_mut().filter(|part| part.standing == Standing::Free(from))?;
        part.standing.take(Event::Fenced { attempt, is_kept: layout[host].is_some() });
        Some(())
    }

    /// A shard either stays, or goes to a host that has none.
    fn begin(&self, world: &mut World, layout: Layout) -> Option<()> {
        let record =
            world.record.filter(|it| it.layout != layout && world.open.is_none() && world.tries < self.tries)?;
        let is_possible = |host: usize| match (record.layout[host], layout[host]) {
            (None, None) => true,
            (old, new) => world.has_joined[host] && old.zip(new).is_none_or(|(old, new)| old == new),
        };
        (0..HOSTS).all(is_possible).then_some(())?;
        (0..HOSTS).filter(|it| layout[*it] > record.layout[*it]).for_each(|host| world.parts[host] = None);
        (world.tries, world.is_touched) = (world.tries + 1, true);
        let attempt = Try { to: Placement(world.tries), epoch: self.epoch(world) };
        world.open = Some(Move { attempt, from: record.register.placement(), layout });
        world.change(Change::Begin(attempt));
        Some(())
    }

    /// The open try, once all of the old shards are fenced for it.
    fn fenced(world: &World) -> Option<Move> {
        let awaits = |host: usize| world.parts[host].and_then(|part| part.awaits());
        world.open.filter(|open| world.named().all(|host| awaits(host) == Some(open.attempt)))
    }

    /// The steps that the farm takes by itself.
    fn recoveries() -> impl Iterator<Item = Step> {
        let of_host = |host| [Step::Join, Step::Remove, Step::Answer, Step::Hear].map(|step| step(host));
        [Step::GiveUp].into_iter().chain((0..HOSTS).flat_map(of_host))
    }

    fn settles(&self, world: &World) -> bool {
        let mut world = world.clone();
        while let Some(next) = Self::recoveries().find_map(|step| self.next_state(&world, step)) {
            world = next;
        }
        (world.record.is_none() || world.is_running()) && world.parts.iter().flatten().count() == world.named().count()
    }
}

impl Model for Farm {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let layout: Layout = std::array::from_fn(|host| Some(host as u8).filter(|index| *index < self.parts));
        let part = |index| Part { index, standing: Standing::default(), is_stale: false, answer: None };
        let (record, parts) = (Some(Record { layout, register: Register::default() }), layout.map(|it| it.map(part)));
        vec![World { record, parts, has_joined: [true; HOSTS], ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(Self::recoveries());
        steps.extend([Step::NewLeader, Step::BackUp, Step::Run, Step::Commit]);
        steps.extend([true, false].map(|is_lost| Step::Restore { is_lost }));
        steps.extend((0..HOSTS).flat_map(|host| [Step::Fence, Step::FenceLate, Step::Arrive].map(|step| step(host))));
        if let Some(Record { layout: [a, b, c], .. }) = world.record {
            let layouts = [[a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]];
            steps.extend(layouts.map(Step::Begin));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::GiveUp => {
                world.open?;
                self.leave_try(&mut world);
                world.change(Change::GiveUp);
            }
            Step::Join(host) if !world.has_joined[host] => self.join(&mut world, host),
            Step::Remove(host) if world.has_joined[host] && !world.is_named(host) => {
                world.parts[host].take_if(|_| world.open.is_none_or(|open| open.layout[host].is_none()))?;
            }
            Step::Answer(host) => {
                let (epoch, part) = (self.epoch(before), world.parts[host].as_mut().filter(|it| it.answer.is_none())?);
                part.answer = Some(match (before.record, part.awaits()?) {
                    (Some(record), attempt) => record.register.answer(epoch, attempt.to)?,
                    (None, _) => Recorded { epoch, placement: None },
                });
            }
            Step::Hear(host) => self.hear(&mut world, host)?,
            Step::NewLeader => self.change_leader(&mut world, before.record),
            Step::BackUp if world.backup.is_none() => {
                let is_fenced = world.parts.iter().flatten().any(|part| part.awaits().is_some());
                world.is_touched = is_fenced || world.open.is_some() || world.left.is_some();
                world.backup = Some(world.record?);
            }
            Step::Restore { is_lost } if world.epoch < self.restores => {
                self.change_leader(&mut world, before.record.filter(|_| !is_lost).or(Some(before.backup?)));
                world.epoch += 1;
            }
            Step::Run if world.is_running() => {
                let others = world.parts.iter_mut().enumerate().filter(|(host, _)| !before.is_named(*host));
                others.flat_map(|(_, part)| part).for_each(|part| part.is_stale = true);
            }
            Step::Begin(layout) => self.begin(&mut world, layout)?,
            Step::Fence(host) if world.is_named(host) => Self::fence(&mut world, host, before.open?)?,
            Step::FenceLate(host) => Self::fence(&mut world, host, before.left?)?,
            Step::Arrive(host) if world.parts[host].is_none() && !world.is_named(host) => {
                let Move { attempt, layout, .. } = Self::fenced(before)?;
                let old = before.named().find(|old| before.record.is_some_and(|it| it.layout[*old] == layout[host]))?;
                let mut part = Part { standing: Standing::default(), answer: None, ..before.parts[old]? };
                part.standing.take(Event::Arrived(attempt));
                world.parts[host] = Some(part);
            }
            Step::Commit => {
                let Move { layout, .. } = Self::fenced(before)?;
                (0..HOSTS).all(|host| layout[host].is_none() || world.parts[host].is_some()).then_some(())?;
                world.change(Change::Commit);
                (world.record.as_mut()?.layout, world.open) = (layout, None);
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ROLLBACK, |_, world: &World| {
                !world.is_running() || world.named().flat_map(|host| world.parts[host]).all(|part| !part.is_stale)
            }),
            Property::always(HANG, Self::settles),
            Property::always(NEEDLESS_FAILURE, |_, world: &World| {
                world.record.is_some() || world.epoch > 0 && world.is_touched
            }),
            Property::sometimes("a moved cluster outlasts a restore", |_, world: &World| {
                let has_moved = world.record.is_some_and(|record| !record.register.placement().is_first());
                world.epoch > 0 && has_moved && world.is_running()
            }),
        ]
    }
}

fn check(farm: Farm) {
    let checker = farm.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

const SMALL: Farm = Farm { parts: 1, tries: 2, restores: 1, has_late_fences: true, lacks: &[] };

#[test]
fn a_cluster_on_one_host_is_never_rolled_back_left_hanging_or_failed_needlessly() {
    check(Farm { tries: 3, restores: 2, has_late_fences: false, ..SMALL });
}

#[test]
fn nor_is_a_spread_one() {
    check(Farm { parts: 2, tries: 3, restores: 2, has_late_fences: false, ..SMALL });
}

#[test]
fn nor_is_either_if_an_order_to_fence_comes_late() {
    [1, 2].into_iter().for_each(|parts| check(Farm { parts, restores: 2, ..SMALL }));
}

fn broken_without(lacks: &'static [Rule]) -> Vec<&'static str> {
    let checker = Farm { lacks, ..SMALL }.checker().spawn_bfs().join();
    let is_broken = |name: &&'static str| {
        checker.discovery(name).inspect(|path| println!("{name}: {:?}", path.clone().into_actions())).is_some()
    };
    [ROLLBACK, HANG, NEEDLESS_FAILURE].into_iter().filter(is_broken).collect()
}

#[test]
fn the_rule_of_0ff946fc_rolls_a_cluster_back_and_leaves_one_hanging() {
    assert_eq!(broken_without(&[Rule::Epochs, Rule::Joins, Rule::Drops]), [ROLLBACK, HANG]);
}

#[test]
fn each_rule_is_needed() {
    assert_eq!(broken_without(&[Rule::Epochs]), [ROLLBACK]);
    assert_eq!(broken_without(&[Rule::Drops]), [HANG]);
    let checker = Farm { parts: 2, tries: 3, has_late_fences: false, lacks: &[Rule::Joins], ..SMALL }.checker();
    checker.spawn_bfs().join().assert_any_discovery(HANG);
}
