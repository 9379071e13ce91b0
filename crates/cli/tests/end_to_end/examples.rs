//! The episodes in `examples/`, which check themselves. Kubernetes has its own file.

use crate::support::{FOUR_HOSTS, Finished, Scratch, repository};
use serde_json::json;
use std::process::Command;

impl Scratch {
    /// Runs `examples/FOLDER/FILE.toml`, with results in `out/`.
    fn run_example(&self, folder: &str, file: &str, flags: &[&str]) -> Finished {
        let path = repository(&format!("examples/{folder}/{file}.toml"));
        self.lockstep(&[&["run", path.to_str().unwrap(), "--out", "out"], flags].concat())
    }
}

#[test]
fn etcd_keeps_every_write_through_the_loss_of_its_leader() {
    let scratch = Scratch::new();
    scratch.run_example("etcd", "etcd", &[]).ok();
    let said = scratch.stdout("etcd", "driver");
    assert!(said.contains("kill = \"etcd") && said.contains("all 7 members hold all"), "{said}");
    let checked = &scratch.report("etcd")["assertions"][0];
    assert!(checked["message"] == "the history is linearizable" && checked["broken"] == false, "{checked}");
}

#[test]
fn etcd_survives_each_branch_on_four_hosts() {
    let flags = [FOUR_HOSTS, &["--json"]].concat();
    assert_eq!(Scratch::new().run_example("etcd", "branches", &flags).json_lines().len(), 3);
}

#[test]
fn leases_with_fencing_lose_no_update() {
    let scratch = Scratch::new();
    scratch.run_example("leases", "leases", &[]).ok();
    assert!(scratch.stdout("leases", "store").ends_with("counter is 30\n"));
}

#[test]
fn a_sweep_finds_the_missing_fence() {
    let printed = Scratch::new().run_example("leases", "unfenced", &[]).exits(1).stdout;
    assert!(printed.contains("lost update") && printed.contains(" passed, "), "{printed}");
}

#[test]
fn a_hunt_finds_the_writes_that_sentinel_loses_and_a_replay_agrees() {
    let scratch = Scratch::new();
    let hunt = repository("examples/hunts/redis.toml");
    scratch.find_failure(hunt.to_str().unwrap(), &[]);
    let replay = scratch.lockstep(&["replay", "out/redis.failure-1"]).exits(1);
    assert!(replay.stdout.contains("acknowledged writes, such as"), "{}", replay.stdout);
}

/// Runs an example on one host and on four, and checks that each branch passed with this in its verdict member's output.
fn check_output_of_branches(name: &str, branches: &[&str], (member, words): (&str, &str)) {
    for flags in [&[], FOUR_HOSTS] {
        let scratch = Scratch::new();
        scratch.run_example(name, name, flags).exits(0);
        for branch in branches {
            assert!(scratch.stdout(&format!("{name}.{branch}"), member).contains(words));
        }
    }
}

#[test]
fn jetstream_loses_no_acknowledged_message() {
    check_output_of_branches("nats", &["restart", "partition"], ("driver", "acknowledged messages are there"));
}

#[test]
fn serf_finds_a_lost_zone_failed_and_takes_it_back() {
    let mut scratch = Scratch::new();
    scratch.set_env("LOCKSTEP_CLAIM_CORES", "1");
    scratch.run_example("serf", "serf", &["--set", "agents=6"]).exits(0);
    for name in ["serf.power", "serf.partition"] {
        assert!(scratch.stdout(name, "driver").contains("zone c is back"));
    }
}

#[test]
fn go_node_and_tokio_retry_across_partitions() {
    assert!(Command::new(repository("examples/retries/build.sh")).status().unwrap().success());
    let branches = ["ledger-cut-off", "gateway-cut-off", "receipts-cut-off"];
    check_output_of_branches("retries", &branches, ("client", "120 payments booked once each"));
}

/// Runs an example, and checks that each branch passed at its first attempt and skipped time.
fn check_reports_of_branches(name: &str, branches: [&str; 2], flags: &[&str]) -> Scratch {
    let scratch = Scratch::new();
    scratch.run_example(name, name, flags).exits(0);
    for branch in branches {
        let report = scratch.report(&format!("{name}.{branch}"));
        assert_eq!((&report["outcome"], &report["attempts"]), (&json!("pass"), &json!(1)), "{report:#}");
        assert!(report["skipped_seconds"].as_f64().unwrap() > 20.0, "{report:#}");
    }
    scratch
}

