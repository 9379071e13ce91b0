//! Drives the real `lockstep` binary from end-to-end tests.

pub mod members;
pub mod nodes;
pub mod processes;
pub mod programs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};
use tempfile::NamedTempFile;

pub const BINARY: &str = env!("CARGO_BIN_EXE_lockstep");
/// The flags that spread a cluster over a temporary farm.
pub const TWO_HOSTS: &[&str] = &["--hosts", "2", "--spread", "2"];
pub const FOUR_HOSTS: &[&str] = &["--hosts", "4", "--spread", "4"];
/// The flags that make a search take the same steps every time. Side by side, its runs would end in any order.
pub const REPEATABLE: &[&str] = &["--seed=1", "--date=2030-01-01T00:00:00Z", "--computing=free", "--jobs=1"];

/// A path in the repository.
pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// The files in a folder, at any depth.
pub fn files_in(folder: PathBuf) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

/// Polls until `probe` gives a value. The deadline only ends a test that would hang.
#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A temporary folder in which commands run.
pub struct Scratch {
    folder: tempfile::TempDir,
    /// Gives episodes that name no seed the same ones in each run of the test.
    seeds: NamedTempFile,
    /// The variables that point commands at a farm.
    env: Vec<(String, String)>,
}

impl Default for Scratch {
    fn default() -> Self {
        thread_local!(static MADE: Cell<u32> = const { Cell::new(0) });
        let (seeds, seed) = (NamedTempFile::with_prefix("lockstep-seeds-").unwrap(), std::env::var("TEST_SEED"));
        let (test, nth) = (std::thread::current(), MADE.replace(MADE.get() + 1));
        fs::write(&seeds, format!("{} {} {nth}\n", seed.unwrap_or_default(), test.name().unwrap_or_default())).unwrap();
        Self { folder: tempfile::Builder::new().prefix("lockstep-test-").tempdir().unwrap(), seeds, env: Vec::new() }
    }
}

impl Scratch {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> &Self {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), contents).unwrap();
        self
    }

    /// Where the agent with this data folder keeps its shards of clusters, each under the cluster's id.
    pub fn parts_folder(&self, agent_data: &str) -> PathBuf {
        self.path(agent_data).join("work/clusters")
    }

    #[track_caller]
    pub fn read(&self, name: &str) -> String {
        let bytes = fs::read(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"));
        String::from_utf8_lossy(&bytes).into_owned()
    }

    /// Points later commands at a farm, or sets any other variable for them.
    pub fn set_env(&mut self, name: &str, value: &str) {
        self.env.push((name.to_owned(), value.to_owned()));
    }

    /// `lockstep ARGS`, not yet started.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(args).current_dir(self.folder.path()).stdin(Stdio::null());
        command.env("XDG_CACHE_HOME", self.path(".cache")).env("XDG_STATE_HOME", self.path(".state"));
        command.env("LOCKSTEP_SEEDS", self.seeds.path());
        let now_ns = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        command.env("LOCKSTEP_NEW_FARM", &lockstep_episode::units::format_date(now_ns)[..10]);
        command.env_remove("LOCKSTEP_SERVER").env_remove("LOCKSTEP_TOKEN").envs(self.env.iter().cloned());
        command
    }

    /// `PROGRAM ARGS`, with the folder and the variables that `lockstep` commands get.
    pub fn other_command(&self, program: &str, args: &[&str]) -> Command {
        let (mut command, ours) = (Command::new(program), self.command(&[]));
        command
            .args(args)
            .current_dir(self.path(""))
            .envs(ours.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    }

    /// Runs `lockstep ARGS` to its end.
    pub fn lockstep(&self, args: &[&str]) -> Finished {
        Finished::of(self.command(args))
    }

    /// Searches up to the first failure, which is the same one every time.
    #[track_caller]
    pub fn find_failure(&self, file: &str, flags: &[&str]) -> Finished {
        self.lockstep(&[&["search", file, "--first", "--for=1h"], REPEATABLE, flags].concat()).exits(1)
    }

    /// Runs a shell script in the folder, and gives what it printed.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).current_dir(self.path("")).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Writes the episode to `episode.toml` and runs it, with results in `out/`. Unless it names itself, its name
    /// is `episode`.
    pub fn run(&self, episode: &str, flags: &[&str]) -> Finished {
        self.write("episode.toml", episode).lockstep(&[&["run", "episode.toml", "--out", "out"], flags].concat())
    }

    #[track_caller]
    pub fn report(&self, episode: &str) -> Value {
        serde_json::from_str(&self.read(&format!("out/{episode}/report.json"))).unwrap()
    }

    #[track_caller]
    pub fn skipped_seconds(&self, episode: &str) -> f64 {
        self.report(episode)["skipped_seconds"].as_f64().unwrap()
    }

    #[track_caller]
    pub fn status(&self, id: &str) -> Value {
        self.lockstep(&["status", id, "--json"]).json()
    }

    /// What a member printed on its standard output.
    #[track_caller]
    pub fn stdout(&self, episode: &str, member: &str) -> String {
        self.read(&format!("out/{episode}/{member}.stdout"))
    }
}

