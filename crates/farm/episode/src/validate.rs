//! The rules that every resolved episode keeps, whether it came from a file or over the API.

use crate::{Episode, FORMAT_VERSION, Fault, Member, Warp, limits::*, units};
use std::collections::HashSet;

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}; {help}")]
pub struct Invalid {
    /// The key of the episode file that breaks it.
    pub key: &'static str,
    pub message: String,
    pub help: String,
}

impl Invalid {
    pub fn new(key: &'static str, message: impl Into<String>, help: impl Into<String>) -> Self {
        Self { key, message: message.into(), help: help.into() }
    }
}

macro_rules! require {
    ($holds:expr, $key:expr, $message:literal, $help:literal) => {
        if !$holds {
            return Err(Invalid { key: $key, message: format!($message), help: format!($help) });
        }
    };
}
pub(crate) use require;

impl Episode {
    /// Checks every rule and limit, as is done once for what is submitted.
    pub fn validate(&self) -> Result<(), Invalid> {
        self.check_name()?;
        self.check_fault_count(self.faults.len())?;
        self.branches.iter().try_for_each(|branch| self.check_fault_count(branch.faults.len()))?;
        self.check_rules()
    }

    pub(crate) fn check_name(&self) -> Result<(), Invalid> {
        check_name(&self.name, self.most_name_bytes())
    }

    /// An earlier run's faults are its episode's, its branch's and its clients' together, and nothing limits the last.
    pub(crate) fn check_fault_count(&self, count: usize) -> Result<(), Invalid> {
        let fits = count <= MAX_FAULTS || self.is_derived();
        require!(fits, "fault", "{count} faults are too many", "the most is {MAX_FAULTS}");
        Ok(())
    }

    /// Checks what also holds of each episode that the farm makes of an accepted one. After it, member indexes are in
    /// range and names are safe as file names.
    pub fn check_rules(&self) -> Result<(), Invalid> {
        self.check_settings()?;
        let mut names = HashSet::new();
        for member in &self.members {
            self.check_member(member, &mut names)?;
        }
        self.check_services()?;
        self.check_zones()?;
        self.check_faults(&self.faults, 0)?;
        check_branch_count(self.branches.len())?;
        self.sweeps.iter().try_for_each(|sweep| sweep.check(self))?;
        let mut names = HashSet::new();
        for branch in &self.branches {
            check_branch_name(&branch.name, &mut names)?;
            self.check_faults(&branch.faults, self.fork_at_ns.unwrap_or(0))?;
        }
        Ok(())
    }

    pub(crate) fn check_settings(&self) -> Result<(), Invalid> {
        let (version, members) = (self.version, self.members.len());
        require!(
            version == FORMAT_VERSION,
            "version",
            "the episode has format version {version}",
            "this build reads versions up to {FORMAT_VERSION}"
        );
        check_name(&self.name, MAX_FOLDER_NAME_BYTES)?;
        require!(members > 0, "member", "the episode has no members", "add a [[member]] with a name and a command");
        check_member_count(members)?;
        require!(self.limit_ns > 0, "limit", "the limit is zero", "give the cluster time that the episode may take");
        check_duration("limit", self.limit_ns)?;
        require!(self.real_limit_ns != Some(0), "real_limit", "`real_limit` is zero", "give a time, or remove it");
        let is_patient = self.patience_ns.is_none_or(|patience_ns| patience_ns >= crate::limits::LEAST_PATIENCE_NS);
        require!(
            is_patient,
            "patience",
            "`patience` is under 10s",
            "no host counts as lost sooner, so give at least that"
        );
        check_duration("patience", self.patience_ns.unwrap_or(0))?;
        check_duration("real_limit", self.real_limit_ns.unwrap_or(0))?;
        require!(self.date_ns <= Some(MAX_DATE_NS), "date", "the date is too late", "use a date from 1970 to 2199");
        require!(
            self.as_branch.is_sorted_by_key(|fork| fork.at_ns) && self.as_branch.len() <= MAX_FAULTS,
            "as_branch",
            "`as_branch` is out of order, or too long",
            "list at most {MAX_FAULTS}, by time"
        );
        for fork in &self.as_branch {
            check_name(&fork.name, MAX_NAME_BYTES)?;
            self.check_within_limit("as_branch", fork.at_ns)?;
            require!(
                fork.draws.iter().flatten().all(|(name, _)| self.members.iter().any(|member| member.name == *name)),
                "as_branch",
                "the `draws` of an `as_branch` name a member that the episode lacks",
                "rename it there too"
            );
        }
        self.duration_ns.map_or(Ok(()), |duration_ns| self.check_within_limit("duration", duration_ns))?;
        check_duration("setup_wait", self.setup_wait_ns.unwrap_or(0))?;
        check_duration("latency", self.latency_ns)?;
        crate::mute::check(&self.mute, crate::MAX_MUTES)?;
        if let Warp::Slack { slack_ns } = self.warp {
            check_duration("slack", slack_ns)?;
        }
        if let Some(spread) = self.spread {
            require!(
                (1..=members).contains(&spread.into()),
                "spread",
                "{members} member(s) cannot be spread over {spread} hosts",
                "use a spread from 1 to {members}"
            );
        }
        if let Some(cores) = self.cores {
            require!(
                (1..=MAX_CORES).contains(&cores),
                "cores",
                "an episode cannot use {cores} cores",
                "use a number from 1 to {MAX_CORES}"
            );
        }
        self.fork_at_ns.map_or(Ok(()), |at_ns| self.check_within_limit("fork_at", at_ns))
    }

