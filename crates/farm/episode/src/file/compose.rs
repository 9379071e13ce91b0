//! The part of an episode file that names Compose files. Reading those is another crate's job.

use super::{
    FileError,
    error::{Locate, Problem},
    include::Sources,
    syntax::{EpisodeFile, ServiceTable},
    values::{Duration, Listed},
    vars::Vars,
};
use crate::{Episode, Invalid, Member, limits::DEFAULT_DURATION_NS, plain_path, suggest};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, de::Error};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

/// What to make members of.
#[derive(Clone, Debug, Default)]
pub struct ComposeProject {
    /// Each is laid over those before it.
    pub files: Vec<PathBuf>,
    /// Nobody has said which files go over the first, so they are found as Compose finds them.
    pub finds_overrides: bool,
    /// There is a `[test]` to use them.
    pub publishes_ports: bool,
    pub profiles: Vec<String>,
    /// In place of the `.env` beside the first file.
    pub env_files: Vec<PathBuf>,
    /// These win over those files.
    pub variables: BTreeMap<String, String>,
}

/// What a project comes to.
#[derive(Default)]
pub struct ComposeServices {
    pub members: Vec<Member>,
    /// The published TCP ports, each with the member and the port that it leads to.
    pub ports: BTreeMap<SocketAddr, (String, u16)>,
    /// The names of the variables that its files use.
    pub variables: BTreeSet<String>,
}

pub type ComposeReader = fn(&ComposeProject) -> Result<ComposeServices, FileError>;

pub fn is_compose_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "yaml" || extension == "yml")
}

/// A cluster time, or "setup_complete".
#[derive(Clone, Copy, JsonSchema)]
#[schemars(with = "String")]
pub enum ForkAt {
    Time(u64),
    SetupComplete,
}

impl<'de> Deserialize<'de> for ForkAt {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(word) if word == "setup_complete" => Ok(Self::SetupComplete),
            toml::Value::String(word) if word.starts_with(char::is_alphabetic) => {
                Err(D::Error::custom("expected a time such as \"60s\", or \"setup_complete\""))
            }
            time => Duration::deserialize(time).map(|it| Self::Time(it.0)).map_err(|it| D::Error::custom(it.message())),
        }
    }
}

impl ComposeProject {
    /// With what an episode file adds, if that names a Compose file. These files then go over its own.
    pub(super) fn of(&self, file: &EpisodeFile, sources: &Sources, vars: &BTreeMap<String, String>) -> Option<Self> {
        let named = file.compose.as_ref()?;
        let place = |path: &PathBuf| sources.folder_of(named).join(path);
        let files: Vec<_> = match &**named {
            Listed::One(path) => vec![place(path)],
            Listed::Many(paths) => paths.iter().map(place).collect(),
        };
        Some(Self {
            files: [&files[..], &self.files].concat(),
            profiles: [&self.profiles[..], &file.profiles].concat(),
            env_files: self.env_files.clone(),
            finds_overrides: matches!(**named, Listed::One(_)) && self.files.is_empty(),
            publishes_ports: file.test.is_some() && file.kubernetes.is_none(),
            variables: self.variables.clone().into_iter().chain(vars.clone()).collect(),
        })
    }
}

/// The files of a guest's `/proc/sys` that can be written. A `*` is any link. An end-to-end test keeps this true.
const SYSCTLS: &str = include_str!("sysctls.txt");

fn check_sysctls(member: &Member) -> Result<(), Invalid> {
    for name in member.service.iter().flat_map(|service| service.sysctls.keys()) {
        let mut parts = Vec::from_iter(name.split(['.', '/']));
        if let ["net", _, "conf", link, _] = &mut parts[..] {
            *link = "*";
        }
        if !SYSCTLS.lines().any(|known| known.split('.').eq(parts.iter().copied())) {
            let help = suggest::nearest(name, SYSCTLS.lines())
                .map_or("leave it out".into(), |it| format!("did you mean `{it}`?"));
            return Err(Invalid::new(
                "compose",
                format!("`{}` sets the sysctl `{name}`, which guests do not have", member.table),
                help,
            ));
        }
    }
    Ok(())
}

