//! The test's member: its steps, and the files that each of them and its command see.
//!
//! Files are at the paths that they have on the user's machine, so relative and absolute paths mean the same in both places.
//! Each step has a machine of its own, on which a step that has inputs sees only those.

use lockstep_episode::{GuestFile, InstallAction, InstallStep, Invalid, Kubernetes, Member, Source};
use lockstep_node_plan::{Action, Step};
use path_clean::PathClean;
use serde::Deserialize;
use std::{collections::BTreeMap, fs, path::Path};
use walkdir::{DirEntry, WalkDir};

pub fn text_of(path: &Path) -> Result<String, Invalid> {
    let refuse = || Invalid::new("kubernetes", format!("the path {} is not UTF-8", path.display()), "rename it");
    path.to_str().map(str::to_owned).ok_or_else(refuse)
}

/// The guest's paths, with their sources.
#[derive(Clone, Default)]
struct Files(BTreeMap<String, Source>);

impl Files {
    /// Gives where the member has it.
    fn add(&mut self, source: &Path) -> Result<String, Invalid> {
        let path = text_of(source)?;
        self.0.insert(path.clone(), Source::Local(source.to_owned()));
        Ok(path)
    }

    /// For a path that leads to the source through links. Gives whether the member lacked it.
    fn add_at(&mut self, path: &Path, source: &Path) -> Result<bool, Invalid> {
        let is_new = !self.0.keys().any(|own| path.starts_with(own));
        if is_new {
            self.0.insert(text_of(path)?, Source::Local(source.to_owned()));
        }
        Ok(is_new)
    }

    /// Adds what the links in a folder lead to, if that is `wanted`, and so on. The member has the folder at `path`.
    fn follow_links(&mut self, path: &Path, source: &Path, wanted: fn(&Path) -> bool) -> Result<(), Invalid> {
        let entries = WalkDir::new(source).min_depth(1).sort_by_file_name().into_iter().flatten();
        for link in entries.filter(DirEntry::path_is_symlink).map(DirEntry::into_path) {
            // One that leads nowhere does so in the member too.
            let (Ok(text), Ok(real)) = (link.read_link(), link.canonicalize()) else { continue };
            let below = link.strip_prefix(source).expect("the walk began there");
            let target = path.join(below).with_file_name("").join(text).clean();
            // Helm could not follow one that leads back to itself either.
            if wanted(&real) && !link.starts_with(&real) && self.add_at(&target, &real)? {
                self.follow_links(&target, &real, wanted)?;
            }
        }
        Ok(())
    }

    fn into_entries(self) -> impl Iterator<Item = GuestFile> {
        self.0.into_iter().map(|(path, source)| GuestFile { path, source })
    }
}

type LaidOut = (lockstep_episode::Step, Step);

/// The test's own machine, and one for each step.
pub fn lay_out(asked: &Kubernetes) -> Result<(Member, Vec<LaidOut>), Invalid> {
    let mut test = Member { name: "test".into(), table: "test".into(), ..asked.test.clone() };
    test.env.entry("HOME".into()).or_insert("/root".into());
    let mut files = Files::default();
    if test.verdict {
        files.add(&asked.folder)?;
        asked.inputs.iter().try_for_each(|input| files.add(input).map(drop))?;
    }
    let steps = asked.install.iter().map(|step| lay_out_step(step, &test, &files)).collect::<Result<_, _>>()?;
    if test.verdict {
        test.working_dir = Some(text_of(&asked.folder)?);
        test.results =
            test.results.iter().map(|path| text_of(&asked.folder.join(path).clean())).collect::<Result<_, _>>()?;
    }
    test.files.splice(..0, files.into_entries());
    Ok((Member { has_stages: true, ..test }, steps))
}

/// Only a command is run as the test is. For any other step, no edit of `[test]` makes a difference.
fn machine_for(step: &InstallStep, test: &Member) -> Member {
    let plain = Member { env: [("HOME".into(), "/root".into())].into(), ..Member::new(&test.name, [""; 0]) };
    let Member { env, image, image_name, cpus, memory_bytes, disk_bytes, .. } = test.clone();
    match step.action {
        InstallAction::Run(_) => Member { env, image, image_name, cpus, memory_bytes, disk_bytes, ..plain },
        _ => plain,
    }
}

fn lay_out_step(step: &InstallStep, test: &Member, tests_files: &Files) -> Result<LaidOut, Invalid> {
    let is_kustomization = |path: &Path| {
        ["kustomization.yaml", "kustomization.yml", "Kustomization"].iter().any(|name| path.join(name).is_file())
    };
    // Only the user knows what these read.
    let may_read_anything = match &step.action {
        InstallAction::Apply(path) => is_kustomization(path),
        InstallAction::Helm { .. } => false,
        InstallAction::Run(_) => true,
    };
    let (mut machine, mut files, is_kept) =
        (machine_for(step, test), Files::default(), !may_read_anything || step.inputs.is_some());
    if !is_kept {
        (files, machine.files) = (tests_files.clone(), test.files.clone());
        machine.working_dir = Some(files.add(&step.folder)?);
    }
    step.inputs.iter().flatten().try_for_each(|(_, real)| files.add(real).map(drop))?;
    let shown = |path: &Path| path.strip_prefix(&step.folder).unwrap_or(path).display().to_string();
    let (namespace, waits) = (step.namespace.clone(), step.waits);
    let (title, action) = match &step.action {
        InstallAction::Apply(path) => {
            let apply =
                Action::Apply { path: files.add(path)?, is_kustomization: is_kustomization(path), namespace, waits };
            (format!("apply {}", shown(path)), apply)
        }
        InstallAction::Helm { chart, name, values, set } => {
            let release = name.clone().map_or_else(|| chart_name(chart), Ok)?;
            let values = values.iter().map(|path| files.add(path)).collect::<Result<_, _>>()?;
            let helm = Action::Helm { chart: files.add(chart)?, release, namespace, values, set: set.clone(), waits };
            (format!("helm {}", shown(chart)), helm)
        }
        InstallAction::Run(words) => {
            lockstep_suite::run_as_test(&mut machine, test, words, &text_of(&step.folder)?);
            (format!("run {}", words.join(" ").lines().next().unwrap_or_default()), Action::Run(words.clone()))
        }
    };
    for (written, real) in step.inputs.iter().flatten() {
        files.add_at(&step.folder.join(written).clean(), real)?;
    }
    // Helm follows all links, and kubectl those to files.
    match &step.action {
        InstallAction::Helm { chart, .. } => files.follow_links(chart, chart, |_| true)?,
        InstallAction::Apply(path) if !may_read_anything => files.follow_links(path, path, Path::is_file)?,
        _ => {}
    }
    machine.files.splice(..0, files.into_entries());
    Ok((lockstep_episode::Step { machine, is_kept }, Step { title, folder: text_of(&step.folder)?, action }))
}

fn chart_name(chart: &Path) -> Result<String, Invalid> {
    #[derive(Deserialize)]
    struct Chart {
        name: String,
    }
    let path = chart.join("Chart.yaml");
    let help = if chart.is_file() { "give the step of an archive a `name`" } else { "name a chart's folder" };
    let refuse = |error: &dyn std::fmt::Display| Invalid::new("install", format!("{}: {error}", path.display()), help);
    let text = fs::read_to_string(&path).map_err(|error| refuse(&error))?;
    Ok(serde_saphyr::from_str::<Chart>(&text).map_err(|error| refuse(&error))?.name)
}
