//! Random projects give the members that `docker-compose config` describes. None of its answer passes through our reader.

mod projects;

use lockstep_episode::{ComposeProject, Member, Mount, Restart, Source, VOLUMES_FOLDER};
use rand::SeedableRng;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    process::Command,
};

const CAPABILITIES: [(&str, u8); 3] = [("CHOWN", 0), ("KILL", 5), ("NET_RAW", 13)];

/// `COMPOSE_SEEDS` asks for a longer run.
#[test]
fn drawn_projects_mean_what_they_mean_to_docker_compose() {
    for seed in 0..std::env::var("COMPOSE_SEEDS").map_or(60, |count| count.parse().unwrap()) {
        let mut scratch = tempfile::tempdir().unwrap();
        scratch.disable_cleanup(true);
        let folder = scratch.path().canonicalize().unwrap();
        let place = format!("seed {seed}, in {}", folder.display());
        projects::Drawer(SeedableRng::seed_from_u64(seed)).project(&folder);
        let (theirs, files) = (config(&folder), ["compose.yaml", "override.yaml"].map(|name| folder.join(name)).into());
        let ours = lockstep_compose::read(&ComposeProject { files, ..ComposeProject::default() });
        let members = ours.unwrap_or_else(|error| panic!("{place}: {error}")).members;
        assert!(
            members.iter().map(|member| &member.name).eq(entries(&theirs["services"]).map(|(name, _)| name)),
            "{place}"
        );
        for member in &members {
            let expected = described(&theirs["services"][&member.name], &theirs);
            for (key, value) in entries(&seen(member)) {
                assert_eq!(*value, expected[key], "{key} of {}, {place}", member.name);
            }
        }
        scratch.disable_cleanup(false);
    }
}

