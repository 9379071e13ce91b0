//! The one object that says how a cluster ended: a line of JSON, its status, its record, and its output if that is small.
//! Earlier releases stored the status and the record as an object each.

use super::{Objects, check_version, unreadable};
use crate::budget::{READINGS, Room, UNKNOWN_BYTES};
use bytes::Bytes;
use lockstep_api::{Result, link::MAX_INLINE_BYTES};
use lockstep_state::read_intact;
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, copy_buf, sink};
use tokio_util::io::StreamReader;

pub const ENDING: &str = "ending";
pub const STATUS: &str = "status";
pub const RECORD: &str = "record";
const VERSION: u32 = 1;
const USUAL_JSON_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Head {
    version: u32,
    status_bytes: u64,
    record_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    handed_in: Option<Vec<String>>,
}

/// What an ending says of its cluster's files.
#[derive(Clone, Default)]
pub struct Files {
    /// The output, compressed, if it came with the record.
    pub inline: Option<Bytes>,
    /// The names of the objects that count, if a shard that was given up might yet add one.
    pub handed_in: Option<Vec<String>>,
}

/// A status or a record.
pub struct Read<T> {
    pub value: T,
    pub bytes: usize,
    pub files: Files,
    /// The record that follows a status, if that is small.
    pub record: Option<Bytes>,
}

pub fn encode(status: &impl Serialize, record: &impl Serialize, files: &Files) -> Result<Vec<u8>> {
    let mut json = Vec::with_capacity(USUAL_JSON_BYTES);
    serde_json::to_writer(&mut json, status)?;
    let status_bytes = json.len() as u64;
    serde_json::to_writer(&mut json, record)?;
    let record_bytes = json.len() as u64 - status_bytes;
    let head = Head { version: VERSION, status_bytes, record_bytes, handed_in: files.handed_in.clone() };
    let output = files.inline.as_deref().unwrap_or_default();
    Ok([&serde_json::to_vec(&head)?[..], b"\n", &json, output].concat())
}

/// All that is left, unless that is over `most_bytes`.
async fn read_within(mut body: impl AsyncBufRead + Unpin, most_bytes: usize) -> Result<Option<(Vec<u8>, Room)>> {
    let (mut bytes, mut room) = (Vec::new(), None);
    (&mut body).take(MAX_INLINE_BYTES as u64 + 1).read_to_end(&mut bytes).await?;
    if (MAX_INLINE_BYTES + 1..=most_bytes).contains(&bytes.len()) {
        room = READINGS.take(UNKNOWN_BYTES).await;
        body.take(most_bytes as u64).read_to_end(&mut bytes).await?;
    }
    Ok((bytes.len() <= most_bytes).then_some((bytes, room)))
}

impl Objects {
    /// The status or the record in an object of either form, unless it is over `most_bytes`.
    pub(super) async fn read_ending<T: DeserializeOwned>(
        &self,
        path: Path,
        kind: &str,
        most_bytes: usize,
    ) -> Result<Option<Read<T>>> {
        read_intact(|| self.read_checked(path.clone()), |body| Self::decode_ending(body, &path, kind, most_bytes)).await
    }

    async fn decode_ending<T: DeserializeOwned>(
        body: lockstep_api::ByteStream,
        path: &Path,
        kind: &str,
        most_bytes: usize,
    ) -> Result<Option<Read<T>>> {
        let mut body = StreamReader::new(body);
        let (mut files, mut extent) = (Files::default(), (0, u64::MAX, 0));
        if path.filename().is_some_and(|name| name.starts_with(ENDING)) {
            let mut line = Vec::new();
            body.read_until(b'\n', &mut line).await?;
            let head: Head = serde_json::from_slice(&line).map_err(|error| unreadable(path, error))?;
            check_version(path.as_ref(), head.version, VERSION)?;
            let (status, record) = (head.status_bytes, head.record_bytes);
            extent = if kind == STATUS { (0, status, record) } else { (status, record, 0) };
            files.handed_in = head.handed_in;
        }
        let (before, own, after) = extent;
        copy_buf(&mut (&mut body).take(before), &mut sink()).await?;
        let Some((json, _room)) = read_within((&mut body).take(own), most_bytes).await? else { return Ok(None) };
        let mut record = Vec::new();
        match after <= MAX_INLINE_BYTES as u64 {
            true => _ = (&mut body).take(after).read_to_end(&mut record).await?,
            false => _ = copy_buf(&mut (&mut body).take(after), &mut sink()).await?,
        }
        let record = (!record.is_empty()).then(|| record.into());
        // The seal is checked at the end.
        let mut output = Vec::new();
        files.inline = (body.read_to_end(&mut output).await? > 0).then(|| output.into());
        let value = serde_json::from_slice(&json).map_err(|error| unreadable(path, error))?;
        Ok(Some(Read { value, bytes: json.len(), files, record }))
    }
}
