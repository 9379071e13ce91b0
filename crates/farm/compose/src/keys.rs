//! The keys that a file may have, each with its long form and with how it merges.

use crate::{
    Result,
    node::{Keys, Map, Node, Value},
};
use Rule::*;
use lockstep_episode::plain_path;
use std::{collections::BTreeMap, path::Path};

/// Gives what tells an item of a list from the others, and its long form.
type Item = fn(&Node) -> Result<(String, Node)>;

/// What a value's long form is, and what it does to an earlier one. Null leaves that as it is, but for [`Whole`].
#[derive(Clone, Copy)]
pub enum Rule {
    /// It replaces the earlier one.
    One,
    /// The same, even if it is null.
    Whole,
    /// A mapping of these keys. Any other is [`One`].
    Fields(&'static [(&'static str, Rule)]),
    /// A mapping of the user's own names, which may be written as a list.
    Named(Item, &'static Rule),
    /// A list in which an item takes the place of the earlier one with its key.
    Keyed(Item),
    /// A list that gains the items that it lacks.
    Added,
    /// A mapping of names to such lists, which may be written as a list of `NAME=ADDRESS`.
    Hosts,
    /// A network's pools. They replace the earlier ones, but inherit from one with their subnet.
    Pools,
    /// It is about the host, or about a `docker compose down`, or gives what every member has.
    WithoutEffect,
}

const PLAIN: Rule = Fields(&[]);
const ASSIGNMENTS: Rule = Named(assignment, &Whole);
const WORDS: Rule = Keyed(|item| Ok((item.string()?, item.clone())));

pub const PROJECT: Rule = Fields(&[
    ("configs", Named(name, &PLAIN)),
    ("networks", Named(name, &Fields(&[("ipam", Fields(&[("config", Pools)]))]))),
    ("secrets", Named(name, &PLAIN)),
    ("services", Named(name, &SERVICE)),
    ("volumes", Named(name, &PLAIN)),
]);

pub const SERVICE: Rule = Fields(SERVICE_KEYS);

const SERVICE_KEYS: &[(&str, Rule)] = &[
    ("annotations", WithoutEffect),
    ("attach", WithoutEffect),
    ("build", One),
    ("cap_add", WORDS),
    ("cap_drop", WORDS),
    ("command", Whole),
    ("configs", Keyed(|item| given_file(item, "/"))),
    ("container_name", One),
    ("cpu_count", One),
    ("cpu_shares", WithoutEffect),
    ("cpus", One),
    ("depends_on", Named(dependency, &PLAIN)),
    (
        "deploy",
        Fields(&[("resources", Fields(&[("limits", PLAIN), ("reservations", PLAIN)])), ("restart_policy", PLAIN)]),
    ),
    ("develop", WithoutEffect),
    ("dns_opt", WORDS),
    ("dns_search", WORDS),
    ("entrypoint", Whole),
    ("env_file", Keyed(env_file)),
    ("environment", ASSIGNMENTS),
    ("expose", Added),
    ("extends", One),
    ("extra_hosts", Hosts),
    ("group_add", Added),
    ("healthcheck", Fields(&[("test", Whole)])),
    ("hostname", One),
    ("image", One),
    ("init", WithoutEffect),
    ("labels", ASSIGNMENTS),
    ("links", WORDS),
    ("logging", WithoutEffect),
    ("mem_limit", One),
    ("mem_reservation", WithoutEffect),
    ("mem_swappiness", WithoutEffect),
    ("memswap_limit", WithoutEffect),
    ("network_mode", One),
    ("networks", Named(name, &Fields(&[("aliases", WORDS)]))),
    ("platform", One),
    ("ports", Added),
    ("post_start", Added),
    ("privileged", One),
    ("profiles", WORDS),
    ("pull_policy", WithoutEffect),
    ("read_only", One),
    ("restart", One),
    ("scale", One),
    ("secrets", Keyed(|item| given_file(item, "/run/secrets"))),
    ("security_opt", Added),
    ("shm_size", WithoutEffect),
    ("stdin_open", One),
    ("stop_grace_period", One),
    ("stop_signal", One),
    ("sysctls", ASSIGNMENTS),
    ("tmpfs", Keyed(tmpfs)),
    ("tty", One),
    ("ulimits", Named(name, &PLAIN)),
    ("user", One),
    ("volumes", Keyed(volume)),
    ("working_dir", One),
];

