//! A large reply waits in a file, so that slow readers keep no memory. If the file cannot be written, it waits in memory.

use super::Reply;
use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};
use lockstep_api::{ByteStream, Result};
use lockstep_packing::upload;
use serde::Serialize;
use std::{
    io::{self, BufWriter, Cursor, Read, Seek, SeekFrom, Write},
    path::PathBuf,
};
use tempfile::SpooledData;

pub const MAX_UNSPOOLED_BYTES: usize = 256 << 10;
const MAX_UNSPOOLABLE_BYTES: usize = 256 << 20;

type Writer = BufWriter<Spool>;

/// It is written from start to end, and then read.
pub struct Spool {
    folder: PathBuf,
    data: SpooledData,
    /// Why it is in no file.
    failure: Option<String>,
}

pub fn spool() -> Spool {
    Spool { folder: tempfile::env::temp_dir(), data: SpooledData::InMemory(Cursor::default()), failure: None }
}

impl Spool {
    fn give_up_file(&mut self, error: &io::Error) -> io::Result<()> {
        let failure = format!("the controller cannot write in its temporary folder {}: {error}", self.folder.display());
        tracing::warn!("{failure}");
        if let SpooledData::OnDisk(file) = &mut self.data {
            if file.stream_position()? > MAX_UNSPOOLABLE_BYTES as u64 {
                return Err(io::Error::other(failure));
            }
            let mut memory = Cursor::default();
            file.rewind().and_then(|()| io::copy(file, &mut memory))?;
            self.data = SpooledData::InMemory(memory);
        }
        self.failure = Some(failure);
        Ok(())
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            let tried = match (&mut self.data, &self.failure) {
                (SpooledData::OnDisk(file), _) => match file.write(bytes) {
                    Ok(written) => return Ok(written),
                    Err(error) => Err(error),
                },
                (SpooledData::InMemory(memory), None) if memory.get_ref().len() + bytes.len() > MAX_UNSPOOLED_BYTES => {
                    tempfile::tempfile_in(&self.folder)
                        .and_then(|mut file| file.write_all(memory.get_ref()).map(|()| file))
                }
                (SpooledData::InMemory(memory), Some(failure)) if memory.get_ref().len() > MAX_UNSPOOLABLE_BYTES => {
                    return Err(io::Error::other(failure.clone()));
                }
                (SpooledData::InMemory(memory), _) => return memory.write(bytes),
            };
            match tried {
                Ok(file) => self.data = SpooledData::OnDisk(file),
                Err(error) => self.give_up_file(&error)?,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Spool {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.data {
            SpooledData::InMemory(memory) => memory.read(into),
            SpooledData::OnDisk(file) => file.read(into),
        }
    }
}

impl Seek for Spool {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        match &mut self.data {
            SpooledData::InMemory(memory) => memory.seek(to),
            SpooledData::OnDisk(file) => file.seek(to),
        }
    }
}

/// What `write` writes, and its length.
pub async fn spooled(write: impl FnOnce(&mut Writer) -> io::Result<()> + Send + 'static) -> Result<(ByteStream, u64)> {
    let fill = move || {
        let mut writer = BufWriter::with_capacity(64 << 10, spool());
        write(&mut writer)?;
        let bytes = writer.stream_position()?;
        let body = match writer.into_inner().map_err(io::Error::from)?.data {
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

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    #[test]
    fn a_reply_is_whole_though_its_folder_is_gone_or_fills() {
        let (folder, reply) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..5 << 20).map(|it: u32| (it % 251) as u8)));
        let (early, late) = reply.split_at(1000);
        let mut filling = spool();
        let file = memfd_create("spool", MemfdFlags::ALLOW_SEALING).unwrap();
        filling.data = SpooledData::OnDisk(file.try_clone().unwrap().into());
        let [gone, sound] =
            [folder.path().join("gone"), folder.path().into()].map(|folder| Spool { folder, ..spool() });
        let mut spools = [(filling, false), (gone, false), (sound, true)];
        spools.iter_mut().for_each(|(spool, _)| spool.write_all(early).unwrap());
        fcntl_add_seals(file, SealFlags::GROW).unwrap();
        for (mut spool, is_on_disk) in spools {
            let mut read = Vec::new();
            spool.write_all(late).and_then(|()| spool.rewind()).and_then(|()| spool.read_to_end(&mut read)).unwrap();
            assert!(read == reply);
            assert_eq!(matches!(spool.data, SpooledData::OnDisk(_)), is_on_disk);
        }
    }
}
