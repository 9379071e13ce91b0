//! Why a guest or a cluster cannot go on, through no fault of the episode.

use crate::Ending;
use lockstep_record::Cause;
use std::io;

/// Why a guest is lost. Words alone say what its kernel did wrong.
pub struct Trouble {
    pub cause: Cause,
    pub why: String,
}

impl From<String> for Trouble {
    fn from(why: String) -> Self {
        Self { cause: Cause::Broken, why }
    }
}

impl From<&str> for Trouble {
    fn from(why: &str) -> Self {
        why.to_owned().into()
    }
}

/// The stream to a host has failed, and so has the cluster.
#[derive(Debug, thiserror::Error)]
#[error("lost host {host}: {cause}")]
pub struct Lost {
    pub host: String,
    pub cause: io::Error,
}

impl Lost {
    /// This host may itself have run short, and a peer that talks nonsense is no fault of the network.
    pub fn blame(&self) -> Cause {
        match Cause::of_host(&self.cause) {
            Cause::HostFault if self.cause.kind() != io::ErrorKind::InvalidData => Cause::LostPeer,
            cause => cause,
        }
    }
}

impl From<io::Error> for Ending {
    fn from(error: io::Error) -> Self {
        let lost = error.get_ref().and_then(|inner| inner.downcast_ref::<Lost>());
        Self::failure(lost.map_or_else(|| Cause::of_host(&error), Lost::blame), error)
    }
}
