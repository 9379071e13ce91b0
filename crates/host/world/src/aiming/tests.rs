//! Random faults against members whose errands end late, fail or never end.

use super::super::{Asked, Plan, Power, World};
use lockstep_device::{Delivery, ToGuest, decode, service::News};
use lockstep_episode::{
    Episode, Fault, FaultLine, Member, OwnAction, Pick, Portion, Role, Span, Sweep, SweepAction, SweepAim,
};
use lockstep_record::FaultSource;
use oorandom::Rand64;
use std::collections::BTreeSet;

const TICK_NS: u64 = 250_000_000;
const END_NS: u64 = 1000 * TICK_NS;
const LEADER: usize = 3;

fn episode(seed: u64) -> Episode {
    use SweepAction::*;
    let words = |word: &str| vec![word.to_owned()];
    let member = |nth| Member {
        table: "db".into(),
        roles: [("leader".into(), Role { command: words("ask"), ..Role::default() })].into(),
        actions: [("mark".into(), OwnAction { run: words("mark"), undo: words("unmark") })].into(),
        ..Member::new(format!("db{nth}"), ["run"])
    };
    let mut episode = Episode { seed: Some(seed), ..Episode::new("e", (0..5).map(member).collect()) };
    let portions = [Portion::One, Portion::Minority, Portion::Majority, Portion::All];
    let leader = Pick { portion: Portion::All, role: Some("leader".into()) };
    let picks = portions.map(|portion| Pick { portion, role: None }).into_iter().chain([leader]).collect();
    let sweep = Sweep {
        actions: vec![Kill, Freeze, Partition, OneWay, Link, Throttle, Run],
        aim: SweepAim { picks, ..SweepAim::default() },
        overlap: 3,
        ..Sweep::new(&episode)
    };
    let (mut random, mut spans) = (Rand64::new(seed.into()), Vec::new());
    (0..5).for_each(|_| spans.push(sweep.draw(&mut random, &spans, TICK_NS, &episode).unwrap()));
    (episode.faults, episode.sweeps) = (Span::flatten(&spans), vec![sweep]);
    episode.validate().unwrap();
    episode
}

fn apply(world: &mut World, fault: &Fault, source: FaultSource) {
    if let Some(loss) = (!world.leaves_out(fault)).then(|| world.apply(fault, source)).flatten().filter(|it| it.reboots)
    {
        world.power_on(loss.slot, fault.at_ns);
    }
    world.conclude_fault();
    while let Some((chosen, source)) = world.next_chosen(fault.at_ns) {
        apply(world, &chosen, source);
    }
}

/// Gives the world at the end, and the members on which `mark` is left. With `moves` it is stored and read at each tick.
fn run(seed: u64, moves: bool) -> (World, BTreeSet<usize>) {
    let mut world = World::new(Plan::new(episode(seed), Vec::new(), 0, &[0; 5], 0, false), None);
    let (mut random, mut running, mut marks) = (Rand64::new(seed.into()), Vec::new(), [0; 5]);
    for now_ns in (0..END_NS).step_by(TICK_NS as usize) {
        world.serve_timers(now_ns);
        while let Some(fault) = world.due_fault(now_ns) {
            apply(&mut world, &Fault { at_ns: now_ns, ..fault }, FaultSource::Episode);
        }
        for (slot, mark) in marks.iter_mut().enumerate() {
            world.members[slot].inbox.load(|mut bytes| {
                match decode::<Delivery>(&mut bytes).unwrap().message {
                    ToGuest::RunErrand(errand) => running.push((slot, errand)),
                    ToGuest::KillErrand { id } => running.retain(|(_, errand)| errand.id != id),
                    ToGuest::PowerOff { .. } => (*mark, _) = (0, running.retain(|(its, _)| *its != slot)),
                    _ => {}
                }
                true
            });
        }
        let ends = |(slot, _): &mut (usize, _)| !world.members[*slot].frozen && random.rand_range(0..4) == 0;
        for (slot, errand) in Vec::from_iter(running.extract_if(.., ends)) {
            let word = &*errand.command[0];
            marks[slot] += i32::from(word == "mark") - i32::from(word == "unmark");
            let code = (word == "ask" && slot != LEADER).into();
            for reason in world.spread_news(slot, now_ns, News::ErrandEnded { id: errand.id, code, output: Vec::new() })
            {
                world.submit(Asked { part: 0, ticket: 0, reason });
                world.next_request(now_ns);
            }
        }
        while let Some((chosen, source)) = world.next_chosen(now_ns) {
            apply(&mut world, &chosen, source);
        }
        if moves && !world.aiming.hunts.is_empty() {
            let mut bytes = Vec::new();
            ciborium::into_writer(&world.aiming, &mut bytes).unwrap();
            world.aiming = ciborium::from_reader(&bytes[..]).unwrap();
            assert!(world.aiming.is_possible(5));
        }
    }
    (world, (0..5).filter(|slot| marks[*slot] > 0).collect())
}

