//! What the test's stand-ins for kind, Docker and the web are told of the episode.

use crate::{kind::Layout, steps::text_of};
use lockstep_episode::{Invalid, Kubernetes, Member};
use lockstep_node_plan::{Build, Mounted, Outside, TRUSTED_PATH};
use lockstep_stand_ins::{context::fingerprint_of_all, kind::default_config, whole_name};
use oci_spec::distribution::Reference;
use path_clean::PathClean;
use reqwest::Url;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs,
    path::Path,
};

pub fn describe(asked: &Kubernetes, layout: &Layout, machines: Vec<String>) -> Result<Outside, Invalid> {
    let mut built = HashSet::new();
    for name in asked.builds.iter().flat_map(|build| &build.images) {
        if name.parse::<Reference>().is_ok_and(|name| name.digest().is_some()) {
            return Err(Invalid::new("build", format!("`{name}` has a digest before it is built"), "give it a tag"));
        } else if !built.insert(whole_name(name)) {
            return Err(Invalid::new("build", format!("`{name}` is built twice"), "keep one of its commands"));
        }
    }
    let builds = asked.builds.iter().map(|build| {
        let (images, run, varying_args) = (build.images.clone(), build.run.clone(), build.varying_args.clone());
        Ok(Build {
            images,
            run,
            folder: text_of(&build.folder)?,
            varying_args,
            varying_files: build.varying_files.clone(),
        })
    });
    let urls = asked.urls.iter().map(|url| plain_url(url)).collect::<Result<Vec<_>, _>>()?;
    let port = Url::port_or_known_default;
    if let Some(url) =
        urls.iter().find(|url| urls.iter().any(|it| port(it) == port(url) && it.scheme() != url.scheme()))
    {
        return Err(Invalid::new("urls", format!("the port of {url} has both http and https"), "keep one of them"));
    }
    let kind_paths = asked.kind_paths.iter().map(|path| text_of(&asked.folder.join(path).clean()));
    let config = as_kind_file(asked, layout);
    Ok(Outside {
        mounts: mounts(&config, &asked.folder)?,
        config,
        machines,
        has_install: !asked.install.is_empty(),
        images: crate::image_names(asked)?,
        builds: builds.collect::<Result<_, _>>()?,
        urls: urls.into_iter().map(String::from).collect(),
        kind_paths: kind_paths.collect::<Result<_, _>>()?,
    })
}

fn mounts(config: &Value, folder: &Path) -> Result<BTreeMap<String, Mounted>, Invalid> {
    let nodes = config["nodes"].as_array().into_iter().flatten();
    let all =
        nodes.filter_map(|node| node["extraMounts"].as_array()).flatten().filter_map(|it| it["hostPath"].as_str());
    let mounted = |written: &str| {
        let path = folder.join(written);
        Ok((written.to_owned(), Mounted { path: text_of(&path)?, fingerprint: fingerprint_of_all(&path) }))
    };
    BTreeSet::from_iter(all).into_iter().map(mounted).collect()
}

/// Programs that bring their own OpenSSL or their own roots do not read the system's bundle unless they are told to.
pub fn trust_urls(outside: &Outside, test: &mut Member) {
    for name in ["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"].into_iter().filter(|_| !outside.urls.is_empty()) {
        test.env.entry(name.into()).or_insert(TRUSTED_PATH.into());
    }
}

/// The layout has read the file already, and found it valid.
fn as_kind_file(asked: &Kubernetes, layout: &Layout) -> Value {
    let text = asked.config.as_ref().and_then(|path| fs::read_to_string(path).ok());
    let mut file = text
        .and_then(|text| serde_saphyr::from_multiple(&text).ok()?.into_iter().next())
        .unwrap_or_else(default_config);
    if asked.workers.or(asked.control_planes).is_some() {
        file["nodes"] = layout.nodes.iter().map(|node| json!({ "role": node.role })).collect();
    }
    for (key, value) in [("ipFamily", &asked.ip_family), ("kubeProxyMode", &asked.proxy_mode)] {
        if value.is_some() {
            file["networking"][key] = json!(value);
        }
    }
    file
}

/// As a client sends it.
fn plain_url(text: &str) -> Result<Url, Invalid> {
    let refuse = |what: &str, help| Invalid::new("urls", format!("`{text}` {what}"), help);
    let mut url =
        Url::parse(text).map_err(|error| refuse(&format!("is no URL: {error}"), "write it as the suite does"))?;
    if !["http", "https"].contains(&url.scheme()) || url.domain().is_none() {
        return Err(refuse("cannot be served", "use http or https, and a host's name"));
    } else if !url.username().is_empty() || url.password().is_some() {
        return Err(Invalid::new(
            "urls",
            "a URL has a login, which results would keep",
            "put that file in the project",
        ));
    }
    url.set_fragment(None);
    Ok(url)
}
