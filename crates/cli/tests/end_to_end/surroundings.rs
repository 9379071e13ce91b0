//! Commands in a shell that is set up oddly, and what they then say.

use crate::support::{
    BINARY, Finished, Scratch,
    nodes::{Nodes, kill, napper},
};

#[test]
fn doctors_trial_passes_with_a_relative_folder_for_temporary_files() {
    let mut scratch = Scratch::new();
    scratch.shell("mkdir near");
    scratch.set_env("TMPDIR", "near");
    let findings = scratch.lockstep(&["doctor", "--json"]).stdout;
    assert!(findings.contains(r#""check":"a trial episode","ok":true"#), "{findings}");
    assert_eq!(scratch.shell("ls -A near; test ! -e out"), "");
}

#[test]
fn a_limit_on_address_space_is_named_when_a_guest_meets_it() {
    let scratch = Scratch::new();
    scratch.write("e.toml", napper("e", 0.0, 0));
    let run = Finished::of(scratch.other_command("prlimit", &["--as=12000000000", BINARY, "run", "e.toml"])).exits(3);
    assert!(run.stdout.contains("`ulimit -v` limits its address space to 12000000000 bytes"), "{}", run.stdout);
}

#[test]
fn a_host_counts_a_cluster_whose_episode_is_away() {
    let nodes = Nodes::new(1);
    let flags = ["--data", "data", "--objects", "objects"];
    let (mut controller, mut agent) = (nodes.controller(0, &flags), nodes.agent("a", 1));
    let [id, _] = [(); 2].map(|()| nodes.start(&napper("slow", 999.0, 0)));
    nodes.lockstep(&["drain", "a"]).ok();
    kill(&mut controller);
    nodes.shell("mv objects/v1/files away");
    let _controller = nodes.controller(0, &flags);
    nodes.await_host("a", "state", "draining");
    assert_eq!(nodes.host("a").unwrap()["clusters"], 2);
    nodes.lockstep(&["rm", &id]).ok();
    nodes.await_host("a", "clusters", 1);
    assert_eq!(nodes.lockstep(&["status", "--json"]).json()["state"], "unreadable");

    // The other dies with its agent.
    kill(&mut agent);
    let _agent = nodes.agent("a", 1);
    assert_eq!(nodes.host("a").unwrap()["clusters"], 0);
}
