//! Services' own volumes, and those that they share.

use super::{SETUP, service};
use crate::support::{Farm, Scratch};
use serde_json::{Value, json};

const ADD_FLOCK: &str = "cp --remove-destination /usr/bin/flock images/box/bin/; ldd /usr/bin/flock | grep -o '/[^ ]*' | xargs cp --parents -t images/box";

/// Services that each have the volume at `/v`, and start there.
fn sharing(scripts: &[(&str, &str)]) -> Value {
    let keys = json!({"volumes": ["v:/v"], "working_dir": "/v"});
    let services = Value::from_iter(scripts.iter().map(|(name, script)| (*name, service(script, keys.clone()))));
    json!({"services": services, "volumes": {"v": null}})
}

#[test]
fn mounts_hide_the_image_or_begin_with_it() {
    let scratch = Scratch::new();
    scratch
        .write("images/box/etc/app/hidden", "")
        .write("images/box/data/seed", "image\n")
        .write("given/file", "host\n");
    let mounts = ["./given:/etc/app:ro", "./given/file:/one", "v:/data", "./absent:/made", "/anonymous"];
    let script = "ls /etc/app; cat /data/seed; echo more >> /one; cat /etc/app/file; touch /made/x; stat -c %a /t; ! touch /etc/app/x";
    let other =
        service("sleep 1; cat /g/file /d/seed; ls /m", json!({"volumes": ["./given:/g", "w:/d", "./absent:/m"]}));
    let volumes = json!({"v": {"name": "one"}, "w": {"name": "one"}});
    let mut project = json!({"services": {"a": service(script, json!({"volumes": mounts, "tmpfs": "/t:mode=700"}))}, "volumes": volumes});
    project["services"]["b"] = service("true", json!({}));
    for _ in ["alone", "shared"] {
        scratch.compose(project.clone()).jobs_pass_anywhere("c.yaml");
        assert_eq!(scratch.stdout("c", "a"), "file\nimage\nhost\nmore\n700\n");
        project["services"]["b"] = other.clone();
    }
    assert_eq!(scratch.stdout("c", "b"), "host\nmore\nimage\nx\n");
    assert!(scratch.read("given/file") == "host\n" && !scratch.path("absent").exists());
}

#[test]
fn faults_and_results_find_the_volume_of_a_service_that_is_off() {
    let scratch = Scratch::new();
    scratch.compose(sharing(&[("a", "cat log || echo b > log; sync; sleep 1d")]));
    let planned = crate::support::members::faults(&[
        (5, "kill = 'a'"),
        (6, "corrupt = { member = 'a', path = '/v/l*', offset = 0 }"),
        (7, "restart = 'a'"),
        (12, "kill = 'a'"),
    ]);
    let top = "compose = 'c.yaml'\nfork_at = '0s'\nservice.a.results = ['/v/log']\n";
    scratch.write("e.toml", format!("{top}{}{planned}", crate::support::members::judge(15))).passes_anywhere("e.toml");
    assert_eq!([scratch.stdout("e", "a"), scratch.read("out/e/results/a/v/log")], ["c\n"; 2]);
}

#[test]
fn exclusive_creations_appends_and_locks_each_have_one_winner_across_a_partition() {
    let scratch = Scratch::new();
    let race = "for n in $(seq 30); do
        if (set -C; echo > claim$n) 2> /dev/null; then echo $n >> won; fi
        flock lock sh -c 'n=$(cat count || echo 0); sleep 0.003; echo $((n + 1)) > new; mv new count'
    done";
    let check = "sleep 50; sort -u won | wc -l; wc -l < won; cat count";
    scratch.compose(sharing(&[("a", race), ("b", race), ("c", race), ("d", check)]));
    scratch.shell(ADD_FLOCK);
    scratch.write(
        "e.toml",
        "compose = 'c.yaml'\nfork_at = '0s'\n[[fault]]\nat = '0s'\npartition = [['a'], ['b'], ['c', 'd']]",
    );
    scratch.jobs_pass_anywhere("e.toml");
    assert_eq!(scratch.stdout("e", "d"), "30\n30\n90\n");
}

#[test]
fn every_kind_of_change_reaches_the_others() {
    let scratch = Scratch::new();
    let show = "find . | sort | xargs stat -c '%N %A %u %h %s %Y'; find . -type f | sort | xargs md5sum";
    let change = "mkdir -p d/e; head -c 3000000 /dev/urandom > d/big; ln d/big hard; ln -s d/big soft; mv d f; mkfifo pipe
        echo first > gone; echo long text > cut; sleep 2; echo x > cut; truncate -s 9 cut; exec 3>> gone; rm gone; echo second >&3";
    let other = "sleep 1; exec 3< gone; rmdir f/e; chown 5 hard; chmod 600 f/big; truncate -s 70000 hard; sleep 2; cat <&3 > read";
    scratch.compose(sharing(&[
        ("a", &format!("{change}; sleep 5; {show}")),
        ("b", &format!("{other}; {show}; ! cat pipe")),
    ]));
    scratch.jobs_pass_anywhere("c.yaml");
    let shown = scratch.stdout("c", "a");
    assert_eq!(shown, scratch.stdout("c", "b"));
    assert!(shown.contains("./f/big -rw------- 5 2 70000") && shown.contains("./read -rw-r--r-- 0 1 13"), "{shown}");
    assert!(scratch.report("c").to_string().contains("another member's FIFO on a shared volume"));
}

