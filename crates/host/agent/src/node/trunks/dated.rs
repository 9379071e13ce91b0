//! A cached base run's date is that of its boot, so what was made since comes from its future: a certificate is not yet
//! valid there.

use crate::{PartSpec, files};
use lockstep_episode::{Member, SharedPoint, may_hold_credential};
use std::os::unix::fs::MetadataExt;

const SECOND_NS: u64 = 1_000_000_000;

/// The earliest date at which a base run may have booted, if all that the machines that start later are given is to be
/// older than the base run at a point.
/// A base run with the launch's own date always serves, which is so for every episode that sets `date`.
pub async fn earliest_boot_ns(spec: &PartSpec, point: SharedPoint) -> u64 {
    let spec = spec.clone();
    tokio::task::spawn_blocking(move || by_late_members(&spec, point)).await.unwrap_or(u64::MAX)
}

fn by_late_members(spec: &PartSpec, SharedPoint { at_ns, steps, .. }: SharedPoint) -> u64 {
    // A member that has started may be in any of its steps, unless this is its stage.
    let started = |member: &Member| match steps.filter(|_| member.has_stages) {
        Some(steps) => steps.into(),
        None => usize::from(member.start_ns < at_ns),
    };
    let late = || spec.episode.members.iter().flat_map(|member| member.machines().skip(started(member)));
    // Text has no time of its own, but was written before its episode was submitted.
    let texts = late().flat_map(|member| member.command.iter().chain(member.env.values()));
    let issued_ns = texts.filter(|text| may_hold_credential(text.as_bytes())).map(|_| spec.epoch_ns);
    let sources = late().flat_map(|member| member.files.iter().map(|file| &file.source).chain(&member.image));
    let written_ns = sources.flat_map(files::local).flat_map(walkdir::WalkDir::new).map(|entry| {
        match entry.and_then(|entry| entry.metadata()) {
            Ok(found) if found.is_file() => found.mtime().max(0).unsigned_abs().saturating_mul(SECOND_NS),
            Ok(_) => 0,
            Err(_) => u64::MAX,
        }
    });
    let newest_ns = issued_ns.chain(written_ns).max().unwrap_or(0);
    newest_ns.saturating_sub(at_ns).min(spec.epoch_ns)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_found_in_their_usual_forms_and_not_in_scripts() {
        let certificate = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout /dev/null";
        let holds = |script: &str| {
            may_hold_credential(&std::process::Command::new("sh").args(["-c", script]).output().unwrap().stdout)
        };
        let (kubeconfig, token) =
            (format!("{certificate} | base64 -w0"), "echo eyJhbGciOiJIUzI1NiJ9.eyJuYmYiOjF9.c2ln");
        assert_eq!([certificate, &kubeconfig, token].map(holds), [true; 3]);
        assert!(!holds("echo 'grep -- -----BEGIN CERTIFICATE----- /pem'"));
    }
}
