//! Chooses a core for each running shard, together with the other agents on the machine.
//!
//! A shard claims its core by binding an abstract socket name, which the host frees however the agent ends.
//! Every core's first claim is taken before any second one. Claims guide placement only, so nothing else rests on them.
//!
//! A shard may also borrow idle cores that nobody has claimed. That takes another name, so it keeps no claim from them.

use crate::hooks;
use rustix::{
    fd::OwnedFd,
    net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType},
    thread::{self, CpuSet},
};
use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

/// Past this many shards on every core, it no longer matters where one more goes.
const CLAIMS_PER_CORE: usize = 16;

/// A shard that has woken to find no free core looks again after this long.
const LOOK_AGAIN_NS: u64 = 1_000_000;

/// The host counts idle time in ticks of this length.
const TICK: Duration = Duration::from_millis(10);
/// A survey of idle cores needs two looks that are this far apart.
const SURVEY_SPAN: std::ops::Range<Duration> = Duration::from_millis(40)..Duration::from_secs(3);

/// More would only wait for each other at the few files that a snapshot fills.
const MOST_POOL_THREADS: usize = 16;

/// The cores that the agent may use.
pub fn allowed() -> io::Result<Vec<usize>> {
    let set = thread::sched_getaffinity(Some(rustix::process::getpid()))?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

pub fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// Threads for one piece of work, which may use all these cores wherever their maker sits.
pub fn pool(cores: &[usize]) -> io::Result<rayon::ThreadPool> {
    let (set, pool) = (set_of(cores), rayon::ThreadPoolBuilder::new().num_threads(cores.len().min(MOST_POOL_THREADS)));
    pool.start_handler(move |_| _ = thread::sched_setaffinity(None, &set)).build().map_err(io::Error::other)
}

/// The `nth` of `count` even shares of the cores. Shares overlap only if there are more of them than cores.
pub fn share_of(cores: &[usize], nth: usize, count: usize) -> CpuSet {
    set_of(&cores.iter().copied().skip(nth % count.min(cores.len())).step_by(count).collect::<Vec<_>>())
}

/// A stream socket that never listens: nobody can connect or send to it.
fn nameless() -> Option<OwnedFd> {
    net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).ok()
}

fn take_name(socket: &OwnedFd, core: usize, row: impl std::fmt::Display) -> bool {
    let machine = hooks::own_cores().unwrap_or("lockstep");
    let name = SocketAddrUnix::new_abstract_name(format!("{machine}/core/{core}/{row}").as_bytes());
    name.and_then(|name| net::bind(socket, &name)).is_ok()
}

fn is_claimed(core: usize) -> bool {
    !nameless().is_some_and(|socket| take_name(&socket, core, 0))
}

/// The cores that are the caller's `own`, or that no shard has claimed.
pub fn own_and_unclaimed(cores: &[usize], own: &[usize]) -> Vec<usize> {
    cores.iter().copied().filter(|core| own.contains(core) || !is_claimed(*core)).collect()
}

pub struct BorrowedCore {
    pub core: usize,
    _socket: OwnedFd,
}

impl BorrowedCore {
    pub fn take(core: usize) -> Option<Self> {
        let socket = nameless().filter(|socket| !is_claimed(core) && take_name(socket, core, "borrowed"))?;
        Some(Self { core, _socket: socket })
    }

    /// Whether a shard has claimed it since, so that it must be given back.
    pub fn is_wanted(&self) -> bool {
        is_claimed(self.core)
    }
}

/// Counts the waits of other episodes for a shard, or for any shard of a host.
#[derive(Default)]
pub struct Awaited(Arc<()>);

