//! How far the agent has seen its farm's state get. It tells each leader, which so learns of a store that has been
//! rolled back.

use lockstep_api::Position;
use serde::{Deserialize, Serialize};
use std::{
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
};
use tokio::sync::watch;

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Note {
    version: u32,
    settings: String,
    seen: Position,
}

pub struct Seen {
    file: PathBuf,
    /// A digest of the controllers' URLs and the token. An agent that is given others may be meant for another farm.
    settings: String,
    position: watch::Sender<Option<Position>>,
}

impl Seen {
    pub fn load(data: &Path, servers: &str, token: &str) -> Self {
        let settings = blake3::derive_key("lockstep agent's settings v1", format!("{servers} {token}").as_bytes());
        let (file, settings) = (data.join("last-seen-farm.json"), blake3::Hash::from(settings).to_string());
        let note = fs::read(&file).ok().and_then(|bytes| serde_json::from_slice::<Note>(&bytes).ok());
        let position = note.filter(|note| note.version == VERSION && note.settings == settings).map(|note| note.seen);
        Self { file, settings, position: watch::Sender::new(position) }
    }

    pub fn as_json(&self) -> String {
        serde_json::json!(*self.position.borrow()).to_string()
    }

    pub fn set(&self, position: Position) {
        self.position.send_replace(Some(position));
    }

    /// The marker file is not flushed, and a full disk may refuse it: other nodes remember too.
    pub async fn keep_noting(&self) -> Infallible {
        let (mut positions, mut noted) = (self.position.subscribe(), None);
        loop {
            noted = *positions.wait_for(|seen| *seen != noted).await.expect("it holds the sender");
            let Some(seen) = noted else { continue };
            let note = serde_json::json!(Note { version: VERSION, settings: self.settings.clone(), seen }).to_string();
            let (file, draft) = (self.file.clone(), self.file.with_extension("new"));
            let _ = tokio::task::spawn_blocking(move || fs::write(&draft, note).and_then(|()| fs::rename(draft, file)))
                .await;
        }
    }
}
