//! The agent's checks of its own host: whether its disk still finishes a write, and how fast its CPU is.
//!
//! They have a thread of their own, since a write to a stalled disk never returns.

use std::{
    convert::Infallible,
    fs::File,
    hint::black_box,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const PROBE_GAP: Duration = Duration::from_secs(2);
/// A disk has stalled once the probes have not come round for this long.
const STALL_SECONDS: u32 = 10;
const LEAST_SAMPLES: usize = 32;
/// An idle core may run at a fraction of its speed until it has been busy for about this long.
const WARM_UP: Duration = Duration::from_millis(100);
/// One probe in so many warms its core up in any case, since the best speed so far may be that of an idle one.
const WARM_UP_EVERY: usize = 64;

pub struct Probes(Arc<Readings>);

struct Readings {
    speed: AtomicU64,
    seconds_since_write: AtomicU32,
}

impl Probes {
    pub fn start(folder: PathBuf) -> io::Result<Self> {
        let speed = measure_speed(0).into();
        let readings = Arc::new(Readings { speed, seconds_since_write: 0.into() });
        let shared = Arc::downgrade(&readings);
        std::thread::Builder::new().name("probes".to_owned()).spawn(move || keep_probing(&shared, &folder))?;
        Ok(Self(readings))
    }

    /// As in [`Load::speed`](lockstep_api::link::Load::speed).
    pub fn speed(&self) -> u64 {
        self.0.speed.load(Relaxed)
    }

    pub fn has_disk_stalled(&self) -> bool {
        self.0.seconds_since_write.load(Relaxed) > STALL_SECONDS + PROBE_GAP.as_secs() as u32
    }

    /// Time is counted in the gaps that were planned, so an agent that was itself paused does not blame its disk.
    pub async fn keep_counting(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.0.seconds_since_write.fetch_add(1, Relaxed);
        }
    }
}

fn keep_probing(readings: &Weak<Readings>, folder: &Path) {
    let (mut file, mut best) = (None, 0);
    for nth in 0_usize.. {
        std::thread::sleep(PROBE_GAP);
        let Some(readings) = readings.upgrade() else { return };
        // An error is an answer too, and a disk that gives those is found out by the work that fails on it.
        file = write_through(file, folder).ok();
        readings.seconds_since_write.store(0, Relaxed);
        best = best.max(readings.speed.load(Relaxed));
        let enough = if nth % WARM_UP_EVERY == 0 { u64::MAX } else { best - best / 4 };
        readings.speed.store(measure_speed(enough), Relaxed);
    }
}

/// It writes over one block, which need not wait for other files' data as a commit of the journal would. So a disk that
/// is only busy finishes it soon.
fn write_through(file: Option<File>, folder: &Path) -> io::Result<File> {
    let file = file.map_or_else(|| tempfile::tempfile_in(folder), Ok)?;
    file.write_all_at(&[0], 0)?;
    file.sync_data().map(|()| file)
}

/// Goes by the quickest of many samples. Each takes microseconds, so some are whole however little CPU the thread gets.
fn measure_speed(enough: u64) -> u64 {
    let (began, rounds, mut speed) = (Instant::now(), crate::hooks::slowness(), 0);
    for samples in 1.. {
        let sample = Instant::now();
        (0..rounds).for_each(|_| fixed_work());
        speed = speed.max(1_000_000_000_u64.checked_div(sample.elapsed().as_nanos() as u64).unwrap_or(0));
        if samples >= LEAST_SAMPLES && (speed >= enough || began.elapsed() >= WARM_UP) {
            break;
        }
    }
    speed
}

/// Calls, each of which waits for the last one's multiplications. That leaves most of a core idle and uses no cache, so
/// a busy sibling hardly slows it, while a slow clock or an emulator does.
fn fixed_work() {
    let step: fn(u64) -> u64 =
        black_box(|it| it.wrapping_mul(it | 1).wrapping_add(1).wrapping_mul(it | 3).rotate_left(17));
    // An iterator would add calls of its own in a debug build.
    let (mut number, mut left) = (black_box(1), 5000_u32);
    while left > 0 {
        (number, left) = (step(number), left - 1);
    }
    black_box(number);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_disk_stalls_by_the_seconds_in_which_the_agent_ran() {
        let probes = Probes(Arc::new(Readings { speed: 1.into(), seconds_since_write: 0.into() }));
        let checks = async {
            tokio::time::advance(Duration::from_secs(600)).await;
            tokio::time::sleep(Duration::from_secs(10)).await;
            assert!(!probes.has_disk_stalled());
            tokio::time::sleep(Duration::from_secs(4)).await;
            assert!(probes.has_disk_stalled());
        };
        tokio::select! { biased; never = probes.keep_counting() => match never {}, () = checks => {} }
    }
}
