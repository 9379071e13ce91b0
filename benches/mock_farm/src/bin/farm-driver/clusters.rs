//! No cluster lives twice or goes back. A client's either goes on, or fails for a cause and leaves no part.

use crate::{ROUND, eventually};
use lockstep_api::{ClusterId, ClusterState, Host, StartRequest};
use lockstep_client::Client;
use lockstep_episode::{Episode, Member};
use mock_farm::{
    Result,
    witness::{self, Step},
};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use tokio::{net::UdpSocket, time::sleep};

pub fn episode(spread: u16) -> Episode {
    let member = |index| Member { verdict: true, ..Member::new(format!("m{index}"), ["true"]) };
    Episode { spread: Some(spread), ..Episode::new("e", (0..spread).map(member).collect()) }
}

/// A client's clusters, with the number of each one's shards.
pub async fn start(client: &Client) -> Vec<(ClusterId, u16)> {
    let mut started = Vec::new();
    for spread in [1, 1, 2] {
        let request = serde_json::json!({ "episode": episode(spread) });
        let request: StartRequest = serde_json::from_value(request).expect("it is a request");
        let start = async || client.start(&request).await.inspect_err(|error| eprintln!("{error}")).ok();
        started.push((eventually("a cluster starts", start).await.id, spread));
    }
    started
}

#[derive(Default)]
pub struct Clusters {
    /// The host that took each.
    steps: Mutex<HashMap<Step, String>>,
    /// The shards that have lately taken one.
    lively: Mutex<BTreeSet<(ClusterId, u16)>>,
}

impl Clusters {
    pub async fn witness(&self, port: u16) -> Result<()> {
        let socket = UdpSocket::bind(("0.0.0.0", port)).await?;
        loop {
            let (step, host) = witness::hear(&socket).await?;
            if let Some(first) = self.steps.lock().insert(step, host.clone()) {
                panic!("a cluster has lived twice: {first} and {host} both took {step:?}");
            }
            self.lively.lock().insert((step.cluster, step.part));
        }
    }

    /// `hosts` are as they were before any fault.
    pub async fn await_all(&self, client: &Client, started: &[(ClusterId, u16)], hosts: &[Host], was_restored: bool) {
        let settled = async || {
            self.lively.lock().clear();
            sleep(ROUND).await;
            let (mut due, mut failures) = (BTreeSet::new(), Vec::new());
            for &(id, parts) in started {
                let status = client.status(id).await.ok()?;
                match status.report {
                    Some(report) => failures.push(report.reason.unwrap_or_default()),
                    None if status.state == ClusterState::Running => due.extend((0..parts).map(|part| (id, part))),
                    None => return None,
                }
            }
            let hosts = client.await_hosts(hosts.len()).await.ok()?;
            (*self.lively.lock() == due).then_some((failures, hosts))
        };
        let (failures, later) = eventually("just the living clusters' parts run", settled).await;
        let has_restarted = !hosts.iter().map(|host| host.pid).eq(later.iter().map(|host| host.pid));
        for reason in &failures {
            let is_due = if reason.starts_with("the farm was restored") { was_restored } else { has_restarted };
            assert!(is_due, "a cluster has failed needlessly: {reason}");
        }
        let steps = self.steps.lock();
        let has_moved = |(step, host): &(&Step, &String)| {
            steps.get(&Step { number: step.number + 1, ..**step }).is_some_and(|next| next != *host)
        };
        let moves = steps.iter().filter(has_moved).count();
        assert!(moves > 0, "no part has moved");
        println!("{} steps were taken once each, with {moves} moves; callers' failures: {failures:?}", steps.len());
    }
}
