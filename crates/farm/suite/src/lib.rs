//! Gives the member of a `[test]` table its project and the user's toolchain, and each of its tests a branch.
//!
//! That member runs `lockstep-test`, which is in `guest/suite`. Controllers and agents see only files and branches.

pub mod cache;
mod compile;
pub mod forks;
mod git;
pub mod listing;
mod outside;
pub mod staging;
mod toolchain;

use cache::{Cache, fixed_time};
use lockstep_episode::{Episode, GuestFile, Member, Source};
use lockstep_suite_plan::{JOB_VARIABLE, Job, PLAN_PATH, PROGRAM, Plan, RESULTS_FOLDER, times};
use path_clean::PathClean;
use staging::Times;
use std::{
    cell::{OnceCell, RefCell},
    collections::HashSet,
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
    /// These two are for this command's other episodes. Asking a Python where it lives can take a third of a second.
    program: OnceCell<PathBuf>,
    toolchains: RefCell<Vec<toolchain::Given>>,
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
    member.files.iter().rev().find_map(|file| {
        let (Source::Local(source), rest) = (&file.source, path.strip_prefix(&file.path).ok()?) else { return None };
        Some(PathBuf::from_iter(source.iter().chain(rest))).filter(|path| path.symlink_metadata().is_ok())
    })
}

/// Runners pass over a broken link in silence, and so over the tests behind it.
fn check_links(member: &Member, folder: &Path) -> io::Result<()> {
    let Some(copy) = given(member, folder) else { return Ok(()) };
    for entry in WalkDir::new(&copy).into_iter().flatten().filter(|entry| entry.path_is_symlink()) {
        let link = folder.join(entry.path().strip_prefix(&copy).expect("the walk began there"));
        let Ok(real) = link.canonicalize() else { continue };
        let named = link.with_file_name(entry.path().read_link()?).clean();
        if [&real, &named].iter().all(|path| given(member, path).is_none() && !toolchain::is_system(path)) {
            let (link, help) = (link.display(), "add that to the `inputs` of [test], or have git ignore the link");
            return Err(io::Error::other(format!(
                "{link} leads to {}, which the test would not get\n help: {help}",
                named.display()
            )));
        }
    }
    Ok(())
}

fn set_job(member: &mut Member, job: &Job) {
    member.env.insert(JOB_VARIABLE.into(), serde_json::to_string(job).expect("a job is plain data"));
}

/// Has a step of an install get its toolchain as the test does.
pub fn run_as_test(machine: &mut Member, test: &Member, command: &[String], folder: &str) {
    let tools = test.needs.suite.as_ref().map(|plan| plan.tools.clone()).unwrap_or_default();
    let step = Some((command.to_vec(), folder.to_owned()));
    machine.needs.suite = Some(Plan { has_kubernetes: true, tools, step, ..Plan::default() }.into());
}

impl<'a> Supplier<'a> {
    /// `tell` gets a line before anything that takes long.
    pub fn new(cache: &Path, left_out: &'a dyn Fn(&Path) -> HashSet<PathBuf>, tell: &'a dyn Fn(&str)) -> Self {
        let lasting = Cache { folder: cache.join("toolchains"), most_idle: Duration::from_hours(30 * 24) };
        Self {
            lasting,
            copies: copies_in(cache),
            left_out,
            tell,
            program: OnceCell::new(),
            toolchains: RefCell::default(),
        }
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
        let program = self.program.get().cloned().map_or_else(|| self.copies.file(TEST_PROGRAM, 0o755), Ok)?;
        give(member, PROGRAM, self.program.get_or_init(|| program).clone())?;
        if let Some((command, folder)) = plan.step.take() {
            self.give_times(member)?;
            return self.give_toolchain(member, &mut plan, &command, folder.as_ref());
        }
        let folder = PathBuf::from(member.working_dir.clone().unwrap_or_default());
        for GuestFile { path, source } in member.files.iter_mut().filter(|_| !plan.has_kubernetes) {
            if let Source::Local(source) = source {
                *source = self.stage(source, folder == *path, Times::Own)?;
            }
        }
        self.give_times(member)?;
        let start = member.command.len().saturating_sub(plan.words);
        let command = member.command[start..].to_vec();
        self.compile(member, &mut plan, &command, &folder)?;
        self.give_toolchain(member, &mut plan, &command, &folder)?;
        check_links(member, &folder)?;
        member.command.insert(start, PROGRAM.into());
        member.results.push(RESULTS_FOLDER.into());
        set_job(member, if plan.each { &Job::Each } else { &Job::Whole });
        give(member, PLAN_PATH, self.copies.file(&serde_json::to_vec(&plan)?, 0o644)?)
    }

    /// The member's files must be the copies, and its toolchain not yet among them.
    fn give_times(&self, member: &mut Member) -> io::Result<()> {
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
        // Results change the time of the project's own folder, so its true time is unknown. As the newest, it has `make` do more.
        times.extend(member.working_dir.clone().map(|folder| (folder, newest + Duration::from_nanos(1))));
        give(member, times::TIMES_PATH, self.copies.file(&serde_json::to_vec(&times)?, 0o644)?)
    }

    fn stage(&self, source: &Path, heeds_git: bool, times: Times) -> io::Result<PathBuf> {
        staging::stage(source, heeds_git, times, (self.left_out)(source), &self.copies)
    }
}
