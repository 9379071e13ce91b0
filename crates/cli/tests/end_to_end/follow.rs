//! A member's `follow`.

use crate::support::{Scratch, members::*};

fn following(script: &str, paths: &[&str]) -> String {
    format!("{}follow = {paths:?}\n", verdict_member("m", &["sh", "-ec", script]))
}

#[track_caller]
fn assert_followed(script: &str, paths: &[&str], expected: &[&str]) {
    let scratch = Scratch::new();
    scratch.run(&following(script, paths), &[]).exits(0);
    assert_eq!(Vec::from_iter(scratch.read("out/episode/m.stderr").lines()), expected);
}

#[test]
fn rotation_and_truncation_lose_no_line_and_repeat_none() {
    let script = "cd /tmp; exec 3> a.log; echo one >&3; mv a.log a.log.1; echo two >&3; echo three > a.log
        printf fo >> a.log; echo other > b.txt; echo ur >> a.log; printf cut >> a.log; : > a.log; echo five >> a.log
        rm a.log.1; echo six >&3; printf own >&2; printf last >> a.log";
    let said = ["one", "two", "three", "four", "cut", "five", "six", "last"].map(|text| format!("[/tmp/a.log] {text}"));
    let mut expected = Vec::from_iter(said.iter().map(String::as_str));
    expected.insert(7, "own");
    assert_followed(script, &["/tmp/*.log*"], &expected);
}

#[test]
fn files_are_found_through_later_folders_links_mounts_and_namespaces() {
    let script = "mkdir -p /pods/a/b /links /mem /low /up /work /over /inside /deep/x/y
        echo early > /pods/a/b/0; ln -s ../pods/a/b/0 /links/pod.log; mv /pods/a/b/0 /pods/a/b/1; echo rotated > /pods/a/b/0
        echo moved > /pods/draft; mv /pods/draft /links/new.log
        mount -t tmpfs none /mem; echo mounted > /mem/log
        mount -t overlay none /over -o lowerdir=/low,upperdir=/up,workdir=/work; mkdir /over/d; echo layered > /over/d/log
        unshare -m sh -c 'mount --bind /links /inside; echo contained > /inside/own.log'
        ln -s /deep /deep/x/loop; ln -s ring.log /links/ring.log; echo deep > /deep/x/y/log";
    let expected = [
        "[/links/pod.log] early",
        "[/links/pod.log] rotated",
        "[/links/new.log] moved",
        "[/mem/log] mounted",
        "[/over/d/log] layered",
        "[/links/own.log] contained",
        "[/deep/x/y/log] deep",
    ];
    assert_followed(script, &["/links/*.log", "/mem/log", "/over/*/log", "/deep/**/log", "/proc/*/stat"], &expected);
}

#[test]
fn a_folder_that_moves_is_followed_only_where_it_matches() {
    let script = "mkdir -p /logs/a/in /away; cd /logs; echo one > a/in/1; mv a b; echo two > b/in/2
        mv b /away; echo unseen > /away/b/in/3; rm /away/b/in/3; ln -s /away/b c; ln -s c d; rm c; ln -s /away/b e
        echo three > e/in/4; ln -s /later f; mkdir -p /later/in; echo four > /later/in/5";
    let expected = ["[/logs/a/in/1] one", "[/logs/b/in/2] two", "[/logs/e/in/4] three", "[/logs/f/in/5] four"];
    assert_followed(script, &["/logs/*/in/*"], &expected);
}

/// Searching all of it at each change would take many minutes.
#[test]
fn many_logs_and_looping_links_cost_little() {
    let script = "mkdir /logs; cd /logs; for name in a b c d e f g h; do ln -s . $name; done
        for n in $(seq 10000); do echo $n > $n.log; done";
    let scratch = Scratch::new();
    scratch.run(&following(script, &["/logs/*.log", "/logs/**/*/*/*/*/*/*.log"]), &["--real-limit", "1m"]).exits(0);
    assert_eq!(scratch.read("out/episode/m.stderr").lines().count(), 10_000);
}

#[test]
fn lines_go_on_through_a_fork_and_a_restart_and_are_in_logs_summaries_and_replays() {
    let script = "printf 'boot ' >> /var/log/app; sleep 2; cat /run/lockstep/branch >> /var/log/app; sleep 2; exit 1";
    let branches = "[[branch]]\nname = 'calm'\n[[branch]]\nname = 'hit'\nfault = [{ at = '3s', restart = 'm', lose_unsynced = false }]";
    let scratch = Scratch::new();
    let run = scratch.run(&format!("fork_at = '1s'\n{}{branches}", following(script, &["/var/log/app"])), &[]).exits(1);
    assert!(run.stdout.contains("| [/var/log/app] boot calm"), "{run:?}");
    assert_eq!(scratch.read("out/episode.calm/m.stderr"), "[/var/log/app] boot calm\n");
    assert_eq!(scratch.lockstep(&["logs", "out/episode.hit"]).ok().matches("| [/var/log/app] boot hit").count(), 2);
    scratch.lockstep(&["replay", "out/episode.hit", "--out", "again"]).exits(1);
    assert_eq!(scratch.read("again/episode.hit/m.stderr"), scratch.read("out/episode.hit/m.stderr"));
}

#[test]
fn following_changes_nothing_that_a_guest_sees_and_needs_no_warp() {
    let script = "mkdir /l; mount -t tmpfs -o strictatime none /l; mkdir /l/d; ln -s d /l/link
        for n in 1 2 3; do date +%s.%N >> /l/d/$n; sleep 60; done; stat -c '%i %x %y' /l /l/* /l/d/*; cat /l/d/*; head -c9 /dev/urandom | base64";
    let [with, without] = [&["/l/link/*", "/usr/*/*.log"][..], &[]].map(|paths| {
        let scratch = Scratch::new();
        let settings = "computing = 'free'\nseed = 1\ndate = '2030-01-01T00:00:00Z'\n";
        scratch.run(&(settings.to_owned() + &following(script, paths)), &[]).exits(0);
        assert_eq!(scratch.read("out/episode/m.stderr").lines().count(), if paths.is_empty() { 0 } else { 3 });
        (scratch.stdout("episode", "m"), scratch.report("episode")["warps"].clone())
    });
    assert_eq!(with, without);
}

#[test]
fn a_search_sees_followed_lines() {
    let script = "for step in compacting repairing serving; do echo $step >> /tmp/log; sleep 1; done";
    let sweep =
        "seed = 1\ncomputing = 'free'\nsweep = [{ faults = 1, actions = ['freeze'], lasting = ['1s', '2s'] }]\n";
    let [with, without] = [&["/tmp/log"][..], &[]].map(|paths| {
        let scratch = Scratch::new();
        let members =
            format!("{}follow = {paths:?}\n{}", member("m", &["sh", "-c", &format!("{script}; sleep 1h")]), judge(9));
        scratch.write("episode.toml", format!("{sweep}{members}"));
        scratch.lockstep(&["search", "episode.toml", "--branches", "40", "--jobs", "2", "--json"]).json()["signs"]
            .as_u64()
            .unwrap()
    });
    assert!(with >= without + 3, "{with} signs against {without}");
}
