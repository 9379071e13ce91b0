//! Whatever is accepted is still accepted, and means the same, once Lockstep has spelled it out.

use lockstep_episode::{
    Action, Branch, Clock, Condition, Corrupt, Disk, Episode, Fault, GuestFile, Link, Member, Partition, Programs,
    Shutdown, Signal, Signalling, Source, Throttle, Warp, Wipe, folder_name, limits, load,
};
use proptest::{
    collection::{btree_map, vec},
    option,
    prelude::*,
};
use std::{fs, path::Path};

const LIMIT_NS: u64 = limits::MAX_DURATION_NS;
const WORD: &str = r#"(\{|\}|\$|name|index|ip|brace|\{name\}|\{ip\}|\{brace\}|é|'|"|\\|\r|\n| ){0,8}"#;
const PATH: &str = r"(/(a|b|\{name\}|\{brace\}|é c)){1,2}";
const NAME: &str = "[a-z{}'\" ]{1,120}|é{60}";

fn read_back(episode: &Episode, folder: &Path) -> Episode {
    fs::write(folder.join("branch.toml"), episode.to_toml()).unwrap();
    load(&folder.join("branch.toml"), Programs::OnTheFarm).unwrap()
}

fn action() -> impl Strategy<Value = Action> {
    let (member, ns, share) = (|| 0..3u16, || 0..LIMIT_NS, || 0.0..=1.0);
    let link = (ns(), share(), ns(), share(), option::of(1..=limits::MAX_CAP_BYTES));
    let throttle = || (member(), 1.0..=1000.0).prop_map(|(member, by)| Condition::Throttle(Throttle { member, by }));
    prop_oneof![
        throttle().prop_map(Action::Add),
        throttle().prop_map(Action::Remove),
        (member(), any::<Option<bool>>()).prop_map(|(member, lose_unsynced)| Action::Kill { member, lose_unsynced }),
        (member(), any::<Option<bool>>()).prop_map(|(member, lose_unsynced)| Action::Restart { member, lose_unsynced }),
        (any::<[bool; 2]>(), option::of(1..=u16::MAX)).prop_map(|([one_way, replace], port)| Action::Partition(
            Partition { sides: vec![vec![2, 0], vec![1, 0]], one_way, port, replace, ..Partition::default() }
        )),
        link.prop_map(|(latency_ns, loss, jitter_ns, duplicate, bits_per_second)| {
            Action::Link(Link {
                from: 1,
                to: 0,
                latency_ns,
                loss,
                jitter_ns,
                duplicate,
                bits_per_second,
                mtu: None,
                black_hole: false,
            })
        }),
        (member(), [ns(), ns(), ns()], any::<[bool; 2]>(), [share(), share()]).prop_map(
            |(member, [flush_ns, read_ns, write_ns], [full, stall], [fail, fail_reads])| {
                Action::Disk(Disk {
                    member,
                    flush_ns,
                    full,
                    fail,
                    read_ns,
                    write_ns,
                    fail_reads,
                    stall,
                    ..Disk::default()
                })
            }
        ),
        (member(), ns()).prop_map(|(member, ahead_ns)| Action::Clock(Clock { member, ahead_ns, ..Clock::default() })),
        (member(), ns(), option::of(-0.9..9.0)).prop_map(|(member, behind_ns, drift)| Action::Clock(Clock {
            member,
            ahead_ns: 0,
            behind_ns,
            drift
        })),
        member().prop_map(|member| Action::Wipe(Wipe { member })),
        (member(), proptest::option::of(ns()), any::<bool>())
            .prop_map(|(member, grace_ns, reboots)| Action::Shutdown(Shutdown { member, grace_ns, reboots })),
        ("/[a*{}\"']{1,4}", 0..3u32, 1..1u64 << 40, any::<Option<u32>>()).prop_map(|(path, bits, bytes, seed)| {
            let (cut_bytes, offset) = (if bits == 0 { bytes } else { 0 }, (bits == 1).then_some(bytes));
            Action::Corrupt(Corrupt { member: 1, path, bits, cut_bytes, offset, seed })
        }),
        (member(), 1.0..=1000.0).prop_map(|(member, by)| Action::Throttle(Throttle { member, by })),
        (member(), "[a{}\"']{1,4}").prop_map(|(member, process)| Action::Signal(Signalling {
            member,
            process,
            signal: Signal::STOP,
            expected: false
        })),
    ]
}

fn faults() -> impl Strategy<Value = Vec<Fault>> {
    let fault = (0..LIMIT_NS, action(), any::<bool>())
        .prop_map(|(at_ns, action, optional)| Fault { optional, ..Fault::new(at_ns, action) });
    vec(fault, 0..4).prop_map(|mut faults| {
        faults.sort_by_key(|fault| fault.at_ns);
        faults
    })
}

prop_compose! {
    fn member(name: &'static str)(
        table in prop_oneof![Just(name), Just("db")],
        words in vec(WORD, 0..3),
        env in btree_map("[a{} ]{1,3}", WORD, 0..3),
        paths in vec(PATH, 0..4),
        working_dir in option::of(PATH),
        user in option::of("[a0{}]{1,3}(:1)?"),
        [memory_bytes, disk_bytes, output_bytes] in prop::array::uniform3(limits::MIN_MEMORY_BYTES..limits::MAX_CAP_BYTES),
        (start_ns, cpus) in (0..LIMIT_NS, 1..=limits::MAX_CPUS),
        [verdict, may_crash, strace] in any::<[bool; 3]>(),
    ) -> Member {
        let file = |(nth, path): (usize, &String)| GuestFile { path: path.clone(), source: Source::Local(format!("{{brace}}{nth}").into()) };
        let (files, table) = (paths.iter().enumerate().map(file).collect(), table.to_owned());
        Member {
            table, env, files, working_dir, user, memory_bytes, disk_bytes, output_bytes, start_ns, cpus, verdict, may_crash, strace,
            results: paths.clone(),
            follow: paths,
            ..Member::new(name, ["program".to_owned()].into_iter().chain(words))
        }
    }
}

