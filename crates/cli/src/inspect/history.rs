//! `lockstep check-history`: judges a history with no run.

use crate::{
    exit::{Exit, Failure, Result},
    print::{Printer, harmless},
};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use lockstep_api::{Outcome, word};
use lockstep_history::{Faults, Judgement, Level, Model, Reader, Settings, VariantNames, kept};
use serde_json::json;
use std::{
    fs::{self, File},
    io::Read,
    path::{Path, PathBuf},
};

const BLOCK_BYTES: u64 = 8 << 20;

#[derive(clap::Args)]
pub struct CheckHistory {
    /// A file of operations in JSON or EDN, or an episode's folder of results
    #[arg(value_name = "FILE|DIR")]
    source: PathBuf,
    /// What the operations act on [default: what the history says]
    #[arg(long, value_parser = PossibleValuesParser::new(Model::VARIANTS).try_map(|name| name.parse::<Model>()))]
    model: Option<Model>,
    /// What the system promises [default: what the history says, or else the model's default]
    #[arg(long, value_parser = PossibleValuesParser::new(Level::VARIANTS).try_map(|name| name.parse::<Level>()))]
    level: Option<Level>,
    /// What a bank's accounts add up to [default: what the history says, or else its first read]
    #[arg(long)]
    total: Option<i64>,
    /// How long the last read of a queue, a log or an eventually consistent set may lag [default: what the history says, or else 30]
    #[arg(long, value_name = "SECONDS")]
    settles_within: Option<f64>,
}

impl CheckHistory {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let Self { model, level, total, settles_within, .. } = self;
        let settings = Settings { model, level, total, settles_within, recovers_within: None };
        if self.model.is_some() {
            settings.model_and_level().map_err(|why| Exit::BAD_INPUT.because(why))?;
        }
        let judge = if self.source.is_dir() { judge_folder } else { judge_file };
        let judgements = judge(&self.source, settings).map_err(Failure::bad_path(&self.source))?;
        judgements.iter().try_fold(Exit::PASSED, |exit, judgement| Ok(exit.max(print(judgement, printer)?.into())))
    }
}

fn judge_file(path: &Path, settings: Settings) -> std::io::Result<Vec<Judgement>> {
    let (mut file, mut reader, mut block) = (File::open(path)?, Reader::new(settings).in_parallel(), Vec::new());
    while file.by_ref().take(BLOCK_BYTES).read_to_end(&mut block)? > 0 {
        reader.read(&block);
        block.clear();
    }
    Ok(reader.judge(Faults::Unknown))
}

fn judge_folder(folder: &Path, settings: Settings) -> std::io::Result<Vec<Judgement>> {
    let mut paths: Vec<_> = fs::read_dir(folder)?.map_ok(|entry| entry.path()).try_collect()?;
    paths.retain(|path| path.to_string_lossy().ends_with(&lockstep_record::history::file_name("")));
    if paths.is_empty() {
        return Err(std::io::Error::other("it has no file MEMBER.histories; name the folder of one episode"));
    }
    let texts: Vec<_> = paths.iter().sorted().map(fs::read).try_collect()?;
    Ok(kept::judge(&Vec::from_iter(texts.iter().map(Vec::as_slice)), u64::MAX, settings, Faults::Unknown))
}

fn print(judgement @ Judgement { report, anomalies, .. }: &Judgement, printer: Printer) -> Result<Outcome> {
    let (outcome, reason) = match (anomalies.first(), judgement.doubt()) {
        (Some(first), _) => (Outcome::Fail, Some(format!("it broke the assertion {:?}", first.assertion()))),
        (None, Some(why)) => (Outcome::Incomplete, Some(why)),
        (None, None) => (Outcome::Pass, None),
    };
    let value = json!({ "outcome": outcome, "reason": reason, "history": report, "anomalies": anomalies });
    printer.value(&value, || {
        let word = if outcome == Outcome::Pass { word(outcome) } else { word(outcome).to_uppercase() };
        let counts = if report.model.is_empty() { Vec::new() } else { report.summary() };
        let details =
            reason.iter().cloned().chain(counts).chain(anomalies.iter().flat_map(|anomaly| anomaly.summary()));
        [format!("{word}  {}", report.name)]
            .into_iter()
            .chain(details)
            .map(|line| harmless(&line).to_string())
            .join("\n    ")
    })?;
    Ok(outcome)
}
