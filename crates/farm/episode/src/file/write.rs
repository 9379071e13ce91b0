//! Writes resolved episodes and faults back as text that reads to the same value.

use super::vars::{BRACE, escape};
use crate::{
    Action, Computing, Episode, FORMAT_VERSION, Fault, Member, Restart, Source, Warp,
    units::{format_date, format_duration, format_size},
};
use std::collections::BTreeMap;
use toml::Value;

/// How a written file begins, by which that may be larger than a typed one.
pub const HEADING: &str = "# Spelled out by Lockstep";

/// The format version of a file that Lockstep wrote. Before version 3 the heading named none.
pub fn written_version(text: &str) -> Option<u32> {
    match text.strip_prefix(HEADING)?.split_once('.')?.0 {
        "" => Some(2),
        rest => rest.strip_prefix(", in format ")?.parse().ok(),
    }
}

/// The keys of a table that differ from their defaults, in the order in which people write them.
#[derive(Default)]
pub struct Keys(Vec<String>);

impl Keys {
    pub fn set(&mut self, key: &str, value: impl Into<Value>) {
        self.0.push(format!("{key} = {}", value.into()));
    }

    pub fn set_if(&mut self, wanted: bool, key: &str, value: impl Into<Value>) {
        if wanted {
            self.set(key, value);
        }
    }

    pub fn set_some(&mut self, key: &str, value: Option<impl Into<Value>>) {
        value.into_iter().for_each(|value| self.set(key, value));
    }

    /// For a choice among words.
    pub fn set_word(&mut self, key: &str, word: Option<impl serde::Serialize>) {
        self.set_some(key, word.map(|word| Value::try_from(word).expect("it is a word")));
    }

    pub fn set_table(&mut self, key: &str, fill: impl FnOnce(&mut Self)) {
        let mut inner = Self::default();
        fill(&mut inner);
        self.0.push(format!("{key} = {{ {} }}", inner.0.join(", ")));
    }

    pub fn set_member(&mut self, key: &str, member: u16, members: &[String]) {
        self.set(key, members[usize::from(member)].as_str());
    }

    fn begin(&mut self, table: &str) {
        self.0.push(format!("\n[[{table}]]"));
    }

    fn member(&mut self, member: &Member) {
        self.begin("member");
        self.machine(member);
        for step in &member.steps {
            self.begin("member.step");
            self.set_if(!step.is_kept, "keep", false);
            self.0.push("[member.step.machine]".to_owned());
            self.machine(&step.machine);
        }
    }

    fn machine(&mut self, member: &Member) {
        let default = Member::new("", [""]);
        self.set("name", member.name.as_str());
        // Without it, a reader would take numbered members for a table.
        self.set_if(member.table != member.name || member.name.ends_with('0'), "table", member.table.as_str());
        self.set_some("zone", member.zone.clone());
        let command = Vec::from_iter(member.command.iter().map(|word| escape(word)));
        self.set_if(!command.is_empty(), "command", command);
        let env = BTreeMap::from_iter(member.env.iter().map(|(name, value)| (name.clone(), escape(value))));
        self.set_if(!env.is_empty(), "env", env);
        self.set_some("working_dir", member.working_dir.clone());
        self.set_some("user", member.user.clone());
        self.set_some("image", member.image.as_ref().map(location));
        let mut files = toml::Table::new();
        for file in &member.files {
            let mut path = escape(&file.path);
            // Several entries may be laid at one path, and the later one wins.
            while files.contains_key(&path) {
                path.push('/');
            }
            files.insert(path, location(&file.source));
        }
        self.set_if(!files.is_empty(), "files", files);
        self.set_if(!member.results.is_empty(), "results", member.results.clone());
        let on_failure = Vec::from_iter(member.on_failure.iter().map(|word| escape(word)));
        self.set_if(!on_failure.is_empty(), "on_failure", on_failure);
        self.set_if(member.cpus != default.cpus, "cpus", i64::from(member.cpus));
        self.set_if(!member.follow.is_empty(), "follow", member.follow.clone());
        self.set_if(member.memory_bytes != default.memory_bytes, "memory", format_size(member.memory_bytes));
        self.set_if(member.disk_bytes != default.disk_bytes, "disk", format_size(member.disk_bytes));
        self.set_if(member.output_bytes != default.output_bytes, "output", format_size(member.output_bytes));
        self.set_if(member.start_ns > 0, "start", format_duration(member.start_ns));
        self.set_if(member.verdict, "verdict", true);
        self.set_if(member.may_crash, "may_crash", true);
        self.set_if(member.restart != Restart::No, "restart", member.restart.to_string());
        self.set_if(member.strace, "strace", true);
        self.set_if(member.has_stages, "stages", true);
        self.set_if(member.bystander, "bystander", true);
        let (roles, actions) = (member.roles.clone(), member.actions.clone());
        let mut own = Member { roles, actions, ..default };
        own.aiming_words_mut().for_each(|word| *word = escape(word));
        self.set_if(!own.roles.is_empty(), "roles", Value::try_from(&own.roles).expect("it is plain data"));
        self.set_if(!own.actions.is_empty(), "actions", Value::try_from(&own.actions).expect("it is plain data"));
        self.set_some("image_name", member.image_name.clone());
        self.set_some("service", member.service.as_ref().map(|it| Value::try_from(it).expect("it is plain data")));
    }

