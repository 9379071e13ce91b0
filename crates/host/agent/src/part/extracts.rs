//! What is taken out of a member with no effect on it: core files, and copies of its own files.

use super::{
    Books, Flow, Turns,
    handle::{Extract, ExtractRequest},
};
use crate::{
    Error, MemberState,
    capture::{Archive, crash_core_path},
};
use lockstep_device::{
    ToGuest,
    layout::{COPIED_CHUNKS_PER_TURN, MAX_CHUNK_BYTES, MAX_COPIED_BYTES, MAX_COPIED_ENTRIES},
};
use std::fs::File;

const MAX_COPYING_TURNS: usize =
    (MAX_COPIED_BYTES as usize / MAX_CHUNK_BYTES + MAX_COPIED_ENTRIES) / COPIED_CHUNKS_PER_TURN + 2;

/// Serves a client at a stop.
pub fn serve(books: &mut Books, turns: &mut Turns, ExtractRequest { member, what, answer }: ExtractRequest) -> Flow {
    let Some(slot) = books.world.slot_of(member) else { return Ok(()) };
    let file = match what {
        Extract::Core { pid } => dump_core(books, turns, slot, pid)?,
        Extract::Files { path } => copy_out(books, turns, slot, &path)?,
    };
    turns.check_files()?;
    let _ = answer.send(file.map_err(Error::Refused));
    Ok(())
}

fn copy_out(books: &mut Books, turns: &mut Turns, slot: usize, path: &str) -> Flow<Result<File, String>> {
    let member = &books.world.members[slot];
    let name = member.record.name.clone();
    if !member.has_booted {
        return Ok(Err(format!("{name} has not started yet")));
    }
    let failed = |error| format!("cannot copy {path} from {name}: {error}");
    match Archive::new(&books.output.folder, path) {
        Ok(archive) => books.output.archive = Some(archive),
        Err(error) => return Ok(Err(failed(error))),
    }
    for _ in 0..MAX_COPYING_TURNS {
        books.world.members[slot].inbox.push(books.barrier.now_ns(), &ToGuest::CopyOut { path });
        turns.still_turn(books, slot)?;
        if let Some(archive) = books.output.archive.take_if(|archive| archive.has_ended) {
            return Ok(archive.finish().map_err(failed));
        }
    }
    Err(books.world.members[slot].lost("its copy of files has no end"))
}

/// A process that has crashed gives the core that it left.
fn dump_core(books: &mut Books, turns: &mut Turns, slot: usize, pid: u32) -> Flow<Result<File, String>> {
    let (state, name) = (books.world.members[slot].state(), books.world.members[slot].record.name.clone());
    let mut core = None;
    if matches!(state, MemberState::Running | MemberState::Frozen) {
        books.output.members[slot].cores.begin_for_caller(&books.output.folder);
        books.world.members[slot].inbox.push(books.barrier.now_ns(), &ToGuest::DumpCore { pid });
        turns.still_turn(books, slot)?;
        match books.output.members[slot].cores.end_for_caller() {
            Ok(sent) => core = sent,
            Err(error) => return Ok(Err(format!("cannot save process {pid} of {name}: {error}"))),
        }
    }
    let core = core.or_else(|| File::open(crash_core_path(&books.output.folder, &name, pid)).ok());
    let why = match state {
        MemberState::Running | MemberState::Frozen => {
            "a command is process 2 until a `relaunch` gives it the next free id"
        }
        _ => "the member is not running",
    };
    Ok(core.ok_or_else(|| format!("{name} has no process {pid}; {why}")))
}
