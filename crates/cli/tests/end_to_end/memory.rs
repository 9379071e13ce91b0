//! A member's caps on memory and on processes.

use crate::support::{Scratch, members::verdict_member, programs::program_episode};

#[test]
fn a_reaped_child_makes_room_for_another() {
    Scratch::new().compile("programs/crowd.c", &[]).run(&program_episode("1h", &[]), &[]).exits(0);
}

#[test]
fn peaks_replay_and_are_exact_with_free_computing() {
    let program = "import mmap, os, resource
for mib in range(1, 20):
    if not os.fork(): mmap.mmap(-1, mib << 20, mmap.MAP_PRIVATE).write(b'x' * (mib << 20)); os._exit(0)
    print(os.wait4(-1, 0)[2].ru_maxrss, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)";
    let (scratch, member) = (Scratch::new(), verdict_member("m", &["python3", "-c", program]));
    scratch.run(&member, &[]).exits(0);
    scratch.lockstep(&["replay", "out/episode"]).exits(0);
    let [first, second] = [(); 2].map(|()| {
        let scratch = Scratch::new();
        scratch.run(&format!("seed = 1\ncomputing = 'free'\n{member}"), &[]).exits(0);
        scratch.stdout("episode", "m")
    });
    assert_eq!(first, second);
    let last_kib: u64 = first.split_whitespace().nth_back(1).unwrap().parse().unwrap();
    assert!((38 << 10..50 << 10).contains(&last_kib), "{first}");
}

#[test]
fn loads_from_mapped_files_count_with_free_computing_too() {
    let episode = format!("computing = 'free'\n{}", program_episode("1m", &[]));
    Scratch::new().compile("guest/memory_peaks.c", &[]).run(&episode, &[]).exits(0);
}

fn holding(way: &str, keys: &str) -> (Scratch, String) {
    let scratch = Scratch::new();
    scratch.compile("programs/holdings.c", &[]);
    (scratch, program_episode("1h", &[way]) + keys)
}

fn passes(way: &str, keys: &str) {
    let (scratch, episode) = holding(way, keys);
    scratch.run(&episode, &[]).exits(0);
}

#[test]
fn each_branch_is_held_to_its_memory_whatever_it_shares() {
    let (scratch, episode) = holding("branch", "memory = '128MiB'\n");
    let branches = ["a", "b", "c"].map(|name| format!("[[branch]]\nname = '{name}'\n")).concat();
    scratch.run(&format!("fork_at = '10s'\n{episode}{branches}"), &[]).exits(0);
    for branch in ["episode.a", "episode.b", "episode.c"] {
        assert_eq!(scratch.stdout(branch, "guest"), "80 MiB\n0\n9\n");
    }
}

#[test]
fn every_kind_of_memory_counts_against_the_process_that_took_it() {
    passes("victims", "memory = '64MiB'\n");
}

#[test]
fn what_a_victim_wrote_to_shared_memory_past_the_cap_kills_no_bystander() {
    passes("overshoots", "memory = '64MiB'\n");
}

#[test]
fn but_what_it_wrote_within_the_cap_still_counts() {
    let (scratch, episode) = holding("outgrows", "memory = '64MiB'\n");
    scratch.run(&episode, &[]).exits(1);
    assert_eq!(scratch.report("episode")["exit_codes"]["guest"], 137);
}

#[test]
fn one_call_takes_at_most_twice_the_members_memory_to_bring_pages_in() {
    let (scratch, episode) = holding("locks", "memory = '32MiB'\n");
    scratch.run(&episode, &[]).exits(0);
    let notices = scratch.report("episode")["notices"].to_string();
    assert_eq!(notices.matches("killed while using 64 MiB").count(), 2, "{notices}");
}

#[test]
fn a_vast_reservation_changes_no_count() {
    passes("reservations", "memory = '64MiB'\n");
}

#[test]
fn holes_that_are_read_through_a_mapping_are_only_cache() {
    passes("holes", "memory = '32MiB'\ndisk = '16MiB'\n");
}

#[test]
fn small_files_fill_the_disk_and_not_the_memory() {
    passes("small_files", "memory = '8MiB'\ndisk = '1GiB'\n");
}

