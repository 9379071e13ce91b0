//! A guest kernel that lies or writes garbage gets its own cluster reported failed, and the agent goes on.

use lockstep_agent::{Host, HostConfig, Part, PartSpec, State};
use lockstep_device::{ClusterPage, Device, FromGuest, NEVER, Stream, Yield, encode};
use lockstep_episode::{Episode, GuestFile, Member, Source};
use lockstep_record::{Outcome, Record};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{fs, mem::offset_of, process::Command};
use tempfile::TempDir;
use zerocopy::IntoBytes;

/// The parrot cannot read its terms, so the honest answer must fit every turn: the clock is at the episode's limit.
const LIMIT_NS: u64 = 160 * 256;
const WINDOW_AT: usize = 4 + 128;
const OUTBOX_AT: usize = WINDOW_AT + 192;

fn honest() -> Yield {
    Yield { now_ns: LIMIT_NS, due_ns: NEVER, processes: 1, ..Yield::default() }
}

fn script(status: Yield, messages: &[FromGuest]) -> Vec<u8> {
    let mut outbox = Vec::new();
    messages.iter().for_each(|message| encode(message, &mut outbox));
    let mut script = [&[0; 4][..], &(size_of::<Yield>() as u32).to_le_bytes(), status.as_bytes()].concat();
    script.resize(OUTBOX_AT, 0);
    [&script[..], &(outbox.len() as u32).to_le_bytes(), &outbox].concat()
}

struct Cage {
    host: Host,
    folder: TempDir,
}

impl Cage {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let parrot = folder.path().join("parrot");
        let mut gcc = Command::new("gcc");
        gcc.args(["-static", "-nostdlib", "-O1", "-fno-stack-protector", "tests/parrot.c", "-o"]).arg(&parrot);
        let offsets = [
            ("STATUS", offset_of!(Device, status)),
            ("OUTBOX", offset_of!(Device, outbox)),
            ("WINDOW", offset_of!(ClusterPage, window)),
            ("AGENT", offset_of!(ClusterPage, agent)),
            ("BELL", offset_of!(ClusterPage, doors)),
        ];
        gcc.args(offsets.map(|(name, offset)| format!("-D{name}={offset}")));
        assert!(gcc.status().unwrap().success());
        let config = HostConfig {
            scratch: folder.path().join("scratch"),
            flush_before_resume: false,
            cores: None,
            network: None,
        };
        Self { host: Host::with_kernel(config, &fs::read(parrot).unwrap()).unwrap(), folder }
    }

    async fn run(&self, script: &[u8]) -> Box<Record> {
        ending(self.start(script, false)).await
    }

    /// One that `pauses` does so where another would reach its limit, and is an episode that can lose no writes.
    fn start(&self, script: &[u8], pauses: bool) -> Part {
        let folder = tempfile::tempdir_in(&self.folder).unwrap();
        let source = folder.path().join("script");
        fs::write(&source, script).unwrap();
        let files = vec![GuestFile { path: "/script".to_owned(), source: Source::Local(source) }];
        let results = vec!["/results".to_owned()];
        let (memory_bytes, disk_bytes) = (16 << 20, 16 << 20);
        let member =
            Member { files, results, memory_bytes, disk_bytes, strace: true, ..Member::new("parrot", ["true"]) };
        let limit_ns = if pauses { 2 * LIMIT_NS } else { LIMIT_NS };
        let episode = Episode { limit_ns, guest_faults: !pauses, pcap: true, ..Episode::new("cage", vec![member]) };
        let (cluster, folder) = ("cage".to_owned(), folder.keep());
        let spec = PartSpec {
            cluster,
            submitted: episode.members.clone(),
            replay: None,
            episode,
            hosts: vec![],
            part: 0,
            placement: vec![0],
            epoch_ns: 0,
            until_ns: pauses.then_some(LIMIT_NS),
            own_seed: None,
            steered: false,
            folder,
        };
        self.host.start(spec).unwrap()
    }
}

async fn ending(part: Part) -> Box<Record> {
    let ended = part.state().wait_for(|state| matches!(state, State::Ended(_))).await.map(|state| state.clone());
    part.remove().await;
    let Ok(State::Ended(record)) = ended else { panic!("the part's thread died") };
    record
}

