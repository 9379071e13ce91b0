//! The values of a Compose file, each with its location. Every scalar is text, since a variable may stand for any of them.

use crate::Result;
use indexmap::IndexMap;
use lockstep_episode::{FileError, limits::MAX_EPISODE_FILE_BYTES, suggest, units};
use path_clean::PathClean;
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    rc::Rc,
    str::FromStr,
};

pub struct Source {
    pub path: PathBuf,
    pub text: String,
    /// Where its relative paths start.
    pub folder: PathBuf,
}

#[derive(Clone)]
pub struct Node {
    pub value: Value,
    pub tag: Option<Tag>,
    /// Compose holds it as a list, since it was written as one or has been merged.
    pub is_listed: bool,
    pub source: Rc<Source>,
    pub line: usize,
}

impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        self.value == other.value
    }
}

pub type Map = BTreeMap<String, Node>;
/// Even a map of one entry has room for eleven.
pub const MAP_BYTES: usize = 11 * size_of::<(String, Node)>();

#[derive(Clone, PartialEq)]
pub enum Value {
    Null,
    Text(String),
    List(Vec<Node>),
    Map(Map),
    /// A list's items by their keys. Of those with one key the last stays, in the place of the first.
    Keyed(Box<IndexMap<String, Node>>),
}

/// What a value does to the one that it is laid over, if they are not to be merged.
#[derive(Clone, Copy, PartialEq)]
pub enum Tag {
    Reset,
    Override,
}

/// A mapping whose keys are taken one by one. Any that is left is refused.
pub struct Keys {
    node: Node,
    left: Map,
    asked: Vec<&'static str>,
}

impl Source {
    pub fn read(path: &Path, folder: &Path) -> Result<Rc<Self>> {
        let read = || {
            let mut text = String::new();
            if File::open(path)?.take(MAX_EPISODE_FILE_BYTES + 1).read_to_string(&mut text)? as u64
                > MAX_EPISODE_FILE_BYTES
            {
                return Err(io::Error::other(format!("it is over {}", units::format_size(MAX_EPISODE_FILE_BYTES))));
            }
            let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
            Ok(Rc::new(Self { path: path.to_owned(), text, folder: std::path::absolute(folder.join("."))? }))
        };
        read().map_err(|error| whole_file(path, format!("cannot read it: {error}"), "name a file of UTF-8 text"))
    }

    pub fn node(self: &Rc<Self>, line: usize) -> Node {
        Node { value: Value::Null, tag: None, is_listed: false, source: self.clone(), line }
    }
}

pub fn whole_file(path: &Path, message: impl Into<String>, help: &str) -> FileError {
    FileError { path: path.to_owned(), line: None, excerpt: String::new(), message: message.into(), help: help.into() }
}

impl Node {
    pub fn error(&self, message: impl Into<String>, help: impl AsRef<str>) -> FileError {
        let line = self.source.text.lines().nth(self.line.saturating_sub(1)).unwrap_or_default();
        let excerpt = FileError::excerpt_of(line);
        FileError { line: Some(self.line), excerpt, ..whole_file(&self.source.path, message, help.as_ref()) }
    }

    pub fn unsupported(&self, what: &str, help: &str) -> FileError {
        self.error(format!("{what} is not supported"), help)
    }

    /// Another value at the same place.
    pub fn with(&self, value: Value) -> Self {
        Self { value, ..self.source.node(self.line) }
    }

    pub fn with_text(&self, text: &str) -> Self {
        self.with(Value::Text(text.to_owned()))
    }

