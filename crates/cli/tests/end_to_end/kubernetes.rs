//! The Kubernetes examples, whose drivers check each step against Kubernetes' default timers.

mod evidence;
mod kind_suites;

use crate::support::{FOUR_HOSTS, Scratch, repository};

impl Scratch {
    /// Its cache of nodes' images is that of all such tests, of which only the first has to build one.
    pub fn with_node_images() -> Self {
        let (scratch, shared) = (Self::new(), concat!(env!("CARGO_TARGET_TMPDIR"), "/node-images"));
        scratch.shell(&format!(
            "mkdir -p {shared:?} .cache/lockstep/kubernetes && ln -s {shared:?} .cache/lockstep/kubernetes/images"
        ));
        scratch
    }
}

/// Runs an example with these branches, forked once its pods run, or as it is if there are none.
fn check(example: &str, branches: &[&str], flags: &[&str]) {
    let folder = repository("examples/kubernetes");
    let text = std::fs::read_to_string(folder.join(example).with_extension("toml")).unwrap();
    let mut text = text.replace(r#"= "app""#, &format!("= {:?}", folder.join("app")));
    let mut episodes = vec![format!("kubernetes-{example}")];
    if !branches.is_empty() {
        text.insert_str(0, "fork_at = '110s'\n");
        text.extend(branches.iter().map(|name| format!("[[branch]]\nname = '{name}'\n")));
        episodes = branches.iter().map(|name| format!("kubernetes-{example}.{name}")).collect();
    }
    let scratch = Scratch::new();
    scratch.run(&text, flags).exits(0);
    for (index, episode) in episodes.iter().enumerate() {
        let output = scratch.stdout(episode, "driver");
        assert!(output.ends_with("PASS at 540 s\n"), "{output}");
        assert!(branches.get(index).is_none_or(|lost| output.contains(lost)), "{output}");
        assert!(scratch.skipped_seconds(episode) > 0.0);
    }
}

#[test]
fn a_dead_nodes_pods_are_evicted_on_one_host() {
    check("eviction", &[], &[]);
}

#[test]
fn each_branch_evicts_from_its_own_dead_node_on_four_hosts() {
    check("eviction", &["node0", "node2"], FOUR_HOSTS);
}

#[test]
fn the_other_controller_manager_takes_over_in_a_copy_on_one_host() {
    check("failover", &["controller"], &[]);
}

#[test]
fn the_other_controller_manager_takes_over_on_four_hosts() {
    check("failover", &[], FOUR_HOSTS);
}

#[test]
fn a_kubeadm_cluster_keeps_its_timers_and_services_in_two_branches_and_in_a_replay() {
    let scratch = Scratch::with_node_images();
    scratch.lockstep(&["run", repository("examples/kubernetes/pods.toml").to_str().unwrap(), "--out", "out"]).exits(0);
    for episode in ["kubernetes-pods.power-loss", "kubernetes-pods.partition"] {
        let output = scratch.stdout(episode, "test");
        assert!(output.ends_with("PASS\n"), "{output}");
        assert_eq!(output.contains("renews its lease again"), episode.ends_with("partition"), "{output}");
        // The pods would run even if the kubelet could not measure them.
        let log = scratch.read(&format!("out/{episode}/kind-worker.stderr"));
        assert!(log.contains("Started kubelet") && !log.contains("failed to construct signal"), "{log}");
    }
    scratch.lockstep(&["replay", "out/kubernetes-pods.power-loss", "--out", "again"]).exits(0);
    for log in ["test.stdout", "kind-control-plane.stderr", "kind-worker3.stderr"] {
        let [first, second] =
            ["out", "again"].map(|run| scratch.read(&format!("{run}/kubernetes-pods.power-loss/{log}")));
        assert!(first == second, "{log} differs");
    }
}

#[test]
fn a_kubeadm_cluster_pulls_from_its_registry_and_a_go_test_hits_its_pods() {
    let scratch = Scratch::with_node_images();
    let example = repository("examples/kubernetes");
    scratch.shell(&format!("tar -cC {} --exclude build . | tar -x && ./build.sh", example.display()));
    scratch.lockstep(&["run", "go-test.toml", "--images", "build/images", "--fresh"]).exits(0);
    assert_eq!(scratch.stdout("go-test", "test").matches("--- PASS").count(), 6);
}

#[test]
fn the_table_gives_a_cluster_whose_boot_is_shared_and_kept_and_whose_runs_replay() {
    let scratch = Scratch::new();
    scratch.shell(&format!(
        r#"cp -r {episodes:?} project
        mkdir -p images root/bin && cp /bin/busybox root/bin && install -d -m 1777 root/tmp
        for applet in $(busybox --list); do [ -e "root/bin/$applet" ] || ln -s busybox "root/bin/$applet"; done
        {make:?} busybox:local root '["sh"]' > images/busybox.tar
        {make:?} registry.example/acme/shop:dev root '["true"]' > images/shop.tar
        skopeo --insecure-policy copy --quiet --digestfile digest docker-archive:images/shop.tar oci:images/pinned
        sed -i "s/DIGEST/$(cat digest)/" project/kind.toml"#,
        episodes = repository("crates/cli/tests/kubernetes"),
        make = repository("examples/kubernetes/make-image.sh"),
    ));
    let run = |path: &str| scratch.lockstep(&["run", path, "--images", "images"]);
    let first = run("project").exits(0);
    assert!(first.stderr.contains("Building the image of a Kubernetes"), "{}", first.stderr);
    assert!(first.stdout.contains("5 passed") && first.stdout.contains("from 2 boots"), "{}", first.stdout);
    assert_eq!(scratch.stdout("watch", "test"), "0 of 30 watches were broken\n");
    assert!(scratch.read("out/shop/test.stderr").contains(r#"Is "registry.example/acme/lost:dev" in `images`"#));
    let boot = scratch.report("shop")["boot"].clone();
    assert!(!boot.is_null());

    scratch.lockstep(&["replay", "out/shop", "--out", "again"]).exits(0);
    for log in ["test.stderr", "kind-control-plane.stderr", "kind-worker.stderr"] {
        let [first, second] = ["out", "again"].map(|run| scratch.read(&format!("{run}/shop/{log}")));
        assert!(first == second, "{log} differs");
    }

    // An edit of the chart and of the test takes effect, and costs no boot.
    scratch.shell("sed -i 's/{{ .Values.greeting }}/edited/' project/chart/templates/shop.yaml");
    scratch
        .write("project/shop.sh", "#!/bin/sh\nkubectl exec --namespace shop shop-0 -- cat /data/index.html\nexit 7\n");
    let second = run("project/shop.toml").exits(1);
    assert!(second.stdout.contains("test exited with 7") && !second.stderr.contains("Building"), "{}", second.stdout);
    assert!(scratch.stdout("shop", "test").ends_with("\nedited\n"));
    assert_eq!(scratch.report("shop")["boot"], boot);
}

#[test]
fn a_late_node_pulls_through_a_mirror_and_is_upgraded() {
    let scratch = Scratch::with_node_images();
    scratch.shell(&format!(
        r#"cp -r {episode:?} project && mkdir images empty
        {make:?} registry.example/pause:9 empty '["busybox", "sleep", "12345678"]' /bin/busybox > images/pause.tar
        {make:?} localhost:5001/listed:1 empty null /bin/busybox > images/listed.tar
        {make:?} unlisted:1 empty '["other"]' /bin/busybox > project/unlisted.tar"#,
        episode = repository("crates/cli/tests/kubernetes_nodes"),
        make = repository("examples/kubernetes/make-image.sh"),
    ));
    scratch.lockstep(&["run", "project/nodes.toml", "--images", "images"]).exits(0);
    let asked = scratch.stdout("nodes", "kind-registry");
    assert!(asked.contains("HEAD /v2/unlisted/manifests/1?ns=") && !asked.contains("/v2/listed/"), "{asked}");
}

#[test]
fn a_wiped_control_plane_keeps_its_files_and_makes_no_second_cluster_while_a_late_one_is_silent() {
    let scratch = Scratch::with_node_images();
    let script = "on() { /run/lockstep/exec kind-control-plane \"$@\"; }
        on test -e /etc/kubernetes/pki/ca.crt
        echo 'wipe = \"kind-control-plane\"' > /run/lockstep/fault
        until on test -e /run/containerd/containerd.sock; do sleep 1; done
        on sync
        echo 'restart = \"kind-control-plane\"' > /run/lockstep/fault
        sleep 60
        on test -s /var/lib/kubelet/config.json
        on test ! -e /etc/kubernetes/pki/ca.crt
        echo 'wipe = \"kind-external-load-balancer\"' > /run/lockstep/fault
        sleep 20
        on test ! -e /etc/kubernetes/pki/ca.crt";
    let cluster = "control_planes = 2\nstart = { kind-control-plane2 = '30m' }
        files = { '/var/lib/kubelet/config.json' = 'docker.json' }";
    let episode = format!("guest_faults = true\ntest.command = ['sh', '-exc', {script:?}]\n[kubernetes]\n{cluster}");
    let episode = episode + "\n[[fault]]\nat = '0s'\nkill = 'kind-control-plane2'\noptional = true";
    scratch.write("project/docker.json", "{}");
    scratch.write("project/episode.toml", episode).lockstep(&["run", "project/episode.toml", "--seed", "1"]).exits(0);
}
