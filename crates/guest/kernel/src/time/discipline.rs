//! `adjtimex`, by which a time daemon steers the date until the next power-off. Monotonic clocks keep to cluster time.

use super::{Clock, SECOND_NS, Timespec, Timeval, clocks, date, deadline_after, setting};
use crate::{
    machine,
    prelude::*,
    sched::{NEVER, Timer, clock},
};
use linux_raw_sys::general::{CAP_SYS_TIME, CLOCK_REALTIME};
use lockstep_device::DRIFT_SHIFT;

pub const CALLS: &[Call] = calls![__NR_adjtimex => adjtimex, __NR_clock_adjtime => clock_adjtime];

const ADJ_OFFSET: u32 = 0x1;
const ADJ_FREQUENCY: u32 = 0x2;
const ADJ_MAXERROR: u32 = 0x4;
const ADJ_ESTERROR: u32 = 0x8;
const ADJ_STATUS: u32 = 0x10;
const ADJ_TIMECONST: u32 = 0x20;
const ADJ_TAI: u32 = 0x80;
const ADJ_SETOFFSET: u32 = 0x100;
const ADJ_MICRO: u32 = 0x1000;
const ADJ_NANO: u32 = 0x2000;
const ADJ_TICK: u32 = 0x4000;
const ADJ_ADJTIME: u32 = 0x8000;
const ADJ_OFFSET_SINGLESHOT: u32 = 0x8001;
const ADJ_OFFSET_SS_READ: u32 = 0xa001;

const STA_PLL: u32 = 0x1;
const STA_FLL: u32 = 0x8;
const STA_LEAPS: u32 = 0x30;
const STA_UNSYNC: u32 = 0x40;
const STA_FREQHOLD: u32 = 0x80;
const STA_NANO: u32 = 0x2000;
const STA_RONLY: u32 = 0xff00;
const TIME_ERROR: u32 = 5;

const SECOND: i64 = SECOND_NS as i64;
const TICK_US: i64 = 10_000;
const MOST_ERROR_US: i64 = 16_000_000;
/// A part per million, in the unit of frequencies.
const PPM: i64 = 1 << 16;
const MOST_PPM: i64 = 500;

/// Linux's `struct __kernel_timex`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Timex {
    modes: u32,
    padding: u32,
    offset: i64,
    frequency: i64,
    most_error_us: i64,
    likely_error_us: i64,
    status: u32,
    more_padding: u32,
    time_constant: i64,
    precision_us: i64,
    tolerance: i64,
    time: Timeval,
    tick_us: i64,
    pulse_statistics: [i64; 14],
}

/// What the date is to gain little by little.
#[derive(Clone, Copy, Default)]
struct Slew {
    since_ns: u64,
    owed_ns: i64,
    each_second_ns: i64,
}

impl Slew {
    /// It waits while the member is frozen, since no timer could end it then.
    fn of(owed_ns: i64, each_second_ns: i64) -> Self {
        Self { since_ns: clock::now(), owed_ns, each_second_ns: if machine::is_frozen() { 0 } else { each_second_ns } }
    }

    fn left_ns(self) -> i64 {
        let gained_ns = i128::from(self.each_second_ns) * i128::from(clock::now() - self.since_ns) / i128::from(SECOND);
        self.owed_ns - gained_ns as i64
    }
}

struct Discipline {
    /// The drift that a fault has given the hardware.
    drift: i64,
    frequency: i64,
    tick_us: i64,
    time_constant: i64,
    status: u32,
    /// The bound on the error, and when it was given. It grows from then on.
    most_error_us: (i64, u64),
    likely_error_us: i64,
    /// That of `adjtime`.
    single: Slew,
    /// That of the phase-locked loop, and when it was last given an offset.
    phase: Slew,
    sampled_ns: u64,
    /// What the date has gained beyond its whole nanoseconds, in the unit of drifts.
    fraction: i64,
    timer: Timer,
}

/// `None` until a program has adjusted something.
static DISCIPLINE: Global<RefCell<Option<Discipline>>> = Global::new(RefCell::new(None));

