//! Images by name, from a folder and from a registry on this machine.

use super::service;
use crate::support::{Running, Scratch, eventually};
use serde_json::json;
use std::{
    net::{Ipv4Addr, TcpStream},
    process::Stdio,
};

/// The layout `layout`, whose tags `1` and `2` print those numbers and then their arguments.
fn with_layout() -> Scratch {
    let scratch = Scratch::new();
    scratch.compose(json!({})).shell(
        "umoci init --layout layout; umoci new --image layout:1; umoci insert --rootless --image layout:1 images/box /; rm -r images/box
         for n in 2 1; do umoci config --image layout:1 --tag $n --config.entrypoint echo --config.entrypoint $n --config.cmd usual; done",
    );
    scratch
}

#[test]
fn a_folder_gives_images_by_their_own_names_or_by_their_files() {
    let scratch = with_layout();
    scratch.shell("skopeo copy oci:layout:1 docker-archive:images/any.tar:team/app:v1; gzip images/any.tar; mv layout images/tool");
    let services = "a: {image: 'docker.io/team/app:v1', command: own}, b: {image: 'tool:2'}, c: {image: 'tool:1', entrypoint: echo 3}";
    scratch.write("c.yaml", format!("services: {{{services}}}")).jobs_pass_anywhere("c.yaml");
    assert_eq!(["a", "b", "c"].map(|member| scratch.stdout("c", member)), ["1 own\n", "2 usual\n", "3\n"]);
    let said = scratch
        .write("c.yaml", "services: {a: {image: 'tool:3', build: .}}")
        .with_images(&["run", "c.yaml"])
        .exits(2)
        .stderr;
    assert!(said.contains("`tool:3` of a: it is not in images") && said.contains("docker compose build"), "{said}");
}

#[test]
fn an_images_own_health_check_serves_unless_the_service_changes_it() {
    let scratch = Scratch::new();
    let check = json!({"Test": ["CMD-SHELL", "test -e /up"], "Interval": 4_000_000_000u64, "Retries": 2});
    let layer =
        scratch.compose(json!({})).shell("tar cf layer.tar -C images/box .; rm -r images/box; sha256sum layer.tar");
    let rootfs = json!({"type": "layers", "diff_ids": [format!("sha256:{layer:.64}")]});
    let config = json!({"architecture": "amd64", "os": "linux", "config": {"Healthcheck": check}, "rootfs": rootfs});
    let manifest = json!([{"Config": "config.json", "RepoTags": ["box:latest"], "Layers": ["layer.tar"]}]);
    scratch.write("config.json", config.to_string()).write("manifest.json", manifest.to_string());
    scratch.shell("tar cf saved.tar manifest.json config.json layer.tar");
    let app = service("true", json!({"depends_on": {"db": {"condition": "service_healthy"}}}));
    for (own, started) in [
        (json!({}), Some(8)),
        (json!({"interval": "3s"}), Some(6)),
        (json!({"interval": "2s"}), None),
        (json!({"disable": true}), None),
    ] {
        let db = service("sleep 5; touch /up; sleep 1d", json!({"healthcheck": own}));
        scratch.write("c.yaml", json!({"services": {"app": app, "db": db}}).to_string());
        scratch
            .lockstep(&["run", "c.yaml", "--images", "saved.tar", "--computing", "free", "--duration", "2m"])
            .exits(started.is_none().into());
        assert_eq!(scratch.times_of("c", "app started").first().map(|at| *at as u64), started);
    }
}

