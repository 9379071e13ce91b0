//! Gives the members of a cluster what their plans need. Those of an episode that was spelled out have it all already.

use crate::{
    NODE_IMAGE, building,
    cache::{Cache, about, fixed_time},
    fetching, layers, listing, node_image, plan_of,
    staging::{self, InOrder, Times},
};
use lockstep_episode::{Episode, GuestFile, Member, Source};
use lockstep_node_plan::{
    Action, BUILDS_PATH, Build, Outside, PROGRAM, Plan, RELEASED_PROGRAMS, RELEASES, Software, Step, archive_path,
    manifests_path, system_image_path, url_path,
};
use lockstep_oci::Images;
use lockstep_stand_ins::whole_name;
use std::{
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::LazyLock,
    time::Duration,
};

static NODE_PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/lockstep-node"));
/// The test gets these from the nodes' image, in place of its own.
const TOOLS: [&str; 2] = ["kubectl", "helm"];
/// A kept boot that is older than any of a late member's files does not serve.
const DATE_MARK: &str = "/lockstep/date-mark";
/// The loader, and the libraries that a Go program may link.
const GLIBC: [&str; 5] = [
    "/lib64/ld-linux-x86-64.so.2",
    "/usr/lib/x86_64-linux-gnu/libc.so.6",
    "/usr/lib/x86_64-linux-gnu/libdl.so.2",
    "/usr/lib/x86_64-linux-gnu/libpthread.so.0",
    "/usr/lib/x86_64-linux-gnu/libresolv.so.2",
];
const PROGRAMS: &str = "/usr/local/bin";

pub struct Supplier<'a> {
    /// For what takes long to make.
    lasting: Cache,
    copies: Cache,
    /// Gives what Lockstep itself has written in a folder, or reads from there by other means.
    left_out: &'a dyn Fn(&Path) -> HashSet<PathBuf>,
    tell: &'a dyn Fn(&str),
    /// By their sources, each with whether it loses what git ignores.
    staged: HashMap<(PathBuf, bool), PathBuf>,
    staged_in_order: HashMap<Vec<(PathBuf, bool)>, InOrder>,
    /// The copy of each URL. All episodes of one command get the same.
    fetched: HashMap<String, PathBuf>,
    /// The builds that have run last, whose files the project has. The next episode may have the same.
    built: Vec<(Build, building::Outcome)>,
}

fn lacks(member: &Member, path: &str) -> bool {
    member.files.iter().all(|file| file.path != path)
}

fn give(member: &mut Member, path: &str, source: PathBuf) {
    member.files.push(GuestFile { path: path.to_owned(), source: Source::Local(source) });
}

/// An episode's `build` commands.
pub fn builds_of(episode: &Episode) -> Vec<Build> {
    let builds = |plan| if let Plan::Test(_, test) = plan { test.outside.builds } else { Vec::new() };
    episode.members.iter().filter_map(plan_of).flat_map(builds).collect()
}

/// The file is in Lockstep's own cache of images.
fn with_fixed_time(path: PathBuf) -> io::Result<PathBuf> {
    if path.metadata()?.modified()? != fixed_time() {
        File::open(&path)?.set_modified(fixed_time())?;
    }
    Ok(path)
}

/// It changes with the image.
fn key_of(label: &str, image: &Path) -> io::Result<String> {
    let found = image.join("index.json").metadata().or_else(|_| image.metadata())?;
    Ok(format!("{label}-{}-{}-{}.{}", found.dev(), found.ino(), found.ctime(), found.ctime_nsec()))
}

fn finish_program(path: &Path, mode: u32) -> io::Result<()> {
    let file = File::open(path)?;
    file.set_permissions(Permissions::from_mode(mode))?;
    file.set_modified(fixed_time())?;
    file.sync_all()
}

impl<'a> Supplier<'a> {
    /// `tell` gets a line before anything that takes long.
    pub fn new(cache: PathBuf, left_out: &'a dyn Fn(&Path) -> HashSet<PathBuf>, tell: &'a dyn Fn(&str)) -> Self {
        let lasting = Cache { folder: cache.join("images"), most_idle: Duration::from_hours(30 * 24) };
        let copies = Cache { folder: cache.join("copies"), most_idle: Duration::from_hours(1) };
        Self {
            lasting,
            copies,
            left_out,
            tell,
            staged: HashMap::new(),
            staged_in_order: HashMap::new(),
            fetched: HashMap::new(),
            built: Vec::new(),
        }
    }

    /// Builds those that the cache lacks. It must come before other images are looked for by their names.
    pub fn give_node_images(&self, episode: &mut Episode) -> io::Result<()> {
        for member in episode.members.iter_mut().filter(|member| member.image.is_none()) {
            if let Some(version) = member.image_name.as_ref().and_then(|name| name.strip_prefix(NODE_IMAGE)) {
                member.image = Some(Source::Local(self.node_image(version)?));
            }
        }
        Ok(())
    }

