//! Links to a farm's page.

use lockstep_api::{Batch, ClusterId};
use lockstep_client::Client;
use lockstep_page::links;

pub struct Links {
    origin: String,
    pub batch: String,
}

impl Links {
    pub fn new(client: &Client, batch: &Batch) -> Self {
        let origin = batch.page_url.clone().unwrap_or_else(|| client.servers()[0].origin().ascii_serialization());
        Self { batch: format!("{origin}{}", links::batch(batch)), origin }
    }

    pub fn episode(&self, id: ClusterId) -> String {
        format!("{}{}", self.origin, links::episode(id))
    }
}