#[test]
fn rabbitmq_loses_no_confirmed_message_and_replays() {
    check_reports_of_branches("rabbitmq", ["power-loss", "cut-off"], &[]).check_replay("rabbitmq.power-loss", &[]);
}

/// The anomalies of an example's history, and whether it passes.
fn anomalies_of(scratch: &Scratch, episode: &str) -> (Vec<String>, bool) {
    let report = scratch.report(episode);
    let counts = report["histories"][0]["anomalies"].as_array().unwrap();
    (counts.iter().map(|it| it[0].as_str().unwrap().to_owned()).collect(), report["outcome"] == "pass")
}

#[test]
fn a_history_finds_the_messages_that_rabbitmq_loses_just_without_confirms() {
    for (confirms, expected) in [("on", (vec![], true)), ("off", (vec!["lost-message".to_owned()], false))] {
        let scratch = Scratch::new();
        scratch.run_example("rabbitmq", "history", &["--seed=1", "--set", &format!("confirms={confirms}")]);
        assert_eq!(anomalies_of(&scratch, "history"), expected);
    }
}

#[test]
fn postgres_has_just_the_anomalies_that_each_of_its_levels_allows() {
    for (isolation, kept, anomaly) in [
        ("read committed", "read-committed", Some("G-single")),
        ("repeatable read", "strong-snapshot-isolation", Some("G2-item")),
        ("serializable", "strict-serializable", None),
    ] {
        let scratch = Scratch::new();
        scratch.run_example("postgres", "postgres", &["--seed=1", "--set", &format!("isolation={isolation}")]);
        let (found, passes) = anomalies_of(&scratch, "postgres");
        assert_eq!((found.first().map(String::as_str), passes), (anomaly, anomaly.is_none()), "{found:?}");
        scratch.lockstep(&["check-history", "out/postgres", "--level", kept]).ok();
    }
}

#[test]
fn galera_catches_up_and_replays() {
    check_reports_of_branches("galera", ["power-loss", "cut-off"], &[]).check_replay("galera.power-loss", &[]);
}

#[test]
fn supervisors_back_off_on_one_host() {
    check_reports_of_branches("supervisor", ["power-loss", "partition"], &[]);
}

#[test]
fn supervisors_back_off_on_four_hosts() {
    check_reports_of_branches("supervisor", ["power-loss", "partition"], FOUR_HOSTS);
}

#[test]
fn zookeeper_recovers_on_one_host_and_replays() {
    let scratch = check_reports_of_branches("zookeeper", ["leader-loss", "session-expiry"], &[]);
    scratch.check_replay("zookeeper.leader-loss", &[]);
}

#[test]
fn zookeeper_recovers_on_four_hosts() {
    check_reports_of_branches("zookeeper", ["leader-loss", "session-expiry"], FOUR_HOSTS);
}

#[test]
fn sentinel_recovers_on_one_host() {
    check_reports_of_branches("sentinel", ["failover", "power-blip"], &[]);
}

#[test]
fn sentinel_recovers_on_four_hosts() {
    check_reports_of_branches("sentinel", ["failover", "power-blip"], FOUR_HOSTS);
}

#[test]
fn patroni_promotes_a_replica_on_one_host() {
    check_reports_of_branches("patroni", ["cut-off", "power-loss"], &[]);
}

#[test]
fn patroni_promotes_a_replica_on_four_hosts() {
    check_reports_of_branches("patroni", ["cut-off", "power-loss"], FOUR_HOSTS);
}

#[test]
fn nomad_moves_a_service_off_a_lost_client() {
    check_reports_of_branches("nomad", ["power-loss", "partition"], &[]);
}

#[test]
fn slurm_ends_jobs_through_their_cgroups_and_a_replay_agrees() {
    let scratch = Scratch::new();
    scratch.run_example("slurm", "slurm", &[]).ok();
    assert!(scratch.stdout("slurm", "driver").ends_with("is back\n"));
    scratch.lockstep(&["replay", "out/slurm", "--out", "again"]).ok();
}

/// The whole episode computes for nearly three minutes, so this is its first ten seconds.
#[test]
fn the_profiles_ring_passes_its_job_round() {
    let text = std::fs::read_to_string(repository("examples/profile/profile.toml")).unwrap();
    let app = format!("= {:?}", repository("examples/profile/app"));
    let scratch = Scratch::new();
    scratch.run(&text.replace(r#"= "app""#, &app).replace(r#""10800""#, r#""100""#), &[]).exits(0);
    assert!(scratch.skipped_seconds("profile") > 0.0);
}
