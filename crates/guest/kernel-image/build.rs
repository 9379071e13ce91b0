//! Builds the guest kernel with a second Cargo, since it needs its own profile and features.

use std::{
    env, fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

/// Naming it keeps the kernel's flags from build scripts.
const TARGET: &str = "x86_64-unknown-linux-gnu";
/// `benches/train.py` sets it, for a kernel that counts how often each branch is taken. Counting is slow, so turn it on only to
/// remake the profile, which gains 2 to 8%: journal/cheaper-turns.md.
const COUNTS: &str = "LOCKSTEP_COUNT_BRANCHES";
/// Profiling values would need LLVM's runtime, which link.ld leaves out.
const NO_VALUES: &str = "-Cllvm-args=-disable-vp";
/// These move the blocks that never ran out of their functions, and order the rest for the caches: journal/first-touches.md.
const DENSE_CODE: &str = "-Cllvm-args=-enable-split-machine-functions -enable-ext-tsp-block-placement";

fn main() {
    if env::args_os().len() > 1 {
        compile_with_steady_names();
    }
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
        "kernel.profdata",
        "../bpf",
        "../device",
        "../elf",
        "../kernel",
        "../netfilter",
        "../netlink",
        "../netstack",
        "../platform",
        "../policy",
        "../routing",
        "../voidstar",
        "../../../Cargo.toml",
    ] {
        println!("cargo::rerun-if-changed={source}");
    }
    println!("cargo::rerun-if-changed=../../../python/src/lockstep_guest.py");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let target = out.ancestors().nth(4).expect("OUT_DIR is inside the target folder").join("kernel");
    let (profile, flags) = profile_and_flags(&here);
    let status = Command::new(env::var_os("CARGO").expect("Cargo sets it"))
        .args([
            "build",
            "--package=lockstep-kernel-image",
            "--bin=lockstep-guest",
            "--features=link",
            "--profile",
            profile,
            "--target",
            TARGET,
        ])
        .arg("--target-dir")
        .arg(&target)
        // A user's flags, such as `target-cpu=native`, would let the kernel use registers that it does not save.
        .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"))
        .env("RUSTC_WRAPPER", env::current_exe().expect("this script has a path"))
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status()
        .expect("Cargo can be run");
    assert!(status.success(), "the guest kernel did not build");
    let image = target.join(TARGET).join(profile).join("lockstep-guest");
    fs::copy(image, out.join("kernel")).expect("the image can be copied");
}

/// Stands between the second Cargo and the compiler. The profile knows functions by their symbols, and Cargo would give them all
/// new ones whenever any dependency or version changed.
fn compile_with_steady_names() -> ! {
    let [name, major, minor] =
        ["NAME", "VERSION_MAJOR", "VERSION_MINOR"].map(|it| env::var(format!("CARGO_PKG_{it}")).unwrap_or_default());
    let steady = if name.starts_with("lockstep") {
        format!("metadata={name}")
    } else {
        format!("metadata={name}-{major}.{minor}")
    };
    let is_for_kernel = env::args_os().any(|argument| argument == "--target");
    let mut arguments = env::args_os().skip(1).map(|argument| {
        if is_for_kernel && argument.as_encoded_bytes().starts_with(b"metadata=") {
            steady.clone().into()
        } else {
            argument
        }
    });
    let error = Command::new(arguments.next().expect("Cargo names the compiler")).args(arguments).exec();
    panic!("the compiler cannot be run: {error}")
}

fn profile_and_flags(here: &Path) -> (&'static str, Vec<String>) {
    println!("cargo::rerun-if-env-changed={COUNTS}");
    if env::var_os(COUNTS).is_some() {
        ("guest", vec!["-Cprofile-generate".into(), NO_VALUES.into()])
    } else if env::var("PROFILE").as_deref() == Ok("release") {
        // A function that has changed since the counts were taken is optimized without them. So is every function if
        // another compiler took them.
        let counts = format!("-Cprofile-use={}", here.join("kernel.profdata").display());
        ("guest", vec![counts, NO_VALUES.into(), DENSE_CODE.into(), "-Cllvm-args=-no-pgo-warn-mismatch".into()])
    } else {
        ("guest-dev", Vec::new())
    }
}
