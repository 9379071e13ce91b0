//! From episode files to members and their plans.

use super::*;
use lockstep_episode::{Episode, FileError, Loader, Programs};
use lockstep_node_plan::Action;
use serde_json::{Value, json};
use std::fs;

const TEST: &str = "[test]\ncommand = ['./e2e.sh', '{mode}']\n[vars]\nmode = 'quick'\n";
const KIND: &str = "kind: Cluster\napiVersion: kind.x-k8s.io/v1alpha4\n";

/// Gives the episode's folder too.
fn load_with(episode: &str, kind_file: &str) -> Result<(Episode, String), FileError> {
    let folder = tempfile::tempdir().unwrap();
    let kind_file = format!("{KIND}{kind_file}");
    let files =
        [("e.toml", episode), ("kind.yaml", &kind_file), ("chart/Chart.yaml", "name: shop"), ("crds/a.yaml", "")];
    for (name, text) in files.into_iter().chain([("overlay/kustomization.yaml", "")]) {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
    }
    let episode =
        Loader::new(Programs::OnThisMachine, &[]).with_kubernetes(expand).load(&folder.path().join("e.toml"))?;
    Ok((episode, steps::text_of(&folder.path().canonicalize().unwrap()).unwrap()))
}

fn load(episode: &str) -> Episode {
    load_with(episode, "").unwrap().0
}

fn of_kind_file(text: &str) -> Result<Episode, FileError> {
    load_with("[kubernetes]\nconfig = 'kind.yaml'", text).map(|(episode, _)| episode)
}

fn node(episode: &Episode, index: usize) -> (plan::Cluster, plan::Node) {
    let Some(Plan::Node(cluster, node)) = plan_of(&episode.members[index]) else { panic!("it is no node") };
    (cluster, node)
}

fn test_of(episode: &Episode) -> (&Member, plan::Test) {
    let member = &episode.members[usize::from(episode.member_index("test").unwrap())];
    let Some(Plan::Test(_, test)) = plan_of(member) else { panic!("it is no test") };
    (member, test)
}

#[test]
fn nodes_have_kinds_names_and_several_control_planes_a_balancer() {
    let episode = load(
        "[kubernetes]\ncontrol_planes = 3\nworkers = 2\nzone = ['a', 'b']\n[[member]]\nname = 'db'\ncommand = ['true']",
    );
    let names = "kind-control-plane kind-control-plane2 kind-control-plane3 kind-worker kind-worker2 \
                 kind-external-load-balancer registry test db";
    assert_eq!(episode.member_names().join(" "), names);
    let (cluster, worker) = node(&episode, 4);
    assert_eq!(
        (cluster.api, cluster.registry, worker.address),
        (member_address(5), member_address(6), member_address(4))
    );
    assert_eq!(worker.join["discovery"]["bootstrapToken"]["apiServerEndpoint"], "kind-external-load-balancer:6443");
    assert_eq!(worker.join["nodeRegistration"]["kubeletExtraArgs"]["node-labels"], "topology.kubernetes.io/zone=b");
    assert_eq!([1, 4].map(|index| node(&episode, index).1.join.get("controlPlane").is_some()), [true, false]);
    assert_eq!(episode.parse_fault("kill = 'workers'").unwrap().len(), 2);
    assert!(!episode.has_verdict());
}

#[test]
fn only_a_cluster_with_no_workers_lets_its_control_plane_take_pods() {
    let taints = |text| node(&load(text), 0).1.init[1]["nodeRegistration"]["taints"].clone();
    assert_eq!([taints("[kubernetes]"), taints("[kubernetes]\nworkers = 1")], [json!([]), Value::Null]);
}

#[test]
fn the_boot_depends_on_the_nodes_and_not_on_what_is_installed_or_tested() {
    let key = |table: &str| load(&format!("[kubernetes]\n{table}\n{TEST}")).stage_points(0)[0].key;
    assert_eq!(key(""), key("images = ['redis:7']\ninstall = [{ helm = 'chart' }]"));
    for table in ["workers = 1", "version = '1.33.4'", "cpus = 3", "zone = 'a'"] {
        assert_ne!(key(""), key(table), "{table}");
    }
}

