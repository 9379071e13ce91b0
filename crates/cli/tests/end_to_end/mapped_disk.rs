//! Loads and stores through a mapping meet the disk's faults.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, members::verdict_member, programs::program_episode},
};

#[test]
fn a_page_that_is_not_cached_waits_for_the_disk_or_gives_a_bus_error() {
    let (scratch, episode) = (Scratch::new(), format!("guest_faults = true\n{}", program_episode("1m", &[])));
    scratch.compile("programs/mapped_disk.c", &[]).run(&episode, &[]).ok();
    scratch.check_replay("episode", &[]);
    for at in ["375ms", "1125ms"] {
        let keys = format!("computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nseed = 1\nfork_at = '{at}'\n");
        check_like_a_plain_fork(&scratch, &(keys + &episode + BRANCHES), &[]);
    }
}

#[test]
fn a_file_that_was_given_leaves_the_cache_once_it_has_changed() {
    let script = "test -e /again || { echo more >> /seed; touch /again; sync; sleep 99; }; ! cat /seed";
    let faults = "fault = [{at = '9s', disk = {member = 'm', fail_reads = 1.0}}, {at = '9s', restart = 'm'}]";
    let member = verdict_member("m", &["sh", "-c", script]);
    Scratch::new().write("seed", "x").run(&format!("{faults}\n{member}files = {{'/seed' = 'seed'}}"), &[]).ok();
}

#[test]
fn pages_that_are_paged_out_leave_the_process_and_the_cache() {
    let program = "import mmap, os, signal
file = os.open('/table', os.O_RDWR | os.O_CREAT); os.write(file, b'x' * (32 << 20)); os.fsync(file)
table, resident = mmap.mmap(file, 0), lambda: int(open('/proc/self/statm').read().split()[1]) >> 8
table[::4096]; before = resident()
table.madvise(21); more = mmap.mmap(-1, 1)
assert before - resident() > 24
with open('/run/lockstep/fault', 'w') as faults: print('disk = {member = \"m\", fail_reads = 1}', file=faults)
if not os.fork(): os._exit(table[0])
assert os.WTERMSIG(os.wait()[1]) == signal.SIGBUS";
    let member = verdict_member("m", &["python3", "-c", program]);
    Scratch::new().run(&format!("computing = 'free'\nguest_faults = true\n{member}"), &[]).ok();
}

#[test]
fn with_free_computing_a_resident_size_shows_pages_as_they_are_filled() {
    let program = "import mmap
heap, resident = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), lambda: int(open('/proc/self/statm').read().split()[1]) >> 8
resident(); before = resident()
for at in range(0, 32 << 20, 4096): heap[at] = 1
assert resident() - before > 24";
    let member = verdict_member("m", &["python3", "-c", program]);
    Scratch::new().run(&format!("computing = 'free'\n{member}"), &[]).ok();
}

#[test]
fn a_page_that_left_the_cache_after_it_was_mapped_needs_no_disk_in_a_child() {
    let program = "import mmap, os
file = os.open('/table', os.O_RDWR | os.O_CREAT); os.write(file, b'x' * (1 << 20)); os.fsync(file)
table = mmap.mmap(file, 0)
table[:1 << 19:4096]; os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
with open('/run/lockstep/fault', 'w') as faults: print('disk = {member = \"m\", fail_reads = 1}', file=faults)
if not os.fork(): os._exit(table[::4096] != b'x' * 256)
assert os.wait()[1] == 0
try: os.pread(file, 1, 0)
except OSError: print('the fault stands')";
    for computing in ["charged", "free"] {
        let (scratch, member) = (Scratch::new(), verdict_member("m", &["python3", "-c", program]));
        scratch.run(&format!("computing = '{computing}'\nguest_faults = true\n{member}"), &[]).ok();
        assert_eq!(scratch.stdout("episode", "m"), "the fault stands\n");
    }
}
