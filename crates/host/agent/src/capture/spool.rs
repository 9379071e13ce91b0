//! A file that only grows, and that a fork can copy without reading it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{
    fs::{File, OpenOptions},
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

/// It holds no descriptor between writes, since an agent has thousands of them.
pub struct Spool {
    path: PathBuf,
    /// The start of the file is still in a source's file, which stays readable even if the source is removed.
    prefix: Option<(Arc<File>, u64)>,
    /// The length on disk, once the file has been made.
    written_bytes: Option<u64>,
    /// A write has failed, and may have left more than that.
    is_torn: bool,
    /// The file is made only once it has something in it.
    is_optional: bool,
    /// What it had when it was serialized, and has yet to be [given again](Self::refill).
    missing_bytes: u64,
    pub pending: Vec<u8>,
}

impl Spool {
    pub fn new(path: PathBuf, header: &[u8]) -> Self {
        Self {
            path,
            prefix: None,
            written_bytes: None,
            is_torn: false,
            is_optional: false,
            missing_bytes: 0,
            pending: header.to_vec(),
        }
    }

    pub fn optional(path: PathBuf) -> Self {
        Self { is_optional: true, ..Self::new(path, b"") }
    }

    /// A spool with the same name and contents, which has yet to be [put in a folder](Self::put_in).
    pub fn fork(&self) -> io::Result<Self> {
        let prefix = match self.written_bytes {
            Some(bytes @ 1..) => Some((Arc::new(File::open(&self.path)?), bytes)),
            _ => self.prefix.clone(),
        };
        let name = self.path.file_name().unwrap_or_default().into();
        Ok(Self { prefix, is_optional: self.is_optional, ..Self::new(name, &self.pending) })
    }

    pub fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    pub fn shared_bytes(&self) -> u64 {
        self.prefix.as_ref().map_or(0, |(_, bytes)| *bytes)
    }

    /// The contents of a [fork](Self::fork).
    pub fn reader(&self) -> impl Read {
        Prefix { of: self, offset: 0 }.chain(&self.pending[..])
    }

    /// Takes the next bytes of what it had. Any beyond those are left out.
    pub fn refill(&mut self, bytes: &[u8]) -> io::Result<()> {
        let wanted = &bytes[..bytes.len().min(self.missing_bytes as usize)];
        self.missing_bytes -= wanted.len() as u64;
        self.pending.extend(wanted);
        if self.missing_bytes > 0 { self.flush() } else { Ok(()) }
    }

    /// It must not have been flushed.
    pub fn put_in(&mut self, folder: &Path) {
        self.path = folder.join(self.path.file_name().unwrap_or_default());
    }

    /// Fails if what it has written is no longer there.
    pub fn check(&self) -> io::Result<()> {
        let Some(bytes @ 1..) = self.written_bytes else { return Ok(()) };
        match std::fs::metadata(&self.path) {
            Ok(found) if found.len() >= bytes => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(format!("another program deleted or cut {}", self.path.display()))),
        }
    }

    /// If it fails, it can be tried again.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.pending.is_empty() && (self.written_bytes.is_some() || self.is_optional && self.prefix.is_none()) {
            return Ok(());
        }
        let fresh = self.written_bytes.is_none();
        let mut file = OpenOptions::new().write(true).create(fresh).truncate(fresh).append(!fresh).open(&self.path)?;
        let before = self.written_bytes.unwrap_or(0);
        if std::mem::replace(&mut self.is_torn, true) {
            file.set_len(before)?;
        }
        self.written_bytes = Some(self.append(&mut file, before)?);
        (self.prefix, self.pending, self.is_torn) = Default::default();
        Ok(())
    }

    /// Gives the file's new length.
    fn append(&self, file: &mut File, mut length: u64) -> io::Result<u64> {
        if let Some((source, bytes)) = &self.prefix {
            while length < *bytes {
                let left = (bytes - length) as usize;
                if rustix::fs::sendfile(&*file, source, Some(&mut length), left)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
        file.write_all(&self.pending).map(|()| length + self.pending.len() as u64)
    }
}

/// Forks share the file, so this leaves its position alone.
struct Prefix<'a> {
    of: &'a Spool,
    offset: u64,
}

impl Read for Prefix<'_> {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        let Some((file, bytes)) = &self.of.prefix else { return Ok(0) };
        let len = to.len().min((bytes - self.offset) as usize);
        file.read_exact_at(&mut to[..len], self.offset)?;
        self.offset += len as u64;
        Ok(len)
    }
}

/// Of a [fork](Spool::fork), and without its contents.
impl Serialize for Spool {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let bytes = self.shared_bytes() + self.pending.len() as u64;
        (self.name(), self.is_optional, bytes).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Spool {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (name, is_optional, missing_bytes) = Deserialize::deserialize(from)?;
        Ok(Self { is_optional, missing_bytes, ..Self::new(name, b"") })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_keep_the_prefix_and_nothing_later_even_when_the_source_is_gone() {
        let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut source = Spool::new(folders[0].path().join("out"), b"a");
        source.flush().unwrap();
        source.pending.push(b'b');
        let mut copy = source.fork().unwrap();
        copy.put_in(folders[1].path());
        copy.pending.push(b'c');
        let mut grandchild = copy.fork().unwrap();
        grandchild.put_in(folders[2].path());
        source.pending.push(b'x');
        source.flush().unwrap();
        assert_eq!(std::fs::read(&source.path).unwrap(), b"abx");
        std::fs::remove_file(&source.path).unwrap();
        for (spool, expected) in [(&mut copy, b"abcd"), (&mut grandchild, b"abce")] {
            spool.flush().unwrap();
            spool.pending.push(expected[3]);
            spool.flush().unwrap();
            assert_eq!(std::fs::read(&spool.path).unwrap(), expected);
        }
    }
}