    fn node_image(&self, version: &str) -> io::Result<PathBuf> {
        self.lasting.get(&node_image::key(version)?, |path| node_image::build(version, None, path, self.tell))
    }

    fn program(&self, mode: u32) -> io::Result<PathBuf> {
        static KEY: LazyLock<String> = LazyLock::new(|| format!("program-{}", blake3::hash(NODE_PROGRAM)));
        self.lasting.get(&format!("{}-{mode:o}", *KEY), |path| {
            fs::write(path, NODE_PROGRAM).and_then(|()| finish_program(path, mode))
        })
    }

    async fn give_software(&self, node: &mut Member, software: &Software, images: &mut Images) -> io::Result<()> {
        for version in &software.upgrades {
            let (image, path) = (self.node_image(version)?, format!("{RELEASES}/{version}"));
            if lacks(node, &path) {
                give(node, &path, self.programs_of(&image, "release", &RELEASED_PROGRAMS)?);
            }
        }
        for (part, name) in &software.system_images {
            if let Some(archive) = self.archive(name, images).await? {
                give(node, &system_image_path(part), archive);
            }
        }
        Ok(())
    }

    /// Whether [`build_images`](Self::build_images) would run commands, which may change any file.
    pub fn must_build(&self, episode: &Episode) -> bool {
        let builds = builds_of(episode);
        !builds.is_empty() && !builds.iter().eq(self.built.iter().map(|(build, _)| build))
    }

    /// Runs the episode's `build` commands. It must come before images are looked for, and before the project is copied.
    pub fn build_images(&mut self, episode: &Episode, images: &mut Images) -> io::Result<()> {
        if self.must_build(episode) {
            (self.staged, self.staged_in_order, self.built) = Default::default();
            for build in builds_of(episode) {
                (self.tell)(&format!("Building {} with `{}`", build.images.join(", "), build.run.join(" ")));
                let outcome = building::run(&build, &self.copies, &self.program(0o755)?)?;
                building::check_contexts(&outcome.builds, self.left_out)?;
                self.built.push((build, outcome));
            }
        }
        for build in builds_of(episode) {
            let archives = self.outcome(&build).into_iter().flat_map(|outcome| &outcome.archives);
            build.images.iter().zip(archives).try_for_each(|(name, folder)| images.take_from(name, folder))?;
        }
        Ok(())
    }

    fn outcome(&self, build: &Build) -> Option<&building::Outcome> {
        self.built.iter().find(|(it, _)| it == build).map(|(_, outcome)| outcome)
    }

    async fn give_outside(&mut self, test: &mut Member, outside: &Outside) -> io::Result<()> {
        for (nth, url) in outside.urls.iter().enumerate() {
            let copy = match self.fetched.entry(url.clone()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(fetching::fetch(url, &self.lasting, self.tell).await?),
            };
            give(test, &url_path(nth), copy.clone());
        }
        if let Some(folder) = test.working_dir.as_ref().map(Path::new).filter(|_| !outside.builds.is_empty()) {
            let mut builds = BTreeMap::new();
            for build in &outside.builds {
                let ran = self.outcome(build).into_iter().flat_map(|outcome| outcome.builds.clone());
                builds.extend(ran.filter(|(name, _)| build.images.iter().any(|it| whole_name(it) == *name)));
            }
            let files = listing::list(folder, true, (self.left_out)(folder))?;
            let text = serde_json::to_vec(&building::with_sources(builds, &files))?;
            give(test, BUILDS_PATH, self.copies.file(&text, 0o644)?);
        }
        Ok(())
    }

    /// Every member must have its image by now.
    pub async fn give_files(&mut self, episode: &mut Episode, images: &mut Images) -> io::Result<()> {
        let node_image = episode.members.first().and_then(|node| node.image.clone());
        for (index, steps) in episode.machine_places() {
            let member = episode.members[index].machine_mut(steps);
            let Some(plan) = plan_of(member) else { continue };
            let mut program = self.program(0o755)?;
            match plan {
                Plan::Node(_, node) => self.give_software(member, &node.software, images).await?,
                Plan::Balancer(_) => {}
                Plan::Registry(names) => {
                    let mut marks = Vec::new();
                    for (nth, name) in names.iter().enumerate() {
                        let Some(archive) = self.archive(name, images).await? else { continue };
                        marks.extend(layers::date_marks(&archive, &self.lasting).map_err(about(name))?);
                        give(member, &archive_path(nth), archive);
                        if let Some(manifests) = images.manifests_of(name).await? {
                            give(member, &manifests_path(nth), with_fixed_time(manifests)?);
                        }
                    }
                    if let Some((_, newest)) = marks.into_iter().max() {
                        give(member, DATE_MARK, newest);
                    }
                }
                Plan::Test(_, test) => {
                    self.stage_files(member, test.step.as_ref())?;
                    self.give_outside(member, &test.outside).await?;
                    if let Some(Source::Local(image)) = &node_image {
                        self.give_tools(member, image).map_err(about("the nodes' image"))?;
                        self.give_libraries(member, image)?;
                    }
                    // Its image may name another user, and the program must be root to join the cluster.
                    if test.step.is_some() && member.has_image() {
                        member.user = Some("0:0".into());
                    } else if member.has_image() {
                        program = self.program(0o4755)?;
                    }
                }
            }
            give(member, PROGRAM, program);
            member.needs.node_plan = false;
        }
        Ok(())
    }

