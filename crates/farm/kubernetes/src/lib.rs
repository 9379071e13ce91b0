//! Makes members of the `[kubernetes]` table, and builds the image of their nodes.
//!
//! [`expand`] only reads the user's files. Each member that it makes runs `lockstep-node` with a plan, and a [`Supplier`]
//! later gives it that program, its image and whatever else the plan needs.

mod building;
mod fetching;
mod kind;
mod kubeadm;
mod layers;
mod node_image;
mod outside;
mod patches;
mod software;
#[cfg(test)]
mod stage_tests;
mod steps;
mod supply;
#[cfg(test)]
mod tests;

pub use node_image::{DEFAULT_VERSION, build as build_node_image};
pub use supply::{Supplier, builds_of};

use kind::{Layout, Role};
use lockstep_episode::{Invalid, Kubernetes, Member, Step, limits::MAX_MEMBERS, member_address};
use lockstep_node_plan::{self as plan, API_PORT, Action, KUBECONFIG, PLAN_VARIABLE, PROGRAM, Plan};
use lockstep_stand_ins::whole_name;
use lockstep_suite::{cache, listing, staging};
use std::{collections::BTreeMap, net::SocketAddrV4};

/// With a version after it, the name of a node's image that is yet to be built or found in the cache.
const NODE_IMAGE: &str = "lockstep.local/node:";
const REGISTRY: &str = "registry";
const SECOND_NS: u64 = 1_000_000_000;

/// The members are the nodes, any balancer, the registry and the test, in that order.
pub fn expand(asked: &Kubernetes) -> Result<Vec<Member>, Invalid> {
    let layout = Layout::of(asked)?;
    let nodes = named_nodes(asked, &layout)?;
    let address = |index: usize| member_address(index as u16);
    let is_control_plane = |index: &usize| layout.nodes[*index].role == Role::ControlPlane;
    let control_planes = Vec::from_iter((0..nodes.len()).filter(is_control_plane));
    let (on_time, late_control_planes): (Vec<_>, _) = control_planes.iter().partition(|it| nodes[**it].start_ns == 0);
    if on_time.first() != control_planes.first() {
        let first = &nodes[control_planes[0]].name;
        return Err(Invalid::new(
            "start",
            format!("{first} makes the cluster, and cannot be late"),
            "name another node",
        ));
    }
    let balancer = (control_planes.len() > 1).then(|| Member {
        image: nodes[0].image.clone(),
        image_name: nodes[0].image_name.clone(),
        ..Member::new(format!("{}-external-load-balancer", layout.name), [""; 0])
    });
    let (api, api_name) =
        balancer.as_ref().map_or((control_planes[0], &nodes[control_planes[0]].name), |it| (nodes.len(), &it.name));
    let configure =
        |index: usize| kubeadm::configure(&layout, &layout.nodes[index], &nodes[index], index as u16, api_name);
    let plans = (0..nodes.len()).map(configure).collect::<Result<Vec<_>, _>>()?;
    let kubeadm::Networking { pod_subnets, service_subnets, dns_domain } =
        kubeadm::Networking::of(&plans[control_planes[0]], &layout)?;
    let cluster = plan::Cluster {
        name: layout.name.clone(),
        control_planes: control_planes.iter().copied().map(address).collect(),
        late_control_planes: late_control_planes.into_iter().map(address).collect(),
        api: address(api),
        registry: address(nodes.len() + balancer.iter().len()),
        pod_subnets,
        service_subnets,
        dns_domain,
        has_one_release: nodes.iter().all(|it| (&it.image_name, &it.files) == (&nodes[0].image_name, &nodes[0].files)),
    };

    let mut ports = BTreeMap::from_iter(layout.api_port.map(|port| (port, SocketAddrV4::new(cluster.api, API_PORT))));
    for (index, node) in layout.nodes.iter().enumerate() {
        ports.extend(node.ports.iter().map(|(outer, inner)| (*outer, SocketAddrV4::new(address(index), *inner))));
    }
    let (mut test, install) = steps::lay_out(asked)?;
    let outside = outside::describe(asked, &layout, nodes.iter().chain(&balancer).map(|it| it.name.clone()).collect())?;
    outside::trust_urls(&outside, &mut test);
    let awaited = nodes.iter().filter(|node| node.start_ns == 0).map(|node| node.name.clone());
    let mut test_plan = plan::Test { nodes: awaited.collect(), step: None, ports, outside: outside.into() };
    for (Step { mut machine, is_kept }, step) in install {
        // Any other step is kept whatever the episode builds or fetches.
        let looks_outside = matches!(step.action, Action::Run(_) | Action::Apply { is_kustomization: true, .. });
        let outside = if looks_outside { test_plan.outside.clone() } else { Box::default() };
        outside::trust_urls(&outside, &mut machine);
        let plan = Plan::Test(cluster.clone(), plan::Test { step: Some(step), outside, ..test_plan.clone() });
        test.steps.push(Step { machine: with_plan((machine, plan)), is_kept });
        test_plan.nodes.clear();
    }
    // A cluster is ready in about half of this. The test waits for a slower boot.
    let booted_ns = (45 + 15 * on_time.len() as u64) * SECOND_NS;
    let late = [
        (Member::new(REGISTRY, [""; 0]), Plan::Registry(image_names(asked)?)),
        (test, Plan::Test(cluster.clone(), test_plan)),
    ];

    let nodes = nodes.into_iter().zip(plans).map(|(member, node)| (member, Plan::Node(cluster.clone(), node)));
    let members = nodes
        .chain(balancer.map(|member| (member, Plan::Balancer(cluster.clone()))))
        .chain(late.map(|(member, plan)| (Member { start_ns: booted_ns, bystander: true, ..member }, plan)));
    Ok(members.map(with_plan).collect())
}