impl Rule {
    /// That of a key inside a mapping.
    pub fn of(self, key: &str) -> Self {
        match self {
            Fields(fields) => fields.iter().find(|(name, _)| *name == key).map_or(One, |(_, rule)| *rule),
            Named(_, rule) => *rule,
            Hosts => Added,
            _ => One,
        }
    }
}

/// The keys of a service that have an effect. One that is not in the table is refused, so none is read without a rule.
pub fn of_service(service: &Node) -> Result<Keys> {
    let (mut unknown, mut keys) = (service.keys()?, service.keys()?);
    for (key, rule) in SERVICE_KEYS {
        unknown.take(key);
        if matches!(rule, WithoutEffect) {
            keys.take(key);
        }
    }
    unknown.finish().map(|()| keys)
}

fn name(item: &Node) -> Result<(String, Node)> {
    Ok((item.string()?, item.with(Value::Null)))
}

/// `NAME=VALUE`, or a name alone.
pub fn assignment(item: &Node) -> Result<(String, Node)> {
    item.text()?
        .split_once('=')
        .map_or_else(|| name(item), |(name, value)| Ok((name.to_owned(), item.with_text(value))))
}

pub fn hosts(lines: &[Node]) -> Result<Map> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        let (name, address) = line.text()?.split_once(['=', ':']).unwrap_or_default();
        hosts.entry(name.to_owned()).or_default().push(line.with_text(address));
    }
    Ok(hosts.into_iter().map(|(name, all)| (name, all[0].clone().with(Value::List(all)))).collect())
}

fn dependency(item: &Node) -> Result<(String, Node)> {
    Ok((item.string()?, item.with_map([("condition", "service_started"), ("required", "true")])))
}

fn env_file(item: &Node) -> Result<(String, Node)> {
    let long = item.long("path");
    Ok((item.source.folder.join(long.keys()?.require("path")?.text()?).display().to_string(), long))
}

fn by_target(long: Node) -> Result<(String, Node)> {
    Ok((plain_path(long.keys()?.require("target")?.text()?), long))
}

/// A config or a secret, whose target starts at `folder`.
fn given_file(item: &Node, folder: &str) -> Result<(String, Node)> {
    let (mut keys, mut long) = (item.long("source").keys()?, item.long("source").map()?);
    let target = Path::new(folder).join(keys.text("target")?.unwrap_or(keys.require("source")?.string()?));
    long.insert("target".to_owned(), item.with_text(&target.to_string_lossy()));
    by_target(item.with(Value::Map(long)))
}

fn tmpfs(item: &Node) -> Result<(String, Node)> {
    let (target, options) = item.text()?.split_once(':').unwrap_or((item.text()?, ""));
    by_target(item.with_map([("target", target), ("options", options)]))
}

fn volume(item: &Node) -> Result<(String, Node)> {
    let Value::Text(text) = &item.value else { return by_target(item.clone()) };
    let (source, target, options) = match Vec::from_iter(text.split(':'))[..] {
        [target] => return by_target(item.with_map([("type", "volume"), ("target", target)])),
        [source, target] if !source.is_empty() => (source, target, ""),
        [source, target, options] if !source.is_empty() => (source, target, options),
        _ => return Err(item.error(format!("{text:?} is no mount"), "write SOURCE:TARGET, or SOURCE:TARGET:ro")),
    };
    let kind = if source.starts_with(['.', '/', '~']) { "bind" } else { "volume" };
    let mut long = item.with_map([("type", kind), ("source", source), ("target", target)]).map()?;
    long.extend(options.split(',').filter_map(|option| match option {
        "ro" => Some(("read_only".to_owned(), item.with_text("true"))),
        "rw" => Some(("read_only".to_owned(), item.with_text("false"))),
        "nocopy" => Some(("volume".to_owned(), item.with_map([("nocopy", "true")]))),
        _ => None,
    }));
    by_target(item.with(Value::Map(long)))
}
