//! Every way of reading, writing or flushing meets the same faults, and loses the same data, as the plain call.
//! No program pays for the disk model's own work.

use crate::support::{
    Scratch,
    members::{script, verdict_member},
    programs::program_episode,
};
use serde_json::Value;

/// A test for each of these functions of `disk_ways.py`.
macro_rules! checks {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            let (scratch, member) = (Scratch::new(), script("m", "disk_ways.py", &[stringify!($name)]));
            let keys = "verdict = true\nmemory = '80MiB'\n";
            scratch.run(&format!("guest_faults = true\ncomputing = 'free'\n{member}{keys}"), &[]).exits(0);
            scratch.check_replay("episode", &[]);
        }
    )*};
}

checks! { full failing_reads layers late_writes late_failure stall stores_after_pressure large_removals }

#[test]
fn no_warp_passes_a_slow_request_of_a_path_until_its_fault_ends() {
    let faults = "fault = [{ at = '0s', lasting = '1300ms', disk = { member = 'm', path = '/srv', flush = '1h' } }]";
    let (scratch, member) = (Scratch::new(), verdict_member("m", &["sh", "-c", "sleep 1; sync /srv; sleep 1m"]));
    scratch.run(&format!("computing = 'free'\n{faults}\n{member}"), &["--keep-warps"]).exits(0);
    let log = scratch.read("out/episode/warps.jsonl");
    let warps = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let spans_ms =
        Vec::from_iter(warps.map(|it| ["from_ns", "to_ns"].map(|key| it[key].as_u64().unwrap() / 1_000_000)));
    assert!(spans_ms.iter().all(|&[from, to]| to < 1050 || from >= 1300), "{spans_ms:?}");
    assert!(spans_ms.iter().any(|&[from, to]| from < 2000 && to > 50_000), "{spans_ms:?}");
}

/// The host may be busy, so each of these takes the best of a few, and compares it with other work of the same size.
#[test]
fn no_later_call_pays_for_a_removed_file() {
    let program = "import os, time
shares = []
for _ in range(3):
    began = time.monotonic()
    with open('/large', 'wb') as file: file.write(bytes(64 << 20)); os.fsync(file.fileno())
    os.unlink('/large'); removed = time.monotonic()
    time.sleep(10)
    shares.append((time.monotonic() - removed - 10) / (removed - began))
assert min(shares) < 0.02, shares";
    Scratch::new().run(&verdict_member("m", &["python3", "-c", program]), &[]).exits(0);
}

#[test]
fn a_fork_slows_no_pass_over_shared_memory_or_a_file() {
    let program = "import mmap, os, time
SIZE = 64 << 20
file, memory, marks = os.open('/table', os.O_RDWR | os.O_CREAT), mmap.mmap(-1, SIZE), b'x' * (SIZE >> 12)
def store(): memory[::4096] = marks
def update(): [os.pwrite(file, b'row', at) for at in range(0, SIZE, 64 << 10)]
def fill(): os.pwrite(file, b'x' * SIZE, 0); os.fsync(file)
def timed(job): began = time.monotonic(); job(); return time.monotonic() - began
first = timed(store), timed(fill)
time.sleep(20)
print(timed(store) / first[0], timed(update) / first[1])";
    let (scratch, names) = (Scratch::new(), ["a", "b", "c"]);
    let branches = String::from_iter(names.map(|name| format!("[[branch]]\nname = '{name}'\n")));
    let member = verdict_member("m", &["python3", "-c", program]);
    scratch.run(&format!("fork_at = '15s'\n{member}{branches}"), &["--jobs", "1"]).ok();
    let shares = names.map(|name| -> Vec<f64> {
        scratch.stdout(&format!("episode.{name}"), "m").split_whitespace().map(|it| it.parse().unwrap()).collect()
    });
    assert!(shares.iter().any(|it| it[0] < 0.1) && shares.iter().any(|it| it[1] < 0.3), "{shares:?}");
    scratch.check_replay("episode.a", &[]);
}

#[test]
fn removed_files_slow_no_fork() {
    Scratch::new().compile("programs/fork_after_removals.c", &[]).run(&program_episode("1h", &[]), &[]).exits(0);
}
