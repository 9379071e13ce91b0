//! Teams that share a farm each have their own batches, clusters, uploads and base runs.

use crate::support::nodes::{Nodes, kill, napper};
use crate::support::{Farm, Finished, Running, Scratch};
use crate::{farm_search, kept_trunks};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

pub const ALL: &str = "submit,read,exec";
const SLEEPER: &str = "warp = 'off'\n[[member]]\nname = 'm'\ncommand = ['sh', '-c', 'echo up; sleep 1h']\n";

pub fn new_token(farm: &Scratch, team: &str, can: &str) -> String {
    farm.lockstep(&["token", "create", "--team", team, "--can", can]).ok()
}

fn command(farm: &Scratch, token: &str, args: &[&str]) -> Command {
    let mut command = farm.command(args);
    command.env("LOCKSTEP_TOKEN", token).env("XDG_CACHE_HOME", farm.path(token));
    command
}

pub fn as_holder(farm: &Scratch, token: &str, args: &[&str]) -> Finished {
    Finished::of(command(farm, token, args))
}

fn listed(finished: Finished, key: &str) -> Value {
    finished.json_lines().iter().map(|line| line[key].clone()).collect()
}

fn curl(nodes: &Nodes, token: &str, method: &str, path: &str, body: &Value) -> Value {
    let (url, bearer) =
        (format!("http://{}/v1/{path}", nodes.controller_address(0)), format!("Authorization: Bearer {token}"));
    Finished::of(nodes.other_command("curl", &["-sS", "-X", method, "-H", &bearer, "--json", &body.to_string(), &url]))
        .json()
}

#[test]
fn names_clusters_tokens_and_shares_are_each_teams_own_under_a_later_leader_too() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let _agent = nodes.agent("a", 1);
    let [a, b, gone] = ["a", "b", "b"].map(|team| new_token(&nodes, team, ALL));
    let watcher = new_token(&nodes, "c", "read-all");
    nodes.lockstep(&["teams", "a", "--weight", "3"]).ok();
    nodes.lockstep(&["teams", "a", "--max-cores", "9"]).ok();
    nodes.lockstep(&["token", "revoke", &gone]).ok();
    nodes.write("0.toml", napper("e", 0.0, 0)).write("1.toml", napper("e", 0.0, 1)).write("s.toml", SLEEPER);
    as_holder(&nodes, &a, &["run", "0.toml", "--batch", "night"]).exits(0);
    as_holder(&nodes, &b, &["run", "1.toml", "--batch", "night"]).exits(1);
    nodes.lockstep(&["run", "0.toml", "--batch", "night"]).exits(0);
    let [ended, live] = ["0.toml", "s.toml"].map(|file| as_holder(&nodes, &a, &["start", file]).ok());
    as_holder(&nodes, &a, &["wait", &ended]).ok();
    let copy = as_holder(&nodes, &a, &["fork", &live]).ok();

    for _ in 0..2 {
        let [batches, clusters] = [["batches", "--json"], ["status", "--json"]];
        assert_eq!(listed(nodes.lockstep(&batches), "id"), json!(["night@a", "night@b", "night"]));
        assert_eq!(
            listed(as_holder(&nodes, &watcher, &batches), "id"),
            json!(["night@a", "night@b", "night@operator"])
        );
        assert_eq!(listed(as_holder(&nodes, &b, &batches), "id"), json!(["night"]));
        assert_eq!(listed(as_holder(&nodes, &a, &clusters), "team"), json!(["a", "a", "a"]));
        assert_eq!(listed(as_holder(&nodes, &b, &clusters), "team"), json!([]));
        as_holder(&nodes, &a, &["collect", "night"]).exits(0);
        as_holder(&nodes, &watcher, &["collect", "night@b"]).exits(1);
        for id in [&ended, &live, &copy] {
            as_holder(&nodes, &a, &["status", id]).ok();
            assert!(as_holder(&nodes, &b, &["rm", id]).exits(2).stderr.contains("no cluster has the id"));
        }
        assert!(as_holder(&nodes, &gone, &batches).exits(2).stderr.contains("revoked"));
        let share = as_holder(&nodes, &a, &["teams", "--json"]).json();
        assert_eq!([&share["weight"], &share["max_cores"], &share["clusters"]], [3, 9, 2]);
        assert_eq!(listed(nodes.lockstep(&["token", "list", "--json"]), "team"), json!(["a", "b", "c"]));
        kill(&mut controller);
        controller = nodes.controller(0, &["--data", "data"]);
    }
    nodes.shell(&format!("! grep -r -e {} data", &a[a.len() - 20..]));
    assert!(as_holder(&nodes, &a, &["agent", "--data", "x"]).exits(2).stderr.contains("this is a team's"));
}

