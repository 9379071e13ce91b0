//! The table `[test]`.

use super::{
    compose::ForkAt,
    error::{Locate, Problem},
    kubernetes::Reading,
    members,
    syntax::{EpisodeFile, MemberTable},
    values::{At, Duration, Size},
};
use crate::{Attachment, GuestFile, Invalid, Member, Needs, Readiness, Service, Source, plain_path};
use lockstep_suite_plan::{Plan, Runner};
use schemars::JsonSchema;
use serde::Deserialize;
use std::{collections::BTreeMap, env, net::Ipv4Addr, path::PathBuf};

/// A compiler needs more than a member usually has.
const DEFAULT_MEMORY: Size = Size(4 << 30);

/// The suite that gives the verdict. It runs in a copy of this file's folder, with your toolchain.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TestTable {
    /// The program and its arguments. `lockstep test -- COMMAND` gives another.
    command: Option<At<Vec<String>>>,
    #[serde(skip)]
    given: GivenTest,
    /// Give each test a fork of its own.
    #[serde(default)]
    pub each: bool,
    /// The test runner, if the command does not show it: "go", "ginkgo", "pytest" or "cargo".
    #[schemars(with = "Option<String>")]
    runner: Option<Runner>,
    /// A command that prints a test's name on each line. `command` then gets one of them as its last argument.
    #[serde(default)]
    list: Vec<String>,
    /// Further programs from your shell's PATH that the test needs.
    #[serde(default)]
    tools: Vec<String>,
    /// The variables of your shell that it gets. Results hold their values.
    #[serde(default)]
    pass_env: Vec<String>,
    /// When it boots, in an episode of plain members. Default: at `fork_at`, or else at 0s.
    start: Option<Duration>,
    /// Environment variables.
    #[serde(default)]
    env: BTreeMap<String, String>,
    /// Further files and folders that the test sees at their usual paths: those that git ignores, and those outside the
    /// folder.
    #[serde(default)]
    pub inputs: Vec<At<PathBuf>>,
    /// These keys mean what they do for any member.
    image: Option<At<PathBuf>>,
    #[serde(default)]
    files: BTreeMap<String, At<PathBuf>>,
    /// Files or folders to collect when the episode ends. They may be relative to its folder.
    #[serde(default)]
    results: Vec<String>,
    #[serde(default)]
    on_failure: Vec<String>,
    cpus: Option<u16>,
    memory: Option<Size>,
    disk: Option<Size>,
}

/// What `lockstep test` was told.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GivenTest {
    /// If it has words, they run as they are, in `folder`.
    pub command: Vec<String>,
    pub folder: PathBuf,
    pub each: bool,
}

impl GivenTest {
    pub(super) fn lay_over(&self, file: &mut EpisodeFile, text: &str) -> Result<(), Problem> {
        if file.test.is_none() && self.command.is_empty() {
            return Err(Problem::new(None, "it has no [test]", "give the suite's command after `--`"));
        }
        let table = file.test.get_or_insert_with(|| At::new(text.len() - 1, TestTable::default())).get_mut();
        (table.given, table.each) = (self.clone(), table.each || self.each);
        Ok(())
    }
}

/// Among plain members, tests and random faults begin where the suite does.
pub(super) fn default_fork_at(file: &EpisodeFile) -> Option<ForkAt> {
    let test = file.test.as_ref().filter(|test| file.compose.is_none() && (test.each || !file.sweep.is_empty()))?;
    Some(ForkAt::Time(test.start.map_or(0, |start| start.0)))
}

/// It is on all the services' networks, and starts when `docker compose up --wait` would return.
fn beside(services: &[Member], name: &str) -> Service {
    let is_job =
        |name: &String| services.iter().flat_map(Member::dependencies).any(|it| it == (name, &Readiness::Completed));
    let readiness = |member: &Member| if is_job(&member.name) { Readiness::Completed } else { Readiness::Healthy };
    // Only its host knows whether its image has a check. If that has none, an optional wait ends as it starts.
    let may_lack_check = |member: &&Member| {
        !is_job(&member.name) && member.service.as_ref().and_then(|it| it.health_check.command()).is_none()
    };
    let all = Vec::from_iter(services.iter().flat_map(Member::networks));
    let join = |other: &&Attachment| {
        let hosts = u32::MAX.checked_shr(other.prefix.into()).unwrap_or(0);
        let mut addresses = (1..hosts).rev().map(|host| Ipv4Addr::from_bits(other.address.to_bits() & !hosts | host));
        let address = addresses.find(|address| all.iter().all(|taken| taken.address != *address))?;
        Some(Attachment { address, names: vec![name.to_owned()], ..(*other).clone() })
    };
    let networks = BTreeMap::from_iter(all.iter().map(|it| (&it.network, it)));
    let awaited = services.iter().filter(|member| !member.verdict);
    Service {
        networks: networks.into_values().filter_map(join).collect(),
        optional_dependencies: awaited.clone().filter(may_lack_check).map(|member| member.name.clone()).collect(),
        depends_on: awaited.map(|member| (member.name.clone(), readiness(member))).collect(),
        replaces_entrypoint: true,
        ..Service::default()
    }
}

