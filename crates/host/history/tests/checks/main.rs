mod collections;
mod orders;
mod planted;
mod proofs;
mod specified;
mod store;
mod text;

use lockstep_history::{Faults, Judgement, Level, Model, Reader, Settings};

fn judge(text: impl AsRef<[u8]>, model: Model, level: Level) -> Judgement {
    let (model, level, settles_within) = (Some(model), Some(level), Some(0.0));
    let mut reader = Reader::new(Settings { model, level, settles_within, ..Settings::default() });
    reader.read(text.as_ref());
    reader.judge(Faults::Unknown).remove(0)
}

/// The gravest anomaly, or else `pass` or why it is none.
fn cause(judgement: &Judgement) -> String {
    let anomaly = judgement.report.anomalies.first().map(|(name, _)| name.clone());
    anomaly.or(judgement.doubt()).unwrap_or("pass".to_owned())
}

/// Operations that follow each other, such as `add 1; read [1]`. One that ends in `!` failed, and in `?` is unknown.
/// A result that differs from the call's value follows a `>`.
fn serial(operations: &str) -> String {
    let lines = |(nth, operation): (usize, &str)| {
        let kind =
            [('!', "fail"), ('?', "info")].into_iter().find(|it| operation.ends_with(it.0)).map_or("ok", |it| it.1);
        let (function, value) = operation.trim_end_matches(['!', '?']).split_once(' ').expect("it has a value");
        let (called, ended) = value.split_once('>').unwrap_or((value, value));
        let line = |kind, value, seconds| {
            format!("{{:type :{kind} :process 0 :f :{function} :value {value} :time {seconds}000000000}}\n")
        };
        line("invoke", called, 2 * nth) + &line(kind, ended, 2 * nth + 1)
    };
    operations.split("; ").enumerate().map(lines).collect()
}
