//! The flags that name a farm.

use crate::{
    exit::{Exit, Result},
    print::Printer,
};
use lockstep_api::Error;
use lockstep_client::{Client, Trust};
use lockstep_packing::upload::Shelf;
use std::{collections::BTreeSet, sync::Mutex};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Farm")]
pub struct Connection {
    /// The farm's URL, or the URLs of several controllers, separated by commas
    #[arg(long, env = "LOCKSTEP_SERVER", value_name = "URL")]
    server: Option<String>,
    /// The farm's token
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Which certificate to accept: the farm's own, or one that the system trusts (for an Ingress that terminates TLS)
    #[arg(long, env = "LOCKSTEP_TRUST", default_value = "farm", value_parser = ["farm", "system"])]
    trust: String,
}

impl Connection {
    fn server(&self) -> Option<&str> {
        self.server.as_deref().filter(|server| !server.is_empty())
    }

    pub fn is_given(&self) -> bool {
        self.server().is_some()
    }

    pub fn client(&self) -> Result<Client> {
        let server = self.server().ok_or_else(|| {
            Exit::BAD_INPUT
                .because("this needs a farm: give --server, or start `lockstep up` and run the line that it prints")
        })?;
        let token = self.token.as_deref().filter(|token| !token.is_empty());
        let token = token.ok_or_else(|| Exit::BAD_INPUT.because("the farm needs its token: set LOCKSTEP_TOKEN"))?;
        let trust = if self.trust == "system" { Trust::System } else { Trust::Farm };
        Ok(Client::trusting(server, token, trust)?.with_shelf(shelf()).on_wait(say_why))
    }
}

/// Each reason is said once.
fn say_why(reason: &Error) {
    static SAID: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if SAID.lock().is_ok_and(|mut said| said.insert(reason.message.clone())) {
        Printer { json: false }.waiting(reason);
    }
}

/// Where this user's commands keep large uploads. Versions that lay them out differently must not share it.
pub fn shelf_folder() -> Option<std::path::PathBuf> {
    dirs::cache_dir().map(|folder| folder.join("lockstep/uploads-v2"))
}

pub fn shelf() -> Shelf {
    shelf_folder().map(Shelf::at).unwrap_or_default()
}

/// Gives a temporary farm another folder for its base runs.
pub const TRUNK_SHELF_VARIABLE: &str = "LOCKSTEP_TRUNK_SHELF";

/// Where this user's temporary farms store their base runs.
pub fn trunk_shelf() -> Option<std::path::PathBuf> {
    let usual = || dirs::cache_dir().map(|folder| folder.join("lockstep/trunks-v1"));
    std::env::var_os(TRUNK_SHELF_VARIABLE).map(Into::into).or_else(usual)
}
