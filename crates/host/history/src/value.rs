//! Values on a tape, and the numbers that stand for them once the tape is gone.

use crate::syntax::{Tape, Token};
use itertools::Itertools;
use std::{collections::BTreeMap, fmt};

const MAX_SHOWN_BYTES: usize = 60;

#[derive(Clone, Copy)]
pub struct Value<'a> {
    tape: &'a Tape<'a>,
    at: u32,
}

impl<'a> Value<'a> {
    pub fn new(tape: &'a Tape<'a>, at: u32) -> Self {
        Self { tape, at }
    }

    fn token(self) -> Token {
        self.tape.tokens[self.at as usize]
    }

    pub fn is_nil(self) -> bool {
        matches!(self.token(), Token::Nil)
    }

    pub fn is_true(self) -> bool {
        matches!(self.token(), Token::Bool(true))
    }

    pub fn integer(self) -> Option<i64> {
        if let Token::Integer(number) = self.token() { Some(number) } else { None }
    }

    pub fn text(self) -> Option<&'a str> {
        match self.token() {
            Token::Text(start, end) => Some(&self.tape.source[start as usize..end as usize]),
            Token::Unescaped(place) => Some(&self.tape.texts[place as usize]),
            _ => None,
        }
    }

    fn children(self, end: u32) -> impl Iterator<Item = Self> + Clone {
        let mut at = self.at + 1;
        std::iter::from_fn(move || {
            let child = (at < end).then_some(Self { at, ..self })?;
            at = if let Token::List(end) | Token::Set(end) | Token::Map(end) = child.token() { end } else { at + 1 };
            Some(child)
        })
    }

    pub fn items(self) -> Option<impl Iterator<Item = Self> + Clone> {
        if let Token::List(end) | Token::Set(end) = self.token() { Some(self.children(end)) } else { None }
    }

    pub fn entries(self) -> Option<impl Iterator<Item = (Self, Self)>> {
        if let Token::Map(end) = self.token() { Some(self.children(end).tuples()) } else { None }
    }

    /// A string without its quotes, or else its spelling.
    pub fn as_name(self) -> String {
        self.text().map_or_else(|| self.to_string(), str::to_owned)
    }
}

/// As JSON, in one spelling for each meaning.
impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.token() {
            Token::Nil => formatter.write_str("null"),
            Token::Bool(value) => value.fmt(formatter),
            Token::Integer(number) => number.fmt(formatter),
            Token::Number(place) => formatter.write_str(&self.tape.texts[place as usize]),
            Token::Text(..) | Token::Unescaped(_) => serde_json::Value::from(self.text()).fmt(formatter),
            Token::List(end) => write!(formatter, "[{}]", self.children(end).format(",")),
            Token::Set(end) => {
                write!(formatter, "[{}]", self.children(end).map(|it| it.to_string()).sorted().format(","))
            }
            Token::Map(end) => {
                let entries = BTreeMap::from_iter(self.children(end).tuples().map(|(key, it)| (key.as_name(), it)));
                let entries = entries.into_iter().map(|(key, it)| format!("{}:{it}", serde_json::Value::from(key)));
                write!(formatter, "{{{}}}", entries.format(","))
            }
        }
    }
}

/// Stands for a value. Nearly every integer stands for itself, and the lowest are places among the [`Atoms`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Atom(i64);

const LOWEST_INTEGER: i64 = i64::MIN / 2;

pub type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
pub type IndexSet<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;

/// Each with whether it is a string. Those are kept without quotes, so that looking one up makes no copy.
#[derive(Default)]
pub struct Atoms([IndexSet<Box<str>>; 2]);

impl Atoms {
    #[inline]
    pub fn of(&mut self, value: Value) -> Atom {
        match (value.integer(), value) {
            (Some(number @ LOWEST_INTEGER..), _) => Atom(number),
            (_, value) if let Some(text) = value.text() => self.place(true, text),
            _ => self.place(false, &value.to_string()),
        }
    }

    fn place(&mut self, is_string: bool, text: &str) -> Atom {
        let texts = &mut self.0[usize::from(is_string)];
        let place = texts.get_index_of(text).unwrap_or_else(|| texts.insert_full(text.into()).0);
        Atom(i64::MIN + 2 * place as i64 + i64::from(is_string))
    }

    /// For people, so a string has no quotes and a long value is cut.
    pub fn show(&self, Atom(number): Atom) -> String {
        if number >= LOWEST_INTEGER {
            return number.to_string();
        }
        let place = (number - i64::MIN) as usize;
        clipped(&self.0[place % 2][place / 2])
    }

    /// A long list keeps its end.
    pub fn show_list(&self, atoms: &[Atom]) -> String {
        let skipped = atoms.len().saturating_sub(6);
        let shown = atoms[skipped..].iter().map(|atom| self.show(*atom));
        format!("[{}{}]", if skipped > 0 { "…, " } else { "" }, shown.format(", "))
    }
}

pub fn clipped(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_SHOWN_BYTES);
    format!("{}{}", text[..end].replace(char::is_control, " "), if end < text.len() { "…" } else { "" })
}
