//! Reads tar archives as they arrive. No thread waits for their sender.

use bytes::{Buf, Bytes};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use lockstep_api::{ByteStream, Result};
use lockstep_archive::{Entry, EntryType, Reader, Unpacker};
use std::{
    collections::VecDeque,
    fs::{self, Permissions},
    io::{self, ErrorKind::WouldBlock, Read},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::Arc,
};
use tokio::{sync::Mutex, task::spawn_blocking};

/// What has arrived and is unread.
struct Source {
    chunks: VecDeque<Bytes>,
    rest: stream::Fuse<ByteStream>,
}

impl Read for Source {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.chunks.pop_front_if(|chunk| chunk.is_empty()).is_some() {}
        match self.chunks.front_mut() {
            Some(chunk) => chunk.reader().read(into),
            None if self.rest.is_done() => Ok(0),
            None => Err(WouldBlock.into()),
        }
    }
}

impl Source {
    fn new(bytes: ByteStream) -> Self {
        Self { chunks: VecDeque::new(), rest: bytes.fuse() }
    }

    /// Waits for this much more, or for the end.
    async fn gather(&mut self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0
            && let Some(chunk) = self.rest.try_next().await?
        {
            bytes = bytes.saturating_sub(chunk.len());
            self.chunks.push_back(chunk);
        }
        Ok(())
    }

    async fn drain(&mut self) -> io::Result<()> {
        (&mut self.rest).try_for_each(|_| future::ok(())).await
    }
}

/// One archive after another. Its clones share their place.
#[derive(Clone)]
pub struct Arriving(Arc<Mutex<Reader<Source>>>);

impl Arriving {
    pub fn new(archives: ByteStream) -> Self {
        Self(Arc::new(Mutex::new(Reader::joined(Source::new(archives)))))
    }

    async fn read<T>(&self, mut step: impl FnMut(&mut Reader<Source>) -> io::Result<T>) -> io::Result<T> {
        let mut reader = self.0.lock().await;
        loop {
            match step(&mut reader) {
                Err(error) if error.kind() == WouldBlock => {}
                read => return read,
            }
            reader.source().gather(1).await?;
        }
    }

    pub async fn next_entry(&self) -> io::Result<Option<Entry>> {
        self.read(Reader::next_entry).await
    }

    /// What the archive holds of the last entry.
    pub fn contents(&self) -> ByteStream {
        let next_chunk = |reader: &mut Reader<Source>| {
            let mut chunk = Vec::new();
            match reader.read_to_end(&mut chunk) {
                Err(error) if chunk.is_empty() || error.kind() != WouldBlock => Err(error),
                _ => Ok(Bytes::from(chunk)),
            }
        };
        let chunks = stream::try_unfold(self.clone(), move |archive| async move {
            let chunk = archive.read(next_chunk).await?;
            Ok((!chunk.is_empty()).then_some((chunk, archive)))
        });
        chunks.fuse().boxed()
    }

    /// Drops the rest as it comes.
    pub async fn drain(&self) -> io::Result<()> {
        self.0.lock().await.source().drain().await
    }
}

/// Unpacks a cluster's output, which is one tar archive after another, one for each shard.
pub async fn unpack_output(archives: ByteStream, folder: PathBuf) -> Result<()> {
    tokio::fs::create_dir_all(&folder).await?;
    let (mut archives, mut unpacker) = (Reader::joined(Source::new(archives)), Unpacker::new(&folder, ""));
    loop {
        archives.source().gather(4 * super::BUFFER_BYTES).await?;
        let unpacked;
        (unpacked, archives, unpacker) =
            spawn_blocking(move || (unpack_arrived(&mut archives, &mut unpacker), archives, unpacker)).await?;
        match unpacked {
            Ok(()) => return Ok(()),
            Err(error) if error.kind() == WouldBlock => {}
            // An archive that was altered may not parse, and it is the end of the download that says so.
            Err(error) => return Ok(archives.source().drain().await.and(Err(error))?),
        }
    }
}

fn unpack_arrived(archives: &mut Reader<Source>, unpacker: &mut Unpacker) -> io::Result<()> {
    while let Some((entry, path)) = unpacker.next(archives)? {
        let owners_own = if entry.kind.is_dir() { 0o700 } else { 0 };
        if !matches!(entry.kind, EntryType::Symlink | EntryType::Link) {
            fs::set_permissions(path, Permissions::from_mode(entry.mode & 0o777 | owners_own))?;
        }
    }
    Ok(())
}