#[test]
fn faults_count_from_the_end_of_the_install_and_sweeps_draw_them_for_nodes() {
    let swept = load(&format!("[kubernetes]\nworkers = 2\n{TEST}[[sweep]]\ncount = 2"));
    assert_eq!((swept.after_setup, swept.fork_at_ns, swept.setup_wait_ns), (true, Some(0), None));
    assert_eq!(swept.sweeps[0].members, [0, 1, 2]);
    let timed =
        load(&format!("fork_at = '60s'\n[kubernetes]\n{TEST}[[fault]]\nat = '90s'\nrestart = 'control_planes'"));
    assert!(!timed.after_setup && timed.fork_point(0).is_some());
}

#[test]
fn a_search_leaves_the_registry_alone_unless_its_sweep_names_it() {
    for (sweep, members) in
        [("", vec![0, 1, 2]), ("[[sweep]]\ncount = 1\nactions = ['kill']\nmembers = ['registry']", vec![3])]
    {
        let mut episode = load(&format!("[kubernetes]\nworkers = 2\n{TEST}{sweep}"));
        // As the controller does for a search, whoever has submitted it.
        episode.sweeps.extend(episode.sweeps.is_empty().then(|| lockstep_episode::Sweep::new(&episode)));
        episode.validate().unwrap();
        assert_eq!(Vec::from_iter(episode.sweeps.into_iter().map(|sweep| sweep.members)), [members]);
    }
}

#[test]
fn a_step_sees_only_its_inputs_unless_nobody_has_named_them() {
    let install = "[{ apply = 'crds' }, { helm = 'chart', set = { a = 1 } }, { run = ['x'], inputs = ['kind.yaml'] }, { apply = 'overlay' }]";
    let (episode, folder) = load_with(&format!("[kubernetes]\ninstall = {install}\n{TEST}"), "").unwrap();
    let (member, _) = test_of(&episode);
    let seen = |machine: &Member| Vec::from_iter(machine.files.iter().map(|file| file.path.replace(&folder, ".")));
    let wanted: [&[&str]; 5] = [&["./crds"], &["./chart"], &["./kind.yaml"], &[".", "./overlay"], &["."]];
    assert_eq!(Vec::from_iter(member.machines().map(seen)), wanted);
    assert!(member.steps.iter().map(|step| step.is_kept).eq([true, true, true, false]));
    let step = |nth| match plan_of(member.machine(nth)) {
        Some(Plan::Test(_, test)) => test.step.unwrap(),
        _ => panic!("it is no step"),
    };
    assert!((0..4).all(|nth| step(nth).folder == folder));
    assert!(matches!(step(1).action, Action::Helm { release, set, .. } if release == "shop" && set["a"] == "1"));
    assert!(matches!(step(3).action, Action::Apply { is_kustomization: true, .. }));
    assert_eq!(member.command, [PROGRAM, "./e2e.sh", "quick"]);
    assert_eq!((member.verdict, member.working_dir.clone()), (true, Some(folder)));
}

#[test]
fn mistakes_in_the_table_are_refused_at_their_lines() {
    let cases = [
        ("worker = 2", "unknown key `worker`"),
        ("workers = -1", "-1 cannot be a number of nodes"),
        ("workers = 2050", "too many nodes"),
        ("control_planes = 0", "no control plane"),
        ("version = '1.34'", "no node for Kubernetes 1.34"),
        ("version = '1.34.3'\nnode_image = 'acme/node:1'", "its own version"),
        ("images = ['Redis']", "no name of an image"),
        ("config = 'lost.yaml'", "lost.yaml"),
        ("install = [{ apply = 'crds', helm = 'chart' }]", "exactly one"),
        ("install = [{ run = ['x'], wait = false }]", "`wait` has no effect"),
        ("install = [{ helm = 'crds' }]", "Chart.yaml"),
    ];
    for (keys, message) in cases {
        let error = load_with(&format!("[kubernetes]\n{keys}"), "").unwrap_err();
        assert!(error.message.contains(message) && error.line == Some(2), "{keys}: {error}");
    }
    assert_eq!(load(TEST).member_names(), ["test"]);
    let error = load_with("[kubernetes]\n[test]\ncommand = ['x']\nstart = '1s'", "").unwrap_err();
    assert!(error.message.contains("the end of the install") && error.line == Some(4), "{error}");
}

