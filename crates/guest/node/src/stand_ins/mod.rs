//! The test's `kind`, its `docker`, and the URLs that it may fetch. `lockstep-stand-ins` decides, and this carries it out.

mod docker;
mod images;
mod kind;
mod urls;

pub use docker::onbuild_steps;

use crate::programs;
use anyhow::{Context, Result};
use lockstep_node_plan::{Cluster, KUBECONFIG, Outside, PROGRAM};
use lockstep_stand_ins::context::fingerprint_of_all;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    collections::BTreeMap,
    env,
    fs::{self, File, Permissions},
    io::Read,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    thread,
    time::SystemTime,
};

/// A stand-in is a script whose interpreter is this program, with this and its name as the one argument.
pub const FLAG: &str = "--stand-in-for-";
/// Suites may clear their environment, so the stand-ins read this file.
const EPISODE: &str = "/lockstep/outside/episode.json";
/// It is there once a program of the test has read the cluster's credentials.
const USED: &str = "/lockstep/outside/used";

#[derive(Serialize, Deserialize)]
struct Episode {
    cluster: Cluster,
    outside: Outside,
    /// The fingerprint of each of its mounts before the test began.
    mounts: BTreeMap<String, Option<String>>,
}

/// This program must not read [`KUBECONFIG`] afterwards.
pub async fn start(cluster: &Cluster, outside: &Outside) -> Result<()> {
    let mounts = outside.mounts.iter().map(|(written, it)| (written.clone(), fingerprint_of_all(it.path.as_ref())));
    let episode = Episode { cluster: cluster.clone(), outside: outside.clone(), mounts: mounts.collect() };
    programs::write(EPISODE, serde_json::to_vec(&episode)?)?;
    for name in ["kind", "docker"] {
        let real = folders_of_path().map(|folder| folder.join(name)).filter(|path| is_compiled(path));
        let further = outside.kind_paths.iter().filter(|_| name == "kind").map(PathBuf::from);
        // Makefiles link `kind` to a file with its version, and fetch that again if the link goes or is older than its folder.
        let further = further.map(|path| path.canonicalize().unwrap_or(path));
        for path in real.chain([Path::new("/usr/local/bin").join(name)]).chain(further) {
            programs::write(&path, format!("#!{PROGRAM} {FLAG}{name}\n"))?;
            fs::set_permissions(&path, Permissions::from_mode(0o755))?;
            File::open(path)?.set_modified(SystemTime::now())?;
        }
    }
    note_first_use()?;
    urls::serve(&outside.urls).await.context("cannot serve `urls`")
}

fn folders_of_path() -> impl Iterator<Item = PathBuf> {
    Vec::from_iter(env::split_paths(&env::var_os("PATH").unwrap_or_default())).into_iter()
}

/// A script of that name may be the project's own wrapper.
fn is_compiled(path: &Path) -> bool {
    let mut magic = [0; 4];
    File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() && magic == *b"\x7fELF"
}

fn note_first_use() -> Result<()> {
    let watcher = inotify::init(CreateFlags::CLOEXEC)?;
    inotify::add_watch(&watcher, KUBECONFIG, WatchFlags::OPEN)?;
    thread::spawn(|| {
        // An error leaves it unknown, which counts as a use.
        let _ = File::from(watcher).read(&mut [0; 512]);
        File::create(USED)
    });
    Ok(())
}

/// Gives the exit code.
pub async fn run(name: &str, words: &[String]) -> Result<i32> {
    let episode: Episode = serde_json::from_slice(&fs::read(EPISODE)?)?;
    let done = if name == "kind" { kind::run(&episode, words).await } else { docker::run(&episode, words).await };
    let Err(error) = done else { return Ok(0) };
    eprintln!("ERROR: Lockstep refuses `{name} {}`: {error:#}", words.join(" "));
    let is_harmless = match name {
        "kind" => lockstep_stand_ins::kind::is_harmless(words),
        _ => lockstep_stand_ins::docker::is_harmless(words, &episode.outside.machines),
    };
    // A suite that ignored any other refusal could test another cluster or image than it means to.
    if !(is_harmless || asks_for_help(words) || error.is::<Harmless>()) {
        // The summary shows it in quotes, on one line.
        let message = format!("`{name}` refused a command: {error:#}").replace("\n help:", "; help:").replace('"', "'");
        let assertion = json!({ "assert_type": "reachability", "message": message, "hit": true, "must_hit": false, "condition": false });
        fs::write("/run/lockstep/assertions", format!("{}\n", json!({ "antithesis_assert": assertion })))?;
    }
    Ok(1)
}

/// Scripts do so to learn which flags there are.
fn asks_for_help(words: &[String]) -> bool {
    words.iter().any(|word| word == "--help" || word == "-h")
}

/// A refusal that leaves the suite with what it has asked for, though others of the same command would not.
#[derive(Debug)]
struct Harmless(anyhow::Error);

impl std::fmt::Display for Harmless {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:#}", self.0)
    }
}

impl std::error::Error for Harmless {}

fn harmless(error: impl Into<anyhow::Error>) -> anyhow::Error {
    Harmless(error.into()).into()
}
