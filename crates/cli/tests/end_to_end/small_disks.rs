//! Nothing waits for room that only its own end would give back, and what can never fit fails and says why.

use crate::support::{
    BINARY, Finished, Scratch, eventually,
    members::verdict_member,
    nodes::{Nodes, spawn},
};
use serde_json::Value;
use std::fs;

/// Runs shell commands in which `small` is a disk of this size. A `lockstep` that hangs there is ended.
fn on_a_disk(scratch: &Scratch, size: &str, commands: &str) -> Finished {
    let lockstep = "lockstep() { timeout -s KILL 100 unshare --map-user=1000 --map-group=1000 \"$0\" \"$@\"; }";
    let commands = format!("{lockstep}; mkdir -p small; mount -t tmpfs -o size={size} none small; {commands}");
    Finished::of(scratch.other_command("unshare", &["-rm", "sh", "-ec", &commands, BINARY]))
}

fn shell(commands: &str) -> String {
    verdict_member("m", &["sh", "-c", commands])
}

fn printer(bytes: &str) -> String {
    verdict_member("m", &["head", "-c", bytes, "/dev/zero"])
}

#[track_caller]
fn assert_too_large(report: &Value) {
    assert!(report["outcome"] == "cluster-failed" && report["reason"].to_string().contains("space"), "{report}");
}

