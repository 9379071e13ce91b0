use super::*;
use proptest::prelude::*;
use serde_json::json;

fn pod(name: &str, container: Value) -> Value {
    let mut status = json!({ "name": "app", "image": "acme/app:1", "ready": false, "restartCount": 0 });
    status.as_object_mut().unwrap().extend(container.as_object().unwrap().clone());
    json!({
        "metadata": { "namespace": "prod", "name": name, "uid": name, "labels": { "app": name } },
        "status": { "phase": "Running", "containerStatuses": [status] },
    })
}

fn log(pod: &str, restarts: u64, exit: Option<(i64, &str)>) -> ContainerLog {
    let [namespace, pod, uid, container] = ["prod", pod, pod, "app"].map(str::to_owned);
    let exit = exit.map(|(code, reason)| (code, reason.to_owned()));
    ContainerLog { namespace, pod, uid, container, restarts, exit, ..ContainerLog::default() }
}

fn event(uid: &str, version: u32, kind: &str, reason: &str, message: &str) -> Value {
    json!({
        "metadata": { "resourceVersion": version.to_string() },
        "involvedObject": { "kind": "StatefulSet", "namespace": "prod", "name": uid, "uid": uid },
        "type": kind, "reason": reason, "message": message,
    })
}

fn with_pods(pods: impl IntoIterator<Item = Value>) -> Cluster {
    Cluster { pods: Some(pods.into_iter().collect()), ..Cluster::default() }
}

/// Each clue as `KIND: TEXT | LINE`.
fn shown(cluster: &Cluster) -> Vec<String> {
    let clues = diagnose(cluster, &|log| vec![format!("log {} of {}", log.restarts, log.pod)]);
    clues.into_iter().map(|it| format!("{}: {}", it.kind, [it.text].into_iter().chain(it.lines).join(" | "))).collect()
}

fn ended(code: i64, reason: &str) -> Value {
    json!({ "terminated": { "exitCode": code, "reason": reason } })
}

fn waiting(reason: &str) -> Value {
    json!({ "waiting": { "reason": reason, "message": "why" } })
}

#[test]
fn each_state_of_a_container_is_named_with_the_log_of_the_start_that_ended() {
    let running = json!({ "running": {} });
    let cases = [
        (json!({ "state": waiting("ErrImagePull") }), "image: pod prod/a cannot pull acme/app:1: ErrImagePull | why"),
        (
            json!({ "state": waiting("CreateContainerConfigError") }),
            "start: pod prod/a cannot start: CreateContainerConfigError | why",
        ),
        (json!({ "state": ended(2, "Error") }), "crash: pod prod/a exited with 2 | log 0 of a"),
        (
            json!({ "state": waiting("CrashLoopBackOff"), "lastState": ended(1, "Error"), "restartCount": 2 }),
            "crash: pod prod/a is crashing (2 restarts): it exited with 1, and is in CrashLoopBackOff | log 2 of a",
        ),
        (
            json!({ "state": running, "lastState": ended(137, "OOMKilled"), "restartCount": 2 }),
            "memory: pod prod/a is crashing (2 restarts): it was killed for memory (OOMKilled) | log 1 of a",
        ),
        (
            json!({ "state": running, "lastState": ended(1, "Error"), "restartCount": 1, "ready": true }),
            "restart: pod prod/a exited with 1, and is ready again after 1 restart | log 0 of a",
        ),
        (
            json!({ "state": running, "restartCount": 2 }),
            "readiness: pod prod/a is running, and not ready | log 2 of a",
        ),
    ];
    for (status, expected) in cases {
        let logs = Vec::from_iter((0..3).map(|restarts| log("a", restarts, None)).chain([log("b", 0, None)]));
        assert_eq!(shown(&Cluster { logs, ..with_pods([pod("a", status)]) }), [expected]);
    }
}

#[test]
fn pods_that_are_well_on_their_way_done_deleted_or_back_from_a_power_loss_are_not_named() {
    let mut deleted = pod("deleted", json!({ "state": ended(143, "Error") }));
    deleted["metadata"]["deletionTimestamp"] = "2027-01-05T12:00:00Z".into();
    let back =
        json!({ "state": { "running": {} }, "ready": true, "lastState": ended(255, "Unknown"), "restartCount": 1 });
    let mut cluster = with_pods([
        pod("well", json!({ "state": { "running": {} }, "ready": true })),
        pod("new", json!({ "state": waiting("ContainerCreating") })),
        pod("done", json!({ "state": ended(0, "Completed") })),
        pod("back", back),
        deleted,
    ]);
    cluster.events.push(event("well", 1, "Warning", "Unhealthy", "its first probe failed"));
    assert_eq!(shown(&cluster), [""; 0]);
    cluster.events.push(event("new", 2, "Warning", "FailedMount", "no such secret"));
    assert_eq!(shown(&cluster), ["start: pod prod/new has not started: ContainerCreating | no such secret"]);
}

