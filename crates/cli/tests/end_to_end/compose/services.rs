//! Start conditions, restarts, networks and the end of set-up.

use super::{SETUP, service};
use crate::support::{
    Farm, Scratch, TWO_HOSTS, eventually,
    nodes::{Nodes, kill},
};
use serde_json::json;

#[test]
fn services_start_in_order_and_restart_by_their_policies() {
    let scratch = Scratch::new();
    let conditions =
        json!({"db": {"condition": "service_healthy"}, "job": {"condition": "service_completed_successfully"}});
    scratch.compose(json!({"services": {
        "db": service("sleep 7; touch /up; sleep 1d", json!({
            "healthcheck": {"test": "test -e /up && test -e /tmp/hooked", "interval": "2s", "retries": 4},
            "post_start": [{"command": "sh -c 'test $$(id -u) = 9 && touch $$F'", "user": "9", "working_dir": "/tmp", "environment": ["F=hooked"]}],
        })),
        "job": service("echo >> /tries; [ $(wc -l < /tries) = 3 ]", json!({"restart": "on-failure:2"})),
        "app": service("id -G; ulimit -n", json!({"depends_on": conditions, "group_add": [44], "ulimits": {"nofile": 77}})),
        "shell": {"image": "box", "command": "sh", "stdin_open": true},
    }}));
    scratch.write("c.toml", "compose = 'c.yaml'\nduration = '2m'").passes_anywhere("c.toml");
    let tenths = |text| Vec::from_iter(scratch.times_of("c", text).iter().map(|at| (at * 10.0) as u64));
    assert_eq!((tenths("app started")[0] / 10, tenths("job started").len()), (8, 2));
    assert_eq!((scratch.stdout("c", "app").as_str(), tenths("shell exited with 0").len()), ("0 44\n77\n", 0));
}

#[test]
fn a_condition_that_can_never_hold_fails_the_episode() {
    let check = |test| json!({"healthcheck": {"test": test, "interval": "1s", "timeout": "1s"}});
    for (db, reason) in [
        (service("sleep 1d", check("false")), "db is unhealthy, so app never started"),
        (service("sleep 1d", check("sleep 1d")), "db is unhealthy, so app never started"),
        (service("sleep 1d", json!({})), "db has no health check, so app never started"),
        (service("true", check("true")), "db exited with 0, so app never started"),
        (service("false", json!({"restart": "on-failure:2", "healthcheck": {"test": "true"}})), "db exited with 1"),
    ] {
        let (scratch, app) =
            (Scratch::new(), service("true", json!({"depends_on": {"db": {"condition": "service_healthy"}}})));
        scratch.compose(json!({"services": {"db": db, "app": app}})).with_images(&["run", "c.yaml"]).exits(1);
        assert_eq!(scratch.report("c")["reason"], reason);
    }
}

#[test]
fn a_restart_policy_does_not_excuse_an_abort() {
    let scratch = Scratch::new();
    let db = service("test -e /again && sleep 1d; touch /again; kill -ABRT $$", json!({"restart": "always"}));
    scratch.compose(json!({"services": {"db": db}})).with_images(&["run", "c.yaml"]).exits(1);
    assert_eq!(scratch.report("c")["reason"], "db exited with 134");
    scratch.write("e.toml", "compose = 'c.yaml'\nduration = '2m'\n[service.db]\nmay_crash = true");
    scratch.with_images(&["run", "e.toml"]).exits(0);
    assert_eq!(scratch.times_of("e", "db started").len(), 1);
}

#[test]
fn a_restart_policy_excuses_errors_only_if_the_service_recovers() {
    let app = service("while sleep 1; do ping -c 1 -W 1 db; done", json!({"restart": "always", "depends_on": ["db"]}));
    let (spoil, cut) = ("{at = '9s', restart = 'db'}", "{at = '1s', partition = [['db'], ['app']]}");
    for (relapse, settings, reason) in [
        ("exit 2", format!("duration = '10s'\nfault = [{spoil}]"), Some("db keeps exiting with 2")),
        ("sleep 20; exit 2", format!("duration = '50m'\nfault = [{spoil}]"), Some("db keeps exiting with 2")),
        ("exit 2", format!("fault = [{cut}, {spoil}]"), Some("db keeps exiting with 2")),
        ("exit 2", format!("duration = '2m'\nfault = [{spoil}]\n[service.db]\nmay_crash = true"), None),
        ("rm /spoilt; exit 2", format!("duration = '10s'\nfault = [{spoil}]"), None),
        ("exit 2", format!("duration = '10m'\nfault = [{cut}]"), None),
    ] {
        let (scratch, db) =
            (Scratch::new(), format!("if [ -e /spoilt ]; then {relapse}; fi; touch /spoilt; sync; {SETUP}; sleep 1d"));
        scratch.compose(json!({"services": {"app": app, "db": service(&db, json!({"restart": "always"}))}}));
        scratch.write("e.toml", format!("compose = 'c.yaml'\ncomputing = 'free'\n{settings}"));
        scratch.with_images(&[&["run", "e.toml"], TWO_HOSTS].concat()).exits(reason.is_some().into());
        assert_eq!(scratch.report("e")["reason"].as_str(), reason, "{settings}");
    }
}