fn members_of<'a>(name: &str, services: &'a mut [Member]) -> Result<Vec<&'a mut Member>, Invalid> {
    if services.iter().all(|member| member.table != name) {
        let help = match services.is_empty() {
            true => {
                "name a Compose file with `compose`, or give a [[member]] its own keys, such as `verdict`".to_owned()
            }
            false => suggest::choose_from(name, services.iter().map(|member| member.table.as_str())),
        };
        return Err(Invalid::new("service", format!("there is no service `{name}`"), help));
    }
    Ok(services.iter_mut().filter(|member| member.table == name).collect())
}

pub fn give_verdicts(names: &[String], services: &mut [Member]) -> Result<(), Invalid> {
    for name in names {
        members_of(name, services)?.into_iter().for_each(|member| member.verdict = true);
    }
    Ok(())
}

fn spare(member: &mut Member, path: &str) -> Result<(), Invalid> {
    let paths = Vec::from_iter(member.mounts().iter().map(|mount| mount.path.as_str()));
    let help = if paths.is_empty() { "leave it out".to_owned() } else { suggest::choose_from(path, paths) };
    let unknown = Invalid::new("spared", format!("`{}` has no mount at `{path}`", member.table), help);
    let mut mounts = member.service.iter_mut().flat_map(|service| &mut service.mounts);
    mounts.find(|mount| mount.path == plain_path(path)).ok_or(unknown)?.spared = true;
    Ok(())
}

/// Lays the file's `[service.NAME]` tables over the services.
pub fn adjust(file: &EpisodeFile, vars: &Vars, services: &mut [Member]) -> Result<(), Problem> {
    if file.compose.is_none() && !file.profiles.is_empty() {
        return Err(Problem::at_top(Invalid::new("profiles", "there is no Compose file", "name one with `compose`")));
    }
    services.iter().try_for_each(check_sysctls).map_err(Problem::at_top)?;
    for (name, table) in &file.service {
        let ServiceTable {
            verdict,
            may_crash,
            cpus,
            memory,
            disk,
            results,
            on_failure,
            follow,
            roles,
            actions,
            spared,
        } = &**table;
        for (index, member) in (0..).zip(members_of(name, services).within(table)?) {
            spared.iter().try_for_each(|path| spare(member, path)).within(table)?;
            (member.verdict, member.may_crash) = (*verdict, *may_crash);
            (member.results, member.follow) = (results.clone(), follow.clone());
            (member.roles, member.actions) = (roles.clone(), actions.clone());
            member.on_failure.clone_from(on_failure);
            let address = member.service.iter().flat_map(|it| &it.networks).next().map(|it| it.address);
            vars.of_member(&member.name, index, address.unwrap_or(Ipv4Addr::LOCALHOST))
                .fill_errands(member)
                .within(table)?;
            member.cpus = cpus.unwrap_or(member.cpus);
            member.memory_bytes = memory.map_or(member.memory_bytes, |size| size.0);
            member.disk_bytes = disk.map_or(member.disk_bytes, |size| size.0);
        }
    }
    Ok(())
}

/// How long services run that have no verdict member: the usual time, or until a while after the last fault.
pub fn default_duration_ns(episode: &Episode) -> u64 {
    let faults = episode.faults.iter().chain(episode.branches.iter().flat_map(|branch| &branch.faults));
    let drawn = episode.sweeps.iter().map(|sweep| episode.fork_at_ns.unwrap_or(0) + sweep.reach_ns());
    faults
        .map(|fault| fault.at_ns)
        .chain(drawn)
        .map(|at_ns| at_ns + at_ns / 3)
        .fold(DEFAULT_DURATION_NS.min(episode.limit_ns / 4), u64::max)
}
