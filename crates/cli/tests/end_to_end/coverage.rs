//! Searches that go by the edges of instrumented programs.

use crate::support::{Farm, REPEATABLE, Scratch, programs::program_episode, repository};
use lockstep_voidstar::{LOG_OFFSET, MAP_BYTES, MAP_KEY, MODULE_KEY};
use serde_json::{Value, json};

/// Searches `programs/gates.c`, which a blind branch would crash once in 17 million, and gives its coverage by file, and what it printed.
fn search_gates(flags: &str, how: &[&str]) -> (Value, String) {
    let (scratch, source) = (Farm::up(1), repository("crates/cli/tests/programs/gates.c"));
    scratch.shell(&format!(
        "cc -shared -o libvoidstar.so -DPLACEHOLDER '{0}'; clang {flags} -o program '{0}' -L. -lvoidstar",
        source.display()
    ));
    scratch.write("symbols", "# language = Go\nfile\taddress\nfirst.go\t1\nlast.go\t12\nlast.go\t13\n");
    let episode = program_episode("1h", &[]).replace("files = {", "files = { '/symbols/gates.tsv' = 'symbols',");
    scratch.write("e.toml", format!("{episode}[[sweep]]\nactions = []"));
    let said =
        scratch.lockstep(&[&["search", "e.toml", "--first", "--for=1h", "--batch=b"], how].concat()).exits(1).stdout;
    assert!(said.contains("REACHED  EDGES  FILE"), "{said}");
    let status = scratch.lockstep(&["collect", "b", "--out", "later", "--json"]).exits(1).stdout;
    let mut status: Value = status.parse().unwrap();
    // It takes about 900.
    assert!(status["branches"].as_u64().unwrap() < 4_000, "{said}");
    scratch.lockstep(&["replay", "out/e.failure-1"]).exits(1);
    (status["edges_by_file"].take(), said)
}

#[test]
fn a_compilers_guards_lead_a_search_through_twelve_draws() {
    let (files, said) = search_gates("-g -fsanitize-coverage=trace-pc-guard -fno-sanitize-link-runtime", REPEATABLE);
    let (name, counts) = files.as_object().unwrap().iter().next().unwrap();
    // Which gates it ever fails at is a matter of luck, but every edge that it reached is in that file.
    let all = format!(": {} of ", counts["reached"]);
    let has_all = said.lines().any(|line| line.contains(&all) && line.ends_with("edges reached"));
    assert!(name.ends_with("gates.c") && has_all, "{files}\n{said}");
}

/// Without pruning, the way to the crash alone has an edge for each gate, whichever gates a branch ever fails at.
#[test]
fn a_search_counts_an_edge_for_each_gate_that_it_passed() {
    let (files, _) =
        search_gates("-g -fsanitize-coverage=trace-pc-guard,no-prune -fno-sanitize-link-runtime", REPEATABLE);
    let (name, counts) = files.as_object().unwrap().iter().next().unwrap();
    assert!(name.ends_with("gates.c") && counts["reached"].as_u64() > Some(12), "{files}");
}

#[test]
fn so_do_the_calls_of_an_instrumentor() {
    let files = json!({"first.go": {"reached": 1, "edges": 1}, "last.go": {"reached": 1, "edges": 2}});
    assert_eq!(search_gates("-DNOTIFY", &["--seed=1"]).0, files);
}

/// A turn may end between the two steps of logging an edge. This program takes them itself, and sleeps there.
#[test]
fn an_edge_counts_though_its_thread_was_stopped_as_it_logged_it() {
    let source = format!(
        "long syscall(long, ...), sleep(int), *mmap(long, long, int, int, long, long);
        int main(void) {{
            long *map = mmap(0, {MAP_BYTES}, 3, 1, syscall(184, {MAP_KEY}L), 0);
            long first = syscall(184, {MODULE_KEY}L, 3L, \"gates\", 0L);
            map[0] = 1;
            sleep(9);
            map[{LOG_OFFSET} / 8] = 1 << 24 | first;
            return 1;
        }}"
    );
    let scratch = Scratch::new();
    scratch.write("program.c", source).shell("cc -o program program.c");
    scratch.write("e.toml", program_episode("1h", &[]) + "[[sweep]]\nactions = []");
    let said = scratch.find_failure("e.toml", &[]).stdout;
    assert!(said.lines().any(|line| line.contains(": 1 of ") && line.ends_with("edges reached")), "{said}");
}
