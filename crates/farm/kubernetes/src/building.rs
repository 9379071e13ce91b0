//! Runs the commands that build an episode's images, and takes those from Docker.
//!
//! A command that succeeds may have built nothing, or another name. So each name is taken off its old image first.

use crate::cache::{Cache, about};
use ignore::gitignore::GitignoreBuilder;
use lockstep_node_plan::Build;
use lockstep_stand_ins::{
    digest,
    docker::{Builds, Built, Call, Recipe},
    whole_name,
};
use std::{
    collections::BTreeMap,
    env,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

/// It stands before the real `docker`, and notes each build that succeeds: its folder, its words, and its environment.
const OBSERVER: &str = r#"#!/bin/sh
PATH=$LOCKSTEP_BUILD_PATH docker "$@" || exit
case " $1 $2 " in *" build "*) printf '%s\0' "$(pwd -P)" $# "$@" | { cat; env -0; printf '\0'; } > "${0%/*}/$$" && cat "${0%/*}/$$" >> "${0%/*}/calls" ;; esac
"#;

pub struct Outcome {
    /// What `docker save` has written for each image, in their order.
    pub archives: Vec<PathBuf>,
    pub recipes: BTreeMap<String, Recipe>,
}

fn docker(arguments: &[&str]) -> io::Result<String> {
    let output = Command::new("docker").args(arguments).stdin(Stdio::null()).output();
    let output = output.map_err(about("cannot run `docker`, which `build` needs"))?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    let failure = || io::Error::other(format!("`docker {}` failed: {}", arguments.join(" "), text(&output.stderr)));
    output.status.success().then(|| text(&output.stdout)).ok_or_else(failure)
}

fn id_of(name: &str) -> io::Result<Option<String>> {
    // This fails only if Docker does, where `inspect` also fails for an image that is not there.
    let listed = docker(&["images", "--quiet", name])?;
    docker(&["image", "inspect", "--format", "{{.Id}}", name]).map(Some).or_else(|error| match &*listed {
        "" => Ok(None),
        _ => Err(error),
    })
}

/// An old image under another name, which keeps its layers for the build.
struct SetAside {
    name: String,
    aside: String,
}

impl SetAside {
    fn new(name: &str) -> io::Result<Option<Self>> {
        if id_of(name)?.is_none() {
            return Ok(None);
        }
        let aside = format!("lockstep.local/set-aside:{:.16}", blake3::hash(name.as_bytes()).to_hex());
        docker(&["tag", name, &aside])?;
        let this = Self { name: name.to_owned(), aside };
        docker(&["rmi", name]).map(|_| Some(this))
    }
}

impl Drop for SetAside {
    /// The user keeps the old image if there is no new one. One that a container uses keeps its other name.
    fn drop(&mut self) {
        if matches!(id_of(&self.name), Ok(Some(_))) || docker(&["tag", &self.aside, &self.name]).is_ok() {
            let _ = docker(&["rmi", &self.aside]);
        }
    }
}