#[test]
fn a_program_that_grows_the_kernels_tables_without_bound_is_killed() {
    let grower = "import os, resource, select
resource.setrlimit(resource.RLIMIT_NOFILE, (1 << 20, 1 << 20))
events, sets = [os.eventfd(0) for _ in range(4000)], []
while True:
    sets.append(select.epoll())
    for event in events: sets[-1].register(event)";
    let scratch = Scratch::new();
    let member = verdict_member("m", &["sh", "-c", "python3 -c \"$0\"; [ $? = 137 ] && python3 -c pass", grower]);
    scratch.run(&format!("seed = 1\ncomputing = 'free'\n{member}memory = '32MiB'\ndisk = '1MiB'\n"), &[]).exits(0);
    assert!(scratch.report("episode")["notices"].to_string().contains("the kernel's own tables"));
}

#[test]
fn scattered_changes_to_a_given_file_are_not_memory() {
    let (scratch, episode) = holding("overwrites", "memory = '16MiB'\ndisk = '32MiB'\n");
    scratch.shell("truncate -s 400M database");
    scratch.run(&episode.replace("files = {", "files = { '/database' = 'database',"), &[]).exits(0);
}

#[test]
fn preemption_leaves_no_pieces_in_the_hosts_mappings() {
    passes("arenas", "");
}

#[test]
fn saving_a_private_mapping_leaves_its_pages_shared_with_forked_workers() {
    let saver = "import mmap, os, time
size, file = 32 << 20, os.open('/table', os.O_RDWR)
table = mmap.mmap(file, size, mmap.MAP_PRIVATE)
for at in range(0, size, 1 << 16): table[at:at + (15 << 12)] = b'e' * (15 << 12)
for _ in range(4):
    if not os.fork(): time.sleep(5); os._exit(any(table[at:at + 2] != b'se' for at in range(65535, size - 1, 1 << 16)))
for at in range(0, size, 1 << 20): os.pwrite(file, b's' * (1 << 20), at)
assert [os.wait()[1] for _ in range(4)] == [0] * 4";
    let scratch = Scratch::new();
    scratch.shell("yes | head -c 32M > table");
    let member = verdict_member("m", &["python3", "-c", saver]);
    scratch.run(&format!("{member}memory = '96MiB'\nfiles = {{ '/table' = 'table' }}\n"), &[]).exits(0);
}

#[test]
fn so_does_rewriting_it_in_a_branch_until_the_workers_store_to_them() {
    let rewriter = "import mmap, os, time
table = mmap.mmap(os.open('/table', os.O_RDONLY), 96 << 20, mmap.MAP_PRIVATE)
table[4096::8192] = b'e' * 12288
if not os.fork():
    time.sleep(3); assert table[::4096 * 101] == b'se' * 122
    table[4096::8192] = b'f' * 12288; time.sleep(2); os._exit(0)
def free_mib(): time.sleep(1.1); return int(open('/proc/meminfo').read().split()[4]) >> 10
before, file = free_mib(), os.open('/table', os.O_WRONLY)
for _ in range(96): os.write(file, b's' * (1 << 20))
assert before - free_mib() < 8 and before - free_mib() > 44 and os.wait()[1] == 0";
    let scratch = Scratch::new();
    scratch.shell("yes | head -c 96M > table");
    let member = verdict_member("m", &["python3", "-c", rewriter]);
    let keys = "files = { '/table' = 'table' }\n[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'";
    scratch.run(&format!("computing = 'free'\nfork_at = '1s'\n{member}{keys}"), &[]).exits(0);
}

#[test]
fn so_does_rewriting_the_file_under_one_that_was_opened_read_only() {
    let rewriter = "import mmap, os, time
table = mmap.mmap(os.open('/table', os.O_RDONLY), 96 << 20, mmap.MAP_PRIVATE)
table[4096::8192] = b'e' * 12288
for _ in range(4):
    if not os.fork(): time.sleep(50); os._exit(table[::4096 * 101] != b'se' * 122)
file = os.open('/table', os.O_WRONLY)
for _ in range(96): os.write(file, b's' * (1 << 20))
assert [os.wait()[1] for _ in range(4)] == [0] * 4";
    let scratch = Scratch::new();
    scratch.shell("yes | head -c 96M > table");
    let member = verdict_member("m", &["python3", "-c", rewriter]);
    scratch.run(&format!("{member}memory = '96MiB'\nfiles = {{ '/table' = 'table' }}\n"), &[]).exits(0);
}

