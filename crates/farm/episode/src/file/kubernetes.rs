//! The table `[kubernetes]`. Making members of it is another crate's job.

use super::{
    error::{Locate, Problem},
    include::Sources,
    members,
    syntax::{EpisodeFile, MemberTable},
    test::TestTable,
    values::{At, Duration, OneOrMany, Size, Word},
    vars::Vars,
};
use crate::{Invalid, Member};
use schemars::JsonSchema;
use serde::Deserialize;
use std::{
    collections::{BTreeMap, HashSet},
    path::{Path, PathBuf},
};

/// A Kubernetes cluster, whose machines are members.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct KubernetesTable {
    /// The cluster's name, as with kind's --name. Default: that in the kind file, or "kind".
    name: Option<At<String>>,
    /// A kind configuration file, instead of `workers` and `control_planes`.
    config: Option<At<PathBuf>>,
    /// How many workers. With none, the control planes take pods. Default: 0.
    workers: Option<At<Word>>,
    /// How many control planes. Default: 1.
    control_planes: Option<At<Word>>,
    /// The release of Kubernetes, such as "1.34.3".
    version: Option<At<String>>,
    /// An archive that `lockstep node-image` has built, or its name in a registry, instead of `version`.
    node_image: Option<At<PathBuf>>,
    /// Further releases that each node has, and to which /lockstep/upgrade takes it.
    #[serde(default)]
    upgrades: Vec<At<String>>,
    /// Images to run in place of the node's own, as in { etcd = "registry.k8s.io/etcd:3.6.5-0" }.
    #[serde(default)]
    system_images: BTreeMap<String, At<String>>,
    /// When late nodes boot, as in { kind-worker3 = "150s" }. The install does not wait for them.
    #[serde(default)]
    start: BTreeMap<String, Duration>,
    /// "dual" gives pods and Services IPv6 too. Default: "ipv4".
    ip_family: Option<String>,
    /// kube-proxy's mode, "iptables" or "nftables". Default: "iptables".
    proxy_mode: Option<At<String>>,
    /// The kind of the keys that kubeadm makes, "rsa" or "ecdsa". Default: "rsa", as in kubeadm.
    keys: Option<String>,
    /// The images that pods use, by their names.
    #[serde(default)]
    images: Vec<At<String>>,
    /// The images that the project builds, with the commands that build them on this machine before every run.
    #[serde(default)]
    build: Vec<At<BuildTable>>,
    /// What the test and its steps fetch. Each is fetched on this machine, once, and served to them.
    #[serde(default)]
    urls: Vec<At<String>>,
    /// Further paths at which the test finds Lockstep's `kind`, such as "bin/kind".
    #[serde(default)]
    kind_paths: Vec<At<String>>,
    /// What to install before the test, in order.
    #[serde(default)]
    install: Vec<At<StepTable>>,
    /// The zones that the control planes take in turn, and so do the workers.
    zone: Option<OneOrMany<String>>,
    /// How many CPUs each node has. Default: 2.
    cpus: Option<u16>,
    /// Each node's memory. Default: 4GiB.
    memory: Option<Size>,
    /// How many CPUs each worker has. Default: `cpus`.
    worker_cpus: Option<u16>,
    /// Each worker's memory. Default: `memory`.
    worker_memory: Option<Size>,
    /// A cap on what each node writes to its disk. Default: 16GiB.
    disk: Option<Size>,
    /// As for a member, on each node.
    #[serde(default)]
    files: BTreeMap<String, At<PathBuf>>,
    /// As for a member, on each node. Pods' logs are "/var/log/pods/*/*/*.log".
    #[serde(default)]
    follow: Vec<String>,
    /// As for a member, on each node.
    #[serde(default)]
    results: Vec<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct BuildTable {
    /// The name that it gives its image in Docker, or several.
    image: OneOrMany<String>,
    /// A program and its arguments. It runs in this file's folder.
    run: Vec<String>,
    /// The names of build arguments, such as a date, that may have other values when the test runs `docker build`.
    #[serde(default)]
    varying_args: Vec<String>,
    /// Files and folders, such as a program with a commit in it, that may have other contents then.
    #[serde(default)]
    varying_files: Vec<String>,
}

/// Exactly one of `apply`, `helm` and `run`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct StepTable {
    /// A file or a folder of manifests, or a folder with a kustomization.
    apply: Option<At<PathBuf>>,
    /// A chart's folder or archive.
    helm: Option<At<PathBuf>>,
    /// A program and its arguments.
    run: Option<Vec<String>>,
    /// With `run` or a kustomization, the only files and folders that it sees. Default: what the test sees.
    inputs: Option<Vec<At<PathBuf>>>,
    /// With `apply` or `helm`, the namespace.
    namespace: Option<String>,
    /// With `apply` or `helm`, wait until what it has made is ready. Default: true.
    wait: Option<bool>,
    /// With `helm`, the release's name. Default: the chart's.
    name: Option<String>,
    /// With `helm`, files of values.
    #[serde(default)]
    values: Vec<At<PathBuf>>,
    /// With `helm`, single values, as with its --set.
    #[serde(default)]
    set: BTreeMap<String, Word>,
}

