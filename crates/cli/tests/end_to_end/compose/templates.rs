//! Test templates and quiet spells.

use super::{SETUP, service};
use crate::support::{REPEATABLE, Scratch, repository};
use serde_json::json;
use std::collections::BTreeSet;

/// A `db`, and a `client` with these commands, which is exempt from all faults.
fn with_commands(commands: &[(&str, &str)]) -> Scratch {
    let scratch = Scratch::new();
    commands
        .iter()
        .for_each(|(name, script)| _ = scratch.write(&format!("t/{name}"), format!("#!/bin/sh -e\n{script}")));
    scratch.shell("chmod -R +x t");
    let keys = json!({"volumes": ["./t:/opt/antithesis/test/v1"], "labels": ["com.antithesis.exclude_from_faults=network,kill,pause,stop"]});
    let client = service(&format!("sleep 3; {SETUP}; sleep 1d"), keys);
    scratch.compose(json!({"services": {"client": client, "db": service("sleep 1d", json!({}))}}));
    scratch
}

#[test]
fn each_kind_of_command_runs_when_it_may() {
    let kinds =
        ["first", "parallel_driver", "serial_driver", "singleton_driver", "anytime", "eventually", "finally", "helper"];
    let commands = kinds.map(|kind| (format!("main/{kind}_x"), format!("echo + {kind}; sleep 1; echo - {kind}")));
    let mut commands = Vec::from_iter(commands.iter().map(|(name, script)| (name.as_str(), script.as_str())));
    commands.push(("other/singleton_driver_y", "echo other"));
    let scratch = with_commands(&commands);
    scratch
        .with_images(&["run", "c.yaml", "--duration", "8s", "--repeat", "40", "--seed", "1", "--computing", "free"])
        .exits(0);
    let mut seen = BTreeSet::new();
    for said in (0..40).map(|nth| scratch.stdout(&format!("c-{nth}"), "client")).filter(|said| said != "other\n") {
        assert!(said.starts_with("+ first\n- first\n") && said.matches("first").count() == 2, "{said}");
        assert!(said.ends_with("+ finally\n- finally\n") || said.ends_with("+ eventually\n- eventually\n"), "{said}");
        assert!(!said.contains("singleton") || said.matches("driver").count() == 2, "{said}");
        let mut running = Vec::<&str>::new();
        for (sign, kind) in said.lines().map(|line| line.split_once(' ').unwrap()) {
            if sign == "-" {
                running.remove(running.iter().position(|other| *other == kind).unwrap());
                continue;
            }
            seen.extend(
                running.iter().filter(|other| other.ends_with("driver")).map(|other| format!("{kind} in {other}")),
            );
            seen.insert(kind.to_owned());
            running.push(kind);
        }
    }
    let (overlaps, ran): (Vec<_>, Vec<_>) = seen.iter().map(String::as_str).partition(|it| it.contains(" in "));
    assert_eq!(BTreeSet::from_iter(ran), BTreeSet::from_iter(kinds[..7].iter().copied()));
    let overlaps = BTreeSet::from_iter(
        overlaps.iter().map(|it| it.split_once(" in ").filter(|it| !it.0.ends_with("driver")).map_or(*it, |it| it.0)),
    );
    assert_eq!(overlaps, ["anytime", "eventually", "parallel_driver in parallel_driver"].into());
}

#[test]
fn a_command_that_fails_or_hangs_is_named() {
    for (script, reason) in [
        ("exit 3", "the test command t/singleton_driver_x of client exited with 3"),
        ("sleep 1d", "the test command t/singleton_driver_x had not ended at the limit of 1h"),
    ] {
        let scratch = with_commands(&[("t/singleton_driver_x", script)]);
        scratch.with_images(&["run", "c.yaml"]).exits(1);
        assert_eq!(scratch.report("c")["reason"], reason);
    }
}

