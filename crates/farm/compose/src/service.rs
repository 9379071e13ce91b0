//! One service's keys.

use crate::{
    Project, Result,
    keys::{self, assignment},
    node::{Keys, Map, Node, Value},
    privileges,
    variables::{self, Values},
};
use lockstep_episode::{
    FaultClass, HealthCheck, Hook, Member, Readiness, ResourceLimit, Restart, Service, Signal, limits, plain_path,
    suggest,
};
use std::collections::{BTreeMap, BTreeSet};

/// In the order of their numbers.
const RESOURCES: &str =
    "cpu fsize data stack core rss nproc nofile memlock as locks sigpending msgqueue nice rtprio rttime";

/// The names of a service's members.
fn replicas(name: &str, service: &Node) -> Result<Vec<String>> {
    let Some(node) = service.get("scale").or_else(|| service.get("deploy")?.get("replicas")) else {
        return Ok(vec![name.to_owned()]);
    };
    match node.parse::<usize>("a number of replicas")? {
        1 => Ok(vec![name.to_owned()]),
        count @ ..=limits::MAX_MEMBERS => Ok((1..=count).map(|nth| format!("{name}-{nth}")).collect()),
        _ => Err(node.error("these are too many replicas", format!("a cluster has at most {}", limits::MAX_MEMBERS))),
    }
}

impl Project {
    pub fn members(&mut self, table: &str, node: &Node) -> Result<Vec<Member>> {
        let member =
            |(nth, name)| self.member(Member { table: table.to_owned(), ..Member::new(name, [""; 0]) }, nth, node);
        (1..).zip(replicas(table, node)?).map(member).collect()
    }

    fn member(&mut self, mut member: Member, nth: usize, node: &Node) -> Result<Member> {
        let (mut keys, table) = (keys::of_service(node)?, member.table.clone());
        let built = keys.take("build").map(|_| format!("{}-{table}", self.name));
        let lacking = || {
            node.error(
                format!("`{table}` has no image"),
                "add `image` or `build`, or give a file of changes to --override",
            )
        };
        let is_built = built.is_some();
        member.image_name = Some(keys.text("image")?.or(built).ok_or_else(lacking)?);
        let entrypoint = keys.read("entrypoint", Node::command)?;
        // To Docker, one empty word is none.
        let entrypoint = entrypoint.map(|words| if words == [""] { Vec::new() } else { words });
        member.command = [entrypoint.clone().unwrap_or_default(), keys.or_default("command", Node::command)?].concat();
        let unset_env;
        (member.env, unset_env) = self.environment(&mut keys)?;
        (member.user, member.working_dir) = (user(&mut keys)?, keys.text("working_dir")?.as_deref().map(plain_path));
        read_resources(&mut member, &mut keys)?;

        let (hostname, mut restart) = (keys.text("hostname")?, keys.or_default("restart", restart)?);
        keys.read("deploy", |deploy| read_deploy(&mut member, &mut restart, deploy))?;
        let container = keys.text("container_name")?.unwrap_or_else(|| format!("{}-{table}-{nth}", self.name));
        let names = [container, table, member.name.clone()].into_iter().chain(hostname.clone());
        self.networks.join(&member.name, names.collect(), node, &mut keys)?;
        let mut awaited = keys.or_default("depends_on", Node::map)?;
        let links = self.links(&mut keys, &mut awaited)?;
        let (depends_on, optional_dependencies) = self.dependencies(awaited)?;
        member.service = Some(Box::new(Service {
            hostname,
            networks: Vec::new(),
            links,
            extra_hosts: keys.or_default("extra_hosts", extra_hosts)?,
            resolver: resolver(&mut keys)?,
            depends_on,
            optional_dependencies,
            health_check: keys.or_default("healthcheck", health_check)?,
            restart,
            stop_signal: keys.or_default("stop_signal", stop_signal)?,
            stop_grace_ns: keys.read("stop_grace_period", Node::duration_ns)?,
            is_built,
            replaces_entrypoint: entrypoint.is_some(),
            unset_env,
            groups: keys.or_default("group_add", Node::strings)?,
            limits: keys.or_default("ulimits", Node::map)?.iter().map(limit).collect::<Result<_>>()?,
            has_ports: false,
            stdin_open: keys.or_default("stdin_open", Node::flag)? | keys.or_default("tty", Node::flag)?,
            read_only: keys.or_default("read_only", Node::flag)?,
            sysctls: docker_sysctls().chain(keys.or_default("sysctls", sysctls)?).collect(),
            dropped_capabilities: privileges::dropped_capabilities(&mut keys)?,
            no_new_privileges: keys.or_default("security_opt", privileges::forbids_new_privileges)?,
            mounts: self.volumes.mounts(&member.name, &mut keys)?,
            owners: BTreeMap::new(),
            post_start: keys.or_default("post_start", |all| all.items().iter().map(|it| self.hook(it)).collect())?,
            spared: keys.or_default("labels", spared)?,
        }));
        keys.allow("platform", &["linux/amd64", "linux/x86_64", "amd64", "linux"])?;
        // These have said which members there are.
        keys.ignore(&["profiles", "scale", "ports", "expose"]);
        keys.finish().map(|()| member)
    }

