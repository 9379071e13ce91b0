//! Where Antithesis's SDKs, and programs with none, send their lines.

/// The variable that names the file for an SDK that cannot load its library.
pub const OUTPUT_VARIABLE: &str = "ANTITHESIS_SDK_LOCAL_OUTPUT";
pub const ASSERTIONS_FILE: &str = "/run/lockstep/assertions";
/// A member's `ANTITHESIS_OUTPUT_DIR`, unless it names its own.
pub const SDK_FOLDER: &str = "/run/antithesis";
/// The files in that folder that take the lines of programs with no SDK. The second is the older name.
pub const FALLBACK_FILES: [&[u8]; 2] = [b"sdk.jsonl", b"sdk.json"];

/// Whether a member sends its lines to Lockstep, given its [`OUTPUT_VARIABLE`].
pub fn is_heard(output: &str) -> bool {
    let mut names = output.rsplit('/').filter(|name| !["", "."].contains(name));
    let name = names.next().unwrap_or_default();
    FALLBACK_FILES.contains(&name.as_bytes()) || (names.next(), name) == (Some("lockstep"), "assertions")
}
