//! Whatever a service does on a shared volume, no fault passes it by unless the episode says that it may.
//!
//! Many services run side by side, each with its own calls, folder and fault. The record lists what each fault went without.

use super::service;
use crate::support::Scratch;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// By the number of its service, what became of each fault that is required.
type Lacks = BTreeMap<usize, String>;

struct Drawn {
    scratch: Scratch,
    /// Each service's. Every call that there is comes first in one.
    calls: Vec<String>,
    /// Of the mount of its folder.
    mode: &'static str,
}

impl Drawn {
    fn new(seed: u64) -> Self {
        let (scratch, mut rng) = (Scratch::new(), StdRng::seed_from_u64(seed));
        scratch.compose(json!({})).compile("programs/volume_calls.c", &["-static"]);
        let count: usize = scratch.shell("mv program images/box/calls; images/box/calls").trim().parse().unwrap();
        let mut calls = Vec::from_iter((0..count).map(|call| call.to_string()));
        calls.extend((0..8).map(|_| [0; 3].map(|_| rng.random_range(0..count).to_string()).join(" ")));
        let fill = "mkdir -p d/$n/d; seq 3000 > d/$n/f; seq 9 > d/$n/g";
        scratch.shell(&format!("mkdir -p d/other; for n in $(seq 0 {}); do {fill}; done", calls.len() - 1));
        Self { scratch, calls, mode: "rw" }
    }

    /// With no `watcher`, each folder is on its service's own disk. Each service also mounts `/other`, and leaves it alone.
    fn run(&self, watcher: Option<&str>, spared: &[&str], fault: impl Fn(usize) -> String) -> Lacks {
        let watching = json!({"volumes": if watcher.is_some() { vec!["./d:/d"] } else { vec![] }});
        let mut services = json!({"watcher": service(&format!("{}; sleep 40", watcher.unwrap_or("true")), watching)});
        let mut episode = "compose = 'c.yaml'\ncomputing = 'free'\nseed = 1\nfork_at = '0s'\n".to_owned();
        episode += "service.watcher.verdict = true\n";
        let mut faults = String::new();
        for (nth, calls) in self.calls.iter().enumerate() {
            let volumes = [format!("./d/{nth}:/v:{}", self.mode), "./d/other:/other:ro".to_owned()];
            let keys = json!({"volumes": volumes, "working_dir": "/v", "mem_limit": "32m"});
            services[format!("s{nth}x")] = service(&format!("exec /calls {calls}"), keys);
            episode += &format!("service.s{nth}x.spared = {spared:?}\n");
            faults += &format!("[[fault]]\n{}\n", fault(nth));
        }
        self.scratch.write("c.yaml", json!({"services": services}).to_string()).write("e.toml", episode + &faults);
        self.scratch.with_images(&["run", "e.toml"]);
        let record: Value = self.scratch.read("out/e/record.json").parse().unwrap();
        let unmet = record.get("record").unwrap_or(&record)["unmet_needs"].as_array().unwrap();
        let mut lacks = Lacks::new();
        for need in unmet {
            let name = need["fault"].as_str().unwrap().split('"').nth(1).unwrap();
            *lacks.entry(name[1..name.len() - 1].parse().unwrap()).or_default() += need["lack"].as_str().unwrap();
        }
        let report = self.scratch.report("e");
        assert_eq!(report["outcome"], if lacks.is_empty() { "pass" } else { "incomplete" }, "{}", report["reason"]);
        lacks
    }
}

fn evaded(lacks: &Lacks) -> BTreeSet<usize> {
    lacks.iter().filter(|(_, lack)| lack.contains("a shared volume")).map(|(nth, _)| *nth).collect()
}

#[test]
fn a_wipe_is_owed_for_each_change_that_another_service_sees_unless_its_mount_is_spared() {
    let drawn = Drawn::new(1);
    // Any change of an inode sets its time of change.
    let list = "for n in *; do echo $n $(find $n | sort | xargs stat -c '%n %z' | md5sum); done";
    let watcher = format!("cd /d; {list} > /before; sleep 3; {list} | grep -vxFf /before | cut -d' ' -f1");
    let wipe = |nth| format!("at = '9s'\nwipe = 's{nth}x'");
    let owed = evaded(&drawn.run(Some(&watcher), &[], wipe));
    let changed = BTreeSet::from_iter(drawn.scratch.stdout("e", "watcher").lines().map(|it| it.parse().unwrap()));
    assert!(changed.is_superset(&(0..24).collect()) && changed.is_disjoint(&(24..30).collect()), "{changed:?}");
    assert_eq!(owed, changed);
    assert_eq!(evaded(&drawn.run(Some("true"), &["/other"], wipe)), changed);
    for spared in [&["/v"][..], &["/v", "/other"]] {
        assert_eq!(drawn.run(Some("true"), spared, wipe), Lacks::new());
    }
}

#[test]
fn a_disk_fault_is_owed_for_each_call_that_meets_it_on_a_disk_unless_its_mount_is_spared() {
    let mut drawn = Drawn::new(2);
    for (key, mode) in [("fail_reads = 1.0", "ro"), ("fail = 1.0", "rw"), ("write = '1s'", "rw"), ("full = true", "rw")]
    {
        drawn.mode = mode;
        let fault = |nth| format!("at = '1s'\ndisk = {{ member = 's{nth}x', {key} }}");
        let unmet = drawn.run(None, &[], fault);
        let met = BTreeSet::from_iter((0..drawn.calls.len()).filter(|nth| !unmet.contains_key(nth)));
        assert!(!met.is_empty() && !unmet.is_empty(), "{key}: {met:?}");
        let owed = evaded(&drawn.run(Some("true"), &["/other"], fault));
        assert_eq!(Vec::from_iter(met.difference(&owed).map(|nth| &drawn.calls[*nth])), [""; 0], "{key}");
        assert_eq!(evaded(&drawn.run(Some("true"), &["/v"], fault)), BTreeSet::new(), "{key}");
    }
}

#[test]
fn only_a_mount_of_the_service_can_be_spared() {
    let scratch = Scratch::new();
    scratch.write("c.yaml", "services: {db: {image: box, volumes: [/logs]}}");
    let check = |path: &str| {
        scratch.write("e.toml", format!("compose = 'c.yaml'\nservice.db.spared = ['{path}']"));
        scratch.lockstep(&["check", "e.toml"])
    };
    assert!(check("/logs/").ok().contains("/logs (its own, spared)"));
    let said = check("/log").exits(2).stderr;
    assert!(said.contains("`db` has no mount at `/log`") && said.contains("/logs"), "{said}");
}