#[test]
fn an_edit_of_one_result_spoils_no_other_however_little_room_there_is() {
    // Only zeroes leave room for a copy beside the spare.
    for source in ["/dev/zero", "/dev/urandom"] {
        let scratch = Scratch::new();
        scratch.write("e.toml", shell("cksum /data") + "files = { '/data' = 'data' }");
        scratch.shell(&format!("head -c 4000000 {source} > data"));
        let commands = "lockstep run e.toml --repeat 4 -o small
                        for file in small/e-0/uploads/*; do chmod u+w $file; echo edited > $file; done
                        rm -r data small/e-0 .cache; lockstep replay small
                        echo other > data; lockstep run e.toml --repeat 4 -o small; ls -A small > left";
        on_a_disk(&scratch, "7M", commands).exits(0);
        assert_eq!(scratch.read("left"), "e-0\ne-1\ne-2\ne-3\n");
    }
}

#[test]
fn an_edit_of_one_result_spoils_none_that_were_moved_with_it() {
    let scratch = Scratch::new();
    scratch.write("e.toml", shell("cksum /data") + "files = { '/data' = 'data' }");
    let commands = "head -c 4000000 /dev/zero > data; lockstep run e.toml --repeat 4 -o small
                    mkdir small/kept; mv small/e-* small/kept
                    for file in small/kept/e-0/uploads/*; do chmod u+w $file; echo edited > $file; done
                    rm -r data .cache; lockstep replay small/kept/e-1";
    on_a_disk(&scratch, "7M", commands).exits(0);
}

#[test]
fn a_result_stands_alone_however_little_room_there_is() {
    let scratch = Scratch::new();
    scratch.write("e.toml", shell("cksum /data") + "files = { '/data' = 'data' }").write("other.toml", shell("true"));
    let commands = "head -c 4000000 /dev/urandom > data; lockstep run e.toml --repeat 4 -o small
                    cp -r small/e-0 copied; mkdir small/kept; mv small/e-* small/kept; lockstep run other.toml -o small
                    for folder in copied small/kept/e-1; do rm -rf data .cache; lockstep replay $folder; done";
    on_a_disk(&scratch, "7M", commands).exits(0);
}

#[test]
fn a_temporary_farm_keeps_nothing_that_its_caller_has() {
    let scratch = Scratch::new();
    let branches: String = (0..30).map(|index| format!("[[branch]]\nname = 'b{index}'\n")).collect();
    scratch.write("e.toml", printer("1M"));
    scratch.write("b.toml", format!("fork_at = '1s'\n{}{branches}", shell("sleep 2; head -c 1M /dev/zero")));
    let commands = "export TMPDIR=$PWD/small; lockstep run e.toml --repeat 30 -j 2 --brief; lockstep run b.toml -j 2";
    on_a_disk(&scratch, "50M", commands).exits(0);
}

#[test]
fn a_temporary_farm_gives_up_output_that_it_cannot_store() {
    let scratch = Scratch::new();
    on_a_disk(scratch.write("e.toml", printer("30M")), "50M", "TMPDIR=$PWD/small lockstep run e.toml").exits(3);
    assert_too_large(&scratch.report("e"));
}

#[test]
fn a_temporary_farm_with_no_room_names_its_folder() {
    let scratch = Scratch::new();
    let run = on_a_disk(scratch.write("e.toml", shell("true")), "20M", "TMPDIR=$PWD/small lockstep run e.toml");
    assert!(run.exits(3).stderr.contains("set TMPDIR"));
}

#[test]
fn a_local_farm_ends_a_callers_cluster_whose_output_it_cannot_store() {
    let scratch = Scratch::new();
    let commands = "mkfifo parent; lockstep up --supervised --data small < parent & exec 3> parent
                    until [ -e small/env ]; do kill -0 $!; sleep 0.1; done; . small/env
                    lockstep wait --json $(lockstep start e.toml) > waited || true";
    on_a_disk(scratch.write("e.toml", printer("30M")), "50M", commands).exits(0);
    assert!(scratch.read("waited").contains("has no space for 31 MiB twice"), "{}", scratch.read("waited"));
}

#[test]
fn what_fits_on_no_hosts_disk_gets_two_attempts() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.shell("truncate -s 60M large");
    let branches = "[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";
    for (batch, episode) in [
        ("upload", shell("true") + "files = { '/large' = 'large' }"),
        ("output", printer("60M")),
        ("sweep", format!("fork_at = '1s'\n{}{branches}", shell("sleep 2; head -c 60M /dev/zero"))),
    ] {
        nodes.submit(batch, &episode, &["--jobs", "1"]);
        eventually("it has ended", || (nodes.batch(batch)["state"] == "finished").then_some(()));
        for report in nodes.collect(batch, 3) {
            assert_too_large(&report);
            assert_eq!(report["attempts"], 2, "{report}");
        }
    }
}

#[test]
fn what_is_too_large_for_one_disk_waits_for_a_host_that_has_a_larger_one() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    drop(nodes.agent("large", 1));
    nodes.submit("batch", &printer("60M"), &[]);
    eventually("it has lost three attempts", || (nodes.metric(0, "lockstep_retries_total") >= 3.0).then_some(()));
    let _large = nodes.agent("large", 1);
    assert_eq!(nodes.collect("batch", 0)[0]["flaky"], false);
}

#[test]
fn room_that_another_program_holds_for_a_while_costs_no_episode() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    let filler = format!("/proc/{}/cwd/small/filler", agent.0.id());
    fs::write(&filler, vec![0; 12 << 20]).unwrap();
    nodes.submit("batch", &printer("40M"), &[]);
    eventually("it has lost three attempts", || (nodes.metric(0, "lockstep_retries_total") >= 3.0).then_some(()));
    fs::remove_file(filler).unwrap();
    nodes.collect("batch", 0);
}

#[test]
fn output_waits_for_the_objects_disk_unless_it_is_larger_and_holds_up_no_other() {
    let nodes = Nodes::new(1);
    let serve = "mkdir small && mount -t tmpfs -o size=8M none small && head -c 6M /dev/zero > small/filler && \
                 exec \"$0\" controller --listen $1 --data data --objects small/objects";
    let address = nodes.controller_address(0);
    let controller = spawn(nodes.other_command("unshare", &["-rm", "sh", "-c", serve, BINARY, &address]));
    nodes.leader(&[0]);
    let _agent = nodes.agent("a", 64);
    nodes.submit("waits", &printer("3M"), &["--repeat", "20"]);
    eventually("all have ended", || {
        let batch = nodes.batch("waits");
        (batch["running"] == 20 && batch["waiting_for"].to_string().contains("No space left")).then_some(())
    });
    nodes.submit("small", &shell("true"), &[]);
    eventually("it has passed", || (nodes.batch("small")["passed"] == 1).then_some(()));
    nodes.lockstep(&["cancel", "waits", "--delete"]).ok();
    fs::remove_file(format!("/proc/{}/cwd/small/filler", controller.0.id())).unwrap();
    nodes.submit("large", &printer("9M"), &[]);
    assert_too_large(&nodes.collect("large", 3)[0]);
}

#[test]
fn agents_that_share_a_disk_take_turns_with_what_fits_only_once() {
    let scratch = Scratch::new();
    scratch.write("e.toml", format!("warp = 'off'\n{}", shell("head -c 18M /dev/zero; sleep 1")));
    on_a_disk(&scratch, "50M", "TMPDIR=$PWD/small lockstep run e.toml --hosts 2 --repeat 2").exits(0);
}

/// Has another program take room under `lockstep up`, and give it back once the episode has lost two attempts to that.
fn outlast_a_shortage(episode: &str, take: &str) {
    let scratch = Scratch::new();
    let commands = format!(
        "up() {{
           unshare --map-user=1000 --map-group=1000 \"$0\" up --data small/farm & farm=$!
           until [ -e small/farm/env ]; do kill -0 $farm; sleep 0.1; done; . small/farm/env
         }}
         trap 'kill $farm' EXIT; mount -o remount,nr_inodes=2000 small; up; {take}
         lockstep run e.toml --batch b --detach
         retries() {{ curl -sH \"Authorization: Bearer $LOCKSTEP_TOKEN\" $LOCKSTEP_SERVER/metrics | grep ^lockstep_retries_total; }}
         until retries | grep -qv ' [01]$' || lockstep batches b | grep -q finished; do sleep 0.1; done
         rm -r small/filler; lockstep collect b --brief"
    );
    on_a_disk(scratch.write("e.toml", episode), "100M", &commands).exits(0);
}

#[test]
fn a_long_shortage_costs_a_farm_on_one_machine_no_episode() {
    outlast_a_shortage(&printer("45M"), "head -c 60M /dev/zero > small/filler; sleep 12");
}

#[test]
fn nor_does_one_during_which_it_starts_again() {
    outlast_a_shortage(&printer("45M"), "head -c 60M /dev/zero > small/filler; kill $farm; wait $farm || true; up");
}

#[test]
fn nor_does_a_shortage_of_inodes() {
    let take = "mkdir many small/filler; (cd many; seq 700 | xargs touch); (cd small/filler; seq 1400 | xargs touch)";
    outlast_a_shortage(&(shell("ls /many/700") + "files = { '/many' = 'many' }"), take);
}

#[test]
fn nor_does_one_of_inodes_during_which_it_starts_again() {
    let take = "mkdir many small/filler; touch $(seq -f many/%g 700) $(seq -f small/filler/%g 1400)
                kill $farm; wait $farm || true; up";
    outlast_a_shortage(&(shell("ls /many/700") + "files = { '/many' = 'many' }"), take);
}

#[test]
fn nor_does_a_long_shortage_cost_a_temporary_farm_one() {
    let scratch = Scratch::new();
    scratch.write("a.toml", format!("warp = 'off'\n{}", shell("sleep 12"))).write("e.toml", printer("45M"));
    let commands = "TMPDIR=$PWD/small lockstep run a.toml e.toml -j 1 --brief & run=$!
                    until ls -d small/*/host0/work/clusters/*; do kill -0 $run; sleep 0.1; done
                    head -c 60M /dev/zero > small/filler
                    seen() { ls small/*/host0/work/clusters >> seen; sort -u seen | wc -l; }
                    until [ $(seen) -gt 3 ]; do kill -0 $run; sleep 0.1; done
                    rm small/filler; wait $run";
    on_a_disk(&scratch, "100M", commands).exits(0);
}

