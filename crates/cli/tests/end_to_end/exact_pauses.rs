//! The reply to an order that ends in a pause, while other clients run the cluster whenever it pauses.

use crate::support::nodes::Nodes;
use serde_json::json;
use std::thread;

#[test]
fn a_reply_shows_its_own_pause_though_a_hold_runs_the_cluster_at_once() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1), nodes.agent("b", 1));
    for spread in [1, 2] {
        let members = "member = [{ name = 'm', count = 2, command = ['sleep', '1000'] }]";
        let id = nodes.start(&format!("warp = 'off'\nspread = {spread}\n{members}"));
        let call = |method, path: &str, body| nodes.call(method, &format!("/v1/clusters/{id}{path}"), &body);
        let hold = format!("/holds/{}", call("POST", "/holds", json!({ "lease_ms": 600_000 }))["id"]);
        for _ in 0..15 {
            let until_ns = call("POST", "/pause", json!({}))["clock_ns"].as_u64().unwrap() + 30_000_000;
            let reply = thread::scope(|scope| {
                let resume = scope.spawn(|| call("POST", "/resume", json!({ "until_ns": until_ns })));
                // A run before the resume could pass its time.
                while !resume.is_finished() && call("GET", "", json!({}))["state"] == "paused" {}
                thread::scope(|scope| {
                    for _ in 0..4 {
                        scope.spawn(|| {
                            while !resume.is_finished() {
                                call("PUT", &hold, json!({ "lease_ms": 600_000, "run": true }));
                            }
                        });
                    }
                });
                resume.join().unwrap()
            });
            assert_eq!((&reply["state"], &reply["clock_ns"]), (&json!("paused"), &json!(until_ns)), "{spread} hosts");
        }
    }
}
