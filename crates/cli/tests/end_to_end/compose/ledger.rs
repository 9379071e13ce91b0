//! A pass needs evidence that each service and test ran, that something was checked, and that no service is in a loop.

use super::{SETUP, service};
use crate::support::{Scratch, TWO_HOSTS};
use serde_json::{Value, json};

const DRIVER: &str = "t/main/parallel_driver_x";
/// It maps its standard input to store to it.
const MAPPER: &str =
    "#include <sys/mman.h>\nint main() { return mmap(0, 1, PROT_WRITE, MAP_SHARED, 0, 0) == MAP_FAILED; }";

/// A service that completes set-up, and then runs this script.
fn setting_up(script: &str, keys: Value) -> Value {
    service(&format!("{SETUP}; {script}"), keys)
}

/// The keys of a service that has this folder's templates.
fn with_tests(folder: &str, mut keys: Value) -> Value {
    keys["volumes"] = json!([format!("./{folder}:/opt/antithesis/test/v1")]);
    keys
}

pub(super) fn project(services: Value, scripts: &[(&str, &str)]) -> Scratch {
    let scratch = Scratch::new();
    for (name, script) in scripts {
        scratch.write(name, format!("#!/bin/sh -e\n{script}")).shell(&format!("chmod +x {name}"));
    }
    scratch.compose(json!({"services": services, "volumes": {"v": null}}));
    scratch
}

impl Scratch {
    /// Runs the project with these keys of an episode.
    #[track_caller]
    pub(super) fn ends(&self, keys: &str, outcome: &str, words: &str) -> &Self {
        self.ends_under("", keys, outcome, words)
    }

    /// The same for an episode that 0ff946fc stored.
    #[track_caller]
    pub(super) fn ends_in_format_4(&self, keys: &str, outcome: &str, words: &str) -> &Self {
        self.ends_under("# Spelled out by Lockstep, in format 4.\n", keys, outcome, words)
    }

    #[track_caller]
    fn ends_under(&self, heading: &str, keys: &str, outcome: &str, words: &str) -> &Self {
        self.write("e.toml", format!("{heading}compose = 'c.yaml'\ncomputing = 'free'\nseed = 1\n{keys}"));
        self.with_images(&[&["run", "e.toml"], TWO_HOSTS].concat()).exits((outcome != "pass").into());
        let report = self.report("e");
        let reason = report["reason"].as_str().unwrap_or_default();
        assert!(report["outcome"] == outcome && reason.contains(words), "{keys}: {} {reason}", report["outcome"]);
        self
    }
}

/// The keys that let these services give the verdict.
fn judged_by(services: &[&str]) -> String {
    String::from_iter(services.iter().map(|name| format!("service.{name}.verdict = true\n")))
}

const NO_VERDICT: &str = "before every service had exited: name each service whose exit is the test with `--verdict";
const SPARED: &str = "\nservice.db.spared = ['/v']";

/// `db` is healthy after 30 s, and these keys wait for that.
fn slow_db() -> (Value, Value) {
    let waits = json!({"depends_on": {"db": {"condition": "service_healthy"}}});
    (setting_up("sleep 1d", json!({"healthcheck": {"test": "true"}})), waits)
}

#[test]
fn a_driver_must_run_and_some_command_must_end() {
    let (db, waits) = slow_db();
    let services = json!({"db": db, "w": service("sleep 1d", with_tests("t", waits))});
    project(services, &[(DRIVER, "sleep 1d"), ("t/main/eventually_x", "true")])
        .ends("duration = '20s'", "incomplete", "no driver such as main/parallel_driver_x of w ran")
        .ends("duration = '40s'", "pass", "");
    let restarting = setting_up("sleep 3", with_tests("t", json!({"restart": "always"})));
    project(json!({"w": restarting, "db": db}), &[(DRIVER, "sleep 1d"), ("t/main/anytime_x", "sleep 1")]).ends(
        "duration = '10s'",
        "incomplete",
        "no driver",
    );
    project(
        json!({"db": db, "w": service("sleep 1d", with_tests("t", json!({})))}),
        &[("t/main/anytime_x", "sleep 1d")],
    )
    .ends("", "incomplete", "no test command got to its end");
}

#[test]
fn a_template_that_cannot_run_is_no_pass() {
    let services =
        json!({"w": setting_up("sleep 1d", with_tests("t", json!({}))), "smoke": service("sleep 9", json!({}))});
    project(services.clone(), &[("t/v1/main/parallel_driver_x", "true")]).ends(
        "duration = '9s'",
        "incomplete",
        "no folder of",
    );
    project(services.clone(), &[(DRIVER, "true")]).ends("service.smoke.verdict = true", "incomplete", "no `duration`");
    project(services, &[("t/main/helper_lib/x", "true")]).ends("duration = '9s'", "pass", "");
}

#[test]
fn a_late_members_commands_run_or_are_owed() {
    let workload = setting_up("sleep 1d", with_tests("t", json!({})));
    let services = json!({"w": workload, "late": service("sleep 1d", with_tests("u", json!({})))});
    let frozen = "duration = '9s'\nfork_at = '0s'\nfault = [{at = '0s', freeze = 'late'}, {at = '5s', thaw = 'late'}]";
    for (name, outcome, words) in [
        ("u/main/finally_x", "fail", "finally_x of late exited with 1"),
        ("u/main/first_x", "incomplete", "first_x of late was found too late"),
        ("u/other/parallel_driver_y", "incomplete", "parallel_driver_y of late was found too late"),
    ] {
        project(services.clone(), &[(DRIVER, "sleep 3"), (name, "false")]).ends(frozen, outcome, words);
    }
    let copies = service(
        "sleep 2; mkdir -p /opt/antithesis/test; cp -r /u /opt/antithesis/test/v1",
        json!({"volumes": ["./u:/u"]}),
    );
    project(json!({"w": workload, "late": copies}), &[(DRIVER, "sleep 3"), ("u/main/finally_x", "false")]).ends(
        "duration = '9s'",
        "fail",
        "finally_x of late",
    );
}

