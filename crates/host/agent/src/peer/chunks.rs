//! Chunks of uploads and snapshots, from agent to agent. Each has a stream of its own, whose greeting names it in place of a cluster.

use super::{
    Network,
    frame::{self, Frame},
    greeting::{End, Route},
    stream::Stream,
};
use lockstep_api::swarm::{Spool, patience};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

const PREFIX: &str = "chunk ";
const BUFFER_BYTES: usize = 256 << 10;

/// The spools that others may read, by id.
pub type Offers = Mutex<HashMap<u64, Weak<File>>>;

/// The spool's id and the bytes that a route asks for, if it is for a chunk.
pub fn asked_by(route: &Route) -> Option<(u64, Range<u64>)> {
    let mut numbers = route.cluster.strip_prefix(PREFIX)?.split(' ').map(|number| number.parse().ok());
    Some((numbers.next()??, numbers.next()??..numbers.next()??))
}

/// Goes over some bytes of a file with a buffer, for as long as a chunk may take.
fn by_buffer(bytes: Range<u64>, mut each: impl FnMut(&mut [u8], u64) -> io::Result<usize>) -> io::Result<()> {
    let (mut buffer, mut at) = (vec![0; BUFFER_BYTES], bytes.start);
    let deadline = Instant::now() + patience(bytes.end.saturating_sub(bytes.start));
    while at < bytes.end {
        match each(&mut buffer[..BUFFER_BYTES.min((bytes.end - at) as usize)], at)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ if Instant::now() > deadline => return Err(io::ErrorKind::TimedOut.into()),
            len => at += len as u64,
        }
    }
    Ok(())
}

impl Network {
    /// Lets other agents read a file for as long as it lives, and gives the id that they ask for.
    pub fn offer(&self, file: &Arc<File>) -> u64 {
        let (id, mut offers) = (rand::random(), self.offers().lock());
        offers.retain(|_, file| file.strong_count() > 0);
        offers.insert(id, Arc::downgrade(file));
        id
    }

    pub(super) fn serve_chunk(&self, id: u64, bytes: Range<u64>, stream: Stream) {
        let file = self.offers().lock().get(&id).and_then(Weak::upgrade);
        let Some(file) = file.filter(|_| !crate::hooks::refuses_chunks()) else { return };
        let serve = move || {
            let mut stream = stream.into_blocking(patience(1))?;
            by_buffer(bytes, |buffer, at| {
                file.read_exact_at(buffer, at)?;
                stream.write_all(buffer).map(|()| buffer.len())
            })?;
            stream.flush()
        };
        // The peer goes elsewhere if this fails.
        let _ = thread::Builder::new().name("chunk".into()).spawn(serve);
    }

    /// Copies some bytes of a peer's spool to the same place in a file. It blocks.
    pub fn fetch_chunk(&self, from: Spool, bytes: Range<u64>, into: &File) -> io::Result<()> {
        let to = End { part: 0, incarnation: from.incarnation };
        let route = Route { cluster: format!("{PREFIX}{} {} {}", from.id, bytes.start, bytes.end), from: to, to };
        let (mut stream, mut greeting) =
            (self.dial(from.address, Duration::ZERO)?.into_blocking(patience(1))?, Vec::new());
        frame::encode(&Frame::Greeting(self.key().greet(route)), &mut greeting);
        stream.write_all(&greeting)?;
        by_buffer(bytes, |buffer, at| {
            let len = stream.read(buffer)?;
            into.write_all_at(&buffer[..len], at).map(|()| len)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::Settings;
    use std::{io::Read, net::TcpListener};

    #[test]
    fn a_chunk_goes_only_to_the_farm_and_only_while_it_is_offered() {
        for always_tls in [false, true] {
            let start = |token: &str| {
                let listener = TcpListener::bind("127.0.0.1:0").unwrap();
                let settings = Settings { token: token.to_owned(), always_tls, ..Settings::default() };
                (listener.local_addr().unwrap(), Network::new(listener, settings).unwrap())
            };
            let ((address, holder), (_, peer), (_, stranger)) = (start("token"), start("token"), start("other"));
            let (file, mut copy) = (Arc::new(tempfile::tempfile().unwrap()), tempfile::tempfile().unwrap());
            let contents: Vec<_> = (0..1_000_000u32).map(|index| (index % 251) as u8).collect();
            file.write_all_at(&contents, 0).unwrap();
            let spool = Spool { address, incarnation: 0, id: holder.offer(&file) };

            assert!(stranger.fetch_chunk(spool, 0..1, &copy).is_err());
            assert!(peer.fetch_chunk(Spool { id: !spool.id, ..spool }, 0..1, &copy).is_err());
            for bytes in [300_000..1_000_000, 0..300_000] {
                peer.fetch_chunk(spool, bytes, &copy).unwrap();
            }
            let mut copied = Vec::new();
            copy.read_to_end(&mut copied).unwrap();
            assert!(copied == contents);
        }
    }
}
