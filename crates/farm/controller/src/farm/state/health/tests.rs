use super::*;
use lockstep_api::Record;
use rand::{Rng, SeedableRng, rngs::StdRng};

const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const SEQ: &str = "/usr/bin/seq";

fn farm(speeds: &[u64]) -> Vec<Peer<'static>> {
    NAMES.iter().zip(speeds).map(|(name, speed)| Peer { name, build: "", speed: *speed }).collect()
}

/// Each letter is a host.
fn census(have: &str, lack: &str) -> Census {
    let [have, lack] = [have, lack].map(|names| names.chars().map(String::from).collect());
    Census { have, lack }
}

fn closed(health: &Health) -> String {
    NAMES.into_iter().filter(|name| health.why_closed(name).is_some()).collect()
}

#[test]
fn a_host_is_closed_only_if_most_hosts_have_what_it_lacks() {
    let ruling =
        |hosts, have, lack| Health::default().judge_file(&farm(&vec![1; hosts]), "a", SEQ, &census(have, lack), 0);
    assert_eq!(ruling(3, "bc", "a"), Ruling::Closed("lacks /usr/bin/seq, unlike 2 of the 3 hosts".into()));
    assert!(matches!(ruling(5, "cde", "ab"), Ruling::Closed(_)));
    // A change that calls what no host has, and a path that only guests cannot reach.
    assert_eq!([ruling(3, "", "abc"), ruling(3, "abc", "")], [Ruling::Sound, Ruling::Sound]);
    // Two hosts, an even split, a host with more than the rest, and hosts that did not answer.
    for (hosts, have, lack) in [(2, "b", "a"), (4, "cd", "ab"), (5, "e", "abcd"), (5, "de", "a")] {
        assert!(matches!(ruling(hosts, have, lack), Ruling::Doubted(_)), "{have} against {lack}");
    }
}

#[test]
fn a_closed_host_opens_once_it_is_like_the_others_and_not_while_they_are_away() {
    let stays = |hosts: usize, have, lack| {
        let mut health = Health::default();
        health.judge_file(&farm(&[1; 3]), "a", SEQ, &census("bc", "a"), 0);
        health.judge_speeds(&farm(&[1; 3]), 0);
        health.judge_file(&farm(&vec![1; hosts]), "a", SEQ, &census(have, lack), 0);
        closed(&health) == "a"
    };
    assert!(stays(1, "", "a") && stays(2, "b", "a") && stays(3, "", "a") && stays(3, "", "ab"));
    assert!(!stays(1, "a", "") && !stays(3, "abc", "") && !stays(3, "", "abc"));

    let mut health = Health::default();
    let mut closed_at = |speeds: &[u64]| (health.judge_speeds(&farm(speeds), 0), closed(&health)).1;
    let steps: [&[u64]; 6] = [&[35, 100, 100], &[30, 100, 100], &[35, 100, 100], &[35], &[35, 0, 0], &[45, 100, 100]];
    assert_eq!(steps.map(&mut closed_at), ["", "a", "a", "a", "a", ""]);
}

#[test]
fn speeds_are_compared_only_within_a_build() {
    let (mut health, mut peers) = (Health::default(), farm(&[10, 100, 100]));
    peers[0].build = "another";
    assert!(health.judge_speeds(&peers, 0).is_empty());
}

