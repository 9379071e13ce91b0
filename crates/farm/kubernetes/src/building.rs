//! Runs the commands that build an episode's images, and takes those from Docker.
//!
//! A command that succeeds may have built nothing, or another name. So each name is taken off its old image first.

use crate::cache::{Cache, about};
use lockstep_node_plan::Build;
use lockstep_stand_ins::{
    context::{Ignored, fingerprint},
    docker::{Builds, Built, NOTE_FLAG, Note},
};
use std::{
    collections::{BTreeSet, HashSet},
    env,
    fs::{self, File, Permissions},
    io,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

/// It stands before the real `docker`. It takes a [`Note`] before each build, and lists those of the builds that succeed.
const OBSERVER: &str = r#"#!/bin/sh
case " $* " in *" build "* | *" b "*) ;; *) PATH=$LOCKSTEP_BUILD_PATH exec docker "$@" ;; esac
"$LOCKSTEP_NOTE_PROGRAM" "$LOCKSTEP_NOTE_FLAG" "$@" > "${0%/*}/$$" || exit
PATH=$LOCKSTEP_BUILD_PATH docker "$@" && echo $$ >> "${0%/*}/calls"
"#;

/// It moves an image from its name to the other, and waits for the end of its input. The old image then gets its name back, unless there is a new one.
/// Its output is what Docker has complained of. In the place of its standard error it is given a lock, which it holds to its end.
const KEEPER: &str = r#"trap '' HUP INT PIPE TERM
exec 3<&2 2>&1 > /dev/null
has() { docker image inspect --format '{{.Id}}' "$1" 2> /dev/null; }
! has "$1" || { docker tag "$1" "$2" && docker rmi "$1"; }
exec 2> /dev/null
read -r _
has "$2" && { has "$1" || docker tag "$2" "$1"; } && docker rmi "$2"
"#;

pub struct Outcome {
    /// What `docker save` has written for each image, in their order.
    pub archives: Vec<PathBuf>,
    pub builds: Builds,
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

/// An old image under another name, which keeps its layers for the build. A process of its own sees to that, since this one may be killed.
struct SetAside(Child);

impl SetAside {
    fn new(name: &str, lock: &File) -> io::Result<Self> {
        let aside = format!("lockstep.local/set-aside:{:.16}", blake3::hash(name.as_bytes()).to_hex());
        let mut keeper = Command::new("/bin/sh");
        keeper.args(["-c", KEEPER, "sh", name, &aside]).process_group(0);
        let mut this = Self(keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(lock.try_clone()?).spawn()?);
        let complaint = io::read_to_string(this.0.stdout.take().expect("it is piped"))?;
        match id_of(name)? {
            None => Ok(this),
            Some(_) => Err(io::Error::other(format!("cannot take `{name}` off its old image: {}", complaint.trim()))),
        }
    }
}

impl Drop for SetAside {
    /// Waiting ends its input.
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

/// `program` is the members' own, which reads a build's files here as it does in the test.
pub fn run(build: &Build, cache: &Cache, program: &Path) -> io::Result<Outcome> {
    // Docker has one name space for all projects.
    let lock = File::open(cache.file(b"the lock of builds", 0o644)?)?;
    lock.lock()?;
    let names = Vec::from_iter(build.images.iter().map(|name| with_tag(name)));
    let _old = names.iter().map(|name| SetAside::new(name, &lock)).collect::<io::Result<Vec<_>>>()?;

    let notes = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(&cache.folder)?;
    let observer = std::path::absolute(notes.path().join("docker"))?;
    fs::write(&observer, OBSERVER).and_then(|()| fs::set_permissions(&observer, Permissions::from_mode(0o755)))?;
    let path = env::var_os("PATH").unwrap_or_default();
    let observed = observer.parent().map(Path::to_owned).into_iter().chain(env::split_paths(&path));
    let mut command = Command::new(&build.run[0]);
    command.args(&build.run[1..]).current_dir(&build.folder).stdin(Stdio::null()).stdout(io::stderr());
    command.env("PATH", env::join_paths(observed).map_err(io::Error::other)?).env("LOCKSTEP_BUILD_PATH", &path);
    command.env("LOCKSTEP_NOTE_PROGRAM", program).env("LOCKSTEP_NOTE_FLAG", NOTE_FLAG);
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
    Ok(Outcome { archives: names.iter().map(save).collect::<io::Result<_>>()?, builds: noted(notes.path())? })
}

/// Refuses an image that has taken in results or a farm's files. `left_out` gives those in a folder.
pub fn check_contexts(builds: &Builds, left_out: &dyn Fn(&Path) -> HashSet<PathBuf>) -> io::Result<()> {
    for (name, Built { recipe, copied, .. }) in builds {
        let context = recipe.context.canonicalize().map_err(about(recipe.context.display()))?;
        let own = left_out(&context);
        let below = copied.keys().filter_map(|path| path.strip_prefix(&recipe.context).ok());
        let taken =
            below.filter_map(|path| path.ancestors().filter(|it| *it != "" && own.contains(&context.join(it))).last());
        let taken = Vec::from_iter(BTreeSet::from_iter(taken.map(|path| path.display().to_string())));
        if !taken.is_empty() {
            let (taken, context) = (taken.join(", "), context.display());
            return Err(io::Error::other(format!(
                "the build of `{name}` has copied Lockstep's own files, which may hold secrets: {taken}\n \
                 help: add them to {context}/.dockerignore"
            )));
        }
    }
    Ok(())
}

/// With no tag, Docker would take every image of the repository.
fn with_tag(name: &str) -> String {
    let has_tag = name.rsplit('/').next().is_some_and(|last| last.contains(':'));
    if has_tag { name.to_owned() } else { format!("{name}:latest") }
}

/// The last build of each name, unless a later one could not be read.
fn noted(folder: &Path) -> io::Result<Builds> {
    let mut builds = Builds::new();
    for name in fs::read_to_string(folder.join("calls")).unwrap_or_default().lines() {
        let note: Note = serde_json::from_slice(&fs::read(folder.join(name))?)?;
        builds.retain(|name, _| !note.mentioned.contains(name));
        builds.extend(note.builds);
    }
    Ok(builds)
}

/// `files` are those of the project that the test gets. Each build is told of those that Docker was given.
pub fn with_sources(mut builds: Builds, files: &[PathBuf]) -> Builds {
    for Built { recipe, sources, copied, .. } in builds.values_mut() {
        let ignored = Ignored::of(recipe);
        let is_given = |path: &&PathBuf| {
            let is_in = path.strip_prefix(&recipe.context).is_ok_and(|below| !ignored.has(below));
            (is_in || **path == recipe.file) && path.to_str().is_some()
        };
        let then = |path: &PathBuf| Some((path.clone(), copied.get(path).cloned().or_else(|| fingerprint(path))?));
        sources.extend(files.iter().filter(is_given).filter_map(then));
    }
    builds
}