    pub(crate) fn check_member(&self, member: &Member, taken: &mut HashSet<String>) -> Result<(), Invalid> {
        let name = &member.name;
        let is_service = member.service.is_some();
        require!(
            name.len() <= MAX_MEMBER_NAME_BYTES
                && name.starts_with(|c: char| c.is_ascii_alphabetic() || is_service && !"-.".contains(c))
                && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c) || is_service && c == '.')
                && !name.eq_ignore_ascii_case("localhost"),
            "name",
            "{name:?} cannot be a member's host name",
            "start with a letter, and use at most {MAX_MEMBER_NAME_BYTES} ASCII letters, digits, `-` and `_`"
        );
        require!(
            member.restart == crate::Restart::No || !(member.verdict || is_service || !member.steps.is_empty()),
            "restart",
            "`{name}` gives a verdict, has steps or is a service, so it takes no `restart`",
            "remove `restart`"
        );
        let table = &member.table;
        require!(
            table.len() <= MAX_MEMBER_NAME_BYTES,
            "table",
            "{table:?} cannot be the name of a table",
            "use at most {MAX_MEMBER_NAME_BYTES} bytes"
        );
        // Host names are looked up without regard to case.
        require!(taken.insert(name.to_lowercase()), "name", "two members are named `{name}`", "rename one of them");
        member.check_zone()?;
        member.check_roles_and_actions()?;
        member.check_rules()?;
        self.check_steps(member)?;
        self.check_within_limit("start", member.start_ns)
    }

    fn check_faults(&self, faults: &[Fault], from_ns: u64) -> Result<(), Invalid> {
        require!(faults.is_sorted_by_key(|fault| fault.at_ns), "at", "faults are out of order", "sort them by time");
        faults.iter().try_for_each(|fault| self.check_fault(fault, from_ns))
    }

    pub(crate) fn check_fault(&self, fault: &Fault, from_ns: u64) -> Result<(), Invalid> {
        if fault.at_ns < from_ns {
            let (at, fork) = (units::format_duration(fault.at_ns), units::format_duration(from_ns));
            let message = format!("a branch's fault at {at} comes before the fork at {fork}");
            return Err(Invalid::new("at", message, "move it later, or make it a top-level [[fault]]"));
        }
        self.check_within_limit("at", fault.at_ns)?;
        fault.validate(self.members.len())
    }

    fn check_within_limit(&self, key: &'static str, at_ns: u64) -> Result<(), Invalid> {
        let (at, limit) = (units::format_duration(at_ns), units::format_duration(self.limit_ns));
        require!(at_ns < self.limit_ns, key, "{at} is not before the episode's limit of {limit}", "raise `limit`");
        Ok(())
    }
}

impl Member {
    pub fn has_image(&self) -> bool {
        self.image.is_some() || self.image_name.is_some()
    }

