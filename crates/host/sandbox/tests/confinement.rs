//! What a guest can do once it has taken over its kernel.

mod probe;

use libc::*;
use lockstep_device::layout::{PAGEMAP_SCAN, *};
use lockstep_sandbox::{MAX_GROUP_PROCESSES, Sandbox};
use probe::*;
use rustix::process::{Pid, Signal};
use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader},
    os::unix::{
        fs::{PermissionsExt, symlink},
        process::CommandExt,
    },
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

fn proc_file(pid: Pid, name: &str) -> std::path::PathBuf {
    format!("/proc/{}/{name}", pid.as_raw_pid()).into()
}

#[test]
fn a_guest_has_its_descriptors_and_nothing_else() {
    let probe = Probe::start(&sandbox_group(), None, None);
    assert!(probe.is_alive());
    let read = |name| fs::read_to_string(proc_file(probe.pid(), name)).unwrap();
    assert_eq!(fs::read_dir(proc_file(probe.pid(), "fd")).unwrap().count(), STORE_FD as usize + 1);
    assert_eq!(read("environ"), "");
    let status = read("status");
    for line in ["CapPrm:\t0000000000000000", "CapEff:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
        assert!(status.contains(line), "{line} is not in {status}");
    }
    assert!(!status.contains("Uid:\t0\t"));
    for namespace in ["ns/user", "ns/mnt", "ns/pid", "ns/net"] {
        let ours = fs::read_link(Path::new("/proc/self").join(namespace)).unwrap();
        assert_ne!(fs::read_link(proc_file(probe.pid(), namespace)).unwrap(), ours);
    }
    assert!(!read("net/fib_trie").contains("LOCAL"), "its network namespace has an address");
}

#[test]
fn the_default_base_has_programs_and_no_secrets() {
    let probe = Probe::start(&sandbox_group(), None, None);
    for path in ["usr/bin/env", "bin/sh", "etc/passwd", "etc/ld.so.cache"] {
        assert!(probe.can_read(BASE_FD, path), "{path}");
    }
    for path in ["etc/shadow", "etc/ssh", "etc/ssl/private", "etc/hostname", "root", "home", "proc", "../proc", "/usr"]
    {
        assert!(!probe.can_read(BASE_FD, path), "{path}");
    }
    assert!(!probe.can_read(AT_FDCWD, "../../../usr"));
}

#[test]
fn no_path_leads_out_of_a_folder() {
    let outer = tempfile::tempdir().unwrap();
    let (inner, secret) = (outer.path().join("inner"), outer.path().join("secret"));
    fs::create_dir(&inner).unwrap();
    fs::write(&secret, "").unwrap();
    fs::write(inner.join("private"), "").unwrap();
    fs::set_permissions(inner.join("private"), Permissions::from_mode(0o600)).unwrap();
    symlink("../secret", inner.join("relative")).unwrap();
    symlink(&secret, inner.join("absolute")).unwrap();
    let probe = Probe::start(&sandbox_group(), Some(&inner), Some(&inner));
    for folder in [BASE_FD, FILES_FD] {
        assert!(probe.can_read(folder, "private") && probe.can_read(folder, "../../private"));
        for path in ["../secret", "relative", "absolute", secret.to_str().unwrap()] {
            assert!(!probe.can_read(folder, path), "{path}");
        }
    }
}

