//! A large reply waits in a file, so that slow readers keep no memory.

use super::Reply;
use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use lockstep_api::{ByteStream, Result, upload};
use serde::Serialize;
use std::io::{self, BufWriter, Seek};
use tempfile::{SpooledData, SpooledTempFile};

const MAX_UNSPOOLED_BYTES: usize = 4 << 20;

type Writer = BufWriter<SpooledTempFile>;

pub fn spool() -> SpooledTempFile {
    SpooledTempFile::new(MAX_UNSPOOLED_BYTES)
}

/// What `write` writes, and its length.
pub async fn spooled(write: impl FnOnce(&mut Writer) -> io::Result<()> + Send + 'static) -> Result<(ByteStream, u64)> {
    let fill = move || {
        let mut writer = BufWriter::with_capacity(64 << 10, spool());
        write(&mut writer)?;
        let bytes = writer.stream_position()?;
        let body = match writer.into_inner().map_err(io::Error::from)?.into_inner() {
            SpooledData::InMemory(body) => stream::iter([Ok(body.into_inner().into())]).boxed(),
            SpooledData::OnDisk(mut file) => file.rewind().map(|()| upload::body_of(file))?,
        };
        Ok((body, bytes))
    };
    tokio::task::spawn_blocking(fill).await?
}

pub async fn spooled_json(write: impl FnOnce(&mut Writer) -> io::Result<()> + Send + 'static) -> Reply<Response> {
    let (body, bytes) = spooled(write).await?;
    let (kind, length) = ([(header::CONTENT_TYPE, "application/json")], [(header::CONTENT_LENGTH, bytes)]);
    Ok((kind, length, Body::from_stream(body)).into_response())
}

pub async fn large_json(value: impl Serialize + Send + 'static) -> Reply<Response> {
    spooled_json(move |into| Ok(serde_json::to_writer(into, &value)?)).await
}
