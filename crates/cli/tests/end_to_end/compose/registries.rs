//! Pulls from a small registry on this machine, which has what a real one is hard to give.

use crate::support::{Finished, Scratch};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
};

/// Of `me:secret`.
const LOGIN: &str = "bWU6c2VjcmV0";

struct Registry {
    scratch: Scratch,
    address: SocketAddr,
}

impl Registry {
    /// Its one index has `linux/amd64/v4` and then `v1`, which print that. `refusal` sees the head of each request.
    fn new(mut refusal: impl FnMut(&str) -> Option<u16> + Send + 'static) -> Self {
        let mut scratch = Scratch::new();
        for variable in ["DOCKER_CONFIG", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"] {
            scratch.set_env(variable, scratch.write(&format!("{variable}/made"), "").path(variable).to_str().unwrap());
        }
        scratch.set_env("REGISTRY_AUTH_FILE", "");
        let keep = |kind: &str| {
            let (size, sum) = (scratch.path("blob").metadata().unwrap().len(), scratch.shell("sha256sum blob"));
            scratch.shell(&format!("cp blob sha256:{sum:.64}"));
            json!({"mediaType": format!("application/vnd.oci.image.{kind}"), "digest": format!("sha256:{sum:.64}"), "size": size})
        };
        let store = |kind: &str, mut value: Value| {
            (value["schemaVersion"], value["mediaType"]) =
                (json!(2), json!(format!("application/vnd.oci.image.{kind}")));
            scratch.write("blob", value.to_string());
            keep(kind)
        };
        scratch.shell("tar chf blob -C /bin busybox");
        let layer = keep("layer.v1.tar");
        let manifests = ["v4", "v1"].map(|variant| {
            let (settings, rootfs) = (
                json!({"Cmd": ["/busybox", "echo", variant]}),
                json!({"type": "layers", "diff_ids": [layer["digest"]]}),
            );
            let config = store(
                "config.v1+json",
                json!({"os": "linux", "architecture": "amd64", "config": settings, "rootfs": rootfs}),
            );
            let mut manifest = store("manifest.v1+json", json!({"config": config, "layers": [layer]}));
            manifest["platform"] = json!({"os": "linux", "architecture": "amd64", "variant": variant});
            manifest
        });
        store("index.v1+json", json!({"manifests": manifests}));
        scratch.shell("mv blob tag; sha256sum tag > tag.sum");

        let (listener, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), scratch.path(""));
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut reader = BufReader::new(&stream);
                // The client tries TLS first.
                if reader.fill_buf().is_ok_and(|start| start.starts_with(b"G") || start.starts_with(b"H")) {
                    let head = Vec::from_iter(reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty()))
                        .join("\n");
                    let name = head.split(' ').nth(1).unwrap().rsplit('/').next().unwrap();
                    let (code, body) =
                        (refusal(&head).unwrap_or(200), std::fs::read(folder.join(name)).unwrap_or_default());
                    let sum = (code == 200).then(|| std::fs::read_to_string(folder.join(format!("{name}.sum"))).ok());
                    let sum = sum.flatten().map(|sum| format!("Docker-Content-Digest: sha256:{sum:.64}\r\n"));
                    let (sum, body) = (sum.unwrap_or_default(), if head.starts_with('H') { Vec::new() } else { body });
                    let head = format!(
                        "HTTP/1.0 {code} -\r\n{sum}WWW-Authenticate: Basic realm=\"test\"\r\nContent-Length: {}\r\n\r\n",
                        body.len()
                    );
                    let _ = stream.write_all(&[head.into_bytes(), body].concat());
                }
            }
        });
        Self { scratch, address }
    }

    fn run(&self) -> Finished {
        self.scratch
            .run(&format!("[[member]]\nname = 'm'\nimage = '{}/team/app:tag'\nverdict = true", self.address), &[])
    }
}

#[test]
fn an_index_gives_the_variant_that_any_processor_runs() {
    let registry = Registry::new(|_| None);
    registry.run().exits(0);
    assert_eq!(registry.scratch.stdout("episode", "m"), "v1\n");
}

#[test]
fn a_pull_outlasts_a_registrys_passing_trouble() {
    let mut troubled = vec!["/blobs/", "/manifests/"];
    Registry::new(move |head| troubled.pop_if(|path| head.contains(*path)).map(|_| 503)).run().exits(0);
}

#[test]
fn podmans_logins_are_found_in_each_of_its_files_and_by_namespace() {
    let registry = Registry::new(|head| (!head.contains(LOGIN)).then_some(401));
    for (folder, scope, code) in
        [("XDG_RUNTIME_DIR", "/team", 0), ("XDG_RUNTIME_DIR", "/other", 2), ("XDG_CONFIG_HOME", "", 0)]
    {
        let logins = json!({"auths": {format!("{}{scope}", registry.address): {"auth": LOGIN}}});
        registry.scratch.write(&format!("{folder}/containers/auth.json"), logins.to_string());
        registry.run().exits(code);
    }
}

#[test]
fn a_pinned_image_that_is_cached_needs_no_registry() {
    let (limit, is_limited) = std::sync::mpsc::channel();
    let mut refusal = None;
    let Registry { scratch, address } = Registry::new(move |_| {
        refusal = refusal.or(is_limited.try_recv().ok());
        refusal
    });
    let pin = format!("sha256:{:.64}", scratch.shell("sha256sum tag; cp tag sha256:$(sha256sum tag | cut -c-64)"));
    let run =
        |name: &str| scratch.run(&format!("[[member]]\nname = 'm'\nimage = '{address}/{name}'\nverdict = true"), &[]);
    run(&format!("app@{pin}")).exits(0);
    limit.send(404).unwrap();
    run(&format!("app@{pin}")).exits(0);
    assert!(scratch.stdout("episode", "m") == "v1\n" && scratch.read("out/episode/episode.json").contains(&pin));
    run("app:tag").exits(2);
}

#[test]
fn a_cached_tag_costs_no_pull_follows_its_registry_and_outlasts_it() {
    let ((refuse, refusals), (note, heads)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let mut refusal = None;
    let registry = Registry::new(move |head| {
        note.send(head.to_owned()).unwrap();
        refusal = refusals.try_recv().unwrap_or(refusal);
        refusal
    });
    let run = |printed: &str| {
        let stderr = registry.run().exits(0).stderr;
        assert_eq!(registry.scratch.stdout("episode", "m"), printed);
        let pulls = heads.try_iter().filter(|head| head.starts_with("GET") && head.contains("/manifests/")).count();
        (pulls > 0, stderr.contains("as it was last pulled"))
    };
    assert_eq!([run("v1\n"), run("v1\n")], [(true, false), (false, false)]);
    let index: Value = serde_json::from_str(&registry.scratch.read("tag")).unwrap();
    registry.scratch.shell(&format!("cp {} tag; sha256sum tag > tag.sum", index["manifests"][0]["digest"]));
    assert_eq!([run("v4\n"), run("v4\n")], [(true, false), (false, false)]);
    refuse.send(Some(429)).unwrap();
    assert!(run("v4\n").1);
    refuse.send(Some(404)).unwrap();
    registry.run().exits(2);
}
