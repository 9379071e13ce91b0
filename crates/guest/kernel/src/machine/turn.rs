//! The kernel's main loop: take a turn, run until anything could reach the member, and pass the turn on.
//!
//! Where a turn ends depends on the host and on the other members, so it must never show. Going round the loop once more
//! at the same reading changes nothing, and nor does a stop that brings no order.

use super::{channel, inbox, outbox, power, requests};
use crate::{
    mm, net,
    prelude::*,
    sched::{self, Demand, LONG_CHARGE_NS, NEVER, clock, timer},
};
use lockstep_device::{
    BASE_LATENCY_NS, Hearing, Held, QuietAcks, Rest, TurnKind, WarpRecord, Yield, reach_without_warp,
};
use lockstep_platform::{
    Space, counter, huge_pages, meter,
    turn::{cluster_page, device, park, serve_chores, slot, wait_for_first},
};

/// How often the agent hears which threads keep the member awake, in the host's time.
const REPORT_EVERY_NS: u64 = 250_000_000;

/// An idle spell. Its end is chosen once, as it begins, since the choice depends on the reading and a stop moves that.
#[derive(Clone, Copy)]
struct Sleep {
    since_ns: u64,
    /// When it ends, unless a message comes first.
    timer_ns: u64,
    quiet_acks: QuietAcks,
}

static SLEEP: Global<Cell<Option<Sleep>>> = Global::new(Cell::new(None));

/// Ends the idle spell, if there is one.
fn wake(by_timer: bool) {
    if let Some(Sleep { since_ns, .. }) = SLEEP.take() {
        sched::note_woken(by_timer, clock::now() - since_ns);
    }
}

/// The kernel's entry point.
pub fn run() -> ! {
    let (mut status, mut reported_host_ns) = (Yield { due_ns: NEVER, ..Yield::default() }, 0);
    wait_for_first();
    loop {
        take_turn(&mut status, &mut reported_host_ns);
    }
}

/// Inside a loop that has no exit, the compiler would take this for cold code, whatever the profile says.
#[inline(never)]
fn take_turn(status: &mut Yield, reported_host_ns: &mut u64) {
    let window = &cluster_page().window;
    // Hand-offs in lanes differ too much for any to be taken on trust.
    let is_timed = window.has_lanes() || window.is_due_after_warp(slot());
    let woke_host_ns = meter::restart_after(cluster_page().doors[slot()].given_host_ns(), is_timed);
    inbox::collect();
    let held = cluster_page().hold();
    let kind = window.begin_turn(slot(), meter::lap_began_ns());
    status.collected = inbox::collect_letters();
    start_others(held);
    let was_foreseen = inbox::next_waking_ns() > status.due_ns;
    match kind {
        TurnKind::Running => Turn::new(status, woke_host_ns).run(),
        TurnKind::Still => {
            if core::mem::take(&mut status.quiet_acks) != QuietAcks::AWAITED {
                inbox::receive_waiting_acks(window.limit_ns());
            }
            sched::off_the_clock(|| stand_still(window.limit_ns()));
            status.due_ns =
                if inbox::is_frozen() { inbox::next_ns().min(requests::slow_until_ns()) } else { clock::now() };
            status.busy_until_ns = 0;
        }
        TurnKind::Exchange => {}
    }
    if huge_pages::is_due(sched::used_ns()) {
        sched::off_the_clock(huge_pages::ask);
    }
    let host_ns = meter::lap();
    sched::book_laps();
    if host_ns.abs_diff(*reported_host_ns) > REPORT_EVERY_NS {
        *reported_host_ns = host_ns;
        power::report_wakeups();
    }
    let has_more = !outbox::post();
    if has_more {
        window.close();
    }
    let (flushes, flushing) = requests::flushes();
    *status = Yield {
        now_ns: clock::now(),
        busy_ns: sched::busy_ns(),
        used_ns: sched::used_ns(),
        turns: status.turns + 1,
        flushes,
        processes: Space::count(),
        flushing: flushing.into(),
        has_more: has_more.into(),
        has_counter: counter::is_lifted().into(),
        ..*status
    };
    device().status.put(status.as_bytes());
    let hearing = match status.quiet_acks {
        _ if !window.hears(slot()) => Hearing::Nothing,
        QuietAcks::CAN_WAIT => Hearing::Loud,
        _ => Hearing::All,
    };
    let rest = Rest { due_ns: status.due_ns, busy_until_ns: status.busy_until_ns, hearing };
    // The next turn would otherwise wake this process only for it to wake that one. After one packet, another mostly comes first.
    // The monitor is one of those counted.
    let is_foreseen = was_foreseen && Space::count() > 2 && inbox::next_waking_ns() > rest.due_ns;
    let next = is_foreseen.then(sched::likely_next).flatten();
    park(rest, host_ns, next.and_then(|task| task.space()?.as_heir()));
    serve_chores(mm::do_chore);
}

