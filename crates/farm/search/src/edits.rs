//! The edits of a failed run's faults that `shrink` and `why` make.
//!
//! None makes a plan harsher, since a correct program may fail that too: no fault lasts longer, no faults come to overlap,
//! and nothing that was given time to stop loses it.

use lockstep_episode::{Action, Fault, InForce, Signal, Span};

/// Drops all other faults, and gives those that stay with their places. Each is over no later than it was.
pub fn keep(spans: &[Span], latency_ns: u64, stays: impl Fn(usize) -> bool) -> (Vec<usize>, Vec<Span>) {
    // Without a graceful stop, what came while its member was down would be a power loss or a crash.
    let starts_again = |action: &Action| action.powers_on() || matches!(action, Action::Relaunch { .. });
    let stop = |nth: usize| match &spans[nth].start.action {
        Action::Shutdown(it) if !it.reboots => Some((nth, first_ns(spans, nth, Action::powers_on))),
        Action::Signal(it) if it.signal == Signal::TERM => Some((nth, first_ns(spans, nth, starts_again))),
        _ => None,
    };
    let shutdowns = Vec::from_iter((0..spans.len()).filter(|nth| !stays(*nth)).filter_map(stop));
    let found_it_off = |nth: usize| {
        let Fault { at_ns, action, .. } = &spans[nth].start;
        let is_during = |(shutdown, until_ns): &(usize, u64)| {
            *shutdown < nth && at_ns <= until_ns && spans[*shutdown].start.action.member() == action.member()
        };
        matches!(action, Action::Kill { .. } | Action::Restart { .. } | Action::Crash { .. } | Action::Relaunch { .. })
            && shutdowns.iter().any(is_during)
    };
    let places = Vec::from_iter((0..spans.len()).filter(|nth| stays(*nth) && !found_it_off(*nth)));
    let mut kept = Vec::from_iter(places.iter().map(|nth| spans[*nth].clone()));
    // The last goes first, since its `heal` serves the earlier ones too.
    for (nth, place) in places.iter().enumerate().rev() {
        if let Some(ending) = ending(spans, *place, latency_ns).filter(|it| it.at_ns < until_ns(&kept, nth, latency_ns))
        {
            let start = &kept[nth].start.action;
            let own = start.undoing(latency_ns).filter(|_| !ending.action.undoes(start, latency_ns));
            let action = own.unwrap_or_else(|| match ending.action {
                Action::Wipe(_) | Action::Readdress(_) | Action::Restart { .. } if let Action::Signal(it) = start => {
                    Action::Relaunch { member: it.member }
                }
                _ => ending.action.clone(),
            });
            kept[nth].end = Some(Fault { action, optional: true, ..ending });
        }
    }
    (places, kept)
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
pub fn is_harsher(before: &[Span], after: &[Span], latency_ns: u64) -> bool {
    (0..before.len().min(after.len())).any(|nth| {
        let [(lasted_ns, overlapped, had_ns), (lasts_ns, overlaps, has_ns)] = [before, after].map(|spans| {
            let (from_ns, until_ns) = (spans[nth].start.at_ns, until_ns(spans, nth, latency_ns));
            let since = |at_ns: u64| if at_ns == u64::MAX { at_ns } else { at_ns.saturating_sub(from_ns) };
            let overlaps = spans[nth + 1..].iter().take_while(|later| later.start.at_ns < until_ns).count();
            let grace_ns =
                grace_ns(&spans[nth].start.action).map(|most| most.min(since(first_ns(spans, nth, is_abrupt))));
            (since(until_ns), overlaps, grace_ns)
        });
        lasts_ns > lasted_ns || overlaps > overlapped || has_ns < had_ns
    })
}

/// How long processes may take to stop, if it only asks them to.
fn grace_ns(action: &Action) -> Option<u64> {
    match action {
        Action::Shutdown(shutdown) => Some(shutdown.grace_ns.unwrap_or(u64::MAX)),
        Action::Signal(it) => (![Signal::KILL, Signal::STOP, Signal::CONT].contains(&it.signal)).then_some(u64::MAX),
        _ => None,
    }
}

fn is_abrupt(action: &Action) -> bool {
    action.stops_or_starts() && grace_ns(action).is_none()
}

/// What happens after a fault's start, in no order.
fn after(spans: &[Span], nth: usize) -> impl Iterator<Item = Fault> {
    let from_ns = spans[nth].start.at_ns;
    let earlier = spans[..nth].iter().filter(move |span| span.end_ns() > from_ns);
    let undoings =
        earlier.chain([&spans[nth]]).flat_map(|span| Span::flatten([span]).into_iter().skip(1 + span.also.len()));
    undoings.chain(spans[nth + 1..].iter().flat_map(|span| Span::flatten([span])))
}

/// When the first such thing happens to a fault's member after its start.
fn first_ns(spans: &[Span], nth: usize, is_such: fn(&Action) -> bool) -> u64 {
    let is_it = |later: &Fault| later.action.member() == spans[nth].start.action.member() && is_such(&later.action);
    after(spans, nth).filter(is_it).map(|later| later.at_ns).min().unwrap_or(u64::MAX)
}

/// When a fault is over, by its own recovery action or by any other.
pub fn until_ns(spans: &[Span], nth: usize, latency_ns: u64) -> u64 {
    ending(spans, nth, latency_ns).map_or(u64::MAX, |ending| ending.at_ns)
}

/// The fault that ends one: its own recovery action, or any other that does so first.
fn ending(spans: &[Span], nth: usize, latency_ns: u64) -> Option<Fault> {
    let Span { start, end, .. } = &spans[nth];
    let begun = end.as_ref().map_or(spans.len(), |end| spans.partition_point(|span| span.start.at_ns <= end.at_ns));
    let others =
        after(&spans[..begun.max(nth + 1)], nth).filter(|later| ends(&later.action, &start.action, latency_ns));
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
