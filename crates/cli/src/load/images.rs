//! What episodes get from this machine beside the files that they name: images, projects and toolchains.

use crate::{
    caches,
    exit::{Exit, Result},
    folder::written,
};
use lockstep_episode::Episode;
use lockstep_kubernetes::{Supplier, builds_of};
use std::path::{Path, PathBuf};

#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Images {
    /// Look for named images in this folder of archives, and ask no registry
    #[arg(long = "images", value_name = "DIR", id = "images")]
    pub folder: Option<PathBuf>,
}

/// Whether the project's own commands run: its builds, its compilers and its Python.
#[derive(Clone, Copy, PartialEq)]
pub enum Commands {
    Run,
    /// The episodes then lack what those would give.
    Skip,
}

impl Images {
    /// `own` has the paths that this command writes to.
    pub async fn resolve(&self, episodes: &mut [Episode], commands: Commands, own: &[PathBuf]) -> Result<()> {
        let mut images = lockstep_oci::Images::new(self.folder.clone(), caches::folder("named-images"));
        let left_out = |root: &Path| written::now_and_to_come(root, own);
        let mut supplier = Supplier::new(caches::folder("kubernetes"), &left_out, &|news| eprintln!("{news}"));
        let suites = lockstep_suite::Supplier::new(&caches::folder("suites"), &left_out, &|news| eprintln!("{news}"));
        let _ = lockstep_api::tls::provider().install_default();
        let builds = Vec::from_iter(episodes.iter().map(builds_of));
        for (nth, episode) in episodes.iter_mut().enumerate() {
            let (its, later) = (&builds[nth], &builds[nth + 1..]);
            let resolve = async {
                images.expect_builds(&Vec::from_iter(its.iter().flat_map(|build| build.images.clone())))?;
                if commands == Commands::Run && !its.is_empty() {
                    if supplier.must_build(episode) {
                        suites.forget_files();
                    }
                    supplier.build_images(episode, &mut images)?;
                    if later.iter().any(|other| !other.is_empty() && other != its) {
                        suites.freeze_files(episode)?;
                    }
                }
                supplier.give_node_images(episode)?;
                images.resolve(episode, |news| eprintln!("{news}")).await?;
                supplier.give_files(episode, &mut images).await?;
                if commands == Commands::Run { suites.give_files(episode) } else { Ok(()) }
            };
            resolve.await.map_err(|error| Exit::BAD_INPUT.because(error))?;
        }
        Ok(())
    }
}
