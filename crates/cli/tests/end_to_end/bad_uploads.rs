//! What no command would send is its sender's error, and costs the farm's nodes little.

use crate::support::nodes::{Nodes, TOKEN, napper};
use crate::support::{Finished, Running, files_in};
use serde_json::{Value, json};
use tar::EntryType::{self, GNULongName, GNUSparse, Symlink};

fn header(kind: EntryType, name: &str, change: impl FnOnce(&mut tar::Header)) -> Vec<u8> {
    let mut header = tar::Header::new_gnu();
    header.set_path(name).unwrap();
    header.set_entry_type(kind);
    header.set_mode(0o755);
    header.set_size(0);
    change(&mut header);
    header.set_cksum();
    header.as_bytes().to_vec()
}

fn link(name: &str, target: &str) -> Vec<u8> {
    header(Symlink, name, |header| header.set_link_name_literal(target).unwrap())
}

fn hole(name: &str, bytes: u64) -> Vec<u8> {
    header(GNUSparse, name, |header| {
        let header = header.as_gnu_mut().unwrap();
        header.set_real_size(bytes);
        header.sparse[0].set_offset(bytes);
        header.sparse[0].set_length(0);
    })
}

fn send(nodes: &Nodes, method: &str, path: &str, body: impl AsRef<[u8]>) -> String {
    let (url, bearer) =
        (format!("http://{}/v1/{path}", nodes.controller_address(0)), format!("Authorization: Bearer {TOKEN}"));
    nodes.write("body", body);
    Finished::of(nodes.other_command("curl", &["-sS", "-X", method, "-H", &bearer, "--json", "@body", &url])).ok()
}

fn upload(nodes: &Nodes, archive: &[u8]) -> Value {
    let digest = blake3::hash(archive).to_string();
    assert_eq!(send(nodes, "PUT", &format!("files/{digest}"), archive), "");
    json!({ "stored": digest })
}

#[track_caller]
fn assert_refused(reply: &str, words: &str) {
    assert!(reply.contains(r#""kind":"bad_input""#) && reply.contains(words), "{reply:.500}");
}

fn peak_mib(node: &Running) -> u64 {
    procfs::process::Process::new(node.0.id() as i32).unwrap().status().unwrap().vmhwm.unwrap() >> 10
}

#[test]
fn an_upload_that_cannot_be_unpacked_in_its_folder_is_bad_input_and_costs_nobodys_cache() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("app/cached", "x").write("e.toml", napper("e", 0.0, 0) + "files = { '/app' = 'app' }");
    nodes.lockstep(&["run", "e.toml"]).ok();
    let mut episode = nodes.lockstep(&["check", "--json", "e.toml"]).json();
    for (archive, words) in [
        ([link("v1/up", ".."), link("v1/up/images", "/nowhere")].concat(), "through a link"),
        (link("images", "/nowhere"), "outside v1"),
        (vec![b'x'; 2000], "cannot unpack"),
        (hole("v1/0", (32 << 30) + 1), "32 GiB of holes"),
        (header(GNULongName, "long", |header| header.set_size(1 << 20)), "too long"),
    ] {
        episode["members"][0]["files"][0]["source"] = upload(&nodes, &archive);
        assert_refused(&send(&nodes, "POST", "clusters", json!({ "episode": episode }).to_string()), words);
    }
    assert!(files_in(nodes.path("a/work/cache")).iter().any(|entry| entry.ends_with("v1/cached")));
}

#[test]
fn a_sparse_recording_an_endless_name_and_a_long_fault_take_little_memory() {
    let nodes = Nodes::new(1);
    let (controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("e.toml", napper("e", 100.0, 0));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "0s"]).ok();
    let before = [&controller, &agent].map(peak_mib);

    let mut episode = nodes.lockstep(&["check", "--json", "e.toml"]).json();
    episode["follow"] = json!({ "recording": upload(&nodes, &hole("v1/0", 1 << 30)), "until_ns": null });
    assert_refused(&send(&nodes, "POST", "clusters", json!({ "episode": episode }).to_string()), "not a recording");
    let saved = [header(GNULongName, "long", |header| header.set_size(100 << 20)), vec![b'a'; 100 << 20]].concat();
    assert_refused(&send(&nodes, "PUT", "snapshots", saved), "not a file that `lockstep save` wrote");
    let fault = |bytes: usize| {
        let action = format!("heal ={}true", " ".repeat(bytes - 10));
        send(&nodes, "POST", &format!("clusters/{id}/faults"), json!({ "action": action }).to_string())
    };
    assert!(fault(256 << 10).contains("clock_ns"));
    assert_refused(&fault((256 << 10) + 1), "256 KiB");
    let after = [&controller, &agent].map(peak_mib);
    assert!(after[0] < before[0] + 80 && after[1] < before[1] + 500, "{before:?}, and then {after:?}");
}

#[test]
fn each_limit_of_a_farm_holds_just_past_its_value() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let id = nodes.write("e.toml", napper("e", 100.0, 0)).lockstep(&["start", "e.toml", "--until", "0s"]).ok();
    let (episode, long) = (nodes.lockstep(&["check", "--json", "e.toml"]).json(), "n".repeat(101));
    let owned = |name, lease_ms| json!({ "episode": episode, "owner": { "name": name, "lease_ms": lease_ms } });
    for (method, path, body, words) in [
        ("PUT", "batches/b", json!({ "episodes": [episode], "repeat": 1_000_001 }), "1000000"),
        ("PUT", &format!("batches/{long}"), json!({ "episodes": [episode], "repeat": 1 }), "100"),
        ("POST", "clusters", owned(&*long, 1000), "100"),
        ("POST", "clusters", owned("me", 600_001), "lease"),
        ("POST", &format!("clusters/{id}/forks"), json!({ "count": 1001, "paused": true }), "1000"),
        ("POST", &format!("clusters/{id}/holds"), json!({ "lease_ms": 600_001 }), "lease"),
        ("PUT", "hosts/a/drain", json!({ "drain": true, "deadline_ms": 604_800_001 }), "deadline"),
    ] {
        assert_refused(&send(&nodes, method, path, body.to_string()), words);
    }
    assert_refused(&send(&nodes, "PUT", "batches/b", vec![b' '; (256 << 20) + 1]), "limit");
    assert!(peak_mib(&controller) < 1024);
}
