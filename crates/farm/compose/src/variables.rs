//! `${NAME}` in values, and the files of variables.

use crate::{
    Result,
    node::{Node, Source, Value},
};
use lockstep_episode::Expansion;
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    rc::Rc,
    str::Chars,
};

pub type Values = BTreeMap<String, String>;
type Lookup<'a> = &'a dyn Fn(&str) -> Option<String>;

const MAX_DEPTH: usize = 64;
const MAX_VALUE_BYTES: usize = 1 << 20;
const LEAST_FILE_BYTES: usize = 16 << 10;
const HELP: &str = "set it in the environment or in .env, or write `$$` for a literal dollar sign";

#[derive(Clone, Default)]
pub struct Variables {
    pub values: Values,
    /// The names that were asked for, of these or of any that were made from them.
    pub used: Rc<RefCell<BTreeSet<String>>>,
    /// What the whole project has come to.
    expansion: Expansion,
}

impl Variables {
    pub fn get(&self, name: &str) -> Option<&String> {
        self.used.borrow_mut().insert(name.to_owned());
        self.values.get(name)
    }

    pub fn over(&self, others: impl IntoIterator<Item = (String, String)>) -> Self {
        Self {
            values: others.into_iter().chain(self.values.clone()).collect(),
            used: self.used.clone(),
            expansion: self.expansion.clone(),
        }
    }

    /// Counts bytes that the project comes to because of a node.
    pub fn count(&self, node: &Node, bytes: usize) -> Result<()> {
        self.expansion.add(bytes).map_err(|excess| node.error(excess.message, excess.help))
    }

    /// Reads one of the project's files, which counts each time.
    pub fn read(&self, path: &Path, folder: &Path) -> Result<Rc<Source>> {
        // Each may get a copy of the variables.
        let own: usize =
            self.values.iter().map(|(name, value)| 2 * size_of::<String>() + name.len() + value.len()).sum();
        let source = Source::read(path, folder)?;
        self.count(&source.node(1), own + source.text.len().max(LEAST_FILE_BYTES)).map(|()| source)
    }

    /// Past the project's limit no value is copied, and the next count fails.
    fn copy(&self, value: Option<&String>) -> Option<String> {
        value.filter(|value| self.expansion.add(value.len()).is_ok()).cloned()
    }
}

/// Fills in every value. Keys stay as they are.
pub fn interpolate(node: &mut Node, variables: &Variables) -> Result<()> {
    match &mut node.value {
        Value::Null => Ok(()),
        Value::Text(text) => {
            let filled = fill(text, &|name| variables.copy(variables.get(name))).map(|filled| *text = filled);
            variables.count(node, 0)?;
            filled.map_err(|why| node.error(why, HELP))
        }
        Value::List(items) => items.iter_mut().try_for_each(|item| interpolate(item, variables)),
        Value::Keyed(items) => items.values_mut().try_for_each(|item| interpolate(item, variables)),
        Value::Map(map) => map.values_mut().try_for_each(|value| interpolate(value, variables)),
    }
}

fn split_name(text: &str) -> (&str, &str) {
    let is_end = |(at, c): &(usize, char)| !(c.is_ascii_alphabetic() || *c == '_' || *at > 0 && c.is_ascii_digit());
    text.split_at(text.char_indices().find(is_end).map_or(text.len(), |(at, _)| at))
}

fn fill(mut text: &str, lookup: Lookup) -> Result<String, String> {
    let mut filled = String::new();
    while let Some((before, after)) = text.split_once('$') {
        let value;
        (value, text) = match (after.strip_prefix('{'), split_name(after)) {
            (Some(inside), _) => {
                let end = closing_brace(inside).ok_or("a `${` is never closed")?;
                (expand(&inside[..end], lookup)?, &inside[end + 1..])
            }
            (None, ("", _)) => ("$".to_owned(), after.strip_prefix('$').unwrap_or(after)),
            (None, (name, rest)) => (lookup(name).unwrap_or_default(), rest),
        };
        filled.extend([before, &value]);
        if filled.len() > MAX_VALUE_BYTES {
            return Err("its variables make this value longer than 1 MiB".to_owned());
        }
    }
    Ok(filled + text)
}

fn closing_brace(text: &str) -> Option<usize> {
    let mut depth = 1;
    for (at, brace) in text.match_indices(['{', '}']) {
        depth = if brace == "{" { Some(depth + 1).filter(|depth| *depth < MAX_DEPTH)? } else { depth - 1 };
        if depth == 0 {
            return Some(at);
        }
    }
    text.rfind('}')
}

