//! Large files are packed, sent and stored once, and a guest never gets a stale one.

use crate::support::{BINARY, Farm, Scratch, files_in, members::verdict_member, nodes::Nodes};
use rustix::process::Signal;
use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

const LARGE_BYTES: usize = 9 << 20;

/// It prints the first word of each file, one of which the episode lays over the folder's own.
fn episode() -> String {
    let script = "cd /app; for file in small large deep/large covered; do head -c 3 $file; echo -n ' '; done";
    verdict_member("m", &["sh", "-c", script]) + "files = { '/app' = 'app', '/app/covered' = 'cover' }"
}

fn large(word: &str) -> Vec<u8> {
    let filler = (0..LARGE_BYTES).map(|index| (index % 251) as u8);
    word.bytes().chain(filler).collect()
}

/// Runs the episode, and gives the inodes that the large uploads in its results have in the local cache.
#[track_caller]
fn run(scratch: &Scratch, out: &str, printed: &str) -> BTreeSet<u64> {
    scratch.write("e.toml", episode()).lockstep(&["run", "e.toml", "--out", out]).ok();
    assert_eq!(scratch.read(&format!("{out}/e/m.stdout")), printed);
    let uploads = files_in(scratch.path(out).join("e/uploads")).into_iter();
    let on_shelf = |path: PathBuf| {
        let shelved = files_in(scratch.path(".cache")).into_iter();
        shelved.filter(move |shelved| shelved.ends_with(Path::new(path.file_stem().unwrap()).join("archive.tar")))
    };
    let large = uploads.filter(|path| path.metadata().unwrap().len() > LARGE_BYTES as u64);
    large.flat_map(on_shelf).map(|path| path.metadata().unwrap().ino()).collect()
}

fn edit_and_run_again(scratch: &Scratch) {
    scratch.write("app/small", "one").write("app/large", large("big")).write("app/deep/large", large("low"));
    scratch.write("app/covered", large("bad")).write("cover", "top");
    // Until then, a file is read every time.
    std::thread::sleep(Duration::from_millis(2100));
    let first = run(scratch, "first", "one big low top ");
    assert_eq!((first.len(), &run(scratch, "second", "one big low top ")), (3, &first));

    // The covered file cannot be cut out, so it goes again with the small one.
    scratch.write("app/small", "two");
    assert_eq!(run(scratch, "third", "two big low top ").intersection(&first).count(), 2);
    scratch.shell("cp -p app/large was; printf new | dd of=app/large conv=notrunc 2>&1; touch -r was app/large");
    run(scratch, "fourth", "two new low top ");

    fs::remove_dir_all(scratch.path(".cache")).unwrap();
    scratch.lockstep(&["replay", "first/e"]).ok();
}

#[test]
fn on_a_temporary_farm() {
    edit_and_run_again(&Scratch::new());
}

#[test]
fn on_a_farm_that_stays_up() {
    edit_and_run_again(&Farm::up(1));
}

#[test]
fn with_no_folder_for_a_cache() {
    let scratch = Scratch::new();
    scratch.write(".cache", "a file").write("cover", "top");
    for name in ["small", "large", "deep/large"] {
        scratch.write(&format!("app/{name}"), large("big"));
    }
    run(&scratch, "out", "big big big top ");
}

#[test]
fn agents_get_a_file_from_each_other_and_a_stalled_one_costs_only_time() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let agents = ["a", "b", "c"].map(|name| nodes.agent(name, 1));
    nodes.write("large", large("big").repeat(4));
    let sum = nodes.shell("cksum < large");
    let run_on = |host: &str| {
        for name in ["a", "b", "c"] {
            nodes.lockstep(&["drain", name, "--undo"][..if name == host { 3 } else { 2 }]).ok();
        }
        nodes.run(&(verdict_member("m", &["sh", "-c", "cksum < /large"]) + "files = { '/large' = 'large' }"), &[]).ok();
        assert_eq!((nodes.stdout("episode", "m"), &nodes.report("episode")["attempts"]), (sum.clone(), &1.into()));
    };
    run_on("a");
    agents[0].signal(Signal::STOP);
    run_on("b");
    // Now only a peer has the right bytes.
    nodes.shell("for file in $(find data/objects/v1/files -size +9M); do yes | dd of=$file bs=1M count=30 conv=notrunc iflag=fullblock 2>&1; done");
    run_on("c");
}

/// From a user namespace of its own, the command cannot see the writer's mappings.
#[test]
fn a_file_that_is_changed_through_a_mapping_is_read_again() {
    let writer = "import mmap, subprocess, sys, time
def mapped(name):
    with open(name, 'r+b') as file: return mmap.mmap(file.fileno(), 0)
held = mapped('held'); held[0] = 0
time.sleep(2.1)  # Until then, a file is read every time.
for word in b'one', b'two':
    held[:3] = word
    with mapped('in-memory') as pages: pages[:3] = pages[:3] and word
    subprocess.run(['unshare', '--map-user=1000', '--map-group=1000', sys.argv[1], 'run', 'e.toml', '--out', word], check=True)";
    let (scratch, in_memory) = (Scratch::new(), tempfile::NamedTempFile::new_in("/dev/shm").unwrap());
    std::os::unix::fs::symlink(in_memory.path(), scratch.path("in-memory")).unwrap();
    let episode = verdict_member("m", &["head", "-qc3", "/a", "/b"]) + "files = { '/a' = 'held', '/b' = 'in-memory' }";
    scratch.write("e.toml", episode).write("writer.py", writer);
    scratch.write("held", large("old")).write("in-memory", large("old"));
    scratch.shell(&format!("env -u LOCKSTEP_SERVER XDG_CACHE_HOME=$PWD/.cache python3 writer.py {BINARY:?}"));
    assert_eq!(["one", "two"].map(|out| scratch.read(&format!("{out}/e/m.stdout"))), ["oneone", "twotwo"]);
}
