//! Tells how a search is going: on one line of a terminal, or else with a line now and then.

use crate::{
    exit::Result,
    print::{Printer, counted, harmless, seconds},
};
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use lockstep_api::Goal;
use lockstep_client::Client;
use lockstep_search::summary::{counts, outcomes};
use std::{
    convert::Infallible,
    io::Write,
    time::{Duration, Instant},
};

const POLL: Duration = Duration::from_millis(500);
/// Off a terminal, the gaps between lines grow from the first of these to the second.
const LINE_GAPS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];

pub async fn show(client: &Client, id: &str, printer: Printer) -> Result<Infallible> {
    let style = ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("a fixed template");
    let bar = ProgressBar::no_length().with_style(style).with_finish(indicatif::ProgressFinish::AndClear);
    let (mut announced, mut waiting_for, began, mut next_line) = (0, None, Instant::now(), LINE_GAPS[0]);
    loop {
        tokio::time::sleep(POLL).await;
        let batch = client.batch(id).await?;
        if let Some(reason) = batch.waiting_for.as_ref().filter(|_| batch.waiting_for != waiting_for) {
            bar.suspend(|| printer.waiting(reason));
        }
        waiting_for = batch.waiting_for;
        let status = client.search(id).await?;
        let new = status.findings.iter().skip(announced).filter(|_| matches!(status.goal, Goal::All | Goal::First));
        for finding in new {
            let failure = finding.failure.headline();
            bar.suspend(|| printer.waiting(format_args!("shrinking a new failure: {}", harmless(&failure))));
        }
        announced = status.findings.len();
        let shrinking = status.findings.iter().find(|finding| !finding.shrunk && status.retry.is_none());
        let shrinking =
            shrinking.map(|finding| format!("shrinking one, now at {}", counted(finding.faults.into(), "fault")));
        let message = [counts(&status)].into_iter().chain(outcomes(&status)).chain(shrinking).join("; ");
        if bar.is_hidden() && !printer.json && began.elapsed() >= next_line {
            let _ = writeln!(std::io::stderr(), "after {}: {message}", seconds(status.seconds));
            next_line = began.elapsed() + began.elapsed().min(LINE_GAPS[1]);
        }
        bar.set_message(message);
    }
}