/// What stands between `${` and `}`.
fn expand(inside: &str, lookup: Lookup) -> Result<String, String> {
    let (name, rest) = split_name(inside);
    let value = lookup(name).filter(|value| !(rest.starts_with(':') && value.is_empty()));
    let form = rest.strip_prefix(':').unwrap_or(rest).split_at_checked(1).filter(|_| !name.is_empty());
    // The other text's variables are in use, whether or not it is needed this time.
    match (form.map(|(sign, other)| (sign, fill(other, lookup))), value) {
        (None, value) if rest.is_empty() && !name.is_empty() => Ok(value.unwrap_or_default()),
        (Some(("-" | "?", _)), Some(value)) => Ok(value),
        (Some(("-", other)), None) | (Some(("+", other)), Some(_)) => other,
        (Some(("+", _)), None) => Ok(String::new()),
        (Some(("?", why)), None) => Err(format!("the variable {name} needs a value: {}", why?)),
        _ => Err(format!("`${{{inside}}}` is not a form of variable that Compose supports")),
    }
}

/// Adds what a file such as `.env` sets to `own`. Its values may name those, and the `outer` ones, which win.
pub fn read_file(path: &Path, is_raw: bool, outer: &Variables, own: &mut Values) -> Result<()> {
    let source = outer.read(path, path)?;
    let mut rest = source.text.trim_start();
    while !rest.is_empty() {
        let before = &source.text[..source.text.len() - rest.len()];
        let refuse = |why: String, help| source.node(before.matches('\n').count() + 1).error(why, help);
        let lookup = |name: &str| outer.copy(outer.get(name).or(own.get(name)));
        let (line, next) = rest.split_once('\n').unwrap_or((rest, ""));
        let (name, value, next) = match line.split_once(|c| c == '=' || c == ':' && !is_raw) {
            _ if line.starts_with('#') => ("", None, next),
            None => (line, lookup(line.trim()), next),
            Some((name, value)) if is_raw => (name, Some(value.to_owned()), next),
            Some((name, _)) => {
                let (value, next) = value(&rest[name.len() + 1..], &lookup).map_err(|why| refuse(why, HELP))?;
                (name, Some(value), next)
            }
        };
        let name = name.strip_prefix("export ").unwrap_or(name).trim();
        if name
            .contains(|c: char| if is_raw { c.is_whitespace() } else { !c.is_alphanumeric() && !"_.-[]".contains(c) })
        {
            return Err(refuse(format!("{name:?} cannot be the name of a variable"), "write NAME=VALUE"));
        }
        own.extend(value.map(|value| (name.to_owned(), value)));
        rest = next.trim_start();
    }
    outer.count(&source.node(1), 0)
}

/// The value at the start of some text, and what follows it.
fn value<'a>(text: &'a str, lookup: Lookup) -> Result<(String, &'a str), String> {
    let text = text.trim_start_matches([' ', '\t']);
    let mut chars = text.chars();
    let Some(quote @ ('"' | '\'')) = chars.next() else {
        let (line, rest) = text.split_once('\n').unwrap_or((text, ""));
        return Ok((fill(line.split(" #").next().unwrap_or(line).trim_end(), lookup)?, rest));
    };
    let (mut value, next) = (String::new(), |chars: &mut Chars| chars.next().ok_or("a quote never ends"));
    loop {
        match next(&mut chars)? {
            '\\' => match (quote, next(&mut chars)?) {
                (_, escaped) if escaped == quote => value.push(quote),
                ('"', '$') => value.push_str("$$"),
                ('"', '0') => {
                    let digits = chars.as_str().get(..3).filter(|digits| !digits.starts_with('+'));
                    let byte = digits.and_then(|digits| u8::from_str_radix(digits, 8).ok());
                    value.push(byte.inspect(|_| _ = chars.nth(2)).map_or('\\', char::from));
                }
                ('"', escaped) if let Some(nth) = "abfnrtv\\".find(escaped) => {
                    value.push(b"\x07\x08\x0c\n\r\t\x0b\\"[nth].into());
                }
                (_, other) => value.extend(['\\', other]),
            },
            last if last == quote => break,
            other => value.push(other),
        }
    }
    Ok((if quote == '"' { fill(&value, lookup)? } else { value }, chars.as_str()))
}
