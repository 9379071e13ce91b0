//! From files and flags to the episodes that will run.

mod images;
mod inputs;
pub mod toolchain;

pub use images::Commands;
pub use inputs::{Input, Inputs};

use crate::exit::{Exit, Failure, Result};
use itertools::Itertools;
use lockstep_episode::{ComposeProject, Computing, Episode, GivenTest, Loader, Programs, Warp, limits, units};
use lockstep_packing::saved::is_saved_cluster;
use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

/// Flags that change what an episode file says.
#[derive(Clone, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Changes to the episode")]
pub struct Overrides {
    /// The seed of all randomness. Each repeat and branch derives its own seed from it
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The date at cluster time 0, such as 2027-01-05T12:00:00Z
    #[arg(long, value_parser = units::parse_date)]
    date: Option<u64>,
    /// What computing costs in cluster time
    #[arg(long, value_name = "COST")]
    computing: Option<Cost>,
    /// End an episode as incomplete once it has taken this much real time
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    real_limit: Option<u64>,
    /// Give one of the file's variables this value. May be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = name_and_value)]
    set: Vec<(String, String)>,
    /// How long to run test templates, or Compose services without templates, once set-up is complete
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    duration: Option<u64>,
    /// This Compose service gives the verdict: the run passes when it exits with 0. May be repeated
    #[arg(long, value_name = "SERVICE")]
    verdict: Vec<String>,
    /// Merge this file over the Compose file, instead of the usual override file. May be repeated
    #[arg(long = "override", value_name = "FILE")]
    override_files: Vec<PathBuf>,
    /// Enable this profile of a Compose file. May be repeated
    #[arg(long, value_name = "NAME")]
    profile: Vec<String>,
    /// Take a Compose file's variables from this file, instead of .env. May be repeated
    #[arg(long, value_name = "FILE")]
    env_file: Vec<PathBuf>,
    #[command(flatten)]
    pub images: images::Images,
    /// Place the members on exactly this many hosts
    #[arg(long, value_name = "N")]
    spread: Option<u16>,
    /// How idle time is skipped
    #[arg(long, value_name = "MODE")]
    warp: Option<WarpMode>,
    /// Use slack mode, and let timers be this late
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration)]
    slack: Option<u64>,
    /// Run only this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// That branch is still forked at an explicit `fork_at`, so that it can start from a cached base run.
    #[arg(skip)]
    keeps_fork: bool,
    /// The real paths that the command writes to, which are no part of a project.
    #[arg(skip)]
    written: Vec<PathBuf>,
    #[arg(skip)]
    test: Option<GivenTest>,
    #[command(flatten)]
    tracing: Tracing,
}

/// Flags that show more of a run, and never change it.
#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Tracing {
    /// Capture the packets between members, as capture.pcap
    #[arg(long)]
    pcap: bool,
    /// Trace this member's system calls, as MEMBER.strace. May be repeated
    #[arg(long, value_name = "MEMBER")]
    strace: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum WarpMode {
    /// Skip idle time. No timer is early or late
    Jump,
    /// Skip nothing: idle time passes in real time
    Off,
    /// Timers may be a little late, so that one warp serves several
    Slack,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Cost {
    /// The CPU time that it took
    Charged,
    /// Nothing, so the seed and the date determine the run
    Free,
}

pub fn name_and_value(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned())).ok_or("write NAME=VALUE")
}

impl Overrides {
    pub fn keeping_fork(&self, keeps_fork: bool) -> Self {
        Self { keeps_fork, ..self.clone() }
    }

