//! Parses JSON and EDN into a flat tape of tokens. The two differ so little that one parser serves both.

use crate::register::spell_number;

const MAX_DEPTH: usize = 128;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Json,
    Edn,
}

impl Dialect {
    /// By the first key of the first operation, if the text has one.
    pub fn of(text: &str) -> Option<Self> {
        let lines = text.lines().filter(|line| !line.trim_start().starts_with(';'));
        let first = lines.flat_map(str::chars).skip_while(|it| *it != '{').skip(1).find(|it| !it.is_whitespace())?;
        Some(if first == '"' { Self::Json } else { Self::Edn })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Token {
    Nil,
    Bool(bool),
    Integer(i64),
    /// A string, a keyword or a symbol, between these bytes of the source.
    Text(u32, u32),
    /// A string that had escapes, by its position among the tape's own texts.
    Unescaped(u32),
    /// Any other number, whose spelling is among those too.
    Number(u32),
    /// Each of these has the place at which its items end.
    List(u32),
    Set(u32),
    Map(u32),
}

#[derive(Debug, PartialEq)]
pub enum Stop {
    /// More text may complete it.
    Unfinished,
    Wrong(&'static str),
}

/// The whole operations at the start of some text.
#[derive(Default)]
pub struct Tape<'a> {
    pub source: &'a str,
    pub tokens: Vec<Token>,
    pub texts: Vec<String>,
    /// The token and the byte at which each operation starts.
    pub operations: Vec<(u32, u32)>,
    /// How many more lists around the operations it opens than it closes.
    pub opened: i64,
    /// Where they end, and why, if the text goes on.
    pub end: usize,
    pub stop: Option<Stop>,
}

impl<'a> Tape<'a> {
    /// The text must be shorter than 4 GiB.
    pub fn parse(source: &'a str, dialect: Dialect) -> Self {
        let tape = Self { source, tokens: Vec::with_capacity(source.len() / 4), ..Self::default() };
        let mut parser = Parser { tape, bytes: source.as_bytes(), at: 0, is_edn: dialect == Dialect::Edn };
        parser.tape.stop = parser.operations().err();
        parser.tape
    }
}

struct Parser<'a> {
    tape: Tape<'a>,
    bytes: &'a [u8],
    at: usize,
    is_edn: bool,
}

fn ends_word(byte: u8) -> bool {
    matches!(byte, b' ' | b',' | b']' | b'}' | b')' | b'\n' | b'\r' | b'\t' | b'[' | b'{' | b'(' | b'"' | b';')
}

impl<'a> Parser<'a> {
    fn operations(&mut self) -> Result<(), Stop> {
        loop {
            self.at += self.bytes[self.at..].iter().take_while(|it| it.is_ascii_whitespace() || **it == b',').count();
            self.tape.end = self.at;
            match self.bytes.get(self.at) {
                None => return Ok(()),
                Some(b'[' | b'(') => (self.at, self.tape.opened) = (self.at + 1, self.tape.opened + 1),
                Some(b']' | b')') => (self.at, self.tape.opened) = (self.at + 1, self.tape.opened - 1),
                Some(b';') if self.is_edn => self.skip_comment()?,
                Some(_) if self.bytes[self.at..].starts_with(BYTE_ORDER_MARK) => self.at += BYTE_ORDER_MARK.len(),
                Some(_) => {
                    let (token, byte) = (self.tape.tokens.len(), self.at);
                    self.value(0)?;
                    if !matches!(self.tape.tokens[token], Token::Map(_)) {
                        return Err(Stop::Wrong("an operation must be a map"));
                    }
                    self.tape.operations.push((token as u32, byte as u32));
                }
            }
        }
    }

    fn skip_comment(&mut self) -> Result<(), Stop> {
        self.at += memchr::memchr(b'\n', &self.bytes[self.at..]).ok_or(Stop::Unfinished)?;
        Ok(())
    }

    /// The next byte that means something.
    #[inline]
    fn peek(&mut self) -> Result<u8, Stop> {
        loop {
            match *self.bytes.get(self.at).ok_or(Stop::Unfinished)? {
                b' ' | b',' | b'\n' | b'\r' | b'\t' => self.at += 1,
                b';' if self.is_edn => self.skip_comment()?,
                byte => return Ok(byte),
            }
        }
    }

    #[inline]
    fn value(&mut self, depth: usize) -> Result<(), Stop> {
        let token = match self.peek()? {
            b'0'..=b'9' => self.number()?,
            b'"' => self.string()?,
            b'[' => return self.items(b']', Token::List, depth),
            b'{' => return self.items(b'}', Token::Map, depth),
            b'(' if self.is_edn => return self.items(b')', Token::List, depth),
            b'#' if self.is_edn => return self.tagged(depth),
            b'-' => self.number()?,
            _ => self.symbol()?,
        };
        self.tape.tokens.push(token);
        Ok(())
    }

