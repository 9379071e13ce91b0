use super::{format::segment_name, reader::read_in_boot, *};
use tempfile::TempDir;

const START: Position = Position { now_ns: 5_000, seq: 7, offset_ns: 3_000 };

/// The warp after `START` with this number, spaced like a Go program's.
fn warp(number: u64) -> Warp {
    let from_ns = START.now_ns + number * 300_000;
    Warp { seq: START.seq + number, from_ns, to_ns: from_ns + 20_000 + number % 250_000 }
}

fn warps(count: u64) -> Vec<Warp> {
    (1..=count).map(warp).collect()
}

fn log_of(count: u64, limits: Limits) -> (TempDir, WarpLog) {
    let folder = TempDir::new().unwrap();
    let mut log = WarpLog::create_within(folder.path(), START, false, limits).unwrap();
    (1..=count).for_each(|number| log.append(warp(number)).unwrap());
    (folder, log)
}

fn change_first_segment(folder: &TempDir, change: impl FnOnce(&mut Vec<u8>)) {
    let path = folder.path().join(segment_name(0));
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn summary(log: Log) -> (Vec<Warp>, Ending) {
    (log.warps, log.ending)
}

#[test]
fn a_crashed_agent_leaves_every_warp() {
    for count in [0, 1, 511, 512, 513, 1024, 2000] {
        let (folder, log) = log_of(count, Limits::default());
        drop(log);
        assert_eq!(summary(read(folder.path()).unwrap()), (warps(count), Ending::Open));
    }
}

#[test]
fn a_power_loss_keeps_what_was_flushed_and_says_that_more_may_be_lost() {
    let (folder, mut log) = log_of(700, Limits::default());
    log.flush().unwrap();
    log.append(warp(701)).unwrap();
    assert_eq!(summary(read_in_boot(folder.path(), "a later boot").unwrap()), (warps(700), Ending::Lost));
    log.close().unwrap();
    assert_eq!(summary(read_in_boot(folder.path(), "a later boot").unwrap()), (warps(701), Ending::Closed));
}

#[test]
fn a_block_torn_at_any_byte_is_made_good_from_the_tail() {
    let (folder, mut log) = log_of(600, Limits::default());
    log.flush().unwrap();
    let whole_len = fs::metadata(folder.path().join(segment_name(0))).unwrap().len() as usize;
    (601..=620).for_each(|number| log.append(warp(number)).unwrap());
    log.flush().unwrap();
    let mut torn = true;
    while torn {
        change_first_segment(&folder, |bytes| torn = bytes.pop().is_some() && bytes.len() > whole_len);
        assert_eq!(summary(read(folder.path()).unwrap()), (warps(620), Ending::Open));
    }
}

#[test]
fn damage_in_the_middle_is_a_lost_tail_and_never_a_wrong_warp() {
    let (folder, _log) = log_of(3000, Limits::default());
    change_first_segment(&folder, |bytes| bytes[5000] ^= 1);
    assert_eq!(summary(read(folder.path()).unwrap()), (warps(512), Ending::Lost));
    change_first_segment(&folder, |bytes| bytes[format::MAGIC.len() - 2] = b'2');
    assert_eq!(read(folder.path()).unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[test]
fn warps_that_a_guest_made_just_before_a_crash_are_recovered() {
    let (folder, log) = log_of(3, Limits::default());
    let page = Mapped::<WarpPage>::new(log.page_file()).unwrap();
    let half_written = Warp { seq: START.seq + 2, ..warp(6) };
    for (slot, Warp { seq, from_ns, to_ns }) in [warp(4), warp(5), half_written].into_iter().enumerate() {
        page.write(slot, WarpRecord { seq, from_ns, to_ns, pause_ns: 0 });
    }
    assert_eq!(summary(read(folder.path()).unwrap()), (warps(5), Ending::Open));
}

#[test]
fn a_long_log_is_compact_and_keeps_its_newest_warps_in_bounded_space() {
    let limits = Limits { segment_bytes: 64 << 10, segments: 3, reserve_bytes: 4096 };
    let (folder, mut log) = log_of(300_000, limits);
    log.close().unwrap();
    let bytes: u64 = fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    // The window and the post share a file with the guests' warps, and are no part of the log.
    log.reserve_page(8).unwrap();
    let page_bytes = 512 * std::os::unix::fs::MetadataExt::blocks(&log.page_file().metadata().unwrap());
    assert!(page_bytes <= 304 << 10 && size_of::<WarpPage>() <= 20 << 10, "{page_bytes}");
    let kept = read(folder.path()).unwrap();
    assert!(bytes < 4 * limits.segment_bytes && bytes < 8 * kept.warps.len() as u64, "{bytes}");
    assert!(warps(300_000).ends_with(&kept.warps));
    assert_eq!(Some(kept.end), warps(300_000).into_iter().try_fold(START, Position::after));
}

#[test]
fn a_log_that_cannot_claim_disk_has_no_room_but_keeps_its_warps() {
    // No file system takes this much, so it is refused without a block being claimed.
    let (folder, mut log) = log_of(513, Limits { reserve_bytes: 1 << 62, ..Limits::default() });
    assert!(!log.has_room());
    log.append(warp(514)).unwrap();
    assert_eq!(read(folder.path()).unwrap().warps, warps(514));
}

#[test]
fn a_new_log_claims_its_disk_before_the_first_warp_and_takes_none_after_a_gap() {
    assert!(!log_of(0, Limits { reserve_bytes: 1 << 62, ..Limits::default() }).1.has_room());
    let (folder, mut log) = log_of(0, Limits::default());
    let blocks = std::os::unix::fs::MetadataExt::blocks(&folder.path().join(segment_name(0)).metadata().unwrap());
    assert!(log.has_room() && blocks * 512 >= Limits::default().reserve_bytes);
    assert!(log.append(warp(2)).is_err());
}

#[test]
fn readers_and_flushers_beside_the_writer_see_a_whole_prefix() {
    let (folder, mut log) = log_of(0, Limits::default());
    let flusher = log.flusher();
    let all = warps(200_000);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| all.iter().for_each(|&warp| log.append(warp).unwrap()));
        while !writer.is_finished() {
            flusher.flush().unwrap();
            let seen = read(folder.path()).unwrap();
            assert!(all.starts_with(&seen.warps) && seen.ending == Ending::Open);
        }
    });
    assert_eq!(read(folder.path()).unwrap().warps, all);
}
