//! Packs `config` as `/proc/config.gz` gives it, builds `libvoidstar.so` and `/run/lockstep/exec`, and lets the unit tests link.

use flate2::{Compression, write::GzEncoder};
use std::{
    env,
    fs::File,
    io,
    path::{Path, PathBuf},
    process::Command,
};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=config");
    // Only unit tests are linked from here. They may hold code, and never run it, that needs the image's linker script.
    for symbol in ["__text_end", "__statics_start", "__statics_end"] {
        println!("cargo::rustc-link-arg=-Wl,--defsym={symbol}=main");
    }
    let folder = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo names a folder"));
    let library =
        ["--crate-type=cdylib", "--crate-name=voidstar", "--cfg=shared", "-Clink-arg=-Wl,-soname,libvoidstar.so"];
    build_for_guests("../voidstar/src/lib.rs", &library, &folder)?;
    let program = ["--cfg=program", "-Crelocation-model=static", "-Clink-arg=-static"];
    build_for_guests("../voidstar/src/lib.rs", &[&program[..], &["--crate-name=stop_faults"]].concat(), &folder)?;
    build_for_guests("programs/exec.rs", &program, &folder)?;
    let mut packed = GzEncoder::new(File::create(folder.join("config.gz"))?, Compression::best());
    io::copy(&mut File::open("config")?, &mut packed)?;
    packed.finish().map(drop)
}

fn build_for_guests(source: &str, flags: &[&str], folder: &Path) -> io::Result<()> {
    println!("cargo::rerun-if-changed={}", Path::new(source).with_file_name("").display());
    let status = Command::new(env::var_os("RUSTC").expect("Cargo names its compiler"))
        .args([source, "--edition=2024"])
        .args(flags)
        .args(["-Copt-level=s", "-Cpanic=abort", "-Cstrip=symbols", "-Clink-arg=-nostdlib"])
        .arg("--out-dir")
        .arg(folder)
        .status()?;
    status.success().then_some(()).ok_or_else(|| io::Error::other(format!("{source} did not build")))
}