#[test]
fn a_quiet_spell_undoes_faults_and_holds_off_new_ones() {
    let scratch =
        with_commands(&[("t/singleton_driver_x", "sleep 2; $ANTITHESIS_STOP_FAULTS 10; ping -c 1 db; sleep 30")]);
    let episode = |optional| {
        let faults = "{at = '1001ms', kill = 'db'}, {at = '1s', partition = [['db'], ['client']]}, {at = '20s', restart = 'db'}, {at = '25s', restart = 'db'}";
        scratch.write(
            "e.toml",
            format!("compose = 'c.yaml'\nfault = [{faults}, {{at = '5s', freeze = 'db', optional = {optional}}}]"),
        )
    };
    episode(true).passes_anywhere("e.toml");
    assert_eq!(Vec::from_iter(scratch.times_of("e", "db booted").iter().map(|at| *at as u64)), [0, 5, 28]);
    episode(false).with_images(&["run", "e.toml"]);
    assert_eq!(scratch.report("e")["outcome"], "incomplete");
}

#[test]
fn the_example_passes_and_a_search_finds_what_it_loses_without_flushes() {
    let (scratch, folder) = (Scratch::new(), repository("examples/compose"));
    scratch.shell(&format!("'{}/images.sh' images", folder.display()));
    let file = &format!("{}/docker-compose.yaml", folder.display());
    let table = scratch.with_images(&["run", file, "--duration", "3s", "--repeat", "2"]).ok();
    let table = Vec::from_iter(table.split_whitespace()).join(" ");
    assert!(table.contains("0 0 2 0 sometimes an increment goes unanswered 2 0 0 0 always"), "{table}");
    let flags = ["--set", "FSYNC=everysec", "--duration", "12s", "--first"];
    let said = scratch.with_images(&[&["search", file], &flags[..], REPEATABLE].concat()).exits(1).stdout;
    assert!(said.contains("every acknowledged increment is counted"), "{said}");
    scratch.lockstep(&["replay", "out/docker-compose.failure-1"]).exits(1);
    scratch.lockstep(&["run", "out/docker-compose.failure-1/branch.toml", "--out", "again"]).exits(1);
}

#[test]
fn a_template_that_checked_nothing_is_no_pass() {
    for name in ["t/paralel_driver_x", "parallel_driver_x", "t/finally_x"] {
        let scratch = with_commands(&[(name, "true")]);
        scratch.with_images(&["run", "c.yaml"]);
        assert_eq!(scratch.report("c")["outcome"], "incomplete", "{name}");
    }
    for driver in ["t/singleton_driver_x", "t/serial_driver_x"] {
        let scratch = with_commands(&[(driver, "sleep 10"), ("t/finally_x", "false")]);
        for (optional, outcome) in [(false, "incomplete"), (true, "fail")] {
            let episode =
                format!("compose = 'c.yaml'\nfault = [{{at = '5s', restart = 'client', optional = {optional}}}]");
            scratch.write("e.toml", episode).with_images(&["run", "e.toml"]);
            assert_eq!(scratch.report("e")["outcome"], outcome, "{driver}");
        }
    }
}

#[test]
fn the_table_has_the_assertions_of_python_sources_that_never_ran() {
    let (scratch, source) =
        (Scratch::new(), |name| format!("from antithesis.assertions import *\nreachable({name:?})"));
    scratch.write("images/box/app/a.py", source("in the image")).write("given/b.py", source("in a mount"));
    scratch.write("images/box/lib/python3.11/site-packages/c.py", source("in a library"));
    scratch.compose(json!({"services": {"a": service("true", json!({"volumes": ["./given:/g"]}))}}));
    let table =
        Vec::from_iter(scratch.run_with("c.yaml", &["--verdict=a", "--duration=1m"]).ok().split_whitespace()).join(" ");
    let rows = "0 0 0 1 reachable in a mount 0 0 0 1 reachable in the image";
    assert!(table.contains(rows) && !table.contains("in a library"), "{table}");
    assert_eq!(scratch.report("c")["assertions"][1]["location"], "/app/a.py:2");
}

