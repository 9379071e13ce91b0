//! What a Compose run cannot know, the user declares. Until then its verdict is the cautious one.

use super::service;
use crate::support::{Farm, Scratch, TWO_HOSTS};
use serde_json::{Value, json};

impl Scratch {
    /// Runs `e.toml` with these keys, on two hosts.
    #[track_caller]
    fn gives(&self, keys: &str, outcome: &str, words: &str) -> &Self {
        self.write("e.toml", format!("compose = 'c.yaml'\ncomputing = 'free'\nseed = 1\nfork_at = '0s'\n{keys}"));
        self.with_images(&[&["run", "e.toml"], TWO_HOSTS].concat());
        self.has_ended(outcome, words)
    }

    #[track_caller]
    fn has_ended(&self, outcome: &str, words: &str) -> &Self {
        let report = self.report("e");
        let reason = report["reason"].as_str().unwrap_or_default();
        assert!(report["outcome"] == outcome && reason.contains(words), "{} {reason}", report["outcome"]);
        self
    }

    /// Runs the last run's episode again, as if 0ff946fc had spelled it out.
    fn run_in_format_4(&self) -> &Self {
        let mut episode: lockstep_episode::Episode = serde_json::from_str(&self.read("out/e/episode.json")).unwrap();
        for mount in episode.members.iter_mut().flat_map(|it| &mut it.service).flat_map(|it| &mut it.mounts) {
            // It had only the path as it was written.
            mount.linked_subpath =
                std::mem::take(&mut mount.links).pop().and_then(|it| Some(it.split_once('/')?.1.into()));
        }
        let text = lockstep_episode::Episode { upgraded_from: Some(4), ..episode }.to_toml();
        self.shell("rm -rf old; mv out/e old");
        let said = self.write("old/stored.toml", text).lockstep(&["run", "old/stored.toml", "--hosts", "2"]).stderr;
        assert!(self.path("out/e").exists(), "{said}");
        self
    }
}

fn after(job: &str, volumes: &[&str]) -> Value {
    json!({"volumes": volumes, "depends_on": {job: {"condition": "service_completed_successfully"}}})
}

#[test]
fn a_server_that_exits_at_once_passes_no_duration_and_a_job_needs_the_flag() {
    let scratch = Scratch::new();
    let job = service("while sleep 1; do :; done & sleep 5.5", json!({}));
    scratch.compose(json!({"services": {"web": service("httpd --help", json!({})), "job": job}}));
    for keys in ["duration = '5m'", ""] {
        let flag = "`--verdict SERVICE`";
        scratch.gives(keys, "incomplete", flag).run_in_format_4().has_ended("incomplete", flag);
    }
    scratch.with_images(&["run", "c.yaml", "--verdict", "job"]).exits(0);
    let said = scratch.lockstep(&["check", "c.yaml", "--verdict", "jobs"]).exits(2).stderr;
    assert!(said.contains("there is no service `jobs`") && said.contains("`job`"), "{said}");
}

#[test]
fn the_flag_and_the_key_of_a_verdict_give_the_same_episode() {
    let scratch = Scratch::new();
    scratch.write("c.yaml", "services: {db: {image: box}, tests: {image: box, scale: 2}}");
    let episode = |key: &str, flags: &[&str]| {
        scratch.write("e.toml", format!("compose = 'c.yaml'\nservice.tests.cpus = 2\n{key}"));
        scratch.lockstep(&[&["check", "e.toml", "--json"], flags].concat()).json()
    };
    assert_eq!(episode("", &["--verdict", "tests"]), episode("service.tests.verdict = true", &[]));
}