#[test]
fn a_team_that_knows_the_digest_of_anothers_upload_cannot_use_it() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let [a, b] = ["a", "b"].map(|team| new_token(&nodes, team, ALL));
    nodes.write("secret", "x").write("e.toml", napper("e", 0.0, 0) + "files = { '/secret' = 'secret' }");
    let id = as_holder(&nodes, &a, &["start", "e.toml", "--until", "0s"]).ok();
    let mut episode = curl(&nodes, &a, "POST", &format!("clusters/{id}/recording"), &Value::Null);
    episode["follow"] = Value::Null;
    let digest = episode["members"][0]["files"][0]["source"]["stored"].as_str().unwrap();
    let tries = |token| {
        let present = curl(&nodes, token, "GET", &format!("files/{digest}/present"), &Value::Null);
        let started = curl(&nodes, token, "POST", "clusters", &json!({ "episode": episode }));
        let queued = curl(&nodes, token, "PUT", "batches/b", &json!({ "episodes": [episode], "repeat": 1 }));
        json!([present, started["message"], queued["message"]])
    };
    let refusal = format!("the file {digest} has not been uploaded");
    assert_eq!([tries(&a), tries(&b)], [json!([true, null, null]), json!([false, refusal, refusal])]);
    as_holder(&nodes, &b, &["run", "e.toml"]).ok();
    assert_eq!(tries(&b), json!([true, null, null]));
}

#[test]
fn a_trunk_serves_only_the_team_that_booted_it() {
    let farm = Farm::up(1);
    let [a, b] = ["a", "b"].map(|team| new_token(&farm, team, "submit,read"));
    let file = kept_trunks::write(&farm, "e", &kept_trunks::plain("e"));
    let boots = [&a, &b, &a, &b].map(|token| {
        as_holder(&farm, token, &["run", &file]).ok();
        kept_trunks::draws(&farm, "e").0
    });
    assert!(boots[0] != boots[1] && boots[..2] == boots[2..], "{boots:?}");
}

#[test]
fn a_team_can_search_replay_save_and_enter_with_its_own_token() {
    let farm = Farm::up(2);
    let token = new_token(&farm, "a", ALL);
    let team = |args: &[&str]| as_holder(&farm, &token, args);
    farm.write("f", "kept")
        .write("e.toml", farm_search::EPISODE.replace("verdict = true", "verdict = true\nfiles = { '/f' = 'f' }"));
    team(&["search", "e.toml", "--for", "1h", "--first"]).exits(1);
    team(&["replay", "out/e.failure-1", "--out", "again"]).exits(1);
    let id = team(&["replay", "out/e.failure-1", "--until", "500ms"]).ok();
    team(&["save", &id, "saved"]).ok();
    let other = new_token(&farm, "b", ALL);
    let id = as_holder(&farm, &other, &["start", "saved"]).ok();
    assert_eq!(as_holder(&farm, &other, &["exec", &id, "watcher", "--", "cat", "/f"]).ok(), "kept");
    let refused = as_holder(&farm, &new_token(&farm, "b", "submit,read"), &["exec", &id, "watcher", "--", "true"]);
    assert!(refused.stderr.contains("lacks the right `exec`"), "{refused:?}");
}