#[test]
fn services_have_their_names_and_addresses_on_their_own_networks() {
    let scratch = Scratch::new();
    let ask = "sleep 1; for name in db p1.example the-db the-db.back 10.0.0.9; do nc $name 80 < /dev/null; done";
    let back = json!({"back": {"ipv4_address": "10.0.0.9", "aliases": ["p1.example"]}});
    scratch.compose(json!({
        "services": {
            "app": service(ask, json!({"networks": {"back": {"ipv4_address": "10.0.0.2"}, "default": null}})),
            "db": service("nc -ll -p 80 -e hostname", json!({"networks": back, "container_name": "the-db", "hostname": "h"})),
            "web.1": service("sleep 1; ping -c 1 app; ! nc db 80 && ! nc 10.0.0.9 80", json!({})),
        },
        "networks": {"back": {"name": "back", "ipam": {"config": [{"subnet": "10.0.0.0/24"}]}}},
    }));
    let plain = "[[member]]\nname = 'plain'\nimage = 'box:latest'\ncommand = ['sh', '-c', 'sleep 1; nc db 80 && ping -c 1 web.1']";
    scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '2m'\n{plain}")).passes_anywhere("e.toml");
    assert_eq!(scratch.stdout("e", "app"), "h\n".repeat(5));
}

#[test]
fn faults_and_forks_count_from_set_up() {
    let farm = Farm::up(2);
    farm.compose(json!({"services": {"a": service(&format!("sleep 100; {SETUP}; sleep 1d"), json!({})), "b": service("sleep 1d", json!({}))}}));
    let faults = "[[fault]]\nat = '5s'\nrestart = 'b'\n[[branch]]\nname = 'x'\nfault = [{ at = '9s', restart = 'b' }]";
    farm.write(
        "e.toml",
        format!("compose = 'c.yaml'\nduration = '2m'\n{faults}\n[[sweep]]\ncount = 12\nmembers = ['a']\nactions = ['freeze']"),
    );
    farm.with_images(&["run", "e.toml"]).exits(0);
    let seconds = |episode, text| Vec::from_iter(farm.times_of(episode, text).iter().map(|at| *at as u64));
    assert_eq!((seconds("e.x", "forked for x"), seconds("e.x", "b booted")), (vec![100], vec![0, 105, 109]));
    farm.lockstep(&["replay", "out/e.sweep-11"]).exits(0);
    farm.with_images(&["run", "e.toml", "--branch", "x", "--fresh"]).exits(0);
    assert_eq!(seconds("e.x", "b booted"), [0, 105, 109]);
}

#[test]
fn a_new_leader_counts_from_set_up_too() {
    let (nodes, flags) = (Nodes::new(1), ["--data", "data"]);
    let (mut first, _agent) = (nodes.controller(0, &flags), nodes.agent("h", 1));
    nodes.compose(json!({"services": {"a": service(&format!("sleep 100; {SETUP}; sleep 1d"), json!({}))}}));
    let branches =
        (0..16).map(|nth| format!("[[branch]]\nname = 'x{nth}'\nfault = [{{ at = '9s', restart = 'a' }}]\n"));
    nodes.submit(
        "e",
        &format!("compose = 'c.yaml'\nduration = '2m'\n{}", String::from_iter(branches)),
        &["--images", "images"],
    );
    eventually("a branch has passed", || (nodes.batch("e")["passed"] != 0).then_some(()));
    kill(&mut first);
    let _second = nodes.controller(0, &flags);
    assert_eq!(nodes.collect("e", 0).len(), 16);
    for nth in 0..16 {
        assert_eq!(
            Vec::from_iter(nodes.times_of(&format!("e.x{nth}"), "a booted").iter().map(|at| *at as u64)),
            [0, 109]
        );
    }
}

