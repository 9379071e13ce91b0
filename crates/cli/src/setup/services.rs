//! What `check` says of a Compose service.

use crate::print::shell_word;
use itertools::Itertools;
use lockstep_api::word;
use lockstep_episode::{Episode, Member, Mount, Restart};

pub fn describe(episode: &Episode, member: &Member) -> Option<String> {
    let service = member.service.as_ref()?;
    let words = |words: &[String]| words.iter().map(|it| shell_word(it)).join(" ").replace('\n', "\n        ");
    let mount = |Mount { path, volume, read_only, spared, .. }: &Mount| {
        let kind =
            volume.as_ref().map_or("tmpfs", |it| if episode.sharers(it).is_empty() { "its own" } else { "shared" });
        let words = [kind].into_iter().chain(read_only.then_some("read-only")).chain(spared.then_some("spared"));
        format!("{path} ({})", words.format(", "))
    };
    let restart = match service.restart {
        Restart::No => String::new(),
        Restart::Always => "always".to_owned(),
        Restart::OnFailure(u32::MAX) => "on failure".to_owned(),
        Restart::OnFailure(most) => format!("on failure, up to {most} times"),
    };
    let parts = [
        (if service.replaces_entrypoint { "command" } else { "arguments" }, words(&member.command)),
        ("addresses", service.networks.iter().map(|it| format!("{} ({})", it.address, it.names.join(", "))).join(", ")),
        ("waits for", service.depends_on.iter().map(|(name, until)| format!("{name} ({})", word(until))).join(", ")),
        ("health check", words(&service.health_check.command().unwrap_or_default())),
        ("restarts", restart),
        ("mounts", service.mounts.iter().map(mount).join(", ")),
        ("spared", service.spared.iter().map(word).join(", ")),
    ];
    let lines = parts.iter().filter(|(_, text)| !text.is_empty()).map(|(what, text)| format!("\n    {what}: {text}"));
    Some(format!("{}: {}{}", member.name, member.image_name.as_deref().unwrap_or_default(), lines.format("")))
}