/// What the two tables say, with variables filled in. Every path is real and absolute.
#[derive(Clone, Debug)]
pub struct Kubernetes {
    pub name: Option<String>,
    pub config: Option<PathBuf>,
    pub workers: Option<u16>,
    pub control_planes: Option<u16>,
    pub version: Option<String>,
    pub upgrades: Vec<String>,
    pub system_images: BTreeMap<String, String>,
    /// By the names of nodes.
    pub starts_ns: BTreeMap<String, u64>,
    pub ip_family: Option<String>,
    pub proxy_mode: Option<String>,
    pub keys: Option<String>,
    pub images: Vec<String>,
    pub builds: Vec<ImageBuild>,
    pub urls: Vec<String>,
    /// They may be relative to the test's folder, and need not exist.
    pub kind_paths: Vec<String>,
    pub install: Vec<InstallStep>,
    pub zones: Vec<String>,
    /// What all nodes have in common.
    pub node: Member,
    /// Where workers differ from that.
    pub worker_cpus: Option<u16>,
    pub worker_memory_bytes: Option<u64>,
    /// Without a `[test]`, it has no command and gives no verdict.
    pub test: Member,
    /// Where the test runs.
    pub folder: PathBuf,
    pub inputs: Vec<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct ImageBuild {
    pub images: Vec<String>,
    pub run: Vec<String>,
    /// That of the file which has it.
    pub folder: PathBuf,
    pub varying_args: Vec<String>,
    pub varying_files: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct InstallStep {
    pub action: InstallAction,
    /// That of the file which has the step.
    pub folder: PathBuf,
    /// Each as it is written, and its real path.
    pub inputs: Option<Vec<(PathBuf, PathBuf)>>,
    pub namespace: Option<String>,
    pub waits: bool,
}

#[derive(Clone, Debug)]
pub enum InstallAction {
    Apply(PathBuf),
    Helm { chart: PathBuf, name: Option<String>, values: Vec<PathBuf>, set: BTreeMap<String, String> },
    Run(Vec<String>),
}

/// Its members come first in the episode. An error's key is one of `[kubernetes]`.
pub type KubernetesReader = fn(&Kubernetes) -> Result<Vec<Member>, Invalid>;

pub(super) struct Reading<'a> {
    pub vars: &'a Vars,
    pub sources: &'a Sources,
    pub measured: &'a mut HashSet<PathBuf>,
}

impl Reading<'_> {
    pub fn members(
        mut self,
        file: &EpisodeFile,
        read: Option<KubernetesReader>,
    ) -> Result<Option<Vec<Member>>, Problem> {
        let refuse = |key, message: &str, help: &str| Err(Problem::at_top(Invalid::new(key, message, help)));
        let (table, read) = match (&file.kubernetes, read) {
            (None, _) => return Ok(None),
            (Some(_), None) => {
                return refuse("kubernetes", "[kubernetes] cannot be read here", "use the `lockstep` command");
            }
            (Some(_), _) if file.compose.is_some() => {
                return refuse(
                    "compose",
                    "[kubernetes] does not go with `compose`",
                    "write the services as [[member]] tables",
                );
            }
            (Some(table), Some(read)) => (table, read),
        };
        read(&self.cluster(table, file.test.as_ref())?).within(table).map(Some)
    }

    fn cluster(&mut self, table: &At<KubernetesTable>, test: Option<&At<TestTable>>) -> Result<Kubernetes, Problem> {
        let node = MemberTable {
            image: table.node_image.clone(),
            files: table.files.clone(),
            follow: table.follow.clone(),
            results: table.results.clone(),
            cpus: table.cpus.or(Some(2)),
            memory: table.memory.or(Some(Size(4 << 30))),
            disk: table.disk.or(Some(Size(16 << 30))),
            ..MemberTable::default()
        };
        let fill = |text: &At<String>| self.vars.fill(text).within(text);
        let system_images = table.system_images.iter().map(|(part, name)| Ok((part.clone(), fill(name)?)));
        Ok(Kubernetes {
            name: table.name.as_ref().map(fill).transpose()?,
            config: table.config.as_ref().map(|path| self.path(path)).transpose()?,
            workers: table.workers.as_ref().map(|count| self.count(count)).transpose()?,
            control_planes: table.control_planes.as_ref().map(|count| self.count(count)).transpose()?,
            version: table.version.as_ref().map(fill).transpose()?,
            upgrades: table.upgrades.iter().map(fill).collect::<Result<_, _>>()?,
            system_images: system_images.collect::<Result<_, Problem>>()?,
            starts_ns: table.start.iter().map(|(name, start)| (name.clone(), start.0)).collect(),
            ip_family: table.ip_family.clone(),
            keys: table.keys.clone(),
            worker_cpus: table.worker_cpus,
            worker_memory_bytes: table.worker_memory.map(|size| size.0),
            proxy_mode: table.proxy_mode.as_ref().map(fill).transpose()?,
            images: table.images.iter().map(fill).collect::<Result<_, _>>()?,
            builds: table.build.iter().map(|build| self.build(build)).collect::<Result<_, _>>()?,
            urls: table.urls.iter().map(fill).collect::<Result<_, _>>()?,
            kind_paths: table.kind_paths.iter().map(fill).collect::<Result<_, _>>()?,
            install: table.install.iter().map(|step| self.step(step)).collect::<Result<_, _>>()?,
            zones: self.words(table.zone.as_ref().map_or(&[], |zones| &zones.0)).within(table)?,
            folder: test.map_or_else(|| self.folder(table), |test| self.test_folder(test))?,
            inputs: self.paths(test.map_or(&[], |test| &test.inputs))?,
            node: members::shared_settings(&node, None, self.vars, self.sources, self.measured)?,
            test: test.map_or(Ok(Member::new("", [""; 0])), |test| self.in_cluster(test))?,
        })
    }

