//! Where `controller` and `up` record their farms, and the flags that begin one and give one up.

use crate::exit::{Failure, Result};
use lockstep_api::FarmId;
use lockstep_controller::Notes;
use lockstep_episode::units::parse_date;
use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

pub const DAY: Duration = Duration::from_secs(86_400);

#[derive(clap::Args)]
pub struct Choices {
    /// Start a new farm if the store is empty. Give today's date: the flag expires at the end of the next day, so it is
    /// safe to leave in a unit file
    #[arg(long = "new-farm", env = "LOCKSTEP_NEW_FARM", value_name = "YYYY-MM-DD", value_parser = lapse_of)]
    new_until: Option<SystemTime>,
    /// Give up this farm, whose store is gone for good, so that another can take its place
    #[arg(long = "forget-farm", env = "LOCKSTEP_FORGET_FARM", value_name = "ID", value_delimiter = ',')]
    pub forgotten: Vec<FarmId>,
}

impl Choices {
    pub fn may_begin_until(&self) -> SystemTime {
        self.new_until.unwrap_or(UNIX_EPOCH)
    }
}

/// Today's date in any zone is within a day of that in UTC.
fn lapse_of(day: &str) -> Result<SystemTime, &'static str> {
    let start = parse_date(&format!("{day}T00:00:00Z")).ok().map(|ns| UNIX_EPOCH + Duration::from_nanos(ns));
    Ok(start.ok_or("write today's date, as `date -I` does")? + 2 * DAY)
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

pub fn notes_of_container(location: &str) -> Notes {
    let account = std::env::var("AZURE_STORAGE_ACCOUNT_NAME").unwrap_or_default();
    notes(format!("az://{} of {account}", location.trim_end_matches('/')))
}

/// A service's user often has no home that it can write to, or has it on the farm's own disk. `/var/tmp` outlasts a reboot too.
fn notes(place: String) -> Notes {
    let shared = format!("/var/tmp/lockstep-farms-{}", rustix::process::geteuid().as_raw()).into();
    let folders = dirs::state_dir().map(|state| state.join("lockstep/farms")).into_iter().chain([shared]);
    let is_chosen = std::env::var_os("XDG_STATE_HOME").is_some();
    Notes::new(place, folders.collect(), if is_chosen { 1 } else { 2 })
}
