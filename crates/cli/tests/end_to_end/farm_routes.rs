//! Results, uploads and snapshots avoid the leader wherever they can.

use crate::support::{
    eventually, files_in,
    nodes::{Nodes, TOKEN, leaver, napper, spawn},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ErrorKind, Object};
use lockstep_client::Client;
use serde_json::Value;

const ON_S3: &[&str] = &["--data", "data", "--objects", "s3://farm/prefix"];
const BYTES: usize = 6_000_000;

fn carried(nodes: &Nodes, controller: usize) -> usize {
    nodes.metric(controller, "lockstep_carried_bytes_total") as usize
}

/// An upload and a result each go in and come out.
fn run_large(nodes: &Nodes, env: &[(&str, &str)]) {
    nodes.shell(&format!("head -c {BYTES} /dev/urandom > given"));
    let episode = "[[member]]\nname = 'm'\nverdict = true\nresults = ['/left']\nfiles = { '/given' = 'given' }\n\
                   command = ['cp', '/given', '/left']";
    let ran = nodes.write("e.toml", episode).command(&["run", "e.toml"]).envs(env.iter().copied()).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    assert_eq!(nodes.shell("cmp given out/e/results/m/left && echo same").trim(), "same");
}

#[tokio::main]
async fn store_and_fetch_snapshot(servers: &str) {
    let (client, object) = (Client::new(servers, TOKEN).unwrap(), Object::Snapshot("one".to_owned()));
    assert_eq!(client.get_object(&object).await.err().unwrap().kind, ErrorKind::NotFound);
    let body = || stream::iter(0..24).map(|nth| Ok(vec![nth; 1 << 20].into())).boxed();
    client.put_object(&object, 24 << 20, body).await.unwrap();
    let whole = async |body: lockstep_api::ByteStream| body.map_ok(Vec::from).try_concat().await.unwrap();
    assert!(whole(client.get_object(&object).await.unwrap()).await == whole(body()).await);
}

#[test]
fn with_s3_the_leader_carries_only_for_those_that_cannot_reach_the_bucket() {
    let mut nodes = Nodes::new(1);
    let _s3 = nodes.s3();
    let (_controller, agent) = (nodes.controller(0, ON_S3), nodes.agent("a", 1));
    run_large(&nodes, &[]);
    store_and_fetch_snapshot(&format!("http://{}", nodes.controller_address(0)));
    assert!(carried(&nodes, 0) < BYTES / 100, "it carried {}", carried(&nodes, 0));

    // Only requests to the bucket go by a proxy.
    let closed = format!("http://{}", nodes.controller_address(1));
    let env = [("http_proxy", closed.as_str()), ("HTTP_PROXY", &closed), ("no_proxy", ""), ("NO_PROXY", "")];
    drop(agent);
    let mut agent = nodes.command(&["agent", "--name", "a", "--data", "a"]);
    agent.envs(env);
    let _agent = spawn(agent);
    run_large(&nodes, &env);
    assert!(carried(&nodes, 0) > 4 * BYTES, "it carried {}", carried(&nodes, 0));
}

#[test]
fn a_signed_url_writes_one_key_once_and_only_a_current_attempt_gets_one() {
    let mut nodes = Nodes::new(1);
    let _s3 = nodes.s3();
    let (_controller, _agent) = (nodes.controller(0, ON_S3), nodes.agent("a", 1));
    let id = nodes.start(&napper("e", 999.0, 0));
    let (farm, key) = (nodes.controller_address(0), format!("v1/results/{id}/output-0.sealed"));
    let ask = || -> Value {
        let headers = format!("-H 'Authorization: Bearer {TOKEN}' -H 'Lockstep-Routes: [\"signed_url\"]'");
        let answer = nodes.shell(&format!("curl -s {headers} 'http://{farm}/v1/link/writable?object={key}&bytes=0'"));
        serde_json::from_str(&answer).unwrap()
    };
    let url = ask()["url"].as_str().unwrap().to_owned();
    assert!(url.contains("X-Amz-Expires=60&"), "{url}");
    let put = |url: &str, header: &str| {
        let curl = format!("curl -s -o /dev/null -w '%{{http_code}}' -X PUT -H '{header}' --data-binary @- '{url}'");
        nodes.shell(&format!("head -c 64 /dev/zero | {curl}"))
    };
    let once = "If-None-Match: *";
    let misuses = [put(&url.replace("output-0", "output-1"), once), put(&url, "Other: 1")];
    assert_eq!(misuses, ["403"; 2]);

    nodes.lockstep(&["rm", &id]).ok();
    assert_eq!(ask()["kind"], "conflict");
    // The write comes after the deletion, unless that is slow, and is then made again.
    eventually("a second write is refused", || (put(&url, once) == "412").then_some(()));
    let is_gone = |answer: &String| answer.ends_with("false");
    eventually("it is deleted", || nodes.get(0, &format!("/v1/link/written?object={key}&bytes=0")).filter(is_gone));
}

#[test]
fn with_a_folder_the_other_controllers_carry() {
    let nodes = Nodes::new(2);
    let [_leader, follower] = [0, 1].map(|nth| nodes.controller(nth, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 1);
    run_large(&nodes, &[]);
    store_and_fetch_snapshot(&format!("http://{}", nodes.controller_address(1)));
    assert!(carried(&nodes, 0) < BYTES / 100, "it carried {}", carried(&nodes, 0));
    drop(follower);
    nodes.run(&leaver("alone", BYTES, 0), &[]).ok();
    assert_eq!(files_in(nodes.path("out/alone/results"))[0].metadata().unwrap().len(), BYTES as u64);
}
