//! Faults of services' names and addresses.

use super::service;
use crate::support::{Scratch, members::faults};
use serde_json::json;

#[test]
fn a_service_comes_back_at_another_address_on_each_network_and_its_name_follows() {
    let check = "address() { ping -c1 -W1 db | sed -n 's/^PING db (\\(.*\\)).*/\\1/p'; }
        sleep 2; first=$(address); ping -c1 $first
        sleep 6; test $(address) = $first; ping -c1 -W1 $first && exit 1
        sleep 6; test $(address) != $first; ping -c1 db
        sleep 8; ping -c1 db && exit 1
        sleep 6; ping -c1 db";
    let scratch = Scratch::new();
    scratch.compose(json!({
        "services": {
            "db": service("hostname -i; sleep 1d", json!({"networks": ["front", "back"]})),
            "check": service(check, json!({"networks": ["front"]})),
        },
        "networks": {"front": {}, "back": {}},
    }));
    let planned = faults(&[
        (4, "lookup = { member = 'check', stale = true }"),
        (5, "readdress = 'db'"),
        (13, "lookup = { member = 'check' }"),
        (20, "lookup = { member = 'check', error = 'servfail' }"),
        (27, "lookup = { member = 'check' }"),
    ]);
    scratch.write("e.toml", format!("compose = 'c.yaml'\nfork_at = '0s'\nservice.check.verdict = true\n{planned}"));
    scratch.passes_anywhere("e.toml");
    let own = scratch.stdout("e", "db");
    let addresses = std::collections::BTreeSet::from_iter(own.split_whitespace());
    assert_eq!((own.lines().count(), addresses.len()), (2, own.split_whitespace().count()), "{own}");
}
