//! A folder holds one run's results, whatever happens while they are downloaded and moved in.

use crate::support::{BINARY, Farm, Finished, Running, Scratch, eventually, files_in, members::verdict_member};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use std::{fs, process::Stdio};

const MANY: &str = "head -c 20000000 /dev/zero > dump; for i in $(seq 3000); do echo > f$i; done";

/// An episode whose results are what this script makes.
fn leaving(script: &str) -> String {
    verdict_member("m", &["sh", "-c", &format!("mkdir /r; cd /r; {script}")]) + "results = ['/r']"
}

fn names_in(scratch: &Scratch, folder: &str) -> String {
    scratch.shell(&format!("ls -A '{folder}' | xargs")).trim().to_owned()
}

/// Starts to collect the batch `many`, and leaves that stopped at a moment for which `is_there` holds.
fn stopped_when(farm: &Farm, is_there: impl Fn() -> bool) -> Running {
    eventually("a collect is caught in the act", || {
        farm.run(&leaving("echo > old"), &[]).ok();
        let mut collect = Running(farm.command(&["collect", "many"]).stdout(Stdio::null()).spawn().unwrap());
        while collect.0.try_wait().unwrap().is_none() {
            if is_there() {
                collect.signal(Signal::STOP);
                let peek = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                waitid(WaitId::Pid(Pid::from_child(&collect.0)), peek).unwrap();
                // A crowded machine may have let it get further.
                return is_there().then_some(collect);
            }
            std::thread::yield_now();
        }
        None
    })
}

fn is_downloading(farm: &Farm) -> bool {
    let mut folders = fs::read_dir(farm.path("out")).unwrap().flatten().map(|entry| entry.path());
    folders.any(|folder| folder.join("results/m/r/dump").exists() && !folder.join("results/m/r/f999").exists())
}

fn is_moving(farm: &Farm) -> bool {
    farm.path("out/episode/results/m/r/f1").exists() && !farm.path("out/episode/results/m/r/f999").exists()
}

fn farm_with_many() -> Farm {
    let farm = Farm::up(1);
    farm.run(&leaving(MANY), &["--batch", "many", "--brief"]).ok();
    farm
}

#[test]
fn nothing_of_an_interrupted_download_or_move_is_left_in_the_next_runs_results() {
    let farm = farm_with_many();
    for (signal, is_late) in [(Signal::TERM, false), (Signal::KILL, false), (Signal::KILL, true)] {
        let mut collect = stopped_when(&farm, || if is_late { is_moving(&farm) } else { is_downloading(&farm) });
        collect.signal(signal);
        collect.signal(Signal::CONT);
        assert!(!collect.0.wait().unwrap().success());
        farm.run(&leaving("echo > summary"), &[]).ok();
        assert_eq!([names_in(&farm, "out"), names_in(&farm, "out/episode/results/m/r")], ["episode", "summary"]);
    }
}

#[test]
fn a_command_keeps_out_of_a_folder_that_a_suspended_one_is_filling() {
    let farm = farm_with_many();
    let mut collect = stopped_when(&farm, || is_moving(&farm));
    farm.run(&leaving("echo > other; exit 1"), &[]).exits(1);
    collect.signal(Signal::CONT);
    assert!(collect.0.wait().unwrap().success());
    let look = |name| (farm.report(name)["outcome"].clone(), files_in(farm.path(&format!("out/{name}/results"))).len());
    assert_eq!(["episode", "episode.again"].map(look), [("pass".into(), 3001), ("fail".into(), 1)]);
}

/// Runs a shell script in which `run NAME` runs an episode file as a user with no privileges.
fn with_mounts(scratch: &Scratch, script: &str) -> String {
    let run = "run() { unshare --map-user=1000 --map-group=1000 \"$0\" run $1.toml > /dev/null; }";
    Finished::of(scratch.other_command("unshare", &["-rm", "sh", "-ec", &format!("{run}\n{script}"), BINARY])).ok()
}

fn old_and_new() -> Scratch {
    let scratch = Scratch::new();
    for name in ["old", "new"] {
        scratch.write(
            &format!("{name}.toml"),
            format!("name = 'e'\n{}", leaving(&format!("head -c 600000 /dev/zero > {name}"))),
        );
    }
    scratch
}

#[test]
fn write_protected_results_stay_whole_and_the_new_ones_go_beside_them() {
    for protect in ["-R a-w out/e", "a-w out/e/results/m/r", "a-w out/e/recording", "0 out/e/results"] {
        let script =
            format!("run old; cp -r out/e kept; chmod {protect}; run new; chmod -R u+rwx out; diff -r kept out/e");
        assert_eq!(with_mounts(&old_and_new(), &format!("{script}; ls out/e.again/results/m/r")), "new");
    }
}

#[test]
fn a_full_disk_costs_no_earlier_results() {
    let fill = |disk| format!("mkdir -p {disk}; mount -t tmpfs -o size=1m none {disk}; run old; cp -r out/e kept");
    let script = format!("{}; run new || echo $?; diff -r kept out/e; ls -A out", fill("out"));
    assert_eq!(with_mounts(&old_and_new(), &script), "3\ne");
    let script = format!("{}; run new; diff -r kept out/e; ls out/e.again/results/m/r", fill("out/e"));
    assert_eq!(with_mounts(&old_and_new(), &script), "new");
}
