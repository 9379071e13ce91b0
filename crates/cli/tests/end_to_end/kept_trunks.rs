//! Episodes with the same prefix share a boot, and never a stale one.

use crate::host_files::farm_with_own_host_files;
use crate::support::nodes::{Nodes, kill, spawn};
use crate::support::{Farm, Scratch, eventually};
use serde_json::Value;
use std::collections::BTreeSet;

/// The server names its boot, and later draws again. The driver prints its own file, and what the server says.
pub fn episode(name: &str, top: &str, server: &str, driver: &str) -> String {
    format!(
        "name = '{name}'\ndate = '2027-01-05T12:00:00Z'\nfork_at = '10s'\n{top}\n[[member]]\nname = 'server'\nfiles = {{ '/app' = 'app' }}\n{server}\n\
         command = ['sh', '-c', 'draw() {{ od -An -N8 -tx8 /dev/urandom; }}; draw; cat /app/*; cat /usr/src/* /usr/src/.in/*; \
         test -x /usr/src/.tool && echo runs; sleep 12; draw; while :; do echo hello | busybox nc -l -p 7; done']\n\
         [[member]]\nname = 'driver'\nverdict = true\nfiles = {{ '/driver' = '{name}.sh' }}\n{driver}\n\
         command = ['sh', '-ec', '. /driver; sleep 5; busybox nc server 7 < /dev/null | grep hello']\n[[branch]]\nname = 'b'\n"
    )
}

pub fn plain(name: &str) -> String {
    episode(name, "", "", "start = '10s'")
}

pub fn write(scratch: &Scratch, name: &str, episode: &str) -> String {
    if !scratch.path("app").exists() {
        scratch.shell("mkdir app; echo first > app/file");
    }
    scratch.write(&format!("{name}.sh"), format!("echo {name}\n")).write(&format!("{name}.toml"), episode);
    format!("{name}.toml")
}

/// What the server of an episode's branch drew at its boot, and after the fork.
pub fn draws(scratch: &Scratch, name: &str) -> (String, String) {
    assert_eq!(scratch.stdout(&format!("{name}.b"), "driver"), format!("{name}\nhello\n"));
    let printed = scratch.stdout(&format!("{name}.b"), "server");
    (printed.lines().next().unwrap().to_owned(), printed.lines().last().unwrap().to_owned())
}

pub fn boot_of(scratch: &Scratch, name: &str, episode: &str, flags: &[&str]) -> String {
    scratch.lockstep(&[&["run", &write(scratch, name, episode)], flags].concat()).exits(0);
    draws(scratch, name).0
}

#[test]
fn an_edited_driver_runs_on_the_kept_trunk_with_its_own_seed_and_replays_from_boot() {
    let farm = Farm::up(1);
    let boot = boot_of(&farm, "one", &plain("one"), &[]);
    let later = episode("two", "limit = '5m'", "", "start = '11s'\nenv = { A = 'b' }");
    assert_eq!(boot_of(&farm, "two", &(later + "fault = [{ at = '13s', heal = true }]\n"), &["--branch", "b"]), boot);
    let [one, two] = ["one.b", "two.b"].map(|name| farm.report(name));
    assert_ne!(draws(&farm, "one").1, draws(&farm, "two").1);
    assert!(
        one["seed"] != two["seed"] && one["date"] == two["date"] && two["faults"][0]["at_ns"] == 13_000_000_000_u64
    );
    assert!(one["shared_seconds"] == 0.0 && two["shared_seconds"].as_f64() > Some(0.0), "{two}");

    let elsewhere = Scratch::new();
    elsewhere.lockstep(&["replay", farm.path("out/two.b").to_str().unwrap(), "--out", "out"]).exits(0);
    let again = elsewhere.report("two.b");
    assert_eq!([&again["digest"], &again["seed"]], [&two["digest"], &two["seed"]]);
}

