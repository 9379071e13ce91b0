//! Where the images come from that episodes only name.

use crate::exit::{Exit, Result};
use lockstep_episode::Episode;
use lockstep_kubernetes::Supplier;
use std::path::{Path, PathBuf};

#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Images {
    /// Look for named images in this folder of archives, and ask no registry
    #[arg(long = "images", value_name = "DIR", id = "images")]
    pub folder: Option<PathBuf>,
}

pub fn cache(name: &str) -> PathBuf {
    dirs::cache_dir().unwrap_or_default().join("lockstep").join(name)
}

impl Images {
    pub async fn resolve(&self, episodes: &mut [Episode]) -> Result<()> {
        let mut images = lockstep_oci::Images::new(self.folder.clone(), cache("named-images"));
        // Some CI systems keep caches only inside the project's folder.
        let own = || self.folder.iter().cloned().chain([cache("")]).filter_map(|folder| folder.canonicalize().ok());
        let left_out = |root: &Path| crate::folder::written::below(root, &[]).into_iter().chain(own()).collect();
        let mut supplier = Supplier::new(cache("kubernetes"), &left_out, &|news| eprintln!("{news}"));
        let suites = lockstep_suite::Supplier::new(&cache("suites"), &left_out, &|news| eprintln!("{news}"));
        let _ = lockstep_api::tls::provider().install_default();
        for episode in episodes {
            let resolve = async {
                supplier.build_images(episode, &mut images)?;
                supplier.give_node_images(episode)?;
                images.resolve(episode, |news| eprintln!("{news}")).await?;
                supplier.give_files(episode, &mut images).await?;
                suites.give_files(episode)
            };
            resolve.await.map_err(|error| Exit::BAD_INPUT.because(error))?;
        }
        Ok(())
    }
}