#[test]
fn calls_off_the_allowlist_kill_only_their_member() {
    let sandbox_group = sandbox_group();
    let bystander = Probe::start(&sandbox_group, None, None);
    let forbidden: &[(c_long, &[i32])] = &[
        (SYS_socket, &[AF_INET, SOCK_STREAM]),
        (SYS_kill, &[1, 0]),
        (SYS_ptrace, &[-1]),
        (SYS_setpgid, &[]),
        (SYS_clock_gettime, &[CLOCK_REALTIME]),
        (SYS_timer_create, &[CLOCK_REALTIME]),
        (SYS_userfaultfd, &[1]),
        (SYS_arch_prctl, &[lockstep_device::layout::ARCH_SET_CPUID, 1]),
        (SYS_gettimeofday, &[]),
        (SYS_sysinfo, &[]),
        (SYS_clone, &[SIGCHLD]),
        (SYS_unshare, &[CLONE_NEWUSER]),
        (SYS_execveat, &[BASE_FD]),
        (SYS_openat, &[BASE_FD, 0, O_RDWR]),
        (SYS_openat, &[BASE_FD, 0, O_CREAT]),
        (SYS_pwrite64, &[WARP_PAGE_FD]),
        (SYS_dup3, &[WARP_PAGE_FD, MEMORY_FD]),
        (SYS_dup3, &[NEW_MEMORY_FD + 1, MEMORY_FD]),
        (SYS_dup3, &[WARP_PAGE_FD, STORE_FD]),
        (SYS_dup3, &[NEW_STORE_FD + 1, STORE_FD]),
        (SYS_ioctl, &[USAGE_FDS[0], FIONREAD as i32]),
        (SYS_ioctl, &[MEMORY_FD, PAGEMAP_SCAN as i32]),
        (SYS_lseek, &[WARP_PAGE_FD]),
        (SYS_close, &[STORE_FD]),
        (SYS_fstat, &[MEMORY_FD]),
        (SYS_statx, &[MEMORY_FD]),
        (SYS_newfstatat, &[MEMORY_FD, 0, 0, AT_EMPTY_PATH]),
        (SYS_close, &[FILES_FD]),
        (SYS_close, &[MEMORY_FD]),
        (SYS_ftruncate, &[MEMORY_FD]),
        (SYS_mmap, &[0, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1]),
    ];
    for (number, arguments) in forbidden {
        let death = Probe::start(&sandbox_group, None, None).call(*number, arguments).unwrap_err();
        assert!(death.contains("forbids"), "call {number}: {death}");
    }
    assert!(bystander.is_alive());
}

#[test]
fn a_failing_guest_is_quoted() {
    let probe = Probe::start(&sandbox_group(), None, None);
    probe.call(SYS_write, &[2, probe.text("no vDSO"), 7]).unwrap();
    let death = probe.call(SYS_exit_group, &[3]).unwrap_err();
    assert_eq!(death, "one of its host processes exited with status 3: no vDSO");
}

#[test]
fn a_large_cluster_may_have_more_processes_up_to_twice_as_many() {
    let sandbox = Sandbox::start(&PROBE).unwrap();
    let own_limit = rustix::process::getrlimit(rustix::process::Resource::Nproc).maximum.unwrap_or(u64::MAX);
    for (members, most) in [(8, 8192), (64, 8192), (100, 12_800), (2000, 16_384)] {
        let probe = Probe::start(&sandbox.sandbox_group_for(members).unwrap(), None, None);
        assert!(probe.is_alive());
        let limits = fs::read_to_string(proc_file(probe.pid(), "limits")).unwrap();
        let line = limits.lines().find_map(|line| line.strip_prefix("Max processes")).unwrap();
        let most = own_limit.min(most).to_string();
        assert_eq!(Vec::from_iter(line.split_whitespace()), [&most, &most, "processes"]);
    }
}

#[test]
fn a_fork_bomb_is_capped_and_leaves_nothing() {
    // A few of these at once would use up the process ids of a host with the default 32,768.
    let one_at_a_time = fs::File::open("/tmp").unwrap();
    one_at_a_time.lock().unwrap();
    let sandbox = Sandbox::start(&PROBE).unwrap();
    let bomb = Probe::start(&sandbox.sandbox_group().unwrap(), None, None);
    let made = bomb.order(BOMB, &[0, 2 * MAX_GROUP_PROCESSES as i64]).unwrap();
    assert!((100..MAX_GROUP_PROCESSES as i64).contains(&made), "{made}");
    let neighbour = Probe::start(&sandbox.sandbox_group().unwrap(), None, None);
    assert_eq!(neighbour.order(BOMB, &[0, 10]), Ok(10));
    let pids = bomb.member.processes().unwrap();
    assert_eq!(pids.len() as i64, made + 1);
    drop(bomb);
    eventually(|| pids.iter().all(|&pid| !proc_file(pid, "").exists()));
}

#[test]
fn a_copy_and_its_source_live_and_die_apart() {
    let source = Probe::start(&sandbox_group(), None, None);
    rustix::io::pwrite(&source.memory, b"far", MEMORY_FILE_BYTES - 3).unwrap();
    let (copy, killed) = (source.fork(), source.fork());
    let mut far = [0; 3];
    rustix::io::pread(&copy.memory, &mut far, MEMORY_FILE_BYTES - 3).unwrap();
    assert_eq!(&far, b"far");
    assert!(copy.memory.allocated_bytes().unwrap() <= source.memory.allocated_bytes().unwrap());

    rustix::process::kill_process(killed.pid(), Signal::KILL).unwrap();
    assert!(killed.call(SYS_sched_yield, &[]).unwrap_err().contains("killed"));
    assert!(source.is_alive());

    let source_pid = source.pid();
    drop(source);
    eventually(|| !proc_file(source_pid, "").exists());
    assert!(copy.is_alive() && copy.fork().is_alive());
}

