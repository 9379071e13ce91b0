//! Gives the member of a `[test]` table its project and the user's toolchain, and each of its tests a branch.
//!
//! That member runs `lockstep-test`, which is in `guest/suite`. Controllers and agents see only files and branches.

pub mod cache;
mod compile;
pub mod forks;
mod git;
mod links;
pub mod listing;
mod outside;
pub mod staging;
mod toolchain;

use cache::{Cache, fixed_time};
use lockstep_episode::{Episode, GuestFile, Member, Source, VOLUMES_FOLDER};
use lockstep_suite_plan::{JOB_VARIABLE, Job, PLAN_PATH, PROGRAM, Plan, RESULTS_FOLDER, times};
use staging::Times;
use std::{
    cell::{OnceCell, RefCell},
    collections::{HashMap, HashSet, hash_map::Entry},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};
use walkdir::WalkDir;

static TEST_PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/lockstep-test"));

pub struct Supplier<'a> {
    /// For what takes long to make.
    lasting: Cache,
    copies: Cache,
    /// Gives what Lockstep itself has written in a folder, or reads from there by other means.
    left_out: &'a dyn Fn(&Path) -> HashSet<PathBuf>,
    tell: &'a dyn Fn(&str),
    program: OnceCell<PathBuf>,
    known: RefCell<Known>,
}

/// What holds for a command's other episodes too, until a build changes the project. There may be thousands.
#[derive(Default)]
struct Known {
    /// By their sources, whether those lose what git ignores, and whether they keep their times.
    staged: HashMap<(PathBuf, bool, bool), PathBuf>,
    /// By a member's files and working folder.
    times: HashMap<(Vec<GuestFile>, Option<String>), PathBuf>,
    /// The links in each copy.
    links: HashMap<PathBuf, Vec<PathBuf>>,
    /// Asking a Python where it lives can take a third of a second.
    toolchains: Vec<toolchain::Given>,
}

fn copies_in(cache: &Path) -> Cache {
    Cache { folder: cache.join("copies"), most_idle: Duration::from_hours(1) }
}

fn give(member: &mut Member, path: impl AsRef<Path>, source: PathBuf) -> io::Result<()> {
    let path = path.as_ref();
    let not_text = || io::Error::other(format!("the path {} is not UTF-8\n help: rename it", path.display()));
    let path = path.to_str().ok_or_else(not_text)?.to_owned();
    member.files.push(GuestFile { path, source: Source::Local(source) });
    Ok(())
}

fn is_from(file: &GuestFile, source: &Path) -> bool {
    matches!(&file.source, Source::Local(own) if own == source)
}

/// The file on this machine that a member's `files` have at a path.
fn given(member: &Member, path: &Path) -> Option<PathBuf> {
    given_by(member.files.iter(), path)
}

fn given_by<'a>(files: impl DoubleEndedIterator<Item = &'a GuestFile>, path: &Path) -> Option<PathBuf> {
    files.rev().find_map(|file| {
        let (Source::Local(source), rest) = (&file.source, path.strip_prefix(&file.path).ok()?) else { return None };
        Some(PathBuf::from_iter(source.iter().chain(rest))).filter(|path| path.symlink_metadata().is_ok())
    })
}

fn set_job(member: &mut Member, job: &Job) {
    member.env.insert(JOB_VARIABLE.into(), serde_json::to_string(job).expect("a job is plain data"));
}

/// Has a step of an install get its toolchain as the test does.
pub fn run_as_test(machine: &mut Member, test: &Member, command: &[String], folder: &str) {
    let tools = test.needs.suite.as_ref().map(|plan| plan.tools.clone()).unwrap_or_default();
    let step = Some((command.to_vec(), folder.to_owned()));
    if machine.working_dir.is_some() {
        machine.needs.inputs.clone_from(&test.needs.inputs);
    }
    machine.needs.suite = Some(Plan { has_kubernetes: true, tools, step, ..Plan::default() }.into());
}

impl<'a> Supplier<'a> {
    /// `tell` gets a line before anything that takes long.
    pub fn new(cache: &Path, left_out: &'a dyn Fn(&Path) -> HashSet<PathBuf>, tell: &'a dyn Fn(&str)) -> Self {
        let lasting = Cache { folder: cache.join("toolchains"), most_idle: Duration::from_hours(30 * 24) };
        Self { lasting, copies: copies_in(cache), left_out, tell, program: OnceCell::new(), known: RefCell::default() }
    }

    /// Call it when a command may have changed the user's files.
    pub fn forget_files(&self) {
        self.known.take();
    }

    /// Gives members copies of the files that they name, which another episode's build then cannot change.
    pub fn freeze_files(&self, episode: &mut Episode) -> io::Result<()> {
        // A test gets copies anyway, and a volume's owners are read from the folder itself.
        let files = episode.members.iter_mut().filter(|it| it.needs.suite.is_none()).flat_map(|it| &mut it.files);
        for file in files.filter(|it| it.source.packed_digest().is_none() && !it.path.starts_with(VOLUMES_FOLDER)) {
            if let Source::Local(source) = &mut file.source {
                *source = self.stage(source, false, Times::Own)?;
            }
        }
        Ok(())
    }