#[test]
fn revoking_a_token_cuts_its_open_streams_through_any_controller() {
    let nodes = Nodes::new(2);
    let _controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 1);
    let [token, spare] = [(); 2].map(|()| new_token(&nodes, "a", ALL));
    let id = as_holder(nodes.write("s.toml", SLEEPER), &token, &["start", "s.toml"]).ok();
    let mut open = Vec::new();
    for server in [0, 1].map(|index| format!("http://{}", nodes.controller_address(index))) {
        for args in [&["logs", &id, "--follow"][..], &["exec", &id, "m", "--", "sh", "-c", "echo up; sleep 1h"]] {
            let mut command = command(&nodes, &token, args);
            command.env("LOCKSTEP_SERVER", &server).stdout(Stdio::piped()).stderr(Stdio::piped());
            let mut running = Running(command.spawn().unwrap());
            let mut lines = BufReader::new(running.0.stdout.take().unwrap()).lines();
            assert!(lines.next().unwrap().unwrap().ends_with("up"));
            open.push((running, lines));
        }
    }
    nodes.lockstep(&["token", "revoke", &token]).ok();
    for (running, _) in &mut open {
        let said = std::io::read_to_string(running.0.stderr.take().unwrap()).unwrap();
        assert!(running.0.wait().unwrap().code() == Some(2) && said.contains("revoked"), "{said}");
    }
    assert_eq!(as_holder(&nodes, &spare, &["status", &id, "--json"]).json()["state"], "running");
}

#[test]
fn a_restored_backup_brings_no_revoked_token_back() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--objects", "objects"]);
    let [kept, revoked] = [(); 2].map(|()| new_token(&nodes, "a", ALL));
    nodes.lockstep(&["backup", "--objects", "objects", "copy"]).ok();
    nodes.lockstep(&["token", "revoke", &revoked]).ok();
    drop(controller);
    nodes.lockstep(&["restore", "--objects", "objects", "copy"]).ok();
    let _controller = nodes.controller(0, &["--objects", "objects"]);
    assert_eq!([&kept, &revoked].map(|token| as_holder(&nodes, token, &["batches"]).code), [Some(0), Some(2)]);
}

#[test]
fn a_token_that_reads_all_gives_its_team_nothing_by_a_recording_or_a_replay() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let [red, auditor, blue] =
        [("red", ALL), ("blue", "submit,read-all"), ("blue", "read")].map(|(team, can)| new_token(&nodes, team, can));
    nodes.write("secret", "x").write("e.toml", napper("e", 0.0, 0) + "files = { '/secret' = 'secret' }");
    let recording_of = |token, id: &str| {
        as_holder(&nodes, token, &["wait", id]).ok();
        curl(&nodes, token, "POST", &format!("clusters/{id}/recording"), &Value::Null)
    };
    let holds = |token, episode: &Value| {
        let sources = [&episode["members"][0]["files"][0]["source"], &episode["follow"]["recording"]];
        let paths = sources.map(|source| format!("files/{}/present", source["stored"].as_str().unwrap()));
        paths.map(|path| curl(&nodes, token, "GET", &path, &Value::Null))
    };
    let reds = recording_of(&auditor, &as_holder(&nodes, &red, &["start", "e.toml"]).ok());
    assert_eq!([holds(&auditor, &reds), holds(&blue, &reds)], [[true; 2], [false; 2]]);
    let replay = curl(&nodes, &auditor, "POST", "clusters", &json!({ "episode": reds }));
    assert_eq!(holds(&blue, &recording_of(&blue, replay["id"].as_str().unwrap())), [false, true]);
}

#[test]
fn the_operator_keeps_its_forks_of_a_teams_cluster() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let red = new_token(&nodes, "red", ALL);
    let source = as_holder(nodes.write("e.toml", SLEEPER), &red, &["start", "e.toml", "--until", "0s"]).ok();
    nodes.lockstep(&["fork", &source, "--paused"]).ok();
    let request = json!({ "count": 1, "paused": true, "owner": { "name": "me", "lease_ms": 10_000 } });
    let [operators, teams] = [crate::support::nodes::TOKEN, &red].map(|token| {
        let copies = curl(&nodes, token, "POST", &format!("clusters/{source}/forks"), &request);
        format!("clusters/{}", copies[0]["id"].as_str().unwrap())
    });
    let is_gone = |path| curl(&nodes, &red, "GET", path, &Value::Null)["kind"] == "not_found";
    crate::support::eventually("the end of the team's own lease", || {
        nodes.ask(0, "PUT", "/v1/owners/me").filter(|_| is_gone(&teams))
    });
    assert!(!is_gone(&operators));
}

