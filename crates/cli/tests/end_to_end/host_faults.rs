//! A host that runs short, or loses a file, fails its cluster. No program hears of it, so it cannot become a verdict.

use crate::support::{
    BINARY, Farm, Finished, Running, Scratch, eventually,
    members::verdict_member,
    nodes::{Nodes, spawn},
    processes::guests_under,
};
use rustix::process::Signal;
use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

/// Waits past the fork and the pause, and then maps 64 GiB that it never touches.
const MAPS_MUCH: &str =
    "import mmap, time; time.sleep(2); mmap.mmap(-1, 64 << 30, flags=mmap.MAP_PRIVATE | 0x4000); print('mapped')";

/// Harms the host between two steps of a Python program, which must pass without the harm.
fn fails_its_cluster(before: &str, after: &str, harm: &str, cause: &str) {
    let farm = Farm::up(1);
    farm.write("data", vec![b'x'; 1 << 20]);
    let program = format!("import mmap, os, time\n{before}\ntime.sleep(200)\n{after}");
    let episode = verdict_member("m", &["python3", "-c", &program]) + "files = { '/data/file' = 'data' }";
    farm.run(&episode, &[]).exits(0);

    let id = farm.start(&episode, &["--until", "100s"]);
    let guests: Vec<_> = guests_under(&farm.up).iter().map(i32::to_string).collect();
    // Only a guest's own user may lower its limits without a capability.
    let limit = format!(
        "limit() {{ for pid in {}; do [ $(id -u) = 0 ] && as='setpriv --reuid 65534 --regid 65534 --clear-groups'; \
         $as prlimit --pid $pid $1 || [ ! -e /proc/$pid ]; done; }}",
        guests.join(" ")
    );
    farm.shell(&format!("{limit}; folder=$(find farm -path '*/root/data'); {harm}"));
    // It may have ended by the time that this answers.
    farm.lockstep(&["resume", &id]);
    let failed = farm.lockstep(&["wait", &id, "--json"]).exits(3);
    assert!(failed.stdout.contains(cause), "{failed:?}");
}

#[test]
fn out_of_processes() {
    fails_its_cluster("", "os.fork()", "limit --nproc=1", "start a process");
}

#[test]
fn out_of_address_space() {
    fails_its_cluster("", "mmap.mmap(-1, 1 << 30)", "limit --as=1", "change a mapping");
}

#[test]
fn out_of_descriptors_for_a_file() {
    fails_its_cluster("", "open('/data/file').read()", "limit --nofile=3", "/data/file");
}

#[test]
fn out_of_descriptors_for_a_folder() {
    fails_its_cluster("", "assert os.listdir('/data')", "limit --nofile=3", "/data");
}

#[test]
fn a_base_file_that_has_gone() {
    fails_its_cluster("os.stat('/data/file')", "open('/data/file').read()", "rm $folder/file", "/data/file");
}

#[test]
fn a_base_file_that_has_been_replaced() {
    let (read, replace) = ("assert 'y' not in open('/data/file').read()", "yes | head -c 2000000 > $folder/file");
    fails_its_cluster("os.stat('/data/file')", read, replace, "/data/file");
}

#[test]
fn a_base_file_that_is_cut_short_while_it_is_read() {
    let (open, read) = ("file = open('/data/file'); file.read(1)", "assert len(file.read()) == (1 << 20) - 1");
    fails_its_cluster(open, read, "truncate -s 50000 $folder/file", "/data/file");
}

#[test]
fn a_mapped_page_that_cannot_be_read() {
    let map = "pages = mmap.mmap(os.open('/data/file', os.O_RDONLY), 0, prot=mmap.PROT_READ)";
    // By the program, by the guest kernel, and by the host's.
    for read in
        ["pages[900000]", "os.write(os.pipe()[1], page)", "os.write(os.open('/copy', os.O_CREAT | os.O_WRONLY), page)"]
    {
        let read = format!("page = memoryview(pages)[900000:900100]; {read}");
        fails_its_cluster(map, &read, "truncate -s 50000 $folder/file", "/data/file");
    }
}