#[test]
fn only_services_with_no_templates_may_do_without_the_event() {
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": service("sleep 1d", json!({})), "b": service("true", json!({}))}}));
    scratch
        .write("e.toml", "compose = 'c.yaml'\nduration = '2m'\n[[fault]]\nat = '5s'\nrestart = 'a'")
        .passes_anywhere("e.toml");
    assert_eq!(scratch.times_of("e", "a booted")[1] as u64, 305);
    scratch
        .run("fork_at = 'setup_complete'\nduration = '1s'\n[[member]]\nname = 'a'\ncommand = ['sleep', '1d']", &[])
        .exits(1);
    assert_eq!(scratch.report("episode")["reason"], "no member had sent setup_complete at the limit of 1h");
}

#[test]
fn a_service_that_never_started_is_no_pass() {
    let (scratch, waits) =
        (Scratch::new(), json!({"depends_on": {"job": {"condition": "service_completed_successfully"}}}));
    let services = json!({"job": service(&format!("{SETUP}; sleep 1d"), json!({})), "app": service("true", waits)});
    scratch.compose(json!({"services": services})).with_images(&["run", "c.yaml"]).exits(1);
    assert_eq!(scratch.report("c")["reason"], "app had not started at the limit of 1h");
}

#[test]
fn a_service_is_confined_as_its_keys_say() {
    let scratch = Scratch::new();
    let status = "grep -E 'CapEff|CapBnd|NoNew' /proc/self/status | cut -f 2";
    let script = format!(
        "{status}; cd /proc/sys/net; cat core/somaxconn ipv4/ip_unprivileged_port_start; tail -n 2 /etc/resolv.conf; touch /tmp/x /v/x /dev/shm/x; {SETUP}; ! touch /x"
    );
    let keys = json!({
        "read_only": true, "tmpfs": "/tmp", "volumes": ["/v"], "working_dir": "/new", "sysctls": ["net.core.somaxconn=77"],
        "cap_drop": ["ALL"], "cap_add": ["cap_chown"], "security_opt": ["no-new-privileges:true"],
        "dns_opt": ["ndots:0", "attempts:1"], "dns_search": "example",
    });
    let other = service(&format!("{status}; ! touch /tmp/x"), json!({"cap_drop": ["NET_RAW"], "read_only": true}));
    scratch.compose(json!({"services": {"a": service(&script, keys), "b": other}})).jobs_pass_anywhere("c.yaml");
    let said = "0000000000000001\n0000000000000001\n1\n77\n0\nsearch example\noptions ndots:0 attempts:1\n";
    assert_eq!(["a", "b"].map(|it| scratch.stdout("c", it)), [said, "00000000a80405fb\n00000000a80405fb\n0\n"]);

    scratch.compose(json!({"services": {"a": service("true", json!({"sysctls": {"net.core.somaxconn": "x"}}))}}));
    let said = scratch.with_images(&["run", "c.yaml"]).exits(1).stdout;
    assert!(said.contains("cannot set /proc/sys/net/core/somaxconn"), "{said}");
}

#[test]
fn each_start_has_new_namespaces_and_devices() {
    let script = "cd /proc/sys; echo $(cat net/core/somaxconn kernel/msgmax kernel/hostname) $(wc -l < /proc/net/tcp)
        ip addr add 10.9.9.9/32 dev lo; hostname changed; echo 100 > kernel/msgmax; mkfifo /dev/own
        nc -l -p 80 -e echo hi; test -e /again || { touch /again; exit 1; }";
    let keys =
        json!({"restart": "on-failure:1", "privileged": true, "hostname": "h", "sysctls": ["net.core.somaxconn=77"]});
    let client = service("sleep 1; nc a 80; sleep 2; nc a 80; sleep 1", json!({}));
    let scratch = Scratch::new();
    scratch
        .compose(json!({"services": {"a": service(script, keys), "b": client}}))
        .passes_anywhere_with("c.yaml", &["--verdict=b".into()]);
    assert_eq!(["a", "b"].map(|name| scratch.stdout("c", name)), ["77 8192 h 1\n", "hi\n"].map(|line| line.repeat(2)));
}

#[test]
fn a_containers_init_passes_signals_on_to_the_command() {
    let script = "trap 'echo stopped; exit 0' TERM; kill -KILL 1; busybox reboot; exit 9";
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": service(script, json!({}))}})).run_jobs("c.yaml").exits(0);
    assert_eq!(scratch.stdout("c", "a"), "stopped\n");
}

