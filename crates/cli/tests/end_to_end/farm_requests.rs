//! Stopping work on a farm, and the requests that it refuses.

use crate::support::nodes::{Nodes, TOKEN, spawn};
use crate::support::{BINARY, eventually};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const SLEEPERS: &str = "[[member]]\nname = 'm'\ncount = 8\ncommand = ['sleep', '999']";

/// The status and body of the answer.
fn request(nodes: &Nodes, method: &str, path: &str, body: &Value) -> (u16, Value) {
    let (url, token) =
        (format!("http://{}/v1/{path}", nodes.controller_address(0)), format!("Authorization: Bearer {TOKEN}"));
    let mut curl =
        nodes.other_command("curl", &["-sS", "--noproxy", "*", "-w", "\n%{http_code}", "-X", method, "-H", &token]);
    let output = curl.args(["-H", "Content-Type: application/json", "-d", &body.to_string(), &url]).output().unwrap();
    let (body, status) = std::str::from_utf8(&output.stdout).unwrap().rsplit_once('\n').unwrap();
    (status.parse().unwrap(), serde_json::from_str(body).unwrap_or_default())
}

pub fn cluster_ids(nodes: &Nodes) -> BTreeSet<String> {
    nodes.lockstep(&["status", "--json"]).json_lines().iter().map(|it| it["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_field_that_the_api_does_not_know_is_refused_by_name() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let id = nodes.write("e.toml", SLEEPERS).lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let mut episode = nodes.lockstep(&["check", "--json", "e.toml"]).json();
    episode["members"][1]["typo"] = 1.into();
    for (method, path, body) in [
        ("POST", format!("clusters/{id}/resume"), json!({"typo": 5})),
        ("POST", format!("clusters/{id}/forks"), json!({"count": 1, "owner": {"name": "a", "lease_ms": 1, "typo": 1}})),
        ("POST", "clusters".to_owned(), json!({"episode": episode})),
        ("PUT", "hosts/a/drain".to_owned(), json!({"drain": true, "typo": 1})),
        ("GET", format!("clusters/{id}/logs?typo=1"), json!({})),
    ] {
        let (status, error) = request(&nodes, method, &path, &body);
        assert!(status == 400 && error["message"].as_str().unwrap().contains("typo"), "{path}: {status} {error}");
    }
    assert_eq!((&nodes.status(&id)["state"], cluster_ids(&nodes).len()), (&"paused".into(), 1));
}

#[test]
fn an_unknown_id_keeps_no_other_cluster_from_being_removed() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let [first, last] = [(); 2].map(|()| nodes.start(SLEEPERS));
    let removed = nodes.lockstep(&["rm", &first, "0123456789abcdef", &last]).exits(2);
    assert!(removed.stdout.lines().eq([&first, &last]) && removed.stderr.contains("0123456789abcdef"), "{removed:?}");
    assert_eq!(cluster_ids(&nodes).len(), 0);
}

#[test]
fn copies_past_the_limit_on_open_files_are_refused_by_name() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agent =
        spawn(nodes.other_command("sh", &["-c", "ulimit -n 1000; exec \"$0\" agent --name a --data a", BINARY]));
    nodes.await_host("a", "state", "up");
    let id = nodes.write("e.toml", SLEEPERS).lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let refusal = nodes.lockstep(&["fork", &id, "--count", "1000", "--paused"]).exits(3).stderr;
    let most = refusal.split_once("limit on open files leaves room for ").expect(&refusal).1.split(' ').next().unwrap();
    assert_eq!(nodes.lockstep(&["fork", &id, "--count", most, "--paused"]).ok().lines().count().to_string(), most);
}

#[test]
fn only_the_clusters_of_an_owner_that_has_gone_expire_even_under_a_later_leader() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let by_hand = nodes.write("e.toml", SLEEPERS).lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let fork = |source: &str, owner: Value| {
        let (_, copies) = request(
            &nodes,
            "POST",
            &format!("clusters/{source}/forks"),
            &json!({"count": 1, "paused": true, "owner": owner}),
        );
        copies[0]["id"].as_str().unwrap().to_owned()
    };
    let [living, dead] = ["living", "dead"].map(|name| fork(&by_hand, json!({"name": name, "lease_ms": 5000})));
    let unowned = fork(&dead, Value::Null);
    drop(controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    eventually("one has expired", || {
        request(&nodes, "PUT", "owners/living", &Value::Null);
        (!cluster_ids(&nodes).contains(&dead)).then_some(())
    });
    assert_eq!(cluster_ids(&nodes), [by_hand, living, unowned].into());
    nodes.await_host("a", "clusters", 3);
}

#[test]
fn a_branch_that_is_removed_or_cancelled_keeps_its_output_so_far() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    let branches: String = ["x", "y", "z"].map(|name| format!("[[branch]]\nname = '{name}'\n")).concat();
    let script = "until grep . /run/lockstep/branch; do sleep 0.05; done; sleep 3000";
    let member = format!("[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', '{script}']");
    nodes.submit("e", &format!("warp = 'off'\nfork_at = '10ms'\n{member}\n{branches}"), &["--jobs", "1"]);
    let await_branch = |name: &str| {
        eventually("the branch has spoken", || {
            let clusters = nodes.lockstep(&["status", "--json"]).json_lines();
            let id = clusters.iter().find(|it| it["name"] == format!("e.{name}"))?["id"].as_str()?.to_owned();
            nodes.lockstep(&["logs", &id]).stdout.ends_with(&format!("{name}\n")).then_some(id)
        })
    };
    nodes.lockstep(&["rm", &await_branch("x")]).ok();
    await_branch("y");
    nodes.lockstep(&["cancel", "e"]).ok();

    let reports = nodes.collect("e", 3);
    assert_eq!(reports.len(), 2);
    for (branch, why) in [("x", "removed"), ("y", "cancelled")] {
        let report = nodes.report(&format!("e.{branch}"));
        assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why), "{report}");
        assert_eq!(nodes.stdout(&format!("e.{branch}"), "m").trim_end(), branch);
    }
    assert_eq!(cluster_ids(&nodes).len(), 0);
}