/// Wakes the members of other lanes that can run beside this one.
#[inline]
fn start_others(held: Held) {
    let page = cluster_page();
    if page.window.has_lanes() {
        let starts = page.window.start_due();
        drop(held);
        // That takes host calls, which the member's programs must not pay for.
        if starts.slots().next().is_some() {
            sched::off_the_clock(|| page.wake(slot(), &starts, meter::lap_began_ns()));
        }
    }
}

/// Comes to a stop, before which nothing is left but charges, and does what the agent says there.
fn stand_still(at_ns: u64) {
    clock::set_limit(at_ns);
    while clock::now() < at_ns && !inbox::is_frozen() {
        sched::end_expired_slices();
        let Demand::Pay(owed_ns) = sched::demand() else { break };
        sched::pay(at_ns.min(clock::now() + owed_ns));
    }
    clock::advance_to(at_ns);
    sched::settle();
    if inbox::obey_due_orders() {
        wake(false);
        if !inbox::is_frozen() || channel::is_collecting() {
            sched::run_services();
        }
    }
}

fn pay(owed_ns: u64) {
    sched::pay((clock::now() + owed_ns).min(clock::next_event_ns()).min(clock::limit_ns()));
}

struct Turn<'a> {
    status: &'a mut Yield,
    /// Until anything has run in this turn, the host's time at which it began, if that was read.
    woke_host_ns: Option<Option<u64>>,
}

impl<'a> Turn<'a> {
    fn new(status: &'a mut Yield, woke_host_ns: Option<u64>) -> Self {
        Self { status, woke_host_ns: Some(woke_host_ns) }
    }

    fn horizon_ns(&self) -> u64 {
        cluster_page().window.horizon_ns(slot())
    }

    fn run(mut self) {
        clock::set_limit(cluster_page().window.turn_end_ns(slot()));
        self.status.quiet_acks = QuietAcks::AWAITED;
        (self.status.due_ns, self.status.busy_until_ns) = loop {
            if let Some(times_ns) = self.advance() {
                break times_ns;
            }
        };
        self.note_computed();
    }

    fn note_computed(&self) {
        let _held = cluster_page().hold();
        cluster_page().window.note_computed((clock::now() + 1).min(self.horizon_ns()));
    }

    /// Does the next thing. If the turn must end first, returns when the member is due, and until when it computes.
    #[inline]
    fn advance(&mut self) -> Option<(u64, u64)> {
        let now_ns = clock::now();
        if now_ns >= clock::limit_ns() {
            return Some((now_ns, 0));
        }
        if let Some(sleep) = SLEEP.get() {
            return self.wait(sleep);
        }
        if inbox::next_ns() <= now_ns {
            inbox::obey_due_orders();
            if !inbox::is_frozen() {
                inbox::receive_due_packets();
            }
        }
        if inbox::is_frozen() {
            // Warps wait for a flush that is in flight, so the agent must hear of its end.
            return self.go_to_sleep(requests::slow_until_ns());
        }
        timer::fire_due();
        sched::run_services();
        if sched::end_expired_slices() {
            net::flush();
        }
        match sched::demand() {
            Demand::Run => {
                self.woke_host_ns = None;
                sched::run();
            }
            Demand::Pay(owed_ns) if owed_ns < LONG_CHARGE_NS => pay(owed_ns),
            // Acknowledgements do not wait for a member that computes, and the other members need not either.
            _ if net::flush() => {}
            Demand::Pay(owed_ns) => {
                if clock::next_event_ns() >= clock::limit_ns()
                    && let Some((free_ns, busy_until_ns)) = sched::paid_by_ns(clock::limit_ns())
                {
                    return Some((free_ns.min(clock::next_event_ns()), busy_until_ns));
                }
                pay(owed_ns);
            }
            Demand::None if requests::is_flushing() => return self.go_to_sleep(timer::earliest()),
            Demand::None => return self.go_to_sleep(timer::wake_ns(power::slack_ns())),
        }
        None
    }

