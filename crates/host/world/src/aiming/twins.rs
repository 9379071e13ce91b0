//! Drawn plans with aimed faults, against the same choices written as plain faults.

use super::super::{Asked, Plan, StopReason, World};
use lockstep_device::{Delivery, ToGuest, decode, service::News};
use lockstep_episode::{Episode, Fault, Programs, parse, units::format_duration};
use lockstep_record::{EventKind, FaultSource, Outcome};
use oorandom::Rand64;
use std::path::Path;

const SECOND_NS: u64 = 1_000_000_000;
const END_NS: u64 = 300 * SECOND_NS;
const JUDGE: usize = 5;
const SETTINGS: &str = "setup_wait = '0s'\nlatency = '3ms'\nfork_at = '0s'\n";
const MEMBERS: &str = "
    [[member]]\nname = 'db'\ncount = 5\ncommand = ['db']\nroles.asked = { command = ['ask'] }
    [[member]]\nname = 'judge'\ncommand = ['judge']\nverdict = true\n";
/// So few that most plans have one twice.
const LASTING: [&str; 8] = [
    "kill = 'one of db'",
    "kill = 'one asked'",
    "freeze = 'minority asked'",
    "crash = 'one of db'",
    "partition = [['one asked']]",
    "partition = [['majority of db']]",
    "link = { from = 'one of db', to = 'others', loss = 0.5 }",
    "freeze = 'db0'",
];
const OTHER: [&str; 4] = ["heal = true", "restart = 'db0'", "restart = 'db1'", "thaw = 'db2', optional = true"];

#[derive(Default)]
struct Run {
    /// The plain faults that began, each with the one that had asked for it.
    starts: Vec<(Fault, Fault)>,
    timeline: Vec<(u64, String)>,
    /// The plain faults that did nothing.
    tally: Vec<(u64, String)>,
    has_missed: bool,
    outcome: Option<Outcome>,
}

fn read(faults: &[String], sweep: &str) -> Episode {
    let text = format!("{SETTINGS}fault = [{}]\n{MEMBERS}{sweep}", faults.join(",\n"));
    parse(&text, Path::new("e.toml"), Programs::OnTheFarm).unwrap_or_else(|error| panic!("{error}\n{text}"))
}

/// Faults on a coarse grid, so that many begin or end at one time. It comes with the times of its quiet spells.
fn draw(seed: u64) -> (Episode, Vec<u64>) {
    let random = &mut Rand64::new(seed.into());
    let mut below = |count: u64| random.rand_range(0..count);
    let mut fault = || match (5 * (1 + below(12)), below(8)) {
        (at, 0) => format!("{{ at = '{at}s', {} }}", OTHER[below(4) as usize]),
        (at, 1) => format!("{{ at = '{}s', {} }}", at + 1, LASTING[below(7) as usize]),
        (at, _) => format!("{{ at = '{at}s', {}, lasting = '{}s' }}", LASTING[below(8) as usize], 5 * (1 + below(4))),
    };
    let mut faults = Vec::from_iter((0..5).map(|_| fault()));
    faults.sort_by_key(|fault| !fault.contains("heal") && !fault.contains("restart"));
    let sweep = format!("[[sweep]]\ncount = 1\nseed = {seed}\nfaults = 3\noverlap = 2\npick = ['one', 'one asked']");
    let episode = read(&faults, if seed.is_multiple_of(2) { &sweep } else { "" });
    let episode = episode.branches.first().map_or(episode.clone(), |branch| episode.only_branch(branch));
    let spells_ns = (0..below(3)).map(|_| below(80) * SECOND_NS + 777).collect();
    (Episode { seed: Some(seed), ..episode }, spells_ns)
}

impl Run {
    fn apply(&mut self, world: &mut World, fault: &Fault, source: FaultSource) {
        let asked = world.aiming.asked(fault).map_or(fault, |asked| &asked.fault).clone();
        if source == FaultSource::Episode && fault.aim.is_none() && !fault.is_end {
            self.starts.push((fault.clone(), asked));
        }
        if source != FaultSource::Episode || !world.leaves_out(fault) {
            let loss = world.apply(fault, source).filter(|loss| loss.reboots);
            loss.into_iter().for_each(|loss| world.power_on(loss.slot, fault.at_ns));
            world.conclude_fault();
        }
        if fault.aim.is_some() {
            self.apply_chosen(world, fault.at_ns);
        }
    }

    fn apply_chosen(&mut self, world: &mut World, now_ns: u64) {
        while let Some((chosen, source)) = world.next_chosen(now_ns) {
            self.apply(world, &chosen, source);
        }
    }

