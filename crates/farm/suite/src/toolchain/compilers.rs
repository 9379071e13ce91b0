//! Go and Rust, for a suite that compiles inside the cluster, as a Makefile may.
//!
//! The member gets only the libraries that the project needs, and never the user's whole cache.

use super::{Toolchain, prefix::named};
use crate::{
    cache::fixed_time,
    give,
    outside::{ask, command},
};
use itertools::Itertools;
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

    /// Gives the folder of its programs. The packages are compiled here first, so the member finds them in Go's cache.
    pub(super) fn add_go(&mut self, program: &Path) -> io::Result<PathBuf> {
        let (folder, own) = (self.folder, self.own_folder("go")?);
        let go = |arguments: &[&str]| command(program, folder, arguments);
        let settings = ask(&mut go(&["env", "-json", "GOROOT", "GOVERSION", "GOMODCACHE", "GOFLAGS", "CGO_ENABLED"]))?;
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
        let own_go = |folder: &Path, arguments: &[&str]| {
            let mut go = command(&root.join("bin/go"), folder, arguments);
            go.envs(shared).env("GOPROXY", format!("file://{}/cache/download", setting("GOMODCACHE")));
            go
        };
        let folders = Vec::from_iter([folder.to_owned()].into_iter().chain(self.folders_with("go.mod")).unique());
        // What fails here fails again in the member, if the suite needs it.
        for folder in &folders {
            _ = ask(&mut command(program, folder, &["mod", "download"]));
            _ = ask(&mut own_go(folder, &["mod", "download"]));
        }
        // Go writes the time into its cache whenever it runs, and the same project must give the same files.
        let state = || {
            let downloads = WalkDir::new(Path::new(&modules).join("cache")).sort_by_file_name().into_iter().flatten();
            let downloads = Vec::from_iter(downloads.map(walkdir::DirEntry::into_path));
            let copies =
                Vec::from_iter(self.member.files.iter().filter(|file| Path::new(&file.path).starts_with(folder)));
            own.join(format!("compiled-{}", blake3::hash(format!("{settings:?} {copies:?} {downloads:?}").as_bytes())))
        };
        if !state().exists() {
            (self.supplier.tell)("Compiling the project's Go packages");
            folders.iter().for_each(|folder| _ = ask(&mut own_go(folder, &["test", "-exec=true", "./..."])));
            named(&own, "", |name| name.starts_with("compiled-"))
                .iter()
                .for_each(|old| _ = fs::remove_file(own.join(old)));
            File::create(state())?;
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
        // A workspace below the top has a lock file of its own. One that Cargo cannot fetch for fails in the member, if it is needed.
        let is_usable = |folder: &PathBuf| {
            folder == self.folder
                || self.has(&folder.join("Cargo.lock"))
                    && ask(&mut command(cargo, folder, &["fetch", "--locked"])).is_ok()
        };
        let workspaces = Vec::from_iter(self.folders_with("Cargo.toml").into_iter().filter(is_usable));
        if let Some((first, others)) = workspaces.split_first() {
            let own = self.own_folder("cargo")?;
            let vendor = |others: &[PathBuf]| {
                let mut vendor = command(cargo, first, &["vendor"]);
                others.iter().for_each(|folder| _ = vendor.arg("--sync").arg(folder.join("Cargo.toml")));
                ask(vendor.arg(own.join("crates")))
            };
            // Cargo refuses to put one crate from two sources in one folder.
            let config = match vendor(others) {
                Err(error) if !others.is_empty() => {
                    (self.supplier.tell)(&format!("The test gets only the crates of {}: {error}", first.display()));
                    vendor(&[])?
                }
                config => config?,
            };
            fix_times(&own).and_then(|()| self.send(&own))?;
            let config = self.supplier.copies.file(config.as_bytes(), 0o644)?;
            give(self.member, Path::new(CARGO_HOME).join("config.toml"), config)?;
        }
        self.set(&[("CARGO_HOME", CARGO_HOME), ("CARGO_NET_OFFLINE", "true")]);
        Ok(root.join("bin"))
    }
}
