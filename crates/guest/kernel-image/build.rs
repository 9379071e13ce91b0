//! Builds the guest kernel with a second Cargo, since it needs its own profile and features.

use std::{env, fs, path::PathBuf, process::Command};

fn main() {
    let here = PathBuf::from(env::var_os("CARGO_MANIFEST_DIR").expect("Cargo sets it"));
    println!("cargo::rerun-if-changed=link.ld");
    if env::var_os("CARGO_FEATURE_LINK").is_some() {
        let script = format!("-T{}", here.join("link.ld").display());
        for argument in ["-nostartfiles", "-nostdlib", "-static", "-no-pie", "-Wl,--no-pie,-z,norelro", &script] {
            println!("cargo::rustc-link-arg-bins={argument}");
        }
        return;
    }

    for source in [
        "src",
        "../bpf",
        "../device",
        "../elf",
        "../kernel",
        "../netfilter",
        "../netlink",
        "../netstack",
        "../platform",
        "../routing",
        "../voidstar",
        "../../../Cargo.toml",
    ] {
        println!("cargo::rerun-if-changed={source}");
    }
    println!("cargo::rerun-if-changed=../../../python/src/lockstep_guest.py");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let target = out.ancestors().nth(4).expect("OUT_DIR is inside the target folder").join("kernel");
    let profile = if env::var("PROFILE").as_deref() == Ok("release") { "guest" } else { "guest-dev" };
    let status = Command::new(env::var_os("CARGO").expect("Cargo sets it"))
        .args([
            "build",
            "--package=lockstep-kernel-image",
            "--bin=lockstep-guest",
            "--features=link",
            "--profile",
            profile,
        ])
        .arg("--target-dir")
        .arg(&target)
        // Flags such as `target-cpu=native` would let the kernel use registers that it does not save.
        .env("CARGO_ENCODED_RUSTFLAGS", "")
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .env_remove("CARGO_BUILD_TARGET")
        .status()
        .expect("Cargo can be run");
    assert!(status.success(), "the guest kernel did not build");
    fs::copy(target.join(profile).join("lockstep-guest"), out.join("kernel")).expect("the image can be copied");
}
