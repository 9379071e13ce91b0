//! `lockstep backup` and `lockstep restore`.

use super::place::Place;
use crate::{
    exit::{Exit, Result},
    print::Printer,
};
use lockstep_controller::backup::{self, Summary};
use std::path::PathBuf;

#[derive(clap::Args)]
struct Farm {
    /// The farm's object store, as its controllers have it
    #[arg(long, env = "LOCKSTEP_OBJECTS", value_name = "PLACE", required_unless_present = "data")]
    objects: Option<Place>,
    /// The folder of `up`, or of a controller that has no --objects
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl Farm {
    fn place(self) -> Result<Place> {
        if self.objects.is_some() && self.data.is_some() {
            return Err(Exit::BAD_INPUT
                .because("--data names one store, and --objects or LOCKSTEP_OBJECTS another; give only one"));
        }
        Ok(self.objects.unwrap_or_else(|| Place::within(&self.data.unwrap_or_default())))
    }
}

#[derive(clap::Args)]
pub struct Backup {
    /// Where the backup goes: a new folder, or s3://BUCKET/PREFIX
    #[arg(value_name = "BACKUP")]
    to: Place,
    #[command(flatten)]
    farm: Farm,
}

#[derive(clap::Args)]
pub struct Restore {
    /// What `lockstep backup` has made. All that the farm has done since then is given up
    #[arg(value_name = "BACKUP", required_unless_present = "as_it_is")]
    from: Option<Place>,
    /// Use no backup, and go on from a store that has gone back or is damaged. What it has lost is given up
    #[arg(long, conflicts_with = "from")]
    as_it_is: bool,
    #[command(flatten)]
    farm: Farm,
}

impl Backup {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let store = self.farm.place()?;
        if store.overlaps(&self.to)? {
            let why = "a backup cannot be inside the farm's object store, or around it; choose a place apart from that";
            return Err(Exit::BAD_INPUT.because(why));
        }
        let (objects, to) = (store.open()?, self.to.make()?);
        report(printer, "Backed up", backup::back_up(&objects, &to))
    }
}

impl Restore {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        match self.from.map(|from| from.open()).transpose()? {
            Some(from) => report(printer, "Restored", backup::restore(&self.farm.place()?.make()?, &from)),
            None => report(printer, "Restored", backup::restore_as_it_is(&self.farm.place()?.open()?)),
        }
    }
}

fn report(printer: Printer, done: &str, work: impl Future<Output = lockstep_api::Result<Summary>>) -> Result<Exit> {
    let summary = super::controller::threads().enable_all().build()?.block_on(work)?;
    let Summary { farm, batches, objects, unreadable } = &summary;
    printer.value(&summary, || {
        format!("{done} farm {farm}, with {batches} batch(es). {objects} object(s) were copied.")
    })?;
    match unreadable.is_empty() {
        true => Ok(Exit::PASSED),
        false => {
            Err(lockstep_api::ErrorKind::Damaged.because(format!("it lacks these:\n{}", unreadable.join("\n"))).into())
        }
    }
}
