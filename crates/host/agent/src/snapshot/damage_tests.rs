//! Real snapshots, damaged at random and then restored and run.
//! `LOCKSTEP_DAMAGES` says how many of each kind to try, from the seed `LOCKSTEP_SEED` on.

use super::*;
use crate::{Answer, Command, Host, HostConfig, Part, PartSpec, RestoreAs, State};
use ciborium::Value;
use lockstep_record::{Outcome, Record};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::{os::unix::fs::FileExt, time::Duration};
use tempfile::TempDir;

const KEY: Key = Key([7; 32]);
const LEASE_MS: u64 = 600_000;
const SAVED_AT_NS: u64 = 1_000_000_000;
/// It is saved with faults in force and to come, packets on their way and withheld, output past its cap, and a check half written.
const EPISODE: &str = r#"
name = "e"
limit = "4s"
real_limit = "20s"
seed = 1
fork_at = "1s"
computing = "free"
pcap = true
fault = [
    { at = "100ms", link = { from = "judge", to = "echo", latency = "70ms", jitter = "5ms", loss = 0.1, bandwidth = "1Mbit/s" } },
    { at = "200ms", partition = [["echo"], ["cold"]] },
    { at = "300ms", restart = "cold" },
    { at = "500ms", freeze = "cold" },
    { at = "1200ms", thaw = "cold" },
    { at = "1300ms", heal = true },
    { at = "1400ms", restart = "cold" },
    { at = "1500ms", link = { from = "judge", to = "echo" } },
]
[[member]]
name = "echo"
command = ["sleep", "9"]
[[member]]
name = "cold"
command = ["sleep", "9"]
[[member]]
name = "late"
start = "1100ms"
command = ["true"]
[[member]]
name = "judge"
verdict = true
output = "1KiB"
command = ["bash", "-c", '''
exec 3> $ANTITHESIS_SDK_LOCAL_OUTPUT
printf '{"event": ' >&3
for ((round = 0; round < 10; round++)); do
    echo > /dev/udp/10.0.0.1/9; echo > /dev/udp/10.0.0.2/9; printf '%300s\n' $EPOCHREALTIME; sleep 0.19
done
echo '1}' >&3''']
"#;

struct Bench {
    host: Host,
    folder: TempDir,
    episode: Episode,
}

fn rounds(usual: u64) -> impl Iterator<Item = (u64, SmallRng)> {
    let number = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    (number("LOCKSTEP_SEED", 0)..)
        .take(number("LOCKSTEP_DAMAGES", usual) as usize)
        .map(|seed| (seed, SmallRng::seed_from_u64(seed)))
}

/// The wait only ends a test that would hang, and the sender is gone if the shard's thread has panicked.
async fn ending(part: Part) -> Box<Record> {
    let mut states = part.state();
    let ended = tokio::time::timeout(Duration::from_secs(300), states.wait_for(|it| matches!(it, State::Ended(_))));
    let State::Ended(record) = ended.await.unwrap().unwrap().clone() else { unreachable!() };
    part.remove().await;
    record
}

fn verdict(record: &Record) -> (Option<Outcome>, Vec<Option<String>>) {
    (record.outcome, record.members.iter().map(|member| member.digest.clone()).collect())
}

fn file_of(bytes: &[u8]) -> File {
    tempfile::tempfile().and_then(|file| file.write_all_at(bytes, 0).map(|()| file)).unwrap()
}

impl Bench {
    /// With a snapshot, and how its source ended.
    async fn new() -> (Self, Vec<u8>, Box<Record>) {
        let folder = tempfile::tempdir().unwrap();
        let (scratch, path) = (folder.path().join("scratch"), folder.path().join("e.toml"));
        let host = Host::new(HostConfig { scratch, flush_before_resume: false, cores: None, network: None }).unwrap();
        let bench = Self {
            host,
            folder,
            episode: lockstep_episode::parse(EPISODE, &path, lockstep_episode::Programs::OnThisMachine).unwrap(),
        };
        let part = bench.host.start(bench.spec(&bench.folder.path().join("source"))).unwrap();
        part.state().wait_for(|state| *state != State::Running).await.unwrap();
        let Ok(Answer::Lease { lease, .. }) = part.command(Command::ForkStop { lease_ms: LEASE_MS }).await else {
            panic!()
        };
        let (mut file, mut bytes) = (file_of(b""), Vec::new());
        let saving = part.save(lease, LEASE_MS, file.try_clone().unwrap(), Some(KEY)).await.unwrap();
        part.command(Command::Release { lease }).await.unwrap();
        part.command(Command::Resume { until_ns: None }).await.unwrap();
        let record = ending(part).await;
        assert_eq!(record.outcome, Some(Outcome::Pass), "{:?}", record.reason);
        saving.finish().await.unwrap();
        file.read_to_end(&mut bytes).unwrap();
        (bench, bytes, record)
    }

