//! A service finds the files that Docker would give it.

use super::{SETUP, service};
use crate::support::Scratch;
use serde_json::{Value, json};

/// A project of the service `a`, and of one that lets it be spread over two hosts.
fn alone(a: Value) -> Value {
    json!({"services": {"a": a, "b": service("true", json!({}))}})
}

fn of_image(image: &str, script: &str, keys: Value) -> Value {
    let mut service = service(script, keys);
    service["image"] = json!(image);
    service
}

#[test]
fn a_boot_and_a_mount_leave_an_images_files_and_links_as_they_are() {
    let scratch = Scratch::new();
    let script =
        "cat /srv; mkdir /data/log; echo logged > /var/log/a; cat /data/log/a /real/folder/file /real/file; pwd -P";
    let keys = json!({"volumes": ["/data", "./given:/folder", "./given/file:/file"], "working_dir": "/home"});
    scratch.write("given/file", "given\n").compose(alone(service(script, keys))).shell(
        "cd images/box; echo program > srv; mkdir var; ln -s /data/log var/log; ln -s real/folder real/file data/home .",
    );
    scratch.jobs_pass_anywhere("c.yaml");
    assert_eq!(scratch.stdout("c", "a"), "program\nlogged\ngiven\ngiven\n/data/home\n");
}

#[test]
fn a_path_of_this_machine_is_mounted_through_its_links() {
    let scratch = Scratch::new();
    scratch.write("common/file", "far\n").shell("mkdir project; ln -s ../common project/link; ln -s nothing dangling");
    let a =
        service("cat /link/file; echo seen > /link/new", json!({"volumes": ["./project:/p", "./project/link:/link"]}));
    let b = service("sleep 1; cat /c/new", json!({"volumes": ["./common:/c"]}));
    scratch.compose(json!({"services": {"a": a, "b": b}})).jobs_pass_anywhere("c.yaml");
    assert_eq!(["a", "b"].map(|member| scratch.stdout("c", member)), ["far\n", "seen\n"]);
    scratch.compose(json!({"services": {"a": service("true", json!({"volumes": ["./dangling:/d"]}))}}));
    assert!(scratch.lockstep(&["check", "c.yaml"]).exits(2).stderr.contains("dangling leads nowhere"));
}

#[test]
fn a_mounted_path_keeps_its_owners() {
    let scratch = Scratch::new();
    scratch.write("data/inner/file", "").write("data/innermost", "").write("key", "");
    let show = "stat -c '%u %g %a' data data/inner data/inner/file data/innermost key";
    let on_host = scratch.shell(&format!(
        "chmod 600 key; [ $(id -u) != 0 ] || {{ chown -R 7:8 data key; chown -R 0:9 data/inner; }}; {show}"
    ));
    let keys = json!({"user": on_host.split(' ').next(), "volumes": ["./data:/data"], "secrets": [{"source": "key", "target": "/key"}]});
    let owner = service(&format!("cat /key; touch /data/log; {show}"), keys);
    for services in [json!({"a": service("true", json!({})), "b": owner}), json!({"a": owner, "b": owner})] {
        scratch
            .compose(json!({"services": services, "secrets": {"key": {"file": "key"}}}))
            .jobs_pass_anywhere("c.yaml");
        assert_eq!(scratch.stdout("c", "b"), on_host);
    }
}

#[test]
fn each_start_has_new_memory_mounts_and_the_old_run_folder() {
    let scratch = Scratch::new();
    let script = format!(
        "{SETUP}; files='/state/n /dev/shm/n /state/kept/n /run/n'; echo | tee -a $files > /dev/null; sync
         echo $(for file in $files; do wc -l < $file; done); [ -e /again ] || {{ touch /again; exit 1; }}; sleep 1d"
    );
    let keys = json!({"restart": "on-failure", "tmpfs": "/state", "volumes": ["/state/kept"]});
    scratch.compose(alone(service(&script, keys)));
    let faults = "fault = [{at = '70s', relaunch = 'a'}, {at = '80s', restart = 'a'}]";
    scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '3m'\n{faults}")).passes_anywhere("e.toml");
    assert_eq!(scratch.stdout("e", "a"), "1 1 1 1\n1 1 2 2\n1 1 3 3\n1 1 4 4\n");
}

#[test]
fn a_tmpfs_has_dockers_flags_and_the_mode_of_what_it_covers() {
    let scratch = Scratch::new();
    let script = "for at in /plain /named /runs; do cp /bin/busybox $at/echo; $at/echo ran || stat -c %a $at; done";
    let keys = json!({"tmpfs": ["/plain", "/named:rw,noexec,nosuid,size=64m", "/runs:exec"]});
    scratch.compose(alone(service(script, keys))).shell("mkdir -m 750 images/box/named");
    scratch.jobs_pass_anywhere("c.yaml");
    assert_eq!(scratch.stdout("c", "a"), "1777\n750\nran\n");
}