impl Discipline {
    /// A clock that nobody steers is synchronized, with no error, while it shows the cluster's date.
    fn new() -> Self {
        let mut new = Self {
            drift: clock::date().drift,
            frequency: 0,
            tick_us: TICK_US,
            time_constant: 2,
            status: 0,
            most_error_us: (0, clock::now()),
            likely_error_us: 0,
            single: Slew::default(),
            phase: Slew::default(),
            sampled_ns: 0,
            fraction: 0,
            timer: Timer::new(|| note_change(false, None)),
        };
        if Clock::Real.now_ns() != machine::boot().true_epoch_ns + clock::now() {
            new.lose_step();
        }
        new
    }

    fn lose_step(&mut self) {
        (self.single, self.phase, self.status) = (Slew::default(), Slew::default(), self.status | STA_UNSYNC);
        (self.most_error_us.0, self.likely_error_us) = (MOST_ERROR_US, MOST_ERROR_US);
    }

    fn adjust(&mut self, given: &Timex) {
        let has = |mode| given.modes & mode != 0;
        if has(ADJ_STATUS) {
            let kept = if self.status & !given.status & STA_PLL == 0 { self.status & STA_RONLY } else { 0 };
            if self.status & STA_PLL == 0 {
                self.sampled_ns = clock::now();
            }
            self.status = kept | given.status & !STA_RONLY;
        }
        if has(ADJ_NANO | ADJ_MICRO) {
            self.status = if has(ADJ_MICRO) { self.status & !STA_NANO } else { self.status | STA_NANO };
        }
        let time_constant = given.time_constant.saturating_add(if self.status & STA_NANO == 0 { 4 } else { 0 });
        for (mode, setting, value) in [
            (ADJ_FREQUENCY, &mut self.frequency, given.frequency.clamp(-MOST_PPM * PPM, MOST_PPM * PPM)),
            (ADJ_ESTERROR, &mut self.likely_error_us, given.likely_error_us.clamp(0, MOST_ERROR_US)),
            (ADJ_TIMECONST, &mut self.time_constant, time_constant.clamp(0, 10)),
            (ADJ_TICK, &mut self.tick_us, given.tick_us),
        ] {
            *setting = if has(mode) { value } else { *setting };
        }
        if has(ADJ_MAXERROR) {
            self.most_error_us = (given.most_error_us.clamp(0, MOST_ERROR_US), clock::now());
        }
        if has(ADJ_OFFSET) && self.status & STA_PLL != 0 {
            self.take_sample(given.offset.saturating_mul(self.unit_ns()).clamp(-SECOND / 2, SECOND / 2));
        }
    }

    /// The loop of RFC 5905, with Linux's gains: an offset that has built up since the last one also corrects the frequency.
    fn take_sample(&mut self, offset_ns: i64) {
        let since_ns = core::mem::replace(&mut self.sampled_ns, clock::now());
        let seconds = (clock::now() / SECOND_NS - since_ns / SECOND_NS) as i64;
        self.phase = Slew::of(offset_ns, 0);
        if self.status & STA_FREQHOLD == 0 {
            let (error, span_s) = (offset_ns * PPM / 1000, 16 << self.time_constant);
            let is_seldom = seconds > 2048 || seconds >= 256 && self.status & STA_FLL != 0;
            let gain =
                error * seconds.min(span_s / 2) / (span_s * span_s) + if is_seldom { error / seconds / 4 } else { 0 };
            self.frequency = (self.frequency + gain).clamp(-MOST_PPM * PPM, MOST_PPM * PPM);
        }
    }

    fn unit_ns(&self) -> i64 {
        if self.status & STA_NANO == 0 { 1000 } else { 1 }
    }

    /// Sets the date's rate, for a second if there is something to slew.
    fn steer(&mut self) {
        let (single_ns, phase_ns) = (self.single.left_ns(), self.phase.left_ns());
        self.single = Slew::of(single_ns, single_ns.clamp(-MOST_PPM * 1000, MOST_PPM * 1000));
        self.phase = Slew::of(phase_ns, phase_ns.clamp(-SECOND / 2, SECOND / 2) / (4 << self.time_constant));
        let slews_ns = [self.single, self.phase].map(|slew| slew.each_second_ns);
        self.timer.set(if slews_ns == [0; 2] { NEVER } else { deadline_after(SECOND_NS) });
        let second_ns = SECOND / TICK_US * self.tick_us + self.frequency * 1000 / PPM + slews_ns[0] + slews_ns[1];
        let rate = i128::from((1 << DRIFT_SHIFT) + self.drift) * i128::from(second_ns) / i128::from(SECOND);
        let (old, part) = (clock::date(), (1 << DRIFT_SHIFT) - 1);
        let gained = self.fraction + (((clock::now() - old.since_ns) as i64).wrapping_mul(old.drift) & part);
        self.fraction = gained & part;
        date::replace(old.changed(clock::now(), gained >> DRIFT_SHIFT, Some(rate as i64 - (1 << DRIFT_SHIFT))));
    }

