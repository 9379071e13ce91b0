//! What the agent asks of the program, to carry out a fault for pods. The test finds the pods, and their nodes hit them.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, net::IpAddr};

/// The argument after this is an [`Errand`], as JSON.
pub const FLAG: &str = "--pods";
/// The last line of an errand that has found that a packet has met a delay or a table.
pub const MET: &str = "a packet has met it";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Errand {
    /// Prints a [`Found`].
    Find {
        labels: String,
        namespace: Option<String>,
        peers: Option<String>,
        with_volumes: bool,
        with_cordons: bool,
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
    /// Adds to the delay of all that the pod sends. One that takes from it may print [`MET`].
    Delay {
        uid: String,
        by_ns: i64,
    },
    /// Drops a share of the packets between these addresses and the far ones, in a table of this number.
    /// It fails unless this pod has the addresses.
    Drop {
        table: u32,
        uid: String,
        addresses: Vec<IpAddr>,
        far: Far,
        share: f64,
    },
    /// Fails unless each of these has its addresses.
    Confirm {
        sandboxes: Vec<Sandbox>,
    },
    /// Removes such a table, and may print [`MET`].
    Pass {
        table: u32,
    },
    /// These end once a packet has met the delay or the table.
    AwaitDelayed {
        uid: String,
    },
    AwaitFiltered {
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
    /// In the order of their namespaces and names, and without those that may have been replaced already.
    pub pods: Vec<Pod>,
    pub peers: Vec<IpAddr>,
    /// Those of the peers that have networks of their own, by their nodes.
    #[serde(default)]
    pub peers_sandboxes: BTreeMap<String, Vec<Sandbox>>,
    /// The names of such nodes.
    pub cordoned: Vec<String>,
}

/// A pod's network, as the API server has last heard of it. A node that boots hands its addresses out afresh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sandbox {
    pub uid: String,
    pub addresses: Vec<IpAddr>,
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
