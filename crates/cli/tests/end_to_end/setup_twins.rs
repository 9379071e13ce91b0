//! An episode that counts from set-up does what its twin in cluster time does.

use crate::support::{
    Scratch,
    members::{member, verdict_member},
};

/// It cannot start a second time. It prints whether it may ask for a quiet spell, which a replay must repeat.
const DATABASE: &str = r#"test -e /booted && exit 9; touch /booted; sync; ls /run/antithesis; sleep 2
echo '{"antithesis_setup": {"status": "complete"}}' > /run/lockstep/assertions; exec sleep 1000"#;

fn episode(fork_at: &str) -> String {
    let idle = member("web", &["sleep", "1000"]) + "count = 4\n";
    let members = member("db", &["sh", "-c", DATABASE]) + &idle + &verdict_member("driver", &["sleep", "60"]);
    format!("computing = 'free'\nseed = 1\nfork_at = '{fork_at}'\n{members}")
}

#[test]
fn a_search_shrinks_both_to_the_same_faults() {
    let sweep = "[[sweep]]\nactions = ['kill', 'freeze']\nfaults = 5\ngap = ['1s', '3s']\nlasting = ['1s', '3s']";
    let [twin, own] = ["2s", "setup_complete"].map(|fork_at| {
        let scratch = Scratch::new();
        scratch.write("e.toml", episode(fork_at) + sweep);
        let search = scratch.lockstep(&["search", "e.toml", "--first", "--jobs", "2", "--json"]).exits(1);
        let status: serde_json::Value = serde_json::from_str(search.stdout.lines().last().unwrap()).unwrap();
        ["faults", "shrunk"].map(|key| status["findings"][0][key].clone())
    });
    assert!(own == twin && own[0] != 0, "{own:?} {twin:?}");
}

#[test]
fn a_replay_tracks_set_up_as_its_run_did() {
    let scratch = Scratch::new();
    scratch.run(&episode("setup_complete"), &[]).ok();
    scratch.lockstep(&["replay", "out/episode"]).ok();
}
