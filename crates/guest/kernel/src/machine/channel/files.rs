//! A member's result files.

use super::{Channel, outbox};
use crate::{
    prelude::*,
    vfs::{self, tree::Body},
};
use lockstep_device::{FromGuest, Stream, layout::MAX_RESULT_PATH_BYTES};

impl Channel {
    pub(super) fn send_files(&self, path: &str) -> Result<()> {
        // How many are left out for each reason, and the first.
        let mut left_out = BTreeMap::new();
        for (path, found) in vfs::entries_under(path.as_bytes(), usize::MAX)? {
            let why = match (&found.inode().body, found.inode().regular()) {
                (Body::Symlink(_), _) => "links",
                (_, None) => continue,
                _ if path.len() > MAX_RESULT_PATH_BYTES => "files whose paths are too long",
                _ => {
                    let file = vfs::open_collected(found)?;
                    outbox::send(&FromGuest::ChannelFile { channel: self.id, path: &path });
                    self.send_from(&file, Stream::Stdout)?;
                    continue;
                }
            };
            left_out.entry(why).or_insert((0, path)).0 += 1;
        }
        for (why, (count, first)) in left_out {
            let first: String = String::from_utf8_lossy(&first).chars().take(200).collect();
            outbox::notice(&format!("{path} was not collected in full: {why} are left out ({count}, such as {first})"));
        }
        Ok(())
    }
}
