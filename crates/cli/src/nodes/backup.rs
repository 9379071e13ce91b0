//! `lockstep backup` and `lockstep restore`.

use super::{
    place::Place,
    up::{ENV_FILE, TOKEN_FILE, UNUSED_TOKEN_FILE, is_farms_env, write_secret},
};
use crate::{
    exit::{Exit, Failure, Result},
    print::Printer,
};
use futures_util::TryFutureExt;
use lockstep_api::ErrorKind;
use lockstep_controller::backup::{self, Summary};
use std::{
    fs,
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
struct Farm {
    /// The farm's object store, as given to its controllers
    #[arg(long, env = "LOCKSTEP_OBJECTS", value_name = "PLACE", required_unless_present = "data")]
    objects: Option<Place>,
    /// The folder of `up`, or of a controller that has no --objects
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl Farm {
    fn place(&self) -> Result<Place> {
        if self.objects.is_some() && self.data.is_some() {
            return Err(Exit::BAD_INPUT
                .because("--data names one store, and --objects or LOCKSTEP_OBJECTS another; give only one"));
        }
        Ok(self.objects.clone().unwrap_or_else(|| Place::within(&self.data.clone().unwrap_or_default())))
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
    /// A backup from `lockstep backup`. Everything that the farm has done since the backup is discarded
    #[arg(value_name = "BACKUP", required_unless_present = "as_it_is")]
    from: Option<Place>,
    /// Use no backup, and continue from a store that was rolled back or is damaged. What the store has lost stays lost
    #[arg(long, conflicts_with = "from")]
    as_it_is: bool,
    #[command(flatten)]
    farm: Farm,
}

fn check_apart(store: &Place, backup: &Place) -> Result<()> {
    let why = "a backup cannot be inside the farm's object store, or contain it; choose a separate location";
    if store.overlaps(backup)? { Err(Exit::BAD_INPUT.because(why)) } else { Ok(()) }
}

/// Teams' tokens work only with the farm's, which `up` keeps beside its store. Only a folder can keep that to its owner.
/// It gives the file, if it has written one.
fn copy_token(from: &Path, to: &Path, replaces: bool) -> Result<Option<PathBuf>> {
    let (from, to) = (from.join(TOKEN_FILE), to.join(TOKEN_FILE));
    if !from.exists() || to.exists() && !replaces {
        return Ok(None);
    }
    write_secret(&to, &fs::read_to_string(&from).map_err(Failure::bad_path(&from))?).map_err(Failure::writing(&to))?;
    Ok(Some(to))
}

impl Backup {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let store = self.farm.place()?;
        check_apart(&store, &self.to)?;
        let (objects, to) = (store.open()?, self.to.make()?);
        let summary = finish(backup::back_up(&objects, &to))?;
        if let (Some(data), Place::Folder(to)) = (&self.farm.data, &self.to) {
            copy_token(data, to, false)?;
        }
        report(printer, "Backed up", summary)
    }
}

impl Restore {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let store = self.farm.place()?;
        let Some(from) = self.from else {
            return report_restore(printer, finish(backup::restore_as_it_is(&store.open()?))?);
        };
        check_apart(&store, &from)?;
        let (backup, objects) = (from.open()?, store.make()?);
        let copy_token = |replaces| match (&self.farm.data, &from) {
            (Some(data), Place::Folder(from)) => copy_token(from, data, replaces),
            _ => Ok(None),
        };
        // An `up` that was started meanwhile would draw another.
        let added = copy_token(self.farm.data.as_ref().is_some_and(|data| data.join(UNUSED_TOKEN_FILE).exists()))?;
        let unused = added.as_ref().map(|token| token.with_file_name(UNUSED_TOKEN_FILE));
        unused.iter().try_for_each(|file| fs::write(file, "").map_err(Failure::writing(file)))?;
        let summary = finish(backup::restore(&objects, &backup).inspect_err(|error| {
            added.filter(|_| !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Conflict)).map(fs::remove_file);
        }))?;
        let _ = unused.map(fs::remove_file);
        // The same farm's token may have been changed on purpose.
        let env = copy_token(summary.replaced_another)?.map(|token| token.with_file_name(ENV_FILE));
        let _ = env.filter(|env| is_farms_env(env)).map(fs::remove_file);
        report_restore(printer, summary)
    }
}

fn finish(work: impl Future<Output = lockstep_api::Result<Summary>>) -> Result<Summary> {
    Ok(super::controller::threads().enable_all().build()?.block_on(work)?)
}

/// No restore can know that the store had the farm's last changes, so each says this.
fn report_restore(printer: Printer, summary: Summary) -> Result<Exit> {
    printer.notice(
        "everybody has been signed out of the page. If the store was lost or rolled back, tokens that were revoked in \
         the lost time may work again. Check `lockstep token list`, and revoke such tokens again",
    );
    report(printer, "Restored", summary)
}

fn report(printer: Printer, done: &str, summary: Summary) -> Result<Exit> {
    let Summary { farm, batches, objects, unreadable, .. } = &summary;
    printer.value(&summary, || {
        format!("{done} farm {farm}, with {batches} batch(es). {objects} object(s) were copied.")
    })?;
    match unreadable.is_empty() {
        true => Ok(Exit::PASSED),
        false => Err(ErrorKind::Damaged.because(format!("it lacks these:\n{}", unreadable.join("\n"))).into()),
    }
}