    fn describe(&self, modes: u32) -> Timex {
        let Self { frequency, tick_us, time_constant, likely_error_us, most_error_us: (error_us, since_ns), .. } =
            *self;
        let error_us = error_us + ((clock::now() - since_ns) / SECOND_NS) as i64 * MOST_PPM;
        let date_ns = Clock::Real.now_ns() as i64;
        Timex {
            modes,
            offset: if modes & ADJ_ADJTIME == 0 {
                self.phase.left_ns() / self.unit_ns()
            } else {
                self.single.left_ns() / 1000
            },
            frequency,
            most_error_us: error_us.min(MOST_ERROR_US),
            likely_error_us,
            status: self.status | if error_us > MOST_ERROR_US { STA_UNSYNC } else { 0 },
            time_constant,
            precision_us: 1,
            tolerance: MOST_PPM * PPM,
            time: Timeval { seconds: date_ns / SECOND, microseconds: date_ns % SECOND / self.unit_ns() },
            tick_us,
            ..Timex::default()
        }
    }
}

/// The date was set or stepped, or a fault has given it another drift.
pub(super) fn note_change(is_step: bool, drift: Option<i64>) {
    let Some(discipline) = &mut *DISCIPLINE.borrow_mut() else { return };
    if is_step {
        discipline.lose_step();
    }
    discipline.drift = drift.unwrap_or(discipline.drift);
    discipline.steer();
}

/// The member has been frozen or thawed.
pub fn note_freeze() {
    note_change(false, None);
}

pub fn power_off() {
    DISCIPLINE.take();
}

fn adjtimex(thread: &Thread, timex: Ptr<Timex>) -> Result<u32> {
    let given @ Timex { modes, .. } = timex.read()?;
    let answer = if matches!(modes, 0 | ADJ_OFFSET_SS_READ) {
        DISCIPLINE.borrow().as_ref().map_or_else(|| Discipline::new().describe(modes), |it| it.describe(modes))
    } else {
        thread.credentials().require(CAP_SYS_TIME)?;
        adjust(&given)?
    };
    timex.write(&answer).and(Ok(if answer.status & STA_UNSYNC == 0 { 0 } else { TIME_ERROR }))
}

fn adjust(given @ Timex { modes, time: step, .. }: &Timex) -> Result<Timex> {
    let has = |mode| modes & mode != 0;
    if has(ADJ_ADJTIME) && *modes != ADJ_OFFSET_SINGLESHOT || has(ADJ_TICK) && given.tick_us.abs_diff(TICK_US) > 1000 {
        return Err(Errno::EINVAL);
    } else if has(ADJ_STATUS) && given.status & STA_LEAPS != 0 || has(ADJ_TAI) && given.time_constant != 0 {
        return Err(machine::unsupported("leap seconds", Errno::EPERM));
    } else if has(ADJ_SETOFFSET) {
        let nanoseconds = step.microseconds.saturating_mul(if has(ADJ_NANO) { 1 } else { 1000 });
        let date_ns = Clock::Real.now_ns() + Timespec { seconds: 0, nanoseconds }.to_ns()?;
        setting::set(date_ns.saturating_add_signed(step.seconds.saturating_mul(SECOND)))?;
    }
    let mut discipline = DISCIPLINE.borrow_mut();
    let discipline = discipline.get_or_insert_with(Discipline::new);
    let before = discipline.describe(*modes);
    match has(ADJ_ADJTIME) {
        true => discipline.single = Slew::of(given.offset.saturating_mul(1000), 0),
        false => discipline.adjust(given),
    }
    discipline.steer();
    Ok(if has(ADJ_ADJTIME) { before } else { discipline.describe(*modes) })
}

fn clock_adjtime(thread: &Thread, id: i32, timex: Ptr<Timex>) -> Result<u32> {
    clocks::read(id)?;
    if id as u32 == CLOCK_REALTIME { adjtimex(thread, timex) } else { Err(Errno::EOPNOTSUPP) }
}
