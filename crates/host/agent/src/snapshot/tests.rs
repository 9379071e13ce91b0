use super::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};

fn noise() -> Vec<u8> {
    let mut noise = vec![0; 2_500_000];
    SmallRng::seed_from_u64(1).fill(&mut noise[..]);
    noise
}

/// Two guests whose stores have the same noise in several frames, far apart, and whose memories have zeroes.
fn guests() -> Vec<GuestFiles> {
    let noise = noise();
    let guest = |process_count: u32| {
        let (memory, store) = (MemoryFile::new().unwrap(), MemoryFile::new().unwrap());
        memory.write_all_at(&[0; 10_000], 1 << 40).unwrap();
        memory.write_all_at(b"kernel", process_count.into()).unwrap();
        store.write_all_at(&noise, u64::from(process_count) << 60).unwrap();
        GuestFiles { memory, store, process_count }
    };
    vec![guest(1), guest(2)]
}

fn contents(guests: &[GuestFiles]) -> Vec<(u32, u64, blake3::Hash)> {
    let mut found = Vec::new();
    for (count, file) in guests.iter().flat_map(|it| [(it.process_count, &it.memory), (it.process_count, &it.store)]) {
        for data in file.data().unwrap() {
            let mut bytes = vec![0; (data.end - data.start) as usize];
            file.read_exact_at(&mut bytes, data.start).unwrap();
            found.push((count, data.start, blake3::hash(&bytes)));
        }
    }
    found
}

const KEY: Key = Key([1; 32]);

fn packed(trees: &Trees, output_name: &str) -> Vec<u8> {
    let (episode, mut file) = (Episode::new("e", Vec::new()), tempfile::tempfile().unwrap());
    let (as_it_ran, mut bytes) = (episode.clone(), Vec::new());
    let summary =
        Summary { episode, as_it_ran, clock_ns: 7, epoch_ns: 0, part: 0, parts: 1, steered: false, own_seed: None };
    let output = [(output_name.to_owned(), &b"said"[..])].into_iter();
    write((&file, Some(&KEY)), &summary, output, &"state", &guests(), trees).unwrap();
    file.read_to_end(&mut bytes).unwrap();
    bytes
}

fn open(bytes: &[u8], key: Option<&Key>) -> Result<Snapshot, Error> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes)?;
    Snapshot::open(file, key)
}

fn read(bytes: &[u8], trees: &Trees) -> Result<(String, Vec<GuestFiles>), Error> {
    let snapshot = open(bytes, Some(&KEY))?;
    snapshot.read_output("m.stdout", |_| Ok(()))?;
    Ok((snapshot.state()?, snapshot.unpack(&[true; 2], trees)?.into_iter().flatten().collect()))
}

#[test]
fn files_come_back_with_their_holes_and_each_page_is_stored_once() {
    let bytes = packed(&Trees::default(), "m.stdout");
    let (state, unpacked) = read(&bytes, &Trees::default()).unwrap();
    assert_eq!((&*state, contents(&unpacked)), ("state", contents(&guests())));
    assert!(bytes.len() < 2_600_000, "{}", bytes.len());
}

#[test]
fn pages_of_an_archive_in_a_tree_are_only_named_and_come_only_from_that_very_file() {
    use std::{fs, os::unix::fs::PermissionsExt};
    let (folder, mut trees) = (tempfile::tempdir().unwrap(), Trees::default());
    let (root, mut archive) = (folder.path().join("root"), [vec![1; 1536], noise()].concat());
    let (path, set_mode) =
        (root.join("image.tar"), |path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode)));
    fs::create_dir(&root).and_then(|()| set_mode(&root, 0o755)).unwrap();
    fs::write(&path, &archive).and_then(|()| set_mode(&path, 0o644)).unwrap();
    trees.add(Tree::Files { slot: 0 }, &root).unwrap();
    let bytes = packed(&trees, "m.stdout");
    assert!(bytes.len() < 10_000, "{}", bytes.len());
    assert_eq!(contents(&read(&bytes, &trees).unwrap().1), contents(&guests()));

    let is_refused =
        || read(&bytes, &trees).is_err_and(|why| why.to_string().ends_with("changed or missing: /image.tar"));
    set_mode(&path, 0o640).unwrap();
    assert!(is_refused());
    set_mode(&path, 0o644).and_then(|()| fs::rename(&path, folder.path().join("outside"))).unwrap();
    std::os::unix::fs::symlink("../outside", &path).unwrap();
    assert!(is_refused());
    archive[2_000_000] ^= 1;
    fs::remove_file(&path).and_then(|()| fs::write(&path, archive)).and_then(|()| set_mode(&path, 0o644)).unwrap();
    assert!(is_refused());
}

#[test]
fn one_that_is_changed_or_cut_anywhere_is_refused() {
    let (trees, mut dice) = (Trees::default(), SmallRng::seed_from_u64(2));
    let bytes = packed(&trees, "m.stdout");
    let ends = (0..HEADER_BYTES).chain(bytes.len() - 2 * TRAILER_BYTES..bytes.len());
    for at in Vec::from_iter(ends.chain((0..40).map(|_| dice.random_range(0..bytes.len())))) {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << dice.random_range(0..8);
        let why = match at {
            _ if at < MAGIC.len() => "is no snapshot",
            ..HEADER_BYTES => "a later Lockstep",
            _ if at >= bytes.len() - blake3::OUT_LEN => "seal",
            _ => "is damaged or cut short",
        };
        assert!(matches!(read(&changed, &trees), Err(Error::Refused(said)) if said.ends_with(why)), "{at}");
        assert!(matches!(read(&bytes[..at], &trees), Err(Error::Refused(_))), "{at}");
    }
}

#[test]
fn only_its_own_key_or_none_opens_it() {
    let bytes = packed(&Trees::default(), "m.stdout");
    assert_eq!([None, Some(&KEY), Some(&Key([0; 32]))].map(|key| open(&bytes, key).is_ok()), [true, true, false]);
}

#[test]
fn another_builds_gives_its_summary_and_output_and_nothing_to_run() {
    let (folder, mut snapshot) =
        (tempfile::tempdir().unwrap(), open(&packed(&Trees::default(), "m.stdout"), None).unwrap());
    snapshot.contents.build = "0.0.1".to_owned();
    assert!(snapshot.state::<String>().unwrap_err().to_string().contains("saved by Lockstep 0.0.1"));
    assert!(snapshot.unpack(&[true; 2], &Trees::default()).is_err());
    snapshot.write_output(folder.path()).unwrap();
    assert_eq!(
        (snapshot.summary.clock_ns, std::fs::read(folder.path().join("m.stdout")).unwrap()),
        (7, b"said".into())
    );
}

#[test]
fn no_output_is_written_outside_its_folder() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["../escaped", folder.path().join("escaped").to_str().unwrap(), "..", ""] {
        let snapshot = open(&packed(&Trees::default(), name), None).unwrap();
        assert_eq!(snapshot.write_output(&folder.path().join("out")), Err(damaged()));
    }
}
