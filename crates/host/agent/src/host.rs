//! What all the shards on one agent share.

use crate::{
    Error, Part, PartSpec, RestoreAs, State,
    base::Digests,
    cores,
    files::FileTrees,
    part::{self, PartRunner},
    peer::Network,
    snapshot::Snapshot,
    survey::ImageSurveys,
    telltales::Telltales,
};
use lockstep_sandbox::Sandbox;
use std::{io, path::PathBuf, sync::Arc};

pub struct HostConfig {
    /// Where members' `files` are laid out while they run. Clear it when the agent starts.
    pub scratch: PathBuf,
    /// Flush each warp's record before any guest runs. Without it, the flush comes before anything leaves the farm.
    pub flush_before_resume: bool,
    /// How many cores its clusters may keep busy, if not all that it may run on.
    pub cores: Option<usize>,
    /// The streams to other agents. Without it, a cluster must be wholly on this host.
    pub network: Option<Network>,
}

#[derive(Clone)]
pub struct Host(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub sandbox: Sandbox,
    pub scratch: PathBuf,
    pub file_trees: FileTrees,
    pub image_surveys: ImageSurveys,
    pub digests: Digests,
    pub telltales: Telltales,
    pub cores: Vec<usize>,
    /// Under a quota of CPU time or of cores, a core that is idle is not free.
    pub lends_cores: bool,
    /// How many cores its clusters may keep busy.
    pub quota: usize,
    pub awaited: cores::Awaited,
    pub cpu_time: parking_lot::Mutex<lockstep_api::link::CpuTime>,
    pub network: Option<Network>,
    pub flush_before_resume: bool,
}

impl Host {
    pub fn new(config: HostConfig) -> io::Result<Self> {
        Self::with_kernel(config, lockstep_kernel_image::KERNEL)
    }

    /// Runs another program in place of the guest kernel, to test how the agent takes a broken one.
    pub fn with_kernel(config: HostConfig, kernel: &[u8]) -> io::Result<Self> {
        std::fs::create_dir_all(&config.scratch)?;
        let cores = cores::allowed()?;
        let quota = std::thread::available_parallelism()?.get().min(config.cores.unwrap_or(usize::MAX));
        let (sandbox, telltales) = (Sandbox::start(kernel)?, Telltales::new()?);
        // A host on which every attempt would fail must not join a farm.
        sandbox.sandbox_group()?;
        Ok(Self(Arc::new(Shared {
            file_trees: FileTrees::new(config.scratch.clone()),
            scratch: config.scratch,
            image_surveys: ImageSurveys::default(),
            digests: Digests::new(sandbox.clone())?,
            sandbox,
            telltales,
            cpu_time: Default::default(),
            lends_cores: cores.len() > 1 && quota >= cores.len(),
            quota: quota.min(cores.len()),
            awaited: cores::Awaited::default(),
            cores,
            network: config.network,
            flush_before_resume: config.flush_before_resume,
        })))
    }

    /// Starts a shard's thread and returns at once. A shard that cannot boot ends as failed.
    pub fn start(&self, spec: PartSpec) -> Result<Part, Error> {
        self.start_after(spec, |_| {})
    }

    /// The same, where the shard gets what `first` asks of it before it runs.
    pub(crate) fn start_after(&self, spec: PartSpec, first: impl FnOnce(&Part)) -> Result<Part, Error> {
        check(&spec).map_err(Error::Refused)?;
        let (handle, endpoint) = Part::new(State::Running)?;
        first(&handle);
        let host = self.clone();
        part::spawn(endpoint, move |mailbox| PartRunner::boot(host, spec, mailbox))?;
        Ok(handle)
    }

    /// Until the result is dropped, idle cores are lent only to this shard and others like it.
    pub(crate) fn favour(&self, part: &Part) -> impl Send + use<> {
        (self.0.awaited.begin(), part.awaited().begin())
    }

    /// Makes a paused shard from a snapshot, and blocks meanwhile. Like a fork's copy, it ends as failed unless it gets
    /// [`Command::Commit`](crate::Command::Commit) within `lease_ms`. [`Error::Refused`] says why this host can never run it.
    pub fn restore(
        &self,
        spec: PartSpec,
        snapshot: &Snapshot,
        restore_as: RestoreAs,
        lease_ms: u64,
    ) -> Result<Part, Error> {
        check(&spec).map_err(Error::Refused)?;
        PartRunner::restore(self, &spec, snapshot, restore_as, lease_ms)
    }
}

fn check(spec: &PartSpec) -> Result<(), String> {
    spec.episode.check_rules().map_err(|invalid| invalid.to_string())?;
    let on_a_host = |part: &u16| usize::from(*part) < spec.hosts.len().max(1);
    if spec.placement.len() != spec.episode.members.len() || !spec.placement.iter().chain([&spec.part]).all(on_a_host) {
        return Err("the placement does not fit the members and the hosts".to_owned());
    }
    Ok(())
}
