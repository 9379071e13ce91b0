//! Laying one file or service over another, by the rules of [`crate::keys`].

use crate::{
    Result,
    keys::{Rule, hosts},
    node::{Map, Node, Tag, Value},
};

/// Puts all that a mapping has in its long form.
pub fn lengthen(map: &mut Map, rule: Rule) -> Result<()> {
    for (key, node) in map.iter_mut().filter(|(_, node)| node.tag != Some(Tag::Reset) && !node.is_null()) {
        let items = |item: fn(&Node) -> _, node: &Node| node.items().iter().map(item).collect::<Result<Vec<_>>>();
        match (rule.of(key), &mut node.value) {
            (rule @ (Rule::Fields(_) | Rule::Named(..) | Rule::Hosts), Value::Map(inner)) => lengthen(inner, rule)?,
            (Rule::Named(item, _), Value::List(_)) => {
                (node.value, node.is_listed) = (Value::Map(Map::from_iter(items(item, node)?)), true)
            }
            (Rule::Keyed(item), _) => node.value = Value::Keyed(Box::new(items(item, node)?.into_iter().collect())),
            (Rule::Added, _) => node.value = Value::List(node.items()),
            (Rule::Hosts, Value::List(lines)) => node.value = Value::Map(hosts(lines)?),
            _ => {}
        }
    }
    Ok(())
}

/// The tags of `over` stay in the result, since they also act on whatever that is laid over. Those of `under` are spent.
pub fn merge(mut under: Map, over: Map, rule: Rule) -> Map {
    settle(&mut under);
    for (key, mut node) in over {
        if let Some(old) = under.remove(&key).filter(|_| node.tag.is_none()) {
            (node.value, node.is_listed) = (merged(old.value, node.value, rule.of(&key)), true);
        }
        under.insert(key, node);
    }
    under
}

fn merged(old: Value, new: Value, rule: Rule) -> Value {
    match (rule, old, new) {
        (Rule::Whole, _, new) => new,
        (_, old, Value::Null) => old,
        (Rule::Fields(_) | Rule::Named(..) | Rule::Hosts, Value::Map(old), Value::Map(new)) => {
            Value::Map(merge(old, new, rule))
        }
        (_, Value::Keyed(old), Value::Keyed(new)) => Value::Keyed(Box::new(old.into_iter().chain(*new).collect())),
        (Rule::Added, Value::List(mut items), Value::List(new)) => {
            for item in new {
                items.extend(Some(item).filter(|item| !items.contains(item)));
            }
            Value::List(items)
        }
        (Rule::Pools, Value::List(old), Value::List(mut pools)) => {
            for pool in &mut pools {
                if let Some(same) = old.iter().find(|other| other.get("subnet") == pool.get("subnet")) {
                    pool.value = merged(same.value.clone(), pool.value.clone(), Rule::Fields(&[]));
                }
            }
            Value::List(pools)
        }
        (.., new) => new,
    }
}

/// Removes what is reset, and all tags.
pub fn settle(map: &mut Map) {
    map.retain(|_, node| node.tag.take() != Some(Tag::Reset));
    for node in map.values_mut() {
        if let Value::Map(inner) = &mut node.value {
            settle(inner);
        }
    }
}