#[test]
fn each_service_must_start() {
    let (db, waits) = slow_db();
    project(json!({"db": db, "app": service("sleep 1d", waits), "tests": service("sleep 20", json!({}))}), &[])
        .ends("service.tests.verdict = true", "incomplete", "before app had started")
        .ends("duration = '1m'\nfault = [{at = '9s', relaunch = 'app'}]", "incomplete", "yet to start");
    let unfit = service("true", json!({"restart": "unless-stopped", "volumes": ["./c.yaml:/tmp"]}));
    project(json!({"db": db, "app": unfit}), &[]).ends("duration = '2m'", "fail", "app cannot mount");
}

#[test]
fn the_default_duration_alone_is_no_test() {
    let line = r#"{"antithesis_assert": {"assert_type": "always", "message": "m", "hit": true, "must_hit": true, "condition": true}}"#;
    let with =
        |script: &str| project(json!({"a": setting_up("true", json!({})), "b": service(script, json!({}))}), &[]);
    let scratch = with("sleep 180; false");
    scratch.ends("", "incomplete", "nothing gave a verdict").ends("duration = '2m'", "pass", "");
    scratch.with_images(&["run", "c.yaml", "--duration", "2m"]).exits(0);
    with(&format!("echo '{line}' > /run/lockstep/assertions; sleep 1d")).ends("", "pass", "");
    with("sleep 60").ends("", "incomplete", NO_VERDICT).ends(&judged_by(&["b"]), "pass", "");
}

#[test]
fn a_fault_that_is_undone_for_the_first_command_is_owed() {
    let services =
        json!({"db": service("sleep 1d", json!({})), "w": setting_up("sleep 1d", with_tests("t", json!({})))});
    let keys = "duration = '9s'\nfault = [{at = '0s', partition = [['db'], ['w']]}, {at = '8s', heal = true}]";
    project(services, &[(DRIVER, "sleep 3"), ("t/main/first_x", "sleep 1")]).ends(
        keys,
        "incomplete",
        "for the `first_`",
    );
}

#[test]
fn a_fault_that_spares_a_shared_volume_is_owed() {
    let with = |last: &str| {
        let db = setting_up(
            &format!("sleep 9; echo 1 > /own || true; echo 1 > /v/x; {last}; sleep 1d"),
            json!({"volumes": ["v:/v"]}),
        );
        project(json!({"db": db, "backup": service("sleep 1d", json!({"volumes": ["v:/v:ro"]}))}), &[])
    };
    let at = |at: u8, fault: &str| format!("duration = '99s'\nfault = [{{at = '{at}s', {fault}}}]");
    with("true")
        .ends(&at(10, "restart = 'db'"), "incomplete", "not flushed to a shared volume")
        .ends(&at(5, "disk = {member = 'db', fail = 1.0}"), "incomplete", "requests for a shared volume")
        .ends(&at(5, "disk = {member = 'db', full = true}"), "incomplete", "requests for a shared volume")
        .ends(&at(10, "restart = 'db', lose_unsynced = false"), "pass", "")
        .ends(&at(60, "restart = 'db'"), "pass", "");
    with("sync").ends(&at(10, "restart = 'db'"), "pass", "");
}

#[test]
fn a_service_that_a_signal_has_ended_has_not_completed() {
    let db = setting_up("[ ! -e /data ] || exit 3; touch /data; sync; trap 'exit 0' TERM; sleep 1d & wait", json!({}));
    let term = "{at = '5s', signal = {member = 'db', process = 'sh', signal = 'TERM'}}";
    project(json!({"db": db, "job": service("true", json!({}))}), &[])
        .ends(&format!("duration = '1m'\nfault = [{term}, {{at = '9s', restart = 'db'}}]"), "fail", "db exited with 3")
        .ends("duration = '1m'\nfault = [{at = '9s', restart = 'job'}]", "incomplete", "had completed");
    project(json!({"db": db, "w": service("sleep 1d", with_tests("t", json!({})))}), &[(DRIVER, "sleep 20")]).ends(
        &format!("duration = '9s'\nfault = [{term}]"),
        "fail",
        "db exited with 3",
    );
}

#[test]
fn a_test_command_that_a_signal_kills_is_cut_short() {
    let services =
        json!({"db": service("sleep 1d", json!({})), "w": setting_up("sleep 1d", with_tests("t", json!({})))});
    let keys = |more| {
        format!(
            "duration = '30s'\nfault = [{{at = '5s', signal = {{member = 'w', process = 'usleep', signal = 'KILL'}}{more}}}]"
        )
    };
    for (name, outcome, words) in [(DRIVER, "pass", ""), ("t/main/singleton_driver_x", "incomplete", "was cut short")] {
        project(services.clone(), &[(name, "exec /bin/usleep 20000000")])
            .ends(&keys(", expected = true"), outcome, words)
            .ends(&keys(""), "incomplete", "`expected = true`");
    }
}

#[test]
fn a_crash_loop_is_no_pass_however_slow_it_is_and_whatever_cuts_it_short() {
    let with = |script| {
        project(
            json!({"db": service(script, json!({"restart": "always"})), "tests": service("sleep 20", json!({}))}),
            &[],
        )
    };
    let (judged, killed) = (
        "fork_at = '0s'\nservice.tests.verdict = true",
        "fork_at = '0s'\nduration = '1m'\nfault = [{at = '30s', kill = 'db'}]",
    );
    let looping = "db keeps exiting with 2";
    with("sleep 70; exit 2").ends("fork_at = '0s'\nduration = '3m'", "fail", looping);
    with("sleep 1; exit 2")
        .ends(judged, "incomplete", looping)
        .ends_in_format_4(judged, "fail", looping)
        .ends(killed, "fail", looping);
    with("echo >> /tries; sync; [ $(wc -l < /tries) -gt 3 ]; sleep 1d")
        .ends(judged, "pass", "")
        .ends(killed, "pass", "")
        .ends(&format!("{judged}\nfault = [{{at = '30s', kill = 'db'}}]"), "incomplete", "came before the fault");
}

