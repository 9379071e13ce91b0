//! The edits of a failed run's faults that `shrink` and `why` make.
//!
//! None makes a plan harsher, since a correct program may fail that too: no fault lasts longer, no faults come to overlap,
//! and nothing that was given time to stop loses it. That holds for each member that an aimed fault might choose.

use lockstep_episode::{Action, Fault, InForce, Signal, Span};

/// Drops all other faults, and gives those that stay with their places. Each is over no later than it was.
pub fn keep(spans: &[Span], latency_ns: u64, stays: impl Fn(usize) -> bool) -> (Vec<usize>, Vec<Span>) {
    // Without a graceful stop, what came while its member was down would be a power loss or a crash.
    let starts_again = |action: &Action| action.powers_on() || matches!(action, Action::Relaunch { .. });
    let stop = |nth: usize, action: Action| {
        let is_shutdown = matches!(&action, Action::Shutdown(it) if !it.reboots);
        let is_graceful = is_shutdown || matches!(&action, Action::Signal(it) if it.signal == Signal::TERM);
        let is_start = if is_shutdown { Action::powers_on } else { starts_again };
        let later = is_graceful.then(|| sure_after(spans, nth, latency_ns))?;
        Some((nth, action.member(), first_ns(later.map(|(fault, action)| (fault.at_ns, action)), &action, is_start)))
    };
    let stops = |nth: usize| actions(&spans[nth].start, latency_ns).filter_map(move |action| stop(nth, action));
    let shutdowns = Vec::from_iter((0..spans.len()).filter(|nth| !stays(*nth)).flat_map(stops));
    let found_it_off = |nth: usize| {
        let Fault { at_ns, action, .. } = &spans[nth].start;
        let is_during = |(shutdown, member, until_ns): &(usize, _, u64)| {
            *shutdown < nth && at_ns <= until_ns && *member == action.member()
        };
        matches!(action, Action::Kill { .. } | Action::Restart { .. } | Action::Crash { .. } | Action::Relaunch { .. })
            && shutdowns.iter().any(is_during)
    };
    let places = Vec::from_iter((0..spans.len()).filter(|nth| stays(*nth) && !found_it_off(*nth)));
    let mut kept = Vec::from_iter(places.iter().map(|nth| spans[*nth].clone()));
    // The last goes first, since its `heal` serves the earlier ones too.
    for (nth, place) in places.iter().enumerate().rev() {
        let lost_ending = |action: Action| {
            let kept_ns = ending(&kept, nth, &action, latency_ns).map_or(u64::MAX, |it| it.at_ns);
            Some((ending(spans, *place, &action, latency_ns).filter(|it| it.at_ns < kept_ns)?, action))
        };
        let mut lost = Vec::from_iter(actions(&spans[*place].start, latency_ns).filter_map(lost_ending));
        lost.sort_by_key(|(ending, _)| ending.at_ns);
        let Some(((ending, start), others)) = lost.split_first() else { continue };
        let span = &mut kept[nth];
        span.end = span.start.end_at(ending.at_ns, latency_ns).filter(|_| span.start.aim.is_some()).or_else(|| {
            span.also.extend(others.iter().filter_map(|(_, action)| action.member()));
            Some(Fault { action: recovery(start, &ending.action, latency_ns), optional: true, ..ending.clone() })
        });
        own_end(&mut kept, nth);
    }
    (places, kept)
}

/// What stands in for the action that ended a fault.
fn recovery(start: &Action, ending: &Action, latency_ns: u64) -> Action {
    let boots = ending.boots_anew() || matches!(ending, Action::Restart { .. });
    match start.undoing(latency_ns).filter(|_| !ending.undoes(start, latency_ns)) {
        Some(own) => own,
        None if boots && let Action::Signal(it) = start => Action::Relaunch { member: it.member },
        None => ending.clone(),
    }
}

/// Makes an end that a fault has just been given that fault's own. Only an id can tell an aimed fault from one like it.
pub fn own_end(spans: &mut [Span], nth: usize) {
    let next_id = Fault::next_id(spans.iter().map(|span| &span.start));
    let Span { start, end: Some(end), .. } = &mut spans[nth] else { return };
    start.id = start.id.or(end.aim.as_ref().map(|_| next_id));
    (end.id, end.is_end) = (start.id, start.id.is_some());
    if end.is_end {
        (end.drawn, end.by_caller) = (start.drawn, start.by_caller);
    }
}