#[test]
fn whatever_could_change_the_prefix_boots_again() {
    let farm = Farm::up(1);
    let mut boots = BTreeSet::from([boot_of(&farm, "e", &plain("e"), &[])]);
    let mut is_new = |episode: &str, flags: &[&str]| boots.insert(boot_of(&farm, "e", episode, flags));
    assert!(!is_new(&plain("e"), &[]));
    assert!(is_new(&plain("e"), &["--fresh"]));
    assert!(is_new(&plain("e"), &["--seed", "1"]));
    assert!(is_new(&plain("e"), &["--date", "2030-01-01T00:00:00Z"]));
    assert!(is_new(&episode("e", "", "env = { A = 'b' }", "start = '10s'"), &[]));
    assert!(is_new(&episode("e", "", "", "start = '9s'"), &[]));
    farm.shell("echo other > app/file");
    assert!(is_new(&plain("e"), &[]) && farm.stdout("e.b", "server").contains("other"));

    farm.lockstep(&["run", "e.toml", "--repeat", "3"]).exits(0);
    assert!((0..3).all(|repeat| boots.insert(farm.stdout(&format!("e.b-{repeat}"), "server")[..17].to_owned())));
}

#[test]
fn a_trunk_whose_guest_has_hit_a_late_member_is_not_kept() {
    let farm = Farm::up(1);
    farm.shell("mkdir app; echo > app/file");
    let hitter = "[[member]]\nname = 'hitter'\ncommand = ['sh', '-c', \
                  '''echo 'throttle = { member = \"driver\", by = 2 }' > /run/lockstep/fault''']\n";
    let text = episode("e", "guest_faults = true", "", "start = '10s'") + hitter;
    assert_ne!(boot_of(&farm, "e", &text, &[]), boot_of(&farm, "e", &text, &[]));
}

#[test]
fn sixty_files_boot_twice_and_each_has_its_own_driver_and_chance() {
    let scratch = Scratch::new();
    let names: Vec<_> = (0..60).map(|nth| format!("e{nth}")).collect();
    let files: Vec<_> = names.iter().map(|name| write(&scratch, name, &plain(name))).collect();
    scratch.lockstep(&["run"].into_iter().chain(files.iter().map(String::as_str)).collect::<Vec<_>>()).exits(0);
    let (boots, later): (BTreeSet<_>, BTreeSet<_>) = names.iter().map(|name| draws(&scratch, name)).unzip();
    assert_eq!((boots.len(), later.len()), (2, 60));
}

#[test]
fn a_host_file_that_changes_comes_or_goes_retires_the_trunk() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir -p src/.in next; echo a > src/library; touch src/.tool src/.in/part; echo d > next/part");
    let _farm = farm_with_own_host_files(&nodes);
    let mut boots = BTreeSet::from([boot_of(&nodes, "e", &plain("e"), &[])]);
    for (change, is_stale, seen) in [
        ("ln src/library link", false, "a\n"),
        // It might have been seen in between.
        ("cp -p link kept; echo z > link; cp -p kept link", true, "a\n"),
        ("touch src/brief; rm src/brief", true, "a\n"),
        ("echo b > src/library", true, "b\n"),
        ("echo c > src/new", true, "b\nc\n"),
        ("rm src/library", true, "first\nc\n"),
        ("chmod a+x src/.tool", true, "c\nruns\n"),
        ("mv src/.in last; mv next src/.in", true, "c\nd\n"),
    ] {
        // Files' times move in ticks, and a change within the base run's own tick counts as a later one.
        nodes.shell(&format!("{change}; sleep 0.05"));
        assert_eq!(boots.insert(boot_of(&nodes, "e", &plain("e"), &[])), is_stale, "{change}");
        assert!(nodes.stdout("e.b", "server").contains(seen), "{change}");
    }
}

#[test]
fn an_agent_keeps_no_trunk_past_its_cap() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agent = spawn(nodes.command(&["agent", "--name", "h", "--data", "h", "--trunk-memory", "1KiB"]));
    assert_ne!(boot_of(&nodes, "e", &plain("e"), &[]), boot_of(&nodes, "e", &plain("e"), &[]));
}