/// A command that has ended.
#[derive(Debug)]
pub struct Finished {
    args: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Finished {
    pub fn of(mut command: Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let (stdout, stderr) = (text(&output.stdout), text(&output.stderr));
        let args: Vec<_> = command.get_args().map(|word| word.to_string_lossy()).collect();
        Self { args: args.join(" "), code: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "lockstep {}\n{}\n{}", self.args, self.stdout, self.stderr);
        self
    }

    /// Asserts success, and gives the standard output without its last newline.
    #[track_caller]
    pub fn ok(self) -> String {
        self.exits(0).stdout.trim_end_matches('\n').to_owned()
    }

    /// Asserts success, and parses the one value printed.
    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    /// Asserts success, and parses a value from each line.
    #[track_caller]
    pub fn json_lines(self) -> Vec<Value> {
        self.ok().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// A background process that is asked to stop, and waited for, when this is dropped.
pub struct Running(pub Child);

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            self.signal(Signal::TERM);
            self.signal(Signal::CONT);
            self.0.wait().unwrap();
        }
    }
}

/// `lockstep up` in a scratch folder whose commands all use it.
pub struct Farm {
    // Declared first, so that it stops before its folder goes.
    pub up: Running,
    scratch: Scratch,
}

impl Farm {
    pub fn up(hosts: usize) -> Self {
        Self::up_in(Scratch::new(), hosts)
    }

    /// The farm's nodes get the variables that are set on `scratch`.
    pub fn up_in(mut scratch: Scratch, hosts: usize) -> Self {
        let mut command = scratch.command(&["up", "--hosts", &hosts.to_string(), "--data", "farm"]);
        let mut up = Running(command.stdout(Stdio::null()).spawn().unwrap());
        let env = eventually("the farm is up", || {
            assert_eq!(up.0.try_wait().unwrap(), None, "lockstep up ended");
            fs::read_to_string(scratch.path("farm/env")).ok()
        });
        for (name, value) in env.lines().filter_map(|line| line.trim_start_matches("export ").split_once('=')) {
            scratch.set_env(name, value);
        }
        Self { up, scratch }
    }

    /// Starts a cluster from the episode, and gives its id.
    /// It is fresh, or a slow start would have a copy beside it for a while, which is being stored.
    #[track_caller]
    pub fn start(&self, episode: &str, flags: &[&str]) -> String {
        self.write("episode.toml", episode).lockstep(&[&["start", "--fresh", "episode.toml"], flags].concat()).ok()
    }

    /// Forks a cluster, and gives the copies' ids.
    #[track_caller]
    pub fn fork(&self, id: &str, flags: &[&str]) -> Vec<String> {
        self.lockstep(&[&["fork", id], flags].concat()).ok().lines().map(str::to_owned).collect()
    }

    #[track_caller]
    pub fn clock_ns(&self, id: &str) -> u64 {
        self.status(id)["clock_ns"].as_u64().unwrap()
    }
}

impl std::ops::Deref for Farm {
    type Target = Scratch;
    fn deref(&self) -> &Scratch {
        &self.scratch
    }
}
