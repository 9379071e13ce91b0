//! Where one line ends, and what can be told of it before that.

use regex::{Captures, Regex};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::sync::LazyLock;
use std::{collections::BTreeMap, mem};

/// How the keys start that mean something to the agent.
const KNOWN_KEYS: [&str; 2] = ["antithesis_", "lockstep_history"];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Line {
    pub bytes: Vec<u8>,
    /// A sibling thread may have written a part of it, which could not be put in its place.
    pub is_torn: bool,
    pub began_ns: u64,
    /// Two of its tokens cannot follow each other. That is known at once, and with no parsing.
    pub is_garbled: bool,
    /// The last byte outside strings that is no space.
    previous: u8,
    /// How many braces are open. It stays 0 in a line that is no object.
    depth: usize,
    in_string: bool,
    is_escaped: bool,
}

impl Line {
    /// The object that it ends with, from a place on.
    pub fn tail(&self, start: usize) -> Self {
        Self { bytes: self.bytes[start..].to_vec(), began_ns: self.began_ns, ..Self::default() }
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    /// Says whether the byte ends it.
    pub fn push(&mut self, byte: u8) -> bool {
        self.bytes.push(byte);
        if !self.in_string && !byte.is_ascii_whitespace() {
            self.is_garbled |= match mem::replace(&mut self.previous, byte) {
                b'"' | b'}' => !b":,]}".contains(&byte),
                previous => byte == b'{' && !b"\0[:,".contains(&previous),
            };
        }
        match byte {
            b'{' if self.bytes.len() == 1 => self.depth = 1,
            b'\n' => return self.depth == 0 || self.in_string,
            _ if self.depth == 0 || mem::take(&mut self.is_escaped) => {}
            b'"' => self.in_string ^= true,
            _ if self.in_string => self.is_escaped = byte == b'\\',
            b'{' => self.depth += 1,
            b'}' => {
                self.depth -= 1;
                return self.depth == 0;
            }
            _ => {}
        }
        false
    }

    pub fn is_object(&self) -> bool {
        self.bytes.starts_with(b"{")
    }

    /// Whether it is a JSON object, or the start of one.
    pub fn is_sound(&self) -> bool {
        // A number that is cut short may pass for a wrong one.
        let is_of_number = |byte: &u8| !self.in_string && b"+-.eE".contains(byte);
        let end = self.bytes.iter().rposition(|byte| !is_of_number(byte)).map_or(0, |last| last + 1);
        let is_json = |text: &[u8]| serde_json::from_slice(text).map_or_else(|error| error.is_eof(), |IgnoredAny| true);
        let text = &self.bytes[..end];
        self.is_object() && (is_json(text) || is_json(as_json(&String::from_utf8_lossy(text)).as_bytes()))
    }

    /// Whether one of a whole object's own keys is a known one, wherever it stands.
    pub fn has_any_known_key(&self) -> bool {
        let object = || serde_json::from_str(&as_json(&String::from_utf8_lossy(&self.bytes)));
        let is_known = |key: &String| KNOWN_KEYS.iter().any(|known| key.starts_with(known));
        has_known_key(&self.bytes) || object().is_ok_and(|it: BTreeMap<String, IgnoredAny>| it.keys().any(is_known))
    }

    /// Whether its writer has left it open, and begins another with this text.
    pub fn is_given_up_for(&self, text: &[u8]) -> bool {
        let wants_value = || matches!(self.bytes.trim_ascii_end().last(), Some(b'[' | b':' | b','));
        text.starts_with(b"{") && self.bytes.ends_with(b"\n") && (has_known_key(text) || !wants_value())
    }
}

pub fn has_known_key(object: &[u8]) -> bool {
    let first_key = object[1..].trim_ascii_start().strip_prefix(b"\"");
    first_key.is_some_and(|key| KNOWN_KEYS.iter().any(|known| key.starts_with(known.as_bytes())))
}

/// Whether a piece is the start of a line, and not a part of an object that happens to start with a brace.
pub fn begins_line(piece: &[u8]) -> bool {
    let first_line = piece.iter().position(|byte| *byte == b'\n').map(|end| &piece[..end]);
    let is_whole = |line: &[u8]| line == b"{" || serde_json::from_slice::<IgnoredAny>(line).is_ok();
    piece.starts_with(b"{") && (has_known_key(piece) || first_line.is_some_and(is_whole))
}

/// Whether a piece could be the end of an object, in the middle of a string or outside.
pub fn may_close(piece: &[u8]) -> bool {
    [&b"{"[..], b"{\""].into_iter().any(|start| {
        let mut line = Line::default();
        start.iter().chain(piece.trim_ascii_end()).any(|byte| line.push(*byte))
    })
}

/// Makes JSON of what Python writes as such: `null` of a number that is not finite, and U+FFFD of a lone surrogate.
pub fn as_json(text: &str) -> String {
    static TOKEN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*"?|NaN|-?Infinity"#).unwrap());
    static ESCAPE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f][0-9a-f]{2}|\\.").unwrap());
    let escape = |found: &Captures| if found[0].len() == r"\ufffd".len() { r"\ufffd" } else { &found[0] }.to_owned();
    let token = |found: &Captures| match &found[0] {
        string if string.starts_with('"') => ESCAPE.replace_all(string, escape).into_owned(),
        _ => "null".to_owned(),
    };
    TOKEN.replace_all(text, token).into_owned()
}
