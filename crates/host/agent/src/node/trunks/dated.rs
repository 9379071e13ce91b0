//! A kept trunk's date is that of its boot, so a certificate or a token that was issued since is not yet valid there.

use crate::{PartSpec, files};
use regex::bytes::Regex;
use std::{fs::File, io::Read, os::unix::fs::MetadataExt, path::Path, sync::LazyLock};

/// Only this much of each file is searched.
const MAX_BYTES: u64 = 64 << 20;
const SECOND_NS: u64 = 1_000_000_000;

/// What may say from when it is valid. A false match costs only a boot.
static CREDENTIAL: LazyLock<Regex> = LazyLock::new(|| {
    let forms = [
        // DER in base64, as in PEM, and PEM in base64 again, as in a kubeconfig.
        r"MI[HI][A-Za-z0-9+/]{61}",
        r"LS0tLS1CRUdJTi",
        // A time in DER, as in a certificate, a revocation list or a Java key store.
        r"\x17\x0d\d{12}Z",
        // The start of PKCS #12, which hides its certificates.
        r"\x02\x01\x03\x30(?:\x80|\x82..)\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x01",
        // A JSON Web Token, and an OpenSSH certificate.
        r"eyJ[\w-]{8,}\.eyJ",
        r"-cert-v01@openssh\.com AAAA",
    ];
    Regex::new(&format!("(?s-u){}", forms.join("|"))).expect("the pattern is fixed")
});

fn holds_credential(path: &Path) -> bool {
    let mut bytes = Vec::new();
    File::open(path).and_then(|file| file.take(MAX_BYTES).read_to_end(&mut bytes)).is_err()
        || CREDENTIAL.is_match(&bytes)
}

/// The earliest date at which a trunk may have booted, if the members that start later are to find their credentials valid.
/// It reads only files that are too new for a trunk of `oldest_ns`.
pub fn earliest_boot_ns(spec: &PartSpec, oldest_ns: u64) -> u64 {
    let fork_ns = spec.episode.fork_at_ns.unwrap_or(0);
    let late = || spec.episode.members.iter().filter(|member| spec.episode.is_late(member));
    // Text has no time of its own, but was written before its episode was submitted.
    let mut texts = late().flat_map(|member| member.command.iter().chain(member.env.values()));
    if texts.any(|text| CREDENTIAL.is_match(text.as_bytes())) {
        return spec.epoch_ns.saturating_sub(fork_ns);
    }
    let sources = late().flat_map(|member| member.files.iter().map(|file| &file.source).chain(&member.image));
    let entries = sources.flat_map(files::local).flat_map(walkdir::WalkDir::new).flatten();
    let boot_for = |entry: walkdir::DirEntry| {
        let written_s: u64 = entry.metadata().ok().filter(|it| it.is_file())?.mtime().try_into().ok()?;
        let boot_ns = written_s.saturating_mul(SECOND_NS).saturating_sub(fork_ns).min(spec.epoch_ns);
        (boot_ns > oldest_ns && holds_credential(entry.path())).then_some(boot_ns)
    };
    entries.filter_map(boot_for).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_found_in_their_usual_forms_and_not_in_programs() {
        let folder = tempfile::tempdir().unwrap();
        let script = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout key -out pem
                      openssl x509 -in pem -outform der -out der; base64 -w0 pem > kubeconfig
                      openssl pkcs12 -export -in pem -inkey key -passout pass:p -out p12
                      echo TOKEN=eyJhbGciOiJIUzI1NiJ9.eyJuYmYiOjF9.c2ln > jwt
                      echo 'grep -- -----BEGIN CERTIFICATE----- /pem' > script; cp /bin/sh program";
        let made = std::process::Command::new("sh").args(["-ec", script]).current_dir(&folder).output().unwrap();
        assert!(made.status.success(), "{made:?}");
        let holds = |name| holds_credential(&folder.path().join(name));
        assert_eq!(["pem", "der", "kubeconfig", "p12", "jwt"].map(holds), [true; 5]);
        assert_eq!(["script", "program"].map(holds), [false; 2]);
    }
}