#[test]
fn a_misplaced_command_is_owed_beside_a_sound_template_but_its_sources_are_not() {
    let services =
        json!({"w": setting_up("sleep 1d", with_tests("t", json!({}))), "db": service("sleep 1d", json!({}))});
    for (name, outcome) in [
        ("t/more/other/parallel_driver_x", "incomplete"),
        ("t/main/checks/finally_x", "incomplete"),
        ("t/eventually_x", "incomplete"),
        ("t/main/src/parallel_driver_x.py", "pass"),
        ("t/main/helper_old/finally_x", "pass"),
    ] {
        let words = if outcome == "pass" { "" } else { "of w can never run" };
        project(services.clone(), &[(DRIVER, "sleep 3"), (name, "false")]).ends("duration = '9s'", outcome, words);
    }
}

#[test]
fn only_verdict_services_give_a_verdict_by_their_exits() {
    let job = service("sleep 9", json!({}));
    let signal = |at, name| format!("{{at = '{at}s', signal = {{member = 'db', process = 'sh', signal = '{name}'}}}}");
    let hang_up = format!("fork_at = '0s'\nfault = [{}]", signal(1, "HUP"));
    let daemon = service("sleep 1d &", json!({}));
    for (db, keys) in [
        (daemon.clone(), ""),
        (service("true", json!({"ports": ["80:80"]})), ""),
        (service("true", json!({"healthcheck": {"test": "true"}})), ""),
        (service("false", json!({})), "service.db.may_crash = true"),
        (service("trap 'exit 0' HUP; while sleep 1; do :; done", json!({})), &hang_up),
    ] {
        project(json!({"db": db, "job": job}), &[]).ends(keys, "incomplete", NO_VERDICT);
    }
    project(json!({"db": daemon, "other": daemon}), &[]).ends("duration = '1m'", "incomplete", NO_VERDICT);
    let paused = format!("fork_at = '0s'\nfault = [{}, {}]", signal(1, "STOP"), signal(2, "CONT"));
    project(json!({"db": service("sleep 5 & wait", json!({})), "job": job}), &[])
        .ends(&paused, "incomplete", NO_VERDICT)
        .ends(&(judged_by(&["db", "job"]) + &paused), "pass", "");
}

#[test]
fn the_files_restart_is_not_taken_for_the_undoing_of_a_guests_fault() {
    let db = service("[ ! -e /data ] || exit 3; touch /data; sync; sleep 1d", json!({}));
    let asker = setting_up(
        r#"sleep 1; echo 'crash = "db"' > /run/lockstep/fault; /run/lockstep/exec db rm /data; /run/antithesis/stop_faults 1; sleep 1d"#,
        json!({}),
    );
    let keys = "guest_faults = true\nduration = '30s'\nfault = [{at = '20s', restart = 'db'}]";
    project(json!({"db": db, "w": asker}), &[]).ends(keys, "fail", "db exited with 3");
}

#[test]
fn set_up_says_what_it_waits_for() {
    let server = service("sleep 1d", json!({}));
    project(json!({"db": server, "spare": server, "tests": service("sleep 9", json!({}))}), &[])
        .ends(
            "service.tests.verdict = true\nfault = [{at = '1s', kill = 'db'}]",
            "incomplete",
            "`setup_wait` of 5m was not over",
        )
        .ends("fork_at = '0s'\nduration = '9s'\nfault = [{at = '0s', kill = 'spare'}]", "pass", "");
    let stuck = service("sleep 1d", json!({"post_start": [{"command": ["sleep", "1d"]}]}));
    project(json!({"db": server, "spare": stuck}), &[]).ends(
        "fork_at = '0s'\nduration = '9s'",
        "timeout",
        "spare had not started",
    );
}

#[test]
fn a_member_that_is_off_shows_its_shared_volume_and_a_wipe_that_spares_that_is_owed() {
    let db = setting_up("echo new > /data/row; sync; sleep 1d", json!({"volumes": ["v:/data"], "tmpfs": "/state"}));
    let mut services = json!({"db": db, "backup": service("sleep 1d", json!({"volumes": ["v:/data:ro"]}))});
    services["db"]["image"] = json!("seeded");
    let scratch = project(services, &[]);
    scratch.save_image("seeded", "mkdir data state; echo old > data/row; echo old > state/row", json!({}));
    let off = |then: &str| {
        format!(
            "duration = '99s'\nservice.db.results = ['/data']\nfault = [{{at = '50s', kill = 'db'}}, {{at = '51s', {then}}}]"
        )
    };
    scratch
        .ends(&off("corrupt = {member = 'db', path = '/data/row', bits = 1}"), "incomplete", "on a shared volume")
        .ends(&off("corrupt = {member = 'db', path = '/state/row', bits = 1}"), "incomplete", "no file had that path")
        .ends(&off("wipe = 'db'"), "incomplete", "what was written to a shared volume")
        .ends(&off("wipe = 'backup'"), "pass", "");
    assert_eq!(scratch.read("out/e/results/db/data/row"), "new\n");
}

/// `db` runs a script, and shares `/v`.
fn sharing(script: &str) -> Scratch {
    let backup = service("sleep 1d", json!({"volumes": ["v:/v:ro"]}));
    project(
        json!({"db": setting_up(&format!("{script}; sleep 1d"), json!({"volumes": ["v:/v"]})), "backup": backup}),
        &[],
    )
}

fn after_5s(fault: &str) -> String {
    format!("duration = '99s'\nfault = [{{at = '5s', {fault}}}]")
}

#[test]
fn a_corruption_of_own_and_shared_files_is_owed() {
    let corrupt = |path| after_5s(&format!("corrupt = {{member = 'db', path = '{path}', bits = 1}}"));
    sharing("mkdir /own; echo 1 | tee /own/x /own/y /v/x; touch /v/y; sync")
        .ends(&corrupt("/*/x"), "incomplete", "the files of a shared volume")
        .ends(&corrupt("/*/y"), "pass", "");
}