    fn build(&self, build: &At<BuildTable>) -> Result<ImageBuild, Problem> {
        if build.run.is_empty() || build.image.0.is_empty() {
            let help = "as in { image = \"shop:dev\", run = [\"make\", \"image\"] }";
            return Err(Problem::new(Some(build.span()), "a build needs an image and a command", help));
        }
        Ok(ImageBuild {
            images: self.words(&build.image.0).within(build)?,
            run: self.words(&build.run).within(build)?,
            folder: self.folder(build)?,
            varying_args: build.varying_args.clone(),
            varying_files: build.varying_files.clone(),
        })
    }

    fn step(&self, step: &At<StepTable>) -> Result<InstallStep, Problem> {
        let refuse = |message: &str, help: &str| Problem::new(Some(step.span()), message, help);
        let fill = |text: &String| self.vars.fill(text).within(step);
        let (action, takes): (_, &[&str]) = match (&step.apply, &step.helm, &step.run) {
            (Some(path), None, None) => (InstallAction::Apply(self.path(path)?), &["inputs", "namespace", "wait"]),
            (None, Some(chart), None) => {
                let set = step.set.iter().map(|(key, value)| Ok((key.clone(), fill(&value.0)?)));
                let (name, set) = (step.name.as_ref().map(fill).transpose()?, set.collect::<Result<_, _>>()?);
                let helm =
                    InstallAction::Helm { chart: self.path(chart)?, name, values: self.paths(&step.values)?, set };
                (helm, &["namespace", "wait", "name", "values", "set"])
            }
            (None, None, Some(words)) if !words.is_empty() => {
                (InstallAction::Run(self.words(words).within(step)?), &["inputs"])
            }
            _ => {
                return Err(refuse(
                    "a step has exactly one of `apply`, `helm` and `run`",
                    "as in { helm = \"chart\" }",
                ));
            }
        };
        let given = [
            ("inputs", step.inputs.is_some()),
            ("namespace", step.namespace.is_some()),
            ("wait", step.wait.is_some()),
            ("name", step.name.is_some()),
            ("values", !step.values.is_empty()),
            ("set", !step.set.is_empty()),
        ];
        if let Some((key, _)) = given.iter().find(|(key, is_given)| *is_given && !takes.contains(key)) {
            return Err(refuse(&format!("`{key}` has no effect in this step"), "remove it"));
        }
        let input = |path: &At<PathBuf>| Ok((fill(&path.to_string_lossy().into())?.into(), self.path(path)?));
        Ok(InstallStep {
            action,
            folder: self.folder(step)?,
            inputs: step
                .inputs
                .as_ref()
                .map(|all| all.iter().map(input).collect::<Result<_, Problem>>())
                .transpose()?,
            namespace: step.namespace.as_ref().map(fill).transpose()?,
            waits: step.wait.unwrap_or(true),
        })
    }

    fn count(&self, count: &At<Word>) -> Result<u16, Problem> {
        let text = self.vars.fill(&count.0).within(count)?;
        let message = format!("{text} cannot be a number of nodes");
        text.trim()
            .parse()
            .map_err(|_| Problem::new(Some(count.span()), message, "use a whole number, or a variable that has one"))
    }

    pub fn words(&self, words: &[String]) -> Result<Vec<String>, Invalid> {
        words.iter().map(|word| self.vars.fill(word)).collect()
    }

    fn path(&self, path: &At<PathBuf>) -> Result<PathBuf, Problem> {
        members::existing(path, self.vars, self.sources)
    }

    pub fn paths(&self, paths: &[At<PathBuf>]) -> Result<Vec<PathBuf>, Problem> {
        paths.iter().map(|path| self.path(path)).collect()
    }

    pub fn folder<T>(&self, of: &At<T>) -> Result<PathBuf, Problem> {
        let real = Path::canonicalize(&self.sources.folder_of(of));
        real.map_err(|error| Problem::new(Some(of.span()), error.to_string(), "check the path of the episode file"))
    }
}