/// Has a fault end sooner. A member that was shut down then boots once it is off, and not at that very time.
pub fn shorten(span: &mut Span, end_ns: u64, latency_ns: u64) {
    let gentle = span.start.action.undoing(latency_ns).filter(|_| matches!(span.start.action, Action::Shutdown(_)));
    if let Some(end) = &mut span.end {
        end.at_ns = end_ns;
        if let Some(gentle) = gentle.filter(|_| matches!(end.action, Action::Restart { .. })) {
            end.action = gentle;
        }
    }
}

/// Moves all that happens from one time on, so that it happens from another. Nothing is undone before it has begun.
pub fn shift(spans: &mut [Span], old_ns: u64, new_ns: u64) {
    let moved = |at_ns: u64| at_ns.checked_sub(old_ns).map_or(at_ns, |after_ns| new_ns + after_ns);
    for Span { start, end, .. } in spans {
        start.at_ns = moved(start.at_ns);
        end.iter_mut().for_each(|end| end.at_ns = moved(end.at_ns).max(start.at_ns));
    }
}

/// Whether the same faults, in the same order, are harsher at their new times.
pub fn is_harsher(before: &[Span], edited: &[Span], latency_ns: u64) -> bool {
    (0..before.len().min(edited.len())).any(|nth| {
        let [(lasted_ns, overlapped, had_ns), (lasts_ns, overlaps, has_ns)] = [before, edited].map(|spans| {
            let (from_ns, until_ns) = (spans[nth].start.at_ns, until_ns(spans, nth, latency_ns));
            let since = |at_ns: u64| if at_ns == u64::MAX { at_ns } else { at_ns.saturating_sub(from_ns) };
            let overlaps = spans[nth + 1..].iter().take_while(|later| later.start.at_ns < until_ns).count();
            let later =
                || after(spans, nth).flat_map(|it| actions(&it, latency_ns).map(move |action| (it.at_ns, action)));
            let left_ns = |action: Action| Some(grace_ns(&action)?.min(since(first_ns(later(), &action, is_abrupt))));
            let grace_ns = Vec::from_iter(actions(&spans[nth].start, latency_ns).map(left_ns));
            (since(until_ns), overlaps, grace_ns)
        });
        lasts_ns > lasted_ns
            || overlaps > overlapped
            || has_ns.iter().zip(&had_ns).any(|(has_ns, had_ns)| has_ns < had_ns)
    })
}

/// How long processes may take to stop, if it only asks them to.
fn grace_ns(action: &Action) -> Option<u64> {
    match action {
        Action::Shutdown(shutdown) => Some(shutdown.grace_ns.unwrap_or(u64::MAX)),
        Action::Signal(it) => (![Signal::KILL, Signal::STOP, Signal::CONT].contains(&it.signal)).then_some(u64::MAX),
        Action::Kill { .. }
        | Action::Restart { .. }
        | Action::Freeze { .. }
        | Action::Thaw { .. }
        | Action::Crash { .. }
        | Action::Relaunch { .. }
        | Action::Wipe(_)
        | Action::Readdress(_)
        | Action::Corrupt(_)
        | Action::Reset(_)
        | Action::Clock(_)
        | Action::Partition(_)
        | Action::Heal
        | Action::Link(_)
        | Action::Disk(_)
        | Action::Throttle(_)
        | Action::Lookup(_)
        | Action::Add(_)
        | Action::Remove(_)
        | Action::Run(_)
        | Action::Pods(_) => None,
    }
}

fn is_abrupt(action: &Action) -> bool {
    action.stops_or_starts() && grace_ns(action).is_none()
}

fn actions(fault: &Fault, latency_ns: u64) -> impl Iterator<Item = Action> + use<> {
    fault.possible_actions(latency_ns).into_iter()
}

/// What happens after a fault's start, in no order.
fn after(spans: &[Span], nth: usize) -> impl Iterator<Item = Fault> {
    let from_ns = spans[nth].start.at_ns;
    let earlier = spans[..nth].iter().filter(move |span| span.end_ns() > from_ns);
    let undoings = earlier.chain([&spans[nth]]).flat_map(Span::ends);
    undoings.chain(spans[nth + 1..].iter().flat_map(|span| span.starts().chain(span.ends())))
}

/// The same with each action, but for other aimed faults, which may choose other members.
fn sure_after(spans: &[Span], nth: usize, latency_ns: u64) -> impl Iterator<Item = (Fault, Action)> {
    let is_sure = move |later: &Fault| later.aim.is_none() || spans[nth].end.as_ref() == Some(later);
    let each = move |later: Fault| actions(&later, latency_ns).map(move |action| (later.clone(), action));
    after(spans, nth).filter(is_sure).flat_map(each)
}

