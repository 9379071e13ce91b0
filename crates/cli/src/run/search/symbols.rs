//! A search's coverage by source file, from the symbols in its members' images and `files`.

use crate::print::table;
use itertools::Itertools;
use lockstep_api::{Coverage, MemberTree, Result};
use lockstep_client::Client;
use lockstep_episode::Source;
use lockstep_packing::upload;
use lockstep_record::coverage::Module;
use serde::Serialize;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    fs::{self, File},
    path::{Path, PathBuf},
};
use tempfile::TempDir;

const LISTED: usize = 10;

#[derive(Default, Serialize)]
pub struct FileCoverage {
    pub reached: u32,
    /// A native module tells only where those are that were reached.
    pub edges: Option<u32>,
}

pub type Files = BTreeMap<String, FileCoverage>;

/// A module whose symbols are not found is left out.
pub async fn by_file(client: &Client, coverage: &Coverage) -> Result<Files> {
    let (mut files, mut uploads) = (Files::new(), Uploads { client, unpacked: HashMap::new() });
    for module in &coverage.modules {
        let (name, add) = (Path::new(&module.name), if module.is_native { add_native } else { add_table });
        let places = [Path::new("/symbols").join(name.file_name().unwrap_or_default()), name.to_owned()];
        for (tree, place) in coverage.trees.iter().cartesian_product(&places) {
            if uploads.find(tree, place).await?.and_then(|path| add(&mut files, module, &path)).is_some() {
                break;
            }
        }
    }
    Ok(files)
}

/// Those in which the most edges were reached. Headers come last, or C++'s library would fill it.
pub fn table_of_files(files: &Files) -> Option<String> {
    let rows = files
        .iter()
        .sorted_by_key(|(name, counts)| (name.contains("/include/"), Reverse(counts.reached)))
        .take(LISTED)
        .map(|(name, counts)| {
            format!("{}\t{}\t{name}", counts.reached, counts.edges.map_or("-".to_owned(), |edges| edges.to_string()))
        });
    let rows =
        rows.chain((files.len() > LISTED).then(|| format!("... and {} more in search.json", files.len() - LISTED)));
    (!files.is_empty()).then(|| table("REACHED\tEDGES\tFILE", rows))
}

/// Each is fetched and unpacked when it is first looked in.
struct Uploads<'a> {
    client: &'a Client,
    unpacked: HashMap<&'a Source, (TempDir, PathBuf)>,
}

impl<'a> Uploads<'a> {
    /// A folder for it to use, and its contents.
    async fn get(&mut self, source: &'a Source) -> Result<&(TempDir, PathBuf)> {
        if !self.unpacked.contains_key(source) {
            let folder = lockstep_packing::private::temporary_folder()?;
            let contents = match source {
                Source::Local(path) => path.clone(),
                Source::Stored(digest) => {
                    upload::unpack(File::open(&self.client.archive(digest).await?.path)?, folder.path())?;
                    upload::content(folder.path())
                }
            };
            self.unpacked.insert(source, (folder, contents));
        }
        Ok(&self.unpacked[source])
    }

    async fn find(&mut self, tree: &'a MemberTree, path: &Path) -> Result<Option<PathBuf>> {
        for (file, rest) in tree.files.iter().rev().filter_map(|it| Some((it, path.strip_prefix(&it.path).ok()?))) {
            let found = PathBuf::from_iter(self.get(&file.source).await?.1.iter().chain(rest));
            if found.is_file() {
                return Ok(Some(found));
            }
        }
        let Some(image) = &tree.image else { return Ok(path.starts_with("/usr").then(|| path.to_owned())) };
        let (folder, image) = self.get(image).await?;
        Ok(lockstep_oci::find(image, &folder.path().join("images"), path)?.filter(|found| found.is_file()))
    }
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
