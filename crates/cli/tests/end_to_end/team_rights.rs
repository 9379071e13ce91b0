//! Every route against every kind of token.

use crate::support::nodes::{Nodes, TOKEN, napper};
use crate::teams::{as_holder, new_token};
use serde_json::Value;
use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
};

/// A column for each token: the batch's and the cluster's own team with only `submit`, `read`, `exec` and `read-all`;
/// another team with the first three of those, and with all four.
/// `y` is let in, `n` gets 403, and `-` gets 404. The operator is always let in, and a wrong or revoked token never.
const TABLE: &str = "
y y y y  y y  GET /v1/ping
y y y y  y y  GET /v1/token
y y y y  y y  GET /v1/lifelines/{number}
n n n y  n y  GET /metrics
n y n y  y y  GET /v1/hosts
n n n n  n n  PUT /v1/hosts/{name}/drain
n y n y  y y  GET /v1/teams
n n n n  n n  PUT /v1/teams/{name}
n n n n  n n  GET /v1/tokens
n n n n  n n  POST /v1/tokens
n n n n  n n  DELETE /v1/tokens/{id}
y y y y  y y  GET /v1/files/{digest}/present
n y n y  - y  GET /v1/files/{digest}
y n n n  y y  PUT /v1/files/{digest}
y n n n  y y  PUT /v1/snapshots
y n n n  y y  PUT /v1/owners/{name}
y n n n  y y  POST /v1/claims
n y n y  y y  GET /v1/batches
n y n y  - y  GET /v1/batches/{id}
n y n y  - y  GET /v1/batches/{id}/verdicts
n y n y  - y  GET /v1/batches/{id}/failures
n y n y  - y  GET /v1/batches/{id}/search
n y n y  - y  GET /v1/batches/{id}/episodes/{index}
y n n n  - n  PUT /v1/batches/{id}
y n n n  - n  POST /v1/batches/{id}/cancel
y n n n  - n  DELETE /v1/batches/{id}
n y n y  y y  GET /v1/clusters
y n n n  y y  POST /v1/clusters
n y n y  - y  GET /v1/clusters/{id}
n y n y  - y  GET /v1/clusters/{id}/wait
n y n y  - y  GET /v1/clusters/{id}/record
n y n y  - y  GET /v1/clusters/{id}/logs
n y n y  - y  GET /v1/clusters/{id}/warps
n y n y  - y  GET /v1/clusters/{id}/output
n y n y  - y  POST /v1/clusters/{id}/recording
y n n n  - n  POST /v1/clusters/{id}/pause
y n n n  - n  GET /v1/clusters/{id}/pause
y n n n  - n  POST /v1/clusters/{id}/resume
y n n n  - n  POST /v1/clusters/{id}/forks
y n n n  - n  POST /v1/clusters/{id}/faults
y n y n  - n  POST /v1/clusters/{id}/holds
y n y n  - n  PUT /v1/clusters/{id}/holds/{hold}
y n y n  - n  DELETE /v1/clusters/{id}/holds/{hold}
n n y n  - n  GET /v1/clusters/{id}/snapshot
n n y n  - n  GET /v1/clusters/{id}/members/{member}/exec
n n y n  - n  GET /v1/clusters/{id}/members/{member}/files
n n y n  - n  GET /v1/clusters/{id}/members/{member}/ports
n n y n  - n  GET /v1/clusters/{id}/members/{member}/ports/{port}
n n y n  - n  GET /v1/clusters/{id}/members/{member}/cores/{pid}
y n n n  - n  DELETE /v1/clusters/{id}
n y n y  y y  GET /hosts
n y n y  y y  GET /batches
n y n y  y y  GET /history
n y n y  - y  GET /batches/{id}
n y n y  - y  GET /batches/{id}/episodes
n y n y  - y  GET /episodes/{id}
n y n y  - y  GET /episodes/{id}/file?name=m.stdout
n n n n  n n  GET /v1/link/{number}
n n n n  n n  POST /v1/link/trunks
n n n n  n n  GET /v1/link/streams/{number}
n n n n  n n  PUT /v1/link/results/{id}/0/output
n n n n  n n  GET /v1/link/files/{digest}
n n n n  n n  POST /v1/link/files/{digest}
n n n n  n n  GET /v1/link/files/{digest}/0/1
n n n n  n n  GET /v1/link/parcels/1/1
n n n n  n n  PUT /v1/link/parcels/1/{id}/record/1
n n n n  n n  GET /v1/link/writable
n n n n  n n  GET /v1/link/written
n n n n  n n  GET /v1/link/snapshots/{name}
n n n n  n n  PUT /v1/link/snapshots/{name}
n n n n  n n  GET /v1/link/objects/v1/files/{digest}
n n n n  n n  PUT /v1/link/objects/v1/files/{digest}
n n n n  n n  GET /v1/link/moves/{id}/0
n n n n  n n  GET /v1/link/moves/{id}/0/0
n n n n  n n  PUT /v1/link/leaving/{name}
";

