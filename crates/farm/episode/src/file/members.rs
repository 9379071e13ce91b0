//! Expands member tables, and checks that what they name exists.

use super::{
    error::{Locate, Problem},
    include::Sources,
    syntax::{EpisodeFile, MemberTable},
    values::At,
    vars::Vars,
};
use crate::{DEFAULT_PATH, GuestFile, Invalid, Member, Source, Step, limits, member_address, suggest, units, validate};
use std::{
    collections::HashSet,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

/// The members that one table makes.
pub struct Group<'a> {
    pub table: &'a At<MemberTable>,
    pub members: Vec<Member>,
}

/// `total` members come before these. The paths in `measured` are known not to be too large.
pub fn expand<'a>(
    file: &'a EpisodeFile,
    vars: &Vars,
    mut total: u16,
    sources: &Sources,
    measured: &mut HashSet<PathBuf>,
) -> Result<Vec<Group<'a>>, Problem> {
    let mut groups = Vec::new();
    for table in &file.member {
        let count = count_of(table, vars).within(table)?;
        if count == 0 {
            return Err(Invalid::new("count", "`count` is zero", "use 1 or more, or remove the table")).within(table);
        }
        validate::check_member_count(usize::from(total) + usize::from(count)).within(table)?;
        let shared = shared_settings(table, file.image.as_ref(), vars, sources, measured)?;
        let strings = 2 * shared.files.len() + shared.results.len() + shared.follow.len() + table.env.len();
        let text = serde_json::to_vec(&(&shared, Vec::from_iter(table.env.keys()))).unwrap_or_default();
        vars.1.add(usize::from(count) * (text.len() + strings * size_of::<String>())).within(table)?;
        // Earlier releases spelled branches out with no `table`, which is then guessed.
        let is_known = table.count.is_some() || file.as_branch.is_empty();
        let its_table = table.table.clone().or(is_known.then(|| table.name.clone())).unwrap_or_default();
        let members = (0..count).map(|index| {
            let name = if table.count.is_some() { format!("{}{index}", table.name) } else { table.name.clone() };
            let vars = vars.of_member(&name, index, member_address(total + index));
            let zone = table.zone.as_ref().and_then(|zones| zones.0.iter().cycle().nth(index.into()));
            let zone = zone.map(|zone| vars.fill(zone)).transpose()?;
            let vars = vars.in_zone(zone.as_deref());
            let mut member = Member { name, table: its_table.clone(), zone, ..shared.clone() };
            for (nth, table) in table.step.iter().map(|step| &step.machine).chain([&**table]).enumerate() {
                let machine = member.machine_mut(nth);
                machine.command = table.command.iter().map(|word| vars.fill(word)).collect::<Result<_, _>>()?;
                machine.on_failure.clone_from(&table.on_failure);
                vars.fill_errands(machine)?;
                let fill = |(key, value): (&String, &String)| Ok((key.clone(), vars.fill(value)?));
                machine.env = table.env.iter().map(fill).collect::<Result<_, Invalid>>()?;
            }
            Ok(member)
        });
        groups.push(Group { table, members: members.collect::<Result<_, Invalid>>().within(table)? });
        total += count;
    }
    Ok(groups)
}

fn count_of(table: &MemberTable, vars: &Vars) -> Result<u16, Invalid> {
    let count = table.count.as_ref().map_or(Ok("1".to_owned()), |count| vars.fill(&count.0))?;
    let help = match count.contains('{') {
        true => "give that variable a value in [vars], or with `--set`".to_owned(),
        false => format!("use a whole number from 1 to {}", limits::MAX_MEMBERS),
    };
    count.trim().parse().map_err(|_| Invalid::new("count", format!("`count` cannot be {count}"), help))
}

