//! Laying one file or service over another. What has a short and a long form is first put in the long one.

use crate::{
    Result,
    node::{Map, Node, Tag, Value},
};

/// Makes a mapping of each of a service's lists whose items replace each other by some key.
pub fn normalize(service: &mut Node) -> Result<()> {
    let Value::Map(keys) = &mut service.value else { return Ok(()) };
    for (key, node) in keys {
        let entry: fn(&Node) -> Result<(String, Node)> = match (key.as_str(), &node.value) {
            ("environment" | "labels" | "sysctls", Value::List(_)) => assignment,
            ("depends_on", Value::List(_)) => |it| Ok((it.string()?, it.with_map([("condition", "service_started")]))),
            ("networks", Value::List(_)) => |item| Ok((item.string()?, item.with(Value::Null))),
            ("volumes", Value::List(_)) => volume,
            ("env_file" | "tmpfs" | "dns_search", Value::Text(_)) => {
                node.value = Value::List(node.items());
                continue;
            }
            _ => continue,
        };
        node.value = Value::Map(node.items().iter().map(entry).collect::<Result<_>>()?);
    }
    Ok(())
}

/// `NAME=VALUE`, or a name alone.
pub fn assignment(item: &Node) -> Result<(String, Node)> {
    Ok(match item.text()?.split_once('=') {
        Some((name, value)) => (name.to_owned(), item.with_text(value)),
        None => (item.string()?, item.with(Value::Null)),
    })
}

fn volume(item: &Node) -> Result<(String, Node)> {
    let long = if let Value::Text(text) = &item.value { long_volume(item, text)? } else { item.clone() };
    Ok((long.keys()?.require("target")?.text()?.trim_end_matches('/').to_owned(), long))
}

fn long_volume(item: &Node, text: &str) -> Result<Node> {
    let (source, target, options) = match Vec::from_iter(text.split(':'))[..] {
        [target] => return Ok(item.with_map([("type", "volume"), ("target", target)])),
        [source, target] if !source.is_empty() => (source, target, ""),
        [source, target, options] if !source.is_empty() => (source, target, options),
        _ => return Err(item.error(format!("{text:?} is no mount"), "write SOURCE:TARGET, or SOURCE:TARGET:ro")),
    };
    let kind = if source.starts_with(['.', '/', '~']) { "bind" } else { "volume" };
    let mut long = item.with_map([("type", kind), ("source", source), ("target", target)]).map()?;
    long.extend(options.split(',').filter_map(|option| match option {
        "ro" => Some(("read_only".to_owned(), item.with_text("true"))),
        "nocopy" => Some(("volume".to_owned(), item.with_map([("nocopy", "true")]))),
        _ => None,
    }));
    Ok(item.with(Value::Map(long)))
}

pub fn merge(under: &mut Map, over: Map) {
    for (key, mut node) in over {
        let is_replaced = node.tag.is_some() || ["command", "entrypoint", "test"].contains(&key.as_str());
        let old =
            under.remove(&key).filter(|old| node.tag.is_none() && (!is_replaced || matches!(old.value, Value::Map(_))));
        node.value = match (old.map(|old| old.value), node.value) {
            _ if node.tag == Some(Tag::Reset) => continue,
            (old, Value::Map(new)) => {
                let mut map = if let Some(Value::Map(old)) = old { old } else { Map::new() };
                merge(&mut map, new);
                Value::Map(map)
            }
            (Some(Value::List(old)), Value::List(new)) => Value::List([old, new].concat()),
            (Some(old @ (Value::Map(_) | Value::List(_))), Value::Null) => old,
            (_, new) => new,
        };
        under.insert(key, node);
    }
}
