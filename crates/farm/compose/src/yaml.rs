//! From YAML text to nodes, with anchors, merge keys and numbers as Compose's own parser takes them.

use crate::{
    Result,
    node::{MAP_BYTES, Map, Node, Source, Tag, Value},
    scalars::{plain, timestamp},
};
use granit_parser::{ErrorKind, Event, Parser, ScalarStyle, StrInput};
use std::{collections::HashMap, rc::Rc};

const MAX_DEPTH: usize = 64;
/// Aliases of aliases can make a small file stand for a huge one.
const MAX_BYTES: usize = 64 << 20;

struct Reader<'a> {
    parser: Parser<'a, StrInput<'a>>,
    source: &'a Rc<Source>,
    /// Each with its size.
    anchors: HashMap<usize, (Node, usize)>,
    bytes: usize,
    /// Of the anchors' own copies.
    anchored_bytes: usize,
}

/// A file's documents.
pub fn parse(source: &Rc<Source>) -> Result<Vec<Node>> {
    let text = respaced(&source.text);
    let mut reader = Reader { parser: parser(&text), source, anchors: HashMap::new(), bytes: 0, anchored_bytes: 0 };
    std::iter::from_fn(|| reader.next(0, false).transpose()).collect()
}

fn parser(text: &str) -> Parser<'_, StrInput<'_>> {
    Parser::new_from_str_with_options(text, granit_parser::options! { block_scalar_eof_without_line_feed: true })
}

/// Compose's parser also takes tabs as indentation inside brackets or quotes, and a comment with no space before it.
/// So spaces go wherever ours stops at one of those.
fn respaced(text: &str) -> String {
    let mut text = text.to_owned();
    for _ in 0..MAX_BYTES / text.len().max(4096) {
        let Some(error) = parser(&text).find_map(Result::err) else { break };
        let at = text.floor_char_boundary(error.marker().byte_offset().unwrap_or_default());
        let start = text[..at].rfind('\n').map_or(0, |end| end + 1);
        let indentation = start..text.len() - text[start..].trim_start_matches([' ', '\t']).len();
        match error.kind() {
            ErrorKind::CommentNotSeparated if text[at..].starts_with('#') => text.insert(at, ' '),
            // What comes before the line is not whole, so a bracket or a quote is open.
            _ if text[indentation.clone()].contains('\t') && parser(&text[..start]).any(|event| event.is_err()) => {
                text.replace_range(indentation, " ");
            }
            _ => break,
        }
    }
    text
}

impl Reader<'_> {
    /// The next node, unless its list, its mapping or the file ends here. Compose takes a date only if it `is_keyed`.
    fn next(&mut self, depth: usize, is_keyed: bool) -> Result<Option<Node>> {
        let is_frame = |event: &Event| {
            matches!(event, Event::StreamStart { .. } | Event::DocumentStart { .. } | Event::DocumentEnd { .. })
        };
        let Some(next) = self.parser.find(|next| !next.as_ref().is_ok_and(|(event, _)| is_frame(event))) else {
            return Ok(None);
        };
        let (event, span) = next.map_err(|error| {
            let help = "indent with spaces, and quote text that has `: ` or ` #`, or that starts with one of *&!%@{[";
            self.source.node(error.marker().line()).error(format!("it is not YAML: {}", error.info()), help)
        })?;
        let (mut node, bytes_before) = (self.source.node(span.start.line()), self.bytes);
        self.bytes += size_of::<Node>();
        self.check_size(&node, depth)?;
        let (anchor, tag);
        (node.value, anchor, tag) = match event {
            Event::Alias { anchor_id: anchor, .. } => {
                let inside = || node.error("this alias is inside its own anchor", "remove it");
                let (named, bytes) = self.anchors.get(&anchor).ok_or_else(inside)?;
                self.bytes += bytes;
                return Ok(Some(named.clone()));
            }
            Event::Scalar { value: text, style, anchor_id: anchor, tag, .. } => {
                self.bytes += text.len();
                let is_plain =
                    matches!(style, ScalarStyle::Plain { .. }) && tag.as_ref().is_none_or(|tag| tag.suffix() != "str");
                let date = (is_plain && is_keyed).then(|| timestamp(&text)).flatten().map(Value::Text);
                (date.unwrap_or_else(|| if is_plain { plain(&text) } else { Value::Text(text.into()) }), anchor, tag)
            }
            Event::SequenceStart { anchor_id: anchor, tag, .. } => {
                let items = std::iter::from_fn(|| self.next(depth + 1, false).transpose());
                (Value::List(items.collect::<Result<_>>()?), anchor, tag)
            }
            Event::MappingStart { anchor_id: anchor, tag, .. } => (Value::Map(self.mapping(depth + 1)?), anchor, tag),
            _ => return Ok(None),
        };
        node.tag = match tag.as_ref().map(|tag| tag.suffix()) {
            Some("reset") => Some(Tag::Reset),
            Some("override") => Some(Tag::Override),
            _ => None,
        };
        if anchor > 0 {
            self.anchored_bytes += self.bytes - bytes_before;
            self.check_size(&node, depth)?;
            self.anchors.insert(anchor, (node.clone(), self.bytes - bytes_before));
        }
        Ok(Some(node))
    }

    fn check_size(&self, node: &Node, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH || self.bytes.max(self.anchored_bytes) > MAX_BYTES {
            return Err(node.error("it is nested too deeply, or its aliases make it too large", "simplify it"));
        }
        Ok(())
    }

    fn mapping(&mut self, depth: usize) -> Result<Map> {
        self.bytes += MAP_BYTES;
        let (mut own, mut merged) = (Map::new(), Vec::new());
        while let Some(key) = self.next(depth, false)? {
            let (name, value) = (key.text()?, self.next(depth, true)?.unwrap_or_else(|| key.with(Value::Null)));
            if name == "<<" {
                merged.extend(value.items());
            } else if own.insert(name.to_owned(), Node { line: key.line, ..value }).is_some() {
                return Err(key.error(format!("`{name}` comes twice"), "remove one"));
            }
        }
        for other in merged {
            other.map()?.into_iter().for_each(|(name, value)| _ = own.entry(name).or_insert(value));
        }
        Ok(own)
    }
}