    fn items(&mut self, closer: u8, token: fn(u32) -> Token, depth: usize) -> Result<(), Stop> {
        if depth > MAX_DEPTH {
            return Err(Stop::Wrong("a value is nested too deeply"));
        }
        let (start, is_map) = (self.tape.tokens.len(), matches!(token(0), Token::Map(_)));
        self.tape.tokens.push(Token::Nil);
        self.at += 1;
        while self.peek()? != closer {
            self.value(depth + 1)?;
            if is_map {
                if !self.is_edn {
                    if self.peek()? != b':' {
                        return Err(Stop::Wrong("a key lacks its colon"));
                    }
                    self.at += 1;
                }
                self.value(depth + 1)?;
            }
        }
        self.at += 1;
        self.tape.tokens[start] = token(self.tape.tokens.len() as u32);
        Ok(())
    }

    /// A set, or a value whose tag does not matter.
    fn tagged(&mut self, depth: usize) -> Result<(), Stop> {
        self.at += 1;
        match self.bytes.get(self.at).ok_or(Stop::Unfinished)? {
            b'{' => self.items(b'}', Token::Set, depth),
            // Such as `##NaN`, which counts as a symbol.
            b'#' => self.symbol().map(|token| self.tape.tokens.push(token)),
            b'_' => Err(Stop::Wrong("`#_` is not supported")),
            _ if depth > MAX_DEPTH => Err(Stop::Wrong("a value is nested too deeply")),
            _ => self.word().and_then(|_| self.value(depth + 1)),
        }
    }

    fn word(&mut self) -> Result<&'a str, Stop> {
        let start = self.at;
        self.at += self.bytes[start..].iter().position(|byte| ends_word(*byte)).ok_or(Stop::Unfinished)?;
        Ok(&self.tape.source[start..self.at])
    }

    fn symbol(&mut self) -> Result<Token, Stop> {
        let start = self.at as u32;
        Ok(match (self.word()?, self.is_edn) {
            ("null", false) | ("nil", true) => Token::Nil,
            ("true", _) => Token::Bool(true),
            ("false", _) => Token::Bool(false),
            ("", _) | (_, false) => return Err(Stop::Wrong("a value was expected")),
            (word, true) => Token::Text(start + u32::from(word.starts_with(':')), self.at as u32),
        })
    }

    #[inline]
    fn number(&mut self) -> Result<Token, Stop> {
        let mut number = 0;
        for (length, &byte) in self.bytes[self.at..].iter().enumerate().take(18) {
            if byte.is_ascii_digit() {
                number = 10 * number + i64::from(byte - b'0');
            } else if ends_word(byte) {
                self.at += length;
                return Ok(Token::Integer(number));
            } else {
                break;
            }
        }
        self.unusual_number()
    }

    #[cold]
    fn unusual_number(&mut self) -> Result<Token, Stop> {
        let (start, word) = (self.at as u32, self.word()?.trim_end_matches(['N', 'M']));
        // Clojure prints these in objects and errors.
        if self.is_edn && (word.starts_with("0x") || word.contains('/')) {
            return Ok(Token::Text(start, self.at as u32));
        }
        let spelled = serde_json::from_str::<serde::de::IgnoredAny>(word).ok().and_then(|_| spell_number(word));
        let spelled = spelled.ok_or(Stop::Wrong("a number is malformed"))?;
        Ok(spelled.parse().map_or_else(|_| Token::Number(self.keep(spelled)), Token::Integer))
    }

    fn string(&mut self) -> Result<Token, Stop> {
        let (start, mut has_escapes) = (self.at, false);
        self.at += 1;
        loop {
            match self.bytes.get(self.at).ok_or(Stop::Unfinished)? {
                b'"' => break,
                b'\\' => (self.at, has_escapes) = (self.at + 2, true),
                b'\n' if !self.is_edn => return Err(Stop::Wrong("a string does not end on its line")),
                _ => self.at += 1,
            }
        }
        self.at += 1;
        if !has_escapes {
            return Ok(Token::Text(start as u32 + 1, self.at as u32 - 1));
        }
        let text = serde_json::from_str(&self.tape.source[start..self.at].replace('\n', "\\n"));
        Ok(Token::Unescaped(self.keep(text.map_err(|_| Stop::Wrong("a string has a wrong escape"))?)))
    }

    fn keep(&mut self, text: String) -> u32 {
        self.tape.texts.push(text);
        self.tape.texts.len() as u32 - 1
    }
}