#[test]
fn each_drawn_fault_hits_or_is_owed_and_all_are_undone_and_a_seed_gives_one_run() {
    let mut hit = 0;
    for seed in 0..100 {
        let (world, marked) = run(seed, false);
        assert!(marked.is_empty() && world.aiming.hunts.is_empty() && world.faults_in_force().count() == 0, "{seed}");
        assert!(world.members.iter().all(|member| member.power == Power::On && !member.frozen), "{seed}");
        assert_eq!(world.events, run(seed, true).0.events, "{seed}");
        let debts = Vec::from_iter(world.own_debts().map(|debt| debt.reason));
        for fault @ Fault { action, at_ns, .. } in world.plan.episode.faults.iter().filter(|fault| !fault.optional) {
            let line = fault.to_line(&world.plan.names);
            let is_hit = |text: &str| text.starts_with(action.name()) && !text.contains(" of ");
            let is_its = |event: &&lockstep_record::Event| event.at_ns >= *at_ns && is_hit(&event.text);
            let first = world.events.iter().find(is_its);
            assert!(first.is_some() || debts.iter().any(|debt| debt.contains(&line)), "{seed}: {line}");
            hit += first.iter().len();
        }
    }
    assert!(hit > 400, "{hit}");
}

#[test]
fn drawn_faults_read_back_from_their_lines() {
    for episode in (0..100).map(episode) {
        for fault @ Fault { action, aim, is_end, .. } in &episode.faults {
            let (line, actions) = (fault.to_line(&episode.member_names()), vec![action.clone()]);
            let same = FaultLine { actions, aim: aim.clone(), is_end: *is_end, optional: false };
            assert_eq!(episode.parse_fault_line(&line), Ok(same), "{line}");
        }
    }
}

#[test]
fn a_portion_has_its_size_and_the_seed_reaches_every_member() {
    for (portion, size) in [("one", 1), ("minority", 2), ("majority", 3), ("all", 5)] {
        let mut ever = BTreeSet::new();
        for seed in 0..40 {
            let episode = Episode { faults: Vec::new(), ..episode(seed) };
            let line = episode.parse_fault_line(&format!("freeze = '{portion} of db'")).unwrap();
            let [fault @ Fault { aim: Some(_), .. }] = &Vec::from_iter(line.faults_at(TICK_NS))[..] else {
                panic!("it is one aimed fault")
            };
            let mut world = World::new(Plan::new(episode, Vec::new(), 0, &[0; 5], 0, false), None);
            world.serve_timers(TICK_NS);
            apply(&mut world, fault, FaultSource::Episode);
            let frozen = Vec::from_iter(world.members.iter().filter(|it| it.frozen).map(|it| it.record.index));
            assert_eq!(frozen.len(), size);
            ever.extend(frozen);
        }
        assert_eq!(ever.len(), 5);
    }
}

#[test]
fn the_end_of_a_fault_leaves_a_target_that_something_else_has_started_again() {
    let episode = Episode { faults: Vec::new(), ..episode(0) };
    let mut world = World::new(Plan::new(episode.clone(), Vec::new(), 0, &[0; 5], 0, false), None);
    world.serve_timers(0);
    for (nth, line) in (1..).zip(["kill = 'all of db0'", "restart = 'db0'", "kill = 'all of db0', remove = true"]) {
        let fault = episode.parse_fault_line(line).unwrap().faults_at(nth * TICK_NS).next().unwrap();
        apply(&mut world, &fault, FaultSource::Episode);
    }
    assert_eq!(world.life(0).restarts(), 1);
}
