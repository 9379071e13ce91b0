//! Episode files: reading them, saying what is wrong with them, and writing them.

mod advice;
mod aims;
mod compose;
mod error;
mod faults;
mod include;
mod kubernetes;
mod members;
mod sweep;
mod syntax;
mod test;
mod values;
mod vars;
mod write;

pub use compose::{ComposeProject, ComposeReader, ComposeServices, is_compose_file};
pub use error::FileError;
pub use faults::{FaultError, parse_fault};
pub use kubernetes::{ImageBuild, InstallAction, InstallStep, Kubernetes, KubernetesReader};
pub use members::Programs;
pub use test::GivenTest;
pub(crate) use {
    error::Problem,
    faults::Names,
    syntax::FaultTable,
    values::{At, Duration, Rate, Size, Word},
    write::Keys,
};

use crate::{Branch, Episode, ForkPoint, Warp, limits, suggest, units, upgrade, validate};
use compose::ForkAt;
use error::Locate;
use include::Sources;
use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::LazyLock,
};
use syntax::{EpisodeFile, WarpMode};
use vars::Vars;

/// Reads, resolves and checks an episode file, and the files that it names.
pub fn load(path: &Path, programs: Programs) -> Result<Episode, FileError> {
    Loader::new(programs, &[]).load(path)
}

/// Loads many files, and measures each file or folder that they name only once.
pub struct Loader<'a> {
    programs: Programs,
    set: &'a [(String, String)],
    measured: HashSet<PathBuf>,
    compose: Option<(ComposeReader, ComposeProject)>,
    kubernetes: Option<KubernetesReader>,
    duration_ns: Option<u64>,
    verdicts: &'a [String],
    test: Option<&'a GivenTest>,
}

impl<'a> Loader<'a> {
    /// The names and values in `set` are laid over each file's `[vars]`.
    pub fn new(programs: Programs, set: &'a [(String, String)]) -> Self {
        Self {
            programs,
            set,
            measured: HashSet::new(),
            compose: None,
            kubernetes: None,
            duration_ns: None,
            verdicts: &[],
            test: None,
        }
    }

    /// Lets it take Compose files, and episode files that name some. What those say is added to `given`.
    pub fn with_compose(self, reader: ComposeReader, given: ComposeProject) -> Self {
        Self { compose: Some((reader, given)), ..self }
    }

    /// Lets it take a `[kubernetes]` table.
    pub fn with_kubernetes(self, reader: KubernetesReader) -> Self {
        Self { kubernetes: Some(reader), ..self }
    }

    /// Stands for each file's `duration`, from which defaults follow.
    pub fn with_duration(self, duration_ns: Option<u64>) -> Self {
        Self { duration_ns, ..self }
    }

    /// These Compose services give the verdict, beside any members that a file names.
    pub fn with_verdicts(self, verdicts: &'a [String]) -> Self {
        Self { verdicts, ..self }
    }

    /// It is laid over each file's `[test]`.
    pub fn with_test(self, test: Option<&'a GivenTest>) -> Self {
        Self { test, ..self }
    }

    fn services(&self, file: &EpisodeFile, vars: &Vars, sources: &Sources) -> Result<ComposeServices, FileError> {
        let Some((read, given)) = &self.compose else {
            let problem = Problem::new(None, "Compose files cannot be read here", "use the `lockstep` command");
            return file.compose.as_ref().map_or(Ok(ComposeServices::default()), |_| Err(sources.locate(problem)));
        };
        given.of(file, sources, &vars.0).map_or(Ok(ComposeServices::default()), |project| read(&project))
    }

    pub fn load(&mut self, path: &Path) -> Result<Episode, FileError> {
        if is_compose_file(path) {
            let name = toml::Value::from(&*path.file_name().unwrap_or_default().to_string_lossy());
            return self.parse(&format!("compose = {name}"), path);
        }
        self.parse(&read_text(path)?, path)
    }

