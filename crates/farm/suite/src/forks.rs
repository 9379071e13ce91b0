//! A fork for each test. One run lists the tests inside the cluster, and a second has a branch for each.

use crate::{copies_in, give, given, set_job};
use lockstep_episode::{Branch, Episode, Member, limits::MAX_NAME_BYTES};
pub use lockstep_suite_plan::Test;
use lockstep_suite_plan::{BRANCHES_PATH, JOB_VARIABLE, Job, LISTED_PATH, STARTED_PATH, TestName};
use serde::de::DeserializeOwned;
use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    path::Path,
};

/// Of the digest that tells two tests apart whose names come to the same.
const DIGEST_DIGITS: usize = 10;

/// Whether it asks for a fork for each test, and has not got them yet.
pub fn are_wanted(episode: &Episode) -> bool {
    let asks = |member: &Member| {
        let job = member.env.get(JOB_VARIABLE).and_then(|job| serde_json::from_str(job).ok());
        member.needs.suite.as_ref().is_some_and(|plan| plan.each) || job == Some(Job::Each)
    };
    !episode.is_derived() && episode.members.iter().any(asks)
}

fn tester(episode: &mut Episode) -> Option<&mut Member> {
    episode.members.iter_mut().find(|member| member.env.contains_key(JOB_VARIABLE))
}

/// The episode that only lists its tests. It has the same run up to the fork.
pub fn listing(episode: &Episode) -> Episode {
    let mut listing = Episode { branches: Vec::new(), sweeps: Vec::new(), ..episode.clone() };
    listing.faults.retain(|fault| !episode.after_setup && Some(fault.at_ns) <= episode.fork_at_ns);
    tester(&mut listing).into_iter().for_each(|member| set_job(member, &Job::List));
    listing.named(&format!("{}.listing", episode.name))
}

fn read_result<T: DeserializeOwned>(folder: &Path, path: &str) -> Option<T> {
    let members = fs::read_dir(folder.join("results")).ok()?.flatten();
    members
        .filter_map(|member| fs::read(member.path().join(&path[1..])).ok())
        .find_map(|json| serde_json::from_slice(&json).ok())
}

/// The one test that ran, by a run's folder of results.
pub fn test_of(folder: &Path) -> Option<Test> {
    read_result(folder, STARTED_PATH)
}

/// The test of each of its branches, if [`add`] has given it those.
pub fn tests_of_branches(episode: &Episode) -> Option<Vec<Test>> {
    let path = episode.members.iter().find_map(|member| given(member, BRANCHES_PATH.as_ref()))?;
    let mut table: BTreeMap<String, Test> = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    episode.branches.iter().map(|branch| table.remove(&branch.name)).collect()
}

/// Has each run of an episode run this test, whatever its branch is called.
pub fn pin(episode: &mut Episode, test: &Test) {
    tester(episode).into_iter().for_each(|member| set_job(member, &Job::Only(test.clone())));
}

/// Names that fit folders, and need no quotes in a shell. They differ, also where capitals do not count.
fn branch_names(tests: &[TestName], most_bytes: usize) -> Vec<String> {
    let has_several_programs = tests.iter().any(|test| test.program != tests[0].program);
    let plain = |TestName { program, name }: &TestName| {
        let whole = if has_several_programs && program != name { format!("{program} {name}") } else { name.clone() };
        let words = whole.split(|letter: char| !letter.is_alphanumeric() && !"-_.".contains(letter));
        let words = Vec::from_iter(words.map(|word| word.trim_matches('.')).filter(|word| !word.is_empty()));
        words.join("_")
    };
    let mut counts = HashMap::<_, usize>::new();
    tests.iter().for_each(|test| *counts.entry(plain(test).to_lowercase()).or_default() += 1);
    let name = |test: &TestName| {
        let plain = plain(test);
        if (1..=most_bytes).contains(&plain.len()) && counts[&plain.to_lowercase()] == 1 {
            return plain;
        }
        let digest = blake3::hash(format!("{test:?}").as_bytes()).to_hex();
        let kept = plain.floor_char_boundary(most_bytes.saturating_sub(DIGEST_DIGITS + 1));
        format!("{}+{}", &plain[..kept], &digest[..DIGEST_DIGITS])
    };
    tests.iter().map(name).collect()
}

/// Takes the results of the [`listing`]. Each branch that the episode has already becomes one for each test.
pub fn add(episode: &mut Episode, listed: &Path, cache: &Path) -> io::Result<()> {
    let tests = read_result::<Vec<Test>>(listed, LISTED_PATH).filter(|tests| !tests.is_empty());
    let tests = tests.ok_or_else(|| io::Error::other("the listing of its tests left no list"))?;
    let mut faulty = std::mem::take(&mut episode.branches);
    faulty.iter_mut().for_each(|branch| branch.name.insert(0, '.'));
    if faulty.is_empty() {
        faulty.push(Branch { name: String::new(), faults: Vec::new(), trunk: 0 });
    }
    let most_bytes = MAX_NAME_BYTES.saturating_sub(faulty.iter().map(|branch| branch.name.len()).max().unwrap_or(0));
    let names = branch_names(&Vec::from_iter(tests.iter().map(|test| test.id.clone())), most_bytes);
    let mut table = BTreeMap::new();
    for branch in &faulty {
        for (name, test) in names.iter().zip(&tests) {
            let name = format!("{name}{}", branch.name);
            episode.branches.push(Branch { name: name.clone(), ..branch.clone() });
            table.insert(name, test);
        }
    }
    let member = tester(episode).ok_or_else(|| io::Error::other("it has no [test]"))?;
    set_job(member, &Job::Branch);
    give(member, BRANCHES_PATH, copies_in(cache).file(&serde_json::to_vec(&table)?, 0o644)?)?;
    episode.validate().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;
    use proptest::{collection::btree_set, prelude::*, test_runner::RngSeed};

    #[test]
    fn a_plain_name_stays_and_others_stay_readable() {
        let names = ["TestPut", "tests/test_kv.py::test_put[1-a b]", "[sig-node] Pods should end [Conformance]"];
        let tests = names.map(|name| TestName { program: String::new(), name: name.into() });
        let expected = ["TestPut", "tests_test_kv.py_test_put_1-a_b", "sig-node_Pods_should_end_Conformance"];
        assert_eq!(branch_names(&tests, MAX_NAME_BYTES), expected);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn any_tests_get_branches_of_their_own(names in btree_set(("[./a]{0,2}", "[aA./ +\n\0é]{0,3}|é{50,70}[ab]|\\PC*"), 1..40)) {
            let tests = Vec::from_iter(names.into_iter().map(|(program, name)| TestName { program, name }));
            let names = branch_names(&tests, MAX_NAME_BYTES);
            prop_assert!(names.iter().map(|name| name.to_lowercase()).all_unique());
            let mut episode = Episode::new("e", vec![Member::new("test", ["run"])]);
            episode.branches.extend(names.into_iter().map(|name| Branch { name, faults: Vec::new(), trunk: 0 }));
            prop_assert_eq!(episode.validate(), Ok(()));
        }
    }
}
