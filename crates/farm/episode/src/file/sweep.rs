//! Reads a sweep's table, and generates its branches.

use super::{
    error::{Locate, Problem},
    faults::Names,
    syntax::{FinishTable, SweepTable},
    values::{At, Duration},
};
use crate::{
    Action, Branch, Episode, Fault, Invalid, Pick, Signal, Signalling, Span, Sweep, SweepAction, SweepAim,
    limits::BRANCHES_PER_TRUNK,
};
use oorandom::Rand64;

pub fn rules(table: &At<SweepTable>, episode: &Episode, names: &Names) -> Result<Sweep, Problem> {
    let mut default = Sweep::new(episode);
    if !table.pods.is_empty() {
        if table.members.is_some() {
            return Err(Invalid::new("members", "the sweep has both `pods` and `members`", "use a sweep for each"))
                .within(table);
        }
        // That member finds the pods.
        default.members = episode.staged_member().into_iter().map(|index| index as u16).collect();
        default.actions = Sweep::POD_ACTIONS.into();
    }
    if episode.members.iter().any(|member| member.service.is_some()) {
        default.keep_possible_actions(episode);
    }
    let mut members = table.members.as_ref().map_or(Ok(default.members), |members| names.known(members))?;
    members.sort_unstable();
    members.dedup();
    let range = |range: [Duration; 2]| range.map(|end| end.0);
    let lists = [
        (SweepAction::Signal, table.processes.len()),
        (SweepAction::Port, table.ports.len()),
        (SweepAction::Corrupt, table.paths.len()),
        (SweepAction::Cut, table.paths.len()),
        (SweepAction::Run, members.iter().map(|it| episode.members[usize::from(*it)].actions.len()).sum()),
    ];
    let listed = lists.into_iter().filter(|(_, count)| *count > 0).map(|(action, _)| action);
    let help = "write one, minority, majority or all, a role, or both as in \"one follower\"";
    let pick =
        |text: &String| Pick::read(text).ok_or_else(|| Invalid::new("pick", format!("{text:?} is no pick"), help));
    let picks = table.pick.iter().flat_map(|picks| &picks.0).map(pick).collect::<Result<_, _>>().within(table)?;
    let sweep = Sweep {
        aim: SweepAim { picks, pods: table.pods.clone(), namespace: table.namespace.clone() },
        actions: table.actions.clone().unwrap_or(default.actions.into_iter().chain(listed).collect()),
        members,
        grace_ns: table.grace.map(|grace| grace.0),
        by_zone: table.by_zone,
        step_ns: table.step.map(range),
        faults: table.faults,
        overlap: table.overlap.unwrap_or(default.overlap),
        trunks: table.trunks,
        gap_ns: table.gap.map(range),
        lasting_ns: table.lasting.map_or(default.lasting_ns, range),
        delay_ns: table.delay.map_or(default.delay_ns, |delay| delay.0),
        lose_unsynced: table.lose_unsynced,
        expected: table.expected,
        mute: table.mute.clone(),
        processes: table.processes.clone(),
        ports: table.ports.clone(),
        disk_paths: table.disk_paths.iter().map(|path| path.trim_end_matches('/').to_owned()).collect(),
        paths: table.paths.iter().map(|path| path.trim_end_matches('/').to_owned()).collect(),
    };
    if table.count == 0 {
        return Err(Invalid::new("count", "`count` is zero", "use 1 or more, or remove the table")).within(table);
    }
    if !sweep.actions.contains(&SweepAction::Signal) && sweep.expected {
        return Err(Invalid::new(
            "expected",
            "the sweep has no signal faults",
            "list some `processes`, or remove `expected`",
        ))
        .within(table);
    } else if sweep.actions.contains(&SweepAction::Signal) && !sweep.expected {
        let mut members = sweep.members_for(SweepAction::Signal, episode).into_iter();
        members.try_for_each(|member| episode.check_signals_to(member, "members", "sweep")).within(table)?;
    }
    sweep.check(episode).map(|()| sweep).within(table)
}

/// The signals that tell the verdict members that a branch's faults are over. They may have exited by then.
fn finishing(table: &FinishTable, drawn: &[Fault], episode: &Episode) -> Result<Vec<Fault>, Invalid> {
    let last_ns = drawn.iter().chain(&episode.faults).map(|fault| fault.at_ns).chain(episode.fork_at_ns).max();
    let at_ns = last_ns.unwrap_or(0).saturating_add(table.after.0);
    let judges = (0..).zip(&episode.members).filter(|(_, it)| it.verdict);
    let signal = |member| Signalling { member, process: table.process.clone(), signal: Signal::WINCH, expected: true };
    let actions = Vec::from_iter(judges.map(|(member, _)| Action::Signal(signal(member))));
    let nobody =
        || Invalid::new("finish", "there is no verdict member to tell", "remove `finish`, and lower `duration`");
    actions
        .first()
        .ok_or_else(nobody)?
        .validate(episode.members.len())
        .map_err(|it| Invalid { key: "finish", ..it })?;
    let fault = |action| Fault { optional: true, ..Fault::new(at_ns, action) };
    Ok(actions.into_iter().filter(|_| at_ns < episode.limit_ns).map(fault).collect())
}

/// Each branch has a random stream of its own, so raising `count` leaves the earlier branches as they were.
pub fn branch(table: &SweepTable, sweep: &Sweep, episode: &Episode, number: u16) -> Result<Branch, Invalid> {
    let (mut random, mut spans) = (Rand64::new_inc(table.seed.into(), number.into()), Vec::new());
    for _ in 0..sweep.faults_per_branch() {
        let span = sweep.draw(&mut random, &spans, episode.fork_at_ns.unwrap_or(0), episode);
        spans.push(span.ok_or_else(|| {
            let message = "the sweep finds no fault that would leave the file's own faults as they are";
            Invalid::new("members", message, "list other `members`, or move those faults out of its time")
        })?);
    }
    let mut faults = Span::flatten(&spans);
    if let Some(finish) = &table.finish {
        faults.extend(finishing(finish, &faults, episode)?);
    }
    Ok(Branch {
        name: format!("{}-{number}", table.name.as_deref().unwrap_or("sweep")),
        faults,
        trunk: sweep.trunks.map_or(number / BRANCHES_PER_TRUNK as u16, |trunks| number % trunks),
    })
}