#[test]
fn a_kind_file_is_honoured() {
    let episode = of_kind_file(
        r#"
name: shop
featureGates: { SomeGate: true }
runtimeConfig: { api/alpha: true }
networking: { podSubnet: 10.50.0.0/16, kubeProxyMode: nftables, apiServerPort: 7443 }
kubeadmConfigPatches:
- |
  kind: ClusterConfiguration
  networking: { dnsDomain: shop.local }
  apiServer: { extraArgs: { v: "4" } }
kubeadmConfigPatchesJSON6902:
- group: kubeadm.k8s.io
  version: v1beta3
  kind: ClusterConfiguration
  patch: "[{ op: add, path: /apiServer/certSANs/-, value: shop.example }]"
nodes:
- role: worker
  image: kindest/node:v1.33.4@sha256:0123
  labels: { tier: 1 }
  extraPortMappings: [{ containerPort: 30080, hostPort: 8080 }]
  extraMounts: [{ hostPath: ./crds, containerPath: /crds/, readOnly: true }]
  kubeadmConfigPatches: ["kind: JoinConfiguration\nnodeRegistration: { kubeletExtraArgs: { max-pods: '9' } }"]
- role: control-plane
"#,
    )
    .unwrap();
    let ((cluster, worker), (_, control)) = (node(&episode, 0), node(&episode, 1));
    assert_eq!(episode.member_names()[..2], ["shop-worker", "shop-control-plane"]);
    assert_eq!(
        (cluster.api, cluster.pod_subnets, &*cluster.dns_domain),
        (member_address(1), vec!["10.50.0.0/16".parse().unwrap()], "shop.local")
    );
    let api_server = json!({
        "certSANs": ["localhost", "127.0.0.1", "shop.example"],
        "extraArgs": { "feature-gates": "SomeGate=true", "runtime-config": "api/alpha=true", "v": "4" },
    });
    assert_eq!((&control.init[0]["apiServer"], &control.init[3]["mode"]), (&api_server, &json!("nftables")));
    let flags = |node: &plan::Node| node.join["nodeRegistration"]["kubeletExtraArgs"].clone();
    assert_eq!(flags(&worker), json!({ "node-ip": "10.0.0.1", "node-labels": "tier=1", "max-pods": "9" }));
    assert_eq!(flags(&control), json!({ "node-ip": "10.0.0.2" }));
    assert_eq!(episode.members[0].image_name.as_deref(), Some("lockstep.local/node:1.33.4"));
    assert_eq!(episode.members[0].files[0].path, "/crds");
    let ports = [(7443, "10.0.0.2:6443".parse().unwrap()), (8080, "10.0.0.1:30080".parse().unwrap())];
    assert_eq!(test_of(&episode).1.ports, ports.into());
}

#[test]
fn patches_choose_kubeadms_form_and_add_to_its_flags() {
    let patch = |version: &str, flags: &str| {
        let flags = format!("nodeRegistration: {{ kubeletExtraArgs: {flags} }}");
        format!("- '{{ kind: JoinConfiguration, apiVersion: kubeadm.k8s.io/{version}, {flags} }}'\n")
    };
    let (earlier, later) = (patch("v1beta3", "{ v: three }"), patch("v1beta4", "[{ name: v, value: four }]"));
    let form = |patches: &str| {
        let join = node(&of_kind_file(&format!("kubeadmConfigPatches:\n{patches}")).unwrap(), 0).1.join;
        json!([join["apiVersion"], join["nodeRegistration"]["kubeletExtraArgs"]])
    };
    let refusal = of_kind_file(&format!("kubeadmConfigPatches:\n{later}")).unwrap_err().to_string();
    assert!(refusal.contains("is for kubeadm.k8s.io/v1beta4") && refusal.contains("kind ignores it"), "{refusal}");
    let formless = later.replace("apiVersion: kubeadm.k8s.io/v1beta4, ", "");
    assert_eq!(form(&formless), json!(["kubeadm.k8s.io/v1beta3", { "node-ip": "10.0.0.1", "v": "four" }]));
    assert_eq!(form(&(earlier + &later)), json!(["kubeadm.k8s.io/v1beta3", { "node-ip": "10.0.0.1", "v": "three" }]));
}