#[test]
fn each_fault_needs_the_key_for_a_shared_volume_and_so_does_a_stored_episode() {
    let script = "cat /conf; echo 1 > /own; sync; sleep 4; echo up >> /logs/db; echo 3 > /proc/sys/vm/drop_caches
                  cat /own || :; tail -c 2 /conf; sleep 1d";
    let db = service(script, json!({"volumes": ["./d/conf:/conf:ro", "./d/logs:/logs"]}));
    let scratch = Scratch::new();
    scratch.write("d/conf", "settings\n").write("d/logs/db", "");
    scratch.compose(json!({"services": {"db": db, "tests": service("sleep 9", json!({"volumes": ["./d:/d"]}))}}));
    for (fault, needed, other) in [
        ("at = '2s', disk = {member = 'db', read = '1ms'}", "/conf", "/logs"),
        ("at = '6s', wipe = 'db'", "/logs", "/conf"),
        ("at = '6s', restart = 'db'", "/logs", "/conf"),
    ] {
        let keys =
            |spared| format!("service.tests.verdict = true\nservice.db.spared = ['{spared}']\nfault = [{{{fault}}}]");
        scratch.gives(&keys(needed), "pass", "");
        let advice = format!("list {needed} in `service.db.spared`");
        scratch.gives(&keys(other), "incomplete", &advice).run_in_format_4().has_ended("incomplete", &advice);
    }
}

#[test]
fn a_start_after_any_link_on_the_way_has_changed_neither_passes_nor_fails() {
    let scratch = Scratch::new();
    scratch.write("d/r1/c", "good").write("d/r2/c", "broken").write("far/c", "good");
    scratch
        .shell("mkdir d/in; ln -s $PWD/d/r1 d/absolute; ln -s ../far d/out; ln -s ../r1 d/in/near; ln -s d/out first");
    for (path, change, link) in [
        ("d/absolute", "ln -sfn r2 absolute", "d/absolute"),
        ("d/absolute/missing", "ln -sfn r2 absolute", "d/absolute"),
        ("first", "ln -sfn r2 out", "d/out"),
        ("d/in/near", "mv in gone", "d/in/near"),
    ] {
        let app = service("[ ! -e /app/c ] || grep good /app/c", after("deploy", &[&format!("./{path}:/app")]));
        let changed = format!("the link {link} had changed when app started");
        for (change, outcome, words) in
            [(change, "incomplete", &changed[..]), ("touch new in/new; mv r2 r3", "pass", "")]
        {
            let deploy = service(&format!("sleep 1; cd /d; {change}"), json!({"volumes": ["./d:/d"]}));
            scratch.compose(json!({"services": {"deploy": deploy, "app": app}}));
            scratch.gives("service.app.verdict = true", outcome, words);
        }
    }
    // Docker too leaves a service that runs with the old target.
    let app = service("sleep 5; grep good /app/c", json!({"volumes": ["./d/out:/app"]}));
    let deploy = service("sleep 1; ln -sfn r2 /d/out", json!({"volumes": ["./d:/d"]}));
    scratch.compose(json!({"services": {"deploy": deploy, "app": app}})).gives(
        "service.app.verdict = true",
        "pass",
        "",
    );
    for fault in ["restart", "relaunch"] {
        let keys = format!("service.app.verdict = true\nfault = [{{at = '3s', {fault} = 'app'}}]");
        scratch.gives(&keys, "incomplete", "the link d/out had changed");
    }
}

#[test]
fn the_places_of_a_services_mounts_show_in_a_shared_volume_only_from_its_start() {
    let scratch = Scratch::new();
    scratch.write("conf", "own\n");
    let mounts = ["v:/v", "./conf:/v/conf", "/v/modules", "./conf:/v/deep/er/conf"];
    let app =
        service("cat /v/conf /v/deep/er/conf; ls /v/modules; touch /v/deep/new; sleep 1d", after("init", &mounts));
    let look = service("sleep 5; cd /v; echo $(find * | sort)", json!({"volumes": ["v:/v:ro"]}));
    for (script, seen) in [
        ("true", "conf deep deep/er deep/er/conf deep/new modules\n"),
        (
            "mkdir modules deep; touch conf modules/hidden",
            "conf deep deep/er deep/er/conf deep/new modules modules/hidden\n",
        ),
    ] {
        let init = service(&format!("sleep 1; cd /v; ls; {script}"), json!({"volumes": ["v:/v"]}));
        scratch.compose(json!({"services": {"init": init, "app": app, "look": look}, "volumes": {"v": null}}));
        for fault in ["", "{at = '500ms', restart = 'app', optional = true}"] {
            scratch.gives(&format!("service.look.verdict = true\nfault = [{fault}]"), "pass", "");
            assert_eq!(["init", "app", "look"].map(|name| scratch.stdout("e", name)), ["", "own\nown\n", seen]);
        }
    }
}