#[test]
fn a_container_gets_no_warning_that_is_about_another() {
    let mut cluster = with_pods([pod("a", json!({ "state": { "running": {} } }))]);
    for (version, container) in [(1, "app"), (2, "other-app")] {
        let mut event = event("a", version, "Warning", "Unhealthy", container);
        event["involvedObject"]["fieldPath"] = format!("spec.containers{{{container}}}").into();
        cluster.events.push(event);
    }
    assert_eq!(shown(&cluster), ["readiness: pod prod/a is running, and not ready | app"]);
}

#[test]
fn the_pods_of_one_owner_are_named_once_for_each_thing_that_is_amiss() {
    let owned = |name, state| {
        let mut pod = pod(name, json!({ "state": state }));
        pod["metadata"]["ownerReferences"] = json!([{ "uid": "set" }]);
        pod
    };
    let cannot_pull = || waiting("ImagePullBackOff");
    let pods = [owned("c", cannot_pull()), owned("b", ended(1, "Error")), owned("a", cannot_pull())];
    assert_eq!(
        shown(&with_pods(pods.into_iter().chain([pod("z", json!({ "state": cannot_pull() }))]))),
        [
            "image: pod prod/a cannot pull acme/app:1: ImagePullBackOff (and 1 more like it) | why",
            "image: pod prod/z cannot pull acme/app:1: ImagePullBackOff | why",
            "crash: pod prod/b exited with 1",
        ]
    );
}

#[test]
fn nodes_claims_and_controllers_go_by_their_present_state() {
    let claim = |name, phase| json!({ "metadata": { "namespace": "prod", "name": name, "uid": name }, "status": { "phase": phase } });
    let node = |name, status| json!({ "metadata": { "name": name }, "status": { "conditions": [{ "type": "Ready", "status": status, "message": "silent" }] } });
    let mut unplaced = pod("db", json!({}));
    unplaced["status"] = json!({ "conditions": [{ "type": "PodScheduled", "status": "False", "message": "unbound" }] });
    let cluster = Cluster {
        nodes: vec![node("up", "True"), node("down", "Unknown")],
        claims: vec![claim("bound", "Bound"), claim("data", "Pending")],
        events: vec![
            event("data", 1, "Warning", "ProvisioningFailed", "no such class"),
            event("mended", 10, "Normal", "SuccessfulCreate", "made"),
            event("mended", 9, "Warning", "FailedCreate", "refused"),
            event("stuck", 11, "Normal", "SuccessfulCreate", "made"),
            event("stuck", 12, "Warning", "FailedCreate", "over the quota"),
        ],
        ..with_pods([unplaced])
    };
    assert_eq!(
        shown(&cluster),
        [
            "node: node down is not ready | silent",
            "claim: claim prod/data is pending | no such class",
            "scheduling: pod prod/db cannot be scheduled | unbound",
            "creation: StatefulSet prod/stuck could not make a pod | over the quota",
        ]
    );
}

#[test]
fn a_webhook_that_cannot_be_called_is_told_from_one_that_denies() {
    let count = |error, name, count| {
        format!(
            "apiserver_admission_webhook_rejection_count{{error_type=\"{error}\",name=\"{name}\",type=\"admit\"}} {count}\n"
        )
    };
    let broken = "calling_webhook_error";
    let cluster = Cluster {
        webhooks: [count(broken, "a.io", 2), count("no_error", "b.io", 1), count(broken, "a.io", 3)].concat(),
        events: vec![event("x", 1, "Warning", "Failed", "failed calling webhook \"a.io\": connection refused")],
        ..with_pods([])
    };
    assert_eq!(
        shown(&cluster),
        [
            "webhook: webhook a.io could not be called, for 5 requests | connection refused",
            "denial: webhook b.io denied 1 request"
        ]
    );
}

