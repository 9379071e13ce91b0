//! Where the images come from that episodes only name.

use crate::exit::{Exit, Result};
use lockstep_episode::Episode;
use std::path::PathBuf;

#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Images {
    /// Look for named images in this folder of archives, and ask no registry
    #[arg(long = "images", value_name = "DIR", id = "images")]
    pub folder: Option<PathBuf>,
}

impl Images {
    pub async fn resolve(&self, episodes: &mut [Episode]) -> Result<()> {
        let cache = dirs::cache_dir().unwrap_or_default().join("lockstep/named-images");
        let mut images = lockstep_oci::Images::new(self.folder.clone(), cache);
        let _ = lockstep_api::tls::provider().install_default();
        for episode in episodes {
            let resolved = images.resolve(episode, |name| eprintln!("Pulling {name}")).await;
            resolved.map_err(|error| Exit::BAD_INPUT.because(error))?;
        }
        Ok(())
    }
}