    fn parse(&mut self, text: &str, path: &Path) -> Result<Episode, FileError> {
        let sources = Sources::read(text, path)?;
        let (text, locate) = (&sources.text, |problem| sources.locate(problem));
        let is_typed = !text.starts_with(write::HEADING);
        let mut file: EpisodeFile = sources.deserialize().map_err(locate)?;
        file.duration = self.duration_ns.map(Duration).or(file.duration);
        file.default_duration &= self.duration_ns.is_none();
        self.test.map_or(Ok(()), |given| given.lay_over(&mut file, text)).map_err(locate)?;
        let vars = Vars::of(&file, self.set, text).map_err(locate)?;
        let services = self.services(&file, &vars, &sources)?;
        vars::check_set(&file, self.set, text, services.variables.clone()).map_err(locate)?;
        let mut episode = resolve(&file, &vars, &sources, services, path, self, is_typed).map_err(locate)?;
        write::written_version(text).into_iter().for_each(|version| episode.upgrade_from(version));
        Ok(episode)
    }
}

/// The files that an episode file includes and that give no verdict, so that they are no episodes by themselves.
pub fn included_parts(path: &Path) -> Vec<PathBuf> {
    let named = read_text(path).ok().and_then(|text| include::named_by(&text, path).ok());
    let has_verdict = |path: &Path| {
        let table: toml::Table = Sources::read(&read_text(path).ok()?, path).ok()?.deserialize().ok()?;
        if ["compose", "duration", "test"].iter().any(|key| table.contains_key(*key)) {
            return Some(true);
        }
        table.get("member")?.as_array()?.iter().filter_map(|member| member.get("verdict")?.as_bool()).max()
    };
    let real = named.into_iter().flatten().filter_map(|(path, _)| path.canonicalize().ok());
    real.filter(|path| path.is_file() && has_verdict(path) != Some(true)).collect()
}

/// Whether a file is surely another program's: it is TOML with keys, and none is an episode's or a slip for `member`.
pub fn is_other_toml(path: &Path) -> bool {
    static KEYS: LazyLock<Vec<String>> = LazyLock::new(keys_of::<EpisodeFile>);
    static TEST_KEYS: LazyLock<Vec<String>> = LazyLock::new(keys_of::<test::TestTable>);
    let text = read(path).ok().and_then(|(bytes, _)| String::from_utf8(bytes).ok());
    // Nearly every episode is then parsed only once.
    let table = text.filter(|text| !text.contains("[[member]]")).and_then(|text| text.parse::<toml::Table>().ok());
    let is_ours = |(key, value): (&String, &toml::Value)| match value.as_table().filter(|_| key == "test") {
        // Other programs have such a table too.
        Some(own) => {
            own.is_empty() || own.keys().any(|key| suggest::nearest(key, TEST_KEYS.iter().map(|it| &**it)).is_some())
        }
        None => KEYS.contains(key) || suggest::nearest(key, ["member"]).is_some(),
    };
    table.is_some_and(|table| !table.is_empty() && !table.iter().any(is_ours))
}

fn keys_of<T: schemars::JsonSchema>() -> Vec<String> {
    let schema = schemars::schema_for!(T);
    schema.get("properties").and_then(|it| it.as_object()).into_iter().flat_map(|it| it.keys().cloned()).collect()
}

fn read_text(path: &Path) -> Result<String, FileError> {
    let refuse = |message: String, help: &str| Problem::new(None, message, help).in_file(path, "");
    let (bytes, most_bytes) = read(path).map_err(|error| {
        refuse(format!("cannot read it: {error}"), "name a .toml file, or make one with `lockstep init`")
    })?;
    if bytes.len() as u64 > most_bytes {
        let most = units::format_size(most_bytes);
        return Err(refuse(
            format!("it is over {most}"),
            "keep data in `files`, and generate many branches with a [[sweep]]",
        ));
    }
    String::from_utf8(bytes).map_err(|error| refuse(format!("it is not UTF-8: {error}"), "save it as UTF-8"))
}

/// Reads a file up to just past its limit, which it gives too.
fn read(path: &Path) -> io::Result<(Vec<u8>, u64)> {
    let (mut file, mut bytes) = (File::open(path)?.take(limits::MAX_EPISODE_FILE_BYTES + 1), Vec::new());
    file.read_to_end(&mut bytes)?;
    if !bytes.starts_with(write::HEADING.as_bytes()) {
        return Ok((bytes, limits::MAX_EPISODE_FILE_BYTES));
    }
    file.set_limit(limits::MAX_DERIVED_FILE_BYTES + 1 - bytes.len() as u64);
    file.read_to_end(&mut bytes)?;
    Ok((bytes, limits::MAX_DERIVED_FILE_BYTES))
}