    fn spec(&self, folder: &Path) -> PartSpec {
        PartSpec {
            cluster: "c".to_owned(),
            episode: self.episode.clone(),
            submitted: self.episode.members.clone(),
            replay: None,
            hosts: Vec::new(),
            part: 0,
            placement: vec![0; self.episode.members.len()],
            epoch_ns: 0,
            until_ns: Some(SAVED_AT_NS),
            steered: false,
            own_seed: None,
            folder: folder.to_owned(),
        }
    }

    async fn run(&self, file: File, key: Option<&Key>, restore_as: RestoreAs) -> Result<Box<Record>, Error> {
        let (snapshot, folder) = (Snapshot::open(file, key)?, tempfile::tempdir_in(&self.folder)?);
        snapshot.write_output(&folder.path().join("output"))?;
        let part = self.host.restore(self.spec(&folder.path().join("part")), &snapshot, restore_as, LEASE_MS)?;
        // If it has ended, its record says why.
        let _ = part.command(Command::Commit { resume: true }).await;
        Ok(ending(part).await)
    }
}

/// Changes some bytes, or their order or their number.
fn scribble(bytes: &mut Vec<u8>, dice: &mut SmallRng) {
    let before = bytes.clone();
    while *bytes == before && !bytes.is_empty() {
        // The end of a file has most of its structure.
        let at = bytes.len() - 1 - (dice.random_range(0..bytes.len()) >> [0, 0, 4, 8].choose(dice).unwrap());
        let span = at..bytes.len().min(at + (1 << dice.random_range(0..13)));
        match dice.random_range(0..8) {
            0 => bytes.truncate(at),
            1 => bytes[span].fill(0),
            2 => dice.fill(&mut bytes[span]),
            3 => drop(bytes.drain(span)),
            4 => bytes.copy_within(span, dice.random_range(0..=at)),
            _ => bytes[at] ^= 1 << dice.random_range(0..8),
        }
    }
}

fn children(value: &mut Value) -> Vec<&mut Value> {
    match value {
        // The items of a long list are all alike.
        Value::Array(items) => items.iter_mut().take(4).collect(),
        Value::Map(pairs) => {
            let most = if pairs.iter().all(|(key, _)| key.is_text()) { usize::MAX } else { 4 };
            let pairs = pairs.iter_mut().take(most);
            pairs.flat_map(|(key, value)| [(!key.is_text()).then_some(key), Some(value)]).flatten().collect()
        }
        _ => Vec::new(),
    }
}

fn size(value: &mut Value) -> usize {
    1 + children(value).into_iter().map(size).sum::<usize>()
}

/// Changes one value somewhere in a tree to another that may well decode.
fn mutate(value: &mut Value, dice: &mut SmallRng) {
    let mut nth = dice.random_range(0..size(value));
    for child in children(value) {
        match nth.checked_sub(size(child)) {
            Some(rest) => nth = rest,
            None => return mutate(child, dice),
        }
    }
    let own = value.as_integer().and_then(|own| u64::try_from(own).ok()).unwrap_or(0);
    let numbers =
        [0, own.wrapping_add(1), own.wrapping_sub(1), 200, 60_000, 1 << 31, 1 << 40, 1 << 63, u64::MAX - 1, u64::MAX];
    match value {
        Value::Integer(_) | Value::Null => *value = Value::from(*numbers.choose(dice).unwrap()),
        Value::Bool(own) => *own ^= true,
        Value::Float(own) => *own = *[-1.0, 2.0, f64::NAN].choose(dice).unwrap(),
        Value::Text(own) => {
            *own = ["", "../escaped", "/escaped", "judge", "Off", "On"].choose(dice).unwrap().to_string()
        }
        Value::Bytes(own) => scribble(own, dice),
        Value::Array(items) if dice.random() => items.truncate(items.len() / 2),
        Value::Array(items) => items.extend(items.last().cloned()),
        Value::Map(pairs) => drop(pairs.pop()),
        _ => {}
    }
}

fn mutated<T: Serialize + DeserializeOwned>(own: &T, dice: &mut SmallRng) -> T {
    loop {
        let mut value = Value::serialized(own).unwrap();
        mutate(&mut value, dice);
        if let Ok(other) = value.deserialized() {
            return other;
        }
    }
}

/// The same snapshot with something changed, and all its digests right again. Only its seal is missing.
fn forged(bytes: &[u8], change: impl FnOnce(&mut Snapshot, &FrameWriter)) -> File {
    let (mut snapshot, file) = (Snapshot::open(file_of(bytes), None).unwrap(), file_of(b""));
    let to = FrameWriter::new(&file);
    to.append(bytes).unwrap();
    change(&mut snapshot, &to);
    finish(&to, None, &snapshot.summary, &snapshot.contents).unwrap();
    file
}

fn change_state(snapshot: &mut Snapshot, to: &FrameWriter, change: impl FnOnce(&mut Value)) {
    let (mut state, mut bytes) = (snapshot.state().unwrap(), Vec::new());
    change(&mut state);
    ciborium::into_writer(&state, &mut bytes).unwrap();
    snapshot.contents.state = to.add_all(&bytes[..]).unwrap();
}