impl Awaited {
    /// The wait lasts until this is dropped.
    pub fn begin(&self) -> impl Send + use<> {
        self.0.clone()
    }

    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// Finds cores that no program is using.
#[derive(Default)]
pub struct Survey(Option<(Instant, Vec<(usize, u64)>)>);

impl Survey {
    /// Those that were mostly idle since the last look, the idlest first. With `None` it is too early to say.
    pub fn idle_cores(&mut self, allowed: &[usize]) -> Option<Vec<usize>> {
        if hooks::own_cores().is_some() {
            return Some(allowed.to_vec());
        }
        if self.0.as_ref().is_some_and(|(looked, _)| looked.elapsed() < SURVEY_SPAN.start) {
            return None;
        }
        let (now, ticks) = (Instant::now(), read_idle_ticks());
        let (looked, before) =
            self.0.replace((now, ticks.clone())).filter(|(looked, _)| now - *looked < SURVEY_SPAN.end)?;
        Some(idle_for(&before, &ticks, allowed, ((now - looked) * 3 / 4).div_duration_f32(TICK).round() as u64))
    }
}

/// All the cores in a ring, beginning at `first`.
fn from_core(cores: &[usize], first: usize) -> Vec<usize> {
    let (below, rest) = cores.split_at(cores.partition_point(|core| *core < first));
    [rest, below].concat()
}

pub struct CoreClaim {
    pub core: usize,
    /// How many shards had the core first.
    row: usize,
    socket: Option<OwnedFd>,
    look_again_real_ns: u64,
    /// Each core's idle ticks at the last look, if this core was contended then.
    idle_ticks: Vec<(usize, u64)>,
}

impl CoreClaim {
    /// Takes the best free claim. Among equals it prefers the thread's present core, which the host chose as quiet.
    pub fn take(cores: &[usize]) -> Self {
        let cores = from_core(cores, thread::sched_getcpu());
        let standing = || Self {
            core: cores[0],
            row: CLAIMS_PER_CORE,
            socket: None,
            look_again_real_ns: u64::MAX,
            idle_ticks: Vec::new(),
        };
        Self::first_free(&cores, CLAIMS_PER_CORE).unwrap_or_else(standing)
    }

    fn first_free(cores: &[usize], rows: usize) -> Option<Self> {
        let socket = nameless()?;
        let mut claims = (0..rows).flat_map(|row| cores.iter().map(move |core| (row, *core)));
        let (row, core) = claims.find(|(row, core)| take_name(&socket, *core, row))?;
        Some(Self { core, row, socket: Some(socket), look_again_real_ns: u64::MAX, idle_ticks: Vec::new() })
    }

    /// Leaves the core to others while the shard sleeps.
    pub fn release(&mut self) {
        self.socket = None;
    }

    /// Claims the same core again, or a free one if another shard has that by now. If none is free it shares its own,
    /// and looks again in a while, since such claims last only for milliseconds.
    pub fn renew(&mut self, cores: &[usize], real_ns: u64) {
        if self.socket.is_some() && real_ns < self.look_again_real_ns {
            return;
        }
        let free = Self::first_free(&from_core(cores, self.core), 1);
        self.look_again_real_ns = if free.is_some() { u64::MAX } else { real_ns + LOOK_AGAIN_NS };
        let shared = || self.socket.is_none().then(|| Self::first_free(&[self.core], CLAIMS_PER_CORE)).flatten();
        if let Some(claim) = free.or_else(shared) {
            (self.core, self.row, self.socket) = (claim.core, claim.row, claim.socket);
        }
    }