#[test]
fn a_frozen_store_cannot_be_changed() {
    let probe = Probe::start(&sandbox_group(), None, None);
    let map = |sharing| probe.call(SYS_mmap, &[0, 4096, PROT_READ | PROT_WRITE, sharing, STORE_FD]).unwrap();
    assert_eq!(probe.call(SYS_pwrite64, &[STORE_FD, probe.text("a"), 1]), Ok(1));
    probe.store.seal(PATIENCE).unwrap();
    assert_eq!(probe.call(SYS_pwrite64, &[STORE_FD, probe.text("b"), 1]), Ok(-i64::from(EPERM)));
    let punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    assert_eq!(probe.call(SYS_fallocate, &[STORE_FD, punch, 0, 1]), Ok(-i64::from(EPERM)));
    assert_eq!(map(MAP_SHARED), -i64::from(EPERM));
    assert!(map(MAP_PRIVATE) > 0);
}

#[test]
fn a_store_is_not_frozen_while_a_mapping_could_write_it() {
    let (probe, at) = (Probe::start(&sandbox_group(), None, None), 2 * PAGE as i32);
    probe.call(SYS_mmap, &[at, 4096, PROT_READ, MAP_SHARED | MAP_FIXED, STORE_FD]).unwrap();
    assert_eq!(probe.store.seal(Duration::ZERO).unwrap_err().raw_os_error(), Some(EBUSY));
    probe.call(SYS_munmap, &[at, 4096]).unwrap();
    probe.store.seal(PATIENCE).unwrap();
}

#[test]
fn a_copy_that_keeps_a_file_of_its_sources_is_found_out() {
    let at = 2 * PAGE as i32;
    let mapping =
        |sharing, fd| (SYS_mmap, vec![at, 4096, PROT_NONE, sharing | MAP_FIXED, fd], SYS_munmap, vec![at, 4096]);
    for (keep, kept, release, released) in [
        mapping(MAP_SHARED, MEMORY_FD),
        mapping(MAP_PRIVATE, MEMORY_FD),
        mapping(MAP_SHARED, STORE_FD),
        mapping(MAP_SHARED, WARP_PAGE_FD),
        (SYS_dup3, vec![STORE_FD, 40], SYS_close, vec![40]),
    ] {
        let source = Probe::start(&sandbox_group(), None, None);
        assert!(source.call(keep, &kept).unwrap() > 0);
        let copy = source.fork();
        source.await_rid_of(&copy, PATIENCE).unwrap();
        eventually(|| copy.await_rid_of(&source, Duration::ZERO).unwrap_err().to_string().contains("has kept"));
        copy.call(release, &released).unwrap();
        copy.await_rid_of(&source, PATIENCE).unwrap();
    }
}

#[test]
fn members_that_are_audited_together_each_get_their_own_answer() {
    let group = sandbox_group();
    let pair = |nth| {
        let (source, keeps) = (Probe::start(&group, None, None), nth % 2 == 0);
        assert!(!keeps || source.call(SYS_dup3, &[STORE_FD, 40]) == Ok(40));
        let copy = source.fork();
        (source, copy, keeps)
    };
    let pairs = Vec::from_iter((0..16).map(pair));
    std::thread::scope(|scope| {
        for (source, copy, keeps) in &pairs {
            scope.spawn(move || {
                for _ in 0..10 {
                    source.await_rid_of(copy, PATIENCE).unwrap();
                    let refusal = || copy.await_rid_of(source, Duration::ZERO).unwrap_err().to_string();
                    match keeps {
                        true => eventually(|| refusal().contains("has kept")),
                        false => copy.await_rid_of(source, PATIENCE).unwrap(),
                    }
                }
            });
        }
    });
}

#[test]
fn a_source_that_keeps_the_files_of_its_copy_is_found_out() {
    let source = Probe::start(&sandbox_group(), None, None);
    let copy = source.offer_fork();
    let refusal = || source.await_rid_of(&copy, Duration::ZERO).unwrap_err().to_string();
    assert!(refusal().contains("on its socket"));
    let header = [0, 0, 0, 0, PAGE + TEXT as i64 + 64, 64, 0].map(i64::to_ne_bytes).concat();
    rustix::io::pwrite(&source.memory, &header, TEXT).unwrap();
    source.call(SYS_recvmsg, &[CONTROL_FD, (PAGE + TEXT as i64) as i32]).unwrap();
    for fd in NEW_MEMORY_FD..NEW_MEMORY_FD + 4 {
        eventually(|| refusal().contains("has kept"));
        if fd == NEW_MEMORY_FD + 3 {
            assert_eq!(source.order(BOMB, &[0, 1]), Ok(1));
        }
        assert_eq!(source.call(SYS_close, &[fd]), Ok(0));
    }
    // Its child still has the last.
    eventually(|| refusal().contains("has kept the other side's socket"));
}

