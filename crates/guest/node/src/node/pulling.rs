//! Keeps a node able to get the images of users' pods, which `kind load` would have put on every node.

use super::{daemons::CONTAINERD_SOCKET, images::ctr};
use crate::api::Watched;
use anyhow::Result;
use axum::http::Request;
use k8s_openapi::api::core::v1::{ContainerStatus, Pod};
use oci_spec::distribution::Reference;
use std::{fs, path::Path};
use tokio::net::UnixStream;

const BLOBS: &str = "/var/lib/containerd/io.containerd.content.v1.content/blobs";

/// Gets the images that the kubelet may not pull for a pod.
pub async fn load_for(pod: &Pod) {
    let Some(spec) = &pod.spec else { return };
    let lasting = spec.init_containers.iter().flatten().chain(&spec.containers);
    let ephemeral = spec.ephemeral_containers.iter().flatten().map(|it| (&it.image, &it.image_pull_policy));
    let all = lasting.map(|it| (&it.image, &it.image_pull_policy)).chain(ephemeral);
    let unpulled = all.filter(|(_, policy)| policy.as_deref() == Some("Never"));
    for name in unpulled.filter_map(|(image, _)| image.as_ref()?.parse::<Reference>().ok()) {
        // The kubelet reports an image that the run lacks.
        let _ = pull(&name.whole()).await;
    }
}

/// For what no CNI plugin is called for: a pod with the node's network, a new container, and a pull that has failed.
pub async fn follow(mut own_pods: Watched<Pod>) -> Result<()> {
    let lacks_image = |status: &ContainerStatus| {
        status.state.iter().flat_map(|it| &it.waiting).any(|it| it.reason.as_deref() == Some("ErrImageNeverPull"))
    };
    loop {
        for pod in own_pods.all() {
            let statuses = pod
                .status
                .iter()
                .flat_map(|it| [&it.init_container_statuses, &it.container_statuses, &it.ephemeral_container_statuses]);
            if statuses.flatten().flatten().any(lacks_image) {
                load_for(&pod).await;
            }
        }
        own_pods.changed().await;
    }
}

/// Calls the CRI, as the kubelet does, since `ctr` records a layer before its files are on the disk.
async fn pull(name: &str) -> Result<()> {
    let (calls, connection) = h2::client::handshake(UnixStream::connect(CONTAINERD_SOCKET).await?).await?;
    tokio::spawn(connection);
    let call = Request::post("http://localhost/runtime.v1.ImageService/PullImage");
    let call = call.header("content-type", "application/grpc").header("te", "trailers").body(())?;
    let mut calls = calls.ready().await?;
    let (answer, mut body) = calls.send_request(call, false)?;
    // A `PullImageRequest` with an `ImageSpec` with the name.
    let message = as_first_field(&as_first_field(name.as_bytes()));
    body.send_data([&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat().into(), true)?;
    // It begins only when the pull has ended.
    Ok(answer.await.map(drop)?)
}

/// A message of Protocol Buffers.
fn as_first_field(contents: &[u8]) -> Vec<u8> {
    let (mut head, mut length) = (vec![0x0a], contents.len());
    while length >= 0x80 {
        head.push(length as u8 | 0x80);
        length >>= 7;
    }
    [&head[..], &[length as u8], contents].concat()
}

/// containerd records a blob before the name of its file is on the disk, and never fetches one that it has recorded.
pub async fn forget_lost_blobs() -> Result<()> {
    for digest in ctr(&["content", "list", "--quiet"], b"").await?.lines() {
        if !fs::exists(Path::new(BLOBS).join(digest.replace(':', "/")))? {
            ctr(&["content", "delete", digest], b"").await?;
        }
    }
    Ok(())
}
