//! The storage class `standard`. A claim gets a folder on the node that the scheduler has chosen for its first pod.

use crate::{
    api::{self, Watched, unless_done},
    programs,
};
use anyhow::{Context, Result};
use k8s_openapi::{
    api::{
        core::v1::{PersistentVolume, PersistentVolumeClaim},
        storage::v1::StorageClass,
    },
    apimachinery::pkg::api::resource::Quantity,
};
use kube::{
    Api, Client, Resource, ResourceExt,
    api::{DeleteParams, Patch, PatchParams, PostParams},
};
use serde_json::{from_value, json};
use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    sync::Arc,
};
use tokio::try_join;

/// kind's, so that classes which were written for kind work too.
const PROVISIONER: &str = "rancher.io/local-path";
const FOLDER: &str = "/var/local-path-provisioner";
const PROVISIONED_BY: &str = "pv.kubernetes.io/provisioned-by";
const SELECTED_NODE: &str = "volume.kubernetes.io/selected-node";

pub async fn add_class(client: &Client) -> Result<()> {
    let class = from_value(json!({
        "metadata": { "name": "standard", "annotations": { "storageclass.kubernetes.io/is-default-class": "true" } },
        "provisioner": PROVISIONER,
        "volumeBindingMode": "WaitForFirstConsumer",
        "reclaimPolicy": "Delete",
        "allowVolumeExpansion": true,
    }))?;
    unless_done(Api::<StorageClass>::all(client.clone()).create(&PostParams::default(), &class).await)
}

fn says(object: &impl Resource, annotation: &str, value: &str) -> bool {
    object.annotations().get(annotation).is_some_and(|own| own == value)
}

fn own(volumes: &mut Watched<PersistentVolume>, node: &str) -> Vec<Arc<PersistentVolume>> {
    let mut own = volumes.all();
    own.retain(|it| says(&**it, PROVISIONED_BY, PROVISIONER) && says(&**it, SELECTED_NODE, node));
    own
}

/// For a blank disk, before pods have a network. The kubelet would make folders that only root can write to.
pub async fn remake_folders(client: &Client, node: &str) -> Result<()> {
    own(&mut Watched::new(client).await?, node).iter().try_for_each(|volume| make_folder(&volume.name_any()).map(drop))
}

fn make_folder(name: &str) -> Result<String> {
    let path = format!("{FOLDER}/{name}");
    fs::create_dir_all(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(0o777))?;
    File::open(&path)?.sync_all()?;
    Ok(path)
}

pub async fn provide(client: &Client, node: &str) -> Result<()> {
    let (mut claims, mut volumes) =
        try_join!(Watched::<PersistentVolumeClaim>::new(client), Watched::<PersistentVolume>::new(client))?;
    loop {
        let own = own(&mut volumes, node);
        // One that fails must not hold up the others.
        let mut round = Ok(());
        for claim in claims.all() {
            let name = format!("pvc-{}", claim.uid().unwrap_or_default());
            let done = match own.iter().find(|volume| volume.name_any() == name) {
                Some(volume) => grow(client, &claim, volume).await,
                None if is_waiting(&claim, node) => make(client, &claim, &name, node).await,
                None => Ok(()),
            };
            round = round.and(done.with_context(|| format!("cannot serve the claim {}", claim.name_any())));
        }
        for volume in own.iter().filter(|volume| is_to_be_deleted(volume)) {
            round = round.and(delete(client, &volume.name_any()).await);
        }
        let change = async {
            tokio::select! {
                () = claims.changed() => {}
                () = volumes.changed() => {}
            }
        };
        api::rest(round, change).await;
    }
}

/// As with kind, a claim stays pending if it asks for what a folder of one node cannot be.
fn is_waiting(claim: &PersistentVolumeClaim, node: &str) -> bool {
    let can_be_met = claim.spec.as_ref().is_some_and(|spec| {
        spec.volume_name.is_none()
            && spec.selector.is_none()
            && spec.data_source_ref.is_none()
            && spec.volume_mode.as_deref() != Some("Block")
            && spec.access_modes.iter().flatten().all(|mode| mode.starts_with("ReadWriteOnce"))
    });
    can_be_met
        && says(claim, SELECTED_NODE, node)
        && says(claim, "volume.kubernetes.io/storage-provisioner", PROVISIONER)
}

fn requested(claim: &PersistentVolumeClaim) -> Option<&Quantity> {
    claim.spec.as_ref()?.resources.as_ref()?.requests.as_ref()?.get("storage")
}

async fn make(client: &Client, claim: &PersistentVolumeClaim, name: &str, node: &str) -> Result<()> {
    let spec = claim.spec.clone().unwrap_or_default();
    let class = Api::<StorageClass>::all(client.clone()).get(&spec.storage_class_name.unwrap_or_default()).await?;
    let path = make_folder(name)?;
    let is_here = json!({ "key": "kubernetes.io/hostname", "operator": "In", "values": [node] });
    let volume = from_value(json!({
        "metadata": { "name": name, "annotations": { PROVISIONED_BY: PROVISIONER, SELECTED_NODE: node } },
        "spec": {
            "storageClassName": class.name_any(),
            "persistentVolumeReclaimPolicy": class.reclaim_policy,
            "claimRef": claim.object_ref(&()),
            "accessModes": spec.access_modes,
            "capacity": { "storage": requested(claim) },
            "hostPath": { "path": path, "type": "DirectoryOrCreate" },
            "nodeAffinity": { "required": { "nodeSelectorTerms": [{ "matchExpressions": [is_here] }] } },
        },
    }))?;
    unless_done(Api::<PersistentVolume>::all(client.clone()).create(&PostParams::default(), &volume).await)
}

/// A folder has no size, so only the objects change. The API server lets no request fall below what a claim has.
async fn grow(client: &Client, claim: &PersistentVolumeClaim, volume: &PersistentVolume) -> Result<()> {
    let has = claim.status.as_ref().and_then(|status| status.capacity.as_ref()?.get("storage"));
    let Some((wanted, _)) = requested(claim).zip(has).filter(|(wanted, has)| wanted != has) else { return Ok(()) };
    let (capacity, params) = (json!({ "capacity": { "storage": wanted } }), PatchParams::default());
    let volumes = Api::<PersistentVolume>::all(client.clone());
    volumes.patch(&volume.name_any(), &params, &Patch::Merge(json!({ "spec": capacity }))).await?;
    let claims = Api::<PersistentVolumeClaim>::namespaced(client.clone(), &claim.namespace().unwrap_or_default());
    unless_done(claims.patch_status(&claim.name_any(), &params, &Patch::Merge(json!({ "status": capacity }))).await)
}

fn is_to_be_deleted(volume: &PersistentVolume) -> bool {
    volume.status.as_ref().is_some_and(|status| status.phase.as_deref() == Some("Released"))
        && volume.spec.as_ref().is_some_and(|spec| spec.persistent_volume_reclaim_policy.as_deref() == Some("Delete"))
}

async fn delete(client: &Client, name: &str) -> Result<()> {
    programs::remove_folder(format!("{FOLDER}/{name}"))?;
    unless_done(Api::<PersistentVolume>::all(client.clone()).delete(name, &DeleteParams::default()).await)
}
