//! From Compose files to one mapping, with their variables filled in and `extends` and `include` followed.

use crate::{
    Result,
    merge::{merge, normalize},
    node::{Map, Node, Value},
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
                merge(&mut project, include(&item, variables, deeper(&item, depth)?)?);
            }
            if let Some(node) = top.get_mut("services") {
                let services = node.map()?;
                let whole = |(name, own): (&String, _)| Ok((name.clone(), extended(own, &services, variables, depth)?));
                node.value = Value::Map(services.iter().map(whole).collect::<Result<_>>()?);
            }
            merge(&mut project, top);
        }
    }
    Ok(project)
}

fn deeper(node: &Node, depth: usize) -> Result<usize> {
    let help = format!("let at most {MAX_DEPTH} files or services lead to one another");
    (depth < MAX_DEPTH).then_some(depth + 1).ok_or_else(|| node.error("this leads round in a cycle, or too far", help))
}

fn documents(file: &Path, folder: &Path, variables: &Variables) -> Result<Vec<Map>> {
    let prepare = |mut document: Node| {
        variables.count(&document, document.memory_bytes())?;
        variables::interpolate(&mut document, variables)?;
        let mut top = document.map()?;
        if let Some(Node { value: Value::Map(services), .. }) = top.get_mut("services") {
            services.values_mut().try_for_each(normalize)?;
        }
        Ok(top)
    };
    yaml::parse(&variables.read(file, folder)?)?.into_iter().map(prepare).collect()
}

fn include(item: &Node, outer: &Variables, depth: usize) -> Result<Map> {
    let mut keys = item.keys_or("path")?;
    let paths = |node: &Node| node.items().iter().map(Node::path).collect::<Result<Vec<_>>>();
    let (files, env_files) = (paths(&keys.require("path")?)?, keys.or_default("env_file", paths)?);
    let folder = keys.read("project_directory", Node::path)?.or(files.first().map(|file| folder_of(file).into()));
    let folder = folder.unwrap_or_default();
    keys.finish()?;
    let mut included = load(&files, &folder, &variables(&folder, &env_files, outer)?, depth)?;
    included.remove("name");
    Ok(included)
}

/// A service over the one that it extends.
fn extended(service: &Node, siblings: &Map, variables: &Variables, depth: usize) -> Result<Node> {
    let mut own = service.map()?;
    let Some(node) = own.remove("extends") else { return Ok(service.clone()) };
    let mut keys = node.keys_or("service")?;
    let name = keys.require("service")?.string()?;
    let others = keys.read("file", |file| {
        let (file, mut top) = (file.path()?, Map::new());
        documents(&file, folder_of(&file), variables)?.into_iter().for_each(|document| merge(&mut top, document));
        top.get("services").map_or(Ok(Map::new()), Node::map)
    })?;
    keys.finish()?;
    let others = others.as_ref().unwrap_or(siblings);
    let base =
        others.get(&name).ok_or_else(|| node.error(format!("there is no service `{name}` to extend"), "add it"))?;
    variables.count(&node, base.memory_bytes())?;
    let mut whole = extended(base, others, variables, deeper(&node, depth)?)?.map()?;
    merge(&mut whole, own);
    Ok(service.with(Value::Map(whole)))
}