/// As [`load`], for text that stands for the file at `path`.
pub fn parse(text: &str, path: &Path, programs: Programs) -> Result<Episode, FileError> {
    Loader::new(programs, &[]).parse(text, path)
}

/// The JSON Schema of episode files, for editors.
pub fn json_schema() -> schemars::Schema {
    schemars::generate::SchemaSettings::draft07().into_generator().into_root_schema_for::<EpisodeFile>()
}

fn resolve(
    file: &EpisodeFile,
    vars: &Vars,
    sources: &Sources,
    ComposeServices { members: mut services, ports, .. }: ComposeServices,
    path: &Path,
    Loader { programs, measured, verdicts, kubernetes, .. }: &mut Loader,
    is_typed: bool,
) -> Result<Episode, Problem> {
    let path = std::path::absolute(path).map_err(|error| Problem::new(None, error.to_string(), "check the path"))?;
    let folder = path.parent().unwrap_or(&path);
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    compose::adjust(file, vars, &mut services)?;
    compose::give_verdicts(verdicts, &mut services).map_err(Problem::at_top)?;
    let cluster = kubernetes::Reading { vars, sources, measured }.members(file, *kubernetes)?;
    services.extend(cluster.iter().flat_map(Vec::clone));
    let test = kubernetes::Reading { vars, sources, measured }.without_cluster(file, &services, ports)?;
    let fork_at = file.fork_at.or(cluster.as_ref().map(|_| ForkAt::SetupComplete));
    let fork_at = fork_at.or_else(|| test::default_fork_at(file));
    validate::check_member_count(services.len()).map_err(Problem::at_top)?;
    let groups = members::expand(file, vars, services.len() as u16, sources, measured)?;

    let mut episode = Episode::new(file.name.as_deref().unwrap_or(&stem), Vec::new());
    episode.members = services.iter().chain(groups.iter().flat_map(|group| &group.members)).cloned().collect();
    episode.members.extend(test.clone());
    upgrade::guess_tables(&mut episode.members);
    episode.limit_ns = file.limit.map_or(limits::DEFAULT_LIMIT_NS, |limit| limit.0);
    episode.patience_ns = file.patience.map(|patience| patience.0);
    episode.real_limit_ns = file.real_limit.map(|limit| limit.0);
    (episode.seed, episode.date_ns) = (file.seed, file.date.map(|date| date.0));
    episode.computing = file.computing;
    episode.as_branch = file
        .as_branch
        .iter()
        .map(|fork| ForkPoint {
            at_ns: fork.at.0,
            name: fork.name.clone(),
            after_faults: fork.after_faults,
            unnamed: fork.unnamed,
            seed: fork.seed,
            draws: fork.draws.clone(),
        })
        .collect();
    episode.warp = warp(file)?;
    episode.latency_ns = file.latency.map_or(0, |latency| latency.0);
    let row = |row: &BTreeMap<String, Duration>| row.iter().map(|(zone, latency)| (zone.clone(), latency.0)).collect();
    episode.zones = file.zones.iter().map(|(zone, its)| (zone.clone(), row(its))).collect();
    episode.spread = file.spread;
    episode.cores = file.cores;
    episode.guest_faults = file.guest_faults;
    episode.mute.clone_from(&file.mute);
    episode.pcap = file.pcap;
    (episode.fork_at_ns, episode.after_setup, episode.setup_wait_ns) = match (fork_at, &file.compose) {
        (Some(ForkAt::Time(at_ns)), _) => (Some(at_ns), false, Some(0)),
        (None, None) => (None, false, Some(0)),
        (Some(ForkAt::SetupComplete), _) => (Some(0), true, None),
        (None, Some(_)) => (Some(0), true, Some(limits::DEFAULT_SETUP_WAIT_NS.min(episode.limit_ns / 4))),
    };
    // Its length follows from the faults, and generating those needs only to know that there is one.
    let has_default_duration = file.compose.is_some() && file.duration.is_none() && !episode.has_verdict();
    episode.duration_ns = file.duration.map(|duration| duration.0).or(has_default_duration.then_some(0));
    // A file that was spelled out has no `fork_at` to go by.
    let usual_wait_ns =
        episode.setup_wait_ns.filter(|_| is_typed && (episode.after_setup || episode.duration_ns.is_some()));
    episode.setup_wait_ns = file.setup_wait.map(|wait| wait.0).or(usual_wait_ns);
    episode.check_name().and_then(|()| episode.check_settings()).map_err(Problem::at_top)?;

    let mut taken = HashSet::new();
    services.iter().try_for_each(|member| episode.check_member(member, &mut taken)).map_err(Problem::at_top)?;
    for group in &groups {
        for member in &group.members {
            episode.check_member(member, &mut taken).within(group.table)?;
            programs.check(member, Some(folder)).within(group.table)?;
        }
    }
    for (member, table) in test.iter().zip(&file.test) {
        episode.check_member(member, &mut taken).within(table)?;
    }
    episode.check_zones().map_err(Problem::at_top)?;
    let members = episode.members.clone();
    let names = Names::of(&members);
    episode.faults = names.faults(&episode, &file.fault, 0, is_typed)?;
    episode.sweeps = file.sweep.iter().map(|table| sweep::rules(table, &episode, &names)).collect::<Result<_, _>>()?;
    episode.branches = branches(file, &episode, &names, is_typed)?;
    episode.default_duration = has_default_duration || file.default_duration;
    if has_default_duration {
        episode.duration_ns = Some(compose::default_duration_ns(&episode));
    }
    episode.validate().map_err(Problem::at_top)?;
    let patterns = episode.mute.iter().chain(episode.sweeps.iter().flat_map(|sweep| &sweep.mute));
    crate::mute::check_typed(patterns.filter(|_| is_typed)).map_err(Problem::at_top)?;
    Ok(episode)
}

