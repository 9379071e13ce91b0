//! What the results of a failed Kubernetes cluster say. `crates/cli/tests/evidence` plants the faults.

use crate::support::{Scratch, repository};
use serde_json::{Value, json};

fn with_project() -> Scratch {
    let scratch = Scratch::with_node_images();
    scratch.shell(&format!("cp -r {:?} project", repository("crates/cli/tests/evidence")));
    scratch
}

#[test]
fn each_planted_fault_is_named_and_its_pods_can_be_read_and_asked() {
    let scratch = with_project();
    let run = scratch.lockstep(&["run", "project/faults.toml", "--junit", "junit.xml"]).exits(1);
    let planted: [(&str, &[&str], &[&str]); 6] = [
        ("image", &["image"], &["pod default/shop-", "cannot pull registry.example/acme/shop:typo", "and 2 more"]),
        ("crash", &["crash", "restart"], &["pod default/operator-", "it exited with 3", "| no such module"]),
        ("claim", &["claim", "scheduling"], &["claim default/data is pending", "\"fast\" not found"]),
        ("memory", &["memory"], &["pod default/cache is crashing", "was killed for memory", "| filling"]),
        (
            "webhook",
            &["webhook", "creation"],
            &["webhook guard.acme.example could not be called", "\"guard\" not found"],
        ),
        ("outage", &["api", "crash", "restart"], &["on kind-control-plane does not answer", "| no such module"]),
    ];
    for (branch, kinds, words) in planted {
        let details = run.stdout.split("FAIL  faults.").find(|details| details.starts_with(branch)).unwrap();
        assert!(words.iter().all(|words| details.contains(words)) && details.contains("| kind-kind"), "{details}");
        assert!(scratch.read("junit.xml").contains(words[0]), "{branch}");
        let report = scratch.report(&format!("faults.{branch}"));
        let found = Vec::from_iter(report["clues"].as_array().unwrap().iter().map(|clue| &clue["kind"]));
        assert_eq!(found, [&["output"], kinds].concat(), "{details}");
        assert!(!details.contains("its `on_failure`") && !details.contains("lacking"), "{details}");

        // runc looks for /proc/scsi too.
        let files = report["missing_files"].as_object().unwrap().values().flat_map(|it| it.as_array().unwrap());
        let files = Vec::from_iter(files.map(|file| [&file["process"], &file["path"]]));
        let own = [["cat", "/proc/scsi"], ["cat", "/sys/kernel/ours"]];
        assert_eq!(json!(files), if kinds.contains(&"crash") { json!(own) } else { json!([]) }, "{branch}");
        assert_eq!(report["unsupported_calls"], json!({}), "{branch}");
    }

    // In the outage, both nodes are off.
    for folder in ["out/faults.crash", "out/faults.outage"] {
        let lines = scratch.lockstep(&["logs", folder, "--pod", "run=flaky", "--json"]).json_lines();
        let lines = Vec::from_iter(lines.iter().map(|line| [&line["restarts"], &line["text"]]));
        assert_eq!(json!(lines), json!([[0, "first"], [1, "second"]]), "{folder}");
    }
    let refused = scratch.lockstep(&["logs", "out/faults.crash", "--pod", "run=other"]).exits(2);
    assert!(refused.stderr.contains("default/flaky"), "{}", refused.stderr);

    let evidence = "out/faults.crash/evidence";
    let secrets: Value =
        serde_json::from_str(&scratch.read(&format!("{evidence}/kind-control-plane/objects/Secret.json"))).unwrap();
    assert!(
        secrets.as_array().unwrap().iter().any(|it| it["metadata"]["name"] == "password" && it["keys"][0] == "word")
    );
    scratch.shell(&format!("! grep -r -e swordfish -e \"$(printf swordfish | base64)\" {evidence}"));
    assert!(scratch.read(&format!("{evidence}/kind-control-plane/events.txt")).contains("Back-off restarting"));

    // The test fails at the very time that this asks at.
    let asked = scratch.lockstep(&["kubectl", "out/faults.crash", "--", "logs", "flaky", "--previous"]);
    assert_eq!(asked.ok(), "first");
    let late = scratch.lockstep(&["kubectl", "out/faults.crash", "--at", "1h", "--", "get", "pods"]).exits(2);
    assert!(late.stderr.contains("it ended at"), "{}", late.stderr);
}

#[test]
fn an_api_server_that_never_starts_is_named_with_its_last_words() {
    let said = with_project().lockstep(&["run", "project/never.toml"]).exits(1).stdout;
    let words = ["does not answer", "pod kube-system/kube-apiserver-", "| Error: unknown flag: --no-such-flag"];
    assert!(words.iter().all(|words| said.contains(words)), "{said}");
}