#[test]
fn with_no_api_server_the_nodes_disks_tell() {
    let cluster = Cluster {
        api_errors: vec![("first".into(), "a warning\nconnection refused\n".into())],
        logs: vec![
            log("api", 2, Some((1, "Error"))),
            log("api", 3, Some((1, "Error"))),
            log("once", 0, Some((2, "Error"))),
            log("once", 1, None),
            log("rebooted", 0, Some((255, "Unknown"))),
            log("well", 0, None),
        ],
        ..Cluster::default()
    };
    assert_eq!(
        shown(&cluster),
        [
            "api: the API server on first does not answer | connection refused",
            "crash: pod prod/api (app) is crashing (3 restarts): it exited with 1 | log 3 of api",
            "restart: pod prod/once (app) exited with 2, and ran again after 1 restart | log 0 of once",
        ]
    );
}

#[test]
fn a_selector_goes_by_labels_or_by_the_start_of_a_name() {
    let cluster = Cluster {
        logs: ["db-0", "web", "deleted"].map(|pod| log(pod, 0, None)).into(),
        ..with_pods(["db-0", "web"].map(|name| pod(name, json!({}))))
    };
    let chosen = |text: &str| {
        let selector: crate::Selector = text.parse().unwrap();
        cluster.logs.iter().filter(|log| selector.matches(&cluster, log)).map(|log| &log.pod).join(" ")
    };
    let texts = ["app=web", "app==web,tier!=x", "app!=web", "app=web,tier=x", "d", "prod/", "prod/w", "pro/w"];
    assert_eq!(texts.map(chosen), ["web", "web", "db-0", "", "db-0 deleted", "db-0 web deleted", "web", ""]);
    let mut from_disk = log("db-0", 0, None);
    from_disk.labels.insert("app".into(), "db".into());
    let has = |text: &str, log| text.parse::<crate::Selector>().unwrap().matches(&Cluster::default(), log);
    assert!(has("app=db", &from_disk) && !has("app=web", &from_disk) && !has("app!=db", &cluster.logs[0]));
    assert!("app in (web)".parse::<crate::Selector>().is_err());
}

fn container() -> impl Strategy<Value = Value> {
    let reasons = ["", "Error", "OOMKilled", "Unknown", "CrashLoopBackOff", "ErrImagePull", "ContainerCreating"];
    let state = (0..5, prop::sample::select(reasons.to_vec()), 0..2i64).prop_map(|(which, reason, code)| match which {
        0 => waiting(reason),
        1 => ended(code, reason),
        2 => json!({ "running": {} }),
        3 => json!({ "waiting": 7, "terminated": [] }),
        _ => Value::Null,
    });
    (state.clone(), state, any::<bool>(), prop_oneof![0..3u64, Just(u64::MAX)])
        .prop_map(|(state, last, ready, count)| json!({ "state": state, "lastState": last, "ready": ready, "restartCount": count }))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn what_is_said_of_a_pod_depends_on_no_other_and_on_no_order(containers in prop::collection::vec(container(), 0..8)) {
        let pods = Vec::from_iter(containers.into_iter().enumerate().map(|(nth, it)| pod(&format!("p{nth}"), it)));
        let together = shown(&with_pods(pods.clone()));
        prop_assert_eq!(&together, &shown(&with_pods(pods.iter().rev().cloned())));
        let alone = pods.into_iter().flat_map(|pod| shown(&with_pods([pod])));
        prop_assert_eq!(together.into_iter().sorted().collect_vec(), alone.sorted().collect_vec());
    }
}

#[test]
fn an_exit_is_amiss_by_what_the_container_is_for() {
    let with = |policy: &str, phase: &str, first: Value| {
        let mut pod = pod("a", json!({ "state": ended(0, "Completed"), "restartCount": 2 }));
        (pod["spec"]["restartPolicy"], pod["status"]["phase"]) = (policy.into(), phase.into());
        pod["status"]["initContainerStatuses"] = json!([{ "name": "first", "state": first }]);
        shown(&with_pods([pod]))
    };
    let looping = ["crash: pod prod/a (app) is crashing (2 restarts): it exited with 0"];
    assert_eq!(with("Always", "Running", ended(0, "Completed")), looping);
    assert_eq!(with("OnFailure", "Running", ended(0, "Completed")), [""; 0]);
    // The kubelet stops a job's sidecar.
    assert_eq!(with("OnFailure", "Succeeded", ended(137, "Error")), [""; 0]);
}
