//! `lockstep start`, from an episode or a saved cluster.

use crate::{
    connection::Connection,
    exit::{Failure, Result},
    folder::written,
    load::Overrides,
    print::Printer,
};
use lockstep_api::{Cluster, ErrorKind, Owner, StartRequest};
use lockstep_episode::Programs;
use lockstep_packing::saved::is_saved_cluster;
use std::path::Path;

pub struct Terms {
    pub until_ns: Option<u64>,
    pub fresh: bool,
    pub patience_ns: Option<u64>,
    pub owner: Option<Owner>,
}

pub async fn start(
    file: &Path,
    Terms { until_ns, fresh, patience_ns, owner }: Terms,
    overrides: &Overrides,
    farm: &Connection,
    printer: Printer,
) -> Result<Cluster> {
    if !is_saved_cluster(file) {
        let (mut episode, client) = (overrides.load(file, Programs::OnTheFarm).await?, farm.client()?);
        episode.patience_ns = patience_ns.or(episode.patience_ns);
        if !episode.branches.is_empty() && !printer.json {
            printer.notice("this is the episode's base run, with no branch's faults; --branch NAME starts a branch");
        }
        crate::load::toolchain::compare_with_shell(std::slice::from_ref(&episode), printer);
        printer.left_out(&written::left_out_by(&client, []).upload(std::slice::from_mut(&mut episode)).await?);
        return Ok(client.start(&StartRequest { episode, snapshots: Vec::new(), until_ns, owner, fresh }).await?);
    }
    if *overrides != Overrides::default() || patience_ns.is_some() {
        return Err(Failure::bad_path(file)("it is a saved cluster, whose episode no flag can change"));
    }
    let (client, name) = (farm.client()?, file.display());
    let request = client.upload_saved(file).await.map_err(|error| error.kind.because(format!("{name}: {error}")))?;
    client.start(&StartRequest { until_ns, owner, ..request }).await.map_err(|error| {
        let help =
            format!("\n help: `lockstep logs {name}` still shows its output, and `tar xf` gives its episode.json");
        error
            .kind
            .because(format!("{name}: {error}{}", if error.kind == ErrorKind::BadInput { &help } else { "" }))
            .into()
    })
}
