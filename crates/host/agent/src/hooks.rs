//! Lets tests do what nothing from outside could. Without the feature `test-hooks`, none of it is built.

#[cfg(not(feature = "test-hooks"))]
pub use absent::*;
#[cfg(feature = "test-hooks")]
pub use present::*;

#[cfg(feature = "test-hooks")]
mod present {
    use lockstep_device::Terms;
    use rustix::process::{Signal, getpid, kill_process};
    use std::{
        env,
        fs::File,
        hash::{BuildHasher, RandomState},
        io,
        sync::LazyLock,
        time::Duration,
    };

    /// From `LOCKSTEP_CRASH_AT=PART,SEQ,STEP`.
    static TARGET: LazyLock<Option<(u16, u64, String)>> = LazyLock::new(|| {
        let text = env::var("LOCKSTEP_CRASH_AT").ok()?;
        let mut fields = text.split(',');
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?.to_owned()))
    });

    /// The chosen shard's agent dies the first time that it has done the chosen step and knows of the chosen warp.
    pub fn crash_point(part: u16, seq: u64, step: &str) {
        if TARGET.as_ref().is_some_and(|target| (target.0, target.2.as_str()) == (part, step) && seq >= target.1) {
            let _ = kill_process(getpid(), Signal::KILL);
        }
    }

    /// With `LOCKSTEP_CUT_WINDOWS` set, a window ends at random, up to 16 ms after its first member is due.
    pub fn cut_window(due_ns: u64, terms: &mut Terms) {
        static CUTS: LazyLock<bool> = LazyLock::new(|| env::var_os("LOCKSTEP_CUT_WINDOWS").is_some());
        if *CUTS {
            let chance = RandomState::new().hash_one(due_ns);
            let end_ns = due_ns.max(terms.now_ns) + 1 + (chance >> 40 >> (chance % 24));
            (terms.limit_ns, terms.loan_until_ns) = (terms.limit_ns.min(end_ns), terms.loan_until_ns.min(end_ns));
        }
    }

    static HAS_LANES: LazyLock<bool> = LazyLock::new(|| env::var_os("LOCKSTEP_FORCE_LANES").is_some());

    /// With `LOCKSTEP_FORCE_LANES` set, members run side by side however little that saves, in lanes drawn for each window.
    pub fn lane(slot: usize) -> Option<usize> {
        HAS_LANES.then(|| (RandomState::new().hash_one(slot) % 4) as usize)
    }

    /// With `LOCKSTEP_CLAIM_CORES=N`, every episode runs as if it had `cores = N`.
    pub fn claimed_cores() -> Option<usize> {
        env::var("LOCKSTEP_CLAIM_CORES").ok()?.parse().ok()
    }

    /// With `LOCKSTEP_OWN_CORES=NAME`, the agent seats its shards as if it had the machine to itself: its claims go by
    /// that name, every unclaimed core counts as idle, and lanes count as saving time.
    pub fn own_cores() -> Option<&'static str> {
        static NAME: LazyLock<Option<String>> = LazyLock::new(|| env::var("LOCKSTEP_OWN_CORES").ok());
        NAME.as_deref()
    }

    /// Members in forced lanes may use any core.
    pub fn unpin_lanes(cores: &[usize], pin: impl FnOnce(&[usize]) -> io::Result<()>) -> io::Result<()> {
        if *HAS_LANES { pin(cores) } else { Ok(()) }
    }

    /// The agent poses as a small machine, whose total and free bytes the file `LOCKSTEP_MEMORY_FILE` gives.
    pub fn memory() -> Option<(u64, u64)> {
        let text = std::fs::read_to_string(env::var_os("LOCKSTEP_MEMORY_FILE")?).ok()?;
        let (total, free) = text.split_once(' ')?;
        total.parse().ok().zip(free.parse().ok())
    }

    /// With `LOCKSTEP_SNAPSHOTS=FOLDER`, each fork goes through a snapshot, which is left in a new file there.
    /// With `LOCKSTEP_RESTORE=FILE`, its copies come from that one instead.
    pub fn snapshot_file() -> io::Result<Option<File>> {
        if let Some(path) = env::var_os("LOCKSTEP_RESTORE") {
            return File::open(path).map(Some);
        }
        let new_file = |folder| Ok(tempfile::NamedTempFile::with_prefix_in("fork-", folder)?.keep()?.0);
        env::var_os("LOCKSTEP_SNAPSHOTS").map(new_file).transpose()
    }

    /// With `LOCKSTEP_MOVE_STEPS=FOLDER`, a move or a hand-in waits at a step while a file there has its name, and says so
    /// in that file.
    pub async fn move_step(step: &str) {
        let Some(file) = held_step(step) else { return };
        while file.exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// The same for a shard's own thread, as it ends.
    pub fn ending_step(step: &str) {
        let Some(file) = held_step(step) else { return };
        while file.exists() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn held_step(step: &str) -> Option<std::path::PathBuf> {
        let file = std::path::Path::new(&env::var_os("LOCKSTEP_MOVE_STEPS")?).join(step);
        file.exists().then(|| std::fs::write(&file, "reached")).map(|_| file)
    }

    /// The agent poses as a machine that is slower, by the factor in the file `LOCKSTEP_SLOWNESS_FILE`.
    pub fn slowness() -> u32 {
        let read = |path| std::fs::read_to_string(path).ok()?.parse().ok();
        env::var_os("LOCKSTEP_SLOWNESS_FILE").and_then(read).unwrap_or(1)
    }

    /// While the file `LOCKSTEP_STARVING_FILE` is there, a shard waits 19 times as long as it has run. Gives that time.
    pub fn starve(ran_ns: u64) -> u64 {
        let waited_ns = existing("LOCKSTEP_STARVING_FILE").map_or(0, |_| 19 * ran_ns);
        std::thread::sleep(Duration::from_nanos(waited_ns));
        waited_ns
    }

    /// While the file `LOCKSTEP_MISCOMPUTING_FILE` is there, a member's variable `MISCOMPUTES` becomes 1, which no recording shows.
    /// If it says `once`, it is then deleted.
    pub fn miscompute(members: &mut [lockstep_episode::Member]) {
        let Some(file) = existing("LOCKSTEP_MISCOMPUTING_FILE") else { return };
        members.iter_mut().filter_map(|member| member.env.get_mut("MISCOMPUTES")).for_each(|value| *value = "1".into());
        if std::fs::read(&file).is_ok_and(|text| text == b"once") {
            let _ = std::fs::remove_file(file);
        }
    }

    /// While the file `LOCKSTEP_FIREWALL_FILE` is there, other agents get none of the files that this one offers.
    pub fn refuses_chunks() -> bool {
        existing("LOCKSTEP_FIREWALL_FILE").is_some()
    }

    fn existing(variable: &str) -> Option<std::path::PathBuf> {
        env::var_os(variable).map(std::path::PathBuf::from).filter(|path| path.exists())
    }

    /// What the agent sends to others is delayed at random, by up to this much.
    pub fn link_delay() -> Duration {
        Duration::from_micros(env::var("LOCKSTEP_LINK_DELAY_US").ok().and_then(|text| text.parse().ok()).unwrap_or(0))
    }
}

#[cfg(not(feature = "test-hooks"))]
mod absent {
    use lockstep_device::Terms;
    use std::{fs::File, io, time::Duration};

    pub fn lane(_slot: usize) -> Option<usize> {
        None
    }

    pub fn claimed_cores() -> Option<usize> {
        None
    }

    pub fn own_cores() -> Option<&'static str> {
        None
    }

    pub fn unpin_lanes(_cores: &[usize], _pin: impl FnOnce(&[usize]) -> io::Result<()>) -> io::Result<()> {
        Ok(())
    }

    pub fn cut_window(_due_ns: u64, _terms: &mut Terms) {}

    pub fn memory() -> Option<(u64, u64)> {
        None
    }

    pub fn slowness() -> u32 {
        1
    }

    pub fn refuses_chunks() -> bool {
        false
    }

    pub fn starve(_ran_ns: u64) -> u64 {
        0
    }

    pub fn miscompute(_members: &mut [lockstep_episode::Member]) {}

    pub fn crash_point(_part: u16, _seq: u64, _step: &str) {}

    pub fn snapshot_file() -> io::Result<Option<File>> {
        Ok(None)
    }

    pub async fn move_step(_step: &str) {}

    pub fn ending_step(_step: &str) {}

    pub fn link_delay() -> Duration {
        Duration::ZERO
    }
}
