//! `lockstep doctor`: what guests need of this machine.

use crate::{
    exit::{Exit, Result},
    print::Printer,
};
use rustix::{
    fs::{StatVfsMountFlags, statvfs},
    process::{Pid, Resource, Signal, getrlimit, kill_process},
};
use serde::Serialize;
use std::{fs, path::Path, pin::pin, process::Stdio, time::Duration};

const LEAST_KERNEL: [u32; 2] = [5, 12];
const TRIAL: &str = "a trial episode";
/// A farm tries an episode again for minutes if its host cannot start it.
const TRIAL_PATIENCE: Duration = Duration::from_secs(60);
const APPARMOR_RESTRICTION: &str = "/proc/sys/kernel/apparmor_restrict_unprivileged_userns";
const APPARMOR_PROFILE: &str = include_str!("../../../../packaging/apparmor/lockstep");

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    ok: bool,
    found: String,
    /// Set when the check failed.
    fix: Option<String>,
}

impl Finding {
    fn new(check: &'static str, ok: bool, found: impl ToString, fix: impl ToString) -> Self {
        Self { check, ok, found: found.to_string(), fix: (!ok).then(|| fix.to_string()) }
    }
}

pub async fn run(printer: Printer) -> Result<Exit> {
    let mut findings = vec![kernel(&rustix::system::uname().release().to_string_lossy())];
    findings.extend(features(|path| fs::read_to_string(path).ok()));
    let limits = limits();
    let has_room = limits.iter().all(|limit| limit.ok);
    findings.extend(limits);
    findings.push(match tempfile::tempdir() {
        Ok(_) if !has_room => Finding::new(TRIAL, false, "not tried", "raise those limits, and try again"),
        Ok(folder) if statvfs(folder.path()).is_ok_and(|disk| disk.f_flag.contains(StatVfsMountFlags::NOEXEC)) => {
            Finding::new("temporary files", false, "mounted noexec", "set TMPDIR to a folder whose programs can be run")
        }
        Ok(folder) => trial(folder.path())
            .await
            .unwrap_or_else(|error| Finding::new(TRIAL, false, error.message, "fix that, and try again")),
        Err(error) => Finding::new("temporary files", false, error, "set TMPDIR to a folder that you can write to"),
    });
    printer.rows(&findings, "\tCHECK\tFOUND", |Finding { check, found, fix, .. }| match fix {
        None => format!("ok\t{check}\t{found}"),
        Some(fix) => format!("FIX\t{check}\t{found}\n\t\t-> {fix}"),
    })?;
    Ok(if findings.iter().all(|finding| finding.ok) { Exit::PASSED } else { Exit::FAILED })
}

fn kernel(release: &str) -> Finding {
    let numbers: Vec<u32> = release.split(|c: char| !c.is_ascii_digit()).map_while(|part| part.parse().ok()).collect();
    let [major, minor] = LEAST_KERNEL;
    let fix = format!("use Linux {major}.{minor} or later, which has syscall user dispatch and mount_setattr");
    Finding::new("kernel version", numbers.as_slice() >= LEAST_KERNEL.as_slice(), release, fix)
}

/// `read` gives the contents of a file under /proc.
fn features(read: impl Fn(&str) -> Option<String>) -> Vec<Finding> {
    let has = |check, path, word, fix| {
        let found = read(path).is_some_and(|text| text.split_whitespace().any(|each| each == word));
        Finding::new(check, found, if found { "present" } else { "missing" }, fix)
    };
    // A kernel that lacks a setting does not restrict anything with it.
    let setting = |name: &'static str, good: fn(u64) -> bool, wanted: u64| {
        let value = read(&format!("/proc/sys/{}", name.replace('.', "/")))?.trim().parse().ok()?;
        Some(Finding::new(name, good(value), value, format!("sudo sysctl {name}={wanted}")))
    };
    let settings = [
        setting("user.max_user_namespaces", |count| count >= 64, 16_384),
        setting("kernel.unprivileged_userns_clone", |allowed| allowed == 1, 1),
        setting("user.max_pid_namespaces", |count| count >= 64, 16_384),
        setting("kernel.pid_max", |count| count >= 32_768, 4_194_304),
        // The guest kernel is run from a file in memory.
        setting("vm.memfd_noexec", |level| level == 0, 0),
        // Guests map far more than they touch.
        setting("vm.overcommit_memory", |mode| mode != 2, 0),
        setting("vm.max_map_count", |count| count >= 65_530, 65_530),
    ];
    let features = [
        has(
            "seccomp filters",
            "/proc/sys/kernel/seccomp/actions_avail",
            "kill_process",
            "use a kernel with CONFIG_SECCOMP_FILTER",
        ),
        has(
            "FSGSBASE instructions",
            "/proc/cpuinfo",
            "fsgsbase",
            "use an x86-64 processor from 2012 on; in a VM, pass the host's model through",
        ),
    ];
    let children = read("/proc/thread-self/children").is_some();
    let found = if children { "present" } else { "missing" };
    let children = Finding::new("lists of child processes", children, found, "use a kernel with CONFIG_PROC_CHILDREN");
    features.into_iter().chain([children]).chain(settings.into_iter().flatten()).collect()
}

