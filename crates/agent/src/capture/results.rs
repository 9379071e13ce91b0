//! Stores the files that a member names as results. The guest chooses their paths and contents.

use std::{
    fs::{self, File},
    io::Write,
    path::{Component, Path, PathBuf},
};

const MAX_FILES: usize = 10_000;
const MAX_BYTES: usize = 1 << 30;

pub struct Results {
    folder: PathBuf,
    open: Option<File>,
    files: usize,
    bytes: usize,
}

impl Results {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: None, files: 0, bytes: 0 }
    }

    /// Only plain files and folders are ever made, so a path of plain names cannot lead outside.
    pub fn begin(&mut self, guest_path: &str) -> Result<(), String> {
        self.open = None;
        self.files += 1;
        if self.files > MAX_FILES {
            return Err(format!("there are over {MAX_FILES} files"));
        }
        let relative = Path::new(guest_path.trim_start_matches('/'));
        if relative.file_name().is_none() || !relative.components().all(|part| matches!(part, Component::Normal(_))) {
            return Err(format!("{guest_path:?} is not a plain path"));
        }
        let path = self.folder.join(relative);
        let made = fs::create_dir_all(path.parent().unwrap_or(&self.folder)).and_then(|()| File::create(&path));
        self.open = Some(made.map_err(|error| format!("{guest_path:?}: {error}"))?);
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<(), String> {
        self.bytes += bytes.len();
        if self.bytes > MAX_BYTES {
            return Err(format!("they are over {} MiB", MAX_BYTES >> 20));
        }
        self.open.as_mut().ok_or("the guest named no file")?.write_all(bytes).map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_leads_outside_the_folder() {
        let outer = tempfile::tempdir().unwrap();
        let mut results = Results::new(outer.path().join("inner"));
        for path in ["../x", "/a/../../x", "", "/", ".", "a/..", "a\0b"] {
            assert!(results.begin(path).is_err() && results.write(b"x").is_err(), "{path:?}");
        }
        results.begin("//out/a b").unwrap();
        results.write(b"kept").unwrap();
        assert_eq!(fs::read(outer.path().join("inner/out/a b")).unwrap(), b"kept");
        assert_eq!(fs::read_dir(outer.path()).unwrap().count(), 1);
    }
}