#[test]
fn sendfile_mkdir_and_fallocate_are_requests_for_a_shared_volume() {
    for (call, key) in
        [("cat /v/x", "fail_reads = 1.0"), ("mkdir /v/d", "full = true"), ("fallocate -l 9999 /v/x", "full = true")]
    {
        let fault = after_5s(&format!("disk = {{member = 'db', {key}}}"));
        sharing(&format!("echo 1 > /v/x; sync; sleep 9; {call}")).ends(
            &fault,
            "incomplete",
            "requests for a shared volume",
        );
    }
}

#[test]
fn a_shared_file_that_a_cache_would_have_evades_a_fault_unless_it_is_spared() {
    let script = "cat /v/x; sleep 9; cat /v/x; wc /v/x; echo > /own; sync /own; sleep 1d";
    let other = service("sleep 1d", json!({"volumes": ["./v:/v"]}));
    let scratch = project(json!({"db": setting_up(script, json!({"volumes": ["./v:/v:ro"]})), "other": other}), &[]);
    let stall = "{at = '5s', disk = {member = 'db', stall = true}}";
    let stalled = format!("duration = '20s'\nfault = [{stall}]");
    scratch.write("v/x", "1").ends(&stalled, "incomplete", "list /v in `service.db.spared`");
    scratch.ends(&(stalled + SPARED), "pass", "").ends(
        &format!("duration = '30s'\nfault = [{stall}, {{at = '6s', restart = 'db'}}]"),
        "incomplete",
        "requests for a shared volume",
    );
}

#[test]
fn a_folder_that_is_unmounted_beneath_a_spared_one_is_not_spared() {
    let keys = json!({"volumes": ["./v:/v", "./v/data:/v/data"], "privileged": true});
    let db = setting_up("[ -e /v/data/x ] || { umount /v/data && echo > /v/data/x; }; sleep 1d", keys);
    let scratch = project(json!({"db": db, "other": service("sleep 1d", json!({"volumes": ["./v:/v"]}))}), &[]);
    let episode = after_5s("restart = 'db', lose_unsynced = true") + SPARED;
    scratch.write("v/data/old", "").ends(&episode, "incomplete", "not flushed to a shared volume");
}

#[test]
fn a_slow_flush_of_a_shared_volume_covers_no_later_change() {
    let slow = "{at = '1s', disk = {member = 'db', path = '/v', flush = '300ms'}}";
    let episode = format!("duration = '6s'\nfault = [{slow}, {{at = '5s', restart = 'db'}}]");
    for (later, outcome) in [("true", "pass"), ("echo 1<> /v/x", "incomplete"), ("mkdir /v/d", "incomplete")] {
        let script = format!("sleep 2; (sleep 0.1; {later}) & dd if=/dev/zero of=/v/x count=1 conv=fsync");
        sharing(&script).ends(&episode, outcome, if outcome == "pass" { "" } else { "not flushed to a shared volume" });
    }
}

#[test]
fn a_synchronous_write_to_a_shared_volume_flushes_only_itself() {
    for (first, outcome, words) in [("oflag=dsync", "pass", ""), ("", "incomplete", "not flushed to a shared volume")] {
        let dd = "/dd if=/dev/zero of=/v/x bs=4096 count=1 conv=notrunc";
        let scratch = sharing(&format!("{dd} {first}; {dd} seek=1 oflag=dsync"));
        // BusyBox's has no such flag.
        scratch.shell("cp /bin/dd images/box; cp -L --parents $(ldd /bin/dd | grep -o '/[^ ]*') images/box");
        scratch.ends(&after_5s("restart = 'db'"), outcome, words);
    }
}

#[test]
fn a_command_that_starts_again_has_its_old_process_id() {
    for (end, fault) in [("sleep 1d", "fault = [{at = '5s', relaunch = 'app'}]"), ("exit 1", "")] {
        let script = format!("if [ -e /pid ]; then [ $(cat /pid) = $$ ]; exit; fi; echo $$ > /pid; sleep 1d & {end}");
        let app = setting_up(&script, json!({"restart": "on-failure:2"}));
        let scratch = project(json!({"app": app, "other": service("sleep 1d", json!({}))}), &[]);
        scratch.ends(&format!("duration = '99s'\n{fault}"), "pass", "");
    }
}

#[test]
fn a_subpath_follows_links_within_its_shared_volume() {
    for (target, outcome, words) in [("../r1", "pass", ""), ("../../r1", "fail", "127"), ("now", "fail", "127")] {
        let deploy = service(
            &format!("cd /v; mkdir r1 r1/t to; echo 1 > r1/f; ln -s {target} to/now"),
            json!({"volumes": ["v:/v"]}),
        );
        let keys = json!({
            "depends_on": {"deploy": {"condition": "service_completed_successfully"}},
            "volumes": [{"type": "volume", "source": "v", "target": "/site", "volume": {"subpath": "to/now"}}],
            "tmpfs": "/site/t",
            "read_only": true,
        });
        project(json!({"deploy": deploy, "web": service("cat /site/f; stat -fc %T /site/t | grep tmpfs; ! touch /x", keys)}), &[]).ends(&judged_by(&["web"]), outcome, words);
    }
}

