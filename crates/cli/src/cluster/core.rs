//! Saving a process as a core file.

use super::{Target, landing};
use crate::{exit::Result, print::Printer};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Core {
    #[command(flatten)]
    target: Target,
    #[arg(help_heading = None)]
    member: String,
    /// The process id in the member. The member's own command is process 2, until a relaunch
    #[arg(help_heading = None)]
    pid: u32,
    /// Where to write it [default: MEMBER.PID.core]
    #[arg(long, short, value_name = "FILE", help_heading = None)]
    out: Option<PathBuf>,
}

impl Core {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let Self { target, member, pid, out } = self;
        let bytes = target.client()?.core(target.id, &member, pid).await?;
        let path = out.unwrap_or_else(|| format!("{member}.{pid}.core").into());
        landing::download(printer, bytes, &path).await
    }
}
