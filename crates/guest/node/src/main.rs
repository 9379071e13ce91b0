//! Lockstep's own program on the members of a Kubernetes cluster. It is static, so it runs in any image.
//!
//! It does what kind leaves to systemd, Docker and a few add-ons. Once a cluster is up, it waits for watches and polls nothing.

mod api;
mod balancer;
mod credentials;
mod evidence;
mod gaps;
mod hit_pods;
mod node;
mod pods;
mod programs;
mod registry;
mod routes;
mod stand_ins;
mod test;

use anyhow::{Context, Result};
use lockstep_node_plan::{HIT_PODS, PLAN_VARIABLE, Plan, UPGRADE, evidence::FLAG};
use lockstep_stand_ins::docker::{NOTE_FLAG, Note};
use std::{
    env,
    path::{Path, PathBuf},
};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let code = run().await.unwrap_or_else(|error| {
        eprintln!("lockstep: {error:#}");
        1
    });
    // The runtime would wait for its threads that read files.
    std::process::exit(code)
}

async fn run() -> Result<i32> {
    let words = Vec::from_iter(env::args_os().map(|word| word.to_string_lossy().into_owned()));
    if let [_, flag, _script, words @ ..] = &words[..]
        && let Some(name) = flag.strip_prefix(stand_ins::FLAG)
    {
        return stand_ins::run(name, words).await;
    }
    if let [_, flag, words @ ..] = &words[..]
        && flag == NOTE_FLAG
    {
        let note = Note::take(words, &env::current_dir()?, |name| env::var(name).ok(), stand_ins::onbuild_steps);
        println!("{}", serde_json::to_string(&note)?);
        return Ok(0);
    }
    if env::var_os("CNI_COMMAND").is_some() {
        return node::plugin::run();
    }
    let called = PathBuf::from(env::args_os().next().unwrap_or_default());
    let is_called = |path: &str| called.file_name() == Path::new(path).file_name();
    if is_called(UPGRADE) {
        return node::releases::upgrade().await.map(|()| 0);
    } else if is_called(HIT_PODS) {
        return hit_pods::run().await.map(|()| 0);
    }
    let plan = env::var(PLAN_VARIABLE).context("only a member that a [kubernetes] table has made can run this")?;
    if let [_, flag, errand] = &words[..]
        && flag == lockstep_node_plan::pods::FLAG
    {
        return pods::run(&serde_json::from_str(&plan)?, serde_json::from_str(errand)?).await.map(|()| 0);
    }
    match serde_json::from_str(&plan)? {
        Plan::Node(cluster, node) if env::args().nth(1).is_some_and(|flag| flag == FLAG) => {
            evidence::collect(&cluster, &node, env::args().nth(2).context("name a folder")?.as_ref()).await?
        }
        Plan::Node(cluster, node) => node::run(&cluster, &node).await?,
        Plan::Balancer(cluster) if env::args().nth(1).is_some_and(|flag| flag == balancer::WITNESS_FLAG) => {
            balancer::witness(&cluster).await?
        }
        Plan::Balancer(cluster) => gaps::declare().and_then(|()| balancer::run(&cluster))?,
        Plan::Registry(names) => registry::run(&names).await?,
        Plan::Test(cluster, test) => return test::run(&cluster, &test, Vec::from_iter(env::args_os().skip(1))).await,
    }
    Ok(0)
}
