//! `kind`, for the episode's cluster. As kind does, it prints answers on its standard output, and news on its standard error.

use super::{Episode, USED, harmless, images};
use crate::{
    api,
    programs::{self, ask, command},
};
use anyhow::{Context, Result, bail, ensure};
use k8s_openapi::api::core::v1::Node;
use kube::{Api, Client, api::ListParams, core::Request};
use lockstep_node_plan::KUBECONFIG;
use lockstep_stand_ins::{
    Refusal,
    context::fingerprint_of_all,
    find_image,
    kind::{self, Call, Command, Delete, Export, Get, Life, Load, VERSION},
};
use serde_json::Value;
use std::{
    env,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

const LIFE: &str = "/lockstep/outside/life.json";

struct Kind<'a> {
    episode: &'a Episode,
    call: Call,
}

pub async fn run(episode: &Episode, words: &[String]) -> Result<()> {
    let mut call = Call::parse(words)?;
    call.name = call.name.or(env::var("KIND_CLUSTER_NAME").ok()).filter(|name| !name.is_empty());
    Kind { episode, call }.run().await
}

fn life() -> Life {
    fs::read(LIFE).ok().and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
}

/// Of two calls at once, one sees what the other has done.
fn change_life(change: impl FnOnce(Life) -> Result<Life>) -> Result<()> {
    let lock = File::open(super::EPISODE)?;
    lock.lock()?;
    programs::write(LIFE, serde_json::to_vec(&change(life())?)?)
}

