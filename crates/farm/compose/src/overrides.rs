//! The files that Compose lays over a project's first, when its command line names none.

use crate::{Result, files::folder_of, node::whole_file, variables::Variables};
use std::path::{Path, PathBuf};

const STEMS: [&str; 2] = ["compose", "docker-compose"];

/// Gives the first file too.
pub fn find(first: &Path, variables: &Variables) -> Result<Vec<PathBuf>> {
    let set = |name| variables.get(name).map(String::as_str).filter(|value| !value.is_empty());
    let is_usual = first.file_stem().is_some_and(|stem| STEMS.iter().any(|it| stem == *it));
    let Some(listed) = set("COMPOSE_FILE") else {
        let names = STEMS.iter().flat_map(|stem| ["yml", "yaml"].map(|ending| format!("{stem}.override.{ending}")));
        let usual = names.map(|name| first.with_file_name(name)).find(|path| is_usual && path.exists());
        return Ok([first.to_owned()].into_iter().chain(usual).collect());
    };
    let listed = Vec::from_iter(listed.split(set("COMPOSE_PATH_SEPARATOR").unwrap_or(":")));
    // Its paths start where Compose is run.
    let is_first = |path: PathBuf| path.canonicalize().ok() == first.canonicalize().ok();
    match [folder_of(first), Path::new("")].into_iter().find(|start| is_first(start.join(listed[0]))) {
        Some(start) => Ok([first.to_owned()].into_iter().chain(listed[1..].iter().map(|it| start.join(it))).collect()),
        // Compose takes such a file only with `-f`, and then ignores the variable.
        None if !is_usual => Ok(vec![first.to_owned()]),
        None => {
            let help = "run that file instead, name the others with --override, or give `compose` a list of files";
            Err(whole_file(
                first,
                format!("COMPOSE_FILE has Compose begin with {}, and not with this file", listed[0]),
                help,
            ))
        }
    }
}