#[test]
fn memory_is_counted_and_processes_move() {
    let probe = Probe::start(&sandbox_group(), None, None);
    let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    probe.call(SYS_mmap, &[0, 16 << 20, PROT_READ | PROT_WRITE, flags, -1]).unwrap();
    let mebibytes =
        || probe.member.tally(1).map(|tally| (tally.private_bytes >> 20, tally.gained_bytes >> 20)).unwrap();
    assert_eq!([mebibytes(), mebibytes()], [(16, 16), (16, 0)]);
    probe.call(SYS_mmap, &[0, 4 << 20, PROT_READ | PROT_WRITE, flags, -1]).unwrap();
    assert_eq!(mebibytes(), (20, 4));
    // The count that it is given leaves this child out.
    assert_eq!(probe.order(BOMB, &[0, 1]), Ok(1));
    eventually(|| mebibytes().0 == 40);
    let cpu = rustix::thread::sched_getcpu();
    probe.member.pin(&[cpu]).unwrap();
    let status = fs::read_to_string(proc_file(probe.pid(), "status")).unwrap();
    assert!(status.contains(&format!("Cpus_allowed_list:\t{cpu}\n")));
}

#[test]
fn a_process_gets_its_own_page_map_with_no_physical_addresses() {
    let source = Probe::start(&sandbox_group(), None, None);
    for probe in [&source.fork(), &source] {
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE | MAP_FIXED;
        let own_page = 2 * PAGE as i32 + (probe.pid().as_raw_pid() % 4096) * 4096;
        probe.call(SYS_mmap, &[own_page, 4096, PROT_READ | PROT_WRITE, flags, -1]).unwrap();
        let request = probe.text(&char::from(WANTS_USAGE).to_string());
        assert_eq!(probe.call(SYS_sendto, &[CONTROL_FD, request, 1]), Ok(1));
        // A `msghdr` with room only for descriptors.
        let header = [0, 0, 0, 0, i64::from(request) + 64, 64, 0].map(i64::to_ne_bytes).concat();
        rustix::io::pwrite(&probe.memory, &header, TEXT).unwrap();
        assert_eq!(probe.call(SYS_recvmsg, &[CONTROL_FD, request]), Ok(0));
        let word = |at| {
            let mut bytes = [0; 8];
            rustix::io::pread(&probe.memory, &mut bytes, at).unwrap();
            u64::from_ne_bytes(bytes)
        };
        let page_map = word(TEXT + 64 + 16) as i32;
        assert_eq!(probe.call(SYS_pread64, &[page_map, request, 8, own_page / 4096 * 8]), Ok(8));
        let (is_present, frame) = (word(TEXT) >> 63, word(TEXT) << 9);
        assert_eq!((is_present, frame), (1, 0));
    }
}

/// Runs itself again as the agent, and kills that.
#[test]
fn no_guest_outlives_its_agent() {
    if std::env::var_os("BE_THE_AGENT").is_some() {
        let source = Probe::start(&sandbox_group(), None, None);
        let copy = source.fork();
        println!("\npids {} {}", source.pid().as_raw_pid(), copy.pid().as_raw_pid());
        return std::thread::sleep(PATIENCE);
    }
    let mut again = Command::new("/proc/self/exe");
    again.args(["no_guest_outlives_its_agent", "--nocapture"]).env("BE_THE_AGENT", "1").stdout(Stdio::piped());
    let mut agent = again.spawn().unwrap();
    let mut lines = BufReader::new(agent.stdout.take().unwrap()).lines();
    let pids = lines.find_map(|line| Some(line.unwrap().strip_prefix("pids ")?.to_owned())).unwrap();
    agent.kill().unwrap();
    agent.wait().unwrap();
    eventually(|| pids.split(' ').all(|pid| !Path::new("/proc").join(pid).exists()));
}

/// Root takes another path into the sandbox, so under root every other test runs once more without it.
#[test]
fn all_of_this_holds_for_an_ordinary_user() {
    let mut again = Command::new("/proc/self/exe");
    again.args(["--skip", "ordinary_user"]).current_dir("/").env_remove("TMPDIR");
    if rustix::process::geteuid().is_root() {
        let output = again.uid(54_321).gid(54_321).env("PATH", "/usr/bin:/bin").output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
}