    pub fn with_map<'a>(&self, entries: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        self.with(Value::Map(entries.into_iter().map(|(key, text)| (key.to_owned(), self.with_text(text))).collect()))
    }

    /// About what it takes of memory.
    pub fn memory_bytes(&self) -> usize {
        let own = match &self.value {
            Value::Null => 0,
            Value::Text(text) => text.len(),
            Value::List(items) => items.iter().map(Self::memory_bytes).sum(),
            Value::Keyed(items) => items.iter().map(|(key, item)| key.len() + item.memory_bytes()).sum(),
            Value::Map(map) => {
                map.iter().map(|(key, value)| key.len() + value.memory_bytes()).sum::<usize>() + MAP_BYTES
            }
        };
        size_of::<Self>() + own
    }

    pub fn is_null(&self) -> bool {
        matches!(self.value, Value::Null)
    }

    pub fn get(&self, key: &str) -> Option<&Self> {
        if let Value::Map(map) = &self.value { map.get(key).filter(|it| !it.is_null()) } else { None }
    }

    pub fn text(&self) -> Result<&str> {
        match &self.value {
            Value::Text(text) => Ok(text),
            _ => Err(self.error("expected one value here", "put it in quotes if it has `: ` in it")),
        }
    }

    pub fn string(&self) -> Result<String> {
        self.text().map(str::to_owned)
    }

    /// Those of a list. Any other value is a list of one.
    pub fn items(&self) -> Vec<Self> {
        match &self.value {
            Value::Null => Vec::new(),
            Value::List(items) => items.clone(),
            Value::Keyed(items) => items.values().cloned().collect(),
            _ => vec![self.clone()],
        }
    }

    pub fn strings(&self) -> Result<Vec<String>> {
        self.items().iter().map(Self::string).collect()
    }

    pub fn map(&self) -> Result<Map> {
        match &self.value {
            Value::Null => Ok(Map::new()),
            Value::Map(map) => Ok(map.clone()),
            _ => Err(self.error("expected a mapping here", "write `key: value` on indented lines")),
        }
    }

    pub fn keys(&self) -> Result<Keys> {
        Ok(Keys { node: self.with(Value::Null), left: self.map()?, asked: Vec::new() })
    }

    /// Text alone is short for a mapping with this one key.
    pub fn long(&self, key: &str) -> Self {
        if let Value::Text(text) = &self.value { self.with_map([(key, text.as_str())]) } else { self.clone() }
    }

    pub fn parse<T: FromStr>(&self, what: &str) -> Result<T> {
        let text = self.text()?;
        text.parse().map_err(|_| self.error(format!("{text:?} is not {what}"), "fix it, or set its variable"))
    }

    pub fn flag(&self) -> Result<bool> {
        match self.text()?.to_lowercase().as_str() {
            "true" | "yes" | "y" | "on" => Ok(true),
            "false" | "no" | "n" | "off" => Ok(false),
            _ => self.parse("true or false"),
        }
    }

    pub fn duration_ns(&self) -> Result<u64> {
        match self.text()? {
            "0" => Ok(0),
            text => units::parse_duration(text).map_err(|error| self.error(error.to_string(), "write it as in 1m30s")),
        }
    }

    /// Docker's units are all binary.
    pub fn bytes(&self) -> Result<u64> {
        let text = self.text()?.to_lowercase();
        let text = text.trim_end_matches('b').trim_end_matches('i');
        let power = "kmgt".chars().position(|unit| text.ends_with(unit)).map_or(0, |place| place + 1);
        let number = self.with_text(text[..text.len() - power.min(1)].trim()).parse::<f64>("a size such as 512m")?;
        Ok((number * (1u64 << (10 * power)) as f64) as u64)
    }

    /// A path on this machine.
    pub fn path(&self) -> Result<PathBuf> {
        let path = Path::new(self.text()?);
        let at_home = path.strip_prefix("~").ok().zip(std::env::home_dir()).map(|(rest, home)| home.join(rest));
        Ok(at_home.unwrap_or_else(|| self.source.folder.join(path)).clean())
    }

    /// A list of words, or text that is split into them.
    pub fn command(&self) -> Result<Vec<String>> {
        let Value::Text(text) = &self.value else { return self.strings() };
        crate::words::split(text).map_err(|why| self.error(format!("{why} in this command"), "write it as a list"))
    }
}

impl Keys {
    pub fn take(&mut self, key: &'static str) -> Option<Node> {
        self.asked.push(key);
        self.left.remove(key).filter(|node| !node.is_null())
    }

    pub fn read<T>(&mut self, key: &'static str, read: impl FnOnce(&Node) -> Result<T>) -> Result<Option<T>> {
        self.take(key).as_ref().map(read).transpose()
    }

    pub fn or_default<T: Default>(&mut self, key: &'static str, read: impl FnOnce(&Node) -> Result<T>) -> Result<T> {
        self.read(key, read).map(Option::unwrap_or_default)
    }

    /// Empty text, as of a variable that is not set, counts as none.
    pub fn text(&mut self, key: &'static str) -> Result<Option<String>> {
        Ok(self.read(key, Node::string)?.filter(|text| !text.is_empty()))
    }

    pub fn require(&mut self, key: &'static str) -> Result<Node> {
        self.take(key).ok_or_else(|| self.node.error(format!("`{key}` is missing"), "add it"))
    }

    /// Takes keys that change nothing in a cluster.
    pub fn ignore(&mut self, keys: &[&'static str]) {
        keys.iter().for_each(|key| drop(self.take(key)));
    }

    /// Takes a key that may have only values that change nothing.
    pub fn allow(&mut self, key: &'static str, values: &[&str]) -> Result<()> {
        let Some(node) = self.take(key) else { return Ok(()) };
        match node.text()? {
            text if text.is_empty() || values.contains(&text) => Ok(()),
            text => Err(node.unsupported(&format!("`{key}: {text}`"), &format!("remove it, or write {}", values[0]))),
        }
    }

    pub fn finish(self) -> Result<()> {
        let Some((key, node)) = self.left.iter().find(|(key, _)| !key.starts_with("x-")) else { return Ok(()) };
        let nearest = suggest::nearest(key, self.asked).map(|nearest| format!("did you mean `{nearest}`?"));
        let help = "remove it, or lay a second Compose file over this one that gives it `!reset`";
        Err(node.unsupported(&format!("`{key}`"), nearest.as_deref().unwrap_or(help)))
    }
}