    /// Does as an agent does. Each role's command takes up to 4 s, and succeeds in three members.
    fn of(episode: &Episode, spells_ns: &[u64]) -> Self {
        let mut world = World::new(Plan::new(episode.clone(), Vec::new(), 0, &[0; 6], 0, false), None);
        let (mut run, mut random, mut now_ns) = (Self::default(), Rand64::new(1), 0);
        let mut news = Vec::<(u64, usize, News)>::new();
        while now_ns < END_NS {
            world.serve_timers(now_ns);
            if spells_ns.contains(&now_ns) {
                let reasons = world.spread_news(JUDGE, now_ns, News::Quiet(2 * SECOND_NS));
                reasons.into_iter().for_each(|reason| hear(&mut world, reason, now_ns));
            }
            while let Some(fault) = world.due_fault(now_ns) {
                run.apply(&mut world, &fault, FaultSource::Episode);
            }
            run.apply_chosen(&mut world, now_ns);
            for (_, slot, news) in Vec::from_iter(news.extract_if(.., |(at_ns, ..)| *at_ns <= now_ns)) {
                world.spread_news(slot, now_ns, news).into_iter().for_each(|reason| hear(&mut world, reason, now_ns));
                run.apply_chosen(&mut world, now_ns);
            }
            world.tend_services(now_ns);
            for action in world.take_undoings(now_ns) {
                run.apply(&mut world, &Fault { optional: true, ..Fault::new(now_ns, action) }, FaultSource::Guest);
            }
            run.apply_chosen(&mut world, now_ns);
            for (slot, member) in world.members.iter_mut().enumerate() {
                member.inbox.load(|mut bytes| {
                    match decode::<Delivery>(&mut bytes).unwrap().message {
                        ToGuest::RunErrand(errand) => {
                            let ended =
                                News::ErrandEnded { id: errand.id, code: (slot > 2).into(), output: Vec::new() };
                            news.push((now_ns + random.rand_range(1..4 * SECOND_NS), slot, ended));
                        }
                        ToGuest::PowerOn(_) => news.push((now_ns + 1, slot, News::Started { is_checked: false })),
                        _ => {}
                    }
                    true
                });
            }
            let later_ns = spells_ns.iter().copied().filter(|at_ns| *at_ns > now_ns);
            now_ns =
                news.iter().map(|(at_ns, ..)| *at_ns).chain(later_ns).fold(world.next_tick_ns().min(END_NS), u64::min);
        }
        let success = world.exited(JUDGE, 0, now_ns, false).unwrap();
        hear(&mut world, success, now_ns);
        run.outcome = Some(world.settle(world.ending(now_ns).unwrap()).outcome);
        let faults = world.events.iter().filter(|event| event.kind == EventKind::Fault && !event.text.contains(" of "));
        run.timeline = faults.map(|event| (event.at_ns, event.text.clone())).collect();
        let notices = world.members.iter().flat_map(|member| &member.record.notices);
        let (missed, idle): (Vec<_>, Vec<_>) =
            notices.filter(|it| it.text.contains("did nothing")).partition(|it| it.text.contains(" of db"));
        (run.has_missed, run.tally) = (!missed.is_empty(), idle.iter().map(|it| (it.at_ns, it.text.clone())).collect());
        run.timeline.sort();
        run.tally.sort();
        run
    }

    /// Its plain faults as a user would write them. A random one ends at its time, and any other after its `lasting`.
    fn written_out(&self, episode: &Episode) -> Episode {
        let table = |(fault, asked): &(Fault, Fault)| {
            let from_ns = if fault.drawn { fault.at_ns } else { asked.at_ns };
            let end = episode.faults.iter().find(|end| end.is_end && end.key() == asked.key());
            let lasting = end.map(|end| format!(", lasting = '{}'", format_duration(end.at_ns - from_ns)));
            let (at, line) = (format_duration(fault.at_ns), fault.to_line(&episode.member_names()));
            let Fault { drawn, optional, .. } = fault;
            format!("{{ at = '{at}', {line}, drawn = {drawn}, optional = {optional}{} }}", lasting.unwrap_or_default())
        };
        Episode { faults: read(&Vec::from_iter(self.starts.iter().map(table)), "").faults, ..episode.clone() }
    }
}

fn hear(world: &mut World, reason: StopReason, now_ns: u64) {
    world.submit(Asked { part: 0, ticket: 0, reason });
    world.next_request(now_ns);
}

#[test]
fn aimed_faults_do_what_their_choices_do_as_plain_faults() {
    let (mut passes, mut others) = (0, 0);
    for seed in 0..600 {
        let (episode, spells_ns) = draw(seed);
        let aimed = Run::of(&episode, &spells_ns);
        let plain = Run::of(&aimed.written_out(&episode), &spells_ns);
        let plan = || format!("seed {seed}, quiet at {spells_ns:?}\n{}", episode.to_toml());
        assert_eq!(aimed.timeline, plain.timeline, "{}", plan());
        if aimed.has_missed {
            assert_ne!(aimed.outcome, Some(Outcome::Pass), "{}", plan());
        } else {
            assert_eq!((&aimed.tally, aimed.outcome), (&plain.tally, plain.outcome), "{}", plan());
            *if aimed.outcome == Some(Outcome::Pass) { &mut passes } else { &mut others } += 1;
        }
    }
    assert!(passes > 150 && others > 20, "{passes} passed, and {others} did not");
}