#[test]
fn forward_needs_only_the_right_to_enter_and_ends_with_its_cluster() {
    let farm = Farm::up(1);
    let [usual, enters] = [ALL, "exec"].map(|can| new_token(&farm, "red", can));
    farm.write("e.toml", "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '9']\n");
    let id = as_holder(&farm, &usual, &["start", "e.toml", "--until", "1s"]).ok();
    as_holder(&farm, &enters, &["forward", &id, "other:80"]).exits(2);
    let mut forward =
        Running(command(&farm, &enters, &["forward", &id, "m:80"]).stdout(Stdio::piped()).spawn().unwrap());
    assert!(BufReader::new(forward.0.stdout.take().unwrap()).lines().next().unwrap().unwrap().starts_with("127."));
    as_holder(&farm, &usual, &["resume", &id]).ok();
    assert!(forward.0.wait().unwrap().success());
}

#[test]
fn only_its_own_team_hears_that_a_result_is_damaged() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let [red, blue] = ["red", "blue"].map(|team| new_token(&nodes, team, ALL));
    let lines = as_holder(nodes.write("e.toml", napper("e", 0.0, 0)), &red, &["run", "e.toml", "--json"]).json_lines();
    let id = lines[0]["cluster"].as_str().unwrap();
    nodes.shell(&format!("printf XXXX | dd of=$(find data -path '*/{id}/ending*') bs=1 seek=100 conv=notrunc"));
    let kinds =
        [red, blue].map(|token| curl(&nodes, &token, "GET", &format!("clusters/{id}"), &Value::Null)["kind"].take());
    assert_eq!(kinds, ["damaged", "not_found"]);
}

#[test]
fn a_pasted_token_is_revoked_or_at_least_not_repeated() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let token = new_token(&nodes, "red", ALL);
    assert!(!nodes.lockstep(&["token", "revoke", &format!("'{token}'")]).exits(2).stderr.contains(&token));
    nodes.lockstep(&["token", "revoke", &format!("{token} ")]).ok();
    assert!(as_holder(&nodes, &token, &["batches"]).exits(2).stderr.contains("revoked"));
}

#[test]
fn a_capped_teams_paused_trunks_give_way_and_still_get_their_verdicts() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agent = nodes.agent("a", 4);
    let [red, blue] = ["red", "blue"].map(|team| new_token(&nodes, team, ALL));
    nodes.lockstep(&["teams", "red", "--max-cores", "2"]).ok();
    let own = as_holder(nodes.write("own.toml", SLEEPER), &red, &["start", "own.toml", "--until", "0s"]).ok();
    let members = |count, nth| {
        format!("[[member]]\nname = 'm'\ncount = {count}\nverdict = true\ncommand = ['sleep', '2{nth}']\n")
    };
    let branches = String::from_iter((0..1000).map(|nth| format!("[[branch]]\nname = 'b{nth}'\n")));
    for nth in 0..3 {
        nodes.write("red.toml", format!("fork_at = '1s'\n{}{branches}", members(1, nth)));
        as_holder(&nodes, &red, &["run", "red.toml", "--fresh", "--batch", &format!("r{nth}"), "--detach"]).ok();
    }
    (0..3).for_each(|nth| nodes.await_verdicts(&format!("r{nth}@red"), 1));
    nodes.lockstep(&["teams", "red", "--max-cores", "1"]).ok();
    // With such caps it needs a host that has nothing else from the queue.
    as_holder(
        nodes.write("blue.toml", members(16, 0) + "memory = '1024GiB'"),
        &blue,
        &["run", "blue.toml", "--batch", "b", "--detach"],
    )
    .ok();
    crate::support::eventually("the other team's verdict", || (nodes.batch("b@blue")["passed"] == 1).then_some(()));
    nodes.lockstep(&["rm", &own]).ok();
    for batch in (0..3).map(|nth| format!("r{nth}@red")) {
        nodes.await_verdicts(&batch, 1);
        nodes.lockstep(&["cancel", &batch]).ok();
    }
}

