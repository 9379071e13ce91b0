//! Reads Compose files, and makes a member of each service.
//!
//! A key is carried over, or is known to change nothing inside a cluster, or is refused by name.

mod binds;
mod files;
mod keys;
mod merge;
mod networks;
mod node;
mod overrides;
mod ports;
mod privileges;
mod scalars;
mod service;
mod tmpfs;
mod variables;
mod volumes;
mod words;
mod yaml;

use lockstep_episode::{ComposeProject, ComposeServices, FaultClass, FileError, Member, Readiness, suggest};
use networks::Networks;
use node::{Map, Node, Value, whole_file};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};
use variables::Variables;
use volumes::Volumes;

type Result<T, E = FileError> = std::result::Result<T, E>;

/// What the services have in common.
struct Project {
    name: String,
    variables: Variables,
    /// Those whose profiles are on.
    services: Map,
    networks: Networks,
    volumes: Volumes,
}

/// The members of a project, in the order of their services' names. Their images are only named.
pub fn read(asked: &ComposeProject) -> Result<ComposeServices> {
    let first = asked.files.first().cloned().unwrap_or_default();
    let folder = files::folder_of(&first);
    let mut variables = top_variables(asked, folder)?;
    let files = if asked.finds_overrides { overrides::find(&first, &variables)? } else { asked.files.clone() };
    let empty = || whole_file(&first, "it has no enabled services", "add `services:`, or give a --profile");
    let load = |variables: &Variables| {
        let top = files::load(&files, folder, variables, 0)?;
        top.get("services").ok_or_else(empty)?.with(Value::Map(top.clone())).keys()
    };
    // The files may use the name that they give.
    let name = project_name(load(&variables)?, &variables)?;
    variables.values.insert("COMPOSE_PROJECT_NAME".to_owned(), name.clone());
    let mut top = load(&variables)?;
    let services = Some(enabled(&top.require("services")?, asked, &variables)?);
    let services = services.filter(|services| !services.is_empty()).ok_or_else(empty)?;
    let (networks, volumes) = (Networks::new(&name, &mut top)?, Volumes::new(&name, &mut top)?);
    top.ignore(&["name", "version"]);
    top.finish()?;

    let mut project = Project { name, variables, services: services.clone(), networks, volumes };
    let (mut members, mut ports) = (Vec::new(), ports::Ports::default());
    for (name, node) in &services {
        let replicas = project.members(name, node)?;
        replicas.iter().filter(|_| asked.publishes_ports).try_for_each(|replica| ports.publish(node, &replica.name))?;
        members.extend(replicas);
    }
    project.networks.attach(&mut members)?;
    project.volumes.binds.attach(&mut members);
    spare_jobs(&mut members);
    Ok(ComposeServices { members, ports: ports.finish(), variables: project.variables.used.take() })
}

fn top_variables(asked: &ComposeProject, folder: &Path) -> Result<Variables> {
    let (given, mut files) = (Variables::default().over(asked.variables.clone()), asked.env_files.clone());
    if let Some(usual) = given.get("COMPOSE_ENV_FILES").filter(|_| files.is_empty()) {
        files.extend(usual.split(',').filter(|path| !path.is_empty()).map(PathBuf::from));
    }
    let is_disabled =
        given.get("COMPOSE_DISABLE_ENV_FILE").is_some_and(|it| ["1", "t", "true"].contains(&&*it.to_lowercase()));
    if is_disabled && files.is_empty() { Ok(given) } else { files::variables(folder, &files, &given) }
}

fn project_name(mut top: node::Keys, variables: &Variables) -> Result<String> {
    let folder = top.require("services")?.with_text(".").path()?;
    let given = variables.get("COMPOSE_PROJECT_NAME").cloned().filter(|name| !name.is_empty()).or(top.text("name")?);
    let name = given.unwrap_or_else(|| folder.file_name().unwrap_or_default().to_string_lossy().into()).to_lowercase();
    let name = name.replace(|c: char| !c.is_ascii_alphanumeric() && !"-_".contains(c), "");
    Ok(name.trim_start_matches(['-', '_']).to_owned())
}

fn enabled(services: &Node, asked: &ComposeProject, variables: &Variables) -> Result<Map> {
    let usual = variables.get("COMPOSE_PROFILES").filter(|_| asked.profiles.is_empty());
    let on = Vec::from_iter(asked.profiles.iter().chain(usual).flat_map(|names| names.split(',')).map(str::trim));
    let (mut enabled, mut known) = (Map::new(), BTreeSet::new());
    for (name, service) in services.map()? {
        let profiles = service.keys()?.or_default("profiles", Node::strings)?;
        if profiles.is_empty() || on.contains(&"*") || profiles.iter().any(|profile| on.contains(&profile.as_str())) {
            enabled.insert(name, service);
        }
        known.extend(profiles);
    }
    let unknown = on.iter().find(|name| usual.is_none() && !["", "*"].contains(name) && !known.contains(**name));
    unknown.map_or(Ok(enabled), |name| {
        let help = if known.is_empty() {
            "leave it out".to_owned()
        } else {
            suggest::choose_from(name, known.iter().map(String::as_str))
        };
        Err(whole_file(&services.source.path, format!("no service has the profile `{name}`"), &help))
    })
}

/// A service whose end others wait for is gone before faults begin.
fn spare_jobs(members: &mut [Member]) {
    let awaited = members.iter().flat_map(Member::dependencies).filter(|(_, until)| **until == Readiness::Completed);
    let jobs = Vec::from_iter(awaited.map(|(name, _)| name.clone()));
    for service in members.iter_mut().filter(|it| jobs.contains(&it.name)).flat_map(|member| &mut member.service) {
        service.spared.extend([FaultClass::Network, FaultClass::Kill, FaultClass::Pause, FaultClass::Stop]);
    }
}