#[test]
fn what_a_program_brings_on_itself_is_still_its_own_to_handle() {
    let program = "
import ctypes, errno, mmap, os, signal
libc, size = ctypes.CDLL(None, use_errno=True), ctypes.c_size_t
libc.mmap.restype = size
def pages(count, flags, fd):
    return libc.mmap(None, size(count * 4096), mmap.PROT_READ, mmap.MAP_PRIVATE | flags, fd, size(0))
for cut in (lambda at: libc.mprotect(size(at), size(4096), 0), lambda at: libc.munmap(size(at), size(4096))):
    start = pages(200_000, mmap.MAP_ANONYMOUS, -1)
    assert any(cut(start + page * 4096) for page in range(1, 200_000, 2)) and ctypes.get_errno() == errno.ENOMEM
    assert libc.munmap(size(start), size(200_000 * 4096)) == 0
past_the_end = pages(100_000, 0, os.open('/bin/sh', os.O_RDONLY)) + 99_999 * 4096
assert libc.write(1, size(past_the_end), 1) == -1 and ctypes.get_errno() == errno.EFAULT
if not os.fork():
    ctypes.string_at(past_the_end, 1)
assert os.wait()[1] & 127 == signal.SIGBUS";
    Scratch::new().run(&verdict_member("m", &["python3", "-c", program]), &[]).exits(0);
}

#[test]
fn results_that_do_not_fit_on_the_hosts_disk() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _small = nodes.agent_on_a_small_disk();
    let episode = verdict_member("m", &["sh", "-c", "head -c 64000000 /dev/zero > /big"]) + "results = ['/big']";
    let failed = nodes.lockstep(&["wait", &nodes.start(&episode), "--json"]).exits(3);
    assert!(failed.stdout.contains("No space left"), "{failed:?}");
}

/// A farm in which the host that comes first, and so gets the work, lets no process map over 32 GiB.
fn with_a_sick_host() -> (Nodes, [Running; 3]) {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "data"]);
    let limit = format!("--data={}", 32_u64 << 30);
    let sick = spawn(nodes.other_command("prlimit", &[&limit, BINARY, "agent", "--name", "a", "--data", "a"]));
    nodes.await_host("a", "state", "up");
    let well = spawn(nodes.command(&["agent", "--name", "b", "--data", "b"]));
    nodes.await_host("b", "state", "up");
    (nodes, [sick, well, controller])
}

#[test]
fn a_sick_host_does_not_use_up_an_episodes_attempts() {
    let (nodes, _running) = with_a_sick_host();
    nodes.run(&verdict_member("m", &["python3", "-c", MAPS_MUCH]), &[]).exits(0);
    let report = nodes.report("episode");
    assert!(report["hosts"]["m"] == "b" && report["retries"][0].as_str().unwrap().contains("mapping"), "{report}");
}

#[test]
fn nor_does_an_agent_that_dies_of_each_cluster_and_starts_again() {
    let nodes = Nodes::new(1);
    let (controller, _sound) = (nodes.controller(0, &["--data", "data"]), nodes.agent("b", 1));
    // It would refuse to start under this limit, so it gets that afterwards, and before it can join.
    let start = || {
        controller.signal(Signal::STOP);
        let agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a"]));
        let pid = agent.0.id();
        let threads = || nodes.shell(&format!("cat /proc/{pid}/task/*/comm || true"));
        eventually("it listens", || threads().contains("peer-listener").then_some(()));
        nodes.shell(&format!("prlimit --pid {pid} --fsize=1000000000 --core=0"));
        controller.signal(Signal::CONT);
        agent
    };
    let mut sick = start();
    nodes.await_host("a", "state", "up");
    nodes.submit("batch", &verdict_member("m", &["true"]), &[]);
    eventually("it has a verdict", || {
        if sick.0.try_wait().unwrap().is_some() {
            sick = start();
        }
        (nodes.batch("batch")["state"] == "finished").then_some(())
    });
    assert!(nodes.collect("batch", 0)[0]["attempts"].as_u64().unwrap() > 1);
}