#[test]
fn no_link_leads_a_mount_to_stores_that_it_would_not_see() {
    let scratch = project(json!({}), &[]);
    scratch.write("map.c", MAPPER);
    scratch.shell("cc -static -o images/box/map map.c");
    for (wait, words) in [(0, "web exited with 127"), (9, "deploy exited")] {
        let script = format!("cd /v; mkdir r1; echo 1 > r1/f; ln -s r1 now; sleep {wait}; /map <> r1/f; sleep 1d");
        let deploy = service(&script, json!({"volumes": ["v:/v"], "healthcheck": {"test": "true", "interval": "5s"}}));
        let keys = json!({
            "depends_on": {"deploy": {"condition": "service_healthy"}},
            "volumes": [{"type": "volume", "source": "v", "target": "/site", "volume": {"subpath": "now"}}],
        });
        let services = json!({"deploy": deploy, "web": service("sleep 1d", keys)});
        scratch.compose(json!({"services": services, "volumes": {"v": null}})).ends("", "fail", words);
        assert!(scratch.report("e").to_string().contains("a writable shared mapping"));
    }
}

#[test]
fn an_image_cannot_turn_assertions_off() {
    let line = r#"{"antithesis_assert": {"assert_type": "always", "message": "m", "hit": true, "must_hit": true, "condition": false}}"#;
    let mut app = service(&format!("echo '{line}' >> $ANTITHESIS_SDK_LOCAL_OUTPUT"), json!({}));
    app["image"] = json!("app");
    let scratch = project(json!({"app": app, "job": service("true", json!({}))}), &[]);
    scratch.save_image("app", "true", json!({"Env": ["ANTITHESIS_SDK_LOCAL_OUTPUT=/local.json"]}));
    scratch.ends("", "fail", "broke the assertion");
}

#[test]
fn a_truncation_is_unflushed_too_and_nothing_ages_in_a_freeze() {
    let db = "echo 1 > /v/x; sync; sleep 9; truncate -s 0 /v/x; sleep 1d";
    let backup = service("sleep 1d", json!({"volumes": ["v:/v:ro"]}));
    let scratch = project(json!({"db": setting_up(db, json!({"volumes": ["v:/v"]})), "backup": backup}), &[]);
    for faults in ["{at = '10s', restart = 'db'}", "{at = '10s', freeze = 'db'}, {at = '80s', restart = 'db'}"] {
        scratch.ends(&format!("duration = '99s'\nfault = [{faults}]"), "incomplete", "not flushed to a shared volume");
    }
}

#[test]
fn linked_commands_helpers_and_notes_are_not_misplaced() {
    let services =
        json!({"w": setting_up("sleep 1d", with_tests("t", json!({}))), "db": service("sleep 1d", json!({}))});
    let scripts = ["t/parallel_driver_x", "t/common/bin/parallel_driver_y", "t/helper_lib/sh/first_row"];
    let scratch = project(services, &scripts.map(|name| (name, "sleep 3")));
    scratch.shell("mkdir t/main; cd t/main; ln -s ../parallel_driver_x ../common/bin/* .; echo > ../first_steps.md");
    scratch.ends("duration = '9s'", "pass", "");
}

#[test]
fn a_file_is_heard_that_another_service_has_renamed() {
    let line = r#"{"antithesis_assert": {"assert_type": "always", "message": "m", "hit": true, "must_hit": true, "condition": false}}"#;
    let [a, b] = [&format!("exec 3> /v/new; sleep 5; echo '{line}' >&3"), "sleep 2; mv /v/new /v/sdk.jsonl"]
        .map(|script| service(script, json!({"volumes": ["v:/v"]})));
    project(json!({"a": a, "b": b}), &[]).ends("", "fail", "broke the assertion");
}

#[test]
fn a_server_that_its_health_check_ends_gives_no_verdict() {
    let check = json!({"healthcheck": {"test": "test -e /ok || kill 1", "interval": "2s"}});
    let db = service("trap 'exit 0' TERM; touch /ok; sleep 3; rm /ok; while :; do sleep 5; done", check);
    project(json!({"db": db, "job": service("true", json!({}))}), &[]).ends("", "incomplete", NO_VERDICT);
}

#[test]
fn a_job_excuses_a_servers_early_end_only_if_it_gives_the_verdict() {
    let port = json!({"expose": [80], "volumes": ["v:/v"]});
    let after = json!({"expose": [80], "depends_on": {"job": {"condition": "service_completed_successfully"}}});
    for (job, db, has_asked) in [
        ("true", service("sleep 5", after), false),
        ("touch /v/x; sleep 5; nc db 80 || true", service("true", port.clone()), false),
        ("sleep 5; nc db 80", service("nc -l -p 80", port.clone()), true),
        ("sleep 5; touch /v/stop", service("until [ -e /v/stop ]; do sleep 1; done", port), true),
    ] {
        let scratch = project(json!({"db": db, "job": service(job, json!({"volumes": ["v:/v"]}))}), &[]);
        scratch.ends("duration = '1m'", "incomplete", NO_VERDICT);
        if has_asked {
            scratch.ends(&judged_by(&["db", "job"]), "pass", "");
        }
    }
}

#[test]
fn a_job_that_leaves_anything_behind_passes_only_as_a_verdict_service() {
    let jobs = [
        "(sleep 60; kill $$) & sleep 0.1; kill $!",
        "(trap 'sleep 9' TERM; nc -l -p 80 & wait) & sleep 2; kill $!",
        "echo last | (sleep 1; cat) & sleep 0.1",
    ];
    let services = (0..).zip(jobs).map(|(nth, script)| (format!("job{nth}"), service(script, json!({}))));
    project(services.collect(), &[]).ends("", "incomplete", NO_VERDICT).ends(
        &judged_by(&["job0", "job1", "job2"]),
        "pass",
        "",
    );
    for script in ["nc -l -p 80 & sleep 5", "setsid sleep 1d & sleep 5", "while sleep 1; do :; done & sleep 5"] {
        let services = json!({"db": service(script, json!({})), "job": service("true", json!({}))});
        project(services, &[]).ends("", "incomplete", NO_VERDICT).ends(&judged_by(&["db"]), "pass", "");
    }
}