fn status(address: &str, token: &str, request: &str) -> u16 {
    let (mut stream, mut line) = (TcpStream::connect(address).unwrap(), String::new());
    let request = format!("{request} HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    BufReader::new(stream).read_line(&mut line).unwrap();
    line[9..12].parse().unwrap()
}

#[test]
fn the_table_has_every_route_of_the_api() {
    let api = Nodes::new(0).lockstep(&["controller", "--print-openapi"]).json();
    let listed = BTreeSet::from_iter(TABLE.trim().lines().map(|row| &row[14..]));
    for (path, methods) in api["paths"].as_object().unwrap() {
        for route in methods.as_object().unwrap().keys().map(|method| format!("{} {path}", method.to_uppercase())) {
            assert!(listed.contains(&*route), "{route} needs a row here, and its right in the controller's rights.rs");
        }
    }
}

#[test]
fn each_token_gets_what_the_table_says_from_the_leader_and_from_a_follower() {
    let nodes = Nodes::new(2);
    let _controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 1);
    let own = ["submit", "read", "exec", "read-all"].map(|can| new_token(&nodes, "own", can));
    let others = ["submit,read,exec", "submit,read,exec,read-all"];
    let others = [0, 1].map(|nth| new_token(&nodes, &format!("other{nth}"), others[nth]));
    let [maker, revoked] = [(); 2].map(|()| new_token(&nodes, "own", "submit,read,exec,read-all"));
    nodes.lockstep(&["token", "revoke", &revoked]).ok();
    let forged = format!("{}AAAAAAAA", &maker[..maker.len() - 8]);

    nodes.write("secret", "x").write("e.toml", napper("e", 0.0, 0) + "files = { '/secret' = 'secret' }");
    let make = || {
        as_holder(&nodes, &maker, &["run", "e.toml", "--batch", "b", "--out", "out"]).ok();
        let id = as_holder(&nodes, &maker, &["start", "e.toml"]).ok();
        as_holder(&nodes, &maker, &["wait", &id]).ok();
        id
    };
    let mut cluster = make();
    nodes.write("s.toml", crate::farm_search::EPISODE);
    as_holder(&nodes, &maker, &["search", "s.toml", "--for", "1ms", "--batch", "s", "--detach"]).ok();
    let episode: Value = nodes.call("POST", &format!("/v1/clusters/{cluster}/recording"), &Value::Null);
    let digest = episode["members"][0]["files"][0]["source"]["stored"].as_str().unwrap();

    for (row, address) in TABLE.trim().lines().flat_map(|row| [0, 1].map(|nth| (row, nodes.controller_address(nth)))) {
        let cells = own.iter().chain(&others).map(String::as_str).zip(row[..14].split_whitespace());
        let strangers = ["", "wrong", &forged, &revoked].map(|token| (token, "?"));
        for (column, (token, expected)) in cells.chain(strangers).chain([(TOKEN, "y")]).enumerate() {
            let id = if row.ends_with("/search") {
                "s@own"
            } else if row.contains("/batches/") {
                "b@own"
            } else {
                &cluster
            };
            let words = row[14..].replace("{id}", id).replace("{digest}", digest).replace("{member}", "m");
            let words = words.replace("{index}", "0");
            let words = Vec::from_iter(words.split('/').map(|word| if word.starts_with('{') { "1" } else { word }));
            let got = match status(&address, token, &words.join("/")) {
                401 => "?",
                403 => "n",
                // Nothing is hidden from the operator, who asks for some things that do not exist.
                404 if token != TOKEN => "-",
                _ => "y",
            };
            assert_eq!(got, expected, "column {column} of: {row}");
            if got == "y" && row.contains("DELETE") && row.ends_with("{id}") {
                cluster = make();
            }
        }
    }
}
