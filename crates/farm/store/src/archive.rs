//! The files of a cluster's stored output, read in place.
//!
//! A seal covers a whole object, so only a [download](StoredFile::download) is checked against it.

use super::{Contents, Objects, damage::is_refusal};
use bytes::{Buf, Bytes};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, ready},
};
use lockstep_api::{ByteStream, ClusterId, ErrorKind, Result};
use object_store::{ObjectStoreExt, path::Path};
use std::{
    collections::BTreeMap,
    io::{self, BufRead, Read, Seek, SeekFrom},
    ops::Range,
};
use tokio::{runtime::Handle, sync::Semaphore, task::spawn_blocking};

/// A reader asks for the first at once, and for more and more while it reads on.
const READ_BYTES: (u64, u64) = (384 << 10, 4 << 20);
/// After a seek it also asks for this much before that place, since an index is read backwards.
const BYTES_BEHIND: u64 = 128 << 10;

/// A listing's thread waits for the store, which may need another thread.
static LISTINGS: Semaphore = Semaphore::const_new(16);

pub struct Archive {
    pub files: BTreeMap<String, StoredFile>,
    /// The members whose shard handed in nothing.
    pub lost: Vec<String>,
}

#[derive(Clone)]
enum Holder {
    Inline(Bytes),
    Object(Path),
}

#[derive(Clone)]
pub struct StoredFile {
    holder: Holder,
    range: Range<u64>,
}

impl Objects {
    pub async fn archive(&self, cluster: ClusterId) -> Result<Archive> {
        let (output, mut files, mut wholes) = (self.output(cluster).await?, BTreeMap::new(), Vec::new());
        match output.archives {
            Contents::Inline(bytes) => {
                wholes.push(StoredFile { range: 0..bytes.len() as u64, holder: Holder::Inline(bytes) });
            }
            Contents::Objects(paths) => {
                for path in paths {
                    let bytes = self.reading(&path, is_refusal, || self.store.head(&path)).await?.size;
                    wholes.push(StoredFile { range: 0..bytes, holder: Holder::Object(path) });
                }
            }
        }
        let list = |whole: StoredFile| async move {
            let (turn, reader) = (LISTINGS.acquire().await, whole.reader(self));
            spawn_blocking(move || (whole.entries(reader), drop(turn)).0).await
        };
        for listing in join_all(wholes.into_iter().map(list)).await {
            let damaged =
                |error| ErrorKind::Damaged.because(format!("the output of {cluster} cannot be read: {error}"));
            files.extend(listing?.map_err(|error| error.downcast().unwrap_or_else(damaged))?);
        }
        Ok(Archive { files, lost: output.lost })
    }
}

impl StoredFile {
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn entries(&self, reader: Reader) -> io::Result<Vec<(String, Self)>> {
        let (mut archive, mut files) = (lockstep_archive::Reader::new(reader), Vec::new());
        while let Some(entry) = archive.next_entry()? {
            let start = archive.skip()?;
            if entry.is_plain_file() {
                let range = start..start.saturating_add(entry.len);
                files.push((entry.path.to_string_lossy().into_owned(), Self { holder: self.holder.clone(), range }));
            }
        }
        Ok(files)
    }

    /// It must be used on a thread that may block.
    pub fn reader(&self, objects: &Objects) -> Reader {
        let (file, objects, runtime) = (self.clone(), objects.clone(), Handle::current());
        Reader { file, objects, runtime, position: 0, held: (0, Bytes::new()) }
    }

    /// It reads the whole object, and ends in an error if that has been altered.
    pub fn download(&self, objects: &Objects) -> ByteStream {
        let whole = objects.read_contents(match self.holder.clone() {
            Holder::Inline(bytes) => Contents::Inline(bytes),
            Holder::Object(path) => Contents::Objects(vec![path]),
        });
        let (range, mut end) = (self.range.clone(), 0);
        let own = move |chunk: Bytes| {
            let start = end;
            end += chunk.len() as u64;
            let [from, to] = [range.start, range.end].map(|at| (at.clamp(start, end) - start) as usize);
            chunk.slice(from..to)
        };
        whole.map_ok(own).try_filter(|chunk| ready(!chunk.is_empty())).boxed()
    }
}

pub struct Reader {
    file: StoredFile,
    objects: Objects,
    runtime: Handle,
    position: u64,
    /// What it last fetched, and from where in the file.
    held: (u64, Bytes),
}

impl Reader {
    /// The next bytes. If it has none, it fetches at least as many as are wanted.
    fn fill(&mut self, wanted: u64) -> io::Result<&[u8]> {
        let held = self.held.0..self.held.0 + self.held.1.len() as u64;
        if self.position >= self.file.bytes() {
            return Ok(&[]);
        } else if !held.contains(&self.position) {
            let (behind, ahead) = match self.position == held.end {
                true => (0, 2 * (held.end - held.start)),
                false => (self.position.min(BYTES_BEHIND), 0),
            };
            let start = self.file.range.start + self.position;
            let range =
                start - behind..self.file.range.end.min(start + wanted.max(ahead.clamp(READ_BYTES.0, READ_BYTES.1)));
            let bytes = match &self.file.holder {
                Holder::Inline(bytes) if range.end <= bytes.len() as u64 => {
                    bytes.slice(range.start as usize..range.end as usize)
                }
                Holder::Inline(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Holder::Object(path) => {
                    let read =
                        self.objects.reading(path, is_refusal, || self.objects.store.get_range(path, range.clone()));
                    self.objects.carried.inc_by(range.end - range.start);
                    self.runtime.block_on(read)?
                }
            };
            self.held = (self.position - behind, bytes);
        }
        Ok(&self.held.1[(self.position - self.held.0) as usize..])
    }
}

impl BufRead for Reader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.fill(0)
    }

    fn consume(&mut self, bytes: usize) {
        self.position += bytes as u64;
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.fill(into.len() as u64)?.reader().read(into).inspect(|bytes| self.consume(*bytes))
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.position = match to {
            SeekFrom::Start(at) => at,
            SeekFrom::End(by) => self.file.bytes().saturating_add_signed(by),
            SeekFrom::Current(by) => self.position.saturating_add_signed(by),
        };
        Ok(self.position)
    }
}