#[test]
fn a_mount_at_run_leaves_locksteps_own_folders_in_sight() {
    let scratch = Scratch::new();
    let script = "test -x $ANTITHESIS_STOP_FAULTS; touch $ANTITHESIS_OUTPUT_DIR/own; cat /run/lockstep/branch";
    let all = [
        json!({"tmpfs": "/run"}),
        json!({"volumes": ["v:/var/run"]}),
        json!({"volumes": ["v:/run:ro"]}),
        json!({"read_only": true}),
    ];
    let services = Value::from_iter(["a", "b", "c", "d"].into_iter().zip(all.map(|keys| service(script, keys))));
    scratch.compose(json!({"services": services, "volumes": {"v": null}})).jobs_pass_anywhere("c.yaml");
}

#[test]
fn an_images_volumes_are_mounts() {
    let scratch = Scratch::new();
    let keys = json!({"read_only": true, "volumes": ["./source:/app", "./source:/given"]});
    let a = of_image("db:1", "touch /data/log; ls /app/modules; ls /given; ! touch /other", keys);
    let declared = json!({"Volumes": {"/data": {}, "/app/modules": {}, "/given/": {}}});
    scratch.compose(alone(a)).save_image("db:1", "mkdir -p app/modules/dependency given/hidden", declared);
    scratch.jobs_pass_anywhere("c.yaml");
    assert_eq!(scratch.stdout("c", "a"), "dependency\nmodules\n");
}

#[test]
fn a_shared_volume_is_filled_for_all_in_the_order_of_dependencies_before_any_starts() {
    let scratch = Scratch::new();
    for name in ["proxy", "web"] {
        scratch.compose(json!({})).save_image(
            &format!("{name}:1"),
            &format!("mkdir v; echo {name} > v/page"),
            json!({}),
        );
    }
    let held = |action, end| format!("fault = [{{at = '0s', {action} = 'web'}}, {{at = '9s', {end} = 'web'}}]");
    for (mode, faults) in
        [("rw", String::new()), ("ro", String::new()), ("rw", held("freeze", "thaw")), ("rw", held("kill", "restart"))]
    {
        let reader = |image, after: &[&str]| {
            of_image(
                image,
                "cat /v/page; cut -d. -f1 /proc/uptime",
                json!({"volumes": [format!("v:/v:{mode}")], "depends_on": after}),
            )
        };
        let services = json!({"early": reader("box", &[]), "proxy": reader("proxy:1", &["web"]), "web": reader("web:1", &["early"])});
        scratch.compose(json!({"services": services, "volumes": {"v": null}}));
        scratch.write("e.toml", format!("compose = 'c.yaml'\nfork_at = '0s'\n{faults}")).jobs_pass_anywhere("e.toml");
        assert_eq!(scratch.stdout("e", "early"), "web\n0\n", "{mode} {faults}");
        assert!(
            ["proxy", "web"].iter().all(|member| scratch.stdout("e", member).starts_with("web\n")),
            "{mode} {faults}"
        );
    }
}

#[test]
fn a_mount_through_a_link_hides_no_deeper_one() {
    let scratch = Scratch::new();
    let a = service("cat /run/secrets/key", json!({"tmpfs": "/var/run", "volumes": ["./key:/run/secrets/key"]}));
    scratch.write("key", "kept").compose(alone(a)).shell("cd images/box; mkdir var run; ln -s /run var/run");
    scratch.run_jobs("c.yaml").exits(0);
    assert_eq!(scratch.stdout("c", "a"), "kept");
}

#[test]
fn a_volume_keeps_just_the_hard_links_within_it() {
    let script = "cat /seed; for v in own shared; do echo $v >> /$v/one; echo x > /$v/lone; echo $(cat /$v/sub/two) $(stat -c %h /$v/one /$v/lone); done
        cat /seed /other; test ! /seed -ef /own/one";
    let a = of_image("db:1", script, json!({"volumes": ["/own", "v:/shared"]}));
    let b = service("sleep 5; cat /v/sub/two; stat -c %h /v/one", json!({"volumes": ["v:/v"]}));
    let links = "echo seed > seed; echo other > other
        for v in own shared; do mkdir -p $v/sub; ln seed $v/one; ln seed $v/sub/two; ln other $v/lone; done";
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": a, "b": b}, "volumes": {"v": {}}})).save_image("db:1", links, json!({}));
    scratch.run_jobs("c.yaml").exits(0);
    let said = ["a", "b"].map(|name| scratch.stdout("c", name));
    assert_eq!(said, ["seed\nseed own 2 1\nseed shared 2 1\nseed\nother\n", "seed\nshared\n2\n"]);
}