#[test]
fn a_command_that_fails_is_one_failure() {
    let scratch = with_commands(&[("t/singleton_driver_x", "exit 3")]);
    scratch.with_images(&["run", "c.yaml"]).exits(1);
    assert_eq!(scratch.report("c")["failures"].as_array().unwrap().len(), 1);
}

#[test]
fn a_quiet_spell_puts_dates_right() {
    let script = "at() { echo $(($(date +%s) - began)); }; began=$(date +%s); sleep 3; at; $ANTITHESIS_STOP_FAULTS 5; sleep 1; at; sleep 20; at";
    let scratch = with_commands(&[("t/singleton_driver_x", script)]);
    let episode = |faults: &str| {
        scratch.write(
            "e.toml",
            format!("compose = 'c.yaml'\ncomputing = 'free'\ndate = '2027-01-01T00:00:00Z'\nfault = [{faults}]"),
        )
    };
    let clock = |at: u32, keys: &str| format!("{{at = '{at}s', clock = {{member = 'client', {keys}}}}}");
    for (faults, ahead) in [
        (clock(1, "ahead = '1h'"), 3600),
        (clock(1, "drift = 9"), 18),
        (clock(1, "behind = '1m'") + "," + &clock(15, "ahead = '1m'"), -60),
    ] {
        episode(&faults).passes_anywhere("e.toml");
        let said = scratch.read("out/e/client.stdout");
        let seconds = Vec::from_iter(said.lines().filter_map(|line| line.rsplit(' ').next()?.parse::<i64>().ok()));
        assert!(seconds.ends_with(&[3 + ahead, 4, 24]), "{faults}: {said}");
    }
    episode("{at = '1s', kill = 'db'}, {at = '2s', clock = {member = 'db', ahead = '1h'}}")
        .with_images(&["run", "e.toml"])
        .exits(1);
    assert!(scratch.report("e")["reason"].to_string().contains("took it back while the member was off"));
}

#[test]
fn a_record_has_the_quiet_spells_for_a_search_to_go_by() {
    let scratch = with_commands(&[
        ("t/first_x", "sleep 2"),
        ("t/singleton_driver_x", "sleep 2; $ANTITHESIS_STOP_FAULTS 10; sleep 30"),
    ]);
    scratch.with_images(&[&["run", "c.yaml", "--duration", "20s"], crate::support::TWO_HOSTS].concat()).ok();
    let file: serde_json::Value = scratch.read("out/c/record.json").parse().unwrap();
    let spells_ns: Vec<[u64; 2]> = serde_json::from_value(file["record"]["quiet_ns"].clone()).unwrap();
    let seconds = Vec::from_iter(spells_ns.iter().flatten().map(|at_ns| at_ns / 1_000_000_000));
    assert!(seconds.starts_with(&[3, 5, 7, 17]), "{seconds:?}");
}

#[test]
fn a_step_of_the_date_outlasts_a_spell_in_an_episode_that_0ff946fc_stored() {
    let script = "sleep 3; before=$(date +%s); $ANTITHESIS_STOP_FAULTS 5; sleep 1; [ $(date +%s) -ge $before ]";
    let scratch = with_commands(&[("t/singleton_driver_x", script)]);
    scratch.write("e.toml", "compose = 'c.yaml'\nfault = [{at = '1s', clock = {member = 'client', ahead = '1h'}}]");
    scratch.with_images(&["run", "e.toml"]).exits(1);
    let episode: lockstep_episode::Episode = serde_json::from_str(&scratch.read("out/e/episode.json")).unwrap();
    scratch.write("out/e/stored.toml", lockstep_episode::Episode { upgraded_from: Some(4), ..episode }.to_toml());
    scratch.lockstep(&["run", "out/e/stored.toml", "--out", "stored"]).ok();
}
