//! A file that only grows, and that a fork can copy without reading it.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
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
    /// The file is made only once it has something in it.
    is_optional: bool,
    pub pending: Vec<u8>,
}

impl Spool {
    pub fn new(path: PathBuf, header: &[u8]) -> Self {
        Self { path, prefix: None, written_bytes: None, is_optional: false, pending: header.to_vec() }
    }

    pub fn optional(path: PathBuf) -> Self {
        Self { is_optional: true, ..Self::new(path, b"") }
    }

    /// A spool with the same name and contents in another folder.
    pub fn fork(&self, folder: &Path) -> io::Result<Self> {
        let prefix = match self.written_bytes {
            Some(bytes @ 1..) => Some((Arc::new(File::open(&self.path)?), bytes)),
            _ => self.prefix.clone(),
        };
        let path = folder.join(self.path.file_name().unwrap_or_default());
        Ok(Self { prefix, is_optional: self.is_optional, ..Self::new(path, &self.pending) })
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if self.pending.is_empty() && (self.written_bytes.is_some() || self.is_optional && self.prefix.is_none()) {
            return Ok(());
        }
        let fresh = self.written_bytes.is_none();
        let mut file = OpenOptions::new().write(true).create(fresh).truncate(fresh).append(!fresh).open(&self.path)?;
        let mut length = self.written_bytes.unwrap_or(0);
        if let Some((source, bytes)) = self.prefix.take() {
            while length < bytes {
                let left = (bytes - length) as usize;
                if rustix::fs::sendfile(&file, &source, Some(&mut length), left)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
        let pending = std::mem::take(&mut self.pending);
        self.written_bytes = Some(length + pending.len() as u64);
        file.write_all(&pending)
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
        let mut copy = source.fork(folders[1].path()).unwrap();
        copy.pending.push(b'c');
        let mut grandchild = copy.fork(folders[2].path()).unwrap();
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