    /// Also gives the names that are listed and have no value.
    fn environment(&self, keys: &mut Keys) -> Result<(Values, BTreeSet<String>)> {
        let written = keys.or_default("environment", |node| match &node.value {
            Value::List(items) => items.iter().map(assignment).collect(),
            _ => node.map(),
        })?;
        let own = written.iter().filter_map(|(name, node)| Some((name.clone(), node.string().ok()?)));
        let (outer, mut env) = (self.variables.over(own), Values::new());
        for item in keys.take("env_file").iter().flat_map(Node::items) {
            let mut keys = item.keys()?;
            let (path, is_raw) =
                (keys.require("path")?.path()?, item.get("format").is_some_and(|it| it.text() == Ok("raw")));
            keys.allow("format", &["raw"])?;
            if keys.read("required", Node::flag)? != Some(false) || path.exists() {
                variables::read_file(&path, is_raw, &outer, &mut env)?;
            }
            keys.finish()?;
        }
        let mut unset = BTreeSet::new();
        for (name, node) in written {
            match if node.is_null() { self.variables.get(&name).cloned() } else { Some(node.string()?) } {
                Some(value) => _ = env.insert(name, value),
                None => _ = unset.insert(name),
            }
        }
        env.retain(|name, _| !unset.contains(name));
        Ok((env, unset))
    }

    fn hook(&self, node: &Node) -> Result<Hook> {
        let mut keys = node.keys()?;
        let (command, user) = (keys.require("command")?.command()?, user(&mut keys)?);
        let (working_dir, env) = (keys.text("working_dir")?, self.environment(&mut keys)?.0);
        let is_privileged = keys.or_default("privileged", Node::flag)?;
        keys.finish().map(|()| Hook { command, user, working_dir, env, is_privileged })
    }

    /// Their targets are `awaited` too.
    fn links(&self, keys: &mut Keys, awaited: &mut Map) -> Result<BTreeMap<String, Vec<String>>> {
        let mut links = BTreeMap::new();
        for link in keys.take("links").iter().flat_map(Node::items) {
            let text = link.text()?;
            let (name, alias) = text.split_once(':').unwrap_or((text, text));
            if let Some(target) = self.services.get(name) {
                links.insert(alias.to_owned(), replicas(name, target)?);
            }
            awaited.entry(name.to_owned()).or_insert_with(|| link.with(Value::Null));
        }
        Ok(links)
    }

