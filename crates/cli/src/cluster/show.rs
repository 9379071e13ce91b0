//! Clusters in words and tables.

use crate::{
    exit::Result,
    print::{Printer, harmless, nanoseconds, table},
};
use futures_util::TryStreamExt;
use itertools::Itertools;
use lockstep_api::{Cluster, ClusterId, pipe::write_json_line, word};
use lockstep_client::Client;
use lockstep_episode::units;
use std::io::{self, BufWriter, Write};

/// Such as `paused at 1m00s`, or `fail at 3.00s: driver exited with 1`.
pub fn headline(cluster: &Cluster) -> String {
    let reason = cluster.report.as_ref().and_then(|report| report.reason.as_deref());
    let reason = reason.map(|reason| format!(": {}", harmless(reason))).unwrap_or_default();
    let unchecked = unchecked(cluster).map(|words| format!(" ({words})")).unwrap_or_default();
    format!("{} at {}{reason}{unchecked}", outcome_or_state(cluster), nanoseconds(cluster.clock_ns))
}

/// Says so if a paused replay may have left its run unnoticed.
pub fn unchecked(cluster: &Cluster) -> Option<String> {
    Some(format!("checked against its run only up to {}", units::format_duration(cluster.checked_only_to_ns?)))
}

fn outcome_or_state(cluster: &Cluster) -> String {
    cluster.report.as_ref().map_or_else(|| word(cluster.state), |report| word(report.outcome))
}

pub fn state(printer: Printer, cluster: &Cluster) -> Result<()> {
    printer.value(cluster, || headline(cluster))
}

pub fn cluster(printer: Printer, cluster: &Cluster) -> Result<()> {
    printer.value(cluster, || {
        let members = cluster.members.iter().sorted_by_key(|(_, member)| member.index).map(|(name, member)| {
            let code = member.exit_code.map(|code| code.to_string()).unwrap_or_default();
            format!("{name}\t{}\t{}\t{}\t{code}", member.address, member.host, word(member.state))
        });
        let members = table("MEMBER\tADDRESS\tHOST\tSTATE\tEXIT CODE", members);
        format!("{}: {}, after {} warps\n{members}", cluster.name, headline(cluster), cluster.warps)
    })
}

pub fn list(printer: Printer, clusters: &[Cluster]) -> Result<()> {
    printer.rows(clusters, "ID\tNAME\tSTATE\tCLOCK\tMEMBERS\tWARPS", |cluster| {
        let Cluster { id, name, members, warps, .. } = cluster;
        let (state, clock) = (outcome_or_state(cluster), nanoseconds(cluster.clock_ns));
        format!("{id}\t{name}\t{state}\t{clock}\t{}\t{warps}", members.len())
    })
}

pub async fn warps(client: &Client, id: ClusterId) -> Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, io::stdout().lock());
    let mut warps = client.warps(id).await?;
    while let Some(warp) = warps.try_next().await? {
        write_json_line(&mut out, &warp)?;
    }
    Ok(out.flush()?)
}
