//! A backup that exits with 0 has all that its farm names.

use crate::support::{
    Farm, eventually,
    nodes::{leaver, napper},
};

#[test]
fn a_backup_names_whatever_the_store_has_lost() {
    let farm = Farm::up(1);
    let with_file = |name| napper("e", 0.0, 0) + &format!("files = {{ '/file' = '{name}' }}\n");
    for name in ["queued", "ended", "paused"] {
        farm.write(name, format!("file of the {name}"));
    }
    farm.run(&with_file("queued"), &["--batch", "plain", "--keep-passes", "report"]).ok();
    farm.run(&leaver("large", 1 << 20, 0), &["--batch", "large"]).ok();
    let ended = farm.start(&with_file("ended"), &[]);
    farm.lockstep(&["wait", &ended]).ok();
    let paused = farm.start(&with_file("paused"), &["--until", "0s"]);
    farm.write("fails.toml", napper("fails", 0.0, 1) + "[[member]]\nname = 'other'\ncommand = ['true']");
    let search = farm.lockstep(&["search", "fails.toml", "--first", "--batch", "search", "--json"]).exits(1).stdout;
    let search: serde_json::Value = serde_json::from_str(&search).unwrap();
    let finding = search["findings"][0]["cluster"].as_str().unwrap();
    let is_packed = || !farm.shell("grep -rls chunk/plain/ farm/objects/state || true").is_empty();
    eventually("the verdicts are packed", || is_packed().then_some(()));
    farm.up.signal(rustix::process::Signal::STOP);

    let back_up_after = |loss: &str| {
        farm.shell(&format!("rm -rf copy backup; cp -a farm/objects copy; cd copy/v1; {loss}"));
        farm.lockstep(&["backup", "--objects", "copy", "backup"])
    };
    back_up_after("true").ok();
    for (loss, owner) in [
        ("rm $(grep -l 'file of the queued' files/*)", "batch plain"),
        ("echo >> $(grep -l 'file of the ended' files/*)", &ended),
        ("rm $(grep -l 'file of the paused' files/*)", &paused),
        ("rm $(grep -l '\"large\"' files/*)", "batch large"),
        ("rm -r batches/plain-*", "batch plain"),
        ("rm -r batches/search-*", "batch search"),
        ("find results -size +1000k -delete", "batch large"),
        (&format!("rm -r results/{ended}"), &ended),
        (&format!("rm -r results/{finding}"), "batch search"),
    ] {
        let said = back_up_after(loss).exits(3).stderr;
        assert!(said.contains(owner) && said.lines().count() == 2, "{loss}: {said}");
    }
}

#[test]
fn a_backup_is_kept_apart_from_its_store() {
    let farm = Farm::up(0);
    farm.shell("ln -s farm/objects link");
    for place in ["farm/objects/v1/new", "link/new", "none/../farm/objects/new", "farm"] {
        assert!(farm.lockstep(&["backup", "--data", "farm", place]).exits(2).stderr.contains("inside the farm's"));
    }
    assert_eq!(farm.shell("find . -name new"), "");
    farm.lockstep(&["backup", "--data", "farm", "farm/objects-monday"]).ok();
}

#[test]
fn a_backup_reads_each_result_to_its_seal_and_replaces_no_intact_one() {
    let farm = Farm::up(1);
    farm.run(&leaver("large", 1 << 20, 0).replace("echo woke", "sleep 60"), &["--batch", "large", "--keep-warps"]).ok();
    farm.lockstep(&["backup", "--data", "farm", "whole"]).ok();
    farm.shell("cp -a farm/objects/v1/results intact");
    for harm in ["rm warps-*", "echo >> $(ls warps-*)", "truncate -s -100 output-*"] {
        farm.shell(&format!("rm -rf backup; cd farm/objects/v1/results/*; {harm}"));
        assert!(farm.lockstep(&["backup", "--data", "farm", "backup"]).exits(3).stderr.contains("batch large"));
        farm.shell("cp -a intact/. farm/objects/v1/results");
    }
    farm.lockstep(&["restore", "--data", "farm", "backup"]).ok();
    farm.lockstep(&["collect", "large", "--out", "again"]).ok();
}

#[test]
fn a_url_is_not_taken_for_a_folder() {
    let farm = Farm::up(0);
    for place in ["gs://bucket/monday", "S3://bucket/monday", "s3:/bucket/monday", "s3:bucket", "s3://"] {
        assert!(farm.lockstep(&["backup", "--data", "farm", place]).exits(2).stderr.contains("s3://BUCKET/PREFIX"));
    }
}
