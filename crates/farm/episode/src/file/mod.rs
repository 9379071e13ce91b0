//! Episode files: reading them, saying what is wrong with them, and writing them.

mod advice;
mod error;
mod faults;
mod members;
mod sweep;
mod syntax;
mod values;
mod vars;
mod write;

pub use error::FileError;
pub use faults::{FaultError, parse_fault};
pub use members::Programs;
pub(crate) use {
    error::Problem,
    faults::Names,
    syntax::FaultTable,
    values::{At, Duration, Rate, Size, Word},
    write::Keys,
};

use crate::{Branch, Episode, ForkPoint, Warp, limits, suggest, units, upgrade, validate};
use error::Locate;
use std::{
    collections::HashSet,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};
use syntax::{EpisodeFile, WarpMode};
use vars::Vars;

/// Reads, resolves and checks an episode file, and the files that it names.
pub fn load(path: &Path, programs: Programs) -> Result<Episode, FileError> {
    Loader::new(programs, &[]).load(path)
}

/// Loads many files, and measures each file or folder that they name only once.
pub struct Loader<'a> {
    programs: Programs,
    set: &'a [(String, String)],
    measured: HashSet<PathBuf>,
}

impl<'a> Loader<'a> {
    /// The names and values in `set` are laid over each file's `[vars]`.
    pub fn new(programs: Programs, set: &'a [(String, String)]) -> Self {
        Self { programs, set, measured: HashSet::new() }
    }

    pub fn load(&mut self, path: &Path) -> Result<Episode, FileError> {
        let refuse = |message: String, help: &str| Problem::new(None, message, help).in_file(path, "");
        let (bytes, most_bytes) = read(path).map_err(|error| {
            refuse(format!("cannot read it: {error}"), "name a .toml file, or make one with `lockstep init`")
        })?;
        if bytes.len() as u64 > most_bytes {
            let most = units::format_size(most_bytes);
            return Err(refuse(
                format!("it is over {most}"),
                "keep data in `files`, and draw many branches with a [[sweep]]",
            ));
        }
        let text = String::from_utf8(bytes)
            .map_err(|error| refuse(format!("it is not UTF-8: {error}"), "save it as UTF-8"))?;
        self.parse(&text, path)
    }

    fn parse(&mut self, text: &str, path: &Path) -> Result<Episode, FileError> {
        // A script in a multi-line string must not get a carriage return because of the editor that saved it.
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let is_typed = !text.starts_with(write::HEADING);
        let mut episode = toml::from_str(&text)
            .map_err(|error| advice::explain(&error, &text))
            .and_then(|file| resolve(&file, &Vars::of(&file, self.set, &text)?, path, self, is_typed))
            .map_err(|problem| problem.in_file(path, &text))?;
        // Before version 3 the heading named none.
        if text.strip_prefix(write::HEADING).is_some_and(|rest| rest.starts_with('.')) {
            episode.upgrade_from_version_2();
        }
        Ok(episode)
    }
}

/// Whether a file is surely another program's: it is TOML with keys, and none is an episode's or a slip for `member`.
pub fn is_other_toml(path: &Path) -> bool {
    let text = read(path).ok().and_then(|(bytes, _)| String::from_utf8(bytes).ok());
    // Nearly every episode is then parsed only once.
    let table = text.filter(|text| !text.contains("[[member]]")).and_then(|text| text.parse::<toml::Table>().ok());
    let is_ours = |key: &String| {
        advice::TOP_LEVEL_KEYS.contains(&key.as_str())
            || ["name", "vars", "image", "fault", "branch", "sweep"].contains(&key.as_str())
            || suggest::nearest(key, ["member"]).is_some()
    };
    table.is_some_and(|table| !table.is_empty() && !table.keys().any(is_ours))
}

/// Reads a file up to just past its limit, which it gives too.
fn read(path: &Path) -> io::Result<(Vec<u8>, u64)> {
    let (mut file, mut bytes) = (File::open(path)?.take(limits::MAX_EPISODE_FILE_BYTES + 1), Vec::new());
    file.read_to_end(&mut bytes)?;
    if !bytes.starts_with(write::HEADING.as_bytes()) {
        return Ok((bytes, limits::MAX_EPISODE_FILE_BYTES));
    }
    file.set_limit(limits::MAX_DERIVED_FILE_BYTES + 1 - bytes.len() as u64);
    file.read_to_end(&mut bytes)?;
    Ok((bytes, limits::MAX_DERIVED_FILE_BYTES))
}

