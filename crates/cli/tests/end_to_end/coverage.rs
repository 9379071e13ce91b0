//! Searches that go by the edges of instrumented programs.

use crate::support::{Farm, programs::program_episode, repository};
use serde_json::{Value, json};

/// Searches `programs/gates.c`, which a blind branch would crash once in 17 million, and gives its coverage by file.
fn search_gates(flags: &str) -> Value {
    let (scratch, source) = (Farm::up(1), repository("crates/cli/tests/programs/gates.c"));
    scratch.shell(&format!(
        "cc -shared -o libvoidstar.so -DPLACEHOLDER '{0}'; clang {flags} -o program '{0}' -L. -lvoidstar",
        source.display()
    ));
    scratch.write("symbols", "# language = Go\nfile\taddress\nfirst.go\t1\nlast.go\t12\nlast.go\t13\n");
    let episode = program_episode("1h", &[]).replace("files = {", "files = { '/symbols/gates.tsv' = 'symbols',");
    scratch.write("e.toml", format!("{episode}[[sweep]]\nactions = []"));
    let said = scratch.lockstep(&["search", "e.toml", "--first", "--for", "2m", "--batch", "b"]).exits(1).stdout;
    assert!(said.contains("REACHED  EDGES  FILE"), "{said}");
    let status = scratch.lockstep(&["collect", "b", "--out", "later", "--json"]).exits(1).stdout;
    scratch.lockstep(&["replay", "out/e.failure-1"]).exits(1);
    serde_json::from_str::<Value>(&status).unwrap()["edges_by_file"].take()
}

#[test]
fn a_compilers_guards_lead_a_search_through_twelve_draws() {
    let files = search_gates("-g -fsanitize-coverage=trace-pc-guard -fno-sanitize-link-runtime");
    let (name, counts) = files.as_object().unwrap().iter().next().unwrap();
    assert!(name.ends_with("gates.c") && counts["reached"].as_u64() > Some(12), "{files}");
}

#[test]
fn so_do_the_calls_of_an_instrumentor() {
    let files = json!({"first.go": {"reached": 1, "edges": 1}, "last.go": {"reached": 1, "edges": 2}});
    assert_eq!(search_gates("-DNOTIFY"), files);
}