#[tokio::test]
async fn each_lie_fails_the_cluster_and_names_the_member() {
    let cage = Cage::new();
    let overwritten = |at: usize| {
        let mut script = script(honest(), &[]);
        script[at..at + 4].fill(0xff);
        script
    };
    let lies = [
        (script(Yield { now_ns: NEVER, ..honest() }, &[]), ""),
        (script(Yield { now_ns: LIMIT_NS - 256, due_ns: 0, ..honest() }, &[]), ""),
        (script(Yield { now_ns: LIMIT_NS - 256, due_ns: LIMIT_NS - 256, ..honest() }, &[]), "from moving"),
        (script(Yield { has_more: 1, ..honest() }, &[]), "no end"),
        (overwritten(WINDOW_AT + 2 * 8 + 4), "past its limit"),
        (overwritten(WINDOW_AT + 11 * 8), "a warp"),
        (script(honest(), &[FromGuest::Packet { to: 0, sent_ns: 0, letter: Some(0), bytes: b"" }]), "no post"),
        (script(Yield::default(), &[FromGuest::Panic { text: "last words" }]), "last words"),
        (overwritten(0), "garbled"),
        (overwritten(4), "garbled"),
        (overwritten(OUTBOX_AT), "garbled"),
        (Vec::new(), ""),
    ];
    for (script, reason) in lies {
        let record = cage.run(&script).await;
        assert_eq!((record.outcome, record.culprit.as_deref()), (Some(Outcome::ClusterFailed), Some("parrot")));
        assert!(record.reason.as_ref().unwrap().contains(reason) && record.clock_ns <= LIMIT_NS, "{record:?}");
    }
    assert_eq!(cage.run(&script(honest(), &[])).await.outcome, Some(Outcome::Timeout));
}

#[tokio::test]
async fn no_scribble_breaks_the_agent_or_moves_the_clock_past_its_limit() {
    let stream = Stream::Stdout;
    let messages = [
        FromGuest::Packet { to: 0, sent_ns: NEVER, letter: None, bytes: b"packet" },
        FromGuest::Output { stream, at_ns: 0, bytes: b"output" },
        FromGuest::Measured(b"measured"),
        FromGuest::Fault { id: 2, at_ns: NEVER, line: "heal = 1" },
        FromGuest::Exited { code: -1, at_ns: 0, by_fault: true },
        FromGuest::Unsupported { call: "call", process: "app" },
        FromGuest::MissingFile { at_ns: 0, path: "/proc/file", process: "app" },
        FromGuest::Found(Ok(())),
        FromGuest::DiskUsed { at_ns: 0, request: lockstep_device::DiskRequest::Read, is_shared: false },
        FromGuest::Trace { at_ns: NEVER, line: "line" },
        FromGuest::Wakeups { process: "process", owner: "owner", count: u64::MAX, busy_ns: u64::MAX },
        FromGuest::ChannelFile { channel: 1, path: b"../path" },
        FromGuest::ChannelOutput { channel: 1, stream, bytes: b"bytes" },
        FromGuest::Credit { channel: 1, bytes: u32::MAX },
        FromGuest::Closed { channel: 1, result: Ok(0) },
    ];
    let (cage, mut dice, mut outcomes) = (Cage::new(), SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..150 {
        let chosen: Vec<_> = messages.iter().filter(|_| dice.random_bool(0.2)).cloned().collect();
        let (busy_until_ns, busy_ns, used_ns, turns) = dice.random();
        let mut script = script(Yield { busy_until_ns, busy_ns, used_ns, turns, ..honest() }, &chosen);
        for _ in 0..dice.random_range(0..3) {
            let at = if dice.random() {
                dice.random_range(4..OUTBOX_AT)
            } else {
                dice.random_range(OUTBOX_AT..script.len())
            };
            script[at] = dice.random();
        }
        let record = cage.run(&script).await;
        assert!(record.clock_ns <= LIMIT_NS);
        outcomes.extend(record.outcome);
    }
    assert!(outcomes.contains(&Outcome::Timeout) && outcomes.contains(&Outcome::ClusterFailed));
}

#[tokio::test]
async fn memory_that_is_taken_outside_a_turn_counts() {
    let (cage, mut greedy) = (Cage::new(), script(honest(), &[]));
    greedy.resize(4096, 0);
    greedy[4095] = 1;
    let record = ending(cage.start(&greedy, true)).await;
    assert!(record.reason.as_ref().unwrap().contains("far past its caps"), "{record:?}");
}
