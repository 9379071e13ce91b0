//! One mock agent as a program of its own. It needs no namespaces, so it can be a member of an episode.

use clap::Parser;
use lockstep_api::link::Agent;
use lockstep_client::Client;
use mock_farm::{Result, agent::Fleet};
use std::{
    net::{SocketAddr, TcpListener},
    sync::Arc,
};

/// An agent that runs no guests. Its clusters count steps, and can be moved.
#[derive(Parser)]
struct Flags {
    #[arg(long, env = "LOCKSTEP_SERVER")]
    server: String,
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true)]
    token: String,
    /// It names the host.
    #[arg(long)]
    number: u64,
    /// Where a leader finds that it has not died.
    #[arg(long)]
    listen: SocketAddr,
    /// The UDP port that hears of each step.
    #[arg(long)]
    witness: Option<SocketAddr>,
    /// Plant a breach: let fenced shards go on.
    #[arg(long, action = clap::ArgAction::Set, default_value_t = false)]
    ignore_fences: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Flags { server, token, number, listen, witness, ignore_fences } = Flags::parse();
    let fleet = Fleet { steps: 16, witness, ignores_fences: ignore_fences, ..Fleet::new(8, 2.0..=6.0) };
    // A leader takes only a refusal for a death, so no knock needs an answer.
    let door = TcpListener::bind(listen)?;
    let life: u32 = rand::random();
    let agent = Agent { incarnation: life.into(), pid: life, address: door.local_addr()?, ..fleet.describe(number) };
    Arc::new(fleet).serve(Client::new(&server, &token)?, agent).await;
    Ok(())
}
