//! Saving a process as a core file.

use super::{
    Target,
    landing::{self, Landing},
};
use crate::{
    exit::{Failure, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::TryStreamExt;
use std::{io::Write, path::PathBuf};
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct Core {
    #[command(flatten)]
    target: Target,
    #[arg(help_heading = None)]
    member: String,
    /// The process, as the member numbers it. The member's own command is process 2, until a relaunch
    #[arg(help_heading = None)]
    pid: u32,
    /// Where to write it [default: MEMBER.PID.core]
    #[arg(long, short, value_name = "FILE", help_heading = None)]
    out: Option<PathBuf>,
}

impl Core {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let Self { target, member, pid, out } = self;
        let mut bytes = target.client()?.core(target.id, &member, pid).await?;
        let path = out.unwrap_or_else(|| format!("{member}.{pid}.core").into());
        let (mut file, draft) = match Landing::at(&path) {
            Landing::Replace(place) if !place.is_dir() => {
                let draft = NamedTempFile::new_in(place.parent().unwrap_or(&place));
                let (file, draft) = draft.map_err(Failure::bad_path(&path))?.into_parts();
                (file, Some((draft, place)))
            }
            _ => (landing::open(&path).map_err(Failure::bad_path(&path))?, None),
        };
        let copy = async {
            while let Some(chunk) = bytes.try_next().await? {
                file.write_all(&chunk).map_err(Failure::writing(&path))?;
            }
            Ok(())
        };
        match draft {
            Some((draft, place)) => {
                Interrupt::catch()?.or(copy).await?;
                draft.persist(place).map_err(Failure::writing(&path))?;
            }
            None => copy.await?,
        }
        landing::announce(printer, &path)
    }
}
