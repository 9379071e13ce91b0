//! Compose files. `crates/farm/compose/tests` has their syntax.

mod coherence;
mod crash_loops;
mod declared;
mod flags;
mod ledger;
mod mounts;
mod named_images;
mod names;
mod registries;
mod services;
mod spared;
mod stops;
mod suites;
mod templates;
mod volumes;

use crate::support::{Finished, Scratch};
use serde_json::{Value, json};

const SETUP: &str = r#"echo '{"antithesis_setup": {"status": "complete"}}' > $ANTITHESIS_OUTPUT_DIR/sdk.jsonl"#;

/// A service that runs a script, with these further keys.
fn service(script: &str, mut keys: Value) -> Value {
    (keys["image"], keys["command"]) = (json!("box"), json!(["sh", "-ec", script.replace('$', "$$")]));
    keys
}

impl Scratch {
    /// Writes `c.yaml`, and the image `box` into `images/`.
    fn compose(&self, project: Value) -> &Self {
        self.shell("mkdir -p images/box/bin; cd images/box/bin; cp /bin/busybox .; /bin/busybox --install -s .; ln -sfn . ../usr");
        self.write("c.yaml", format!("{project:#}"))
    }

    /// Writes an archive into `images/` as `docker save` would. It has `box`, as a script changes that, and these settings.
    fn save_image(&self, name: &str, script: &str, settings: Value) -> &Self {
        let layer = self.shell(&format!(
            "cp -a images/box root; (cd root; {script}); tar cf layer.tar -C root .; rm -r root; sha256sum layer.tar"
        ));
        let rootfs = json!({"type": "layers", "diff_ids": [format!("sha256:{layer:.64}")]});
        let config = json!({"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs});
        let manifest = json!([{"Config": "config.json", "RepoTags": [name], "Layers": ["layer.tar"]}]);
        self.write("config.json", config.to_string()).write("manifest.json", manifest.to_string());
        self.shell(&format!("tar cf images/{}.tar manifest.json config.json layer.tar", name.replace(':', "_")));
        self
    }

    /// `lockstep ARGS`, which asks no registry.
    fn with_images(&self, args: &[&str]) -> Finished {
        self.lockstep(&[args, &["--images", "images"]].concat())
    }

    /// Runs a file on two hosts and on one, and replays each run.
    #[track_caller]
    fn passes_anywhere(&self, file: &str) {
        self.passes_anywhere_with(file, &[]);
    }

    /// The same for a project of jobs alone, each of which gives the verdict.
    #[track_caller]
    fn jobs_pass_anywhere(&self, file: &str) {
        self.passes_anywhere_with(file, &self.verdict_flags());
    }

    /// Runs such a project once.
    fn run_jobs(&self, file: &str) -> Finished {
        self.run_with(file, &self.verdict_flags())
    }

    /// Those for all the services of `c.yaml`.
    fn verdict_flags(&self) -> Vec<String> {
        let project = lockstep_episode::ComposeProject { files: vec![self.path("c.yaml")], ..Default::default() };
        let services = lockstep_compose::read(&project).unwrap().members;
        Vec::from_iter(services.iter().map(|member| format!("--verdict={}", member.table)))
    }

    fn run_with(&self, file: &str, flags: &[impl AsRef<str>]) -> Finished {
        self.with_images(&Vec::from_iter(["run", file].into_iter().chain(flags.iter().map(AsRef::as_ref))))
    }

    #[track_caller]
    fn passes_anywhere_with(&self, file: &str, flags: &[String]) {
        for hosts in [crate::support::TWO_HOSTS, &[]] {
            let flags = Vec::from_iter(flags.iter().map(String::as_str).chain(hosts.iter().copied()));
            self.run_with(file, &flags).exits(0);
            self.lockstep(&["replay", &format!("out/{}", file.split('.').next().unwrap())]).exits(0);
        }
    }

    /// When the record of `out/EPISODE` has this event, in seconds.
    fn times_of(&self, episode: &str, text: &str) -> Vec<f64> {
        let record: Value = serde_json::from_str(&self.read(&format!("out/{episode}/record.json"))).unwrap();
        let events = record.pointer("/record/events").unwrap_or(&record["events"]).as_array().unwrap();
        events
            .iter()
            .filter(|event| event["text"] == text)
            .map(|event| event["at_ns"].as_f64().unwrap() / 1e9)
            .collect()
    }
}
