//! What the user tells faults about a member: how to know its roles, and which actions of its own it has.

use crate::{Invalid, Member, Portion, validate::require};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_PER_MEMBER: usize = 32;
const MAX_NAME_BYTES: usize = 63;
const MAX_COMMAND_BYTES: usize = 64 << 10;

/// How to tell whether a member has a role. It has either `command` or `printed`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Role {
    /// Runs in the member when a fault comes due. The member has the role if it exits with 0 within 5s.
    pub command: Vec<String>,
    /// A regular expression. The member that printed such a line last has the role.
    pub printed: Option<String>,
    /// A regular expression for the line with which a member gives the role up. With it, several can have the role.
    pub until: Option<String>,
}

/// A fault that the user has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct OwnAction {
    /// A program and its arguments. The fault has acted once it exits with 0.
    pub run: Vec<String>,
    /// The recovery action, which runs in the same member when the fault ends.
    #[serde(default)]
    pub undo: Vec<String>,
}

impl Role {
    /// Whether the member has the role after printing this line, unless the line says nothing of it.
    pub fn told_by(&self, line: &str) -> Option<bool> {
        let is_match = |pattern: &Option<String>| {
            pattern.iter().flat_map(|it| crate::patterns::compile(it)).any(|pattern| pattern.is_match(line))
        };
        if is_match(&self.until) { Some(false) } else { is_match(&self.printed).then_some(true) }
    }

    fn check(&self, name: &str) -> Result<(), Invalid> {
        require!(
            self.command.is_empty() == self.printed.is_some() && (self.until.is_none() || self.printed.is_some()),
            "roles",
            "the role `{name}` needs either `command` or `printed`, and `until` goes only with `printed`",
            "write roles.{name} = {{ printed = \"became leader\" }}"
        );
        self.printed.iter().chain(&self.until).try_for_each(|pattern| {
            let refuse = |error| Invalid::new("roles", format!("`{name}`: {error}"), "write a regular expression");
            crate::patterns::compile(pattern).map(drop).map_err(refuse)
        })
    }
}

/// A role's or an action's.
pub(crate) fn check_name(key: &'static str, name: &str) -> Result<(), Invalid> {
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
            && Portion::named(name).is_none()
            && !["of", "others"].contains(&name),
        key,
        "{name:?} cannot be the name of a role or an action",
        "use up to {MAX_NAME_BYTES} ASCII letters, digits, `-` and `_`, and none of one, minority, majority, all, of and others"
    );
    Ok(())
}

impl Member {
    /// The words of the commands of its roles and actions.
    pub(crate) fn aiming_words_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let of_actions = self.actions.values_mut().flat_map(|it| it.run.iter_mut().chain(&mut it.undo));
        self.roles.values_mut().flat_map(|role| &mut role.command).chain(of_actions)
    }

    pub(crate) fn check_roles_and_actions(&self) -> Result<(), Invalid> {
        require!(
            self.roles.len().max(self.actions.len()) <= MAX_PER_MEMBER,
            "roles",
            "the member has too many roles or actions",
            "the most is {MAX_PER_MEMBER} of each"
        );
        for (name, role) in &self.roles {
            check_name("roles", name).and_then(|()| role.check(name))?;
            check_command("roles", name, &role.command)?;
        }
        for (name, OwnAction { run, undo }) in &self.actions {
            check_name("actions", name)?;
            require!(!run.is_empty(), "actions", "`{name}` runs nothing", "give `run` a program and its arguments");
            check_command("actions", name, run).and_then(|()| check_command("actions", name, undo))?;
        }
        Ok(())
    }
}

fn check_command(key: &'static str, name: &str, words: &[String]) -> Result<(), Invalid> {
    require!(
        words.iter().all(|word| !word.contains('\0'))
            && words.iter().map(|word| word.len() + 1).sum::<usize>() <= MAX_COMMAND_BYTES,
        key,
        "a command of `{name}` is over 64 KiB, or holds a NUL character",
        "put it in a script"
    );
    Ok(())
}