#[test]
fn a_warm_host_is_chosen_and_its_death_costs_not_even_a_boot() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let mut warm = nodes.agent("z", 2);
    let boot = boot_of(&nodes, "e", &plain("e"), &[]);
    nodes.shell("flock z/work/lock-of-saves true");
    let _cold = nodes.agent("a", 2);
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    ["a", "z"].into_iter().for_each(|host| nodes.await_host(host, "state", "up"));
    assert_eq!(boot_of(&nodes, "e", &plain("e"), &[]), boot);
    assert_eq!(nodes.report("e.b")["hosts"]["server"], "z");

    let slow = episode("slow", "", "", "start = '10s'");
    write(&nodes, "slow", &slow);
    nodes.write("slow.sh", "echo slow; python3 -c 'sum(range(100_000_000))'\n");
    nodes.submit("slow", &slow, &[]);
    eventually("the warm host runs it", || nodes.host("z").filter(|host| host["clusters"].as_u64() > Some(0)));
    kill(&mut warm);
    let reports: Vec<Value> = nodes.collect("slow", 0);
    assert_eq!(reports[0]["hosts"]["server"], "a");
    assert_eq!(draws(&nodes, "slow").0, boot);
}

#[test]
fn a_late_members_file_that_is_newer_than_the_fork_boots_again_unless_the_date_is_set() {
    let farm = Farm::up(1);
    let episode = "name = 'e'\nfork_at = '100ms'\n[[member]]\nname = 'server'\ncommand = ['sleep', '1d']\n\
                   [[member]]\nname = 'driver'\nverdict = true\nstart = '100ms'\nfiles = { '/app' = 'app' }\n\
                   command = ['stat', '-c', '%Y', '/app/file']\n[[branch]]\nname = 'b'\n";
    farm.write("e.toml", episode).shell("mkdir app");
    let is_shared_after = |time: &str, flags: &[&str]| {
        let written = farm.shell(&format!("touch -d '{time}' app/file; stat -c %Y app/file"));
        farm.lockstep(&[&["run", "e.toml"], flags].concat()).exits(0);
        assert_eq!(farm.stdout("e.b", "driver"), written);
        farm.report("e.b")["shared_seconds"].as_f64() > Some(0.0)
    };
    assert_eq!(["2 hours ago", "1 hour ago", "1 hour"].map(|time| is_shared_after(time, &[])), [false, true, false]);
    let dated = ["--date", "2025-01-01T00:00:00Z"];
    assert_eq!(["now", "1 hour"].map(|time| is_shared_after(time, &dated)), [false, true]);
}

#[test]
fn kept_trunks_give_their_descriptors_to_a_cluster() {
    let nodes = Nodes::new(1);
    let agent = ["--nofile=300", crate::support::BINARY, "agent", "--name", "a", "--data", "a"];
    let _running = (nodes.controller(0, &["--data", "data"]), spawn(nodes.other_command("prlimit", &agent)));
    for (nth, count) in [6, 6, 6, 6, 6, 6, 6, 30].into_iter().enumerate() {
        let member = format!("name = 'm{nth}x'\ncount = {count}\nverdict = true\ncommand = ['sleep', '2']");
        nodes.write("e.toml", format!("name = 'e{nth}'\nfork_at = '1s'\n[[member]]\n{member}"));
        nodes.lockstep(&["run", "e.toml"]).ok();
    }
}

#[test]
fn kept_trunks_have_only_processes_that_are_not_offered_to_clusters() {
    let nodes = Nodes::new(1);
    // In a namespace of its own, the limit counts no other test's processes.
    let agent = [
        "--map-user=1000",
        "--map-group=1000",
        "prlimit",
        "--nproc=400",
        crate::support::BINARY,
        "agent",
        "--name",
        "a",
        "--data",
        "a",
    ];
    let (_controller, agent) =
        (nodes.controller(0, &["--data", "data"]), spawn(nodes.other_command("unshare", &agent)));
    for nth in 0..2 {
        let member = format!("name = 'm{nth}x'\ncount = 13\nverdict = true\ncommand = ['sleep', '2']");
        nodes
            .write("e.toml", format!("name = 'e{nth}'\nfork_at = '1s'\n[[member]]\n{member}"))
            .lockstep(&["run", "e.toml"])
            .ok();
    }
    eventually("they have gone", || {
        (crate::support::processes::descendants(agent.0.id() as i32).len() < 15).then_some(())
    });
}