    /// Also gives those that are not required.
    fn dependencies(&self, written: Map) -> Result<(BTreeMap<String, Readiness>, BTreeSet<String>)> {
        let (mut dependencies, mut optional) = (BTreeMap::new(), BTreeSet::new());
        for (name, node) in written {
            let mut keys = node.keys()?;
            let readiness = keys.read("condition", |condition| match condition.text()? {
                "service_started" => Ok(Readiness::Started),
                "service_healthy" => Ok(Readiness::Healthy),
                "service_completed_successfully" => Ok(Readiness::Completed),
                other => {
                    let help = "write service_started, service_healthy or service_completed_successfully";
                    Err(condition.error(format!("`{other}` is no condition"), help))
                }
            })?;
            let readiness = readiness.unwrap_or(Readiness::Started);
            match (self.services.get(&name), keys.read("required", Node::flag)?) {
                (Some(other), required) => {
                    let members = replicas(&name, other)?;
                    optional.extend(members.iter().filter(|_| required == Some(false)).cloned());
                    dependencies.extend(members.into_iter().map(|it| (it, readiness)));
                }
                (None, Some(false)) => {}
                (None, _) => {
                    let help = suggest::choose_from(&name, self.services.keys().map(String::as_str));
                    return Err(node.error(format!("there is no service `{name}`, or its profile is off"), help));
                }
            }
            // It is about restarts that the user asks Compose for.
            keys.ignore(&["restart"]);
            keys.finish()?;
        }
        Ok((dependencies, optional))
    }
}

fn user(keys: &mut Keys) -> Result<Option<String>> {
    Ok(keys.text("user")?.as_deref().and_then(lockstep_episode::plain_user))
}

/// Zero is no limit.
fn set_limits(member: &mut Member, cpus: Option<Node>, memory: Option<Node>) -> Result<()> {
    let cpus = cpus.map(|cpus| cpus.parse::<f64>("a number of CPUs")).transpose()?.filter(|cpus| *cpus > 0.0);
    member.cpus = cpus.map_or(member.cpus, |cpus| cpus.ceil() as u16);
    let bytes = memory.as_ref().map(Node::bytes).transpose()?.filter(|bytes| *bytes > 0);
    member.memory_bytes = bytes.unwrap_or(member.memory_bytes);
    Ok(())
}

fn read_resources(member: &mut Member, keys: &mut Keys) -> Result<()> {
    set_limits(member, keys.take("cpus").or(keys.take("cpu_count")), keys.take("mem_limit"))
}

fn read_deploy(member: &mut Member, restart: &mut Restart, node: &Node) -> Result<()> {
    let mut deploy = node.keys()?;
    if let Some(mut resources) = deploy.read("resources", Node::keys)? {
        if let Some(mut limits) = resources.read("limits", Node::keys)? {
            set_limits(member, limits.take("cpus"), limits.take("memory"))?;
            limits.finish()?;
        }
        if let Some(mut reservations) = resources.read("reservations", Node::keys)? {
            reservations.ignore(&["cpus", "memory"]);
            reservations.finish()?;
        }
        resources.finish()?;
    }
    if let Some(mut policy) = deploy.read("restart_policy", Node::keys)? {
        let most = policy.or_default("max_attempts", |most| most.parse("a number of attempts"))?;
        *restart = match policy.read("condition", self::restart)?.unwrap_or(Restart::Always) {
            Restart::OnFailure(_) => on_failure(most),
            other => other,
        };
        // Only a swarm heeds them.
        policy.ignore(&["delay", "window"]);
        policy.finish()?;
    }
    deploy.ignore(&["replicas", "mode", "labels", "placement", "update_config", "rollback_config", "endpoint_mode"]);
    deploy.finish()
}

fn on_failure(most: u32) -> Restart {
    Restart::OnFailure(if most == 0 { u32::MAX } else { most })
}

fn restart(node: &Node) -> Result<Restart> {
    match node.text()? {
        "" | "no" | "none" | "false" => Ok(Restart::No),
        "any" => Ok(Restart::Always),
        other => other.parse().map_err(|_| {
            node.error(format!("`{other}` is no restart policy"), "write no, always, unless-stopped or on-failure")
        }),
    }
}

