//! Where `controller` and `up` note their farms, and the flag that gives one up.

use crate::exit::{Failure, Result};
use lockstep_api::FarmId;
use lockstep_controller::Notes;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Forget {
    /// Give up this farm, whose store is gone for good, so that another can take its place
    #[arg(long = "forget-farm", env = "LOCKSTEP_FORGET_FARM", value_name = "ID", value_delimiter = ',')]
    pub farms: Vec<FarmId>,
}

/// Its links are kept, since where they lead may depend on what is mounted.
pub fn notes_of_folder(folder: &Path) -> Result<Notes> {
    let folder: PathBuf = std::path::absolute(folder).map_err(Failure::bad_path(folder))?.components().collect();
    Ok(notes(folder.display().to_string()))
}

pub fn notes_of_bucket(location: &str) -> Notes {
    let endpoint = std::env::var("AWS_ENDPOINT").or_else(|_| std::env::var("AWS_ENDPOINT_URL"));
    let at = endpoint.map(|endpoint| format!(" at {}", endpoint.trim_end_matches('/'))).unwrap_or_default();
    notes(format!("s3://{}{at}", location.trim_end_matches('/')))
}

/// A service's user often has no home that it can write to, or has it on the farm's own disk. `/var/tmp` outlasts a reboot too.
fn notes(place: String) -> Notes {
    let shared = format!("/var/tmp/lockstep-farms-{}", rustix::process::geteuid().as_raw()).into();
    let folders = dirs::state_dir().map(|state| state.join("lockstep/farms")).into_iter().chain([shared]);
    let is_chosen = std::env::var_os("XDG_STATE_HOME").is_some();
    Notes::new(place, folders.collect(), if is_chosen { 1 } else { 2 })
}
