//! Packs `config` as `/proc/config.gz` gives it, and lets the unit tests link.

use flate2::{Compression, write::GzEncoder};
use std::{env, fs::File, io, path::PathBuf};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=config");
    // Only unit tests are linked from here. They may hold code, and never run it, that needs the image's linker script.
    for symbol in ["__text_end", "__statics_start", "__statics_end"] {
        println!("cargo::rustc-link-arg=-Wl,--defsym={symbol}=main");
    }
    let folder = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo names a folder"));
    let mut packed = GzEncoder::new(File::create(folder.join("config.gz"))?, Compression::best());
    io::copy(&mut File::open("config")?, &mut packed)?;
    packed.finish().map(drop)
}