#[test]
fn only_the_verdicts_that_a_finding_may_have_swayed_get_a_notice() {
    let is_noticed = |health: &Health, host: &str, ended_at_s, speed, compared_hosts| {
        let report = Report::new("e".into(), &Record::default(), [("m".into(), host.into())].into(), Vec::new());
        let host_speeds = [(host.into(), speed)].into();
        let mut report = Report { ended_at_s: Some(ended_at_s), host_speeds, compared_hosts, ..report };
        health.add_notices(&mut report);
        !report.host_notices.is_empty()
    };
    let (mut slow, mut lacking) = (Health::default(), Health::default());
    slow.judge_speeds(&farm(&[10, 100, 100]), 1000);
    assert!(is_noticed(&slow, "a", 995, 100, 3) && is_noticed(&slow, "a", 5, 10, 1));
    assert!(!is_noticed(&slow, "a", 900, 100, 3) && !is_noticed(&slow, "a", 1001, 100, 3));
    lacking.judge_file(&farm(&[1; 3]), "a", SEQ, &census("bc", "a"), 1000);
    lacking.forget(|_| false, 1000);
    assert!(is_noticed(&lacking, "a", 5, 1, 1) && !is_noticed(&lacking, "a", 5, 1, 3));
    assert!(!is_noticed(&lacking, "b", 5, 1, 1));
    lacking.forget(|_| false, 1001);
    assert!(!is_noticed(&lacking, "a", 5, 1, 1));
}

#[test]
fn a_host_that_miscomputes_is_closed_however_long_it_has_been_away() {
    let mut health = Health::default();
    assert!(health.convict(&farm(&[1; 3]), "a", ClusterId(0xabc), 2, 1000));
    health.forget(|_| false, u64::MAX);
    assert!(!health.why_closed("a").unwrap().why.contains("abc"));
}

/// Hosts of random speeds that lack random files, some of which do not answer, under leaders that come and go.
#[test]
fn whatever_hosts_lack_most_stay_open_and_none_is_closed_without_cause() {
    for seed in 0..2000 {
        let (rng, mut health, mut stored) = (&mut StdRng::seed_from_u64(seed), Health::default(), BTreeMap::new());
        let (hosts, slow_share, lacking_share) = (rng.random_range(1..=12), rng.random::<f64>(), rng.random::<f64>());
        let is_slow = Vec::from_iter((0..hosts).map(|_| rng.random_bool(slow_share.powi(2))));
        let lacks = [(); 6].map(|()| Vec::from_iter((0..hosts).map(|_| rng.random_bool(lacking_share.powi(2)))));
        for _ in 0..40 {
            // Healthy hosts differ by a factor of two, and the others are five times slower than any of those.
            let speed =
                |is_slow: &bool| if *is_slow { rng.random_range(100..=200) } else { rng.random_range(1000..=2000) };
            let peers = farm(&Vec::from_iter(is_slow.iter().map(speed)));
            health.judge_speeds(&peers, 0);
            let (file, host, mut census) = (rng.random_range(0..6), rng.random_range(0..hosts), Census::default());
            for (name, lacks) in NAMES.iter().zip(&lacks[file]).filter(|_| rng.random_bool(0.9)) {
                if *lacks { &mut census.lack } else { &mut census.have }.insert((*name).to_owned());
            }
            if lacks[file][host] {
                health.judge_file(&peers, NAMES[host], &file.to_string(), &census, 0);
            }
            stored.extend(health.take_changes());
            let successor = Health::new(stored.clone());
            assert_eq!(closed(&successor), closed(&health), "seed {seed}");
            health = if rng.random_bool(0.1) { successor } else { health };

            let count = closed(&health).len();
            assert!(2 * count < hosts, "seed {seed}");
            let is_odd = |all: &[bool], host: usize| all[host] && 2 * all.iter().filter(|it| **it).count() < hosts;
            for (host, name) in NAMES.iter().enumerate().take(hosts) {
                match health.why_closed(name).map(|finding| &finding.flaw) {
                    Some(Flaw::Lacks(file)) => {
                        assert!(is_odd(&lacks[file.parse::<usize>().unwrap()], host), "seed {seed}")
                    }
                    Some(flaw) => assert!(*flaw == Flaw::Slow && is_odd(&is_slow, host), "seed {seed}"),
                    None => assert!(!is_odd(&is_slow, host) || 2 * (count + 1) >= hosts, "seed {seed}"),
                }
            }
        }
    }
}