pub fn shared_settings(
    table: &MemberTable,
    default_image: Option<&At<PathBuf>>,
    vars: &Vars,
    sources: &Sources,
    measured: &mut HashSet<PathBuf>,
) -> Result<Member, Problem> {
    let mut steps = Vec::new();
    for step in &table.step {
        let (name, machine) =
            (&step.machine.name, shared_settings(&step.machine, default_image, vars, sources, measured)?);
        let machine = Member { name: name.clone(), table: name.clone(), ..machine };
        steps.push(Step { machine, is_kept: step.keep.unwrap_or(true) });
    }
    let tidy = |path: &String| if path.len() > 1 { path.trim_end_matches('/').to_owned() } else { path.clone() };
    let files = table.files.iter().map(|(path, written)| {
        let source = existing(written, vars, sources)?;
        if !measured.contains(&source) {
            check_size(&source, written)?;
            measured.insert(source.clone());
        }
        Ok(GuestFile { path: tidy(&vars.fill(path).within(written)?), source: Source::Local(source) })
    });
    let image = table.image.as_ref().or(default_image);
    // A name needs its tag or digest, so that no registry is asked for a misspelt path.
    let is_name = |text: &String| {
        text.contains(':')
            && !text.starts_with(['.', '/'])
            && image.is_some_and(|image| !sources.folder_of(image).join(text).exists())
    };
    let image_name = image.map(|image| vars.fill(&image.to_string_lossy()).within(image)).transpose()?.filter(is_name);
    let image = image.filter(|_| image_name.is_none()).map(|image| existing(image, vars, sources)).transpose()?;
    Ok(Member {
        name: String::new(),
        table: String::new(),
        zone: None,
        command: Vec::new(),
        env: Default::default(),
        working_dir: table.working_dir.as_ref().map(tidy),
        user: table.user.as_ref().map(|user| user.0.clone()),
        image: image.map(Source::Local),
        image_name: image_name.or(table.image_name.clone()),
        service: table.service.clone(),
        files: files.collect::<Result<_, Problem>>()?,
        results: table.results.iter().map(tidy).collect(),
        on_failure: Vec::new(),
        cpus: table.cpus.unwrap_or(1),
        follow: table.follow.clone(),
        memory_bytes: table.memory.map_or(limits::DEFAULT_MEMORY_BYTES, |size| size.0),
        disk_bytes: table.disk.map_or(limits::DEFAULT_DISK_BYTES, |size| size.0),
        output_bytes: table.output.map_or(limits::DEFAULT_OUTPUT_BYTES, |size| size.0),
        start_ns: table.start.map_or(0, |start| start.0),
        verdict: table.verdict,
        may_crash: table.may_crash,
        restart: table.restart.as_ref().map(|policy| policy.parse().within(policy)).transpose()?.unwrap_or_default(),
        strace: table.strace,
        steps,
        has_stages: table.stages,
        roles: table.roles.clone(),
        actions: table.actions.clone(),
        bystander: table.bystander,
        needs: Default::default(),
    })
}

/// The real path of a file or folder that the episode names.
pub fn existing(written: &At<PathBuf>, vars: &Vars, sources: &Sources) -> Result<PathBuf, Problem> {
    let path = sources.folder_of(written).join(vars.fill(&written.to_string_lossy()).within(written)?);
    let problem = |what: String, help| Problem::new(Some(written.span()), format!("{}: {what}", path.display()), help);
    let real = fs::canonicalize(&path).map_err(|error| {
        let help = similar_file(&path.file_name().unwrap_or_default().to_string_lossy(), path.parent());
        problem(error.to_string(), help.unwrap_or_else(|| "paths are relative to the episode file".into()))
    })?;
    if !real.is_file() && !real.is_dir() {
        return Err(problem("not a file or a folder".into(), "a guest cannot share a device, pipe or socket".into()));
    }
    Ok(real)
}

fn check_size(path: &Path, written: &At<PathBuf>) -> Result<(), Problem> {
    let problem = |message: String, help| Problem::new(Some(written.span()), message, help);
    let mut bytes = 0;
    for entry in walkdir::WalkDir::new(path) {
        let metadata = entry.and_then(|entry| entry.metadata());
        bytes += metadata.map_err(|error| problem(error.to_string(), "make it readable"))?.len();
        if bytes > limits::MAX_FILES_BYTES {
            let message = format!("{} holds over {}", path.display(), units::format_size(limits::MAX_FILES_BYTES));
            return Err(problem(message, "name only what the member needs, or use an `image`"));
        }
    }
    Ok(())
}

fn similar_file<'a>(name: &str, folders: impl IntoIterator<Item = &'a Path>) -> Option<String> {
    let entries = folders.into_iter().filter_map(|folder| fs::read_dir(folder).ok()).flatten();
    let mut names: Vec<_> = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok()).collect();
    names.sort();
    suggest::nearest(name, names.iter().map(String::as_str)).map(|nearest| format!("did you mean `{nearest}`?"))
}