#[test]
fn just_the_sysctls_that_guests_lack_are_refused_before_the_run() {
    let scratch = Scratch::new();
    let list = "cd /proc/sys; busybox find * -type f -perm -200";
    let run = |name: &str| {
        scratch.compose(json!({"services": {"a": service(list, json!({"sysctls": {name: 1}}))}})).run_jobs("c.yaml")
    };
    let said = run("net.core.somaxcon").exits(2).stderr;
    assert!(said.contains("`a` sets the sysctl `net.core.somaxcon`") && said.contains("somaxconn`?"), "{said}");
    run("net.ipv4.conf.lo.rp_filter").exits(0);
    let names = scratch.shell("sed -E 's,/conf/[^/]+/,/conf/*/,; s,/,.,g' out/c/a.stdout | LC_ALL=C sort -u");
    assert_eq!(names, include_str!("../../../../farm/episode/src/file/sysctls.txt"));
}

#[test]
fn a_static_program_gets_the_notice_about_random_numbers_only_if_it_has_an_sdk() {
    let greeting = r#"echo '{"antithesis_sdk": {}}' > $ANTITHESIS_SDK_LOCAL_OUTPUT"#;
    for (first, is_noted) in [("true", false), (greeting, true)] {
        let scratch = Scratch::new();
        scratch.compose(json!({"services": {"a": service(&format!("{first}; {SETUP}; sleep 1d; true"), json!({}))}}));
        scratch
            .write("e.toml", "compose = 'c.yaml'\nduration = '2m'\n[[branch]]\nname = 'x'")
            .with_images(&["run", "e.toml"])
            .exits(0);
        assert_eq!(scratch.report("e.x").to_string().contains("gives the same numbers"), is_noted);
    }
}

#[test]
fn a_service_can_do_without_its_images_entry_point_or_variable_and_without_a_dependency() {
    let scratch = Scratch::new();
    let awaited = json!({"extra": {"condition": "service_healthy", "required": false}});
    let app = json!({"image": "app:1", "entrypoint": [""], "command": "sh -c 'echo $${MODE-unset} $$KEPT'", "environment": ["MODE"], "depends_on": awaited});
    let extra = service("sleep 9", json!({"healthcheck": {"test": "exit 1", "interval": "1s"}}));
    let settings = json!({"Entrypoint": ["false"], "Env": ["MODE=image", "KEPT=image"]});
    scratch
        .compose(json!({"services": {"app": app, "extra": extra}}))
        .save_image("app:1", "true", settings)
        .jobs_pass_anywhere("c.yaml");
    assert_eq!(
        (scratch.stdout("c", "app").as_str(), scratch.times_of("c", "app started")[0] as u64),
        ("unset image\n", 3)
    );
}

#[test]
fn each_hook_runs_to_its_end_once_in_a_container() {
    let hook = |script| json!({"command": ["sh", "-ec", script]});
    let hooks = [hook("echo first >> /log; sync"), hook("usleep 5000000; echo second >> /log; sync")];
    let script = format!(
        "{SETUP}; trap 'sleep 1; exit 0' TERM; sleep 30 & wait; test -e /again || {{ touch /again; exit 0; }}; cat /log; sleep 1d"
    );
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"db": service(&script, json!({"post_start": hooks, "restart": "always"}))}}));
    for faults in [
        "{at = '2s', reboot = 'db'}",
        "{at = '2s', signal = {member = 'db', process = 'usleep', signal = 'TERM'}}",
        "{at = '9s', restart = 'db'}",
        "{at = '9s', wipe = 'db'}",
    ] {
        scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '2m'\nfault = [{faults}]"));
        scratch.with_images(&["run", "e.toml"]).exits(0);
        assert_eq!(scratch.stdout("e", "db"), "first\nsecond\n", "{faults}");
    }
}

#[test]
fn a_links_name_is_known_only_to_the_service_that_has_the_link() {
    let server = || service("nc -ll -p 80 -e hostname", json!({}));
    let ask = |links| {
        let script = "sleep 1; for name in db db db db db db other; do nc $name 80 || echo none; done | uniq";
        service(script, json!({"links": links}))
    };
    let (a, b, c) = (ask(json!(["one:db"])), ask(json!(["db:other", "db"])), ask(json!([])));
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": a, "b": b, "c": c, "db": server(), "one": server()}}));
    scratch.with_images(&["run", "c.yaml", "--duration", "1m"]).exits(0);
    assert_eq!(["a", "b", "c"].map(|name| scratch.stdout("c", name)), ["one\nnone\n", "db\n", "db\nnone\n"]);
}

