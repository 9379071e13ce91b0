//! `{NAME}` in an episode file.

use super::{error::Problem, syntax::EpisodeFile};
use crate::{Expansion, Invalid, limits::MAX_COMMAND_BYTES, suggest};
use std::collections::{BTreeMap, BTreeSet};

/// The names that each member fills in for itself.
const MEMBERS_OWN: [&str; 3] = ["name", "index", "ip"];

/// A member's own too, if it has a zone and the file has no such variable.
const ZONE: &str = "zone";

/// The variable by which a written file keeps a brace from being filled in.
pub const BRACE: &str = "brace";

/// Text that is filled in to give this, in a file whose only variable is [`BRACE`].
pub fn escape(text: &str) -> String {
    let spelled = |name: &str| (name.to_owned(), format!("{{{BRACE}}}{name}}}"));
    Vars(MEMBERS_OWN.into_iter().chain([BRACE, ZONE]).map(spelled).collect(), <_>::default()).pieces(text).collect()
}

/// What names in braces stand for.
#[derive(Clone)]
pub struct Vars(pub BTreeMap<String, String>, pub Expansion);

impl Vars {
    /// The file's `[vars]`, with `set` laid over them. `text` is the whole file.
    pub fn of(file: &EpisodeFile, set: &[(String, String)], text: &str) -> Result<Self, Problem> {
        let mut vars = BTreeMap::new();
        for (name, value) in &file.vars {
            check_name(name).map_err(|(message, help)| Problem::new(Some(value.span()), message, help))?;
            vars.insert(name.clone(), value.as_typed(text).to_owned());
        }
        for (name, value) in set {
            check_name(name).map_err(|(message, help)| Problem::new(None, message, help))?;
            vars.insert(name.clone(), value.clone());
        }
        Ok(Self(vars, Expansion::default()))
    }

    /// These and one member's own.
    pub fn of_member(&self, name: &str, index: u16, address: std::net::Ipv4Addr) -> Self {
        let own = [name.to_owned(), index.to_string(), address.to_string()];
        Self(
            self.0.clone().into_iter().chain(MEMBERS_OWN.map(str::to_owned).into_iter().zip(own)).collect(),
            self.1.clone(),
        )
    }

    pub fn in_zone(mut self, zone: Option<&str>) -> Self {
        zone.into_iter().for_each(|zone| _ = self.0.entry(ZONE.to_owned()).or_insert_with(|| zone.to_owned()));
        self
    }

    /// Replaces each known `{NAME}`, but not a shell's `${NAME}`. Values are not looked at again.
    pub fn fill(&self, text: &str) -> Result<String, Invalid> {
        let bytes: usize = self.pieces(text).map(str::len).sum();
        if bytes > text.len() + MAX_COMMAND_BYTES {
            let message = format!("variables make one value longer than {} KiB", MAX_COMMAND_BYTES >> 10);
            return Err(Invalid::new("vars", message, "keep data in `files`"));
        }
        self.1.add(size_of::<String>() + bytes).map(|()| self.pieces(text).collect())
    }

    /// Fills the commands that Lockstep runs on a member beside its own.
    pub fn fill_errands(&self, member: &mut crate::Member) -> Result<(), Invalid> {
        let fill = |word: &mut String| self.fill(word).map(|filled| *word = filled);
        member.on_failure.iter_mut().try_for_each(fill)?;
        member.aiming_words_mut().try_for_each(fill)
    }

    fn pieces<'a>(&'a self, text: &'a str) -> impl Iterator<Item = &'a str> {
        let later = text.split('{').zip(text.split('{').skip(1)).flat_map(|(before, piece)| {
            let known = piece.split_once('}').and_then(|(name, rest)| Some([self.0.get(name)?.as_str(), rest]));
            known.filter(|_| !before.ends_with('$')).unwrap_or(["{", piece])
        });
        text.split('{').take(1).chain(later)
    }
}

/// Refuses to set a variable that neither the file has nor its Compose files, whose own are `known`.
pub fn check_set(
    file: &EpisodeFile,
    set: &[(String, String)],
    text: &str,
    mut known: BTreeSet<String>,
) -> Result<(), Problem> {
    known.extend(file.vars.keys().cloned());
    let is_unknown = |(name, _): &&(String, _)| !known.contains(name) && !text.contains(&format!("{{{name}}}"));
    let Some((name, _)) = set.iter().find(is_unknown) else { return Ok(()) };
    let help = match known.is_empty() {
        true => format!("add it to [vars], and write {{{name}}} where its value goes"),
        false => suggest::choose_from(name, known.iter().map(String::as_str)),
    };
    Err(Problem::new(None, format!("it has no variable `{name}` to set"), help))
}

fn check_name(name: &str) -> Result<(), (String, &'static str)> {
    if MEMBERS_OWN.contains(&name) {
        return Err((format!("each member has its own {{{name}}}"), "give the variable another name"));
    }
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "_-".contains(c));
    if !plain || !name.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_') {
        let help = "start with a letter, and use ASCII letters, digits, `-` and `_`";
        return Err((format!("{name:?} cannot be the name of a variable"), help));
    }
    Ok(())
}