/// Whose system folders the members will see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Programs {
    /// This machine's, so a missing program can be refused with its line.
    OnThisMachine,
    /// A farm's, whose agents look for the programs themselves.
    OnTheFarm,
}

impl Member {
    fn search_path(&self, program: &str) -> impl Iterator<Item = &str> {
        if program.contains('/') { "" } else { self.env.get("PATH").map_or(DEFAULT_PATH, String::as_str) }.split(':')
    }

    /// Where in its guest a program may be.
    fn paths_of(&self, program: &str) -> impl Iterator<Item = PathBuf> {
        let start = Path::new(self.working_dir.as_deref().unwrap_or("/"));
        self.search_path(program).map(move |folder| start.join(folder).join(program))
    }

    /// A host that lacks the program of one member lacks that of any other for which this is the same.
    pub fn needs(&self) -> impl serde::Serialize {
        let paths = Vec::from_iter(self.command.first().into_iter().flat_map(|program| self.paths_of(program)));
        // An image has a search path of its own.
        let may_have_it = |file: &&GuestFile| {
            self.image.is_some()
                || file.source.packed_digest().is_some()
                || paths.iter().any(|path| path.starts_with(&file.path))
        };
        (
            Vec::from_iter(self.files.iter().filter(may_have_it)),
            paths,
            self.image.as_ref().map(|image| (image, &self.user)),
        )
    }
}

impl Programs {
    /// Looks for a member's program, if it is to be found on this machine.
    pub fn check(self, member: &Member, episode_folder: Option<&Path>) -> Result<(), Invalid> {
        // An image is searched by the agent that unpacks it.
        let (Self::OnThisMachine, false, Some(program)) = (self, member.has_image(), member.command.first()) else {
            return Ok(());
        };
        if member.files.iter().any(|file| file.source.packed_digest().is_some()) {
            return Ok(());
        }
        let paths = member.paths_of(program).flat_map(|path| on_host(member, &path));
        let found: Vec<_> = paths.filter_map(|path| Some((fs::metadata(&path).ok()?, path))).collect();
        if found.iter().any(|(metadata, _)| metadata.is_file() && metadata.permissions().mode() & 0o111 != 0) {
            return Ok(());
        }
        let help = if let Some((_, path)) = found.first() {
            format!("make it executable with `chmod +x {}`", path.display())
        } else if episode_folder.is_some_and(|folder| folder.join(program).is_file()) {
            let name = Path::new(program).file_name().unwrap_or_default().display();
            format!(
                "members do not see that folder: add files = {{ \"/app/{name}\" = {program:?} }}, and run \"/app/{name}\""
            )
        } else if program.contains(' ') {
            "give each argument its own string, as in [\"sleep\", \"60\"]".to_owned()
        } else if let Some(help) =
            similar_file(program, member.search_path(program).map(Path::new)).filter(|_| !program.contains('/'))
        {
            format!("{help} If not, install it or add it to `files`")
        } else {
            "a member sees /usr, /bin, /sbin, /lib and its `files`: install the program, or add it to `files`"
                .to_owned()
        };
        Err(Invalid::new("command", cannot_run(member, program), help))
    }

    /// Whether a host's refusal is of this member's program, and another host may have that.
    pub fn may_be_elsewhere(member: &Member, refusal: &str) -> bool {
        let is_hosts =
            |path: PathBuf| is_in_base(&path) && !member.files.iter().any(|file| path.starts_with(&file.path));
        let program = member.command.first().filter(|program| refusal.contains(&cannot_run(member, program)));
        !member.has_image() && program.is_some_and(|program| member.paths_of(program).any(is_hosts))
    }
}

fn cannot_run(member: &Member, program: &str) -> String {
    format!("`{}` cannot run `{program}`", member.name)
}

fn is_in_base(path: &Path) -> bool {
    let top = path.iter().nth(1).and_then(|top| top.to_str()).unwrap_or_default();
    ["usr", "bin", "sbin", "etc"].contains(&top) || top.starts_with("lib")
}

/// The host paths that may back a guest path.
fn on_host(member: &Member, path: &Path) -> Vec<PathBuf> {
    let given = member.files.iter().filter_map(|file| match (&file.source, path.strip_prefix(&file.path)) {
        (Source::Local(source), Ok(rest)) => Some(source.iter().chain(rest).collect()),
        _ => None,
    });
    given.chain(is_in_base(path).then(|| path.to_owned())).collect()
}
