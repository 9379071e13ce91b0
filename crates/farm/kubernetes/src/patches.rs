//! A kind file's changes to kubeadm's documents.
//!
//! For every release that Lockstep has, kind writes those in the form v1beta3. That has maps of flags where v1beta4 has lists, and
//! a patch that names no form may have either.

use crate::kind::refusal;
use lockstep_episode::Invalid;
use serde::Deserialize;
use serde_json::{Map, Value};

pub const V1BETA3: &str = "kubeadm.k8s.io/v1beta3";
const FLAGS: [&str; 5] = [
    "/apiServer/extraArgs",
    "/controllerManager/extraArgs",
    "/scheduler/extraArgs",
    "/etcd/local/extraArgs",
    "/nodeRegistration/kubeletExtraArgs",
];

/// An entry of `kubeadmConfigPatchesJSON6902`.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonPatch {
    #[serde(default)]
    group: String,
    version: String,
    kind: String,
    patch: String,
}

/// A change to the document of a kind.
#[derive(Clone)]
pub struct Patch {
    kind: String,
    api_version: Option<String>,
    change: Change,
}

#[derive(Clone)]
enum Change {
    Merge(Value),
    Json6902(json_patch::Patch),
}

pub fn read(merging: &[String], json: &[JsonPatch]) -> Result<Vec<Patch>, Invalid> {
    let unreadable = |key: &str, error: &dyn std::fmt::Display| {
        refusal(format!("one of `{key}` cannot be read: {error}"), "correct it")
    };
    let mut all = Vec::new();
    for text in merging {
        for patch in
            serde_saphyr::from_multiple::<Value>(text).map_err(|error| unreadable("kubeadmConfigPatches", &error))?
        {
            let [kind, api_version] = ["kind", "apiVersion"].map(|key| patch[key].as_str().map(str::to_owned));
            all.push(Patch { kind: kind.unwrap_or_default(), api_version, change: Change::Merge(patch) });
        }
    }
    for JsonPatch { group, version, kind, patch } in json {
        let operations =
            serde_saphyr::from_str(patch).map_err(|error| unreadable("kubeadmConfigPatchesJSON6902", &error))?;
        let api_version = Some(format!("{group}/{version}"));
        all.push(Patch { kind: kind.clone(), api_version, change: Change::Json6902(operations) });
    }
    Ok(all)
}

/// A file with patches for both forms means them for different releases.
pub fn apply(patches: &[Patch], documents: &mut [Value]) -> Result<(), Invalid> {
    let is_ours = |patch: &Patch| patch.api_version.as_deref() == Some(V1BETA3);
    let has_twin = |patch: &Patch| patches.iter().any(|other| other.kind == patch.kind && is_ours(other));
    let mut meant = patches.iter().filter(|patch| is_ours(patch) || patch.api_version.is_none() || !has_twin(patch));
    meant.try_for_each(|patch| patch.apply(documents))
}

impl Patch {
    /// kind passes over a patch that matches no document, though the file's author may count on it.
    fn apply(&self, documents: &mut [Value]) -> Result<(), Invalid> {
        let Self { kind, api_version, change } = self;
        let Some(document) = documents.iter_mut().find(|document| document["kind"] == **kind) else {
            return Err(refusal(
                format!("a patch is for the kind `{kind}`, which kubeadm does not have"),
                "correct or remove it",
            ));
        };
        if let Some(version) = api_version.as_ref().filter(|version| document["apiVersion"] != ***version) {
            let help =
                format!("kind ignores it for this release. Remove it, or write it for {}", document["apiVersion"]);
            return Err(refusal(format!("a patch of {kind} is for {version}"), help));
        }
        match change {
            Change::Merge(patch) => json_patch::merge(document, &with_maps_of_flags(patch.clone())?),
            Change::Json6902(patch) => json_patch::patch(document, patch).map_err(|error| {
                refusal(format!("a JSON patch of {kind} does not apply: {error}"), "write it in `kubeadmConfigPatches`")
            })?,
        }
        Ok(())
    }
}

fn with_maps_of_flags(mut patch: Value) -> Result<Value, Invalid> {
    for pointer in FLAGS {
        if let Some(flags) = patch.pointer_mut(pointer)
            && let Value::Array(list) = flags
        {
            let map = Map::from_iter(
                list.iter().filter_map(|flag| Some((flag["name"].as_str()?.to_owned(), flag.get("value")?.clone()))),
            );
            if map.len() != list.len() {
                return Err(refusal(
                    format!("a patch's {pointer} repeats a flag"),
                    "give each flag once, with a name and a value",
                ));
            }
            *flags = map.into();
        }
    }
    Ok(patch)
}