    /// It must come after all else that gives members files. An episode that was spelled out has it all already.
    pub fn give_files(&self, episode: &mut Episode) -> io::Result<()> {
        for (index, steps) in episode.machine_places() {
            let member = episode.members[index].machine_mut(steps);
            if let Some(plan) = member.needs.suite.take() {
                self.supply(member, *plan)?;
            }
        }
        Ok(())
    }

    fn supply(&self, member: &mut Member, mut plan: Plan) -> io::Result<()> {
        let inputs = std::mem::take(&mut member.needs.inputs);
        let own = inputs.iter().flat_map(|input| input.canonicalize()).map(|real| real.display().to_string());
        plan.project = member.working_dir.iter().cloned().chain(own).collect();
        if let Some((command, folder)) = plan.step.take() {
            // A step runs no tests, so a link that it cannot follow hides none.
            self.prepare(member, &plan, &inputs)?;
            return self.give_toolchain(member, &mut plan, &command, folder.as_ref());
        }
        let folder = PathBuf::from(member.working_dir.clone().unwrap_or_default());
        for GuestFile { path, source } in member.files.iter_mut().filter(|_| !plan.has_kubernetes) {
            if let Source::Local(source) = source {
                *source = self.stage(source, folder == *path, Times::Own)?;
            }
        }
        self.prepare(member, &plan, &inputs)?;
        let start = member.command.len().saturating_sub(plan.words);
        let command = member.command[start..].to_vec();
        self.compile(member, &mut plan, &command, &folder)?;
        self.give_toolchain(member, &mut plan, &command, &folder)?;
        // Only now does it have the links that lead to its toolchain.
        if let Some(broken) = self.mend_links(member, &plan.project, &inputs)?.into_iter().next() {
            return Err(broken.into());
        }
        member.command.insert(start, PROGRAM.into());
        member.results.push(RESULTS_FOLDER.into());
        set_job(member, if plan.each { &Job::Each } else { &Job::Whole });
        give(member, PLAN_PATH, self.copies.file(&serde_json::to_vec(&plan)?, 0o644)?)
    }

    /// The member's files must be the copies. Its `PATH` may lead through their links.
    fn prepare(&self, member: &mut Member, plan: &Plan, inputs: &[PathBuf]) -> io::Result<()> {
        self.give_times(member)?;
        self.mend_links(member, &plan.project, inputs)?;
        give(member, PROGRAM, self.program(member)?)
    }

    /// An image may name a user who is not root. The program then starts as root, to give that user the project.
    fn program(&self, member: &Member) -> io::Result<PathBuf> {
        if member.has_image() {
            return self.copies.file(TEST_PROGRAM, 0o4755);
        }
        let program = self.program.get().cloned().map_or_else(|| self.copies.file(TEST_PROGRAM, 0o755), Ok)?;
        Ok(self.program.get_or_init(|| program).clone())
    }

    /// The member's files must be the copies, and its toolchain not yet among them.
    fn give_times(&self, member: &mut Member) -> io::Result<()> {
        let list = match self.known.borrow_mut().times.entry((member.files.clone(), member.working_dir.clone())) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(self.list_times(member)?).clone(),
        };
        give(member, times::TIMES_PATH, list)
    }

    fn list_times(&self, member: &Member) -> io::Result<PathBuf> {
        let (mut times, mut newest) = (times::Times::new(), fixed_time());
        for GuestFile { path, source } in member.files.iter().filter(|file| file.source.packed_digest().is_none()) {
            let Source::Local(copy) = source else { continue };
            for entry in WalkDir::new(copy).sort_by_file_name() {
                let (entry, found) = entry.and_then(|entry| entry.metadata().map(|found| (entry, found)))?;
                let below = entry.path().strip_prefix(copy).expect("the walk began there");
                let place = PathBuf::from_iter(Path::new(path).iter().chain(below)).into_os_string().into_string();
                if let (Ok(place), false) = (place, found.is_symlink()) {
                    // Neither the list nor an upload can hold an earlier time.
                    let time = found.modified()?.max(UNIX_EPOCH);
                    newest = newest.max(time);
                    times.extend((found.is_dir() || found.mtime_nsec() != 0).then_some((place, time)));
                }
            }
        }
        // Results change the times of the folders that hold them, so the true ones are unknown. As the newest, they have `make` do more.
        for (place, time) in &mut times {
            if *time == fixed_time() && member.working_dir.as_ref().is_some_and(|top| Path::new(place).starts_with(top))
            {
                *time = newest + Duration::from_nanos(1);
            }
        }
        self.copies.file(&serde_json::to_vec(&times)?, 0o644)
    }

    fn stage(&self, source: &Path, heeds_git: bool, times: Times) -> io::Result<PathBuf> {
        Ok(match self.known.borrow_mut().staged.entry((source.to_owned(), heeds_git, matches!(times, Times::Own))) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                new.insert(staging::stage(source, heeds_git, times, (self.left_out)(source), &self.copies)?).clone()
            }
        })
    }
}