#[test]
fn a_wipe_is_owed_once_its_member_has_changed_a_shared_volume_that_is_not_spared() {
    for script in [
        "mkdir -p /v/logs; echo up >> /v/logs/db; echo 1 > /v/ready; cat /v/ready",
        "echo 1 >> /v/rows; cat /v/rows",
        "[ -e /v/done ] || touch /v/done",
        "[ -d /v/d ] || mkdir /v/d; echo >> /v/d/x",
        "/bin/mkdir /v/d || :; echo >> /v/d/x; ls /",
        "echo /v/*; echo > /v/x",
    ] {
        is_wiped_only_if_spared(&sharing(&format!("touch /own; {script}")));
    }
}

#[track_caller]
fn is_wiped_only_if_spared(scratch: &Scratch) {
    let words =
        "what was written to a shared volume: let only this service mount that, or list /v in `service.db.spared`";
    scratch.ends(&after_5s("wipe = 'db'"), "incomplete", words).ends(&(after_5s("wipe = 'db'") + SPARED), "pass", "");
}

#[test]
fn a_wipe_is_owed_for_a_shared_folder_whatever_follows_its_mkdir() {
    let db = service("touch /own; exec /db", json!({"volumes": ["v:/v"]}));
    let scratch = project(json!({"db": db, "backup": setting_up("sleep 1d", json!({"volumes": ["v:/v:ro"]}))}), &[]);
    for then in
        ["", r#"chdir("/v/d");"#, r#"chmod("/v/d", 0700);"#, r#"chdir("/v/d"); mkdir("e", 0700); stat("e", &status);"#]
    {
        let main = format!(r#"int main() {{ struct stat status; mkdir("/v/d", 0700); {then} pause(); }}"#);
        scratch.write("db.c", format!("#include <sys/stat.h>\n#include <unistd.h>\n{main}"));
        scratch.shell("cc -static -o images/box/db db.c");
        is_wiped_only_if_spared(&scratch);
    }
}

#[test]
fn no_exit_after_the_verdict_counts_but_the_end_of_a_duration_awaits_a_recovery() {
    let again = json!({"restart": "on-failure:3"});
    let app = |then: &str| service(&format!("mkdir /once && exit 1; {then}"), again.clone());
    let tests = service("mkdir /once; sleep 10", json!({"restart": "always"}));
    let (worker, looping) =
        (service("sleep 15; false", json!({})), service("mkdir /once; sleep 15; false", json!({"restart": "always"})));
    let keys = "fork_at = '0s'\nservice.tests.verdict = true";
    let scratch = project(json!({"app": app("sleep 1d"), "tests": tests, "worker": worker, "looping": looping}), &[]);
    scratch.ends(keys, "pass", "").ends_in_format_4(keys, "pass", "");
    project(json!({"app": app("sleep 15; false"), "tests": tests, "worker": worker}), &[])
        .ends(keys, "pass", "")
        .ends_in_format_4(keys, "fail", "app exited with 1");
    let services = json!({"app": app("sleep 15; false"), "other": service("sleep 1d", json!({}))});
    project(services, &[]).ends("fork_at = '0s'\nduration = '10s'", "fail", "app exited with 1");
}

#[test]
fn a_start_is_owed_as_of_the_verdict_though_a_service_has_just_restarted() {
    let app = service("mkdir /once && exit 1; sleep 1d", json!({"restart": "on-failure"}));
    let (tests, keys) = (service("sleep 10", json!({})), "fork_at = '0s'\nservice.tests.verdict = true");
    let spare = format!("{keys}\nfault = [{{at = '0s', kill = 'spare'}}]");
    project(json!({"app": app, "tests": tests, "spare": service("false", json!({}))}), &[]).ends(&spare, "pass", "");
    let (db, waits) = slow_db();
    let services = json!({"app": app, "tests": tests, "db": db, "late": service("sleep 1d", waits)});
    project(services, &[]).ends(keys, "incomplete", "it waited for its `depends_on`");
}

#[test]
fn a_faults_start_gives_a_policy_all_its_tries_again() {
    let script = "echo >> /n; sync; [ $(($(wc -l < /n) % 3)) = 0 ]; sleep 1d";
    let scratch = project(
        json!({"db": setting_up(script, json!({"restart": "on-failure:2"})), "w": service("sleep 1d", json!({}))}),
        &[],
    );
    scratch.ends(&after_5s("restart = 'db'"), "pass", "").ends(&after_5s("relaunch = 'db'"), "pass", "");
}

#[test]
fn a_service_that_has_recovered_may_exit_after_the_verdict() {
    let app = service("mkdir /once || exec sleep 1d; sleep 80; false", json!({"restart": "on-failure"}));
    let worker = service("mkdir /once && exit 1; sleep 110; false", json!({"restart": "on-failure:1"}));
    let services = json!({"app": app, "worker": worker, "tests": service("sleep 100", json!({}))});
    project(services, &[]).ends("fork_at = '0s'\nservice.tests.verdict = true", "pass", "");
}

#[test]
fn a_mount_that_has_moved_is_made_again_at_each_start() {
    let job = setting_up("sleep 1; mv /v/app /v/first", json!({"volumes": ["./v:/v"]}));
    let after_job = json!({"job": {"condition": "service_completed_successfully"}});
    let keys = json!({"volumes": ["./v:/v", "./own:/v/app/own"], "depends_on": after_job, "restart": "always"});
    let app = service("cat /v/app/own; [ -e /v/old ] && exec sleep 1d; mv /v/app /v/old", keys);
    let scratch = project(json!({"job": job, "app": app}), &[]);
    scratch.shell("mkdir -p v/app");
    assert_eq!(scratch.write("own", "own\n").ends("duration = '9s'", "pass", "").stdout("e", "app"), "own\nown\n");
}

#[test]
fn a_standing_fault_excuses_a_slow_loop_only_if_it_is_undone_and_the_loop_ends() {
    let keys = "fork_at = '0s'\nservice.tests.verdict = true\nfault = [{at = '1s', kill = 'db'}]";
    for (check, outcome, words) in [("false", "fail", "app keeps exiting"), ("nslookup -type=a db", "pass", "")] {
        let app = service(&format!("while :; do sleep 70; {check}; done"), json!({"restart": "always"}));
        let services =
            json!({"app": app, "db": service("sleep 1d", json!({})), "tests": service("sleep 420", json!({}))});
        project(services, &[])
            .ends(keys, "incomplete", "app keeps exiting with 1, and had done so 4 times")
            .ends(&format!("{keys}\nservice.app.may_crash = true"), "pass", "")
            .ends(&keys.replace("service.tests.verdict = true", "duration = '420s'"), outcome, words)
            .ends_in_format_4(keys, outcome, words);
    }
}

#[test]
fn no_start_after_the_verdict_counts() {
    let app = service("mkdir /once && exit 1; sleep 1d", json!({"restart": "on-failure"}));
    let late = service("sleep 1d", json!({"post_start": [{"command": ["sleep", "30"]}]}));
    let scratch = project(json!({"app": app, "late": late, "tests": service("sleep 10", json!({}))}), &[]);
    for fault in ["", "{at = '0s', freeze = 'late'}"] {
        let keys = format!("fork_at = '0s'\nservice.tests.verdict = true\nfault = [{fault}]");
        scratch.ends(&keys, "incomplete", "before late had started");
    }
}

#[test]
fn each_start_mounts_what_a_path_leads_to_by_then() {
    let change = "cd /d; sleep 1; sed -i s/old/new/ file; mv dir gone; mkdir dir; echo new > dir/file; rm -f /v/*";
    let job = service(change, json!({"volumes": ["./d:/d", "v:/v"]}));
    let after_job = json!({"job": {"condition": "service_completed_successfully"}});
    let parts = json!({"volumes": ["./d/file:/file", "./d/dir:/dir", "./own:/dir/own"], "depends_on": after_job});
    let whole = json!({"volumes": ["v:/v", "./own:/v/own"], "depends_on": after_job, "read_only": true});
    let again = service("cat /file; sleep 9", json!({"volumes": ["./d/file:/file"], "restart": "always"}));
    let (parts, whole) = (service("cat /file /dir/file /dir/own", parts), setting_up("cat /v/own", whole));
    let scratch = project(json!({"job": job, "parts": parts, "whole": whole, "again": again}), &[]);
    scratch.write("d/file", "old\n").write("d/dir/file", "old\n").write("own", "own\n");
    for fault in ["", "fault = [{at = '2s', restart = 'again'}]"] {
        scratch.ends(&format!("duration = '9s'\n{fault}"), "pass", "");
        assert_eq!(
            ["parts", "whole", "again"].map(|it| scratch.stdout("e", it)),
            ["new\nnew\nown\n", "own\n", "old\nnew\n"]
        );
    }
}

#[test]
fn no_policy_starts_a_service_in_its_shutdown() {
    let script = "echo up; (trap 'sleep 5; exit' TERM; sleep 1d & wait) & trap 'exit 1' TERM; wait";
    let services = json!({"db": setting_up(script, json!({"restart": "always"})), "w": service("sleep 1d", json!({}))});
    let scratch = project(services, &[]);
    let keys = after_5s("shutdown = 'db'") + "\nservice.db.may_crash = true";
    assert_eq!(scratch.ends(&keys, "pass", "").stdout("e", "db"), "up\n");
    // There the child outlives the command.
    assert_eq!(scratch.ends_in_format_4(&keys, "pass", "").stdout("e", "db"), "up\n");
}

#[test]
fn a_service_that_a_signal_ends_excuses_its_clients_until_a_quiet_spell_starts_it() {
    let term = after_5s("signal = {member = 'db', process = 'sh', signal = 'TERM'}");
    let db = |stop_s: u8| setting_up(&format!("httpd; trap 'sleep {stop_s}; exit 0' TERM; sleep 1d & wait"), json!({}));
    let app = service("while echo | nc db 80; do sleep 5; done; exit 1", json!({"restart": "on-failure"}));
    project(json!({"db": db(0), "app": app}), &[]).ends(&term.replace("99s", "5m"), "pass", "");
    let services = json!({"db": db(10), "w": service("sleep 1d", with_tests("t", json!({})))});
    project(services, &[(DRIVER, "sleep 60"), ("t/main/eventually_x", "sleep 30; echo | nc db 80")]).ends(
        &term.replace("5s", "95s"),
        "pass",
        "",
    );
}

fn with_template(scripts: &[(&str, &str)]) -> Scratch {
    let db = setting_up("sleep 1d", with_tests("t", json!({})));
    project(json!({"db": db, "other": service("sleep 1d", json!({}))}), &[&[(DRIVER, "sleep 3")], scripts].concat())
}

#[test]
fn a_mute_covers_only_the_test_command_that_it_names() {
    let scratch = with_template(&[("t/main/finally_x", "false")]);
    for (pattern, outcome) in [
        ("db", "fail"),
        ("db exited with 1", "fail"),
        ("main/finally_x exits with 0", "pass"),
        ("finally_x of db exited with 1", "pass"),
    ] {
        scratch.ends(&format!("duration = '9s'\nmute = ['{pattern}']"), outcome, "");
    }
}

#[test]
fn a_check_with_no_driver_is_owed_and_one_that_never_ends_is_listed() {
    with_template(&[("t/checks/finally_x", "false")]).ends("duration = '9s'", "incomplete", "beside a driver");
    let report = with_template(&[("t/main/anytime_x", "sleep 1d")]).ends("duration = '9s'", "pass", "").report("e");
    let unreached = report["assertions"].as_array().unwrap().iter().filter(|it| it["first_reached_ns"].is_null());
    assert_eq!(Vec::from_iter(unreached.map(|it| &it["message"])), ["main/anytime_x exits with 0"]);
}

#[test]
fn only_a_flush_that_needs_the_journal_saves_the_names_of_a_shared_volume() {
    for (flush, outcome) in [
        ("echo 2 1<> log; sync -d log", "incomplete"),
        ("sync log", "incomplete"),
        ("echo 2 >> log; sync -d log", "pass"),
        ("echo 2 1<> log; sync log", "pass"),
        ("sync .", "pass"),
    ] {
        sharing(&format!("cd /v; echo 1 > log; sync; mkdir -p new; {flush}")).ends(
            &after_5s("restart = 'db'"),
            outcome,
            "",
        );
    }
}

#[test]
fn dockers_name_server_knows_only_the_services_that_have_not_stopped() {
    let look = "sleep 5; for name in job db; do nslookup -type=a $name 127.0.0.11 >&2 && echo $name || echo -; done";
    let app = setting_up(&format!("while :; do {look}; done"), json!({}));
    let scratch =
        project(json!({"job": service("true", json!({})), "db": service("sleep 1d", json!({})), "app": app}), &[]);
    let faults = "{at = '7s', kill = 'db'}, {at = '12s', restart = 'app'}, {at = '19s', restart = 'db'}";
    scratch.ends(&format!("duration = '24s'\nfault = [{faults}]"), "pass", "");
    assert_eq!(scratch.stdout("e", "app").replace('\n', " "), "- db - - - - - db ");
}

#[test]
fn no_callers_command_outlives_a_services_restart() {
    let driver = service("sleep 1; /run/lockstep/exec db sleep 30 || exit 0; false", json!({}));
    let services = json!({"db": service("sleep 10", json!({"restart": "always"})), "driver": driver});
    project(services, &[]).ends("fork_at = '0s'\nguest_faults = true\nservice.driver.verdict = true", "pass", "");
}

#[test]
fn a_container_that_starts_again_knows_who_has_stopped_since_its_boot() {
    let look = "sleep 5; for name in a b; do nslookup -type=a $name >&2 && echo $name || :; done; sleep 1d";
    let server = service("sleep 1d", json!({}));
    let scratch = project(json!({"a": server, "b": server, "app": setting_up(look, json!({}))}), &[]);
    let faults = ["kill = 'a'", "restart = 'app'", "restart = 'a'", "kill = 'b'", "relaunch = 'app'"];
    let faults = String::from_iter((1..).zip(faults).map(|(at_s, it)| format!("{{at = '{at_s}s', {it}}},")));
    scratch.ends(&format!("duration = '20s'\nfault = [{faults}]"), "pass", "");
    assert_eq!(scratch.stdout("e", "app"), "a\n");
}

#[test]
fn a_start_after_a_job_has_changed_a_link_of_this_machines_is_incomplete() {
    let scratch = project(json!({}), &[]);
    scratch
        .write("d/r1/c", "old")
        .write("d/r2/c", "new")
        .shell("cd d; ln -s latest now; ln -s ../d/r1 far; ln -s r1 latest");
    let after = json!({"job": {"condition": "service_completed_successfully"}});
    let check = "test $(cat /far/c) = old; echo $(cat /app/*)";
    let app = service(check, json!({"volumes": ["./d/now:/app", "./d/far:/far"], "depends_on": after}));
    for (script, link) in [
        ("true", None),
        ("ln -sfn r2 latest", Some("latest")),
        ("rm now; mv r2 now", Some("now")),
        ("rm now", Some("now")),
        ("ln -sfn r3 now", Some("now")),
    ] {
        let job = service(&format!("sleep 1; cd /d; {script}"), json!({"volumes": ["./d:/d"]}));
        scratch.compose(json!({"services": {"job": job, "app": app}}));
        let keys = judged_by(&["app"]);
        match link {
            None => assert_eq!(scratch.ends(&keys, "pass", "").stdout("e", "app"), "old\n"),
            Some(link) => {
                _ = scratch.ends(&keys, "incomplete", &format!("the link d/{link} had changed when app started"))
            }
        }
    }
}

#[test]
fn a_link_of_this_machines_that_stays_as_it_was_rules_out_no_mapping() {
    let mapper = service("sleep 1; /map <> /d/f; sleep 1", json!({"volumes": ["./d:/d"]}));
    let app = service("sleep 2; cat /app/c", json!({"volumes": ["./d/now:/app"]}));
    let scratch = project(json!({"mapper": mapper, "app": app}), &[]);
    scratch.write("d/f", "1").write("d/r1/c", "").write("map.c", MAPPER);
    scratch.shell("ln -s r1 d/now; cc -static -o images/box/map map.c");
    scratch.ends(&judged_by(&["mapper", "app"]), "pass", "");
}

#[test]
fn a_start_makes_a_removed_path_of_a_private_volume_again_if_docker_would() {
    for (action, may_make, outcome, words) in
        [("restart", true, "pass", ""), ("relaunch", true, "pass", ""), ("restart", false, "fail", "db ")]
    {
        let logs =
            json!({"type": "bind", "source": "./d/logs", "target": "/logs", "bind": {"create_host_path": may_make}});
        let db = setting_up("touch /logs/x; rm -r /data/logs; sync; sleep 1d", json!({"volumes": ["./d:/data", logs]}));
        let scratch = project(json!({"db": db, "w": service("sleep 1d", json!({}))}), &[]);
        scratch.write("d/logs/old", "").ends(&after_5s(&format!("{action} = 'db'")), outcome, words);
    }
}

#[test]
fn only_a_privileged_hook_has_what_its_service_drops_and_only_one_that_fails_is_heard() {
    let hooks = [true, false].map(|it| {
        json!({"command": ["sh", "-c", format!("seq 9999; echo privileged {it} > /dev/stderr; chown 7 /bin")], "privileged": it})
    });
    let a = service("sleep 9", json!({"cap_drop": ["ALL"], "post_start": hooks}));
    let scratch = project(json!({"a": a, "b": service("true", json!({}))}), &[]);
    let said = scratch.ends("", "fail", "a post_start hook of a exited with 1").read("out/e/a.stderr");
    assert!(said.contains("9999\nprivileged false\nchown: /bin: Operation not permitted\n"), "{said}");
    assert!(!said.contains("privileged true") && said.len() < 8000, "{said}");
}
