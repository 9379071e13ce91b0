//! The farm's own processes.

use crate::{
    exit::{Exit, Result},
    print::Printer,
};
use lockstep_api::{Client, ErrorKind};

#[derive(clap::Subcommand)]
pub enum Node {}

impl Node {
    pub fn run(self, _: Printer) -> Result<Exit> {
        match self {}
    }
}

/// A farm on this machine, for the length of one command.
pub struct LocalFarm(Client);

impl LocalFarm {
    pub async fn start(_hosts: usize) -> lockstep_api::Result<Self> {
        Err(ErrorKind::Unavailable.because("this build has no local farm"))
    }

    pub fn client(&self) -> &Client {
        &self.0
    }

    pub async fn stop(self) {}
}