/// As [`load`], for text that stands for the file at `path`.
pub fn parse(text: &str, path: &Path, programs: Programs) -> Result<Episode, FileError> {
    Loader::new(programs, &[]).parse(text, path)
}

/// The JSON Schema of episode files, for editors.
pub fn json_schema() -> schemars::Schema {
    schemars::generate::SchemaSettings::draft07().into_generator().into_root_schema_for::<EpisodeFile>()
}

fn resolve(
    file: &EpisodeFile,
    vars: &Vars,
    path: &Path,
    Loader { programs, measured, .. }: &mut Loader,
    is_typed: bool,
) -> Result<Episode, Problem> {
    let path = std::path::absolute(path).map_err(|error| Problem::new(None, error.to_string(), "check the path"))?;
    let folder = path.parent().unwrap_or(&path);
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let groups = members::expand(file, vars, folder, measured)?;

    let mut episode = Episode::new(file.name.as_deref().unwrap_or(&stem), Vec::new());
    episode.members = groups.iter().flat_map(|group| group.members.clone()).collect();
    upgrade::guess_tables(&mut episode.members);
    episode.limit_ns = file.limit.map_or(limits::DEFAULT_LIMIT_NS, |limit| limit.0);
    episode.real_limit_ns = file.real_limit.map(|limit| limit.0);
    (episode.seed, episode.date_ns) = (file.seed, file.date.map(|date| date.0));
    episode.computing = file.computing;
    episode.as_branch = file
        .as_branch
        .iter()
        .map(|fork| ForkPoint {
            at_ns: fork.at.0,
            name: fork.name.clone(),
            after_faults: fork.after_faults,
            unnamed: fork.unnamed,
            seed: fork.seed,
        })
        .collect();
    episode.warp = warp(file)?;
    episode.latency_ns = file.latency.map_or(0, |latency| latency.0);
    episode.spread = file.spread;
    episode.guest_faults = file.guest_faults;
    episode.mute.clone_from(&file.mute);
    episode.pcap = file.pcap;
    episode.fork_at_ns = file.fork_at.map(|at| at.0);
    episode.check_name().and_then(|()| episode.check_settings()).map_err(Problem::at_top)?;

    let mut taken = HashSet::new();
    for group in &groups {
        for member in &group.members {
            episode.check_member(member, &mut taken).within(group.table)?;
            programs.check(member, Some(folder)).within(group.table)?;
        }
    }
    let names = Names::of(&episode.members);
    episode.faults = names.faults(&episode, &file.fault, 0, is_typed)?;
    episode.sweeps = file.sweep.iter().map(|table| sweep::rules(table, &episode, &names)).collect::<Result<_, _>>()?;
    episode.branches = branches(file, &episode, &names, is_typed)?;
    episode.validate().map_err(Problem::at_top)?;
    Ok(episode)
}

fn warp(file: &EpisodeFile) -> Result<Warp, Problem> {
    match (file.warp, file.slack) {
        (WarpMode::Slack, slack) => {
            Ok(Warp::Slack { slack_ns: slack.map_or(limits::DEFAULT_SLACK_NS, |slack| slack.0) })
        }
        (_, Some(_)) => {
            let invalid =
                crate::Invalid::new("slack", "`slack` has no effect here", "add warp = \"slack\", or remove it");
            Err(Problem::at_top(invalid))
        }
        (WarpMode::Jump, None) => Ok(Warp::Jump),
        (WarpMode::Off, None) => Ok(Warp::Off),
    }
}

fn branches(file: &EpisodeFile, episode: &Episode, names: &Names, is_typed: bool) -> Result<Vec<Branch>, Problem> {
    let mut branches = Vec::new();
    let mut taken = HashSet::new();
    for written in &file.branch {
        validate::check_branch_name(&written.name, &mut taken).within(written)?;
        let faults = names.faults(episode, &written.fault, episode.fork_at_ns.unwrap_or(0), is_typed)?;
        branches.push(Branch { name: written.name.clone(), faults, trunk: written.trunk });
    }
    for (written, rules) in file.sweep.iter().zip(&episode.sweeps) {
        validate::check_branch_count(branches.len() + usize::from(written.count)).within(written)?;
        for number in 0..written.count {
            let branch = sweep::branch(written, rules, episode, number).within(written)?;
            validate::check_branch_name(&branch.name, &mut taken).within(written)?;
            branches.push(branch);
        }
    }
    Ok(branches)
}
