//! Tells how a search is going.

use crate::{
    exit::Result,
    print::{Printer, counted, harmless},
    run::ticker::Ticker,
};
use itertools::Itertools;
use lockstep_api::Goal;
use lockstep_client::Client;
use lockstep_search::summary::{counts, outcomes, progress};
use std::convert::Infallible;

pub async fn show(client: &Client, id: &str, printer: Printer) -> Result<Infallible> {
    let (mut ticker, mut announced, mut waiting_for) = (Ticker::new(printer), 0, None);
    loop {
        tokio::time::sleep(Ticker::GAP).await;
        let batch = client.batch(id).await?;
        if let Some(reason) = batch.waiting_for.as_ref().filter(|_| batch.waiting_for != waiting_for) {
            ticker.waiting(format_args!("{reason}; --for stands still while nothing runs"));
        }
        waiting_for = batch.waiting_for;
        let status = client.search(id).await?;
        let new = status.findings.iter().skip(announced).filter(|_| matches!(status.goal, Goal::All | Goal::First));
        for finding in new {
            let failure = finding.failure.headline();
            ticker.waiting(format_args!("shrinking a new failure: {}", harmless(&failure)));
        }
        announced = status.findings.len();
        let shrinking = status.findings.iter().find(|finding| !finding.shrunk && status.retry.is_none());
        let shrinking =
            shrinking.map(|finding| format!("shrinking one, now at {}", counted(finding.faults.into(), "fault")));
        let parts = [counts(&status)].into_iter().chain(outcomes(&status)).chain(shrinking);
        ticker.show(status.seconds, parts.chain(progress(&status)).join("; "));
    }
}