pub fn run(build: &Build, cache: &Cache) -> io::Result<Outcome> {
    // Docker has one name space for all projects.
    let lock = File::open(cache.file(b"the lock of builds", 0o644)?)?;
    lock.lock()?;
    let names = Vec::from_iter(build.images.iter().map(|name| with_tag(name)));
    let _old = names.iter().map(|name| SetAside::new(name)).collect::<io::Result<Vec<_>>>()?;

    let notes = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(&cache.folder)?;
    let observer = std::path::absolute(notes.path().join("docker"))?;
    fs::write(&observer, OBSERVER).and_then(|()| fs::set_permissions(&observer, Permissions::from_mode(0o755)))?;
    let path = env::var_os("PATH").unwrap_or_default();
    let observed = observer.parent().map(Path::to_owned).into_iter().chain(env::split_paths(&path));
    let mut command = Command::new(&build.run[0]);
    command.args(&build.run[1..]).current_dir(&build.folder).stdin(Stdio::null()).stdout(io::stderr());
    command.env("PATH", env::join_paths(observed).map_err(io::Error::other)?).env("LOCKSTEP_BUILD_PATH", &path);
    let line = build.run.join(" ");
    let status = command.env("PWD", &build.folder).status().map_err(about(format_args!("cannot run `{line}`")))?;
    if !status.success() {
        return Err(io::Error::other(format!("the build `{line}` ended with {status}")));
    }

    let save = |name: &String| {
        let help = "name the image that it builds, and have it build each time and load the image into Docker";
        let lacking = || io::Error::other(format!("`{line}` has not built `{name}`\n help: {help}"));
        let key = blake3::hash(format!("{name} {}", id_of(name)?.ok_or_else(lacking)?).as_bytes());
        cache.get(&format!("image-{key}"), |folder| {
            fs::create_dir(folder)?;
            docker(&["save", "--output", &folder.join("image.tar").to_string_lossy(), name]).map(drop)
        })
    };
    let calls = fs::read(notes.path().join("calls")).unwrap_or_default();
    let recipes = recipes(&String::from_utf8_lossy(&calls));
    Ok(Outcome { archives: names.iter().map(save).collect::<io::Result<_>>()?, recipes })
}

/// With no tag, Docker would take every image of the repository.
fn with_tag(name: &str) -> String {
    let has_tag = name.rsplit('/').next().is_some_and(|last| last.contains(':'));
    if has_tag { name.to_owned() } else { format!("{name}:latest") }
}

/// The last build of each name, unless a later one could not be read.
fn recipes(calls: &str) -> BTreeMap<String, Recipe> {
    let (mut fields, mut recipes) = (calls.split('\0'), BTreeMap::new());
    while let (Some(folder), Some(Ok(count))) = (fields.next(), fields.next().map(str::parse)) {
        let words = Vec::from_iter(fields.by_ref().take(count).map(str::to_owned));
        let env = BTreeMap::from_iter(fields.by_ref().map_while(|field| field.split_once('=')));
        recipes.retain(|name, _| words.iter().all(|it| whole_name(it.rsplit('=').next().unwrap_or(it)) != *name));
        if let Ok(Call::Build(call)) = Call::parse(&words)
            && let Ok(recipe) = call.recipe(folder.as_ref(), |name| env.get(name).map(|value| (*value).to_owned()))
        {
            recipes.extend(call.tags.iter().map(|name| (whole_name(name), recipe.clone())));
        }
    }
    recipes
}

/// `files` are those of the project that the test gets. Each build is told of those that Docker was given.
pub fn with_sources(recipes: BTreeMap<String, Recipe>, files: &[PathBuf]) -> io::Result<Builds> {
    let built = |recipe: Recipe| {
        let rules = [recipe.file.with_added_extension("dockerignore"), recipe.context.join(".dockerignore")];
        let rules = rules.iter().find_map(|path| fs::read_to_string(path).ok()).unwrap_or_default();
        let mut ignored = GitignoreBuilder::new(&recipe.context);
        for rule in rules.lines().map(str::trim).filter(|rule| !rule.is_empty() && !rule.starts_with('#')) {
            // Unlike git's, each of Docker's patterns starts at the top.
            let (sign, pattern) = rule.split_at(usize::from(rule.starts_with('!')));
            let pattern = pattern.trim_start_matches("./").trim_matches('/');
            ignored.add_line(None, &format!("{sign}/{pattern}")).map_err(io::Error::other)?;
        }
        let ignored = ignored.build().map_err(io::Error::other)?;
        let is_given = |path: &&PathBuf| {
            let is_in =
                path.starts_with(&recipe.context) && !ignored.matched_path_or_any_parents(path, false).is_ignore();
            (is_in || **path == recipe.file) && path.to_str().is_some() && !path.is_symlink() && path.is_file()
        };
        let sources = files.iter().filter(is_given).map(|path| Ok((path.clone(), digest(&fs::read(path)?))));
        io::Result::Ok(Built { sources: sources.collect::<io::Result<_>>()?, recipe })
    };
    recipes.into_iter().map(|(name, recipe)| Ok((name, built(recipe)?))).collect()
}