#[test]
fn a_core_or_a_copy_that_does_not_fit_fails_only_its_caller() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    let program = "import os, time; x = os.urandom(60 << 20); open('/large', 'wb').write(x); time.sleep(99)";
    nodes.write("e.toml", verdict_member("m", &["python3", "-c", program]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "50s", "--fresh"]).ok();
    for words in [&["core", &id, "m", "2"][..], &["cp", &format!("{id}:m:/large"), "large"]] {
        let refused = nodes.lockstep(words);
        assert!(refused.stderr.contains("MiB for running clusters"), "{refused:?}");
    }
    assert_eq!(nodes.finish(&id)["outcome"], "pass");
}

#[test]
fn a_shortage_in_which_an_agent_first_starts_costs_no_episode() {
    let take = "kill $farm; wait $farm || true; rm -r small/farm; head -c 60M /dev/zero > small/filler; up";
    outlast_a_shortage(&printer("45M"), take);
}

#[test]
fn neither_a_look_nor_a_move_costs_a_paused_cluster_on_a_full_disk() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.write("e.toml", shell("seq 100000; sleep 100"));
    let source = nodes.lockstep(&["start", "e.toml", "--until", "50s", "--fresh"]).ok();
    let (copy, _other) = (nodes.lockstep(&["fork", &source, "--paused"]).ok(), nodes.agent("b", 1));
    let filler = fs::File::create(format!("/proc/{}/cwd/small/filler", agent.0.id()));
    std::io::copy(&mut std::io::repeat(0), &mut filler.unwrap()).unwrap_err();
    assert!(nodes.lockstep(&["save", &source, "saved"]).exits(3).stderr.contains("space"));
    assert!(nodes.lockstep(&["logs", &copy, "m"]).exits(3).stderr.contains("space"));
    assert_eq!([&source, &copy].map(|id| nodes.status(id)["state"].clone()), ["paused"; 2]);
    nodes.lockstep(&["drain", "small", "--wait"]).ok();
    for id in [&source, &copy] {
        assert_eq!(nodes.finish(id)["outcome"], "pass");
        assert_eq!(nodes.lockstep(&["logs", id, "m"]).ok().lines().count(), 100_000);
    }
}