#[test]
fn branches_leave_a_prefix_that_is_on_a_sick_host() {
    let (nodes, _running) = with_a_sick_host();
    let member = verdict_member("m", &["python3", "-c", MAPS_MUCH]);
    let episode = format!("fork_at = '1s'\n{member}[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'");
    // One at a time, so that the prefix is still needed when the first branch fails.
    nodes.submit("batch", &episode, &["--jobs", "1"]);
    let reports = nodes.collect("batch", 0);
    assert!(reports.len() == 2 && reports.iter().all(|report| report["hosts"]["m"] == "b"), "{reports:?}");
    assert!(reports.iter().any(|report| report["retries"].to_string().contains("mapping")), "{reports:?}");
}

#[test]
fn a_verdict_with_no_warp_log_does_not_keep_the_others_from_being_collected() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("missing.toml", verdict_member("m", &["/no/such/program"]));
    nodes.write("fine.toml", "warp = 'off'\n".to_owned() + &verdict_member("m", &["sleep", "1"]));
    nodes.lockstep(&["run", "missing.toml", "fine.toml", "--jobs", "1", "--keep-warps"]).exits(2);
    assert_eq!([&nodes.report("missing")["outcome"], &nodes.report("fine")["outcome"]], ["cluster-failed", "pass"]);
    assert!(fs::exists(nodes.path("out/fine/warps.jsonl")).unwrap());
}

#[test]
fn a_warp_log_whose_download_is_cut_is_fetched_again() {
    static HAS_CUT: AtomicBool = AtomicBool::new(false);
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (proxy, controller) = (TcpListener::bind((nodes.address, 0)).unwrap(), (nodes.address, 7480));
    let server = format!("http://{}", proxy.local_addr().unwrap());
    let pass_on = |mut from: TcpStream, mut to: TcpStream| {
        let mut bytes = [0; 4096];
        while let Ok(len @ 1..) = from.read(&mut bytes) {
            to.write_all(&bytes[..len])?;
            if String::from_utf8_lossy(&bytes[..len]).contains("from_ns") && !HAS_CUT.swap(true, Ordering::Relaxed) {
                break;
            }
        }
        to.shutdown(Shutdown::Both)
    };
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (caller, farm) = (proxy.accept()?.0, TcpStream::connect(controller)?);
            for (from, to) in [(caller.try_clone()?, farm.try_clone()?), (farm, caller)] {
                thread::spawn(move || pass_on(from, to));
            }
        }
    });
    let ticker = verdict_member("m", &["python3", "-c", "import time\nfor _ in range(500): time.sleep(1)"]);
    nodes.run(&ticker, &["--keep-warps", "--server", &server]).exits(0);
    assert!(HAS_CUT.load(Ordering::Relaxed));
    assert_eq!(nodes.report("episode")["warps"], nodes.read("out/episode/warps.jsonl").lines().count());
}

#[test]
fn a_run_ends_at_once_where_no_sandbox_can_be_made() {
    let scratch = Scratch::new();
    scratch.write("e.toml", verdict_member("m", &["true"]));
    // The limit is this new namespace's own.
    let script = "echo 0 > /proc/sys/user/max_pid_namespaces; exec timeout 100 \"$0\" run e.toml";
    let failed = Finished::of(scratch.other_command("unshare", &["--map-root-user", "sh", "-c", script, BINARY]));
    assert!(failed.exits(3).stderr.contains("cannot set up the sandbox"));
}

#[test]
fn branches_whose_fork_is_always_refused_fail_and_say_why() {
    let mut scratch = Scratch::new();
    let garbage = scratch.write("garbage", "no snapshot").path("garbage");
    scratch.set_env("LOCKSTEP_RESTORE", garbage.to_str().unwrap());
    let member = verdict_member("m", &["sleep", "2"]);
    scratch.write("e.toml", format!("fork_at = '1s'\n{member}[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'"));
    let failed = Finished::of(scratch.other_command("timeout", &["100", BINARY, "run", "e.toml"])).exits(3);
    assert!(failed.stdout.contains("its trunk cannot be forked: "), "{failed:?}");
}
