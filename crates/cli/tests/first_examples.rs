//! The examples that the README starts with.

mod support;

use support::Scratch;

#[test]
fn etcd_keeps_every_write_through_the_loss_of_its_leader() {
    let scratch = Scratch::new();
    scratch.run_example("examples/etcd/etcd.toml", &[]).ok();
    let said = scratch.stdout("etcd", "driver");
    assert!(said.contains("kill etcd") && said.contains("all 7 members hold all"), "{said}");
}

#[test]
fn etcd_survives_each_branch_on_four_hosts() {
    let flags = ["--hosts", "4", "--spread", "4", "--json"];
    assert_eq!(Scratch::new().run_example("examples/etcd/branches.toml", &flags).json_lines().len(), 3);
}

#[test]
fn leases_with_fencing_lose_no_update() {
    let scratch = Scratch::new();
    scratch.run_example("examples/leases/leases.toml", &[]).ok();
    assert!(scratch.stdout("leases", "store").ends_with("counter is 30\n"));
}

#[test]
fn a_sweep_finds_the_missing_fence() {
    let printed = Scratch::new().run_example("examples/leases/unfenced.toml", &[]).exits(1).stdout;
    assert!(printed.contains("lost update") && printed.contains(" passed, "), "{printed}");
}