#[test]
fn so_does_saving_one_whose_pages_lie_in_more_runs_than_the_host_has_mappings_for() {
    // With `rewrites` the pages between them change too. Otherwise the file is opened for writing only after the fork.
    let saver = "import mmap, os, sys, time
size, rewrites = 96 << 20, sys.argv[1] == 'true'
table = mmap.mmap(os.open('/table', os.O_RDWR if rewrites else os.O_RDONLY), size, mmap.MAP_PRIVATE)
for at in range(4096, size, 8192): table[at] = 101
gaps = bytearray((b's' if rewrites else b'y') * (size // 8192))
gaps[9000], gaps[11000], gaps[12000] = b'w'[0], b'm'[0], 0
for _ in range(4):
    if not os.fork(): time.sleep(50); os._exit(table[::8192] != gaps or set(table[4096::8192]) != {101})
file = os.open('/table', os.O_RDWR)
for at in range(0, size, 1 << 20): os.pwrite(file, b's' * (1 << 20) if rewrites else table[at:at + (1 << 20)], at)
os.pwrite(file, b'w', 9000 * 8192)
mmap.mmap(file, size)[11000 * 8192] = b'm'[0]
os.system(f'fallocate --punch-hole --offset {12000 * 8192} --length 4096 /table')
assert [os.wait()[1] for _ in range(4)] == [0] * 4";
    let scratch = Scratch::new();
    scratch.shell("yes | head -c 96M > table");
    for rewrites in ["false", "true"] {
        let member = verdict_member("m", &["python3", "-c", saver, rewrites]);
        scratch.run(&format!("{member}memory = '96MiB'\nfiles = {{ '/table' = 'table' }}\n"), &[]).exits(0);
    }
}

#[test]
fn idle_workers_hide_no_growth_of_their_relatives() {
    let server = "import mmap, os, time
size = 96 << 20
data = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
def touch():
    for at in range(0, size, 4096): data[at] = 1
def work():
    sum(range(10_000_000))
touch()
for _ in range(8):
    if not os.fork(): time.sleep(100); os._exit(0)
work()
if not (copier := os.fork()):
    open('/proc/self/oom_score_adj', 'w').write('1000')
    work(); print('shared', flush=True); touch(); work(); os._exit(0)
assert os.wait() == (copier, 9)";
    let scratch = Scratch::new();
    let member = verdict_member("m", &["python3", "-c", server]);
    scratch.run(&format!("seed = 1\n{member}memory = '160MiB'\n"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "shared\n");
}

#[test]
fn the_pieces_of_mapped_files_fit_the_host_beside_many_mappings() {
    let scratch = Scratch::new();
    scratch.compile("programs/pieces.c", &[]).shell("head -c 60M /dev/zero | tr '\\0' x > table");
    for way in ["views", "save_last", "save_first", "store_first"] {
        let member = verdict_member(way, &["/program", way]);
        scratch.run(&format!("{member}files = {{ '/program' = 'program', '/table' = 'table' }}\n"), &[]).exits(0);
    }
}

#[test]
fn a_page_that_was_only_read_is_resident_in_each_branch() {
    let reader = "import ctypes, mmap, time
libc, resident = ctypes.CDLL(None), ctypes.create_string_buffer(2)
libc.mmap.restype = ctypes.c_void_p
pages = libc.mmap(ctypes.c_void_p(1 << 33), 8192, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
ctypes.string_at(pages, 1); time.sleep(2)
libc.mincore(ctypes.c_void_p(pages), 8192, resident); print(list(resident.raw))";
    let (scratch, member) = (Scratch::new(), verdict_member("m", &["python3", "-c", reader]));
    scratch.run(&format!("computing = 'free'\nfork_at = '1s'\n{member}{}", crate::snapshots::BRANCHES), &[]).exits(0);
    assert_eq!(["episode.a", "episode.b"].map(|branch| scratch.stdout(branch, "m")), ["[1, 0]\n"; 2]);
}
