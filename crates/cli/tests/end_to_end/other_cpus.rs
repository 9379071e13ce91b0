//! Replays on a CPU with other vector registers, which leaves other bytes in programs' memory.

use crate::support::{Farm, Scratch, programs::program_episode};
use lockstep_record::recording::Piece;
use serde_json::Value;

/// Makes the recording one of another CPU if it was of this one, and the other way round.
fn swap_cpus(scratch: &Scratch) {
    let folder = scratch.path("out/episode/recording");
    let whole = std::fs::read(folder.join("0")).unwrap();
    let (header, body) = whole.split_at(whole.iter().position(|byte| *byte == b'\n').unwrap());
    let mut piece: Piece = postcard::from_bytes(&body[1..]).unwrap();
    piece.members[0].register_sets ^= 1 << 5;
    piece.write(&folder, 0, str::from_utf8(header).unwrap().split_once(' ').unwrap().1).unwrap();
}

fn count_on_another_cpu(scratch: &Scratch, arguments: &[&str]) {
    scratch.compile("programs/littered_counter.c", &[]).run(&program_episode("1m", arguments), &[]).ok();
    swap_cpus(scratch);
}

#[test]
fn the_nearest_visit_stands_for_a_place() {
    let scratch = Scratch::new();
    scratch.compile("programs/busy_loops.c", &[]).run(&program_episode("1m", &["litter"]), &[]).ok();
    scratch.lockstep(&["replay", "out/episode"]).exits(3);
    swap_cpus(&scratch);
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_replay_that_takes_the_nearest_visit_says_so() {
    let scratch = Scratch::new();
    count_on_another_cpu(&scratch, &["apart", "print"]);
    scratch.check_replay("episode", &[]);
    assert_eq!(scratch.read("replays/episode/report.json").matches("other vector registers").count(), 1);
}

#[test]
fn visits_that_cannot_be_told_apart_are_a_difference() {
    let scratch = Scratch::new();
    count_on_another_cpu(&scratch, &["near"]);
    let said = scratch.lockstep(&["replay", "out/episode"]).exits(3).stdout;
    assert!(said.contains("did not come to the place") && said.contains("other vector registers"), "{said}");
}

#[test]
fn a_replay_that_cannot_undo_stores_does_not_go_back_to_a_visit() {
    let scratch = Scratch::new();
    scratch.compile("programs/two_counts.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    assert_eq!(scratch.stdout("episode", "guest"), "equal\n");
    swap_cpus(&scratch);
    let said = scratch.lockstep(&["replay", "out/episode"]).exits(3).stdout;
    assert!(said.contains("did not come to the place"), "{said}");
}

#[test]
fn a_run_that_went_on_from_another_cpus_recording_replays_on_that_cpu() {
    let farm = Farm::up(1);
    count_on_another_cpu(&farm, &["apart", "print"]);
    let went_on = farm.follow_recording_of(&farm.lockstep(&["replay", "out/episode", "--until", "50ms"]).ok());
    let digest = farm.lockstep(&["wait", &went_on, "--json"]).json()["digest"].take();
    assert_eq!(farm.replay_through_the_api(&went_on).json()["digest"], digest);

    let request: Value = serde_json::from_str(&farm.read("start")).unwrap();
    let upload = request["episode"]["follow"]["recording"]["stored"].as_str().unwrap();
    farm.shell(&format!("tar xf $(find farm/objects -name {upload}) --strip-components 1 -C out/episode/recording"));
    swap_cpus(&farm);
    assert_eq!(farm.lockstep(&["replay", "out/episode", "--json"]).json()["digest"], digest);
}
