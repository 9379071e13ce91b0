//! The times that an upload loses: those of folders, and the part of a second of files'. `make` compares both.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    time::SystemTime,
};

/// Where a member has its [`Times`], as JSON.
pub const TIMES_PATH: &str = "/lockstep/times.json";

pub type Times = Vec<(String, SystemTime)>;

/// Call it in the member, before the user's command starts.
pub fn restore() -> io::Result<()> {
    for (path, time) in serde_json::from_slice::<Times>(&fs::read(TIMES_PATH)?)? {
        match File::open(&path).and_then(|file| file.set_modified(time)) {
            // Another of the member's `files` hides it, or the image's user may not write there, and so cannot run `make` there.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
                ) => {}
            dated => dated
                .map_err(|error| io::Error::new(error.kind(), format!("cannot set the time of {path}: {error}")))?,
        }
    }
    Ok(())
}
