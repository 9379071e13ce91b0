//! A guest that misbehaves can end its own episode, and nothing more.
//! `crates/host/sandbox/tests` has the host calls one by one.

use crate::support::{Scratch, programs::program_episode};
use serde_json::Value;

/// Computes and sleeps by turns, and checks its own clock.
const BYSTANDER: &str = r#"
[[member]]
name = "calm"
verdict = true
command = ["bash", "-c", "for i in {1..200}; do sleep 10; done; (( SECONDS >= 2000 && SECONDS < 2100 ))"]
"#;

/// Runs the misbehaviour on one agent with a bystander, and gives its report and output.
fn beside_a_bystander(limit: &str, arguments: &[&str], keys: &str) -> (Value, String) {
    let scratch = Scratch::new();
    scratch.compile("programs/hostile.c", &[]).write("calm.toml", BYSTANDER);
    scratch.write("hostile.toml", program_episode(limit, arguments) + keys);
    let run = scratch.lockstep(&["run", "hostile.toml", "calm.toml", "--jobs", "2", "--out", "out"]);
    let calm = scratch.report("calm");
    assert!(calm["outcome"] == "pass" && calm["attempts"] == 1, "{arguments:?}: {calm}\n{run:?}");
    let output = std::fs::read_to_string(scratch.path("out/hostile/guest.stdout")).unwrap_or_default();
    (scratch.report("hostile"), output)
}

#[test]
fn jumping_into_the_kernel_reaches_nothing_on_the_host() {
    let host = Scratch::new();
    let secret = host.write("secret", "hidden").path("secret");
    for wanted in ["network", "date", "processes", "files"] {
        let (report, _) = beside_a_bystander("1m", &[wanted, secret.to_str().unwrap()], "");
        assert_eq!(report["outcome"], "cluster-failed", "{report}");
        assert!(report["reason"].as_str().unwrap().contains("the sandbox forbids"), "{report}");
    }
}

#[test]
fn a_scribbled_device_fails_only_its_own_cluster() {
    std::thread::scope(|scope| {
        for seed in 0..10 {
            scope.spawn(move || {
                let (report, _) = beside_a_bystander("1s", &["scribble", &seed.to_string()], "");
                assert!(report["outcome"] == "cluster-failed" || report["outcome"] == "timeout", "{report}");
            });
        }
    });
}

#[test]
fn a_fork_bomb_runs_out_of_processes() {
    let (report, made) = beside_a_bystander("10m", &["bomb"], "");
    assert_eq!(report["outcome"], "pass", "{report}");
    assert!((500..1024).contains(&made.trim().parse().unwrap()), "{made}");
}

#[test]
fn a_flood_of_output_is_cut_off_at_the_cap() {
    let (report, output) = beside_a_bystander("10m", &["flood"], "output = '8MiB'");
    assert!((7 << 20..=8 << 20).contains(&output.len()), "{} bytes were kept", output.len());
    assert!(report.to_string().contains("output"), "{report}");
}

#[test]
fn the_memory_cap_holds() {
    for how in ["memory", "gulp"] {
        let (report, _) = beside_a_bystander("10m", &[how], "memory = '32MiB'\ndisk = '16MiB'");
        assert_eq!(report["exit_codes"]["guest"], 137, "{report}");
        assert!(report["notices"].to_string().contains("memory"), "{report}");
    }
}

#[test]
fn the_disk_cap_holds() {
    let (report, mebibytes) = beside_a_bystander("10m", &["disk"], "disk = '16MiB'");
    assert!((15..=16).contains(&mebibytes.trim().parse().unwrap()), "{mebibytes}: {report}");
}

#[test]
fn a_member_that_spins_for_ever_times_out_at_the_stock_rate() {
    let (report, _) = beside_a_bystander("1s", &["spin"], "");
    assert_eq!((&report["outcome"], &report["cluster_seconds"]), (&"timeout".into(), &1.0.into()), "{report}");
    assert_eq!(report["warps"], 0);
    assert!(report["wall_seconds"].as_f64().unwrap() >= 1.0, "{report}");
}

#[test]
fn calls_made_at_random_neither_break_nor_hang_the_kernel() {
    let scratch = Scratch::new();
    scratch.compile("programs/random_calls.c", &[]).run(&program_episode("1h", &["0", "500"]), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "guest").lines().count(), 500);
}
