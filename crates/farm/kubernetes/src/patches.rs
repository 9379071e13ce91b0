//! A kind file's changes to kubeadm's documents.
//!
//! kubeadm's v1beta4 has lists of flags where v1beta3 has maps. Patches of either are merged as maps, so that one adds to the flags
//! that are there.

use crate::kind::refusal;
use lockstep_episode::Invalid;
use serde::Deserialize;
use serde_json::{Map, Value, json};

pub const V1BETA3: &str = "kubeadm.k8s.io/v1beta3";
const V1BETA4: &str = "kubeadm.k8s.io/v1beta4";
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

/// `documents` are for v1beta3, and stay so unless the patches are only for v1beta4. A file that has both means them for different releases.
pub fn apply(patches: &[Patch], documents: &mut [Value]) -> Result<(), Invalid> {
    let is_for = |patch: &Patch, version: &str| patch.api_version.as_deref() == Some(version);
    let [has_earlier, has_later] = [V1BETA3, V1BETA4].map(|version| patches.iter().any(|patch| is_for(patch, version)));
    let uses_later = has_later && !has_earlier;
    for document in documents.iter_mut().filter(|document| uses_later && document["apiVersion"] == V1BETA3) {
        document["apiVersion"] = V1BETA4.into();
    }
    let has_twin = |patch: &Patch| patches.iter().any(|other| other.kind == patch.kind && is_for(other, V1BETA3));
    for patch in
        patches.iter().filter(|patch| is_for(patch, V1BETA3) || patch.api_version.is_none() || !has_twin(patch))
    {
        patch.apply(documents)?;
    }
    for document in documents.iter_mut().filter(|_| uses_later) {
        for pointer in FLAGS {
            if let Some(flags) = document.pointer_mut(pointer)
                && let Value::Object(map) = flags
            {
                *flags = map.iter().map(|(name, value)| json!({ "name": name, "value": value })).collect();
            }
        }
    }
    Ok(())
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
        let may_apply = matches!(change, Change::Merge(_)) || api_version.as_deref() != Some(V1BETA4);
        if let Some(version) = api_version.as_ref().filter(|version| document["apiVersion"] != ***version || !may_apply)
        {
            let help = format!("write it in `kubeadmConfigPatches`, for {}", document["apiVersion"]);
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