    fn faults(&mut self, table: &str, faults: &[Fault], members: &[String]) {
        for fault in faults {
            self.begin(table);
            self.set("at", format_duration(fault.at_ns));
            fault.write(self, members);
            self.set_some(if fault.is_end { "ends" } else { "id" }, fault.id.map(i64::from));
            self.set_if(!fault.is_awaited(), "optional", true);
            self.set_if(fault.drawn, "drawn", true);
            self.set_some("overlap", fault.overlap.map(i64::from));
        }
    }
}

fn location(source: &Source) -> Value {
    match source {
        Source::Local(path) => escape(&path.to_string_lossy()).into(),
        Source::Stored(digest) => Source::packed_path(digest).to_string_lossy().as_ref().into(),
    }
}

impl Action {
    /// The action as [`Episode::parse_fault`] reads it. It must be valid for these members, and so not aimed.
    pub fn to_line(&self, members: &[String]) -> String {
        let mut keys = Keys::default();
        self.write(&mut keys, members);
        keys.0.join(", ")
    }
}

impl Fault {
    /// Its action and its aim, as [`Episode::parse_fault_line`] reads them. It must be valid for these members.
    pub fn to_line(&self, members: &[String]) -> String {
        let mut keys = Keys::default();
        self.write(&mut keys, members);
        keys.0.join(", ")
    }
}

impl Episode {
    /// A valid episode as a file, with every member and random fault spelled out.
    pub fn to_toml(&self) -> String {
        let (mut keys, names) = (Keys::default(), self.member_names());
        keys.0.push(format!("{HEADING}, in format {}.", self.upgraded_from.unwrap_or(FORMAT_VERSION)));
        keys.set("name", self.name.as_str());
        keys.set("limit", format_duration(self.limit_ns));
        keys.set_some("patience", self.patience_ns.map(format_duration));
        keys.set_some("real_limit", self.real_limit_ns.map(format_duration));
        keys.0.extend(self.seed.map(|seed| format!("seed = {seed}")));
        keys.set_some("date", self.date_ns.map(format_date));
        keys.set_if(self.computing == Computing::Free, "computing", "free");
        match self.warp {
            Warp::Jump => {}
            Warp::Off => keys.set("warp", "off"),
            Warp::Slack { slack_ns } => {
                keys.set("warp", "slack");
                keys.set("slack", format_duration(slack_ns));
            }
        }
        keys.set_if(self.latency_ns > 0, "latency", format_duration(self.latency_ns));
        let row = |row: &BTreeMap<_, _>| {
            BTreeMap::from_iter(row.clone().into_iter().map(|(to, ns)| (to, format_duration(ns))))
        };
        let zones = BTreeMap::from_iter(self.zones.iter().map(|(zone, its)| (zone.clone(), row(its))));
        keys.set_if(!zones.is_empty(), "zones", zones);
        keys.set_some("spread", self.spread.map(i64::from));
        keys.set_some("cores", self.cores.map(i64::from));
        keys.set_if(self.guest_faults, "guest_faults", true);
        keys.set_if(self.pcap, "pcap", true);
        keys.set_if(!self.mute.is_empty(), "mute", self.mute.clone());
        let setup = self.after_setup.then(|| "setup_complete".to_owned());
        keys.set_some("fork_at", setup.or(self.fork_at_ns.map(format_duration)));
        keys.set_some("setup_wait", self.setup_wait_ns.map(format_duration));
        keys.set_some("duration", self.duration_ns.map(format_duration));
        keys.set_if(self.default_duration, "default_duration", true);
        let mut members = Keys::default();
        self.members.iter().for_each(|member| members.member(member));
        if members.0.iter().any(|line| line.contains(&format!("{{{BRACE}}}"))) {
            keys.set_table("vars", |vars| vars.set(BRACE, "{"));
        }
        for fork in &self.as_branch {
            keys.begin("as_branch");
            keys.set("at", format_duration(fork.at_ns));
            keys.set("name", fork.name.as_str());
            keys.set_if(fork.after_faults > 0, "after_faults", i64::from(fork.after_faults));
            keys.set_if(fork.unnamed, "unnamed", true);
            if let Some(draws) = &fork.draws {
                keys.set(
                    "draws",
                    toml::Table::from_iter(
                        draws.iter().map(|(member, count)| (member.clone(), count.cast_signed().into())),
                    ),
                );
            }
            keys.0.extend(fork.seed.map(|seed| format!("seed = {seed}")));
        }
        keys.0.extend(members.0);
        keys.faults("fault", &self.faults, &names);
        for branch in &self.branches {
            keys.begin("branch");
            keys.set("name", branch.name.as_str());
            keys.set_if(branch.trunk > 0, "trunk", i64::from(branch.trunk));
            keys.faults("branch.fault", &branch.faults, &names);
        }
        keys.0.join("\n") + "\n"
    }
}