    /// Checks what does not depend on its episode. An image's settings must keep these rules too.
    pub fn check_rules(&self) -> Result<(), Invalid> {
        let name = &self.name;
        require!(
            self.command.first().map_or(self.has_image(), |program| !program.is_empty()),
            "command",
            "`{name}` has no command",
            "give the program and its arguments, such as command = [\"sleep\", \"60\"]"
        );
        for key in self.env.keys() {
            require!(
                !key.is_empty() && !key.contains('='),
                "env",
                "{key:?} cannot be the name of a variable",
                "write env = {{ NAME = \"value\" }}"
            );
        }
        let words = || self.command.iter().chain(self.env.keys()).chain(self.env.values());
        require!(
            words().all(|word| !word.contains('\0')),
            "command",
            "the command or environment of `{name}` holds a NUL character",
            "remove it: Linux cannot pass one to a program"
        );
        require!(
            words().map(|word| word.len() + 1).sum::<usize>() <= MAX_COMMAND_BYTES,
            "command",
            "the command and environment of `{name}` are over {MAX_COMMAND_BYTES} bytes",
            "pass the data in `files`"
        );
        require!(
            self.on_failure.iter().all(|word| !word.contains('\0'))
                && self.on_failure.iter().map(|word| word.len() + 1).sum::<usize>() <= MAX_COMMAND_BYTES,
            "on_failure",
            "the `on_failure` of `{name}` holds a NUL character, or is over {MAX_COMMAND_BYTES} bytes",
            "put it in a script, and add that to `files`"
        );
        if let Some(user) = &self.user {
            let plain = |part: &str| (1..=255).contains(&part.len()) && !part.contains(|c: char| c <= ' ' || c == ':');
            require!(
                user.splitn(2, ':').all(plain),
                "user",
                "{user:?} is not a user",
                "write a name or a number, such as \"nobody\" or \"1000:1000\""
            );
        }
        self.working_dir.iter().filter(|path| *path != "/").try_for_each(|path| check_path("working_dir", path))?;
        self.results.iter().try_for_each(|path| check_path("results", path))?;
        self.follow.iter().try_for_each(|path| check_path("follow", path))?;
        let count = self.follow.len();
        require!(
            count <= MAX_FOLLOWED_PATHS,
            "follow",
            "`follow` has {count} paths",
            "use at most {MAX_FOLLOWED_PATHS}, with `*`"
        );
        self.files.iter().try_for_each(|file| check_path("files", &file.path))?;
        for path in self.files.iter().map(|file| &file.path) {
            let is_inside = |folder: &&str| path.starts_with(folder);
            require!(
                !["/proc/", "/sys/", "/run/lockstep/"].iter().any(is_inside),
                "files",
                "{path:?} in `files` is in a folder that the kernel makes up",
                "put it elsewhere, and have the command bind-mount it there"
            );
        }
        let cpus = self.cpus;
        require!(
            (1..=MAX_CPUS).contains(&cpus),
            "cpus",
            "`cpus` cannot be {cpus}",
            "use a number from 1 to {MAX_CPUS}"
        );
        let caps = [
            ("memory", self.memory_bytes, MIN_MEMORY_BYTES),
            ("disk", self.disk_bytes, 0),
            ("output", self.output_bytes, 0),
        ];
        for (key, bytes, least) in caps {
            let (given, from) = (units::format_size(bytes), units::format_size(least));
            require!(
                (least..=MAX_CAP_BYTES).contains(&bytes),
                key,
                "`{key}` cannot be {given}",
                "use a size from {from} to 1TiB"
            );
        }
        Ok(())
    }
}

pub(crate) fn check_share(key: &'static str, name: &str, share: f64) -> Result<(), Invalid> {
    require!((0.0..=1.0).contains(&share), key, "`{name}` cannot be {share}", "use 0 to 1: 0.05 is 5%");
    Ok(())
}

pub(crate) fn check_member_count(count: usize) -> Result<(), Invalid> {
    require!(count <= MAX_MEMBERS, "count", "{count} members are too many", "a cluster has at most {MAX_MEMBERS}");
    Ok(())
}

pub(crate) fn check_branch_count(count: usize) -> Result<(), Invalid> {
    require!(count <= MAX_BRANCHES, "count", "{count} branches are too many", "an episode has at most {MAX_BRANCHES}");
    Ok(())
}

pub(crate) fn check_branch_name(name: &str, taken: &mut HashSet<String>) -> Result<(), Invalid> {
    check_name(name, MAX_NAME_BYTES)?;
    require!(taken.insert(name.to_owned()), "name", "two branches are named `{name}`", "rename one of them");
    Ok(())
}

/// An episode's or a branch's name becomes a folder's.
fn check_name(name: &str, most_bytes: usize) -> Result<(), Invalid> {
    require!(
        (1..=most_bytes).contains(&name.len())
            && !name.starts_with('.')
            && !name.contains(|c: char| c == '/' || c.is_control()),
        "name",
        "{name:?} cannot be the name of a folder of results",
        "set `name` to 1 to {most_bytes} bytes, with no `/` and no leading `.`"
    );
    Ok(())
}

pub(crate) fn check_duration(key: &'static str, ns: u64) -> Result<(), Invalid> {
    require!(ns <= MAX_DURATION_NS, key, "`{key}` is too long", "the longest duration is 3650d");
    Ok(())
}

pub(crate) fn check_path(key: &'static str, path: &str) -> Result<(), Invalid> {
    let plain = |part: &str| !matches!(part, "" | "." | "..") && part.len() <= 255 && !part.contains('\0');
    require!(
        path.len() < 4096 && path.strip_prefix('/').is_some_and(|rest| rest.split('/').all(plain)),
        key,
        "{path:?} in `{key}` is not a plain guest path",
        "write an absolute path below `/`, such as \"/app/data\", with no `.` or `..` parts"
    );
    Ok(())
}
