//! The list of `name` and `name=value` that `mount` hands to a file system.

use crate::{machine, prelude::*, vfs::parse_integer};
use linux_raw_sys::general::MS_RDONLY;

/// The options that nobody has taken yet.
pub struct Options(Vec<(String, Option<String>)>);

impl Options {
    pub fn parse(text: &str) -> Self {
        let option = |item: &str| match item.split_once('=') {
            Some((name, value)) => (name.into(), Some(value.into())),
            None => (item.into(), None),
        };
        Self(text.split(',').filter(|item| !item.is_empty()).map(option).collect())
    }

    /// Takes an option that needs a value. Each time that it is given must be valid, and the last one counts.
    pub fn value<T>(&mut self, name: &str, parse: impl Fn(&str) -> Option<T>) -> Result<Option<T>> {
        let mut given = self.0.extract_if(.., |(other, _)| other == name);
        given.try_fold(None, |_, (_, value)| value.as_deref().and_then(&parse).map(Some).ok_or(Errno::EINVAL))
    }

    /// Takes an option where its value describes what is done anyway, and leaves any other value to be refused.
    pub fn accept(&mut self, name: &str, values: &[&str]) {
        self.0.retain(|(other, value)| other != name || !value.as_deref().is_some_and(|value| values.contains(&value)));
    }

    /// Takes permissions in octal.
    pub fn mode(&mut self, name: &str) -> Result<Option<u32>> {
        self.value(name, |digits| u32::from_str_radix(digits, 8).ok().map(|mode| mode & 0o7777))
    }

    /// Takes a user or a group.
    pub fn id(&mut self, name: &str) -> Result<Option<u32>> {
        self.value(name, |digits| parse_integer(digits).filter(|&id| id != u32::MAX))
    }

    /// Takes an option that has no value, and says whether it was given.
    pub fn flag(&mut self, name: &str) -> Result<bool> {
        let mut given = self.0.extract_if(.., |(other, _)| other == name);
        given.try_fold(false, |_, (_, value)| if value.is_none() { Ok(true) } else { Err(Errno::EINVAL) })
    }

    /// Takes `ro` and `rw`, which may stand here for a flag of `mount`.
    pub(super) fn apply_to_flags(&mut self, bits: u32) -> u32 {
        let given = self.0.extract_if(.., |(name, value)| matches!(name.as_str(), "ro" | "rw") && value.is_none());
        given.fold(bits, |bits, (name, _)| if name == "ro" { bits | MS_RDONLY } else { bits & !MS_RDONLY })
    }

    /// Refuses what is left, and counts it as unsupported.
    pub fn finish(&self) -> Result<()> {
        let Some((name, _)) = self.0.first() else { return Ok(()) };
        Err(machine::unsupported(&format!("mount with {name}"), Errno::EINVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_value_counts() {
        let mut options = Options::parse("mode=700,,mode=1777");
        assert_eq!(options.mode("mode"), Ok(Some(0o1777)));
        assert_eq!(options.finish(), Ok(()));
    }

    #[test]
    fn a_bad_value_is_refused_even_if_a_good_one_follows() {
        for text in ["mode", "mode=", "mode=8,mode=7"] {
            assert_eq!(Options::parse(text).mode("mode"), Err(Errno::EINVAL), "{text}");
        }
    }

    #[test]
    fn an_option_that_nobody_takes_is_left() {
        let mut options = Options::parse("modes=7,huge=never,huge=always");
        options.accept("huge", &["never"]);
        assert_eq!(options.mode("mode"), Ok(None));
        assert_eq!(options.0, Options::parse("modes=7,huge=always").0);
    }
}