    async fn archive(&self, name: &str, images: &mut Images) -> io::Result<Option<PathBuf>> {
        let Some(path) = images.path_of(name, self.tell).await? else { return Ok(None) };
        if path.is_dir() {
            let (path, help) = (path.display(), "put an archive there, as `docker save` writes");
            return Err(io::Error::other(format!(
                "pods cannot use {path} for `{name}`: it is a root folder\n help: {help}"
            )));
        }
        with_fixed_time(path).map(Some)
    }

    /// The folder in which a machine starts is a project's, and loses what git ignores. All else was named.
    fn stage_files(&mut self, test: &mut Member, step: Option<&Step>) -> io::Result<()> {
        let (mut places, mut sources) = (Vec::new(), Vec::new());
        for file in test.files.iter_mut().filter(|file| file.source.packed_digest().is_none()) {
            let Source::Local(source) = &mut file.source else { continue };
            sources.push((source.clone(), Some(&file.path) == test.working_dir.as_ref()));
            places.push(source);
        }
        // kubectl and Helm look at no file's time, so for them not even the order need be in a stage's key.
        if step.is_some_and(|step| !matches!(step.action, Action::Run(_))) {
            for (place, source) in places.into_iter().zip(sources) {
                *place = match self.staged.entry(source) {
                    Entry::Occupied(known) => known.get().clone(),
                    Entry::Vacant(new) => {
                        let (source, heeds_git) = new.key();
                        let copy =
                            staging::stage(source, *heeds_git, Times::Fixed, (self.left_out)(source), &self.copies)?;
                        new.insert(copy).clone()
                    }
                };
            }
            return Ok(());
        }
        let InOrder { copies, date_mark } = match self.staged_in_order.entry(sources) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let staged = staging::stage_in_order(new.key(), self.left_out, &self.copies)?;
                new.insert(staged).clone()
            }
        };
        places.into_iter().zip(copies).for_each(|(place, copy)| *place = copy);
        give(test, DATE_MARK, date_mark);
        Ok(())
    }

    fn give_tools(&self, test: &mut Member, image: &Path) -> io::Result<()> {
        let folder = self.programs_of(image, "tools", &TOOLS)?;
        for (tool, path) in TOOLS.map(|tool| (tool, format!("{PROGRAMS}/{tool}"))) {
            if lacks(test, &path) {
                give(test, &path, folder.join(tool));
            }
        }
        Ok(())
    }

    /// A test's own image may have no glibc, as Alpine has none. It then gets that of the nodes, for their `kubectl`.
    fn give_libraries(&self, test: &mut Member, nodes: &Path) -> io::Result<()> {
        let Some(Source::Local(own)) = test.image.as_ref().filter(|it| it.packed_digest().is_none()) else {
            return Ok(());
        };
        let find = |image: &Path, folder: &Path, path: &str| {
            lockstep_oci::find(image, &folder.with_file_name("unpacked"), path.as_ref())
        };
        let has_loader = self
            .lasting
            .get(&key_of("loader", own)?, |note| fs::write(note, find(own, note, GLIBC[0])?.map_or("", |_| "yes")))?;
        if has_loader.metadata()?.len() > 0 {
            return Ok(());
        }
        let name = |path: &str| path.rsplit('/').next().unwrap_or_default().to_owned();
        let folder = self.lasting.get(&key_of("glibc", nodes)?, |folder| {
            fs::create_dir(folder)?;
            for path in GLIBC {
                let (Some(found), copy) = (find(nodes, folder, path)?, folder.join(name(path))) else { continue };
                fs::copy(found, &copy).and_then(|_| finish_program(&copy, 0o755))?;
            }
            Ok(())
        })?;
        for (path, copy) in GLIBC.map(|path| (path, folder.join(name(path)))) {
            if copy.exists() && lacks(test, path) {
                give(test, path, copy);
            }
        }
        Ok(())
    }

    /// A folder with these programs of a node's image. `label` stands for their names.
    fn programs_of(&self, image: &Path, label: &str, names: &[&str]) -> io::Result<PathBuf> {
        self.lasting.get(&key_of(label, image)?, |folder| {
            fs::create_dir(folder)?;
            for name in names {
                let path = Path::new(PROGRAMS).join(name);
                let unpacked = lockstep_oci::find(image, &folder.with_file_name("unpacked"), &path)?;
                let lacking =
                    || io::Error::other(format!("it has no {name}\n help: build it with `lockstep node-image`"));
                fs::copy(unpacked.ok_or_else(lacking)?, folder.join(name))?;
                finish_program(&folder.join(name), 0o755)?;
            }
            File::open(folder)?.set_modified(fixed_time())
        })
    }
}
