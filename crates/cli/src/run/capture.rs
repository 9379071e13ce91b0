//! Joins the packet captures of a cluster's hosts into one.

use itertools::Itertools;
use pcap_file::pcap::{PcapPacket, PcapReader, PcapWriter};
use std::{
    error::Error,
    fs::{self, File},
    io::{BufWriter, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

const FILE_HEADER_BYTES: u64 = 24;
const PACKET_HEADER_BYTES: u64 = 16;

/// Replaces a folder's `capture-<part>.pcap` files, if it has any, with one `capture.pcap`.
///
/// Hosts hear from their members in no fixed order. The whole is by time and then by sender, so a replay gives the same.
pub fn join_parts(folder: &Path) -> Result<(), Box<dyn Error>> {
    let is_part = |name: &str| name.starts_with("capture-") && name.ends_with(".pcap");
    let entries = fs::read_dir(folder)?.filter_ok(|entry| is_part(&entry.file_name().to_string_lossy()));
    let paths: Vec<PathBuf> = entries.map_ok(|entry| entry.path()).try_collect()?;
    let parts: Vec<File> = paths.iter().map(File::open).try_collect()?;
    let (mut header, mut places) = (None, Vec::new());
    for (part, file) in parts.iter().enumerate() {
        let (mut reader, mut offset) = (PcapReader::new(file)?, FILE_HEADER_BYTES);
        header = Some(reader.header());
        while let Some(packet) = reader.next_raw_packet().transpose()? {
            let (time, member) =
                (Duration::new(packet.ts_sec.into(), packet.ts_frac), packet.orig_len.saturating_sub(packet.incl_len));
            places.push((time, (sender(&packet.data), member), part, offset + PACKET_HEADER_BYTES, packet.incl_len));
            offset += PACKET_HEADER_BYTES + packet.data.len() as u64;
        }
    }
    let Some(header) = header else { return Ok(()) };
    places.sort_unstable();

    let mut writer = PcapWriter::with_header(BufWriter::new(File::create(folder.join("capture.pcap"))?), header)?;
    let mut bytes = Vec::new();
    for (timestamp, _, part, offset, len) in places {
        bytes.resize(len as usize, 0);
        parts[part].read_exact_at(&mut bytes, offset)?;
        writer.write_packet(&PcapPacket::new(timestamp, len, &bytes))?;
    }
    writer.into_writer().flush()?;
    Ok(paths.iter().try_for_each(fs::remove_file)?)
}

/// The end of an IP packet's source address, which several members may have.
fn sender(packet: &[u8]) -> Option<[u8; 4]> {
    let at = if packet.first()? >> 4 == 4 { 12 } else { 20 };
    packet.get(at..)?.first_chunk().copied()
}
