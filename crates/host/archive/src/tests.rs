use super::*;
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use std::{
    fs,
    io::{ErrorKind, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use tar::EntryType::{Directory, GNULongName, Link, Regular, Symlink, XHeader};

fn header(kind: tar::EntryType, name: &str, target: &str, bytes: u64) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
    header.set_link_name_literal(target).unwrap();
    header.set_entry_type(kind);
    header.set_size(bytes);
    header.set_cksum();
    header
}

/// Has nothing to give at every other call, and then only so many bytes.
struct Halting<'a>(&'a [u8], u64, bool);

impl Read for Halting<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.2 = !self.2;
        if self.2 { Err(ErrorKind::WouldBlock.into()) } else { (&mut self.0).take(self.1).read(into) }
    }
}

fn unpack(mut archive: Reader<impl Read>, folder: &Path) -> io::Result<()> {
    let mut unpacker = Unpacker::new(folder, "v1");
    loop {
        match unpacker.next(&mut archive) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Ok(Some(_)) => {}
            ended => return ended.map(drop),
        }
    }
}

/// Each name with its contents, and how many names a file has.
fn listing(folder: &Path, but: &Path) -> Vec<(PathBuf, impl PartialEq + std::fmt::Debug + use<>)> {
    let describe = |entry: walkdir::DirEntry| {
        let file = || (fs::read(entry.path()).unwrap(), entry.metadata().unwrap().nlink());
        (entry.path().strip_prefix(folder).unwrap().to_owned(), entry.file_type().is_file().then(file))
    };
    let entries = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter();
    entries.filter_entry(|entry| entry.path() != but).map(Result::unwrap).map(describe).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]
    #[test]
    fn no_entries_change_anything_outside_their_top(entries in vec((
        select(vec![Directory, Regular, Symlink, Symlink, Link]),
        select(vec!["v1", "v1/a", "v1/a", "v1/a/", "v1/a/.", "v1/a/b", "v1/a/b", "v1/a/own", "v1/b", "v1/../own", "b"]),
        select(vec!["..", "..", "../..", "../own", ".", "", "own", "v1/a", "v1/a/own", "v1/../own", "v1/b"]),
    ), 1..5)) {
        let outer = tempfile::tempdir().unwrap();
        let (folder, mut archive) = (outer.path().join("x/y/z"), tar::Builder::new(Vec::new()));
        fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("own"), "kept")).unwrap();
        for (kind, name, target) in entries {
            archive.append(&header(kind, name, target, 0), io::empty()).unwrap();
        }
        let before = listing(outer.path(), &folder.join("v1"));
        if let Err(error) = unpack(Reader::new(&archive.into_inner().unwrap()[..]), &folder) {
            prop_assert_eq!(error.kind(), ErrorKind::InvalidData, "{}", error);
        }
        prop_assert_eq!(listing(outer.path(), &folder.join("v1")), before);
    }
}

#[test]
fn archives_that_arrive_in_fits_and_starts_are_whole() {
    let files = [("v1/a".to_owned(), 0), (format!("v1/{}", "b".repeat(200)), 513), ("v1/c/d".to_owned(), 70_000)];
    let (contents, mut bytes) = (|len| Vec::from_iter((0..len).map(|at: u64| (at % 251) as u8)), Vec::new());
    for (name, len) in &files {
        tar::Builder::new(&mut bytes)
            .append_data(&mut header(Regular, "", "", *len), name, &contents(*len)[..])
            .unwrap();
    }
    for step in [1, 7, 512, 700, 1 << 20] {
        let folder = tempfile::tempdir().unwrap();
        unpack(Reader::joined(Halting(&bytes, step, false)), folder.path()).unwrap();
        assert!(files.iter().all(|(name, len)| fs::read(folder.path().join(name)).unwrap() == contents(*len)));
    }
}

#[test]
fn an_overlong_header_is_refused_before_it_is_read() {
    for kind in [GNULongName, XHeader] {
        let (header, mut rest) = (header(kind, "long", "", 1 << 20), io::repeat(b'a').take(1 << 30));
        let refusal = Reader::new(header.as_bytes().chain(&mut rest)).next_entry().err().unwrap();
        assert_eq!((refusal.kind(), rest.limit()), (ErrorKind::InvalidData, 1 << 30));
    }
}
