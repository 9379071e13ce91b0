//! Which files of a folder a run wrote. Only those may be removed: the rest are the user's.

use super::{BRANCH, RECORD, REPORT, WARPS};
use lockstep_episode::Source;
use lockstep_record::{
    history,
    output::{Stream, index_file_name},
    recording::{self, EPISODE_FILE},
};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// Paths of files and folders, relative to a folder of results. A folder comes before what is in it.
pub type Listing = BTreeSet<PathBuf>;

/// A path as `record.json` lists it. A guest's names need not be UTF-8.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Listed {
    Text(String),
    Bytes(Vec<u8>),
}

impl From<PathBuf> for Listed {
    fn from(path: PathBuf) -> Self {
        path.into_os_string().into_string().map_or_else(|name| Self::Bytes(name.into_vec()), Self::Text)
    }
}

impl From<Listed> for PathBuf {
    fn from(listed: Listed) -> Self {
        match listed {
            Listed::Text(text) => text.into(),
            Listed::Bytes(bytes) => OsString::from_vec(bytes).into(),
        }
    }
}

/// The parts of `record.json` and `report.json` that every release has written alike.
#[derive(Deserialize)]
struct RecordFile {
    record: Record,
    files: Option<Vec<Listed>>,
}

#[derive(Deserialize)]
struct Record {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "having these keys is what makes it a report")]
struct Report {
    outcome: IgnoredAny,
    cluster_seconds: IgnoredAny,
    exit_codes: IgnoredAny,
}

/// All that is in a folder, or in those of its folders that `enter` picks. No link is followed.
pub fn contents(folder: &Path, enter: impl Fn(&Path) -> bool) -> io::Result<Listing> {
    let below = |entry: &walkdir::DirEntry| entry.path().strip_prefix(folder).unwrap_or(entry.path()).to_owned();
    let entries = WalkDir::new(folder).min_depth(1).into_iter().filter_entry(|entry| enter(&below(entry)));
    entries.map(|entry| Ok(below(&entry?))).collect()
}

/// What is still there of the files that an earlier run wrote.
pub fn earlier(folder: &Path) -> io::Result<Listing> {
    let read = |name| match fs::read(folder.join(name)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::IsADirectory) => Ok(Vec::new()),
        read => read,
    };
    let mut found = match serde_json::from_slice(&read(RECORD)?) {
        Ok(RecordFile { files: Some(files), .. }) => {
            let listed = Listing::from_iter(files.into_iter().map(PathBuf::from).chain([RECORD.into()]));
            contents(folder, |path| listed.contains(path))?
        }
        Ok(RecordFile { record, files: None }) => contents(folder, |path| is_usual(path, &record.members))?,
        Err(_) => Listing::new(),
    };
    found.extend(serde_json::from_slice::<Report>(&read(REPORT)?).ok().map(|_| REPORT.into()));
    Ok(found)
}

/// Whether a release that kept no list gave this name to one of these members' files.
fn is_usual(path: &Path, members: &[Member]) -> bool {
    let is_number = |text: &str| text.parse::<u32>().is_ok();
    let is_its_own = |name: &str, member: &str| {
        let [stdout, stderr] = Stream::BOTH.map(|stream| stream.file_name(member));
        let own = [stdout, stderr, index_file_name(member), history::file_name(member), format!("{member}.strace")];
        let pid = name.strip_prefix(&format!("{member}.")).and_then(|rest| rest.strip_suffix(".core"));
        own.iter().any(|own| own == name) || pid.is_some_and(is_number)
    };
    match Vec::from_iter(path.iter().map(|name| name.to_str().unwrap_or_default()))[..] {
        [RECORD | BRANCH | EPISODE_FILE | WARPS | "capture.pcap"] => true,
        ["results" | recording::FOLDER | Source::PACKED_FOLDER] => true,
        [name] => members.iter().any(|member| is_its_own(name, &member.name)),
        ["results", name, ..] => members.iter().any(|member| member.name == name),
        [recording::FOLDER, part] => is_number(part),
        _ => Source::Local(path.to_owned()).packed_digest().is_some(),
    }
}
