//! Turns blocking code into a stream of bytes. It has a thread only while it makes a chunk, and none while its reader is behind.

use crate::ByteStream;
use futures_util::{StreamExt, TryStreamExt, future::ready, stream};
use itertools::Either;
use serde::Serialize;
use std::io::{self, Write};

const CHUNK_BYTES: usize = 128 << 10;

/// Pieces of a stream, each of which may block while it is made.
pub trait Pieces: Iterator<Item = io::Result<Vec<u8>>> + Send + 'static {}
impl<I: Iterator<Item = io::Result<Vec<u8>>> + Send + 'static> Pieces for I {}

/// The pieces that `open` gives. An error ends the stream, after all that came before it.
pub fn pipe<I: Pieces>(open: impl FnOnce() -> io::Result<I> + Send + 'static) -> ByteStream {
    let pieces = std::iter::once_with(open).flat_map(|opened| match opened {
        Ok(pieces) => Either::Left(pieces),
        Err(error) => Either::Right(std::iter::once(Err(error))),
    });
    let steps = stream::unfold(Some(pieces), async |pieces| {
        let mut pieces = pieces?;
        let step = move || {
            let mut chunk = Vec::new();
            let has_more = fill(&mut chunk, &mut pieces);
            (chunk, has_more.map(|has_more| has_more.then_some(pieces)))
        };
        let stepped = tokio::task::spawn_blocking(step).await;
        Some(match stepped.unwrap_or_else(|death| (Vec::new(), Err(death.into()))) {
            (chunk, Ok(rest)) => (vec![Ok(chunk.into())], rest),
            (chunk, Err(error)) => (vec![Ok(chunk.into()), Err(error)], None),
        })
    });
    let chunks = steps.flat_map(stream::iter);
    chunks.filter(|chunk| ready(!chunk.as_ref().is_ok_and(bytes::Bytes::is_empty))).fuse().boxed()
}

/// For a [`pipe`] that a client reads. All such share a few threads, and leave the rest to the farm's own work.
pub fn in_turns(bytes: ByteStream) -> ByteStream {
    static TURNS: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(8);
    let next = async |mut bytes: ByteStream| {
        let _turn = TURNS.acquire().await;
        Ok(bytes.try_next().await?.map(|chunk| (chunk, bytes)))
    };
    // A full socket may stop asking even for a chunk that has its turn, so each is a task.
    stream::try_unfold(bytes, move |bytes| async move { tokio::spawn(next(bytes)).await? }).fuse().boxed()
}

/// Says whether there may be more.
fn fill(chunk: &mut Vec<u8>, pieces: &mut impl Pieces) -> io::Result<bool> {
    while chunk.len() < CHUNK_BYTES {
        let Some(piece) = pieces.next() else { return Ok(false) };
        chunk.append(&mut piece?);
    }
    Ok(true)
}

pub fn write_json_line(into: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *into, value)?;
    into.write_all(b"\n")
}

pub fn json_line(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut line = Vec::with_capacity(256);
    write_json_line(&mut line, value).map(|()| line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_writer_that_dies_does_not_end_the_stream_as_if_it_were_whole() {
        let bytes = pipe(|| Ok([Ok(b"half".to_vec())].into_iter().chain(std::iter::from_fn(|| panic!("it died")))));
        assert!(bytes.try_collect::<Vec<_>>().await.is_err());
    }

    #[test]
    fn readers_that_are_behind_hold_no_thread() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let mut streams = [(); 3].map(|()| pipe(|| Ok(std::iter::repeat_with(|| Ok(vec![7; CHUNK_BYTES])))));
        for stream in &mut streams {
            assert_eq!(runtime.block_on(stream.try_next()).unwrap().unwrap().len(), CHUNK_BYTES);
        }
    }
}
