//! Saved clusters, and what agents ask while clusters move.

use super::{Client, json};
use lockstep_api::ByteStream;
use lockstep_api::{
    ClusterId, Result, StartRequest,
    moving::{Leaving, Placement, Progress, Recorded},
};
use lockstep_packing::upload;
use reqwest::Method;
use std::{fs::File, path::Path};

impl Client {
    /// A paused cluster as a [file](lockstep_packing::saved).
    pub async fn save(&self, id: ClusterId) -> Result<ByteStream> {
        self.download(&["clusters", &id.to_string(), "snapshot"], &()).await
    }

    /// Stores such a file on the farm, and gives the request that starts it.
    pub async fn upload_saved(&self, path: &Path) -> Result<StartRequest> {
        // An upload that is cut off does not show that a farm is there, and worth waiting for.
        self.grant().await?;
        self.patiently(|| async { self.put_for(&["snapshots"], upload::body_of(File::open(path)?)).await }).await
    }

    /// For an agent: what the store says of a cluster, once this try at a move is open no longer. It keeps asking.
    pub async fn placement_after(&self, id: ClusterId, attempt: Placement) -> Result<Recorded> {
        let path = ["link", "moves", &id.to_string(), &attempt.0.to_string()];
        let ask = async |client: &Self| json(client.send(|| client.request(Method::GET, &path)).await?).await;
        if let Ok(recorded) = ask(self).await {
            return Ok(recorded);
        }
        // During a restore none leads and yet any can answer, so it does not wait for a leader to choose.
        let keep_asking = async |server: &reqwest::Url| {
            let client =
                Self { failures: <_>::default(), chosen: <_>::default(), ..self.with_server(server.as_str())? };
            loop {
                match ask(&client).await {
                    Err(_) => tokio::time::sleep(super::RETRY_GAP).await,
                    recorded => return recorded,
                }
            }
        };
        futures_util::future::select_all(self.servers.iter().map(|server| Box::pin(keep_asking(server)))).await.0
    }

    /// For an agent: the shard that is moving to it, as a tar archive.
    pub async fn departure(&self, id: ClusterId, attempt: Placement, part: u16) -> Result<ByteStream> {
        self.download(&["link", "moves", &id.to_string(), &attempt.0.to_string(), &part.to_string()], &()).await
    }

    /// For an agent that is stopping. It makes one try.
    pub async fn leave(&self, host: &str, leaving: Leaving) -> Result<Progress> {
        json(self.send(|| self.request(Method::PUT, &["link", "leaving", host]).json(&leaving)).await?).await
    }
}
