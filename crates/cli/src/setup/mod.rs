//! Commands for getting started: checking the machine, writing an episode, and help for shells and editors.

mod doctor;
mod services;

use crate::{
    Cli,
    exit::{Exit, Failure, Result},
    load::{Commands, Inputs, Overrides},
    print::{Printer, nanoseconds},
};
use clap::CommandFactory;
use itertools::Itertools;
use lockstep_episode::{Episode, Programs, Source};
use serde_json::json;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

/// It needs only programs that every Debian system has.
const FIRST_EPISODE: &str = include_str!("first.toml");
const FIRST_CLUSTER: &str = include_str!("kubernetes.toml");

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a small working episode to start from
    Init {
        #[arg(default_value = "episode.toml")]
        file: PathBuf,
        /// Write an episode that tests a Kubernetes cluster
        #[arg(long)]
        kubernetes: bool,
    },
    /// Build the image of a Kubernetes node, for `node_image`. It needs apt and micromamba, and no root
    NodeImage {
        /// The archive to write
        file: PathBuf,
        /// The release of Kubernetes
        #[arg(long, value_name = "VERSION", default_value = lockstep_kubernetes::DEFAULT_VERSION)]
        kubernetes: String,
        /// A folder of your own builds, such as kubelet or kube-apiserver, which replace the packaged ones
        #[arg(long, value_name = "DIR")]
        programs: Option<PathBuf>,
    },
    /// Check episode files without running them. With --json, print them as the API takes them
    Check {
        #[command(flatten)]
        inputs: Inputs,
        /// The episodes are for a farm, so do not look for their programs on this machine
        #[arg(long)]
        remote: bool,
        #[command(flatten)]
        overrides: Box<Overrides>,
    },
    /// Check that this machine can run guests, and say how to fix what it lacks
    Doctor,
    /// Print the JSON Schema of episode files
    Schema,
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Print the manual page
    Man {
        /// Write it to this folder instead, with a page for each command
        #[arg(long, short, value_name = "DIR")]
        out: Option<PathBuf>,
    },
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Init { file, kubernetes } => {
                init(&file, if kubernetes { FIRST_CLUSTER } else { FIRST_EPISODE }, printer)?
            }
            Self::NodeImage { file, kubernetes, programs } => {
                let built = lockstep_kubernetes::build_node_image(&kubernetes, programs.as_deref(), &file, &|news| {
                    eprintln!("{news}")
                });
                built.map_err(|error| Exit::BAD_INPUT.because(error))?;
                let name = file.to_string_lossy();
                printer.value(&json!({ "file": name }), || format!("Wrote {name}"))?;
            }
            Self::Check { inputs, remote, overrides } => {
                let mut load = overrides.loader(if remote { Programs::OnTheFarm } else { Programs::OnThisMachine });
                for file in inputs.find(printer)? {
                    let mut episode = load(&file)?;
                    if overrides.images.folder.is_some() {
                        overrides.images.resolve(std::slice::from_mut(&mut episode), Commands::Skip, &[]).await?;
                    }
                    for source in episode.sources_mut().filter(|_| printer.json) {
                        // With its bytes replaced it would name another file.
                        if let Source::Local(path) = source
                            && path.to_str().is_none()
                        {
                            return Err(Failure::bad_path(path)("JSON cannot hold a name that is not UTF-8"));
                        }
                    }
                    printer.value(&episode, || describe(&episode))?;
                }
            }
            Self::Doctor => return doctor::run(printer).await,
            Self::Schema => {
                let schema = lockstep_episode::json_schema().to_value();
                printer.value(&schema, || format!("{schema:#}"))?;
            }
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "lockstep", &mut script);
                io::stdout().write_all(&script)?;
            }
            Self::Man { out: None } => clap_mangen::Man::new(Cli::command()).render(&mut io::stdout())?,
            Self::Man { out: Some(folder) } => fs::create_dir_all(&folder)
                .and_then(|()| clap_mangen::generate_to(Cli::command(), &folder))
                .map_err(Failure::bad_path(&folder))?,
        }
        Ok(Exit::PASSED)
    }
}

fn init(path: &Path, text: &str, printer: Printer) -> Result<()> {
    let path = if path.is_dir() { &path.join("episode.toml") } else { path };
    File::create_new(path).and_then(|mut file| file.write_all(text.as_bytes())).map_err(Failure::bad_path(path))?;
    let name = path.to_string_lossy();
    let typed = crate::print::shell_word(&name);
    printer.value(&json!({ "file": name }), || format!("Wrote {name}. Run it with: lockstep run {typed}"))
}

fn describe(episode: &Episode) -> String {
    let names = episode.member_names();
    let mut lines =
        vec![format!("{}: {}, for at most {}", episode.name, names.join(", "), nanoseconds(episode.limit_ns))];
    lines.extend(episode.members.iter().filter_map(|member| services::describe(episode, member)));
    let zones = episode.members.iter().filter_map(|it| Some((it.zone.as_ref()?, &it.name))).into_group_map();
    lines.extend(zones.iter().map(|(zone, names)| format!("zone {zone}: {}", names.iter().join(", "))).sorted());
    lines.extend(episode.after_setup.then(|| "faults and forks count their time from setup_complete".to_owned()));
    lines.extend(episode.duration_ns.map(|ns| format!("it is tested for {} once set-up is complete", nanoseconds(ns))));
    let show = |fault: &lockstep_episode::Fault| format!("at {}: {}", nanoseconds(fault.at_ns), fault.to_line(&names));
    lines.extend(episode.faults.iter().map(show));
    for branch in &episode.branches {
        lines.push(format!("branch {}: {}", branch.name, branch.faults.iter().map(show).join("; ")));
    }
    lines.join("\n  ")
}