#[test]
fn making_the_place_of_a_mount_is_no_change_of_its_service() {
    let scratch = Scratch::new();
    let app = service("sleep 1d", after("init", &["v:/v", "/v/deep/own"]));
    let init = service("sleep 1", json!({"volumes": ["v:/v"]}));
    scratch.compose(json!({"services": {"init": init, "app": app}, "volumes": {"v": null}}));
    scratch.gives("duration = '9s'\nfault = [{at = '2s', restart = 'app'}, {at = '3s', wipe = 'app'}]", "pass", "");
}

#[test]
fn a_waiting_service_has_its_own_mounts_in_a_shared_volume() {
    let farm = Farm::up(1);
    let (top, check) = ("v:/opt/antithesis", "t/main/singleton_driver_x");
    let app = service(
        "cat /opt/antithesis/own/kept || :; sleep 1d",
        after("init", &[top, "./t:/opt/antithesis/test/v1", "/opt/antithesis/own"]),
    );
    let init = service(&format!("{}; sleep 20", super::SETUP), json!({"volumes": ["v:/v"]}));
    farm.write(check, "#!/bin/sh\nsleep 9; false").shell(&format!("chmod +x {check}"));
    farm.compose(json!({"services": {"init": init, "app": app}, "volumes": {"v": null}}));
    farm.write("e.toml", "compose = 'c.yaml'\nduration = '1m'").with_images(&["run", "e.toml"]).exits(1);
    farm.has_ended("fail", "singleton_driver_x of app exited with 1");

    let id = farm.with_images(&["start", "c.yaml", "--until", "5s"]).ok();
    let exec = |member, script| farm.lockstep(&["exec", &id, member, "--", "sh", "-ec", script]).ok();
    assert_eq!(exec("app", "cd /opt/antithesis; echo 1 > own/kept; touch test/lost || echo $(ls)"), "own test");
    assert_eq!(exec("init", "ls /v"), "");
    farm.lockstep(&["resume", &id, "--until", "20.5s"]);
    assert!(farm.lockstep(&["logs", &id, "app"]).ok().lines().any(|line| line.ends_with('1')));
}

#[test]
fn results_of_another_owner_in_a_mounted_folder_do_not_change_a_batch() {
    let farm = Farm::up(1);
    farm.compose(json!({"services": {"t": service("true", json!({"volumes": ["./project:/app"]}))}}));
    // Only root, or a user with two groups, can give it other owners than the results will have.
    farm.shell("mkdir project; chown 65534 project || chgrp $(id -G | awk '{print $NF}') project; touch project/own");
    for _ in 0..2 {
        let flags = ["--verdict", "t", "--batch", "n", "--out", "project/out", "--junit", "project/r.xml"];
        farm.with_images(&[&["run", "c.yaml"][..], &flags].concat()).exits(0);
    }
}