fn with_plan((mut member, plan): (Member, Plan)) -> Member {
    member.command.insert(0, PROGRAM.into());
    if matches!(plan, Plan::Node(..)) {
        member.on_failure = [PROGRAM, plan::evidence::FLAG, lockstep_evidence::GUEST_FOLDER].map(Into::into).into();
    }
    member.env.insert(PLAN_VARIABLE.into(), serde_json::to_string(&plan).expect("a plan is plain data"));
    member.needs.node_plan = true;
    member.env.entry("KUBECONFIG".into()).or_insert(KUBECONFIG.into());
    member
}

/// The plan of a member that [`expand`] has made, until it is supplied. Any file can set the variable of another member.
fn plan_of(member: &Member) -> Option<Plan> {
    serde_json::from_str(member.env.get(PLAN_VARIABLE).filter(|_| member.needs.node_plan)?).ok()
}

/// With kind's names: `kind-worker`, `kind-worker2` and so on.
fn named_nodes(asked: &Kubernetes, layout: &Layout) -> Result<Vec<Member>, Invalid> {
    if layout.nodes.len() + 3 > MAX_MEMBERS {
        return Err(Invalid::new(
            "workers",
            "these are too many nodes",
            format!("the most is {}, including the control planes", MAX_MEMBERS - 3),
        ));
    }
    let has_image = asked.node.image.is_some() || asked.node.image_name.is_some();
    if has_image && asked.version.is_some() {
        return Err(Invalid::new("version", "a `node_image` has its own version", "remove one of the two keys"));
    }
    let mut members = Vec::new();
    for (index, node) in layout.nodes.iter().enumerate() {
        let nth = layout.nodes[..index].iter().filter(|earlier| earlier.role == node.role).count();
        let (role, table) = match node.role {
            Role::ControlPlane => ("control-plane", "control_planes"),
            Role::Worker => ("worker", "workers"),
        };
        let number = if nth == 0 { String::new() } else { (nth + 1).to_string() };
        let mut member = Member {
            name: format!("{}-{role}{number}", layout.name),
            table: table.into(),
            zone: asked.zones.iter().cycle().nth(nth).cloned(),
            ..asked.node.clone()
        };
        if node.role == Role::Worker {
            member.cpus = asked.worker_cpus.unwrap_or(member.cpus);
            member.memory_bytes = asked.worker_memory_bytes.unwrap_or(member.memory_bytes);
        }
        member.start_ns = asked.starts_ns.get(&member.name).copied().unwrap_or(0);
        member.files.extend(node.files.iter().cloned());
        if !has_image {
            let version = asked.version.as_deref().or(node.version.as_deref()).unwrap_or(DEFAULT_VERSION);
            let key = if asked.version.is_some() { "version" } else { "config" };
            let version =
                node_image::plain_version(version).map_err(|(message, help)| Invalid::new(key, message, help))?;
            member.image_name = Some(format!("{NODE_IMAGE}{version}"));
        }
        members.push(member);
    }
    let names = Vec::from_iter(members.iter().map(|member| &*member.name));
    match asked.starts_ns.keys().find(|name| !names.contains(&name.as_str())) {
        Some(name) => {
            Err(Invalid::new("start", format!("no node is named {name}"), format!("use {}", names.join(", "))))
        }
        None => Ok(members),
    }
}

fn image_names(asked: &Kubernetes) -> Result<Vec<String>, Invalid> {
    let built = asked.builds.iter().flat_map(|build| &build.images);
    let is_plain = |name: &&String| built.clone().all(|it| whole_name(it) != whole_name(name));
    let names = asked
        .images
        .iter()
        .filter(is_plain)
        .map(|name| ("images", name))
        .chain(built.clone().map(|name| ("build", name)));
    names.map(|(key, name)| software::image(key, name).map(|_| name.clone())).collect()
}
