//! A search's coverage by source file, from the symbols in its members' images and `files`.

use lockstep_episode::{Member, Source};
use lockstep_record::coverage::Module;
use serde::Serialize;
use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::{Path, PathBuf},
};

#[derive(Default, Serialize)]
pub struct FileCoverage {
    pub reached: u32,
    /// A native module tells only where those are that were reached.
    pub edges: Option<u32>,
}

pub type Files = BTreeMap<String, FileCoverage>;

/// A module whose symbols are not found is left out. The members must name their images and files on this machine.
pub fn by_file(modules: &[Module], members: &[Member]) -> Files {
    let (mut files, mut left) = (Files::new(), Vec::from_iter(modules));
    let Some(unpacked) = modules.first().and_then(|_| tempfile::tempdir().ok()) else { return files };
    for mut member in members.iter().cloned() {
        if left.is_empty() || lockstep_oci::prepare(&mut member, unpacked.path()).is_err() {
            continue;
        }
        left.retain(|module| {
            let name = Path::new(&module.name);
            let places = [Path::new("/symbols").join(name.file_name().unwrap_or_default()), name.to_owned()];
            let add = if module.is_native { add_native } else { add_table };
            !places.iter().filter_map(|path| find(&member, path)).any(|path| add(&mut files, module, &path).is_some())
        });
    }
    files
}

fn find(member: &Member, path: &Path) -> Option<PathBuf> {
    let given = member.files.iter().rev().filter_map(|file| match (&file.source, path.strip_prefix(&file.path)) {
        (Source::Local(source), Ok(rest)) => Some(source.iter().chain(rest).collect()),
        _ => None,
    });
    given.chain(lockstep_oci::find(member, path)).find(|found| found.is_file())
}

/// By the module's DWARF.
fn add_native(files: &mut Files, module: &Module, path: &Path) -> Option<()> {
    let symbols = addr2line::Loader::new(path).ok()?;
    let guards =
        symbols.get_section_range(b"__sancov_guards").filter(|it| it.end - it.begin == 4 * u64::from(module.edges))?;
    let calls = module
        .reached()
        .map(|it| (guards.begin + 4 * u64::from(it.number)).wrapping_add_signed(i64::from(it.place) - 1));
    let names = calls.filter_map(|call| symbols.find_location(call).ok()??.file);
    (names.map(|name| files.entry(name.to_owned()).or_default().reached += 1).count() > 0).then_some(())
}

/// By a table with tabs, whose column `address` has each edge's number.
fn add_table(files: &mut Files, module: &Module, path: &Path) -> Option<()> {
    let (text, reached) =
        (fs::read_to_string(path).ok()?, HashSet::<_>::from_iter(module.reached().map(|it| it.number)));
    let mut rows = text.lines().filter(|line| !line.starts_with('#')).map(|line| Vec::from_iter(line.split('\t')));
    let heading = rows.next()?;
    let [file, number] = ["file", "address"].map(|name| heading.iter().position(|column| *column == name));
    for row in rows {
        let counts = files.entry((*row.get(file?)?).to_owned()).or_default();
        *counts.edges.get_or_insert(0) += 1;
        counts.reached += u32::from(row.get(number?)?.parse().is_ok_and(|number| reached.contains(&number)));
    }
    Some(())
}
