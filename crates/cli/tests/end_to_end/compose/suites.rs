//! `lockstep test` with a Compose file.

use super::service;
use crate::support::Scratch;
use serde_json::json;

#[test]
fn a_suite_starts_once_the_services_are_healthy_and_reaches_their_published_ports() {
    let scratch = Scratch::new();
    let keys = json!({
        "healthcheck": {"test": ["CMD", "test", "-e", "/up"], "interval": "1s", "retries": 60},
        "ports": ["127.0.0.1:8000-8001:7000-7001", {"target": 7000, "published": 9000}, "7002", "8003:7000/udp"],
        "networks": ["back"],
    });
    let db = service("sleep 30; touch /up; n=0; while :; do n=$((n + 1)); echo $n | nc -l -p 7000; done", keys);
    scratch
        .compose(json!({"services": {"db": db, "test": service("sleep 9999", json!({}))}, "networks": {"back": {}}}));
    let keys = "list = ['printf', 'db 7000\\nlocalhost 8000\\nlocalhost 9000']";
    scratch.write("episode.toml", format!("compose = 'c.yaml'\n[test]\n{keys}")).write(".gitignore", ".*");
    scratch.write(".git/HEAD", "");
    let test = |args: &[&str]| scratch.lockstep(&[&["test", "--images", "images"], args].concat());
    let printed = test(&["--each", "--", "sh", "-c", r#"[ "$(busybox nc $0 < /dev/null)" = 1 ]"#]).ok();
    assert!(printed.contains("3 passed") && printed.contains("from 1 boot"), "{printed}");
    test(&["c.yaml", "--", "sh", "-c", "busybox nc localhost 8000 && ! busybox nc localhost 8003"]).exits(0);
    assert_eq!(scratch.stdout("c", "suite"), "1\n");
}

#[test]
fn a_suite_waits_for_a_health_check_that_only_the_image_has() {
    let scratch = Scratch::new();
    let mut db = service("sleep 30; touch /up; while :; do echo up | nc -l -p 7000; done", json!({}));
    db["image"] = json!("checked:1");
    let check = json!({"Test": ["CMD-SHELL", "test -e /up"], "Interval": 4_000_000_000u64, "Retries": 20});
    scratch.compose(json!({"services": {"db": db, "other": service("sleep 9999", json!({}))}}));
    scratch.save_image("checked:1", ":", json!({"Healthcheck": check})).write(".gitignore", ".*");
    scratch.lockstep(&["test", "c.yaml", "--images", "images", "--", "busybox", "nc", "db", "7000"]).exits(0);
    assert_eq!(scratch.stdout("c", "test"), "up\n");
}
