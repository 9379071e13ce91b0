use super::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Two guests whose stores have the same noise in several frames, far apart, and whose memories have zeroes.
fn guests() -> Vec<GuestFiles> {
    let mut noise = vec![0; 2_500_000];
    SmallRng::seed_from_u64(1).fill(&mut noise[..]);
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

fn packed() -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer = SnapshotWriter::new(&mut bytes).unwrap();
    guests().iter().for_each(|guest| writer.add(guest).unwrap());
    writer.finish(&"state").unwrap();
    bytes
}

fn read(bytes: &[u8]) -> io::Result<(String, Vec<GuestFiles>)> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes)?;
    let snapshot = Snapshot::open(file)?;
    Ok((snapshot.state()?, snapshot.unpack()?))
}

#[test]
fn files_come_back_with_their_holes_and_each_page_is_stored_once() {
    let bytes = packed();
    let (state, unpacked) = read(&bytes).unwrap();
    assert_eq!((&*state, contents(&unpacked)), ("state", contents(&guests())));
    assert!(bytes.len() < 2_600_000, "{}", bytes.len());
}

#[test]
fn one_that_is_changed_or_cut_anywhere_is_refused() {
    let (bytes, mut dice) = (packed(), SmallRng::seed_from_u64(2));
    let ends = (0..HEADER_BYTES).chain(bytes.len() - 2 * TRAILER_BYTES..bytes.len());
    for at in Vec::from_iter(ends.chain((0..40).map(|_| dice.random_range(0..bytes.len())))) {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << dice.random_range(0..8);
        let why = if (MAGIC.len()..HEADER_BYTES).contains(&at) { "was made by another build" } else { "is damaged" };
        assert_eq!(read(&changed).err().map(|error| error.to_string()), Some(format!("the snapshot {why}")), "{at}");
        assert!(read(&bytes[..at]).is_err(), "{at}");
    }
}
