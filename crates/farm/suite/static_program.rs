//! For build scripts: builds a members' program with a second Cargo, since it must be static and small whatever builds the rest.

use std::{env, fs, path::PathBuf, process::Command};

/// Naming it keeps the flags from build scripts.
const TARGET: &str = "x86_64-unknown-linux-gnu";

/// Leaves it in `OUT_DIR`.
pub fn build(package: &str) {
    println!("cargo::rerun-if-changed=../../../Cargo.toml");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let target = out.ancestors().nth(4).expect("OUT_DIR is inside the target folder").join("node");
    let status = Command::new(env::var_os("CARGO").expect("Cargo sets it"))
        .args(["build", "--package", package, "--profile=node", "--target", TARGET, "--target-dir"])
        .arg(&target)
        .env("CARGO_ENCODED_RUSTFLAGS", "-Ctarget-feature=+crt-static")
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status()
        .expect("Cargo can be run");
    assert!(status.success(), "{package} did not build");
    fs::copy(target.join(TARGET).join("node").join(package), out.join(package)).expect("it can be copied");
}
