//! From Compose files to one mapping, with their variables filled in and `extends` and `include` followed.

use crate::{
    Result,
    keys::{PROJECT, SERVICE},
    merge::{lengthen, merge, settle},
    node::{Map, Node, Tag, Value},
    variables::{self, Values, Variables},
    yaml,
};
use std::path::{Path, PathBuf};

/// How many files and services may lead to one another. A cycle ends here too.
const MAX_DEPTH: usize = 16;

pub fn folder_of(file: &Path) -> &Path {
    file.parent().unwrap_or(file)
}

/// The `given` variables, over those of these files or else of the folder's `.env`.
pub fn variables(folder: &Path, files: &[PathBuf], given: &Variables) -> Result<Variables> {
    let (usual, mut own) = (Some(folder.join(".env")).filter(|it| files.is_empty() && it.is_file()), Values::new());
    files.iter().chain(&usual).try_for_each(|file| variables::read_file(file, false, given, &mut own))?;
    Ok(given.over(own))
}

/// The files' relative paths start at `folder`.
pub fn load(files: &[PathBuf], folder: &Path, variables: &Variables, depth: usize) -> Result<Map> {
    let mut project = Map::new();
    for file in files {
        for mut top in documents(file, folder, variables)? {
            for item in top.remove("include").iter().flat_map(Node::items) {
                top = merge(include(&item, variables, deeper(&item, depth)?)?, top, PROJECT);
            }
            if let Some(node) = top.get_mut("services") {
                let services = node.map()?;
                let whole = |(name, own): (&String, _)| Ok((name.clone(), extended(own, &services, variables, depth)?));
                node.value = Value::Map(services.iter().map(whole).collect::<Result<_>>()?);
            }
            project = merge(project, top, PROJECT);
        }
    }
    settle(&mut project);
    Ok(project)
}

fn deeper(node: &Node, depth: usize) -> Result<usize> {
    let help = format!("let at most {MAX_DEPTH} files or services lead to one another");
    (depth < MAX_DEPTH)
        .then_some(depth + 1)
        .ok_or_else(|| node.error("these references form a cycle, or are nested too deeply", help))
}

fn documents(file: &Path, folder: &Path, variables: &Variables) -> Result<Vec<Map>> {
    let prepare = |mut document: Node| {
        variables.count(&document, document.memory_bytes())?;
        variables::interpolate(&mut document, variables)?;
        let mut top = document.map()?;
        lengthen(&mut top, PROJECT).map(|()| top)
    };
    yaml::parse(&variables.read(file, folder)?)?.into_iter().map(prepare).collect()
}

/// Another project. As in Compose, its variables fill in the bare names in a list under `environment`, and not in a mapping.
fn include(item: &Node, outer: &Variables, depth: usize) -> Result<Map> {
    let mut keys = item.long("path").keys()?;
    let paths = |node: &Node| node.items().iter().map(Node::path).collect::<Result<Vec<_>>>();
    let (files, env_files) = (paths(&keys.require("path")?)?, keys.or_default("env_file", paths)?);
    let folder = keys.read("project_directory", Node::path)?.or(files.first().map(|file| folder_of(file).into()));
    let folder = folder.unwrap_or_default();
    keys.finish()?;
    let variables = variables(&folder, &env_files, outer)?;
    let mut included = load(&files, &folder, &variables, depth)?;
    included.remove("name");
    spell_out_required(&mut included);
    let listed = of_services(&mut included, "environment").filter(|environment| environment.is_listed);
    for (name, node) in listed.filter_map(inside).flatten().filter(|(_, node)| node.is_null()) {
        node.value = variables.get(name).cloned().map_or(Value::Null, Value::Text);
        variables.count(node, node.memory_bytes())?;
    }
    Ok(included)
}

/// Compose does this to a file that another names, so the default too is laid over what earlier files have.
fn spell_out_required(project: &mut Map) {
    for dependency in of_services(project, "depends_on").filter_map(inside).flat_map(Map::values_mut) {
        let default = dependency.with_text("true");
        if let Some(keys) = inside(dependency) {
            keys.entry("required".to_owned()).or_insert(default);
        }
    }
}

/// What each of a project's services has under a key.
fn of_services<'a>(project: &'a mut Map, key: &str) -> impl Iterator<Item = &'a mut Node> {
    let services = project.get_mut("services").and_then(inside).into_iter().flat_map(Map::values_mut);
    services.filter_map(move |service| inside(service)?.get_mut(key))
}

fn inside(node: &mut Node) -> Option<&mut Map> {
    if let Value::Map(map) = &mut node.value { Some(map) } else { None }
}

/// A service over the one that it extends.
fn extended(service: &Node, siblings: &Map, variables: &Variables, depth: usize) -> Result<Node> {
    let mut own = if service.tag == Some(Tag::Reset) { Map::new() } else { service.map()? };
    let Some(node) = own.remove("extends") else { return Ok(service.clone()) };
    let mut keys = node.long("service").keys()?;
    let name = keys.require("service")?.string()?;
    let others = keys.read("file", |file| {
        let file = file.path()?;
        let documents = documents(&file, folder_of(&file), variables)?;
        let mut top = documents.into_iter().fold(Map::new(), |under, over| merge(under, over, PROJECT));
        spell_out_required(&mut top);
        top.get("services").map_or(Ok(Map::new()), Node::map)
    })?;
    keys.finish()?;
    let others = others.as_ref().unwrap_or(siblings);
    let base =
        others.get(&name).ok_or_else(|| node.error(format!("there is no service `{name}` to extend"), "add it"))?;
    variables.count(&node, base.memory_bytes())?;
    let base = extended(base, others, variables, deeper(&node, depth)?)?.map()?;
    Ok(Node { tag: service.tag, ..service.with(Value::Map(merge(base, own, SERVICE))) })
}
