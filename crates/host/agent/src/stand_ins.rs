//! What a replay's guests see in place of this host's own files, where the recorded run's host had others.

use crate::base::{BaseView, as_path};
use lockstep_device::{StandIn, ToGuest, layout::MAX_CHUNK_BYTES};
use lockstep_record::{
    Lookup,
    recording::{AccountLine, BaseEntry, Carried, Piece},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
};

/// The other files that are carried list accounts.
const LIBRARY_INDEX: &str = "/etc/ld.so.cache";
pub const MAX_CARRIED_BYTES: usize = 4 << 20;
const FIRST_PERSON_ID: u32 = 1000;
const NOBODY_ID: u32 = 65534;

/// By absolute path. With nothing, the run found nothing there.
pub type StandIns = BTreeMap<Vec<u8>, Option<Arc<Replacement>>>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub entry: BaseEntry,
    /// A file's contents, or a folder's names.
    bytes: Vec<u8>,
}

/// What a recording holds of a file that [is carried](lockstep_device::layout::is_carried).
pub fn carry(path: &Path, contents: &[u8]) -> Option<Carried> {
    let line = |line: &[u8]| match is_personal(line) {
        true => AccountLine::Personal(digest_of(line)),
        false => AccountLine::System(line.to_vec()),
    };
    match path == Path::new(LIBRARY_INDEX) {
        true => zstd::bulk::compress(contents, 0).ok().map(Carried::Packed),
        false => Some(Carried::Accounts(lines(contents).map(line).collect())),
    }
}

fn lines(contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    contents.split_inclusive(|byte| *byte == b'\n')
}

fn digest_of(line: &[u8]) -> [u8; 16] {
    *blake3::hash(line).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Whether a line of either file may name a person or hold a password. Results get passed around.
fn is_personal(line: &[u8]) -> bool {
    let fields: Vec<_> = str::from_utf8(line).unwrap_or_default().trim_end().split(':').collect();
    let ([_, "x" | "*" | "!" | "", id, ""] | [_, "x" | "*" | "!" | "", id, _, _, _, _]) = fields[..] else {
        return true;
    };
    !id.parse().is_ok_and(|id: u32| id < FIRST_PERSON_ID || id == NOBODY_ID)
}

/// A person's line must be one that this host has too.
fn unpack(carried: &Carried, own_contents: impl FnOnce() -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    match carried {
        Carried::Names(names) => Some(names.clone()),
        Carried::Packed(packed) => zstd::bulk::decompress(packed, MAX_CARRIED_BYTES).ok(),
        Carried::Accounts(recorded) => {
            let own = own_contents()?;
            let own: BTreeMap<_, _> = lines(&own).map(|line| (digest_of(line), line)).collect();
            recorded.iter().try_fold(Vec::new(), |mut whole, line| {
                whole.extend(match line {
                    AccountLine::System(line) => &line[..],
                    AccountLine::Personal(digest) => own.get(digest)?,
                });
                (whole.len() <= MAX_CARRIED_BYTES).then_some(whole)
            })
        }
    }
}

/// Compares what one host's members saw with this host. It adds to `changed` the paths that nothing can stand in for.
pub fn stand_ins_for<'a>(piece: &'a Piece, base: &BaseView, changed: &mut Vec<&'a Path>) -> io::Result<StandIns> {
    let mut stand_ins = StandIns::new();
    for entry @ BaseEntry { path, digest, carried } in &piece.base {
        if base.find(as_path(path))?.is_none_or(|found| found.digest != *digest) {
            match carried.as_ref().and_then(|carried| unpack(carried, || base.read_carried(as_path(path)))) {
                Some(bytes) => {
                    stand_ins.insert(path.clone(), Some(Arc::new(Replacement { entry: entry.clone(), bytes })));
                }
                None => changed.push(as_path(path)),
            }
        }
    }
    for (path, then) in &piece.looks {
        match then {
            _ if base.look(as_path(path))? == *then => {}
            None => drop(stand_ins.insert(path.clone(), None)),
            Some(_) => changed.push(as_path(path)),
        }
    }
    Ok(stand_ins)
}

/// A folder that guests have listed and the paths in it on this host, with those marked that a stand-in left out.
pub fn listing(folder: &[u8], stand_ins: &StandIns, base: &BaseView) -> Option<Vec<(Vec<u8>, Lookup)>> {
    fn names(listing: &[u8]) -> BTreeSet<&[u8]> {
        listing.split(|byte| *byte == 0).filter_map(|kind_and_name| kind_and_name.get(1..)).collect()
    }
    let carried = base.find(as_path(folder)).ok()??.carried?;
    let Carried::Names(own) = &*carried else { return None };
    let shown = stand_ins.get(folder).and_then(Option::as_ref).map(|stand_in| names(&stand_in.bytes));
    let entry = |name: &[u8]| {
        let is_shown = shown.as_ref().is_none_or(|shown| shown.contains(name));
        ([folder, b"/", name].concat(), if is_shown { Lookup::Listed } else { Lookup::Unlisted })
    };
    Some(names(own).into_iter().map(entry).chain([(folder.to_vec(), Lookup::Listed)]).collect())
}

/// The messages that put one in place.
pub fn messages<'a>(path: &'a [u8], stand_in: &'a Option<Arc<Replacement>>) -> Vec<ToGuest<'a>> {
    let parts = match stand_in {
        None => vec![StandIn::Nothing],
        Some(new) => new.bytes.chunks(MAX_CHUNK_BYTES).chain([&[][..]]).map(StandIn::Bytes).collect(),
    };
    parts.into_iter().map(|part| ToGuest::StandIn { path, part }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn people_and_passwords_stay_out_of_a_recording_and_must_be_on_the_replays_host() {
        let personal =
            ["ada:x:1000:1000:Ada:/home/ada:/bin/sh\n", "root:$6$hash:0:0::/:/bin/sh\n", "sudo:x:27:ada\n", "+"];
        let whole = ["bin:x:2:2:bin:/bin:/bin/false\nnogroup:x:65534:\n", &personal.concat()].concat().into_bytes();
        let carried = carry(Path::new("/etc/passwd"), &whole).unwrap();
        let Carried::Accounts(lines) = &carried else { panic!() };
        assert_eq!(lines.iter().position(|line| matches!(line, AccountLine::Personal(_))), Some(2));
        assert!(lines[2..].iter().all(|line| matches!(line, AccountLine::Personal(_))));
        assert_eq!(unpack(&carried, || Some(personal.concat().into())), Some(whole));
        assert_eq!(unpack(&carried, || Some(personal[1..].concat().into())), None);
    }
}
