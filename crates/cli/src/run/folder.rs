//! One episode's folder of results. [`lockstep_record`] lists the files that come from the cluster itself.

use crate::exit::{Exit, Failure, Result};
use itertools::Itertools;
use lockstep_api::{
    Record, Report,
    results::{self, UPLOADS_FOLDER},
};
use lockstep_episode::Episode;
use lockstep_record::{
    output::{Chunk, INDEX_HEADER, Line, Lines, Stream, index_file_name},
    recording::{self, EPISODE_FILE},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

const REPORT: &str = "report.json";
const RECORD: &str = "record.json";
const BRANCH: &str = "branch.toml";
/// Marks what a search, a shrink or a retry found. It may have taken hours, so nothing is written over it.
const FINDING: &str = "finding.json";
const RECORD_VERSION: u32 = 1;

/// `record.json`: all that `explain` and `timeline` need.
#[derive(Serialize, Deserialize)]
struct RecordFile {
    version: u32,
    name: String,
    record: Record,
}

pub struct ResultFolder(PathBuf);

impl ResultFolder {
    /// Makes the folder, or takes an earlier run's results out of it. Other files stay: the folder may be the user's.
    pub fn make(out: &Path, name: &str) -> Result<Self> {
        if name.contains('/') || name.starts_with('.') {
            return Err(Exit::SERVICE.because(format!("the farm sent a verdict with the unsafe name {name:?}")));
        }
        if out.join(name).join(FINDING).exists() {
            return Self::make(out, &format!("{name}.again"));
        }
        let folder = Self(out.join(name));
        match fs::create_dir(&folder.0) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => folder.clear(folder.0.join(RECORD).exists()),
            made => made,
        }
        .map_err(Failure::writing(&folder.0))?;
        Ok(folder)
    }

    /// The folder, if it holds an episode's results.
    pub fn at(path: PathBuf) -> Option<Self> {
        path.join(RECORD).exists().then_some(Self(path))
    }

    /// Says what was found, and keeps later commands from writing over it.
    pub fn mark_as_finding(&self, finding: &impl Serialize) -> Result<()> {
        let file = serde_json::json!({ "version": RECORD_VERSION, "finding": finding });
        self.write(FINDING, serde_json::to_string_pretty(&file)? + "\n").map(drop)
    }

    /// Takes out a download that turned out not to be what the cluster wrote.
    pub fn abandon(self) -> Result<()> {
        self.clear(true).map_err(Failure::writing(&self.0))?;
        // It stays if the user has files in it.
        let _ = fs::remove_dir(&self.0);
        Ok(())
    }

    fn clear(&self, ours: bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let output = [".stdout", ".stderr", ".index", ".strace", ".histories", ".pcap", ".core"]
                .iter()
                .any(|end| name.ends_with(end));
            if name == REPORT || ours && (output || [RECORD, BRANCH, EPISODE_FILE, "warps.jsonl"].contains(&&*name)) {
                fs::remove_file(&path)?;
            } else if ours && ["results", recording::FOLDER, UPLOADS_FOLDER].contains(&&*name) {
                fs::remove_dir_all(&path)?;
            }
        }
        Ok(())
    }

    /// The folder itself if it holds one episode's results, and otherwise those in it that do.
    pub fn find(path: &Path) -> Result<Vec<Self>> {
        if path.join(RECORD).exists() {
            return Ok(vec![Self(path.to_owned())]);
        }
        let entries = fs::read_dir(path).map_err(Failure::bad_path(path))?;
        let mut found: Vec<_> =
            entries.flatten().map(|entry| entry.path()).filter(|sub| sub.join(RECORD).exists()).collect();
        if found.is_empty() {
            return Err(Failure::bad_path(path)("it holds no results; name a folder that `lockstep run` wrote"));
        }
        // By length first, so that `sweep-2` comes before `sweep-10`.
        found.sort_by_cached_key(|sub| {
            let text = sub.to_string_lossy();
            (text.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), text.len(), text.into_owned())
        });
        Ok(found.into_iter().map(Self).collect())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<PathBuf> {
        let path = self.0.join(name);
        fs::write(&path, contents).map_err(Failure::writing(&path))?;
        Ok(path)
    }

    pub fn write_report(&self, report: &Report) -> Result<()> {
        self.write(REPORT, serde_json::to_string_pretty(report)? + "\n").map(drop)
    }

    pub fn write_record(&self, name: &str, record: Record) -> Result<()> {
        let file = RecordFile { version: RECORD_VERSION, name: name.to_owned(), record };
        self.write(RECORD, serde_json::to_vec(&file)?).map(drop)
    }

    /// Writes a failing branch as an episode file of its own.
    pub fn write_episode(&self, episode: &Episode) -> Result<PathBuf> {
        self.write(BRANCH, episode.to_toml())
    }

    /// Lengthens a name if results that are written under it in `out` would take the place of these.
    pub fn spare(&self, out: &Path, name: &mut String, ending: &str) -> Result<()> {
        if out.join(&name).canonicalize().ok() == Some(self.0.canonicalize()?) {
            *name = format!("{name}.{ending}");
        }
        Ok(())
    }

    /// A folder that is not whole has none.
    pub fn report(&self) -> Option<Report> {
        serde_json::from_slice(&fs::read(self.0.join(REPORT)).ok()?).ok()
    }

    /// The episode's name and record.
    pub fn record(&self) -> Result<(String, Record)> {
        let path = self.0.join(RECORD);
        let bytes = fs::read(&path).map_err(Failure::bad_path(&path))?;
        match serde_json::from_slice(&bytes).map_err(Failure::bad_path(&path))? {
            RecordFile { version: RECORD_VERSION, name, record } => Ok((name, record)),
            RecordFile { version, .. } => {
                Err(Failure::bad_path(&path)(format!("this build cannot read version {version}")))
            }
        }
    }

    /// The episode that replays these results exactly. [`lockstep_api::Client::upload_replay`] readies a farm for it.
    pub fn replay(&self) -> Result<Episode> {
        Ok(Episode { name: self.record()?.0, ..results::read_replay(&self.0)? })
    }

    /// The core files that crashes left.
    pub fn cores(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "core")).sorted().collect()
    }

    /// A member's lines. One whose host was lost has none.
    pub fn lines(&self, member: &str) -> Result<Lines<Box<dyn BufRead>>> {
        let open = |name: String| -> io::Result<Box<dyn BufRead>> {
            match File::open(self.0.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Box::new(io::empty())),
                file => Ok(Box::new(BufReader::with_capacity(64 << 10, file?))),
            }
        };
        let [stdout, stderr] = Stream::BOTH.map(|stream| open(stream.file_name(member)));
        let lines = || Lines::new(open(index_file_name(member))?, stdout?, stderr?);
        lines().map_err(Failure::bad_path(&self.0))
    }

    /// A member's last lines. It reads only the last writes, however much was printed.
    pub fn last_lines(&self, member: &str, count: usize) -> io::Result<VecDeque<Line>> {
        const WRITES_PER_LINE: usize = 32;
        let mut index = File::open(self.0.join(index_file_name(member)))?;
        let writes = index.metadata()?.len().saturating_sub(INDEX_HEADER.len() as u64) / Chunk::BYTES as u64;
        let skipped = writes.saturating_sub((count * WRITES_PER_LINE) as u64);
        index.seek(SeekFrom::Start(INDEX_HEADER.len() as u64 + skipped * Chunk::BYTES as u64))?;
        let mut tail = INDEX_HEADER.to_vec();
        index.read_to_end(&mut tail)?;

        let chunks = tail[INDEX_HEADER.len()..].as_chunks().0.iter().map(|bytes| Chunk::from_bytes(*bytes));
        let [stdout, stderr] = Stream::BOTH.map(|stream| -> io::Result<Box<dyn BufRead>> {
            let bytes = chunks.clone().filter(|chunk| chunk.stream == stream).map(|chunk| u64::from(chunk.len)).sum();
            let mut file = File::open(self.0.join(stream.file_name(member)))?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
            Ok(Box::new(BufReader::new(file)))
        });
        let mut last = VecDeque::new();
        for line in Lines::<Box<dyn BufRead>>::new(Box::new(Cursor::new(tail)), stdout?, stderr?)? {
            last.push_back(line?);
            last.drain(..last.len().saturating_sub(count));
        }
        Ok(last)
    }
}