#[test]
fn odd_values_are_spelled_as_by_docker_compose() {
    let values = "2024-01-01;2024-1-2;2024-02-30;'2024-01-01';!!str 2024-01-01;2024-01-01T10:00:00Z;2024-01-01T10:00:00;\
        2024-01-01t1:2:3.500-02:30;2024-01-01  10:00:00,25;2024-01-01 10:00:10.0;2024-01-01 10:00:00Z;2024-01-01 24:00:00;0X1F;0B11";
    let lines = String::from_iter(values.split(';').enumerate().map(|(nth, value)| format!("\n   K{nth}: {value}")));
    let project =
        format!("services:\n a:\n  image: x\n  env_file: [e, {{path: r, format: raw}}]\n  environment:{lines}");
    let (folder, escapes) = (tempfile::tempdir().unwrap(), r#"A="\01011 \01 \0 \0351 \0400 \c""#);
    for (name, text) in [("compose.yaml", &*project), ("override.yaml", "{}"), ("e", escapes), ("r", "C:d=1\nE/f= x ")]
    {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let files = vec![folder.path().join("compose.yaml")];
    let ours = lockstep_compose::read(&ComposeProject { files, ..ComposeProject::default() }).unwrap();
    assert_eq!(json!(ours.members[0].env), config(folder.path())["services"]["a"]["environment"]);
}

#[test]
fn each_published_port_leads_where_docker_compose_says() {
    let project = r#"services:
      a: {image: x, ports: ["127.0.0.1:8001:80", "9000-9001:90-91/TCP", "53:53/udp", "70", "[::1]:8002:80"]}
      b: {image: x, ports: ["127.0.0.2:8001:81", {target: 82, published: 8002, host_ip: 0.0.0.0}, "127.0.0.1::83"]}
      c: {image: x, scale: 2, ports: ["8010-8011:80"]}"#;
    let folder = tempfile::tempdir().unwrap();
    let ports = |text: &str| {
        std::fs::write(folder.path().join("compose.yaml"), text).unwrap();
        let (files, publishes_ports) = (vec![folder.path().join("compose.yaml")], true);
        lockstep_compose::read(&ComposeProject { files, publishes_ports, ..<_>::default() }).map(|it| it.ports)
    };
    let ours = ports(project).unwrap();
    std::fs::write(folder.path().join("override.yaml"), "{}").unwrap();
    assert_eq!(ports(&config(folder.path()).to_string()).unwrap(), ours);
    let of_ipv4 =
        ours.iter().filter(|(place, _)| place.is_ipv4()).map(|(place, (to, port))| format!("{place} {to}:{port}"));
    let expected = "127.0.0.1:8001 a:80,127.0.0.1:8002 b:82,127.0.0.1:8010 c-1:80,127.0.0.1:8011 c-2:80,\
        127.0.0.1:9000 a:90,127.0.0.1:9001 a:91,127.0.0.2:8001 b:81";
    assert_eq!(Vec::from_iter(of_ipv4).join(","), expected);
    assert_eq!(ours[&"[::1]:8002".parse().unwrap()], ("a".to_owned(), 80));
    let clash = ports(&project.replace("127.0.0.2:", "")).unwrap_err().to_string();
    assert!(clash.contains("`a` and `b` both publish the port 8001"), "{clash}");
}

fn config(folder: &Path) -> Value {
    let mut command = Command::new("docker-compose");
    command.args(["-f", "compose.yaml", "-f", "override.yaml", "config", "--format", "json"]).current_dir(folder);
    let output =
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("HOME", folder).output().unwrap();
    assert!(output.status.success(), "{}: {}", folder.display(), String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(&String::from_utf8(output.stdout).unwrap().replace("$$", "$")).unwrap()
}

fn entries(mapping: &Value) -> impl Iterator<Item = (&String, &Value)> {
    mapping.as_object().into_iter().flatten()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn texts(list: &Value) -> Vec<&str> {
    items(list).map(text).collect()
}

/// What one of our members has.
fn seen(member: &Member) -> Value {
    let service = member.service.as_ref().unwrap();
    let source = |Mount { volume, subpath, options, copies_image, .. }: &Mount| match volume {
        None => format!("tmpfs {options}"),
        Some(volume) if volume.starts_with('+') => {
            let file = member.files.iter().find(|file| file.path == format!("{VOLUMES_FOLDER}/{volume}/{subpath}"));
            let Source::Local(path) = &file.unwrap().source else { panic!("it is no path") };
            format!("bind {}", path.display())
        }
        Some(volume) => format!("volume {}/{subpath} {copies_image}", if volume.contains('+') { "" } else { volume }),
    };
    let aliases = |names: &[String]| BTreeSet::from_iter(names.iter().filter(|it| it.starts_with("alias")).cloned());
    let dropped = CAPABILITIES.iter().filter(|(_, number)| service.dropped_capabilities.contains(number));
    json!({
        "image": member.image_name,
        "command": [member.command, service.replaces_entrypoint],
        "environment": [member.env, service.unset_env],
        "scalars": [member.user, member.working_dir, service.hostname, service.read_only, member.memory_bytes.to_string()],
        "group_add": service.groups,
        "restart": match service.restart {
            Restart::OnFailure(most) => json!(format!("on-failure:{most}")),
            other => json!(other),
        },
        "mounts": Vec::from_iter(service.mounts.iter().map(|mount| (&mount.path, source(mount), mount.read_only))),
        "extra_hosts": service.extra_hosts,
        "resolver": service.resolver,
        "sysctls": BTreeMap::from_iter(service.sysctls.iter().filter(|(name, _)| !name.starts_with("net.ipv4"))),
        "ulimits": Vec::from_iter(service.limits.iter().map(|limit| (limit.resource, limit.soft, limit.hard))),
        "healthcheck": [service.health_check.test, format!("{}s", service.health_check.interval_ns / 1_000_000_000), service.health_check.retries],
        "depends_on": [service.depends_on, service.optional_dependencies],
        "networks": BTreeMap::from_iter(service.networks.iter().map(|it| (&it.network, aliases(&it.names)))),
        "post_start": Vec::from_iter(service.post_start.iter().map(|hook| (&hook.command, &hook.user))),
        "cap_drop": Vec::from_iter(dropped.map(|(name, _)| name)),
        "labels": service.spared,
    })
}

/// The same, from Compose's account of the service.
fn described(service: &Value, project: &Value) -> Value {
    let or = |value: &Value, default: Value| if value.is_null() { default } else { value.clone() };
    let entrypoint = Some(texts(&service["entrypoint"])).filter(|words| *words != [""]).unwrap_or_default();
    let (unset, set): (BTreeMap<_, _>, _) = entries(&service["environment"]).partition(|(_, value)| value.is_null());
    let hosts = items(&service["extra_hosts"]).filter_map(|line| text(line).split_once('='));
    let resolver =
        [("search", "dns_search"), ("options", "dns_opt")].map(|(word, key)| (word, texts(&service[key]).join(" ")));
    let limit = |(name, limit): (&String, &Value)| {
        json!([
            if name == "nofile" { 7 } else { 6 },
            or(&limit["soft"], limit.clone()),
            or(&limit["hard"], limit.clone())
        ])
    };
    let (check, awaited) = (&service["healthcheck"], || entries(&service["depends_on"]));
    let test = if check["disable"] == true { vec!["NONE"] } else { texts(&check["test"]) };
    json!({
        "image": service["image"],
        "command": [([entrypoint, texts(&service["command"])].concat()), !service["entrypoint"].is_null()],
        "environment": [set, Vec::from_iter(unset.keys())],
        "scalars": [service["user"], service["working_dir"], service["hostname"], service["read_only"] == true, or(&service["mem_limit"], json!("1073741824"))],
        "group_add": texts(&service["group_add"]),
        "restart": or(&service["restart"], json!("no")),
        "mounts": mounts(service, project),
        "extra_hosts": BTreeSet::from_iter(hosts.map(|(name, address)| format!("{address}\t{name}"))),
        "resolver": Vec::from_iter(resolver.iter().filter(|(_, all)| !all.is_empty()).map(|(word, all)| format!("{word} {all}"))),
        "sysctls": or(&service["sysctls"], json!({})),
        "ulimits": Vec::from_iter(entries(&service["ulimits"]).map(limit)),
        "healthcheck": [test, or(&check["interval"], json!("0s")), or(&check["retries"], json!(0))],
        "depends_on": [
            BTreeMap::from_iter(awaited().map(|(name, it)| (name, text(&it["condition"]).strip_prefix("service_")))),
            Vec::from_iter(awaited().filter(|(_, it)| it["required"] == false).map(|(name, _)| name)),
        ],
        "networks": BTreeMap::from_iter(entries(&service["networks"]).map(|(name, it)| (text(&project["networks"][name]["name"]), BTreeSet::from_iter(texts(&it["aliases"]))))),
        "post_start": Vec::from_iter(items(&service["post_start"]).map(|hook| (&hook["command"], &hook["user"]))),
        "cap_drop": BTreeSet::from_iter(texts(&service["cap_drop"])),
        "labels": Vec::from_iter(service["labels"].get("com.antithesis.exclude_from_faults")),
    })
}

fn mounts(service: &Value, project: &Value) -> Vec<(String, String, bool)> {
    let mut all = Vec::new();
    for mount in items(&service["volumes"]) {
        let (source, subpath) = (text(&mount["source"]), text(&mount["volume"]["subpath"]));
        let copies = mount["volume"]["nocopy"] != true && subpath.is_empty();
        let source = match text(&mount["type"]) {
            "bind" => format!("bind {source}"),
            "tmpfs" => format!("tmpfs noexec,nosuid,nodev,size={}", text(&mount["tmpfs"]["size"])),
            _ => format!("volume {}/{subpath} {copies}", text(&project["volumes"][source]["name"])),
        };
        all.push((text(&mount["target"]).to_owned(), source, mount["read_only"] == true));
    }
    for (target, options) in items(&service["tmpfs"]).filter_map(|line| text(line).split_once(':')) {
        let options = options
            .strip_suffix(",exec")
            .map_or(format!("noexec,nosuid,nodev,{options}"), |rest| format!("nosuid,nodev,{rest}"));
        all.push((target.to_owned(), format!("tmpfs {options}"), false));
    }
    for (key, folder) in [("secrets", "/run/secrets"), ("configs", "/")] {
        for given in items(&service[key]) {
            let target = Path::new(folder).join(text(given.get("target").unwrap_or(&given["source"])));
            all.push((
                target.display().to_string(),
                format!("bind {}", text(&project[key][text(&given["source"])]["file"])),
                true,
            ));
        }
    }
    all.sort();
    all
}