#[test]
fn a_registry_gives_an_image_to_those_who_have_logged_in_and_the_results_pin_it() {
    let mut scratch = with_layout();
    let (_reserved, address) = crate::support::nodes::reserve_port(Ipv4Addr::LOCALHOST);
    let auth = json!({"htpasswd": {"realm": "test", "path": "users"}});
    let settings = json!({"version": 0.1, "storage": {"inmemory": {}}, "http": {"addr": address}, "auth": auth});
    scratch
        .write("registry.yml", settings.to_string())
        .write("users", "me:$2b$04$OOU18wAmJeTjlsHheZ0PTO1J6UftEnDfHGeU9WbgGW0u2U7K2cM1S");
    let mut registry = scratch.other_command("docker-registry", &["serve", "registry.yml"]);
    let registry = Running(registry.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the registry listens", || TcpStream::connect(address).ok());
    scratch.set_env("DOCKER_CONFIG", "docker");
    scratch.set_env("REGISTRY_AUTH_FILE", "none");
    let push = |tag| {
        let flags = "--dest-tls-verify=false --dest-creds me:secret --digestfile digest";
        scratch.shell(&format!("skopeo copy -q {flags} oci:layout:{tag} docker://{address}/app:new; cat digest"))
    };
    let run =
        |name: &str| scratch.run(&format!("[[member]]\nname = 'm'\nimage = '{address}/{name}'\nverdict = true"), &[]);
    let first = push(1);
    assert!(run("app:new").exits(2).stderr.contains(&format!("docker login {address}")));
    scratch.write("docker/config.json", json!({"auths": {address.to_string(): {"auth": "bWU6c2VjcmV0"}}}).to_string());
    run("app:new").exits(0);
    assert!(scratch.read("out/episode/episode.json").contains(&format!("app:new@{first}")));
    push(2);
    for (name, said) in [("app:new", "2 usual\n"), (&format!("app@{first}"), "1 usual\n")] {
        run(name).exits(0);
        assert_eq!(scratch.stdout("episode", "m"), said);
    }
    drop(registry);
    scratch.lockstep(&["replay", "out/episode"]).exits(0);
}

#[test]
fn a_pinned_digest_wins_over_the_tag_and_the_results_name_what_ran() {
    let scratch = with_layout();
    let [first, second] = [1, 2].map(|tag| {
        scratch.shell(&format!(
            "skopeo copy -q --digestfile digest oci:layout:{tag} oci:saved{tag}:docker.io/library/app:{tag}; cat digest"
        ))
    });
    let run =
        |pin: &str| scratch.write("c.yaml", format!("services: {{a: {{image: 'app:1@{pin}'}}}}")).run_jobs("c.yaml");
    scratch.shell("mv saved1 images");
    assert!(run(&second).exits(2).stderr.contains(&format!("has the digest {first}")));
    scratch.shell("mv saved2 images");
    for (pin, said) in [(&first, "1 usual\n"), (&second, "2 usual\n")] {
        run(pin).exits(0);
        assert_eq!(scratch.stdout("c", "a"), said);
        assert!(scratch.read("out/c/episode.json").contains(pin));
    }
    // This format keeps no digest.
    scratch.shell("rm -r images/*; skopeo copy oci:layout:1 docker-archive:images/any.tar:app:1");
    assert!(run(&second).exits(2).stderr.contains("has kept no digest"));
    scratch.shell(&format!("mv images/any.tar images/app@{second}.tar"));
    run(&second).exits(0);
    assert!(!scratch.read("out/c/episode.json").contains(&second));
}

#[test]
fn a_files_name_stands_for_no_image_that_its_own_names_or_another_service_contradict() {
    let scratch = Scratch::new();
    scratch
        .compose(json!({}))
        .save_image("redis:7", "true", json!({}))
        .shell("cp images/redis_7.tar images/redis_8.tar");
    for (one, other, said) in [
        ("redis:7", "team/redis:7", "it is not in"),
        ("redis:7", "redis:8", "it is not in"),
        ("old/box", "new/box", "cannot be both"),
    ] {
        let services = json!({"a": {"image": one, "command": "true"}, "b": {"image": other, "command": "true"}});
        let refused = scratch.compose(json!({"services": services})).with_images(&["run", "c.yaml"]).exits(2).stderr;
        assert!(refused.contains(&format!("`{other}` of b")) && refused.contains(said), "{refused}");
    }
}

#[test]
fn one_images_tag_is_not_taken_for_anothers_name() {
    let scratch = Scratch::new();
    let project = |image: &str| json!({"services": {"a": {"image": image, "command": ["true"]}}});
    scratch.compose(project("nginx:alpine")).save_image("saved:1", "true", json!({}));
    scratch.shell("skopeo --insecure-policy copy -q docker-archive:images/saved_1.tar oci:images/all:alpine");
    let mut index: serde_json::Value = scratch.read("images/all/index.json").parse().unwrap();
    index["manifests"][0]["annotations"]["io.containerd.image.name"] = json!("docker.io/library/nginx:alpine");
    scratch.write("images/all/index.json", index.to_string()).run_jobs("c.yaml").exits(0);
    scratch.write("c.yaml", project("alpine").to_string()).with_images(&["run", "c.yaml"]).exits(2);
}

#[test]
fn two_images_of_one_name_are_refused_and_two_copies_of_one_are_not() {
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": {"image": "app:1", "command": "true"}}}));
    scratch.save_image("app:1", "true", json!({})).shell("cp images/app_1.tar images/old.tar");
    scratch.run_jobs("c.yaml").exits(0);
    let said = scratch.save_image("app:1", "touch new", json!({})).with_images(&["run", "c.yaml"]).exits(2).stderr;
    assert!(said.contains("differ on what it is"), "{said}");
}
