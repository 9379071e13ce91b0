//! Copying files out for a client. It takes no cluster time, and changes nothing that a program can see.

use super::outbox;
use crate::{
    file::keeping_inode_numbers,
    prelude::*,
    vfs::{self, Path, tree::Body},
};
use lockstep_device::{
    Copied, FromGuest,
    layout::{COPIED_CHUNKS_PER_TURN, MAX_CHUNK_BYTES, MAX_COPIED_BYTES, MAX_COPIED_ENTRIES},
};

type Worded<T> = core::result::Result<T, String>;

/// A copy that is under way. It goes a turn at a time, so that it takes little of the member's memory.
pub(super) struct Copying {
    entries: VecDeque<(Vec<u8>, Path)>,
    top_len: usize,
    /// How much of the first entry has gone, once its head has.
    sent_bytes: Option<u64>,
}

fn send(piece: Copied) {
    outbox::send(&FromGuest::Copied(piece));
}

fn words(error: Errno) -> String {
    match error {
        Errno::ENOENT | Errno::ENOTDIR => "no such file or folder".to_owned(),
        Errno::ESRCH => "the kernel makes it up as it is read; use `exec` with `cat`".to_owned(),
        Errno::E2BIG => format!("it has over {MAX_COPIED_ENTRIES} files"),
        error => format!("{error:?}"),
    }
}

/// Begins a copy or goes on with one, and gives what is left of it.
pub(super) fn copy_out(path: &str, copying: Option<Copying>) -> Option<Copying> {
    let left = copying.map_or_else(|| Copying::begin(path), Ok).and_then(Copying::send_some);
    if !matches!(left, Ok(Some(_))) {
        send(Copied::End { why_not: left.as_ref().err().map(String::as_str) });
    }
    left.ok().flatten()
}

impl Copying {
    fn begin(path: &str) -> Worded<Self> {
        if super::service::lacks_mounts()
            && let Some(volume) = keeping_inode_numbers(|| crate::fs::missing_volume(path))
        {
            return Err(format!("{volume} is not mounted yet; let the cluster run first"));
        }
        let entries =
            keeping_inode_numbers(|| vfs::entries_under(path.as_bytes(), MAX_COPIED_ENTRIES)).map_err(words)?;
        let top_len = entries.first().ok_or_else(|| words(Errno::ESRCH))?.0.len();
        let sizes = entries.iter().filter_map(|(_, found)| Some(found.inode().regular()?.size()));
        if sizes.fold(0, u64::saturating_add) > MAX_COPIED_BYTES {
            return Err(format!("it takes over {} GiB", MAX_COPIED_BYTES >> 30));
        }
        Ok(Self { entries: entries.into(), top_len, sent_bytes: None })
    }

    fn send_some(mut self) -> Worded<Option<Self>> {
        let mut buffer = vec![0; MAX_CHUNK_BYTES];
        for _ in 0..COPIED_CHUNKS_PER_TURN {
            let Some((name, found)) = self.entries.front() else { return Ok(None) };
            let (inode, attributes) = (found.inode(), found.inode().attributes());
            let size = inode.regular().map_or(0, |file| file.size());
            let sent_bytes = self.sent_bytes.get_or_insert_with(|| {
                send(Copied::Entry {
                    name: &name[self.top_len..],
                    mode: attributes.mode,
                    modified_s: attributes.modified_ns.div_euclid(1_000_000_000) as u64,
                    modified_ns: attributes.modified_ns.rem_euclid(1_000_000_000) as u32,
                    size,
                    target: if let Body::Symlink(target) = &inode.body { target } else { &[] },
                });
                0
            });
            if let Some(file) = inode.regular() {
                let len = file.read(*sent_bytes, &mut Writer::kernel(&mut buffer)).map_err(words)?;
                send(Copied::Bytes(&buffer[..len]));
                *sent_bytes += len as u64;
            }
            if *sent_bytes >= size {
                self.entries.pop_front();
                self.sent_bytes = None;
            }
        }
        Ok(Some(self))
    }
}
