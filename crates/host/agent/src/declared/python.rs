//! Finds the calls of `antithesis.assertions` whose message is a literal, under whatever names they were imported.

use lockstep_record::{Assertion, AssertionKind};
use std::{collections::HashMap, path::Path};
use tree_sitter::{Node, Parser};

const MODULE: &str = "antithesis.assertions";

/// A function's kind of assertion, and the place of its message.
fn signature(function: &str) -> Option<(AssertionKind, usize)> {
    let (name, comparison) = function.split_once('_').unwrap_or((function, ""));
    let kind = match name {
        "always" if comparison == "or_unreachable" => AssertionKind::AlwaysOrUnreachable,
        "always" => AssertionKind::Always,
        "sometimes" => AssertionKind::Sometimes,
        "reachable" => return Some((AssertionKind::Reachable, 0)),
        "unreachable" => return Some((AssertionKind::Unreachable, 0)),
        _ => return None,
    };
    Some((kind, if comparison.contains("than") { 2 } else { 1 }))
}

pub fn assertions_in(text: &str, path: &Path) -> Option<Vec<Assertion>> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_python::LANGUAGE.into()).expect("the grammar suits the library");
    let tree = parser.parse(text, None)?;
    let mut source = Source { text, imports: HashMap::new(), imports_all: false };
    let (mut pending, mut calls) = (vec![tree.root_node()], Vec::new());
    while let Some(node) = pending.pop() {
        match node.kind() {
            "import_statement" | "import_from_statement" => source.note_import(node),
            "call" => calls.push(node),
            _ => {}
        }
        pending.extend(children(node).into_iter().rev());
    }
    let declare = |call: Node| {
        let (kind, message) = source.assertion(call)?;
        let location = Some(format!("{}:{}", path.display(), call.start_position().row + 1));
        Some(Assertion { location, ..Assertion::new(kind, message, None) })
    };
    Some(calls.into_iter().filter_map(declare).collect())
}

fn children(node: Node) -> Vec<Node> {
    node.named_children(&mut node.walk()).filter(|child| !child.is_extra()).collect()
}

struct Source<'a> {
    text: &'a str,
    /// Each imported name, spelled in full.
    imports: HashMap<&'a str, String>,
    imports_all: bool,
}

impl<'a> Source<'a> {
    fn text(&self, node: Node) -> &'a str {
        self.text.get(node.byte_range()).unwrap_or_default()
    }

    fn field(&self, node: Node, name: &str) -> Option<&'a str> {
        node.child_by_field_name(name).map(|child| self.text(child))
    }

    fn note_import(&mut self, statement: Node) {
        let module = self.field(statement, "module_name");
        self.imports_all |= module == Some(MODULE) && self.text(statement).ends_with('*');
        for item in statement.children_by_field_name("name", &mut statement.walk()) {
            let name = self.field(item, "name").unwrap_or(self.text(item));
            let full = module.map_or(name.to_owned(), |module| format!("{module}.{name}"));
            self.imports.insert(self.field(item, "alias").unwrap_or(name), full);
        }
    }

    fn assertion(&self, call: Node) -> Option<(AssertionKind, String)> {
        let called = self.field(call, "function")?;
        let (first, rest) = called.split_at(called.find('.').unwrap_or(called.len()));
        let full = match self.imports.get(first) {
            Some(full) => format!("{full}{rest}"),
            None if self.imports_all && rest.is_empty() => format!("{MODULE}.{called}"),
            None => called.to_owned(),
        };
        let (kind, place) = signature(full.strip_prefix(MODULE)?.strip_prefix('.')?)?;
        let arguments = children(call.child_by_field_name("arguments")?);
        let message = match arguments.iter().find(|argument| self.field(**argument, "name") == Some("message")) {
            Some(named) => named.child_by_field_name("value")?,
            None => *arguments.get(place)?,
        };
        Some((kind, self.literal(message)?))
    }

    /// It gives nothing for text that is made as the program runs, or that has rare escapes.
    fn literal(&self, node: Node) -> Option<String> {
        let (mut pending, mut value) = (vec![node], String::new());
        while let Some(node) = pending.pop() {
            match node.kind() {
                "parenthesized_expression" | "concatenated_string" | "string" => {
                    pending.extend(children(node).into_iter().rev())
                }
                "string_start" | "string_end" => {}
                "string_content" => {
                    let mut from = node.start_byte();
                    for escape in children(node) {
                        // Each of these stands for its second character.
                        ["\\\\", "\\'", "\\\"", "{{", "}}"].contains(&self.text(escape)).then_some(())?;
                        value += self.text.get(from..escape.start_byte())?;
                        from = escape.start_byte() + 1;
                    }
                    value += self.text.get(from..node.end_byte())?;
                }
                _ => return None,
            }
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sdks_calls_with_literal_messages_are_found() {
        let text = r#"
import antithesis.assertions, antithesis.assertions as checks
from antithesis import assertions
from antithesis.assertions import (always, sometimes as maybe)
from mine import reachable
def f():
    """always(x, "a docstring")"""
    always(g(1, 2),  # why
           ("two " 'pieces, \'é\''), {})
    maybe(details={}, message=r"by\name", condition=x)
    checks.always_less_than(1, 2, "compared")
    assertions.unreachable("gone")
    antithesis.assertions.always_or_unreachable(x, "either")
    always(x, f"made of {x}"), always(x, NAME), reachable("not the SDK's")
"#;
        let found = assertions_in(text, "/a.py".as_ref()).unwrap().into_iter();
        let found = found.map(|it| format!("{} {:?} {}", it.location.unwrap(), it.kind, it.message));
        let expected = [
            "/a.py:8 Always two pieces, 'é'",
            "/a.py:10 Sometimes by\\name",
            "/a.py:11 Always compared",
            "/a.py:12 Unreachable gone",
            "/a.py:13 AlwaysOrUnreachable either",
        ];
        assert_eq!(Vec::from_iter(found), expected);
        let starred = assertions_in("from antithesis.assertions import *\nreachable('r')", "/b.py".as_ref());
        assert_eq!(starred.unwrap()[0].message, "r");
    }
}