#[test]
fn nothing_that_was_made_for_a_waiting_service_outlasts_its_start() {
    let farm = Farm::up(1);
    let script = "touch made; grep -q localhost /etc/hosts; test -x $ANTITHESIS_STOP_FAULTS; echo sound; sleep 1d";
    let mut worker = service(script, after("init", &["v:/v"]));
    worker["working_dir"] = json!("/v/work");
    let [etc, run] = ["v:/etc", "v:/run"].map(|mount| service(script, after("init", &[mount])));
    let init = service("sleep 9; ls /v", json!({"volumes": ["v:/v"]}));
    farm.compose(json!({"services": {"init": init, "worker": worker, "etc": etc, "run": run}, "volumes": {"v": null}}));
    let id = farm.with_images(&["start", "c.yaml", "--until", "5s"]).ok();
    farm.lockstep(&["exec", &id, "worker", "--", "true"]).exits(0);
    farm.lockstep(&["resume", &id, "--until", "20s"]).exits(0);
    let said = ["init", "worker", "etc", "run"].map(|name| farm.lockstep(&["logs", &id, name]).ok());
    assert_eq!(said, ["", "sound", "sound", "sound"]);
}

#[test]
fn a_stored_episode_gets_no_pass_from_a_link_that_its_first_link_leads_to() {
    let scratch = Scratch::new();
    scratch.write("d/r1/c", "good").write("d/r2/c", "broken").shell("ln -s r1 d/latest; ln -s latest d/now");
    for (change, outcome, words) in
        [("ln -sfn r2 latest", "incomplete", "a link may have changed when app started"), ("rm r2/c", "pass", "")]
    {
        let deploy = service(&format!("cd /d; {change}"), json!({"volumes": ["./d:/d"]}));
        let app = service("grep good /app/c", after("deploy", &["./d/now:/app"]));
        scratch.compose(json!({"services": {"deploy": deploy, "app": app}}));
        scratch.gives("service.app.verdict = true", outcome, "");
        scratch.run_in_format_4().has_ended(outcome, words);
    }
}

#[test]
fn sweeps_and_searches_name_the_key_for_a_shared_log() {
    let scratch = Scratch::new();
    let [db, tests] =
        ["echo up >> /logs/db; sleep 1d", "sleep 9"].map(|it| service(it, json!({"volumes": ["v:/logs"]})));
    scratch.compose(json!({"services": {"db": db, "tests": tests}, "volumes": {"v": null}}));
    let sweep = "sweep = [{count = 1, faults = 1, actions = ['restart'], members = ['db'], gap = ['1s', '2s']}]";
    for (key, is_named) in [("", true), ("service.db.spared = ['/logs']", false)] {
        let keys =
            format!("compose = 'c.yaml'\nseed = 1\nfork_at = '0s'\nservice.tests.verdict = true\n{key}\n{sweep}");
        let run = scratch.write("e.toml", keys).with_images(&["run", "e.toml"]).exits(is_named.into());
        assert_eq!(run.stdout.contains("list /logs in `service.db.spared`"), is_named, "{}", run.stdout);
        let said = scratch.with_images(&["search", "e.toml", "--for", "1s"]).stderr;
        assert_eq!(said.contains("db shares /logs") && said.contains("`service.db.spared`"), is_named, "{said}");
    }
}

#[test]
fn a_service_that_waits_for_a_job_gives_the_verdict_after_its_restarts() {
    let job = service("[ -e /tried ] || { touch /tried; exit 1; }", json!({"restart": "on-failure"}));
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"job": job, "done": service("true", after("job", &[]))}}));
    scratch.gives("service.job.verdict = true", "fail", "job exited with 1");
    scratch.gives("service.done.verdict = true", "pass", "");
}

#[test]
fn a_waiting_services_results_have_its_own_mounts_in_a_shared_volume() {
    let scratch = Scratch::new();
    let app = service("true", after("init", &["v:/v", "./conf:/v/deep/conf"]));
    let init = service("sleep 1; false", json!({"volumes": ["v:/v"]}));
    scratch.write("conf", "own").compose(json!({"services": {"init": init, "app": app}, "volumes": {"v": null}}));
    scratch.gives("service.app = { verdict = true, results = ['/v'] }", "fail", "init exited with 1");
    assert_eq!(scratch.read("out/e/results/app/v/deep/conf"), "own");
}
