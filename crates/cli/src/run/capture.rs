//! Joins the packet captures of a cluster's hosts into one.

use itertools::Itertools;
use pcap_file::{
    PcapResult,
    pcap::{PcapPacket, PcapReader, PcapWriter},
};
use std::{
    error::Error,
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

/// Replaces a folder's `capture-<part>.pcap` files, if it has any, with one `capture.pcap` in time order.
pub fn join_parts(folder: &Path) -> Result<(), Box<dyn Error>> {
    let is_part = |name: &str| name.starts_with("capture-") && name.ends_with(".pcap");
    let entries = fs::read_dir(folder)?.filter_ok(|entry| is_part(&entry.file_name().to_string_lossy()));
    let parts: Vec<PathBuf> = entries.map_ok(|entry| entry.path()).try_collect()?;
    let whole = folder.join("capture.pcap");
    match parts.as_slice() {
        [] => return Ok(()),
        [only] => return Ok(fs::rename(only, whole)?),
        _ => {}
    }
    let mut readers = Vec::new();
    for part in &parts {
        readers.push(PcapReader::new(File::open(part)?)?);
    }
    let mut writer = PcapWriter::with_header(BufWriter::new(File::create(whole)?), readers[0].header())?;
    let stamp = |packet: &PcapResult<PcapPacket>| packet.as_ref().ok().map(|packet| packet.timestamp);
    let packets = readers.into_iter().map(|mut reader| {
        std::iter::from_fn(move || reader.next_packet().map(|packet| packet.map(PcapPacket::into_owned)))
    });
    for packet in packets.kmerge_by(|one, other| stamp(one) < stamp(other)) {
        writer.write_packet(&packet?)?;
    }
    writer.into_writer().flush()?;
    Ok(parts.iter().try_for_each(fs::remove_file)?)
}