fn health_check(node: &Node) -> Result<HealthCheck> {
    let mut keys = node.keys()?;
    let test = keys.or_default("test", |test| match (&test.value, test.strings()?) {
        (Value::Text(script), _) => Ok(vec!["CMD-SHELL".to_owned(), script.clone()]),
        (_, words) if words.first().is_none_or(|form| ["CMD", "CMD-SHELL", "NONE"].contains(&&**form)) => Ok(words),
        _ => Err(test.error("this test does not say how it is run", "begin the list with CMD, CMD-SHELL or NONE")),
    })?;
    let check = HealthCheck {
        test: if keys.or_default("disable", Node::flag)? { vec!["NONE".to_owned()] } else { test },
        interval_ns: keys.or_default("interval", Node::duration_ns)?,
        timeout_ns: keys.or_default("timeout", Node::duration_ns)?,
        start_period_ns: keys.or_default("start_period", Node::duration_ns)?,
        start_interval_ns: keys.or_default("start_interval", Node::duration_ns)?,
        retries: keys.or_default("retries", |retries| retries.parse::<u32>("a number of retries"))?.into(),
    };
    keys.finish().map(|()| check)
}

fn stop_signal(node: &Node) -> Result<Option<u8>> {
    let number = Some(node.string()?).filter(|text| !text.is_empty()).map(|text| Signal::read_stop_signal(&text));
    number.transpose().map_err(|why| node.error(why, "use a name such as SIGTERM, SIGINT or SIGQUIT"))
}

fn limit((name, node): (&String, &Node)) -> Result<ResourceLimit> {
    let unknown = || node.error(format!("`{name}` is no limit"), suggest::choose_from(name, RESOURCES.split(' ')));
    let resource = RESOURCES.split(' ').position(|known| known == name).ok_or_else(unknown)? as u32;
    let [soft, hard] = ["soft", "hard"].map(|key| node.get(key).unwrap_or(node).parse("a limit"));
    Ok(ResourceLimit { resource, soft: soft?, hard: hard? })
}

/// What Docker sets in each container, so that a service needs no privilege for a low port or for `ping`.
fn docker_sysctls() -> impl Iterator<Item = (String, String)> {
    let settings = [("net.ipv4.ip_unprivileged_port_start", "0"), ("net.ipv4.ping_group_range", "0 2147483647")];
    settings.into_iter().map(|(name, value)| (name.to_owned(), value.to_owned()))
}

fn sysctls(node: &Node) -> Result<Values> {
    node.map()?.into_iter().map(|(name, value)| Ok((name, value.string()?))).collect()
}

fn resolver(keys: &mut Keys) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for (key, word) in [("dns_search", "search"), ("dns_opt", "options")] {
        let values = keys.or_default(key, Node::strings)?;
        lines.extend((!values.is_empty()).then(|| format!("{word} {}", values.join(" "))));
    }
    Ok(lines)
}

fn extra_hosts(node: &Node) -> Result<Vec<String>> {
    let (entries, mut lines) = (node.map()?, BTreeSet::new());
    for (name, address) in entries.iter().flat_map(|(name, all)| all.items().into_iter().map(move |it| (name, it))) {
        if address.text()? == "host-gateway" {
            return Err(address.unsupported("`host-gateway` in `extra_hosts`", "remove it: no member reaches the host"));
        }
        let plain = address.with_text(address.text()?.trim_matches(['[', ']']));
        lines.insert(format!("{}\t{name}", plain.parse::<std::net::IpAddr>("an address")?));
    }
    Ok(lines.into_iter().collect())
}

fn spared(labels: &Node) -> Result<BTreeSet<FaultClass>> {
    let Some(label) = labels.get("com.antithesis.exclude_from_faults") else { return Ok(BTreeSet::new()) };
    let class = |word| match word {
        "network" => Ok(FaultClass::Network),
        "kill" => Ok(FaultClass::Kill),
        "pause" => Ok(FaultClass::Pause),
        "stop" => Ok(FaultClass::Stop),
        _ => Err(label.error(format!("`{word}` is not a kind of fault"), "list some of network, kill, pause and stop")),
    };
    label.text()?.split(',').map(str::trim).filter(|word| !word.is_empty()).map(class).collect()
}
