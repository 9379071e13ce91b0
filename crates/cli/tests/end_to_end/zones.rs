//! Latencies between zones, and faults that hit a whole one.

use crate::support::{Scratch, TWO_HOSTS, members::*};

const ZONES: &str = "[zones]\neast = { west = '30ms', near = '2ms' }\nnear.east = '4ms'\n";

fn servers(script: &str) -> String {
    member("db", &["sh", "-c", script]) + "count = 4\nzone = ['west', 'near', 'east']\n"
}

#[test]
fn latencies_between_zones_lie_beneath_every_fault() {
    let probe = "import socket, time
def probe(nth):
    began = time.time()
    try: socket.create_connection((f'db{nth}', 1), 0.5)
    except ConnectionRefusedError: return int((time.time() - began) * 1000)
    except TimeoutError: return 0
for at in range(5, 50, 10):
    time.sleep(at - time.monotonic())
    print('{zone}', *map(probe, range(4)))";
    let planned = faults(&[
        (10, "link = { from = 'east', to = 'west', latency = '11ms' }"),
        (20, "link = { from = 'east', to = 'west' }"),
        (30, "kill = 'west'"),
        (40, "restart = 'west'"),
        (40, "partition = [['east'], ['near']]"),
    ]);
    let client = verdict_member("client", &["python3", "-c", probe]) + "zone = 'east'\n";
    let episode = format!("computing = 'free'\nlatency = '1ms'\n{ZONES}{}{client}{planned}", servers("sleep 1h"));
    on_one_host_and_on(2, &episode, |run| {
        let expected = [[60, 6, 2, 60], [70, 6, 2, 70], [60, 6, 2, 60], [0, 6, 2, 0], [60, 0, 2, 60]];
        assert_eq!(run.rows("episode", "client", "east"), expected);
        run.check_replay("episode", &[]);
    });
}

#[test]
fn a_search_by_zone_finds_the_replicas_that_share_one() {
    let judge = "import socket, time
def is_up(name):
    try: socket.create_connection((name, 1), 0.1)
    except OSError as error: return isinstance(error, ConnectionRefusedError)
for _ in range(200):
    assert is_up('db0') or is_up('db3') or is_up('db0')
    time.sleep(0.3)";
    let members = servers("sleep 1h") + &verdict_member("judge", &["python3", "-c", judge]);
    let sweep = "[[sweep]]\ncount = 9\nfaults = 3\nlasting = ['2s', '5s']\nactions = ['kill', 'partition']\n";
    let (scratch, episode) = (Scratch::new(), format!("seed = 1\nfork_at = '1s'\n{ZONES}{members}{sweep}"));
    scratch.run(&episode, TWO_HOSTS).exits(0);
    scratch.write("episode.toml", episode + "by_zone = true").find_failure("episode.toml", &[]);
    let report = scratch.report("episode.failure-1");
    let actions = report["faults"].as_array().unwrap().iter().map(|it| it["action"].as_str().unwrap());
    assert!(actions.take(2).eq([r#"kill = "db0""#, r#"kill = "db3""#]), "{report:#}");
    assert!(scratch.read("out/episode.failure-1/branch.toml").contains(r#"near = { east = "4ms" }"#));
    scratch.lockstep(&["check", "out/episode.failure-1/branch.toml"]).ok();
}

#[test]
fn a_wrong_or_ambiguous_zone_is_named() {
    for (more, why) in [
        (ZONES.replace("west", "wset"), "did you mean `west`?"),
        (faults(&[(1, "kill = 'wset'")]), "did you mean `west`?"),
        (member("west", &["true"]) + &faults(&[(1, "kill = 'west'")]), "`west` names a zone, and also other members"),
    ] {
        let refusal = Scratch::new().run(&(servers("true") + &judge(2) + &more), &[]).exits(2).stderr;
        assert!(refusal.contains(why), "{refusal}");
    }
}