#[test]
fn looks_at_forks_leave_the_disk_to_running_clusters() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.write("e.toml", shell("yes $(seq -s. 300) | head -c 3M; sleep 999"));
    let source = nodes.lockstep(&["start", "e.toml", "--until", "500s", "--fresh"]).ok();
    let (copy, whole) =
        (nodes.lockstep(&["fork", &source, "--paused"]).ok(), nodes.lockstep(&["logs", &source, "m"]).ok());
    let disk = format!("/proc/{}/cwd/small", agent.0.id());
    let free_bytes = || rustix::fs::statvfs(&disk).map(|it| it.f_bavail * it.f_frsize).unwrap();
    // The copy would fit, but not beside the reserve of 12 MiB.
    fs::write(format!("{disk}/filler"), vec![0; free_bytes() as usize - (8 << 20)]).unwrap();
    assert_eq!(nodes.status(&copy)["state"], "paused");
    assert!(nodes.lockstep(&["logs", &copy, "m"]).exits(3).stderr.contains("for running clusters"));
    assert!(free_bytes() > 7 << 20);
    fs::remove_file(format!("{disk}/filler")).unwrap();
    assert!(whole.len() >= 3 << 20 && nodes.lockstep(&["logs", &copy, "m"]).ok() == whole);
}

#[test]
fn evidence_leaves_room_for_the_verdict() {
    let scratch = Scratch::new();
    let dump = "mkdir /dev/shm/evidence; cd /dev/shm/evidence; echo kept > a; head -c 70M /dev/urandom > b";
    // It prints only in the fork.
    let noisy = "[[member]]\nname = 'noisy'\ncommand = ['sh', '-c', 'sleep 1; head -c 200M /dev/zero']\n";
    let on_failure = format!("on_failure = ['sh', '-c', 'sleep 30; {dump}']\n");
    scratch.write("e.toml", shell("echo ending; exit 1") + &on_failure + noisy);
    let commands = "TMPDIR=$PWD/small lockstep run e.toml -o small/out || cp -r small/out out";
    let said = on_a_disk(&scratch, "128M", commands).exits(0).stdout;
    assert!(said.contains("m exited with 1") && said.contains("evidence was not collected in full"), "{said}");
    assert_eq!([scratch.stdout("e", "m"), scratch.read("out/e/evidence/m/a")], ["ending\n", "kept\n"]);
}

#[test]
fn evidence_that_the_store_has_no_room_for_is_left_out() {
    let nodes = Nodes::new(1);
    let controller = "mkdir small && mount -t tmpfs -o size=48m none small && \
                      exec \"$0\" controller --listen $1 --data data --objects small/objects";
    let words = ["-rm", "sh", "-c", controller, BINARY, &nodes.controller_address(0)];
    let _controller = spawn(nodes.other_command("unshare", &words));
    nodes.leader(&[0]);
    let _agent = nodes.agent("a", 1);
    let dump = "mkdir /dev/shm/evidence; head -c 60M /dev/urandom > /dev/shm/evidence/dump";
    nodes.submit("batch", &(shell("echo ending; exit 1") + &format!("on_failure = ['sh', '-c', '{dump}']")), &[]);
    let report = &nodes.collect("batch", 1)[0];
    assert!(report["attempts"] == 1 && report["notices"].to_string().contains("had no room for it"), "{report}");
    assert_eq!(nodes.stdout("batch", "m"), "ending\n");
}

#[test]
fn an_idle_agent_trims_its_cache_to_its_capacity() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let mut agent = nodes.command(&["agent", "--name", "a", "--data", "a", "--cache", "64KiB"]);
    agent.env("XDG_CACHE_HOME", nodes.path("agents-own"));
    let agent = spawn(agent);
    nodes.await_host("a", "pid", agent.0.id());
    nodes.write("large", "x".repeat(1 << 20));
    nodes.write("e.toml", shell("sleep 100; test -s /large") + "files = { '/large' = 'large' }");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "50s", "--fresh"]).ok();
    let cached = || fs::read_dir(nodes.path("a/work/cache")).unwrap().count();
    assert_eq!(cached(), 1);
    assert_eq!(nodes.finish(&id)["outcome"], "pass");
    nodes.lockstep(&["rm", &id]).ok();
    eventually("the cache is trimmed", || (cached() == 0).then_some(()));
}
