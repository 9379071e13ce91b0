//! Recognises the files of farms, agents and backups, which hold tokens and every team's secrets.
//!
//! It goes by what they contain and not by a mark, so it knows those of every release, and a folder that also has the
//! user's files loses none of these.

use super::{
    controller::STORE_FILE,
    up::{ENV_FILE, PORT_FILE, TOKEN_FILE, UNUSED_TOKEN_FILE, is_farms_env},
};
use lockstep_agent::node::is_data_folder as is_agents;
use lockstep_packing::upload::is_digest;
use std::{fs::File, io::Read, path::Path};

const OBJECTS: &str = "objects";
const CONTROLLER_LOCK: &str = "controller.lock";

pub fn is_kept(path: &Path) -> bool {
    let (Some(folder), Some(name)) = (path.parent(), path.file_name().and_then(|name| name.to_str())) else {
        return false;
    };
    match name {
        OBJECTS => is_agents(&folder.join("host0")),
        "v1" | "state" | "reserve" | "backup" => is_store(folder),
        TOKEN_FILE | UNUSED_TOKEN_FILE | PORT_FILE | CONTROLLER_LOCK | STORE_FILE => is_farms(folder),
        ENV_FILE => is_farms_env(path),
        "work" | "lock" | "last-seen-farm.json" | "most-room.json" | "most-inodes.json" => is_agents(folder),
        _ => name.starts_with("work.old-") && is_agents(folder),
    }
}

fn is_farms(folder: &Path) -> bool {
    let has_both = |names: [&str; 2]| names.iter().all(|name| folder.join(name).exists());
    is_store(folder)
        || is_store(&folder.join(OBJECTS))
        || has_both([TOKEN_FILE, PORT_FILE])
        || has_both([TOKEN_FILE, STORE_FILE])
        || has_both([CONTROLLER_LOCK, STORE_FILE])
}

/// A backup is one too, even if it is unfinished.
fn is_store(folder: &Path) -> bool {
    let has = |part: &str, is_own: fn(&str) -> bool| {
        let mut entries = folder.join(part).read_dir().into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_str().is_some_and(is_own))
    };
    let is_of_log = |name: &str| match Vec::from_iter(name.split('-'))[..] {
        ["entry" | "snapshot", number, _] => number.len() == 20 && number.parse::<u64>().is_ok(),
        _ => false,
    };
    has("state", is_of_log) || has("v1/files", is_digest) || is_backups_list(&folder.join("backup"))
}

/// Its first line has a format and a digest, and a farm's state follows.
fn is_backups_list(path: &Path) -> bool {
    let start = start_of(path);
    let parts = start.split_once(' ').and_then(|(_, rest)| rest.split_once('\n'));
    parts.is_some_and(|(digest, rest)| is_digest(digest) && rest.starts_with("{\"state\":"))
}

/// A pipe or a folder has none.
pub fn start_of(path: &Path) -> String {
    let mut start = Vec::new();
    if path.is_file() {
        let _ = File::open(path).and_then(|file| file.take(128).read_to_end(&mut start));
    }
    String::from_utf8_lossy(&start).into()
}