impl Reading<'_> {
    pub fn test_folder(&self, table: &At<TestTable>) -> Result<PathBuf, Problem> {
        match &table.command {
            Some(command) if table.given.command.is_empty() => self.folder(command),
            _ => Ok(table.given.folder.clone()),
        }
    }

    /// The crate for Kubernetes gives it its name and its files.
    pub fn in_cluster(&mut self, table: &At<TestTable>) -> Result<Member, Problem> {
        refuse_start(table, "the end of the install")?;
        self.test(table, Plan { has_kubernetes: true, ..Plan::default() })
    }

    /// The test of an episode that has plain members or Compose services. It comes after them.
    pub fn without_cluster(
        mut self,
        file: &EpisodeFile,
        services: &[Member],
        ports: BTreeMap<std::net::SocketAddr, (String, u16)>,
    ) -> Result<Option<Member>, Problem> {
        let Some(table) = file.test.as_ref().filter(|_| file.kubernetes.is_none()) else { return Ok(None) };
        let mut test = self.test(table, Plan { ports, completes_setup: file.compose.is_some(), ..Plan::default() })?;
        let mut names = services.iter().map(|it| &it.table).chain(file.member.iter().map(|it| &it.name));
        test.name = if names.any(|name| name == "test") { "suite" } else { "test" }.into();
        test.table.clone_from(&test.name);
        test.env.entry("HOME".into()).or_insert("/root".into());
        if file.compose.is_some() {
            refuse_start(table, "the services' health checks")?;
            test.service = Some(Box::new(beside(services, &test.name)));
        } else if let Some(ForkAt::Time(at_ns)) = table.start.map(|start| ForkAt::Time(start.0)).or(file.fork_at) {
            test.start_ns = at_ns;
        }
        let own = |source: PathBuf| {
            let not_text =
                || Invalid::new("inputs", format!("the path {} is not UTF-8", source.display()), "rename it");
            Ok(GuestFile { path: source.to_str().ok_or_else(not_text)?.to_owned(), source: Source::Local(source) })
        };
        let sources = [self.test_folder(table)?].into_iter().chain(self.paths(&table.inputs)?);
        let files = sources.map(own).collect::<Result<Vec<_>, _>>().within(table)?;
        let folder = files[0].path.clone();
        for path in test.results.iter_mut().filter(|path| !path.starts_with('/')) {
            *path = plain_path(&format!("{folder}/{path}"));
        }
        test.files.splice(..0, files);
        Ok(Some(Member { working_dir: Some(folder), ..test }))
    }

    fn test(&mut self, table: &At<TestTable>, plan: Plan) -> Result<Member, Problem> {
        let command = match &table.command {
            Some(command) if table.given.command.is_empty() => self.words(command).within(table)?,
            _ => table.given.command.clone(),
        };
        if command.is_empty() {
            let help = "name the program that tests the cluster, here or with `lockstep test -- COMMAND`";
            return Err(Invalid::new("command", "`command` is empty", help)).within(table);
        } else if table.runner.is_some() && !table.list.is_empty() {
            return Err(Invalid::new("list", "a `runner` lists its own tests", "remove one of the two keys"))
                .within(table);
        }
        let (list, tools) = (self.words(&table.list).within(table)?, self.words(&table.tools).within(table)?);
        let plan = Plan { words: command.len(), each: table.each, runner: table.runner, list, tools, ..plan };
        let written =
            |path: &At<PathBuf>| Ok(self.folder(path)?.join(self.vars.fill(&path.to_string_lossy()).within(path)?));
        let inputs = table.inputs.iter().map(written).collect::<Result<_, Problem>>()?;
        let passed = table.pass_env.iter().filter_map(|name| {
            let help = "encode it, or put it in a file";
            let not_text = |_| Invalid::new("pass_env", format!("the value of {name} is not UTF-8"), help);
            Some(env::var_os(name)?.into_string().map(|value| (name.clone(), value)).map_err(not_text))
        });
        let TestTable { image, files, results, cpus, memory, disk, .. } = &**table;
        let member = MemberTable {
            image: image.clone(),
            files: files.clone(),
            results: results.clone(),
            cpus: *cpus,
            memory: memory.or(Some(DEFAULT_MEMORY)),
            disk: *disk,
            verdict: true,
            ..MemberTable::default()
        };
        let env = table.env.iter().map(|(name, value)| Ok((name.clone(), self.vars.fill(value)?)));
        Ok(Member {
            env: env.chain(passed).collect::<Result<_, _>>().within(table)?,
            command,
            needs: Needs { suite: Some(plan.into()), inputs, ..Needs::default() },
            on_failure: self.words(&table.on_failure).within(table)?,
            ..members::shared_settings(&member, None, self.vars, self.sources, self.measured)?
        })
    }
}

fn refuse_start(table: &At<TestTable>, awaited: &str) -> Result<(), Problem> {
    let refusal = Invalid::new("start", format!("here the test waits for {awaited}"), "remove `start`");
    table.start.map_or(Ok(()), |_| Err(refusal)).within(table)
}