    pub fn writing_to<'a>(self, paths: impl IntoIterator<Item = &'a Path>) -> Self {
        Self { written: crate::folder::written::real_paths(paths), ..self }
    }

    /// The command runs in the current folder.
    pub fn give_test(&mut self, command: Vec<String>, each: bool) -> Result<()> {
        self.test = Some(GivenTest { command, folder: std::env::current_dir()?, each });
        Ok(())
    }

    pub async fn load(&self, path: &Path, programs: Programs) -> Result<Episode> {
        let mut episode = self.loader(programs)(&path.to_owned().into())?;
        self.images.resolve(std::slice::from_mut(&mut episode), Commands::Run, &[]).await.map(|()| episode)
    }

    /// For many files, which may all name one large folder.
    pub fn loader(&self, programs: Programs) -> impl FnMut(&Input) -> Result<Episode> {
        let variables =
            std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let (profiles, env_files) = (self.profile.clone(), self.env_file.clone());
        let project = ComposeProject {
            files: self.override_files.clone(),
            profiles,
            env_files,
            variables: variables.collect(),
            ..<_>::default()
        };
        let mut loader = Loader::new(programs, &self.set)
            .with_duration(self.duration)
            .with_verdicts(&self.verdict)
            .with_test(self.test.as_ref())
            .with_compose(lockstep_compose::read, project)
            .with_kubernetes(lockstep_kubernetes::expand);
        move |Input { path, prefix }| {
            let episode = loader.load(path).map_err(|error| match is_saved_cluster(path) {
                true => Failure::bad_path(path)("it is a saved cluster\n help: give it to `lockstep start`"),
                false => error.into(),
            })?;
            let name = format!("{prefix}{}", episode.name);
            self.apply(episode.named(&name)).map_err(Failure::bad_path(path))
        }
    }

    fn apply(&self, mut episode: Episode) -> Result<Episode, String> {
        episode.seed = self.seed.or(episode.seed);
        episode.date_ns = self.date.or(episode.date_ns);
        episode.real_limit_ns = self.real_limit.or(episode.real_limit_ns);
        episode.computing = match self.computing {
            None => episode.computing,
            Some(Cost::Charged) => Computing::Charged,
            Some(Cost::Free) => Computing::Free,
        };
        if let Some(name) = &self.branch {
            let branch = episode.branches.iter().find(|branch| branch.name == *name);
            let branch = branch.ok_or_else(|| format!("it has no branch `{name}`; `lockstep check` lists them"))?;
            episode =
                match episode.fork_at_ns.filter(|_| self.keeps_fork || lockstep_suite::forks::are_wanted(&episode)) {
                    Some(_) => Episode { branches: vec![branch.clone()], ..episode.clone() },
                    None => episode.only_branch(branch),
                };
        }
        episode.spread = self.spread.or(episode.spread);
        episode.warp = match (self.warp, self.slack, episode.warp) {
            (None | Some(WarpMode::Slack), Some(slack_ns), _) => Warp::Slack { slack_ns },
            (_, Some(_), _) => return Err("--slack has no effect in this --warp mode".to_owned()),
            (None, _, written) | (Some(WarpMode::Slack), _, written @ Warp::Slack { .. }) => written,
            (Some(WarpMode::Slack), ..) => Warp::Slack { slack_ns: limits::DEFAULT_SLACK_NS },
            (Some(WarpMode::Jump), ..) => Warp::Jump,
            (Some(WarpMode::Off), ..) => Warp::Off,
        };
        self.tracing.apply(&mut episode)?;
        episode.validate().map_err(|invalid| invalid.to_string())?;
        Ok(episode)
    }
}

impl Tracing {
    pub fn apply(&self, episode: &mut Episode) -> Result<(), String> {
        episode.pcap |= self.pcap;
        for name in &self.strace {
            let unknown = || format!("it has no member `{name}` to trace, only {}", episode.member_names().join(", "));
            let index = episode.member_index(name).ok_or_else(unknown)?;
            episode.members[usize::from(index)].strace = true;
        }
        Ok(())
    }
}

/// Loads a batch's files, and finds the images that they name.
pub async fn load_all(files: &[Input], overrides: &Overrides, programs: Programs) -> Result<Vec<Episode>> {
    let mut episodes = read_all(files, overrides, programs)?;
    overrides.images.resolve(&mut episodes, Commands::Run, &overrides.written).await.map(|()| episodes)
}

/// Each episode must be able to end, and have a folder of results to itself.
pub fn read_all(files: &[Input], overrides: &Overrides, programs: Programs) -> Result<Vec<Episode>> {
    let (mut owners, mut load, mut episodes) = (HashMap::new(), overrides.loader(programs), Vec::new());
    for file in files {
        let (episode, path) = (load(file)?, file.path.as_path());
        if !episode.has_verdict() {
            let message = "no member gives a verdict, so the episode could never pass\n help: \
                           add `verdict = true` to the member that checks the others, or use `lockstep start`";
            return Err(Failure::bad_path(path)(message));
        }
        let branches = episode.branches.iter().map(|branch| episode.branch_name(branch));
        for name in branches.chain([episode.name.clone()]) {
            if let Some(other) = owners.insert(name.clone(), path) {
                let both = [other, path].map(Path::display).iter().join(" and ");
                let help = "give one another `name`, or use --repeat";
                return Err(Exit::BAD_INPUT.because(format!("{both} both hold an episode `{name}`\n help: {help}")));
            }
        }
        episodes.push(episode);
    }
    Ok(episodes)
}
