//! The `lockstep` command.

mod arguments;
mod caches;
mod cluster;
mod connection;
mod exit;
mod folder;
mod help;
mod inspect;
mod interrupt;
mod load;
mod nodes;
mod print;
mod queue;
mod run;
mod setup;
mod teams;

use clap::{Parser, Subcommand};
use exit::{Exit, Result};
use print::Printer;
use std::process::ExitCode;

/// A busy leader spent a quarter of its time under the farm's lock in glibc's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_CODES: &str = "Exit codes: 0 passed, 1 an episode failed or timed out, 2 bad input, \
                          3 the service could not finish, 4 a newer job superseded it, \
                          5 what --only-failed ran has passed, 130 interrupted.\n\
                          New here? Try `lockstep init`, then `lockstep run episode.toml`.";

#[derive(Parser)]
#[command(name = "lockstep", version, about, after_help = EXIT_CODES)]
struct Cli {
    /// Print JSON, one value per line
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(Box<ClientCommand>),
    #[command(flatten)]
    Node(Box<nodes::Node>),
}

/// The commands that act as a farm's client, or need no farm.
#[derive(Subcommand)]
enum ClientCommand {
    #[command(flatten)]
    Run(Box<run::Command>),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Cluster(cluster::Command),
    #[command(flatten)]
    Queue(queue::Command),
    #[command(flatten)]
    Teams(teams::Command),
    #[command(flatten)]
    Setup(setup::Command),
}

impl ClientCommand {
    fn run(self, printer: Printer) -> Result<Exit> {
        interrupt::end_with_caller()?;
        // A temporary farm's controller and the downloads then do not take turns with the saving of results.
        let mut runtime =
            if let Self::Run(_) = self { nodes::threads() } else { tokio::runtime::Builder::new_current_thread() };
        let runtime = runtime.enable_all().build()?;
        let result = runtime.block_on(async {
            match self {
                Self::Run(command) => command.run(printer).await,
                Self::Inspect(command) => command.run(printer).await,
                Self::Cluster(command) => command.run(printer).await,
                Self::Queue(command) => command.run(printer).await,
                Self::Teams(command) => command.run(printer).await,
                Self::Setup(command) => command.run(printer).await,
            }
        });
        // A shutdown would wait for a read of standard input, and panic any thread that is still reading a download.
        std::mem::forget(runtime);
        result
    }
}

fn keep_releasing_memory() {
    loop {
        std::thread::sleep(std::time::Duration::from_secs(10));
        mimalloc::collect(true);
        lockstep_sandbox::release_freed_memory();
    }
}

fn main() -> ExitCode {
    lockstep_sandbox::limit_allocator();
    let Cli { json, command } = arguments::parse();
    let printer = Printer { json };
    let result = match command {
        Command::Client(command) => command.run(printer),
        Command::Node(node) => {
            std::thread::spawn(keep_releasing_memory);
            node.run(printer)
        }
    };
    result.unwrap_or_else(|failure| failure.report(printer)).into()
}