#[test]
fn a_frozen_member_holds_up_no_other_and_a_power_loss_takes_only_its_locks() {
    let scratch = Scratch::new();
    let busy = format!(
        "[ ! -e kept ] || exec cat later; {SETUP}; echo unflushed > kept; flock lock sh -c 'while :; do date > now; sleep 0.05; done'"
    );
    let other = "sleep 2; cat kept; flock -n lock true || echo locked; flock lock cat kept; echo news > later";
    scratch.compose(sharing(&[("a", &busy), ("b", other)]));
    scratch.shell(ADD_FLOCK);
    let faults = "fault = [{at = '1s', freeze = 'a'}, {at = '3s', kill = 'a', lose_unsynced = true, optional = true}, {at = '5s', restart = 'a'}]";
    scratch.write("e.toml", format!("compose = 'c.yaml'\n{faults}")).jobs_pass_anywhere("e.toml");
    assert_eq!([scratch.stdout("e", "a"), scratch.stdout("e", "b")], ["news\n", "unflushed\nlocked\nunflushed\n"]);
}

#[test]
fn copies_and_saved_clusters_each_have_their_own_volume() {
    let farm = Farm::up(1);
    let count = "for n in $(seq 200); do echo >> lines; sleep 0.01; done; sleep 1d";
    let id =
        farm.compose(sharing(&[("a", count), ("b", count)])).with_images(&["start", "c.yaml", "--until", "1s"]).ok();
    farm.lockstep(&["save", &id, "saved"]).exits(0);
    for cluster in [farm.fork(&id, &[]).remove(0), farm.lockstep(&["start", "saved"]).ok(), id] {
        farm.lockstep(&["resume", &cluster, "--until", "30s"]).exits(0);
        farm.lockstep(&["exec", &cluster, "a", "--", "sh", "-c", "echo >> lines"]).exits(0);
        assert_eq!(farm.lockstep(&["exec", &cluster, "b", "--", "wc", "-l", "lines"]).ok(), "401 lines");
    }
}

#[test]
fn results_have_what_another_member_wrote_just_before_the_end() {
    let scratch = Scratch::new();
    let writer = "nc -ll -p 80 -e sh -c 'echo last > log; echo written'";
    scratch.compose(sharing(&[("a", "sleep 1; nc b 80 < /dev/null"), ("b", writer)]));
    scratch
        .write("e.toml", "compose = 'c.yaml'\n[service.a]\nverdict = true\nresults = ['/v']")
        .passes_anywhere("e.toml");
    assert_eq!(scratch.read("out/e/results/a/v/log"), "last\n");
}

#[test]
fn a_file_that_no_other_service_reaches_can_be_stored_to() {
    let app = "store own; cat own; store conf || echo refused; store out/new || echo refused
        mkdir made; store made/file; mv made out; store linked; ln linked out; store linked || echo refused
        store held out/held || echo refused; mv out moved; store moved/late || echo refused";
    let proxy =
        service("sleep 5; cat /out/made/file /out/linked", json!({"volumes": ["./p/conf:/conf:ro", "./p/out:/out"]}));
    let app = service(app, json!({"volumes": ["./p:/app"], "working_dir": "/app"}));
    let scratch = Scratch::new();
    scratch.write("p/conf", "").write("p/out/old", "").compose(json!({"services": {"app": app, "proxy": proxy}}));
    scratch.compile("programs/store.c", &["-static"]).shell("mv program images/box/bin/store");
    scratch.jobs_pass_anywhere("c.yaml");
    let said = ["stored\n".to_owned() + &"refused\n".repeat(5), "stored\n".repeat(2)];
    assert_eq!(["app", "proxy"].map(|name| scratch.stdout("c", name)), said);
}

#[test]
fn a_mapping_may_become_writable_where_it_could_have_begun_so() {
    let script = "cd /v; echo 1 > own; /map <> own; grep 2 own; ! /map <> both";
    let services = json!({
        "a": service(script, json!({"volumes": ["./v:/v"]})),
        "b": service("true", json!({"volumes": ["./v/both:/both"]})),
    });
    let (scratch, body) =
        (Scratch::new(), "char *at = mmap(0, 1, 1, MAP_SHARED, 0, 0); return mprotect(at, 1, 3) || !++*at;");
    scratch
        .compose(json!({"services": services}))
        .write("map.c", format!("#include <sys/mman.h>\nint main() {{ {body} }}"));
    scratch.shell("mkdir v; echo 1 > v/both; cc -static -o images/box/map map.c");
    scratch.run_jobs("c.yaml").exits(0);
    assert!(scratch.report("c").to_string().contains("a writable shared mapping"));
}

#[test]
fn a_copy_just_after_a_boot_has_the_volume_or_is_refused() {
    let farm = Farm::up(1);
    let db =
        service("echo kept | tee /own/f /shared/v/f; sync; sleep 1d", json!({"volumes": ["own:/own", "v:/shared/v"]}));
    let other = service("sleep 9; ls /v; sleep 1d", json!({"volumes": ["v:/v"]}));
    farm.compose(json!({"services": {"db": db, "other": other}, "volumes": {"own": null, "v": null}}));
    let id = farm.start("compose = 'c.yaml'\ncomputing = 'free'", &["--images", "images", "--until", "20s"]);
    farm.lockstep(&["fault", &id, "restart", "db"]).ok();
    farm.lockstep(&["cp", &format!("{id}:db:/own"), "own"]).ok();
    assert_eq!(farm.read("own/f"), "kept\n");
    let said = farm.lockstep(&["cp", &format!("{id}:db:/shared/v"), "shared"]).stderr;
    assert!(said.contains("/shared/v is not mounted yet"), "{said}");
}
