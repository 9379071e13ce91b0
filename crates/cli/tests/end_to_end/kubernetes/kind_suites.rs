//! Projects that were written for kind. The machine's `docker` is a script around umoci and skopeo, and its web a local proxy.

use crate::support::{Farm, Finished, Running, Scratch, eventually, members::verdict_member, repository};
use std::fs::File;

fn with_project() -> Scratch {
    let mut scratch = Scratch::new();
    scratch.shell(&format!("cp -r {:?}/* .", repository("crates/cli/tests/kind_suites")));
    let path = format!("{}:{}", scratch.path("machine").display(), std::env::var("PATH").unwrap());
    scratch.set_env("PATH", &path);
    scratch.set_env("DOCKER_STORE", scratch.path("store").to_str().unwrap());
    scratch
}

fn serve_web(scratch: &mut Scratch) -> Running {
    let map = |name| format!("{{ apiVersion: v1, kind: ConfigMap, metadata: {{ name: {name} }} }}\n");
    let index = "apiVersion: v1\nentries: { tiny: [{ name: tiny, version: 1.0.0, urls: ['https://files.example/tiny-1.0.0.tgz'] }] }";
    scratch.write("web/v1/seed.yaml", format!("---\n{}", map("seed"))).write("web/index.yaml", index);
    scratch.write("tiny/Chart.yaml", "apiVersion: v2\nname: tiny\nversion: 1.0.0");
    scratch.write("tiny/templates/map.yaml", format!("---\n{}", map("tiny"))).shell(
        "tar czf web/tiny-1.0.0.tgz tiny
        new() { openssl req -x509 -newkey ed25519 -nodes \"$@\"; }
        new -subj /CN=authority -keyout authority.key -out authority.pem
        new -subj /CN=web -keyout web.key -out web.pem -CA authority.pem -CAkey authority.key \
            -addext subjectAltName=DNS:files.example -addext basicConstraints=CA:false",
    );
    let mut server = scratch.other_command("python3", &["machine/web.py", "web", "web.pem", "web.key"]);
    let server = Running(server.stdout(File::create(scratch.path("requests")).unwrap()).spawn().unwrap());
    let port = eventually("the proxy's port", || Some(scratch.read("requests").strip_suffix('\n')?.to_owned()));
    for name in ["http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"] {
        scratch.set_env(name, &format!("http://127.0.0.1:{port}"));
    }
    scratch.set_env("SSL_CERT_FILE", scratch.path("authority.pem").to_str().unwrap());
    server
}

#[test]
fn an_image_that_a_build_has_not_just_made_is_never_used_and_stays_in_docker() {
    let scratch = with_project();
    let docker = |words| scratch.shell(&format!("DOCKER_STORE=store machine/docker {words}"));
    docker("build -t shop:dev project/app");
    let old = docker("images --quiet shop:dev");
    scratch.write("project/app/greeting", "second");
    for (command, cause) in [
        ("true", "has not built `shop:dev`"),
        ("docker build -t other:dev project/app", "has not built `shop:dev`"),
        ("exit 3", "ended with exit status: 3"),
    ] {
        let episode = format!("kubernetes.build = [{{ image = 'shop:dev', run = ['sh', '-c', '{command}'] }}]");
        let refused = scratch.run(&format!("{episode}\ntest.command = ['true']"), &[]).exits(2);
        assert!(refused.stderr.contains(cause), "{}", refused.stderr);
        assert_eq!(docker("images --quiet shop:dev"), old);
    }
    assert!(!scratch.shell("umoci ls --layout store").contains("set-aside"));
}

#[test]
fn an_old_image_gets_its_name_back_if_lockstep_is_killed_during_a_build() {
    let scratch = with_project();
    scratch.shell("DOCKER_STORE=store machine/docker build -t shop:dev project/app");
    let build = "{ image = 'shop:dev', run = ['sh', '-c', 'umoci ls --layout store > meanwhile; kill -KILL $PPID'] }";
    scratch.write("episode.toml", format!("kubernetes.build = [{build}]\ntest.command = ['true']"));
    assert_eq!(scratch.command(&["run", "episode.toml"]).status().unwrap().code(), None);
    assert!(scratch.read("meanwhile").starts_with("lockstep.local/set-aside"));
    let names = || scratch.other_command("umoci", &["ls", "--layout", "store"]).output().unwrap().stdout;
    eventually("the old name", || (names() == b"shop:dev\n").then_some(()));
}

#[test]
fn a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails() {
    let mut scratch = with_project();
    scratch.shell("DOCKER_STORE=store machine/docker build -t shop:dev project/app");
    scratch.write("project/app/greeting", "newer than Docker's image\n");
    scratch.write("project/env/lib/python3/site-packages/certifi/cacert.pem", "");
    scratch.write("project/tool/.gitignore", "made\nstamp\n").shell("git init --quiet project");
    // The nodes' image cannot be built through the proxy.
    scratch.write("bare.toml", "[kubernetes]").lockstep(&["check", "bare.toml", "--images", "project/app"]).exits(0);
    let _web = serve_web(&mut scratch);
    scratch.lockstep(&["run", "project/e2e.toml"]).exits(0);
    assert_eq!(scratch.read("requests").lines().skip(1).count(), 3, "a command fetches each URL once");
    assert!(scratch.stdout("e2e", "test").contains("newer than Docker's image"));

    scratch.lockstep(&["run", "project/careless.toml"]).exits(1);
    for (branch, cause) in [
        ("nodes", "this cluster's `nodes`"),
        ("again", "used and deleted"),
        ("edit", "app/greeting"),
        ("flag", "was built outside with another"),
        ("unknown", "not supported"),
        ("inherited", "app/new.conf"),
        ("argument", "--build-arg FLAVOUR"),
        ("compiled", "tool/made"),
        ("twice", "tool/stamp has changed"),
        ("archive", "another image than the episode's"),
    ] {
        let report = scratch.report(&format!("careless.{branch}"));
        let mut broken = report["assertions"].as_array().unwrap().iter().filter(|it| it["broken"] == true);
        assert!(broken.any(|it| it["message"].as_str().unwrap().contains(cause)), "{branch}: {report}");
    }

    // Each command asks again, and none falls back on an earlier copy.
    let check = || scratch.lockstep(&["check", "project/e2e.toml", "--images", "project/app"]);
    for served in ["second", "third"] {
        scratch.write("web/index.yaml", served);
        check().exits(0);
        scratch.shell(&format!("grep -rx {served} .cache/lockstep/kubernetes/images/url-*"));
    }
    scratch.shell("rm web/index.yaml");
    let refused = check().exits(2);
    assert!(refused.stderr.contains("cannot fetch http://charts.example:8080/index.yaml"), "{}", refused.stderr);
}

#[test]
fn a_build_that_copies_results_is_refused_before_the_boot() {
    let scratch = with_project();
    let episode = "kubernetes.build = [{ image = 'shop:dev', run = ['docker', 'build', '-t', 'shop:dev', 'all'] }]";
    scratch
        .write("all/Dockerfile", "FROM scratch\nCOPY out/plain/episode.json /all\n")
        .write("e.toml", format!("{episode}\ntest.command = ['true']"));
    scratch
        .write("plain.toml", verdict_member("m", &["true"]))
        .lockstep(&["run", "plain.toml", "--out", "all/out"])
        .exits(0);
    let said = scratch.lockstep(&["run", "e.toml"]).exits(2).stderr;
    assert!(said.contains("may hold secrets: out\n") && said.contains("all/.dockerignore"), "{said}");
}

/// The farm has no hosts, so the episodes are only submitted, and no cluster boots.
#[test]
fn each_episode_has_the_images_and_files_of_its_own_build() {
    let scratch = with_project();
    scratch
        .write("e2e/app/Dockerfile", "FROM scratch\nCOPY version /version\n")
        .write("e2e/app/version", "flavour-released");
    scratch.shell("export DOCKER_STORE=store; mkdir released; machine/docker build -t shop:1 e2e/app; machine/docker save --output released/shop.tar shop:1");
    for name in ["kubectl", "helm"] {
        scratch.write(&format!("nodes/usr/local/bin/{name}"), "");
    }
    let member = "[[member]]\nname = 'shop'\nimage = 'shop:1'\ncommand = ['true']";
    for (name, flavour) in [("a", "plain"), ("b", "tls"), ("c", "plain")] {
        let build = format!("printf %s-{flavour} flavour > app/version; docker build -t shop:1 app");
        let cluster =
            format!("{{ node_image = '../nodes', build = [{{ image = 'shop:1', run = ['sh', '-c', '{build}'] }}] }}");
        let episode =
            format!("kubernetes = {cluster}\ntest.command = ['true']\n{member}\nfiles.'/version' = 'app/version'");
        scratch.write(&format!("e2e/{name}.toml"), episode);
    }
    scratch.write("e2e/d.toml", format!("{member}\nverdict = true"));
    let farm = Farm::up_in(scratch, 0);
    farm.lockstep(&["run", "e2e", "--images", "released", "--batch", "all", "--detach"]).exits(0);
    for (nth, flavour) in ["plain", "tls", "plain", "released"].into_iter().enumerate() {
        let ask = format!(
            r#"curl -sf -H "Authorization: Bearer $LOCKSTEP_TOKEN" $LOCKSTEP_SERVER/v1/batches/all/episodes/{nth}"#
        );
        let uploads = "grep -o '\"stored\":\"[0-9a-f]*' | sed 's|.*\"|farm/objects/v1/files/|'";
        let script = format!("{ask} | {uploads} | xargs grep -aohE 'flavour-(plain|tls|released)' | sort -u");
        assert_eq!(Finished::of(farm.other_command("sh", &["-c", &script])).ok(), format!("flavour-{flavour}"));
    }
}

#[test]
fn a_test_image_needs_neither_root_nor_glibc() {
    let scratch = Scratch::with_node_images();
    let episode = "kubernetes.install = [{ run = ['kubectl', 'create', 'namespace', 'shop'] }]
        test.image = '../box.tar'
        test.command = ['busybox', 'sh', '-ec', 'busybox id -u; kind create cluster; kubectl get namespace shop -o name; kind get clusters']";
    scratch.pack_busybox_for_user().write("project/e.toml", episode).lockstep(&["run", "project/e.toml"]).exits(0);
    assert_eq!(scratch.stdout("e", "test"), "namespace/shop created\n1000\nnamespace/shop\nkind\n");
}
