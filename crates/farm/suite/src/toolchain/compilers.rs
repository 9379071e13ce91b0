//! Go and Rust, for a suite that compiles inside the cluster, as a Makefile may.
//!
//! The member gets only the libraries that the project needs, and never the user's whole cache.

use super::{Toolchain, prefix::named};
use crate::{
    cache::fixed_time,
    give,
    outside::{ask, command},
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// The parts of Go's installation that only its own developers use.
const GO_UNUSED: [&str; 4] = ["api", "doc", "misc", "test"];
/// How the names of Rust's programs and libraries begin. They may share their folders with any others.
const RUST_NAMES: [&str; 6] = ["cargo", "clippy", "rust", "librust", "libstd-", "libLLVM"];
const CARGO_HOME: &str = "/lockstep/cargo";

/// A newer file would rule a kept boot out.
fn fix_times(folder: &Path) -> io::Result<()> {
    for entry in WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file()) {
        if entry.metadata()?.modified()? != fixed_time() {
            File::open(entry.path())?.set_modified(fixed_time())?;
        }
    }
    Ok(())
}

impl Toolchain<'_> {
    /// A folder that lasts from one run of this project to the next.
    fn own_folder(&self, kind: &str) -> io::Result<PathBuf> {
        let key = format!("{kind}-{}", blake3::hash(self.folder.as_os_str().as_encoded_bytes()));
        self.supplier.lasting.get(&key, |folder| fs::create_dir(folder))
    }

    pub(super) fn set(&mut self, variables: &[(&str, &str)]) {
        for (name, value) in variables {
            self.member.env.entry((*name).into()).or_insert((*value).into());
        }
    }

    /// Gives the folder of its programs. The packages are compiled here first, so the member finds them in Go's cache.
    pub(super) fn add_go(&mut self, program: &Path) -> io::Result<PathBuf> {
        let (folder, own) = (self.folder, self.own_folder("go")?);
        let go = |arguments: &[&str]| command(program, folder, arguments);
        let settings = ask(&mut go(&["env", "-json", "GOROOT", "GOMODCACHE", "GOFLAGS", "CGO_ENABLED"]))?;
        let settings: BTreeMap<String, String> = serde_json::from_str(&settings)?;
        let setting = |name: &str| settings.get(name).map_or("", String::as_str);
        let root = Path::new(setting("GOROOT"));
        for entry in fs::read_dir(root)?.flatten().filter(|it| GO_UNUSED.iter().all(|name| it.file_name() != *name)) {
            self.send(&entry.path())?;
        }
        let [modules, built] = ["modules", "built"].map(|name| own.join(name).display().to_string());
        let flags = format!("{} -modcacherw", setting("GOFLAGS"));
        let shared = [
            ("GOMODCACHE", &*modules),
            ("GOCACHE", &built),
            ("GOFLAGS", flags.trim()),
            ("CGO_ENABLED", setting("CGO_ENABLED")),
            ("GOTOOLCHAIN", "local"),
            ("GONOPROXY", "none"),
            ("GOSUMDB", "off"),
        ];
        (self.supplier.tell)("Compiling the project's Go packages");
        // What fails here fails again in the member, if the suite needs it.
        _ = ask(&mut go(&["mod", "download"]));
        for arguments in [&["mod", "download"][..], &["test", "-exec=true", "./..."]] {
            let mut go = command(&root.join("bin/go"), folder, arguments);
            _ = ask(go.envs(shared).env("GOPROXY", format!("file://{}/cache/download", setting("GOMODCACHE"))));
        }
        self.set(&shared);
        self.set(&[("GOPROXY", "off")]);
        fix_times(&own).and_then(|()| self.send(&own)).map(|()| root.join("bin"))
    }

    /// Gives the folder of its programs.
    pub(super) fn add_rust(&mut self, cargo: &Path) -> io::Result<PathBuf> {
        let root = ask(&mut command(&cargo.with_file_name("rustc"), self.folder, &["--print", "sysroot"]))?;
        let root = Path::new(root.trim_end());
        if !super::is_system(root) {
            let is_rusts = |name: &str| RUST_NAMES.iter().any(|start| name.starts_with(start));
            let own = || ["bin", "lib"].iter().flat_map(|folder| named(root, folder, is_rusts)).collect();
            // These files are too large to copy.
            let parts: Vec<_> = self.parts_of_environment(root).unwrap_or_else(own);
            let (files, rest): (Vec<_>, _) =
                parts.into_iter().partition(|part| root.join(part).symlink_metadata().is_ok_and(|it| it.is_file()));
            files.iter().try_for_each(|file| self.send(&root.join(file)))?;
            self.send_parts(root, rest)?;
        }
        if self.folder.join("Cargo.toml").exists() {
            let own = self.own_folder("cargo")?;
            let config = ask(command(cargo, self.folder, &["vendor"]).arg(own.join("crates")))?;
            fix_times(&own).and_then(|()| self.send(&own))?;
            let config = self.supplier.copies.file(config.as_bytes(), 0o644)?;
            give(self.member, Path::new(CARGO_HOME).join("config.toml"), config)?;
        }
        self.set(&[("CARGO_HOME", CARGO_HOME), ("CARGO_NET_OFFLINE", "true")]);
        Ok(root.join("bin"))
    }
}
