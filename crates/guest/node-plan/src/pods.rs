//! What the agent asks of the program, to carry out a fault for pods. The test finds the pods, and their nodes hit them.

use serde::{Deserialize, Serialize};
use std::net::IpAddr;

/// The argument after this is an [`Errand`], as JSON.
pub const FLAG: &str = "--pods";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Errand {
    /// Prints a [`Found`].
    Find {
        labels: String,
        namespace: Option<String>,
        peers: Option<String>,
        with_volumes: bool,
    },
    Delete {
        namespace: String,
        name: String,
        uid: String,
    },
    Evict {
        namespace: String,
        name: String,
        uid: String,
    },
    Drain {
        node: String,
    },
    Uncordon {
        node: String,
    },
    /// This and those below run on the pod's node.
    Kill {
        uid: String,
    },
    Freeze {
        uid: String,
        is_frozen: bool,
    },
    /// Adds to the delay of all that the pod sends.
    Delay {
        uid: String,
        by_ns: i64,
    },
    /// Drops a share of the packets between these addresses and the far ones, in a table of this number.
    Drop {
        table: u32,
        addresses: Vec<IpAddr>,
        far: Far,
        share: f64,
    },
    /// Removes such a table.
    Pass {
        table: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Far {
    Only(Vec<IpAddr>),
    AllBut(Vec<IpAddr>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// In the order of their namespaces and names.
    pub pods: Vec<Pod>,
    pub peers: Vec<IpAddr>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pod {
    pub namespace: String,
    pub name: String,
    /// As the API server knows it, and as the container runtime does.
    pub uids: [String; 2],
    pub node: String,
    /// A container of it runs, and it is not being deleted.
    pub is_running: bool,
    /// None if it has its node's network.
    pub addresses: Vec<IpAddr>,
    /// The folders of its persistent volumes, on its node.
    pub volumes: Vec<String>,
}
