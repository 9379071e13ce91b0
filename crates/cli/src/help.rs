//! Lists the commands of `lockstep --help` under headings, which clap cannot do by itself.

use clap::Command;
use std::fmt::Write;

const GROUPS: [(&str, &[&str]); 6] = [
    ("Get started", &["init", "doctor", "check", "node-image"]),
    ("Run", &["run", "test", "search", "shrink", "retry", "collect", "bench"]),
    ("Investigate", &["failures", "logs", "kubectl", "timeline", "replay", "why", "explain", "check-history"]),
    (
        "Live clusters",
        &[
            "start", "status", "pause", "resume", "fork", "save", "exec", "hold", "forward", "fault", "cp", "core",
            "warps", "wait", "rm",
        ],
    ),
    (
        "Operate a farm",
        &["up", "controller", "agent", "hosts", "drain", "batches", "cancel", "teams", "token", "backup", "restore"],
    ),
    ("Shells and editors", &["completions", "schema", "man"]),
];

pub fn with_headings(command: Command) -> Command {
    let (header, literal) = (*command.get_styles().get_header(), *command.get_styles().get_literal());
    let width = command.get_subcommands().map(|it| it.get_name().len()).max().unwrap_or_default();
    let mut template = "{about-with-newline}\n{usage-heading} {usage}\n".to_owned();
    for (heading, names) in GROUPS {
        _ = writeln!(template, "\n{header}{heading}:{header:#}");
        for listed in names.iter().filter_map(|name| command.find_subcommand(name)) {
            let (name, about) = (listed.get_name(), listed.get_about().cloned().unwrap_or_default());
            _ = writeln!(template, "  {literal}{name:width$}{literal:#}  {about}");
        }
    }
    command.help_template(format!("{template}\n{header}Options:{header:#}\n{{options}}{{after-help}}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::CommandFactory;

    #[test]
    fn the_help_lists_every_command_once_and_init_first() {
        let help = with_headings(crate::Cli::command()).render_help().to_string();
        let listed: Vec<_> = help.lines().filter_map(|line| line.strip_prefix("  ")?.split(' ').next()).collect();
        assert_eq!(listed[0], "init");
        for command in crate::Cli::command().get_subcommands().filter(|it| !it.is_hide_set()) {
            let name = command.get_name();
            assert_eq!(listed.iter().filter(|it| **it == name).count(), 1, "{name} needs a place in GROUPS");
        }
    }
}
