//! This program as the last CNI plugin of a pod. It holds the pod back until the node's own process has got ready for it.

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{
    env,
    io::{self, Read},
    net::Shutdown,
    os::unix::net::UnixStream,
};

pub const FOLDER: &str = "/opt/cni/bin";
pub const NAME: &str = "lockstep";
pub const CNI_VERSION: &str = "1.0.0";
pub const SOCKET: &str = "/run/lockstep-node/pods";
/// The answer that lets a pod go on.
pub const READY: &[u8] = b"ready";

/// A pod that has just got its addresses. The API server learns of them only once it runs.
#[derive(Serialize, Deserialize)]
pub struct NewPod {
    pub namespace: String,
    pub name: String,
    pub addresses: Vec<String>,
}

pub fn run() -> Result<i32> {
    let answer = match &*env::var("CNI_COMMAND")? {
        "ADD" => add(),
        "VERSION" => Ok(json!({ "cniVersion": CNI_VERSION, "supportedVersions": [CNI_VERSION] })),
        _ => return Ok(0),
    };
    let failure = |error| json!({ "cniVersion": CNI_VERSION, "code": 11, "msg": format!("{error:#}") });
    println!("{}", answer.as_ref().map_or_else(failure, Value::clone));
    Ok(answer.is_err().into())
}

fn add() -> Result<Value> {
    let result = serde_json::from_reader::<_, Value>(io::stdin().lock())?["prevResult"].take();
    let arguments = env::var("CNI_ARGS")?;
    let argument = |key: &str| {
        let value = arguments.split(';').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='));
        value.map(str::to_owned).with_context(|| format!("the runtime has given no {key}"))
    };
    let addresses = result["ips"].as_array().into_iter().flatten();
    let addresses = addresses.filter_map(|ip| Some(ip["address"].as_str()?.parse::<IpNet>().ok()?.addr().to_string()));
    let pod = NewPod {
        namespace: argument("K8S_POD_NAMESPACE")?,
        name: argument("K8S_POD_NAME")?,
        addresses: addresses.collect(),
    };

    let (mut node, mut answer) = (UnixStream::connect(SOCKET)?, Vec::new());
    serde_json::to_writer(&node, &pod)?;
    node.shutdown(Shutdown::Write)?;
    node.read_to_end(&mut answer)?;
    ensure!(answer == READY, "the pod's network policies are not in force: {}", String::from_utf8_lossy(&answer));
    Ok(result)
}
