//! Names this build by the sources that decide what guests see, since only the same ones can replay a recording.

use std::{fs, io};
use walkdir::WalkDir;

const SOURCES: [&str; 16] = [
    "../../guest",
    "../barrier/src",
    "../modes/src",
    "../oci/src",
    "../sandbox/src/trees.rs",
    "../world/src",
    "src/base.rs",
    "src/files.rs",
    "src/stand_ins.rs",
    "src/part",
    "../../farm/episode/src/model.rs",
    "../../farm/episode/src/seed.rs",
    "../../farm/record/src/recording.rs",
    "../../farm/record/src/trail.rs",
    "../../../python/src/lockstep_guest.py",
    "../../../Cargo.lock",
];

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    let is_for_people = |name: &str| ["tests", "tests.rs", "README.md"].contains(&name);
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        let entries = WalkDir::new(source).sort_by_file_name().into_iter();
        for entry in entries.filter_entry(|entry| !entry.file_name().to_str().is_some_and(is_for_people)) {
            let path = entry?.into_path();
            if path.extension().is_some_and(|extension| extension == "rs") {
                let text = fs::read_to_string(path)?;
                let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
                code.for_each(|line| _ = hasher.update(line.as_bytes()));
            } else if path.is_file() {
                hasher.update(&fs::read(path)?);
            }
        }
    }
    println!("cargo::rustc-env=LOCKSTEP_SOURCES={}", &hasher.finalize().to_hex()[..12]);
    Ok(())
}
