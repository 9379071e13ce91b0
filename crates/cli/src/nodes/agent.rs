//! `lockstep agent`.

use crate::{
    connection::{shelf, shelf_folder, trunk_shelf},
    exit::{Exit, Result},
    print::Printer,
};
use lockstep_agent::node::{Config, Node};
use lockstep_episode::units::{parse_duration, parse_size};
use std::{net::SocketAddr, num::NonZero, path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Agent {
    /// The controllers' URLs, separated by commas
    #[arg(long, env = "LOCKSTEP_SERVER", value_name = "URL")]
    server: String,
    /// The farm's token
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true)]
    token: String,
    /// A folder for cached files, output and warp logs. Nothing in it needs to outlive the agent
    #[arg(long, env = "LOCKSTEP_DATA", value_name = "DIR")]
    data: PathBuf,
    /// Its name in the farm [default: the machine's]
    #[arg(long, env = "LOCKSTEP_NAME")]
    name: Option<String>,
    /// Where other agents reach it [default: a free port on the address that leads to a controller]
    #[arg(long, env = "LOCKSTEP_AGENT_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// How many cores its clusters may keep busy [default: all that it may run on]
    #[arg(long, env = "LOCKSTEP_CORES", value_name = "N")]
    cores: Option<NonZero<usize>>,
    /// Past this size, files that no cluster uses are dropped from the cache
    #[arg(long, env = "LOCKSTEP_CACHE", value_name = "SIZE", default_value = "8GiB", value_parser = parse_size)]
    cache: u64,
    /// The most memory for cached base runs, which the agent keeps paused so that later episodes skip their boot
    /// [default: half of the machine's]
    #[arg(long, env = "LOCKSTEP_TRUNK_MEMORY", value_name = "SIZE", value_parser = parse_size)]
    trunk_memory: Option<u64>,
    /// The real time between two checkpoints of a batch's episode, from which replays and later attempts start. 0s
    /// turns checkpoints off
    #[arg(long, env = "LOCKSTEP_CHECKPOINT_EVERY", value_name = "TIME", default_value = "8m", value_parser = parse_duration)]
    checkpoint_every: u64,
    /// How long the agent may take after SIGTERM to move its clusters to other hosts. SIGINT or a second signal stops
    /// it at once
    #[arg(long, env = "LOCKSTEP_NOTICE", value_name = "TIME", default_value = "60s", value_parser = parse_duration)]
    notice: u64,
    /// Have the farm forget this agent when it disappears, and never wait for it. Use this on spot machines
    #[arg(long, env = "LOCKSTEP_EPHEMERAL", value_parser = clap::builder::FalseyValueParser::new())]
    ephemeral: bool,
    // It gains a log that is whole after a host's power loss. Off, since it took a pause from 7 to 196 µs at p50, and from
    // 12 to 1,966 µs at p99, for a cluster that has then failed anyway. Turn it on if such logs must be audited: journal/warp-log.md.
    /// Flush each warp's record before guests resume. By default it is flushed only before anything that depends on it
    /// leaves the farm
    #[arg(long, env = "LOCKSTEP_FLUSH_BEFORE_RESUME", value_parser = clap::builder::FalseyValueParser::new())]
    flush_before_resume: bool,
    /// End when standard input, a pipe from the parent, closes
    #[arg(long, hide = true)]
    supervised: bool,
    /// Then remove this folder, since the parent no longer can
    #[arg(long, hide = true, requires = "supervised")]
    temporary: Option<PathBuf>,
    /// The farm lasts, and keeps its uploads in this folder on the same disk
    #[arg(long, hide = true, requires = "supervised")]
    uploads: Option<PathBuf>,
}

impl Agent {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        super::controller::refuse_teams_token(&self.token)?;
        super::start_logging(printer, if self.supervised { "error" } else { "info" })?;
        // A supervised agent is started as /proc/self/exe, which would be its name in `top`.
        let _ = rustix::thread::set_name(c"lockstep");
        super::allow_many_descriptors()?;
        super::local::check_limits()?;
        let is_temporary = self.supervised && self.uploads.is_none();
        let callers_folders = [Some(self.data.with_file_name("objects")), shelf_folder(), trunk_shelf()];
        let node = Node::new(Config {
            servers: self.server,
            token: self.token,
            name: self.name.unwrap_or_else(super::machine_name),
            data: self.data,
            listen: self.listen,
            cores: self.cores.map(NonZero::get),
            cache_bytes: self.cache,
            trunk_bytes: self.trunk_memory,
            checkpoint_gap: std::time::Duration::from_nanos(self.checkpoint_every),
            shelf: self.temporary.as_ref().map(|_| shelf()).unwrap_or_default(),
            trunk_shelf: trunk_shelf().filter(|_| is_temporary),
            callers_folders: callers_folders.into_iter().flatten().filter(|_| is_temporary).collect(),
            ephemeral: self.ephemeral,
            uploads: self.uploads,
            flush_before_resume: self.flush_before_resume,
        })?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        // A thousand agents on one machine cannot each keep idle threads.
        runtime.thread_keep_alive(Duration::from_secs(1));
        let leave = node.leave(Duration::from_nanos(self.notice));
        super::serve_with_notice(runtime, leave, async {
            tokio::select! {
                Err(refusal) = node.clone().run() => Err(refusal.into()),
                waits = super::parent_goes(), if self.supervised => {
                    self.temporary.inspect(|folder| drop(std::fs::remove_dir_all(folder)));
                    if waits? {
                        node.leave_with_farm().await;
                    }
                    Ok(())
                }
            }
        })
    }
}