#[test]
fn dockers_own_bridge_is_a_network_apart_with_no_names() {
    let server = |keys| service("nc -ll -p 80 -e hostname", keys);
    let ask = "sleep 1; echo $(for to in b linked 172.17.0.3 c 172.18.0.2; do nc -w 1 $to 80 || echo none; done)";
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {
        "a": service(ask, json!({"network_mode": "bridge", "links": ["b:linked"]})),
        "b": server(json!({"network_mode": "bridge"})),
        "c": server(json!({})),
        "d": service(ask, json!({})),
    }}));
    let plain = format!("[[member]]\nname = 'plain'\nimage = 'box:latest'\ncommand = ['sh', '-c', '{ask}']");
    scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '1m'\n{plain}"));
    scratch.with_images(&["run", "e.toml"]).exits(0);
    let said = ["none b b none none\n", "none none none c c\n", "b none b c c\n"];
    assert_eq!(["a", "d", "plain"].map(|name| scratch.stdout("e", name)), said);
}

#[test]
fn a_condition_that_has_held_stays_met() {
    let (healthy, done) =
        (json!({"condition": "service_healthy"}), json!({"condition": "service_completed_successfully"}));
    let check = json!({"healthcheck": {"test": "test -e /ok", "interval": "1s"}});
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {
        "db": service("touch /ok; sleep 3; rm /ok; sleep 9; touch /ok; sleep 30", check),
        "job": service("sleep 20", json!({})),
        "app": service("true", json!({"depends_on": {"db": healthy, "job": done}})),
        "last": service("true", json!({"depends_on": {"db": healthy, "app": done}})),
    }}));
    scratch.jobs_pass_anywhere("c.yaml");
    assert_eq!(["app started", "last started"].map(|text| scratch.times_of("c", text)[0] as u64), [20, 20]);
}

#[test]
fn an_images_entry_point_of_one_empty_word_is_none() {
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": {"image": "app:1"}, "b": {"image": "app:1", "command": "echo own"}}}));
    scratch.save_image("app:1", "true", json!({"Entrypoint": [""], "Cmd": ["echo", "image"]}));
    scratch.write("e.toml", "compose = 'c.yaml'\n[[member]]\nname = 'plain'\nimage = 'app:1'\nverdict = true");
    scratch.run_jobs("e.toml").exits(0);
    assert_eq!(["a", "b", "plain"].map(|name| scratch.stdout("e", name)), ["image\n", "own\n", "image\n"]);
}

#[test]
fn an_address_leads_back_to_its_containers_name() {
    let ask = "for at in 3 4 5; do nslookup 172.18.0.$at | grep -o 'name = .*' || echo none; done";
    let b = service("true", json!({"networks": {"default": {"aliases": ["alias"]}}}));
    let (a, c) = (service(ask, json!({"links": ["c:z"]})), service("true", json!({"container_name": "z"})));
    let scratch = Scratch::new();
    scratch.compose(json!({"name": "p", "services": {"a": a, "b": b, "c": c}})).run_jobs("c.yaml").exits(0);
    assert_eq!(scratch.stdout("c", "a"), "name = p-b-1.p_default\nname = z.p_default\nnone\n");
}

/// What a service prints in each of two starts. It runs `show`, and then `change`.
fn in_two_starts(show: &str, change: &str, mut keys: serde_json::Value, fault: &str) -> [String; 2] {
    let script =
        format!("{show}; test -e /again && exit; touch /again; echo next; {change}; sync; {SETUP}; sleep 9; exit 1");
    let scratch = Scratch::new();
    keys["restart"] = json!("on-failure:1");
    scratch
        .write("own", "own\n")
        .compose(json!({"services": {"a": service(&script, keys), "b": service("sleep 1d", json!({}))}}));
    scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '1m'\nfault = [{fault}]"));
    scratch.with_images(&["run", "e.toml"]).exits(0);
    let said = scratch.stdout("e", "a");
    <[_; 2]>::from(said.split_once("next\n").unwrap()).map(String::from)
}

#[test]
fn each_start_gives_out_the_same_process_ids() {
    for fault in ["", "{at = '5s', relaunch = 'a'}", "{at = '5s', restart = 'a'}"] {
        assert_eq!(in_two_starts("sh -c 'echo $PPID $$'", "(sleep 1d &)", json!({}), fault), ["2 3\n"; 2], "{fault}");
    }
}

