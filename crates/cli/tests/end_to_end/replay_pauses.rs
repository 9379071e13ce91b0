//! A paused replay is compared with its run right up to the pause. An edit of the stored episode makes it differ.

use crate::support::{Farm, members::verdict_member};
use lockstep_record::recording::Piece;
use serde_json::{Value, json};

/// Its last member has too many lines for each to get a checkpoint. The one at 10.01 s is its 1,001st.
fn recorded() -> Farm {
    let script = "import os, time\nfor n in range(3000):\n time.sleep(0.01)\n if n != 9999: os.write(1, b'two' * (n == 1000) + b'\\n')";
    let members = verdict_member("quiet", &["sleep", "100"]) + &verdict_member("m", &["python3", "-c", script]);
    let farm = Farm::up(2);
    farm.write("episode.toml", format!("computing = 'free'\nseed = 1\nspread = 2\n{members}"));
    farm.lockstep(&["run", "episode.toml"]).exits(0);
    farm
}

/// A cluster time between that line and the next.
fn just_after_the_word(farm: &Farm) -> String {
    let logs = farm.lockstep(&["logs", "out/episode", "--json"]).exits(0).json_lines();
    let line = logs.iter().find(|line| line["text"] == "two").unwrap();
    format!("{}us", line["at_ns"].as_u64().unwrap() / 1000 + 5000)
}

#[test]
fn a_pause_finds_that_the_last_line_is_another_or_is_missing() {
    let farm = recorded();
    let until = just_after_the_word(&farm);
    let replay = |spread| farm.lockstep(&["replay", "out/episode", "--until", &until, "--spread", spread]);
    farm.shell("cp out/episode/episode.json as-run");
    for spread in ["1", "2"] {
        farm.shell("cp as-run out/episode/episode.json");
        assert!(!replay(spread).exits(0).stderr.contains("only up to"));
        for edit in ["s/two/owt/", "s/9999/1000/"] {
            farm.shell(&format!("sed {edit} as-run > out/episode/episode.json"));
            let stderr = replay(spread).exits(3).stderr;
            assert!(stderr.contains("what m printed and sent was the same at"), "{stderr}");
        }
    }
}

/// A member would have to print millions of lines to run out of notches, so they are taken from its recording.
#[test]
fn a_pause_past_the_last_notch_says_how_far_it_was_checked() {
    let farm = recorded();
    let folder = farm.path("out/episode/recording");
    let whole = std::fs::read(folder.join("1")).unwrap();
    let (header, body) = whole.split_at(whole.iter().position(|byte| *byte == b'\n').unwrap());
    let mut piece: Piece = postcard::from_bytes(&body[1..]).unwrap();
    let mut trail = json!(piece.members[0].trail);
    trail["notches"] = json!(lockstep_record::Trail::default())["notches"].take();
    piece.members[0].trail = serde_json::from_value(trail).unwrap();
    piece.write(&folder, 1, str::from_utf8(header).unwrap().split_once(' ').unwrap().1).unwrap();

    let replay = farm.lockstep(&["replay", "out/episode", "--until", "20s", "--spread", "2"]).exits(0);
    assert!(replay.stderr.contains("checked against its run only up to 19"), "{}", replay.stderr);
    let id = replay.stdout.trim();
    assert!(farm.lockstep(&["status", id]).stdout.contains("only up to 19"));
    assert!((19_900_000_000..20_000_000_000).contains(&farm.status(id)["checked_only_to_ns"].as_u64().unwrap()));
    let copy = farm.lockstep(&["fork", id, "--paused", "--json"]).exits(0).json_lines();
    assert_eq!((&copy[0]["state"], &copy[0]["checked_only_to_ns"]), (&json!("paused"), &Value::Null));
    farm.lockstep(&["resume", id, "--until", "50s"]).exits(0);
    assert_eq!(farm.status(id)["checked_only_to_ns"], Value::Null);
}