fn change_anything(snapshot: &mut Snapshot, to: &FrameWriter, trees: &Trees, dice: &mut SmallRng) {
    let mut guests: Guests = postcard::from_bytes(&snapshot.read_own(&snapshot.contents.guests).unwrap()).unwrap();
    match dice.random_range(0..10) {
        0 => guests = mutated(&guests, dice),
        1 => {
            let all = snapshot.unpack(&vec![true; guests.process_counts.len()], trees).unwrap();
            let files = Vec::from_iter(all.iter().flatten().flat_map(|guest| [&guest.memory, &guest.store]));
            let memory = files[2 * dice.random_range(0..all.len())];
            let data = memory.data().unwrap().choose(dice).unwrap().clone();
            memory.write_all_at(&dice.random::<[u8; 32]>(), dice.random_range(data)).unwrap();
            guests.pages = Pages::pack(&files, trees, to).unwrap();
        }
        2 => return snapshot.contents = mutated(&snapshot.contents, dice),
        _ => return change_state(snapshot, to, |state| mutate(state, dice)),
    }
    snapshot.contents.guests = to.add_all(&postcard::to_stdvec(&guests).unwrap()[..]).unwrap();
}

/// A path has the names of fields and the positions of items, between slashes.
fn at_path<'a>(root: &'a mut Value, path: &str) -> &'a mut Value {
    path.split('/').fold(root, |value, step| match value {
        Value::Array(items) => &mut items[step.parse::<usize>().unwrap()],
        _ => &mut value.as_map_mut().unwrap().iter_mut().find(|(key, _)| key.as_text() == Some(step)).expect(step).1,
    })
}

#[tokio::test]
async fn one_of_another_cpu_or_that_names_a_path_of_the_host_is_refused_with_its_reason() {
    let (bench, bytes, _) = Bench::new().await;
    let outside = bench.folder.path().join("outside").into_os_string().into_string().unwrap();
    let list_of = |bytes: &[u8]| Value::serialized(bytes).unwrap();
    for (paths, value, why) in [
        (&["register_sets"][..], 3.into(), "other vector registers"),
        (
            &["past/world/plan/cpus/0/vendor", "past/recorded/members/0/cpu/vendor"],
            list_of(b"CentaurHauls"),
            "CPU by CentaurHauls",
        ),
        (&["host_files/base/0/path"], list_of(format!("/..{outside}").as_bytes()), "no guest can reach"),
        (&["past/written/consoles/0/spools/0/0"], outside.as_str().into(), "left its output"),
        (&["past/world/members/0/record/name"], outside.as_str().into(), "left its members"),
    ] {
        let change = |state: &mut Value| paths.iter().for_each(|path| *at_path(state, path) = value.clone());
        let file = forged(&bytes, |snapshot, to| change_state(snapshot, to, change));
        let outcome = bench.run(file, None, RestoreAs::Copy).await;
        assert!(matches!(&outcome, Err(Error::Refused(said)) if said.contains(why)), "{paths:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_whole_one_ends_as_its_source_did_and_no_damaged_one_is_run() {
    let (bench, bytes, source) = Bench::new().await;
    let whole = bench.run(file_of(&bytes), Some(&KEY), RestoreAs::Continuation).await.unwrap();
    assert_eq!(verdict(&whole), verdict(&source));
    for (seed, mut dice) in rounds(1000) {
        let mut damaged = bytes.clone();
        scribble(&mut damaged, &mut dice);
        // With no key, the seal is not read.
        let key = (damaged.starts_with(&bytes[..bytes.len() - blake3::OUT_LEN]) || dice.random()).then_some(&KEY);
        let outcome = bench.run(file_of(&damaged), key, RestoreAs::Copy).await;
        assert!(matches!(outcome, Err(Error::Refused(_))), "{seed}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_forged_one_is_refused_under_a_key_and_otherwise_harms_only_itself() {
    let ((bench, bytes, _), mut trees) = (Bench::new().await, Trees::default());
    trees.add_host(bench.host.0.digests.view().unwrap().root(), std::iter::empty());
    let mut counts = BTreeMap::<_, u64>::new();
    for (seed, mut dice) in rounds(200) {
        eprintln!("seed {seed}");
        let file = forged(&bytes, |snapshot, to| change_anything(snapshot, to, &trees, &mut dice));
        assert!(matches!(Snapshot::open(file.try_clone().unwrap(), Some(&KEY)), Err(Error::Refused(_))));
        let outcome =
            bench.run(file, None, *[RestoreAs::Continuation, RestoreAs::Copy].choose(&mut dice).unwrap()).await;
        *counts.entry(outcome.ok().and_then(|record| record.outcome)).or_default() += 1;
    }
    eprintln!("{counts:?}");
    assert!(counts.contains_key(&None) && counts.contains_key(&Some(Outcome::Pass)));
}
