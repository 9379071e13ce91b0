//! Patterns of `mute`, each compiled once. One with `\w` takes a thousand times as long to compile as to match.

use crate::{Episode, MAX_MUTES};
use regex::{Regex, RegexBuilder};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

/// Past this many that nobody holds, those are forgotten.
const MOST_UNHELD: usize = 2 * MAX_MUTES;
const MAX_PATTERN_BYTES: usize = 1 << 20;

static COMPILED: Mutex<BTreeMap<String, Arc<Regex>>> = Mutex::new(BTreeMap::new());

pub(crate) fn compile(pattern: &str) -> Result<Arc<Regex>, regex::Error> {
    let known = || COMPILED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(compiled) = known().get(pattern) {
        return Ok(compiled.clone());
    }
    let compiled = Arc::new(RegexBuilder::new(pattern).size_limit(MAX_PATTERN_BYTES).build()?);
    let (mut known, is_held) = (known(), |compiled: &Arc<Regex>| Arc::strong_count(compiled) > 1);
    if known.values().filter(|compiled| !is_held(compiled)).count() >= MOST_UNHELD {
        known.retain(|_, compiled| is_held(compiled));
    }
    Ok(known.entry(pattern.to_owned()).or_insert(compiled).clone())
}

/// While this lasts, none of its patterns is compiled again.
#[derive(Default)]
pub struct HeldPatterns {
    _compiled: Vec<Arc<Regex>>,
}

impl HeldPatterns {
    /// Gives the work of compiling an episode's and its sweeps', if there are any. It leaves out those that are invalid.
    pub fn of(episode: &Episode) -> Option<impl FnOnce() -> Self + use<>> {
        let of_sweeps = episode.sweeps.iter().flat_map(|sweep| &sweep.mute);
        let patterns = Vec::from_iter(episode.mute.iter().chain(of_sweeps).take(MOST_UNHELD).cloned());
        (!patterns.is_empty())
            .then_some(move || Self { _compiled: patterns.iter().flat_map(|it| compile(it)).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_that_is_held_is_never_compiled_again_and_the_rest_are_bounded() {
        let episode = Episode { mute: vec![r"\w+ timed out".into()], ..Episode::new("e", Vec::new()) };
        let _held = HeldPatterns::of(&episode).unwrap()();
        let [held, other] = [&*episode.mute[0], "other"].map(|pattern| Arc::downgrade(&compile(pattern).unwrap()));
        (0..MOST_UNHELD).for_each(|nth| drop(compile(&nth.to_string())));
        assert!(
            other.upgrade().is_none() && Arc::ptr_eq(&held.upgrade().unwrap(), &compile(&episode.mute[0]).unwrap())
        );
    }
}
