//! The first frame in each direction, which ties a stream to one cluster and two lives of agents.

use serde::{Deserialize, Serialize};

/// Raised whenever frames or the barrier's messages change.
const VERSION: u32 = 5;

/// One shard of a cluster, on one life of its agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub part: u16,
    pub incarnation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub cluster: String,
    pub from: End,
    pub to: End,
}

impl Route {
    pub fn reversed(&self) -> Self {
        Self { cluster: self.cluster.clone(), from: self.to, to: self.from }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    version: u32,
    route: Route,
    proof: [u8; 32],
}

/// Proves routes. A proof needs no nonce: a route is used once, and off loopback it travels inside TLS.
#[derive(Clone)]
pub struct Key([u8; 32]);

impl Key {
    pub fn new(token: &str) -> Self {
        Self(blake3::derive_key("lockstep peer greeting v1", token.as_bytes()))
    }

    fn proof(&self, route: &Route) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &postcard::to_stdvec(route).expect("routes always serialize"))
    }

    pub fn greet(&self, route: Route) -> Greeting {
        Greeting { version: VERSION, proof: self.proof(&route).into(), route }
    }

    pub fn check(&self, greeting: Greeting) -> Option<Route> {
        // Comparing a `Hash` takes constant time.
        (greeting.version == VERSION && self.proof(&greeting.route) == greeting.proof).then_some(greeting.route)
    }
}