#[test]
fn a_key_with_nothing_after_it_and_a_closing_line_change_nothing() {
    let plain = node(&of_kind_file("").unwrap(), 0);
    let node_keys =
        "nodes:\n- role:\n  image:\n  labels:\n  extraMounts:\n  extraPortMappings:\n  kubeadmConfigPatches:\n---\n";
    let top = "name:\nnodes:\nnetworking:\nfeatureGates:\nruntimeConfig:\ncontainerdConfigPatches:\n  # - none\n";
    for text in [node_keys, top, "networking:\n  apiServerPort:\n  podSubnet:\n  disableDefaultCNI:\n"] {
        assert_eq!(node(&of_kind_file(text).unwrap(), 0), plain, "{text}");
    }
    for name in ["e2e-v1.34", "3-nodes"] {
        assert!(of_kind_file(&format!("name: {name}")).unwrap_err().to_string().contains("`name` cannot be"));
    }
}

#[test]
fn a_patch_of_a_nodes_labels_keeps_its_zone() {
    let patch = "{ kind: InitConfiguration, nodeRegistration: { kubeletExtraArgs: { node-labels: ready=true } } }";
    let episode = "[kubernetes]\nconfig = 'kind.yaml'\nzone = 'east'";
    let (episode, _) = load_with(episode, &format!("kubeadmConfigPatches: ['{patch}']")).unwrap();
    let labels = &node(&episode, 0).1.init[1]["nodeRegistration"]["kubeletExtraArgs"]["node-labels"];
    assert_eq!(labels, "ready=true,topology.kubernetes.io/zone=east");
}

#[test]
fn dual_stack_gives_each_node_and_subnet_both_families() {
    let (cluster, worker) = node(&load("[kubernetes]\nworkers = 1\nip_family = 'dual'"), 1);
    assert_eq!(worker.join["nodeRegistration"]["kubeletExtraArgs"]["node-ip"], "10.0.0.2,fd00::2");
    assert_eq!(format!("{:?}", cluster.pod_subnets), "[10.244.0.0/16, fd00:10:244::/56]");
}

#[test]
fn what_a_kind_file_cannot_have_is_refused_by_name() {
    let cases = [
        ("networking: { ipFamily: ipv6 }", "ipFamily"),
        ("networking: { ipFamily: dual, podSubnet: 10.50.0.0/16 }", "podSubnet"),
        ("networking: { disableDefaultCNI: true }", "disableDefaultCNI"),
        ("networking: { kubeProxyMode: ipvs }", "ipvs"),
        ("networking: { podSubnet: 10.0.0.0/16 }", "podSubnet"),
        ("networking: { podSubnets: x }", "podSubnets"),
        ("containerdConfigPatches: [x]", "containerdConfigPatches"),
        ("nodes: [{ image: 'acme/node:1' }]", "acme/node:1"),
        ("nodes: [{ image: 'kindest/node:v1.20.0' }]", "v1.20.0"),
        ("nodes: [{ extraMounts: [{ hostPath: /dev/null, containerPath: /a }] }]", "/dev/null"),
        ("nodes: [{ extraMounts: [{ hostPath: crds, containerPath: /a }] }]", "to write to"),
        ("nodes: [{ extraPortMappings: [{ containerPort: 1, protocol: UDP }] }]", "extraPortMappings"),
        ("kubeadmConfigPatches: ['{ kind: Other }']", "Other"),
        ("kubeadmConfigPatches: ['{ kind: InitConfiguration, apiVersion: kubeadm.k8s.io/v1beta2 }']", "v1beta2"),
        ("kubeadmConfigPatches: ['{ kind: InitConfiguration, skipPhases: [addon/kube-proxy] }']", "skipPhases"),
        ("kubeadmConfigPatches: ['{ kind: KubeletConfiguration, cgroupDriver: systemd }']", "cgroupDriver"),
    ];
    for (text, name) in cases {
        let error = of_kind_file(text).unwrap_err();
        assert!(error.message.contains(name) && error.line == Some(2), "{text}: {error}");
    }
}

#[test]
fn a_late_node_is_not_awaited() {
    let late = "start = { kind-control-plane3 = '200s', kind-worker2 = '150s' }";
    let episode = load(&format!("[kubernetes]\ncontrol_planes = 3\nworkers = 2\n{late}"));
    let starts = Vec::from_iter(episode.members[..5].iter().map(|member| member.start_ns / SECOND_NS));
    assert_eq!(starts, [0, 0, 200, 0, 150]);
    assert_eq!(test_of(&episode).1.nodes, ["kind-control-plane", "kind-control-plane2", "kind-worker"]);
    assert_eq!(node(&episode, 0).0.late_control_planes, [member_address(2)]);
}