    /// With nothing runnable, begins an idle spell.
    fn go_to_sleep(&mut self, timer_ns: u64) -> Option<(u64, u64)> {
        super::coverage::send_log();
        // A frozen member takes no packet, not even at a stop.
        let quiet_acks = || if inbox::is_frozen() { QuietAcks::AWAITED } else { net::quiet_acks(timer_ns) };
        // After a short sleep that ends in this turn, with nothing on its way, the answer would not matter.
        let is_nap = timer_ns < clock::limit_ns().min(inbox::next_ns())
            && timer_ns <= reach_without_warp(clock::now(), 0, BASE_LATENCY_NS);
        let quiet_acks = if is_nap { QuietAcks::AWAITED } else { quiet_acks() };
        let sleep = Sleep { since_ns: clock::now(), timer_ns, quiet_acks };
        SLEEP.set(Some(sleep));
        self.wait(sleep)
    }

    /// Goes to the end of the idle spell, if the window allows.
    fn wait(&mut self, Sleep { timer_ns, quiet_acks, .. }: Sleep) -> Option<(u64, u64)> {
        self.status.quiet_acks = quiet_acks;
        let (page, lets_acks_wait) = (cluster_page(), quiet_acks == QuietAcks::CAN_WAIT);
        let arrival_ns = if lets_acks_wait { inbox::next_waking_ns() } else { inbox::next_ns() };
        let due_ns = timer_ns.min(arrival_ns).max(clock::now());
        if due_ns >= clock::limit_ns() {
            return Some((due_ns, 0));
        }
        self.note_computed();
        // What ran before a long gap is paid for by it.
        let idle_host_ns = match self.woke_host_ns {
            Some(_) => Some(page.window.handed_over_host_ns()),
            None => (due_ns > reach_without_warp(clock::now(), 0, BASE_LATENCY_NS)).then(meter::lap),
        };
        let log = |nth, record| {
            self.status.warps += 1;
            let pause_ns = self
                .woke_host_ns
                .flatten()
                .unwrap_or_else(meter::restart)
                .saturating_sub(idle_host_ns.unwrap_or(NEVER));
            page.warps.write(nth, WarpRecord { pause_ns, ..record });
        };
        let held = page.hold();
        if !page.window.pass_to(slot(), due_ns, log) {
            return Some((due_ns, 0));
        }
        start_others(held);
        self.woke_host_ns = None;
        match core::mem::take(&mut self.status.quiet_acks) {
            QuietAcks::CAN_WAIT => inbox::receive_waiting_acks(due_ns),
            // It must not show whether this took a turn of its own, or came with a stop's.
            QuietAcks::MAY_CANCEL if due_ns < timer_ns.min(inbox::next_waking_ns()) => {
                inbox::receive_waiting_acks(due_ns + 1);
                // There is no slack here, so the spell goes on to whatever timer is first now.
                let timer_ns = timer::earliest();
                SLEEP.update(|sleep| Some(Sleep { timer_ns, quiet_acks: net::quiet_acks(timer_ns), ..sleep? }));
                return None;
            }
            _ => {}
        }
        clock::advance_to(due_ns);
        wake(timer_ns <= arrival_ns);
        None
    }
}