#[test]
fn volumes_are_reached_only_through_their_mounts() {
    let script = "echo >> /var/log/own; sync; wc -l < /var/log/own; find / -name own -o -name given | sort; sleep 1d";
    let volumes = |first| json!([first, "/var/log", "./source:/x/y/z:ro"]);
    let services = json!({
        "a": service(script, json!({"volumes": volumes("/var/lib")})),
        "b": service(script, json!({"volumes": volumes("v:/var/lib/db"), "tmpfs": "/var"})),
        "c": service(&format!("ls /var/lib; {script}"), json!({"volumes": volumes("v:/v")})),
    });
    let scratch = Scratch::new();
    scratch.write("source/given", "").compose(json!({"services": services, "volumes": {"v": null}}));
    let faults = "fault = [{at = '9s', restart = 'a'}, {at = '9s', relaunch = 'b'}, {at = '9s', wipe = 'c'}]";
    scratch.write("e.toml", format!("compose = 'c.yaml'\nfork_at = '0s'\nduration = '2m'\n{faults}"));
    scratch.with_images(&["run", "e.toml"]).exits(0);
    let said = [2, 2, 1].map(|last| [1, last].map(|count| format!("{count}\n/var/log/own\n/x/y/z/given\n")).concat());
    assert_eq!(["a", "b", "c"].map(|name| scratch.stdout("e", name)), said);
}

#[test]
fn a_mounted_folder_hides_none_of_the_files_that_a_container_is_given() {
    let script = "sleep 1; ping -c 1 a > /dev/null; grep -q localhost /etc/hosts; test -x $ANTITHESIS_STOP_FAULTS; cat /etc/hostname; sleep 60";
    let all = [
        ("a", json!({"tmpfs": "/etc"})),
        ("b", json!({"volumes": ["v:/etc"]})),
        ("c", json!({"volumes": ["v:/etc:ro"], "read_only": true})),
        ("d", json!({"volumes": ["/etc", "./name:/etc/hostname"], "hostname": "hidden"})),
        ("e", json!({"volumes": ["/run/antithesis"]})),
    ];
    let services = Value::from_iter(all.clone().map(|(name, keys)| (name, service(script, keys))));
    let scratch = Scratch::new();
    scratch
        .write("name", "d\n")
        .compose(json!({"services": services, "volumes": {"v": null}}))
        .jobs_pass_anywhere("c.yaml");
    all.iter().for_each(|(name, _)| assert_eq!(scratch.stdout("c", name).trim(), *name));
}

#[test]
fn a_file_that_another_service_mounts_alone_is_a_plain_file_of_its_folder() {
    let scratch = Scratch::new();
    let script = "echo new > /x; cat /srv/d/x; stat -c %h /srv/d/conf; stat -c %d /srv/d /srv/d/conf | uniq | wc -l";
    let a = service(script, json!({"volumes": ["./d:/srv/d", "./d/x:/x"]}));
    let b = service("true", json!({"volumes": ["./d/conf:/conf:ro"]}));
    scratch.write("d/conf", "").write("d/x", "old\n").compose(json!({"services": {"a": a, "b": b}}));
    scratch.jobs_pass_anywhere("c.yaml");
    assert_eq!(scratch.stdout("c", "a"), "new\n1\n1\n");
}

#[test]
fn a_junit_file_in_a_mounted_folder_counts_once_it_is_written() {
    let scratch = Scratch::new();
    scratch.write(
        "app/junit.xml",
        r#"<testsuite><testcase name="a"><failure message="last week"/></testcase></testsuite>"#,
    );
    scratch.write("e.toml", "compose = 'c.yaml'\nservice.tests = { verdict = true, results = ['/work/junit.xml'] }");
    for (script, cause) in [("true", "no db"), ("sed -i s/last/this/ /app/junit.xml", "a: this week")] {
        let tests = service("sleep 1; echo no db; exit 4", json!({"volumes": ["./app:/work"]}));
        let other = service(&format!("{script}; sleep 1d"), json!({"volumes": ["./app:/app"]}));
        scratch.compose(json!({"services": {"tests": tests, "other": other}})).with_images(&["run", "e.toml"]).exits(1);
        assert_eq!(scratch.report("e")["failures"][0]["message"], cause);
    }
}
