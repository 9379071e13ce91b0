//! Lets Linux judge the guest kernel. Each C program in `guest/` is a test:
//! it must pass on this machine and in a guest, and print the same on both.
//! Those in `guest/root/` need root and change the machine, so their Linux is a virtual machine under QEMU.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "end_to_end/support/mod.rs"]
mod support;

use libtest_mimic::{Arguments, Trial};
use std::{
    fs,
    path::Path,
    process::{Command, ExitCode},
};
use support::{Scratch, repository};

/// Where `.ci/install` puts Debian's kernel and the modules that the tests use.
const LINUX: &str = "/usr/local/share/lockstep-tests/linux";

/// Runs the program of this name on Linux, and gives its output.
type Judge = fn(&Scratch, &str) -> String;

fn main() -> ExitCode {
    let trials = trials("guest", &[], on_this_machine).chain(trials("guest/root", &["-static"], under_qemu));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

fn trials(folder: &'static str, flags: &'static [&str], judge: Judge) -> impl Iterator<Item = Trial> {
    let files = fs::read_dir(repository("crates/cli/tests").join(folder)).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|extension| extension == "c")).map(move |source| {
        let name = source.file_stem().unwrap().to_str().unwrap().to_owned();
        Trial::test(name.clone(), move || {
            let scratch = Scratch::new();
            fs::rename(scratch.compile(&format!("{folder}/{name}.c"), flags).path("program"), scratch.path(&name))?;
            compare(&scratch, &name, &judge(&scratch, &name));
            Ok(())
        })
    })
}

fn on_this_machine(scratch: &Scratch, name: &str) -> String {
    let folder = scratch.path("work");
    fs::create_dir(&folder).unwrap();
    // A test harness may ignore signals, and its children would inherit that.
    stdout_of(Command::new("env").arg("--default-signal").arg(scratch.path(name)).current_dir(folder))
}

fn under_qemu(scratch: &Scratch, name: &str) -> String {
    if name.starts_with("netfilter_") {
        let script = repository("crates/cli/tests/guest/root/pack-netfilter.sh");
        stdout_of(Command::new("sh").arg(script).arg(LINUX).current_dir(scratch.path("")));
    } else if name == "disk_faults" {
        let make = "mkdir -p root/etc && /sbin/mkfs.ext4 -qb 4096 -E lazy_itable_init=0 root/etc/ext4 16M && gzip root/etc/ext4";
        stdout_of(Command::new("sh").args(["-c", make]).current_dir(scratch.path("")));
    }
    let pack = format!(
        "mkdir -p root/bin root/tests && cp {name} root/tests && cp /bin/busybox root/bin && cp $0 root/init && \
         ln -s busybox root/bin/sh && cp -r {LINUX}/modules root && cd root && find . | busybox cpio -oH newc > ../disk"
    );
    let init = repository("crates/cli/tests/guest/root/init.sh");
    stdout_of(Command::new("sh").args(["-c", &pack]).arg(init).current_dir(scratch.path("")));
    // The machine's clock counts instructions, so that a busy host cannot upset a test's timing.
    let options = "-nodefaults -display none -no-reboot -m 512 -icount shift=0,sleep=off -initrd disk \
                   -serial stdio -serial file:stdout";
    let mut qemu = Command::new("qemu-system-x86_64");
    qemu.args(options.split(' ')).arg("-kernel").arg(Path::new(LINUX).join("vmlinuz"));
    qemu.args(["-append", "console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests"]);
    let console = stdout_of(qemu.current_dir(scratch.path("")));
    let stdout = fs::read_to_string(scratch.path("stdout")).unwrap();
    assert!(console.contains("the test ended with 0"), "on Linux under QEMU:\n{stdout}{console}");
    stdout
}

fn compare(scratch: &Scratch, name: &str, on_linux: &str) {
    let episode = format!(
        r#"
        guest_faults = true

        [[member]]
        name = "guest"
        command = ["sh", "-c", "mkdir /work && cd /work && exec /tests/{name}"]
        files = {{ "/tests/{name}" = "{name}" }}
        verdict = true
        "#
    );
    scratch.run(&episode, &[]).exits(0);
    let in_guest = scratch.stdout("episode", "guest");
    let mut before = "";
    for (guests, linuxes) in in_guest.lines().zip(on_linux.lines()) {
        assert_eq!(guests, linuxes, "the guest's line is on the left, and follows\n{before}");
        before = guests;
    }
    assert_eq!(in_guest, on_linux, "the guest's output is on the left");
}

fn stdout_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "on plain Linux, {command:?} ended with {}\n{stdout}{stderr}", output.status);
    stdout
}