    /// Moves to a better claim if the shard has been kept waiting for its core, and says whether the core changed.
    pub fn rebalance(&mut self, cores: &[usize], contended: bool) -> bool {
        let before = std::mem::take(&mut self.idle_ticks);
        if !contended {
            return false;
        }
        let better = Self::first_free(cores, self.row).or_else(|| {
            self.idle_ticks = read_idle_ticks();
            Self::first_free(&quiet_cores(&before, &self.idle_ticks, cores, self.core), self.row + 1)
        });
        better.is_some_and(|claim| std::mem::replace(self, claim).core != self.core)
    }
}

fn read_idle_ticks() -> Vec<(usize, u64)> {
    idle_ticks(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
}

fn idle_ticks(stat: &str) -> Vec<(usize, u64)> {
    let parse = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        Some((fields.next()?.parse().ok()?, fields.nth(3)?.parse().ok()?))
    };
    stat.lines().filter_map(parse).collect()
}

/// The allowed cores that were idle for clearly longer than `own` between two looks, the idlest first.
fn quiet_cores(before: &[(usize, u64)], after: &[(usize, u64)], allowed: &[usize], own: usize) -> Vec<usize> {
    const CLEARLY_TICKS: u64 = 5;
    let own_gain = gains(before, after).find(|(_, core)| *core == own).map_or(0, |(gain, _)| gain);
    idle_for(before, after, allowed, own_gain + CLEARLY_TICKS)
}

fn gains(before: &[(usize, u64)], after: &[(usize, u64)]) -> impl Iterator<Item = (u64, usize)> {
    before.iter().zip(after).map(|((core, before), (_, after))| (after.saturating_sub(*before), *core))
}

/// The allowed cores that were idle for this many ticks between two looks, the idlest first.
fn idle_for(before: &[(usize, u64)], after: &[(usize, u64)], allowed: &[usize], ticks: u64) -> Vec<usize> {
    let mut quiet: Vec<_> =
        gains(before, after).filter(|(gain, core)| *gain >= ticks && allowed.contains(core)).collect();
    quiet.sort_unstable_by(|first, second| second.cmp(first));
    quiet.into_iter().map(|(_, core)| core).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_spread_evenly_and_a_crowded_one_takes_a_freed_core() {
        // Core numbers that no real shard, and no other run of this test, competes for.
        let cores = [0, 1].map(|nth| (1 << 32) + 2 * std::process::id() as usize + nth);
        let [first, second, mut third] = [(); 3].map(|()| CoreClaim::take(&cores));
        assert_eq!([first.core, second.core, third.core], [cores[0], cores[1], cores[0]]);
        assert!(!third.rebalance(&cores, true));
        drop(second);
        assert!(!third.rebalance(&cores, false));
        assert!(third.rebalance(&cores, true));
        assert_eq!(third.core, cores[1]);
    }

    #[test]
    fn a_part_that_wakes_leaves_a_taken_core_only_for_a_free_one() {
        let cores = [0, 1].map(|nth| (1 << 34) + 2 * std::process::id() as usize + nth);
        let mut sleeper = CoreClaim::take(&cores);
        let mut wake_after = |others: usize| {
            sleeper.release();
            let _others: Vec<_> = (0..others).map(|_| CoreClaim::take(&cores)).collect();
            sleeper.renew(&cores, 0);
            sleeper.core
        };
        assert_eq!([0, 2, 1, 0].map(&mut wake_after), [cores[0], cores[0], cores[1], cores[1]]);
    }

    #[test]
    fn a_part_that_woke_to_no_free_core_takes_one_that_is_freed() {
        let cores = [0, 1].map(|nth| (1 << 35) + 2 * std::process::id() as usize + nth);
        let mut sleeper = CoreClaim::take(&cores);
        sleeper.release();
        let [_first, second] = [(); 2].map(|()| CoreClaim::take(&cores));
        sleeper.renew(&cores, 0);
        drop(second);
        let core_at = |real_ns| (sleeper.renew(&cores, real_ns), sleeper.core).1;
        assert_eq!([1, LOOK_AGAIN_NS].map(core_at), cores);
    }

    #[test]
    fn only_an_unclaimed_core_is_lent_and_a_part_that_lacks_one_gets_it() {
        let cores = [0, 1].map(|nth| (1 << 33) + 2 * std::process::id() as usize + nth);
        let first = CoreClaim::take(&cores);
        assert!(BorrowedCore::take(first.core).is_none());
        assert_eq!([&[][..], &[first.core]].map(|own| own_and_unclaimed(&cores, own)), [&cores[1..], &cores]);
        let borrowed = BorrowedCore::take(cores[1]).unwrap();
        assert!(BorrowedCore::take(cores[1]).is_none() && !borrowed.is_wanted());
        let second = CoreClaim::take(&cores);
        assert!(second.core == borrowed.core && borrowed.is_wanted());
    }

    #[test]
    fn only_clearly_quieter_allowed_cores_are_worth_a_move() {
        let stat = |idle: [u64; 5]| {
            let lines = idle.iter().enumerate().map(|(core, idle)| format!("cpu{core} 1 2 3 {idle} 5\n"));
            idle_ticks(&format!("cpu  1 2 3 4 5\n{}intr 9\n", lines.collect::<String>()))
        };
        assert_eq!(quiet_cores(&stat([100; 5]), &stat([101, 103, 107, 110, 110]), &[0, 1, 2, 3], 0), [3, 2]);
    }
}