#[test]
fn revoking_a_token_ends_its_lifeline_on_a_follower() {
    let nodes = Nodes::new(2);
    let _controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let token = new_token(&nodes, "red", ALL);
    let follower = 1 - nodes.leader(&[0, 1]);
    crate::support::eventually("a follower", || {
        nodes.get(follower, "/readyz").filter(|said| said.contains("following"))
    });
    let mut lifeline = std::net::TcpStream::connect(nodes.controller_address(follower)).unwrap();
    lifeline.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    let request = format!("GET /v1/lifelines/1 HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer {token}\r\n\r\n");
    std::io::Write::write_all(&mut lifeline, request.as_bytes()).unwrap();
    let mut lines = BufReader::new(lifeline).lines();
    assert!(lines.next().unwrap().unwrap().contains("200"));
    nodes.lockstep(&["token", "revoke", &token]).ok();
    assert!(lines.all(|line| line.is_ok()));
}

#[test]
fn signing_out_of_the_page_ends_every_copy_of_that_cookie_and_no_other_session() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let (token, page) = (new_token(&nodes, "red", "read"), nodes.controller_address(0));
    let curl = |words: String| nodes.shell(&format!("curl -sS -o /dev/null -w '%{{http_code}}' {words}"));
    let statuses = || ["one", "other"].map(|jar| curl(format!("-b {jar} {page}/batches")));
    assert_eq!(["one", "other"].map(|jar| curl(format!("-c {jar} -d token={token} {page}/sign-in"))), ["303"; 2]);
    assert_eq!(statuses(), ["200", "200"]);
    curl(format!("-b one -X POST {page}/sign-out"));
    assert_eq!(statuses(), ["401", "200"]);
}

#[test]
fn streams_of_an_earlier_term_of_the_same_controller_miss_no_revocation_and_no_move() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--objects", "objects"]), nodes.agent("a", 1), nodes.agent("b", 1));
    let token = new_token(&nodes, "red", ALL);
    let member = crate::support::members::verdict_member("m", &["sh", "-c", "echo up; sleep 1h; echo after"]);
    nodes.write("e.toml", format!("limit = '1d'\n{member}"));
    let id = as_holder(&nodes, &token, &["start", "e.toml", "--until", "1s"]).ok();
    let begun = |mut command: std::process::Command| {
        let mut running = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(running.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "up");
        (running, lines)
    };
    let (_follower, followed) = begun(nodes.command(&["logs", &id, "m", "--follow"]));
    let (mut shell, _output) =
        begun(command(&nodes, &token, &["exec", &id, "m", "--", "sh", "-c", "echo up; sleep 1h"]));

    nodes.shell("mv objects away");
    crate::support::eventually("the end of the term", || nodes.get(0, "/readyz").filter(|said| said.contains(" 503 ")));
    nodes.shell("mv -T away objects");
    nodes.leader(&[0]);
    nodes.lockstep(&["token", "revoke", &token]).ok();
    crate::support::eventually("the shell is cut", || shell.0.try_wait().unwrap());
    ["a", "b"].into_iter().for_each(|host| nodes.await_host(host, "state", "up"));
    nodes.lockstep(&["drain", &nodes.host_of(&id, 0), "--wait"]).ok();
    assert_eq!(nodes.finish(&id)["outcome"], "pass");
    assert_eq!(Vec::from_iter(followed), ["after"]);
}

#[test]
fn a_team_collects_a_batch_that_the_operator_submitted_for_it() {
    let farm = Farm::up(1);
    let red = new_token(&farm, "red", ALL);
    farm.write("f", "text").write("e.toml", napper("e", 0.0, 0) + "files = { '/f' = 'f' }");
    farm.lockstep(&["run", "e.toml", "--batch", "b@red", "--detach"]).ok();
    as_holder(&farm, &red, &["collect", "b"]).ok();
}