prop_compose! {
    fn episode()(
        (name, branch) in (NAME, NAME),
        members in (member("db0"), member("db1"), member("db2")),
        (faults, its_own) in (faults(), faults()),
        (seed, date_ns) in (any::<u64>(), 0..=limits::MAX_DATE_NS),
        (latency_ns, slack_ns, real_limit_ns) in (0..LIMIT_NS, 0..LIMIT_NS, option::of(1..LIMIT_NS)),
    ) -> Episode {
        Episode {
            faults, latency_ns, real_limit_ns,
            limit_ns: LIMIT_NS,
            seed: Some(seed),
            date_ns: Some(date_ns),
            warp: Warp::Slack { slack_ns },
            branches: vec![Branch { name: branch, faults: its_own, trunk: 1 }],
            ..Episode::new(name, vec![members.0, members.1, members.2])
        }
    }
}

/// Entries are laid in by the length of their paths, so only the order of those at one path counts.
fn with_files_in_order(mut episode: Episode) -> Episode {
    episode.members.iter_mut().for_each(|member| member.files.sort_by_key(|file| file.path.clone()));
    episode
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn what_is_accepted_survives_being_spelled_out(mut episode in episode()) {
        let temporary = tempfile::tempdir().unwrap();
        let folder = temporary.path().canonicalize().unwrap();
        for source in episode.sources_mut() {
            let Source::Local(path) = source else { unreachable!() };
            *path = folder.join(&path);
            fs::write(path, "").unwrap();
        }
        prop_assert_eq!(episode.validate(), Ok(()));
        let alone = episode.only_branch(&episode.branches[0]);
        let twice = alone.only_branch(&episode.branches[0]);
        let replayed = twice.clone().named(&format!("{}-7.replay", twice.name));
        let found = Episode { branches: Vec::new(), ..episode.clone() }.named(&format!("{}.failure-1", episode.name));
        for derived in [episode, alone, twice, replayed, found] {
            prop_assert_eq!(derived.validate(), Ok(()));
            prop_assert_eq!(&serde_json::from_str::<Episode>(&serde_json::to_string(&derived).unwrap()).unwrap(), &derived);
            prop_assert_eq!(with_files_in_order(read_back(&derived, &folder)), with_files_in_order(derived));
        }
    }
}

#[test]
fn a_branch_has_the_room_of_its_parts_and_a_typed_episode_has_not() {
    let faults = vec![Fault::new(1, Action::Heal); limits::MAX_FAULTS];
    let long = Member::new("m", ["x".repeat(limits::MAX_COMMAND_BYTES - 1)]);
    let members = (0..20).map(|nth| Member { name: format!("m{nth}"), ..long.clone() }).collect();
    let branch = Branch { name: "b".repeat(limits::MAX_NAME_BYTES), faults: faults.clone(), trunk: 0 };
    let episode = Episode { faults, ..Episode::new("e".repeat(limits::MAX_NAME_BYTES), members) };
    let alone = episode.only_branch(&branch);
    assert_eq!(alone.name, format!("{}.{}", episode.name, branch.name));
    assert!(alone.to_toml().len() as u64 > limits::MAX_EPISODE_FILE_BYTES);
    assert!(read_back(&alone, tempfile::tempdir().unwrap().path()) == alone);

    assert_eq!(Episode { name: alone.name, ..episode.clone() }.validate().unwrap_err().key, "name");
    assert_eq!(Episode { faults: alone.faults, ..episode }.validate().unwrap_err().key, "fault");
}

#[test]
fn shortened_names_stay_apart_and_keep_their_ends() {
    let [one, other] = ["a", "b"].map(|middle| folder_name(&format!("x{0}{middle}{0}.again", "é".repeat(100))));
    assert!(one != other && one.len() <= 255 && one.starts_with("xé") && one.ends_with("é.again"));
}

#[test]
fn faults_of_names_connections_and_paths_read_back_from_their_lines() {
    let episode = Episode::new("e", ["a", "b"].map(|name| Member::new(name, ["x"])).into());
    let lines = [
        r#"lookup = { member = "a", delay = "3s", error = "servfail" }"#,
        r#"lookup = { member = "a", stale = true }, add = true"#,
        r#"readdress = "b""#,
        r#"reset = "a", port = 80"#,
        r#"partition = [["a"], ["b"]], protocol = "udp", refuse = true"#,
        r#"link = { from = "a", to = "b", latency = "0s", loss = 0.0, mtu = 1400, black_hole = true }"#,
        r#"disk = { member = "a", path = "/var/wal", read_only = true }"#,
    ];
    for line in lines {
        assert_eq!(episode.parse_fault_line(line).unwrap().actions[0].to_line(&["a".into(), "b".into()]), line);
    }
    let mistakes = [
        "lookup = { member = 'a', error = 'timeout', delay = '1s' }",
        "lookup = { member = 'a', error = 'nxdomain', stale = true }",
        "kill = 'a', refuse = true",
        "reset = 'a', port = 0",
        "partition = [['a'], ['b']], protocol = 'icmp', port = 1",
        "link = { from = 'a', to = 'b', black_hole = true }",
        "link = { from = 'a', to = 'b', mtu = 100 }",
        "disk = { member = 'a', path = 'wal/*', full = true }",
    ];
    mistakes.iter().for_each(|line| assert!(episode.parse_fault_line(line).is_err(), "{line}"));
}