#[test]
fn mistakes_about_nodes_are_refused_at_their_lines() {
    let cases = [
        ("start = { kind-worker = '9s' }", "no node is named kind-worker"),
        ("start = { kind-control-plane = '9s' }", "cannot be late"),
        ("upgrades = ['1.40.0']", "no node for Kubernetes 1.40.0"),
        ("proxy_mode = 'ipvs'", "cannot be ipvs"),
        ("system_images = { apiserver = 'acme/api:1' }", "no image `apiserver`"),
        ("system_images = { etcd = 'acme/etcd:latest' }", "is no version"),
    ];
    for (keys, message) in cases {
        let error = load_with(&format!("[kubernetes]\n{keys}"), "").unwrap_err();
        assert!(error.message.contains(message) && error.line == Some(2), "{keys}: {error}");
    }
}

#[test]
fn patches_for_containerd_may_only_say_where_registries_are() {
    let patched = |settings: &[&str]| {
        let patches = settings.iter().map(|it| format!("[plugins.'io.containerd.grpc.v1.cri']\n{it}"));
        of_kind_file(&format!("containerdConfigPatches: {}", json!(Vec::from_iter(patches))))
    };
    let episode = patched(&[
        "registry.config_path = '/etc/containerd/certs.d'",
        "registry.mirrors.'localhost:5001'.endpoint = ['http://replaced:1']",
        "registry.mirrors.'localhost:5001'.endpoint = ['http://kind-registry:5000']",
        "registry.mirrors.'*'.endpoint = ['https://a:1/v2', 'https://b:1']",
        "registry.configs.'a:1'.tls.insecure_skip_verify = true",
    ]);
    let mirror = |url, is_verified| json!({ "url": url, "is_verified": is_verified });
    let mirrors = json!({
        "_default": [mirror("https://a:1/v2", false), mirror("https://b:1", true)],
        "localhost:5001": [mirror("http://kind-registry:5000", true)],
    });
    assert_eq!(json!(node(&episode.unwrap(), 0).1.software.mirrors), mirrors);
    for (setting, name) in [
        ("containerd.snapshotter = 'native'", "snapshotter"),
        ("registry.config_path = '/elsewhere'", "config_path"),
        ("registry.configs.a.auth.username = 'b'", "auth.username"),
        ("registry.mirrors.'../a'.endpoint = []", "../a"),
    ] {
        let error = patched(&[setting]).unwrap_err();
        assert!(error.message.contains(name), "{setting}: {error}");
    }
    let mounted =
        "nodes: [{ extraMounts: [{ hostPath: crds, containerPath: /etc/containerd/certs.d, readOnly: true }] }]";
    assert!(of_kind_file(mounted).unwrap_err().message.contains("to configure containerd"));
}

#[test]
fn kind_takes_the_cluster_that_the_table_and_its_file_describe_together() {
    let keys = "name = 'e2e'\nconfig = 'kind.yaml'\nworkers = 1\nip_family = 'dual'\nproxy_mode = 'nftables'";
    let (episode, _) =
        load_with(&format!("[kubernetes]\n{keys}\n{TEST}"), "name: other\nfeatureGates: { A: true }").unwrap();
    let outside = test_of(&episode).1.outside;
    assert_eq!(outside.machines, ["e2e-control-plane", "e2e-worker"]);
    let parts = [
        "nodes: [{ role: control-plane }, { role: worker }]",
        "networking: { ipFamily: dual, kubeProxyMode: nftables }",
        "featureGates: { A: true }",
    ];
    for left_out in 0..=parts.len() {
        let kept = Vec::from_iter(parts.iter().enumerate().filter(|(nth, _)| *nth != left_out).map(|(_, part)| *part));
        let asked = serde_saphyr::from_str(&format!("{KIND}{}", kept.join("\n"))).unwrap();
        assert_eq!(lockstep_stand_ins::kind::check_config(&outside, &asked).is_ok(), left_out == parts.len());
    }
}

