//! `files`, `working_dir`, `results` and `cp` where a path leads into a mount, or into a folder that the kernel makes up.

use crate::support::{Farm, Scratch, members::*};

const MADE_UP: [&str; 6] = [
    "/proc/cpuinfo",
    "/proc/2/fd",
    "/proc/self/cwd/x",
    "/sys/class/net/eth0/mtu",
    "/sys/fs/cgroup/a",
    "/run/lockstep/branch",
];

fn shell(script: &str) -> String {
    verdict_member("m", &["sh", "-ec", script])
}

#[test]
fn results_are_collected_from_mounts_and_those_that_the_kernel_makes_up_get_a_notice() {
    let script = "mkdir -p /data /out/bound /out/memory; mount --bind /data /out/bound; mount -t tmpfs none /out/memory
        for file in /out/bound/a /out/memory/b /dev/shm/c /run/d; do echo $file > $file; done";
    let scratch = Scratch::new();
    let paths = [&["/out", "/dev", "/run", "/proc", "/sys"][..], &MADE_UP].concat();
    scratch.run(&format!("{}results = {paths:?}", shell(script)), &[]).exits(0);
    for path in ["/out/bound/a", "/out/memory/b", "/dev/shm/c", "/run/d"] {
        assert_eq!(scratch.read(&format!("out/episode/results/m{path}")).trim(), path);
    }
    let notices = scratch.report("episode")["notices"].to_string();
    assert_eq!(notices.matches("the kernel makes it up").count(), MADE_UP.len() + 2, "{notices}");
}

#[test]
fn a_member_that_is_killed_before_its_start_has_no_results() {
    let late = member("late", &["true"]) + "start = '10s'\nresults = ['/etc/hosts']\n";
    let scratch = Scratch::new();
    scratch.run(&format!("{}{late}[[fault]]\nat = '5s'\nkill = 'late'", shell("sleep 20")), &[]).exits(0);
    assert!(!scratch.path("out/episode/results/late").exists());
}

#[test]
fn a_copy_leaves_out_what_the_kernel_makes_up() {
    let farm = Farm::up(1);
    let id = farm.start(&shell("echo 2 > /run/pid; sleep 10"), &["--until", "5s"]);
    for folder in ["run", "dev"] {
        farm.lockstep(&["cp", &format!("{id}:m:/{folder}"), "."]).ok();
    }
    assert_eq!(
        farm.shell("cat run/pid; ls run").split_whitespace().collect::<Vec<_>>(),
        ["2", "antithesis", "lock", "pid"]
    );
    for path in MADE_UP.into_iter().chain(["/proc", "/sys/fs", "/run/lockstep", "/etc/mtab", "/dev/fd"]) {
        let said = farm.lockstep(&["cp", &format!("{id}:m:{path}"), "nothing"]).stderr;
        assert!(said.contains("makes it up"), "{path}: {said}");
    }
    farm.lockstep(&["resume", &id]).ok();
    farm.lockstep(&["wait", &id]).exits(0);
}

#[test]
fn files_replace_what_is_at_their_path_unless_the_kernel_makes_it_up() {
    let scratch = Scratch::new();
    scratch.shell("mkdir -p app/conf tree/sys/class/net tree/proc; touch app/conf/a tree/sys/class/net/a tree/proc/b");
    scratch.write("file", "mine");
    for path in MADE_UP {
        let said = scratch.run(&format!("{}files.'{path}' = 'file'", shell("true")), &[]).exits(2).stderr;
        assert!(said.contains("the kernel makes up"), "{said}");
    }
    let files = "files = { '/app' = 'app', '/app/conf' = 'file', '/etc/mtab' = 'file', '/sys' = 'tree/sys', '/proc' = 'tree/proc' }";
    scratch.run(&(shell("cat /app/conf /etc/mtab /sys/class/net/eth0/mtu") + files), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "minemine1500\n");
    let notices = scratch.report("episode")["notices"].to_string();
    assert!(notices.contains("cannot have /sys/class") && notices.contains("cannot have /proc/b"), "{notices}");
}

#[test]
fn a_working_folder_may_be_one_that_the_kernel_makes_up_but_cannot_be_made_there() {
    let scratch = Scratch::new();
    for (path, exit_code) in
        [("/sys/class/net/eth0", 0), ("/proc/sys", 0), ("/run/lockstep/branch", 127), ("/proc/a", 127)]
    {
        scratch.run(&format!("{}working_dir = '{path}'", shell(&format!("test $PWD = {path}"))), &[]);
        assert_eq!(scratch.report("episode")["exit_codes"]["m"], exit_code, "{path}");
    }
}

#[test]
fn links_in_place_of_mount_points_do_not_keep_a_member_from_booting() {
    let script = "[ ! -e /booted ] || exit 0; touch /booted
        umount -l /sys /dev; rmdir /sys /dev; ln -s /proc/sys /sys; ln -s /proc /dev; sync; sleep 1h";
    Scratch::new().run(&format!("{}[[fault]]\nat = '10s'\nrestart = 'm'", shell(script)), &[]).exits(0);
}
