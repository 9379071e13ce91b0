//! Names this build by the sources that decide what guests see, since only the same ones can replay a recording.

use std::{fs, io};
use walkdir::WalkDir;

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    for folder in ["../../guest", "../barrier/src", "src/part"] {
        println!("cargo::rerun-if-changed={folder}");
        for entry in WalkDir::new(folder).sort_by_file_name() {
            let path = entry?.into_path();
            if path.extension().is_some_and(|extension| extension == "rs") {
                hasher.update(&fs::read(path)?);
            }
        }
    }
    println!("cargo::rustc-env=LOCKSTEP_SOURCES={}", &hasher.finalize().to_hex()[..12]);
    Ok(())
}