#[test]
fn builds_and_urls_that_cannot_work_are_refused_by_name() {
    for (keys, cause) in [
        ("build = [{ image = 'a', run = [] }]", "needs an image and a command"),
        ("build = [{ image = 'A B', run = ['make'] }]", "`A B` is no name"),
        ("build = [{ image = ['a', 'docker.io/a:latest'], run = ['make'] }]", "built twice"),
        ("urls = ['files.example/a']", "is no URL"),
        ("urls = ['ftp://files.example/a']", "cannot be served"),
        ("urls = ['https://192.0.2.1/a']", "cannot be served"),
        ("urls = ['https://me:secret@files.example/a']", "has a login"),
        ("urls = ['https://files.example/a', 'http://files.example:443/b']", "both http and https"),
        ("name = 'my cluster'", "my cluster"),
    ] {
        let refusal = load_with(&format!("[kubernetes]\n{keys}"), "").unwrap_err().to_string();
        assert!(refusal.contains(cause), "{keys}: {refusal}");
    }
}

#[test]
fn the_pods_subnet_has_room_for_every_node_or_is_refused() {
    for (nodes, subnet) in
        [(3, "10.244.0.0/16"), (256, "10.244.0.0/16"), (257, "10.244.0.0/15"), (1025, "10.240.0.0/13")]
    {
        if nodes < MAX_MEMBERS {
            let (cluster, _) = node(&load(&format!("[kubernetes]\nworkers = {}", nodes - 1)), 0);
            assert_eq!(cluster.pod_subnets, [subnet.parse().unwrap()]);
        }
    }
    let three =
        "nodes: [{ role: control-plane }, { role: worker }, { role: worker }]\nnetworking: { podSubnet: 10.50.0.0/23 }";
    assert!(of_kind_file(three).unwrap_err().message.contains("room for 2 of the 3 nodes"));
    let smaller = "{ kind: ClusterConfiguration, controllerManager: { extraArgs: { node-cidr-mask-size: \"26\" } } }";
    of_kind_file(&format!("{three}\nkubeadmConfigPatches: ['{smaller}']")).unwrap();
}

#[test]
fn a_command_that_is_said_to_have_no_inputs_sees_no_files_and_is_kept() {
    let step = |keys| {
        let episode = load(&format!("{TEST}[kubernetes]\ninstall = [{{ run = ['sleep', '9']{keys} }}]"));
        let step = &test_of(&episode).0.steps[0];
        (step.is_kept, step.machine.files.len())
    };
    assert_eq!(["", ", inputs = []"].map(step), [(false, 1), (true, 0)]);
}

#[test]
fn a_hundred_nodes_join_at_once_and_then_five_a_second() {
    let episode = load("[kubernetes]\nworkers = 200");
    assert_eq!([1, 100, 105, 200].map(|index| node(&episode, index).1.join_delay_ms), [0, 0, 1000, 20_000]);
}

#[test]
fn workers_can_have_a_size_of_their_own_and_keys_are_rsa_unless_asked() {
    let episode = load("cores = 4\n[kubernetes]\nworkers = 1\ncpus = 3\nworker_cpus = 1\nworker_memory = '1GiB'");
    let sizes = Vec::from_iter(episode.members[..2].iter().map(|it| (it.cpus, it.memory_bytes >> 30)));
    assert_eq!((sizes, episode.cores), (vec![(3, 4), (1, 1)], Some(4)));
    assert_eq!(node(&episode, 0).1.init[0]["featureGates"], Value::Null);
    let gates = node(&load("[kubernetes]\nkeys = 'ecdsa'"), 0).1.init[0]["featureGates"].clone();
    assert_eq!(gates, json!({ "PublicKeysECDSA": true }));
    assert!(load_with("[kubernetes]\nkeys = 'dsa'", "").unwrap_err().message.contains("`keys` cannot be dsa"));
}

#[test]
fn no_fault_gives_a_node_another_address() {
    let cluster = format!("[kubernetes]\nworkers = 1\n{TEST}[[member]]\nname = 'db'\ncommand = ['true']\n");
    let refusal = load_with(&format!("{cluster}[[fault]]\nat = '1s'\nreaddress = 'kind-worker'"), "").unwrap_err();
    assert!(refusal.to_string().contains("`kind-worker` is part of a Kubernetes cluster"), "{refusal}");
    let episode = load(&format!("fork_at = '1s'\n{cluster}[[sweep]]\ncount = 20\nactions = ['readdress']"));
    let drawn = Vec::from_iter(episode.branches.iter().flat_map(|it| &it.faults).map(|it| it.action.member()));
    assert_eq!(drawn, [episode.member_index("db"); 20]);
}
