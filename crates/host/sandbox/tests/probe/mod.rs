//! Drives `probe.c`, a guest that makes whatever host call it is asked for.

use libc::*;
use lockstep_device::{Device, Mapped, Phase};
use lockstep_sandbox::{Launch, Member, MemoryFile, Sandbox, SandboxGroup};
use rustix::process::Pid;
use std::{
    fs,
    os::fd::AsFd,
    path::Path,
    process::Command,
    sync::LazyLock,
    time::{Duration, Instant},
};

pub const PATIENCE: Duration = Duration::from_secs(60);
/// Where the probe maps the memory file, and the offsets in its `struct page`.
pub const PAGE: i64 = 0x1000_0000;
pub const ARGUMENTS: u64 = 8;
pub const RESULT: u64 = 64;
pub const TEXT: u64 = 72;
/// The probe's orders, which share the device's phase word.
pub const CALL: Phase = Phase::Freeze;
pub const BOMB: Phase = Phase::ForkFailed;

pub static PROBE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("probe.c"), include_str!("probe.c")).unwrap();
    let flags = ["-O1", "-static", "-nostdlib", "-fno-stack-protector", "probe.c", "-o", "probe"];
    assert!(Command::new("cc").args(flags).current_dir(&folder).status().unwrap().success());
    fs::read(folder.path().join("probe")).unwrap()
});

pub fn sandbox_group() -> SandboxGroup {
    Sandbox::start(&PROBE).unwrap().sandbox_group().unwrap()
}

pub struct Probe {
    pub member: Member,
    pub memory: MemoryFile,
    pub store: MemoryFile,
}

impl Probe {
    pub fn start(sandbox_group: &SandboxGroup, base: Option<&Path>, files: Option<&Path>) -> Self {
        let (memory, warp_page) = (MemoryFile::new().unwrap(), tempfile::tempfile().unwrap());
        let store = MemoryFile::new().unwrap();
        let launch = Launch { memory: &memory, store: &store, warp_page: warp_page.as_fd(), base, files, cpu: None };
        let member = sandbox_group.launch(launch).unwrap();
        member.await_processes(1, PATIENCE).unwrap();
        Self { member, memory, store }
    }

    pub fn order(&self, order: Phase, words: &[i64]) -> Result<i64, String> {
        let bytes: Vec<u8> = words.iter().chain(&[0; 7]).take(7).flat_map(|word| word.to_ne_bytes()).collect();
        rustix::io::pwrite(&self.memory, &bytes, ARGUMENTS).unwrap();
        let device = Mapped::<Device>::new(&self.memory).unwrap();
        device.pass(order);
        eventually(|| {
            device.wait(order, Some(Duration::from_millis(5)));
            device.phase() == Ok(Phase::Usual) || self.member.death().is_some()
        });
        let mut result = [0; 8];
        rustix::io::pread(&self.memory, &mut result, RESULT).unwrap();
        self.member.death().map_or(Ok(i64::from_ne_bytes(result)), |death| Err(death.reason))
    }

    pub fn call(&self, number: c_long, arguments: &[i32]) -> Result<i64, String> {
        let words: Vec<_> = [number].into_iter().chain(arguments.iter().map(|&word| word.into())).collect();
        self.order(CALL, &words)
    }

    pub fn text(&self, text: &str) -> i32 {
        rustix::io::pwrite(&self.memory, format!("{text}\0").as_bytes(), TEXT).unwrap();
        (PAGE + TEXT as i64) as i32
    }

    pub fn can_read(&self, folder: i32, path: &str) -> bool {
        self.call(SYS_openat, &[folder, self.text(path), O_RDONLY]).unwrap() >= 0
    }

    /// Sends it the files of a copy, which has no process yet.
    pub fn offer_fork(&self) -> Self {
        let (memory, warp_page) = (self.memory.copy().unwrap(), tempfile::tempfile().unwrap());
        let store = self.store.copy().unwrap();
        let member = self.member.fork(&memory, &store, warp_page.as_fd(), None, 1).unwrap();
        Self { member, memory, store }
    }

    pub fn fork(&self) -> Self {
        let copy = self.offer_fork();
        self.order(Phase::Fork, &[]).unwrap();
        copy.member.await_processes(1, PATIENCE).unwrap();
        copy
    }

    pub fn await_rid_of(&self, other: &Self, timeout: Duration) -> std::io::Result<()> {
        self.member.await_rid_of(&other.member, &other.store, timeout)
    }

    pub fn is_alive(&self) -> bool {
        self.call(SYS_sched_yield, &[]) == Ok(0)
    }

    pub fn pid(&self) -> Pid {
        self.member.processes().unwrap()[0]
    }
}

pub fn eventually(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_micros(200));
    }
}