#[test]
fn a_hook_changes_none_of_those_ids() {
    let keys = json!({"post_start": [{"command": "sh -c '(true); (true)'"}]});
    assert_eq!(in_two_starts("usleep 1000000; sh -c 'echo $PPID $$'", ":", keys, ""), ["2 4\n"; 2]);
}

#[test]
fn a_starts_peak_has_none_of_the_last_ones_files_in_memory() {
    let show = "echo $(($(cat /sys/fs/cgroup/memory.peak) >> 24))";
    let change = "for at in /dev/shm /t; do head -c 33554432 /dev/zero > $at/x; done";
    for fault in ["", "{at = '5s', relaunch = 'a'}"] {
        assert_eq!(in_two_starts(show, change, json!({"tmpfs": ["/t"]}), fault), ["0\n"; 2], "{fault}");
    }
}

#[test]
fn a_start_has_none_of_the_last_ones_mounts_and_groups() {
    let show = "sort /proc/mounts; ls /sys/fs/cgroup; cat /sys/fs/cgroup/cgroup.subtree_control";
    for change in [
        "cd /sys/fs/cgroup; mkdir -p a/b; echo $$ > a/b/cgroup.procs; echo +pids > cgroup.subtree_control",
        "mount -t tmpfs x /mnt; mount -t tmpfs x /v; mount -o remount,bind,ro /",
        "umount -l /sys /v /run/lockstep /proc",
        "mount --make-rprivate /; mount --move /v /opt; mount --rbind / /mnt; pivot_root /mnt /mnt/srv",
    ] {
        let [first, second] = in_two_starts(show, change, json!({"privileged": true, "volumes": ["/v"]}), "");
        assert_eq!(first, second, "{change}");
    }
}

#[test]
fn a_start_writes_the_files_for_names_anew_unless_they_were_given() {
    let (show, append) = ("cd /etc; cat hosts hostname resolv.conf", "echo more >> hosts; : > resolv.conf");
    for (change, volumes) in
        [(append, json!([])), (append, json!(["/etc"])), ("sed -i 1d hosts; rm hostname", json!([]))]
    {
        for fault in ["", "{at = '5s', restart = 'a'}"] {
            let [first, second] = in_two_starts(show, change, json!({"volumes": volumes}), fault);
            assert_eq!(first, second, "{change} {volumes} {fault}");
        }
    }
    let given = json!({"volumes": ["./own:/etc/hosts"]});
    assert_eq!(in_two_starts("cd /etc; cat hosts", append, given, ""), ["own\n", "own\nmore\n"]);
}

#[test]
fn a_service_reads_its_limits_and_its_use_from_its_cgroup() {
    let script = "cd /sys/fs/cgroup; cat memory.max cpu.max pids.current
        head -c 67108864 /dev/zero > /dev/shm/x; echo $(($(cat memory.current) >> 25))
        rm /dev/shm/x; echo $(($(cat memory.current) >> 25)) $(($(cat memory.peak) >> 25)); ! echo 1G > memory.max";
    let (scratch, app) = (Scratch::new(), service(script, json!({"mem_limit": "256m", "cpus": 2, "shm_size": "99m"})));
    scratch.compose(json!({"services": {"a": app, "b": service("true", json!({}))}})).jobs_pass_anywhere("c.yaml");
    assert_eq!(scratch.stdout("c", "a"), "268435456\n200000 100000\n2\n2\n0 2\n");
}

#[test]
fn a_service_needs_no_privilege_to_signal_its_init() {
    let [a, b] =
        [json!({"user": "9"}), json!({"cap_drop": ["ALL"]})].map(|keys| service("kill -CHLD 1; kill -9 1", keys));
    Scratch::new().compose(json!({"services": {"a": a, "b": b}})).run_jobs("c.yaml").exits(0);
}

#[test]
fn writing_those_files_anew_meets_no_fault_of_the_disk() {
    let script = format!("test -e /again || {{ echo more >> /etc/hosts; touch /again; sync; }}; {SETUP}; sleep 1d");
    let faults = "{at = '20s', disk = {member = 'a', fail = 1.0}}, {at = '30s', relaunch = 'a'}";
    let scratch = Scratch::new();
    scratch.compose(json!({"services": {"a": service(&script, json!({}))}}));
    scratch.write("e.toml", format!("compose = 'c.yaml'\nduration = '1m'\nfault = [{faults}]"));
    scratch.with_images(&["run", "e.toml"]).exits(1);
    assert_eq!(scratch.report("e")["outcome"], "incomplete");
}