fn limits() -> [Finding; 4] {
    let check = |name, limit: Option<u64>, least, fix| {
        let found = limit.map_or("unlimited".to_owned(), |limit| limit.to_string());
        Finding::new(name, limit.is_none_or(|limit| limit >= least), found, fix)
    };
    let current = |resource| getrlimit(resource).current;
    [
        check(
            "open files",
            getrlimit(Resource::Nofile).maximum,
            4096,
            "raise `nofile` in /etc/security/limits.conf to 65536",
        ),
        check(
            "processes",
            current(Resource::Nproc),
            1024,
            "ulimit -u 16384, or raise `nproc` in /etc/security/limits.conf",
        ),
        check(
            "file size",
            current(Resource::Fsize),
            u64::MAX,
            "ulimit -f unlimited: a guest's memory is a huge sparse file",
        ),
        check(
            "address space",
            current(Resource::As),
            u64::MAX,
            "ulimit -v unlimited: guests map far more than they touch",
        ),
    ]
}

/// Runs a real episode, which finds what no setting shows, such as a container that forbids namespaces.
async fn trial(folder: &Path) -> Result<Finding> {
    const EPISODE: &str = "limit = '2h'\n[[member]]\nname = 'trial'\ncommand = ['sleep', '3600']\nverdict = true";
    fs::write(folder.join("trial.toml"), EPISODE)?;
    let program = std::env::current_exe()?;
    let mut run = tokio::process::Command::new(&program);
    // It stays in this folder, to which a path in the environment may be relative.
    run.arg("run").arg(folder.join("trial.toml")).arg("--out").arg(folder.join("out")).env_remove("LOCKSTEP_SERVER");
    let child = run.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let pid = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed()));
    let mut ended = pin!(child.wait_with_output());
    let Ok(output) = tokio::time::timeout(TRIAL_PATIENCE, &mut ended).await else {
        pid.map(|pid| kill_process(pid, Signal::TERM));
        let _ = tokio::time::timeout(TRIAL_PATIENCE, ended).await;
        let found = format!("no verdict within {}s", TRIAL_PATIENCE.as_secs());
        return Ok(Finding::new(
            TRIAL,
            false,
            found,
            "fix the rest first; `lockstep run` of any episode then says more",
        ));
    };
    let output = output?;
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let found = said.lines().take(if output.status.success() { 1 } else { 2 }).map(str::trim).collect::<Vec<_>>();
    let is_restricted = fs::read_to_string(APPARMOR_RESTRICTION).is_ok_and(|value| value.trim() == "1");
    Ok(Finding::new(TRIAL, output.status.success(), found.join(": "), trial_fix(is_restricted, &program)))
}

/// AppArmor's restriction is no fault by itself, since a profile may already lift it for this program.
fn trial_fix(is_restricted: bool, program: &Path) -> String {
    let general = "fix the rest first. In a container, allow user namespaces: for Docker, \
                   --security-opt seccomp=unconfined --security-opt apparmor=unconfined";
    if !is_restricted {
        return general.to_owned();
    }
    let profile = APPARMOR_PROFILE.replace("/usr/bin/lockstep", &format!("\"{}\"", program.display()));
    let rules: Vec<_> =
        profile.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
    format!(
        "{general}. AppArmor restricts user namespaces here, so give this program a profile: \
         printf '%s\\n' '{}' | sudo tee /etc/apparmor.d/lockstep && sudo apparmor_parser --replace /etc/apparmor.d/lockstep",
        rules.join("' '")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_compare_as_numbers() {
        assert_eq!(
            ["5.9.16", "5.12.0-rc1", "6.1.0-31-amd64", "4.19"].map(|v| kernel(v).ok),
            [false, true, true, false]
        );
    }

    #[test]
    fn a_restricted_machine_is_told_which_setting_to_change() {
        let read = |path: &str| match path {
            APPARMOR_RESTRICTION => Some("1\n".to_owned()),
            "/proc/sys/kernel/unprivileged_userns_clone" => Some("0\n".to_owned()),
            "/proc/sys/vm/memfd_noexec" => None,
            "/proc/cpuinfo" | "/proc/sys/kernel/seccomp/actions_avail" => Some("kill_process fsgsbase\n".to_owned()),
            _ => Some("100000\n".to_owned()),
        };
        let fixes: Vec<_> = features(read).into_iter().filter_map(|finding| finding.fix).collect();
        assert_eq!(fixes, ["sudo sysctl kernel.unprivileged_userns_clone=1"]);
    }

    #[test]
    fn a_failed_trial_under_apparmor_gets_a_profile_for_this_very_program() {
        let fix = |is_restricted| trial_fix(is_restricted, Path::new("/opt/my tools/lockstep"));
        assert!(fix(true).contains(r#"'profile lockstep "/opt/my tools/lockstep" flags=(unconfined) {' 'userns,'"#));
        assert!(!fix(false).contains("AppArmor"));
    }
}
