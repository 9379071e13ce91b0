//! Turns blocking code that writes into a stream of bytes.

use crate::ByteStream;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use std::io::{self, BufWriter, Write};
use tokio::sync::mpsc;

const CHUNK_BYTES: usize = 128 << 10;

/// The writing end of [`pipe`]. Writes wait while the reader is behind, and fail once it is gone.
pub struct Pipe(mpsc::Sender<io::Result<Bytes>>);

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sent = self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes)));
        sent.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Pipe {
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// Runs `write` on a thread that may block. If it fails, its error ends the stream.
pub fn pipe(write: impl FnOnce(&mut BufWriter<Pipe>) -> io::Result<()> + Send + 'static) -> ByteStream {
    let (sender, mut receiver) = mpsc::channel(4);
    let writing = tokio::task::spawn_blocking(move || {
        let mut writer = BufWriter::with_capacity(CHUNK_BYTES, Pipe(sender.clone()));
        if let Err(error) = write(&mut writer).and_then(|()| writer.flush()) {
            let _ = sender.blocking_send(Err(error));
        }
    });
    let death =
        stream::once(writing).filter_map(|ended| std::future::ready(ended.err().map(|error| Err(error.into()))));
    stream::poll_fn(move |context| receiver.poll_recv(context)).chain(death).fuse().boxed()
}

pub fn write_json_line(into: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *into, value)?;
    into.write_all(b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::TryStreamExt;

    #[tokio::test]
    async fn a_writer_that_dies_does_not_end_the_stream_as_if_it_were_whole() {
        let bytes = pipe(|into| into.write_all(b"half").map(|()| panic!("it died")));
        assert!(bytes.try_collect::<Vec<_>>().await.is_err());
    }
}