fn warp(file: &EpisodeFile) -> Result<Warp, Problem> {
    match (file.warp, file.slack) {
        (WarpMode::Slack, slack) => {
            Ok(Warp::Slack { slack_ns: slack.map_or(limits::DEFAULT_SLACK_NS, |slack| slack.0) })
        }
        (_, Some(_)) => {
            let invalid =
                crate::Invalid::new("slack", "`slack` has no effect here", "add warp = \"slack\", or remove it");
            Err(Problem::at_top(invalid))
        }
        (WarpMode::Jump, None) => Ok(Warp::Jump),
        (WarpMode::Off, None) => Ok(Warp::Off),
    }
}

fn branches(file: &EpisodeFile, episode: &Episode, names: &Names, is_typed: bool) -> Result<Vec<Branch>, Problem> {
    let mut branches = Vec::new();
    let (mut taken, mut all_faults) = (HashSet::new(), 0);
    let mut count = |faults: &[crate::Fault]| {
        all_faults += faults.len();
        let help = || format!("the most is {} in all", limits::MAX_BRANCHES_FAULTS);
        let refusal = || crate::Invalid::new("fault", "the branches have too many faults together", help());
        (all_faults <= limits::MAX_BRANCHES_FAULTS).then_some(()).ok_or_else(refusal)
    };
    for written in &file.branch {
        validate::check_branch_name(&written.name, &mut taken).within(written)?;
        let faults = names.faults(episode, &written.fault, episode.fork_at_ns.unwrap_or(0), is_typed)?;
        count(&faults).within(written)?;
        branches.push(Branch { name: written.name.clone(), faults, trunk: written.trunk });
    }
    for (written, rules) in file.sweep.iter().zip(&episode.sweeps) {
        validate::check_branch_count(branches.len() + usize::from(written.count)).within(written)?;
        for number in 0..written.count {
            let branch = sweep::branch(written, rules, episode, number).within(written)?;
            validate::check_branch_name(&branch.name, &mut taken).within(written)?;
            count(&branch.faults).within(written)?;
            branches.push(branch);
        }
    }
    Ok(branches)
}