impl Kind<'_> {
    async fn run(&self) -> Result<()> {
        let (ours, asked) = (&self.episode.cluster.name, self.name());
        match &self.call.command {
            None if self.call.version => println!("kind version {VERSION}"),
            None => bail!("a command is required"),
            Some(Command::Version) if self.call.quiet => println!("{VERSION}"),
            Some(Command::Version) => println!("kind v{VERSION} lockstep linux/amd64"),
            Some(Command::Create(_)) => self.create().await?,
            Some(Command::Delete(Delete::Cluster)) => {
                self.tell(format!("Deleting cluster {asked:?} ..."));
                self.delete(asked == ours).await?;
            }
            Some(Command::Delete(Delete::Clusters { names })) => {
                ensure!(self.call.all || !names.is_empty(), "no cluster names provided");
                self.delete(self.call.all || names.contains(ours)).await?;
            }
            Some(Command::Get(Get::Clusters)) if life() == Life::Created => println!("{ours}"),
            Some(Command::Get(Get::Clusters)) => self.tell("No kind clusters found."),
            Some(Command::Get(Get::Nodes)) if life() == Life::Created && (self.call.all || asked == ours) => {
                self.episode.outside.machines.iter().for_each(|name| println!("{name}"));
            }
            Some(Command::Get(Get::Nodes)) => self.tell(format!("No kind nodes found for cluster {asked:?}.")),
            Some(Command::Get(Get::Kubeconfig)) => {
                self.check_cluster()?;
                println!("{}", merged_with(None).await?);
            }
            Some(Command::Export(Export::Kubeconfig)) => {
                self.check_cluster()?;
                self.export_kubeconfig().await?;
            }
            Some(Command::Export(Export::Logs { folder })) => {
                self.check_cluster()?;
                let folder = folder.clone().unwrap_or(env::temp_dir().join(format!("kind-{}", std::process::id())));
                self.tell(format!("Exporting logs for cluster {asked:?} to:"));
                println!("{}", folder.display());
                self.export_logs(&folder).await?;
            }
            Some(Command::Load(load)) => self.load(load).await?,
        }
        Ok(())
    }

    fn name(&self) -> &str {
        self.call.name.as_deref().unwrap_or("kind")
    }

    fn tell(&self, news: impl AsRef<str>) {
        if !self.call.quiet {
            eprintln!("{}", news.as_ref());
        }
    }

    /// One that the suite has not asked for will do, since many expect CI to have made it.
    fn check_cluster(&self) -> Result<()> {
        kind::check_name(&self.episode.cluster.name, self.name())?;
        ensure!(life() != Life::Deleted, "no nodes found for cluster {:?}: it has been deleted", self.name());
        Ok(())
    }

    async fn create(&self) -> Result<()> {
        let name = &self.episode.cluster.name;
        self.check_wish().await?;
        // A second create fails in kind too, and leaves the suite with the cluster that it has asked for.
        change_life(|life| {
            life.create(name).map_err(|it| if life == Life::Created { harmless(it) } else { it.into() })
        })?;
        self.tell(format!("Creating cluster {name:?} ...\n ✓ Using the cluster of this Lockstep episode"));
        self.export_kubeconfig().await
    }

    async fn check_wish(&self) -> Result<()> {
        let text = match self.call.config.as_deref() {
            None | Some("") => None,
            Some("-") => Some(io::read_to_string(io::stdin())?),
            Some(path) => Some(fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?),
        };
        let config: Value = match text {
            Some(text) => serde_saphyr::from_multiple(&text)?.into_iter().next().context("the kind file is empty")?,
            None => kind::default_config(),
        };
        let name = self.call.name.as_deref().or(config["name"].as_str()).unwrap_or("kind");
        kind::check_name(&self.episode.cluster.name, name)?;
        kind::check_config(&self.episode.outside, &config)?;
        kind::check_mounts(&self.episode.outside, &self.episode.mounts, |path| fingerprint_of_all(path.as_ref()))?;
        if let Some(image) = self.call.image.as_deref().filter(|image| !image.is_empty()) {
            let nodes =
                Api::<Node>::all(api::connect(&self.episode.cluster).await?).list(&ListParams::default()).await?;
            let infos = nodes.iter().filter_map(|node| node.status.as_ref()?.node_info.as_ref());
            kind::check_image(image, infos.map(|info| &*info.kubelet_version))?;
        }
        Ok(())
    }

    /// The file that kind would write to, had Lockstep not set `KUBECONFIG`.
    fn kubeconfig(&self) -> PathBuf {
        let listed = env::var_os("KUBECONFIG").unwrap_or_default();
        let listed = Vec::from_iter(env::split_paths(&listed).filter(|it| *it != *KUBECONFIG && *it != *""));
        let named = self.call.kubeconfig.as_ref().filter(|path| !path.is_empty()).map(PathBuf::from);
        named
            .or_else(|| listed.iter().find(|path| path.exists()).or(listed.last()).cloned())
            .filter(|path| path != KUBECONFIG)
            .unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".kube/config"))
    }

    async fn export_kubeconfig(&self) -> Result<()> {
        let path = std::path::absolute(self.kubeconfig())?;
        let text = merged_with(Some(&path)).await?;
        // The suite may hold it open.
        path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&path, text))?;
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        self.tell(format!("Set kubectl context to \"kind-{}\"", self.episode.cluster.name));
        Ok(())
    }

    /// The nodes run on, since a failure's evidence is on them. As in kind, deleting what is not there succeeds.
    async fn delete(&self, is_ours: bool) -> Result<()> {
        if !is_ours {
            return Ok(());
        }
        let is_used = self.episode.outside.has_install || Path::new(USED).exists();
        change_life(|life| Ok(life.delete(is_used)))?;
        if life() == Life::Deleted {
            self.forget_in(KUBECONFIG.as_ref())?;
        }
        self.forget_in(&self.kubeconfig())
    }

    fn forget_in(&self, path: &Path) -> Result<()> {
        let name = format!("kind-{}", self.episode.cluster.name);
        let Some(mut config) = fs::read_to_string(path).ok().and_then(|it| serde_saphyr::from_str::<Value>(&it).ok())
        else {
            return Ok(());
        };
        for (key, value) in config.as_object_mut().into_iter().flatten() {
            match value {
                Value::Array(entries) => entries.retain(|entry| entry["name"] != name),
                Value::String(current) if key == "current-context" && *current == name => current.clear(),
                _ => {}
            }
        }
        Ok(fs::write(path, config.to_string())?)
    }

    /// Every node can have every image of the episode already.
    async fn load(&self, load: &Load) -> Result<()> {
        self.check_cluster()?;
        let machines = &self.episode.outside.machines;
        if let Some(name) = self.call.nodes.iter().find(|name| !machines.contains(name)) {
            bail!("unknown node: {name:?}");
        }
        let mut nodes = machines.iter().filter(|name| !name.ends_with("-external-load-balancer"));
        if !self.call.nodes.is_empty() && nodes.any(|name| !self.call.nodes.contains(name)) {
            return Err(Refusal::new("no image can be on only some nodes", "leave --nodes out").into());
        }
        let mut names = Vec::new();
        match load {
            Load::DockerImage { images } => names.clone_from(images),
            Load::ImageArchive { archives } => {
                for path in archives {
                    let checked = images::check_archive(self.episode, path).await;
                    names.extend(checked.with_context(|| path.display().to_string())?);
                }
            }
        }
        for name in names {
            find_image(&self.episode.outside.images, &name)?;
            self.tell(format!("Image: {name:?} is the episode's, and present for all nodes."));
        }
        Ok(())
    }

    /// What the nodes' own programs print is in the episode's results.
    async fn export_logs(&self, folder: &Path) -> Result<()> {
        programs::write(folder.join("kind-version.txt"), format!("kind v{VERSION} lockstep linux/amd64"))?;
        let client = api::connect(&self.episode.cluster).await?;
        let mut failures = Vec::new();
        for name in self.episode.outside.machines.iter().filter(|name| !name.ends_with("-external-load-balancer")) {
            let copied = copy_logs(&client, name, &folder.join(name)).await;
            failures.extend(copied.err().map(|error| format!("{name}: {error:#}")));
        }
        ensure!(failures.is_empty(), "some logs could not be read: {}", failures.join(", "));
        Ok(())
    }
}

/// The cluster's kubeconfig as YAML, with what another file has for other clusters.
async fn merged_with(other: Option<&Path>) -> Result<String> {
    let files = env::join_paths([Path::new(KUBECONFIG)].into_iter().chain(other))?;
    ask(command("/usr/local/bin/kubectl", &["config", "view", "--raw"]).env("KUBECONFIG", files), b"").await
}

/// The kubelet serves `/var/log`, with a page of links for each folder.
async fn copy_logs(client: &Client, node: &str, to: &Path) -> Result<()> {
    let mut left = vec!["pods/".to_owned()];
    while let Some(path) = left.pop() {
        let request = Request::new("/api/v1/nodes").get_subresource(&format!("proxy/logs/{path}"), node)?;
        let mut contents = Vec::new();
        match client.request_stream(request).await {
            // Its pod has gone meanwhile.
            Err(_) if path != "pods/" => continue,
            stream => futures_util::AsyncReadExt::read_to_end(&mut Box::pin(stream?), &mut contents).await?,
        };
        if path.ends_with('/') {
            let page = String::from_utf8_lossy(&contents);
            let links = page.split("<a href=\"").skip(1).filter_map(|rest| rest.split('"').next());
            left.extend(links.map(|link| format!("{path}{link}")));
        } else {
            programs::write(to.join(path), contents)?;
        }
    }
    Ok(())
}
