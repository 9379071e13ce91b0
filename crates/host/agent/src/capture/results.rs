//! Stores the files that a member names as results. The guest chooses their paths and contents.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

const MAX_FILES: usize = 10_000;
const MAX_BYTES: usize = 1 << 30;

pub struct Results {
    folder: PathBuf,
    /// The file that is being written unless it is left out, and its length so far.
    open: Option<(Option<File>, PathBuf, usize)>,
    files: usize,
    bytes: usize,
    most_bytes: usize,
    /// Of the files' paths and contents.
    hasher: blake3::Hasher,
    /// A file that the host cannot store is left out. The counts and the digest go on, so that a replay has the same.
    may_leave_out: bool,
    left_out: Option<io::Error>,
}

fn refusal(why: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why.into())
}

impl Results {
    /// Whether an error comes of the guest's names or sizes. Any other is the host's, and another host may do better.
    pub fn is_guests_doing(error: &io::Error) -> bool {
        use ErrorKind::*;
        matches!(error.kind(), InvalidInput | InvalidFilename | NotADirectory | IsADirectory | AlreadyExists)
    }

    pub fn new(folder: PathBuf, may_leave_out: bool) -> Self {
        let mut results = Self::of_at_most(folder, MAX_BYTES);
        results.may_leave_out = may_leave_out;
        results
    }

    pub fn of_at_most(folder: PathBuf, most_bytes: usize) -> Self {
        let hasher = blake3::Hasher::new();
        Self { folder, open: None, files: 0, bytes: 0, most_bytes, hasher, may_leave_out: false, left_out: None }
    }

    /// Why the first file since the last call was left out.
    pub fn take_left_out(&mut self) -> Option<io::Error> {
        self.left_out.take()
    }

    fn or_leave_out<T>(&mut self, done: io::Result<T>) -> io::Result<Option<T>> {
        match done {
            Err(error) if self.may_leave_out && !Self::is_guests_doing(&error) => {
                self.left_out.get_or_insert(error);
                Ok(None)
            }
            done => done.map(Some),
        }
    }

    pub fn digest(&self) -> [u8; 16] {
        *self.hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
    }

    /// Only plain files and folders are ever made, so a path of plain names cannot lead outside.
    pub fn begin(&mut self, guest_path: &[u8]) -> io::Result<()> {
        self.open = None;
        self.files += 1;
        self.hasher.update(guest_path);
        let guest_path = Path::new(OsStr::from_bytes(guest_path));
        if self.files > MAX_FILES {
            return Err(refusal(format!("there are over {MAX_FILES} files")));
        }
        let relative = guest_path.strip_prefix("/").unwrap_or(guest_path);
        if relative.file_name().is_none() || !relative.components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(refusal(format!("{guest_path:?} is not a plain path")));
        }
        let path = self.folder.join(relative);
        let made = fs::create_dir_all(path.parent().unwrap_or(&self.folder)).and_then(|()| File::create(&path));
        let made = made.map_err(|error| io::Error::new(error.kind(), format!("{guest_path:?}: {error}")));
        self.open = Some((self.or_leave_out(made)?, path, 0));
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (file, path, length) = self.open.as_mut().ok_or_else(|| refusal("the guest named no file"))?;
        *length += bytes.len();
        self.bytes += bytes.len();
        if self.bytes > self.most_bytes {
            return Err(refusal(format!("the files may take {} MiB", self.most_bytes >> 20)));
        }
        self.hasher.update(bytes);
        let written = file.as_mut().map_or(Ok(()), |file| file.write_all(bytes));
        if written.is_err() {
            *file = None;
            fs::remove_file(path)?;
        }
        self.or_leave_out(written).map(drop)
    }

    /// Ends one path's files. If they broke off, the last one goes, so that no cut file passes for whole.
    pub fn end(&mut self, is_whole: bool) -> io::Result<()> {
        let Some((file, path, length)) = self.open.take().filter(|_| !is_whole) else { return Ok(()) };
        self.bytes -= length;
        file.map_or(Ok(()), |_| fs::remove_file(path))
    }
}

impl Drop for Results {
    /// The cluster may fail in the middle of a file.
    fn drop(&mut self) {
        let _ = self.end(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_leads_outside_the_folder() {
        let outer = tempfile::tempdir().unwrap();
        let mut results = Results::new(outer.path().join("inner"), false);
        for path in ["../x", "/a/../../x", "", "/", ".", "a/..", "a\0b"] {
            assert!(results.begin(path.as_bytes()).is_err() && results.write(b"x").is_err(), "{path:?}");
        }
        results.begin(b"//out/a b").unwrap();
        results.write(b"kept").unwrap();
        assert_eq!(fs::read(outer.path().join("inner/out/a b")).unwrap(), b"kept");
        assert_eq!(fs::read_dir(outer.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_file_past_the_cap_is_left_out_and_takes_no_room_from_later_ones() {
        let folder = tempfile::tempdir().unwrap();
        let mut results = Results::new(folder.path().to_owned(), false);
        results.bytes = MAX_BYTES - 6;
        for (name, fits) in [("large", false), ("small", true)] {
            results.begin(name.as_bytes()).unwrap();
            let written =
                name.as_bytes().repeat(if fits { 1 } else { 2 }).chunks(5).try_for_each(|bytes| results.write(bytes));
            results.end(written.is_ok()).unwrap();
            assert_eq!((written.is_ok(), folder.path().join(name).exists()), (fits, fits));
        }
    }
}
