//! Guests see the host's own files as they are, and a change in those never goes unnoticed.

use crate::support::nodes::{Nodes, spawn};
use crate::support::{BINARY, Running, eventually};

/// Runs a command with `openat2` denied, as systemd does for a `DynamicUser`.
const WITHOUT_OPENAT2: &str = r#"
import ctypes, os, struct, sys
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 437), (6, 0, 0, 0x50000 | 38), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"#;

/// A controller, and an agent whose `/usr/src` and `/etc` are the folders `src` and `etc`.
pub fn farm_with_own_host_files(nodes: &Nodes) -> [Running; 2] {
    let controller = nodes.controller(0, &["--data", "data"]);
    nodes.shell(
        "mkdir -p src etc; cp -a /etc/passwd /etc/group /etc/ld.so.cache /etc/alternatives etc; chmod -R a+rX *",
    );
    let script = "mount --bind src /usr/src && mount --bind etc /etc && \
                  exec /usr/bin/python3 -c \"$1\" unshare --map-user=1000 --map-group=1000 \"$0\" agent --name h --data h";
    let args = ["--map-root-user", "--mount", "sh", "-c", script, BINARY, WITHOUT_OPENAT2];
    let agent = spawn(nodes.other_command("unshare", &args));
    nodes.await_host("h", "state", "up");
    [agent, controller]
}

#[test]
fn a_file_of_etc_that_is_replaced_or_added_shows_in_the_next_episode_even_on_a_kept_trunk() {
    let nodes = Nodes::new(1);
    let _farm = farm_with_own_host_files(&nodes);
    let episode = "fork_at = '1s'\n[[member]]\nname = 'early'\ncommand = ['sleep', '1d']\n\
                   [[member]]\nname = 'm'\nverdict = true\nstart = '1s'\n\
                   command = ['sh', '-c', 'id -u new; cat /etc/shells; true']\n[[branch]]\nname = 'b'\n";
    for (change, seen) in [
        ("true", ""),
        ("(cat etc/passwd; echo new:x:42:42::/:/bin/sh) > next; mv next etc/passwd", "42\n"),
        ("echo /bin/sh > etc/shells", "42\n/bin/sh\n"),
    ] {
        nodes.shell(change);
        nodes.run(episode, &[]).exits(0);
        assert_eq!(nodes.stdout("episode.b", "m"), seen);
    }
}

#[test]
fn a_file_that_was_read_and_then_goes_or_is_swapped_bars_the_replay() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir -p src/kept src/gone src/swapped next; for it in src/* next; do echo $it > $it/file; done");
    let _farm = farm_with_own_host_files(&nodes);
    for (folder, change) in
        [("kept", "true"), ("gone", "rm src/gone/file"), ("swapped", "mv src/swapped last; mv next src/swapped")]
    {
        let episode = format!(
            "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'cat /usr/src/{folder}/file; sleep 9']"
        );
        let id = nodes.write("e.toml", episode).lockstep(&["start", "e.toml", "--until", "5s"]).ok();
        nodes.shell(change);
        nodes.lockstep(&["resume", &id]).ok();
        let report =
            eventually("it has ended", || Some(nodes.status(&id)["report"].clone()).filter(|it| !it.is_null()));
        let why = report["not_replayable"].as_str().unwrap_or_default();
        assert_eq!(why.contains(&format!("/usr/src/{folder}/file changed")), folder != "kept", "{report}");
    }
}

#[test]
fn an_edit_while_a_trunk_is_kept_is_no_change_to_the_run_that_first_reads_the_file() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir -p src/in; echo old > src/in/file");
    let _farm = farm_with_own_host_files(&nodes);
    let episode = "fork_at = '1s'\n[[member]]\nname = 'early'\ncommand = ['sleep', '1d']\n[[member]]\nname = 'm'\n\
                   verdict = true\nstart = '1s'\ncommand = ['cat', '/usr/src/in/file']\n[[branch]]\nname = 'b'\n";
    nodes.run(episode, &[]).exits(0);
    nodes.shell("echo new > src/in/file");
    nodes.run(episode, &[]).exits(0);
    assert_eq!(nodes.stdout("episode.b", "m"), "new\n");
    assert!(nodes.report("episode.b")["shared_seconds"].as_f64() > Some(0.0));
    nodes.lockstep(&["replay", "out/episode.b", "--out", "again"]).exits(0);
}

/// The writer maps the file once, so its later stores find their page dirty.
fn store_through_a_mapping_under_a_kept_trunk(nodes: &Nodes) {
    let writer = "import mmap, subprocess, sys
file = open('src/file', 'r+b'); pages = mmap.mmap(file.fileno(), 0); pages[:3] = b'one'
def run(out): subprocess.run([sys.argv[1], 'run', 'e.toml', '--out', out], check=True)
run('first'); run('same'); pages[:3] = b'two'; run('changed')";
    let episode = "fork_at = '1s'\n[[member]]\nname = 'm'\nverdict = true\n\
                   command = ['sh', '-c', 'read word < /usr/src/file; sleep 2; echo $word']\n[[branch]]\nname = 'b'\n";
    nodes.write("src/file", "old\n").write("e.toml", episode).write("writer.py", writer);
    let _farm = farm_with_own_host_files(nodes);
    assert!(nodes.other_command("python3", &["writer.py", BINARY]).status().unwrap().success());
    let seen = ["first", "same", "changed"].map(|out| {
        let report: serde_json::Value = serde_json::from_str(&nodes.read(&format!("{out}/e.b/report.json"))).unwrap();
        (nodes.read(&format!("{out}/e.b/m.stdout")), report["shared_seconds"].as_f64() > Some(0.0))
    });
    assert_eq!(seen, [("one\n".into(), false), ("one\n".into(), true), ("two\n".into(), false)]);
}

#[test]
fn a_store_through_a_mapping_drops_a_trunk_that_read_the_file() {
    store_through_a_mapping_under_a_kept_trunk(&Nodes::new(1));
}

#[test]
fn a_store_through_a_mapping_drops_a_trunk_that_read_the_file_on_tmpfs() {
    let (nodes, in_memory) = (Nodes::new(1), tempfile::tempdir_in("/dev/shm").unwrap());
    std::os::unix::fs::symlink(in_memory.path(), nodes.path("src")).unwrap();
    store_through_a_mapping_under_a_kept_trunk(&nodes);
}