/// When the first such thing happens to an action's member.
fn first_ns(later: impl Iterator<Item = (u64, Action)>, action: &Action, is_such: fn(&Action) -> bool) -> u64 {
    let its = later.filter(|(_, later)| later.member() == action.member() && is_such(later));
    its.map(|(at_ns, _)| at_ns).min().unwrap_or(u64::MAX)
}

/// When a fault is over, by its own recovery action or by any other, whichever member it has hit.
pub fn until_ns(spans: &[Span], nth: usize, latency_ns: u64) -> u64 {
    let until_ns = |action| ending(spans, nth, &action, latency_ns).map_or(u64::MAX, |ending| ending.at_ns);
    actions(&spans[nth].start, latency_ns).map(until_ns).max().unwrap_or(u64::MAX)
}

/// The fault that ends what one has come to: its own recovery action, or any other that does so first.
fn ending(spans: &[Span], nth: usize, action: &Action, latency_ns: u64) -> Option<Fault> {
    let end = &spans[nth].end;
    let begun = end.as_ref().map_or(spans.len(), |end| spans.partition_point(|span| span.start.at_ns <= end.at_ns));
    let others = sure_after(&spans[..begun.max(nth + 1)], nth, latency_ns);
    let others = others.filter(|(_, later)| ends(later, action, latency_ns)).map(|(fault, _)| fault);
    end.clone().into_iter().chain(others).min_by_key(|fault| fault.at_ns)
}

/// Whether an action puts right what an earlier one did, even one that has no recovery action.
fn ends(later: &Action, earlier: &Action, latency_ns: u64) -> bool {
    match (earlier, later) {
        _ if later.member() != earlier.member() => false,
        // It takes away only the one that it was paired with.
        (_, Action::Remove(_)) => false,
        _ if earlier.undoing(latency_ns).is_some() => {
            let mut in_force = InForce::default();
            in_force.apply(earlier, ());
            !in_force.apply(later, ()).is_empty()
        }
        (Action::Signal(it), _) => {
            it.signal != Signal::CONT
                && (later.powers_on() || later.boots_anew() || matches!(later, Action::Relaunch { .. }))
        }
        (Action::Corrupt(_), Action::Wipe(_)) => true,
        (Action::Clock(step), Action::Clock(back)) => {
            step.ahead_ns != step.behind_ns && (step.ahead_ns, step.behind_ns) == (back.behind_ns, back.ahead_ns)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::{Programs, parse};

    /// The lines of what is left of these faults if only one span stays, with their seconds.
    fn left(faults: &str, stays: usize) -> Vec<String> {
        let text = format!("fault = [{faults}]\n[[member]]\nname = 'db'\ncount = 2\ncommand = ['db']");
        let mut episode = parse(&text, "e.toml".as_ref(), Programs::OnTheFarm).unwrap();
        episode.faults = Span::flatten(&keep(&Span::pair(&episode.faults, 0), 0, |nth| nth == stays).1);
        episode.validate().unwrap();
        let line = |it: &Fault| format!("{} {}", it.at_ns / 1_000_000_000, it.to_line(&episode.member_names()));
        episode.faults.iter().map(|fault| line(fault).replace("one of db0, db1", "*").replace('"', "")).collect()
    }

    #[test]
    fn an_aimed_fault_is_over_no_later_than_it_was_whichever_member_it_chose() {
        let healed = "{ at = '1s', partition = [['one of db']] }, { at = '2s', heal = true }";
        assert_eq!(left(healed, 0), ["1 partition = [[*], [others]]", "2 partition = [[*], [others]], remove = true"]);
        let restarted = "{ at = '1s', kill = 'one of db' }, { at = '2s', restart = 'db1' }";
        assert_eq!(left(restarted, 0), ["1 kill = *", "2 kill = *, remove = true"]);
        let signal = "signal = { member = 'one of db', process = 'db', signal = 'TERM' }";
        let relaunched = left(&format!("{{ at = '1s', {signal} }}, {{ at = '2s', relaunch = 'db' }}"), 0);
        assert_eq!(relaunched[1..], ["2 relaunch = db0", "2 relaunch = db1"]);
    }

    #[test]
    fn a_restart_that_may_have_found_its_member_off_goes_with_the_aimed_shutdown() {
        let faults =
            "{ at = '1s', shutdown = 'one of db' }, { at = '2s', restart = 'db' }, { at = '3s', restart = 'db0' }";
        assert_eq!([1, 2, 3].map(|stays| left(faults, stays).len()), [0, 0, 1]);
    }
}
