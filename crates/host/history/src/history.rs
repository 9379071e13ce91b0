//! One history: pairs each call with its outcome, and has its model look at both.

use crate::{
    Faults, Judgement, Level, Model, Settings, Verdict,
    availability::{self, Settling},
    bank::Bank,
    judgement::Anomalies,
    log::Logs,
    proof::{Doubt, Proof},
    queue::Queue,
    register::Registers,
    set::Set,
    transactions::{Cells, Lists},
    value::{Atom, Atoms, IndexMap, IndexSet, Value, clipped},
};
use itertools::Itertools;
use lockstep_record::history::HistoryReport;

/// This keeps every count of operations, steps and edges within 32 bits.
pub const MAX_OPERATIONS: usize = 50_000_000;
/// The default. The drivers' library waits as long before its last reads.
const SETTLES_WITHIN: f64 = 30.0;
/// The position of an end that never came.
pub const NEVER: u32 = u32::MAX;

/// The fields of one line. A field that is `nil` counts as absent.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    whole: Value<'a>,
    pub history: Option<Value<'a>>,
    pub instance: Option<Value<'a>>,
    kind: Option<&'a str>,
    pub function: Option<&'a str>,
    pub key: Option<Value<'a>>,
    pub value: Option<Value<'a>>,
    member: Option<Value<'a>>,
    process: Option<Value<'a>>,
    node: Option<Value<'a>>,
    error: Option<Value<'a>>,
    time: Option<i64>,
    is_final: bool,
    /// The last field that is neither an operation's nor a setting.
    stray: Option<Value<'a>>,
}

impl<'a> Line<'a> {
    pub fn new(whole: Value<'a>) -> Self {
        let [mut history, mut instance, mut key, mut value, mut member, mut process, mut node, mut error] = [None; 8];
        let (mut kind, mut function, mut time, mut is_final, mut stray) = (None, None, None, false, None);
        for (name, field) in whole.entries().into_iter().flatten().filter(|(_, field)| !field.is_nil()) {
            match name.text().unwrap_or_default() {
                "type" => kind = field.text(),
                "f" => function = field.text(),
                "value" => value = Some(field),
                "process" => process = Some(field),
                "time" => time = field.integer(),
                "final" => is_final = field.is_true(),
                "key" => key = Some(field),
                "node" => node = Some(field),
                "error" => error = Some(field),
                "member" => member = Some(field),
                "instance" => instance = Some(field),
                "lockstep_history" => history = Some(field),
                "index" | "model" | "level" | "recovers_within" | "settles_within" | "total" => {}
                _ => stray = Some(name),
            }
        }
        Self {
            whole,
            history,
            instance,
            kind,
            function,
            key,
            value,
            member,
            process,
            node,
            error,
            time,
            is_final,
            stray,
        }
    }

    /// A list that is absent is empty.
    pub fn list(value: Option<Value<'a>>) -> Result<impl Iterator<Item = Value<'a>>, String> {
        let items = value.filter(|it| !it.is_nil()).map(|it| it.items().ok_or_else(|| expected("a list", it)));
        Ok(items.transpose()?.into_iter().flatten())
    }

    pub fn unknown_function(&self, known: &str) -> String {
        format!("its `f` is {:?}, and the model has {known}", clipped(self.function.unwrap_or_default()))
    }
}

pub fn expected(what: &str, found: Value) -> String {
    format!("{what} was expected in place of {}", clipped(&found.to_string()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// It certainly took no effect.
    Failed,
    /// It may take effect at any time after its call, or never.
    Unknown,
}

/// An operation's position in the order of calls.
pub type Id = u32;

pub struct Operation {
    /// The positions of its lines, which alone say what came before what.
    pub call: u32,
    pub end: u32,
    pub call_ns: i64,
    pub end_ns: i64,
    /// Its positions among the clients and the nodes.
    pub client: u32,
    node: u32,
    pub outcome: Outcome,
    /// It changed something, or would have if it were done.
    pub is_write: bool,
    /// It is one of the reads with which a workload ends.
    pub is_final: bool,
}

impl Operation {
    /// The position by which it has certainly taken effect.
    pub fn done_by(&self) -> u32 {
        if self.outcome == Outcome::Done { self.end } else { NEVER }
    }
}

/// What every model's operations have.
#[derive(Default)]
pub struct Operations {
    pub all: Vec<Operation>,
    pub atoms: Atoms,
    /// By member and process, each with the operation that it waits for.
    pub clients: IndexMap<[Option<Atom>; 2], Option<Id>>,
    nodes: IndexSet<Option<Atom>>,
    errors: IndexMap<Id, Atom>,
    last_write_end: u32,
    pub has_times: bool,
    pub settling: Settling,
}

impl std::ops::Index<Id> for Operations {
    type Output = Operation;

    fn index(&self, id: Id) -> &Operation {
        &self.all[id as usize]
    }
}

impl Operations {
    pub fn client(&self, id: Id) -> Option<String> {
        let (parts, _) = self.clients.get_index(self[id].client as usize)?;
        parts
            .iter()
            .flatten()
            .map(|part| self.atoms.show(*part))
            .reduce(|member, process| format!("{member}/{process}"))
    }

    pub fn node(&self, id: Id) -> Option<String> {
        self.nodes[self[id].node as usize].map(|node| self.atoms.show(node))
    }

    pub fn error(&self, id: Id) -> Option<String> {
        self.errors.get(&id).map(|error| self.atoms.show(*error))
    }

    /// Of reads that are done, in any order: the last, and each node's last that began once all writes had ended.
    /// A client stands for a node that has no name. The last comes first.
    pub fn last_reads(&self, reads: impl Iterator<Item = Id>) -> Vec<Id> {
        let mut by_node = IndexMap::<_, Id>::default();
        for id in reads {
            let node = self.nodes[self[id].node as usize].ok_or(self[id].client);
            by_node.entry(node).and_modify(|last| *last = id.max(*last)).or_insert(id);
        }
        let lasts = by_node.into_values().sorted().rev().enumerate();
        lasts.filter(|(nth, id)| *nth == 0 || self[*id].call > self.last_write_end).map(|(_, id)| id).collect()
    }

    /// The commonest first.
    fn commonest_errors(&self) -> Vec<(String, u64)> {
        let mut counts = IndexMap::<Atom, u64>::default();
        self.errors.values().for_each(|error| *counts.entry(*error).or_default() += 1);
        counts.sort_by(|_, one, _, other| other.cmp(one));
        counts.into_iter().take(3).map(|(error, count)| (self.atoms.show(error), count)).collect()
    }
}

/// What a model does with operations.
pub trait Checker {
    /// Takes the call of the next operation, and says whether it writes.
    fn call(&mut self, line: &Line, atoms: &mut Atoms) -> Result<bool, String>;

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, atoms: &mut Atoms) -> Result<(), String>;

    /// Whether an operation that was called as a write has ended with no change.
    fn is_refused(&self, _: Id) -> bool {
        false
    }

    /// Adds the anomalies that it finds, and tells `proof` what was written and read.
    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt>;

    /// Of a key that `proof` was told of.
    fn key_name(&self, _: usize, _: &Operations) -> Option<String> {
        None
    }
}

pub struct History {
    given: Settings,
    /// What its `open` lines say.
    own: Option<Settings>,
    /// From the first operation on.
    checker: Option<Box<dyn Checker>>,
    operations: Operations,
    positions: u32,
}

impl History {
    pub fn new(given: Settings) -> Self {
        Self { given, own: None, checker: None, operations: Operations::default(), positions: 0 }
    }

    fn settings(&self) -> Settings {
        self.given.or(self.own.unwrap_or_default())
    }

    pub fn take(&mut self, line: &Line) -> Result<(), String> {
        let outcome = match line.kind {
            _ if line.process.and_then(Value::text) == Some("nemesis") => return Ok(()),
            Some("invoke") => None,
            Some("ok") => Some(Outcome::Done),
            Some("fail") => Some(Outcome::Failed),
            Some("info") => Some(Outcome::Unknown),
            Some("open") => return self.open(line),
            Some("check") => return Ok(()),
            _ => return Err("its `type` must be invoke, ok, fail or info".to_owned()),
        };
        let checker = match &mut self.checker {
            Some(checker) => checker,
            None => self.checker.insert(checker_of(self.settings())?),
        };
        let Operations { all, atoms, clients, nodes, errors, last_write_end, has_times, .. } = &mut self.operations;
        let client = clients.entry([line.member, line.process].map(|part| part.map(|part| atoms.of(part))));
        let (place, awaited) = (client.index() as u32, client.or_default());
        let (position, at_ns) = (self.positions, line.time.unwrap_or(self.positions.into()));
        *has_times = line.time.is_some() && (*has_times || position == 0);
        self.positions += 1;
        let node = nodes.insert_full(line.node.map(|node| atoms.of(node))).0 as u32;
        let Some(outcome) = outcome else {
            if all.len() >= MAX_OPERATIONS {
                return Err(format!("it has over {MAX_OPERATIONS} operations"));
            }
            // A client that was started again never learns how its last operation ended.
            *awaited = Some(all.len() as Id);
            let (is_write, outcome) = (checker.call(line, atoms)?, Outcome::Unknown);
            let (call, call_ns, end_ns, is_final) = (position, at_ns, at_ns, line.is_final);
            all.push(Operation { call, end: NEVER, call_ns, end_ns, client: place, node, outcome, is_write, is_final });
            return Ok(());
        };
        let id = awaited.take().ok_or("an operation ends that its process has not invoked")?;
        let operation = &mut all[id as usize];
        (operation.end, operation.end_ns, operation.outcome) = (position, at_ns, outcome);
        operation.node = if line.node.is_some() { node } else { operation.node };
        errors.extend(line.error.map(|error| (id, atoms.of(error))));
        checker.end(id, outcome, line, atoms)?;
        operation.is_write &= !checker.is_refused(id);
        if operation.is_write && outcome == Outcome::Done {
            *last_write_end = position;
        }
        Ok(())
    }

    fn open(&mut self, line: &Line) -> Result<(), String> {
        let mut own: Settings = serde_json::from_str(&line.whole.to_string()).map_err(|error| error.to_string())?;
        if let Some(name) = line.stray {
            return Err(expected("model, level, recovers_within, settles_within or total", name));
        }
        own.level = Some(own.model_and_level()?.1);
        let earlier = self.own.unwrap_or(own);
        if own.or(earlier) != earlier.or(own) {
            return Err("it is opened twice with different settings".to_owned());
        }
        self.own = Some(own.or(earlier));
        Ok(())
    }

    pub fn judge(mut self, name: &str, faults: Faults) -> Judgement {
        self.operations.settling =
            Settling { seconds: self.settings().settles_within.unwrap_or(SETTLES_WITHIN), faults };
        let (settings, operations, mut found) = (self.settings(), &self.operations, Anomalies::default());
        let (model, level): (Model, Level) = match settings.model_and_level() {
            Ok(both) => both,
            Err(why) => return Judgement::unchecked(name, why),
        };
        let count = |outcome| operations.all.iter().filter(|it| it.outcome == outcome).count() as u64;
        let [done, failed, unknown] = [Outcome::Done, Outcome::Failed, Outcome::Unknown].map(count);
        let verdict = match self.checker {
            Some(mut checker) if done > 0 => {
                let mut proof = Proof::new(operations);
                let order = checker.check(operations, &mut found, &mut proof);
                let recovery = settings
                    .recovers_within
                    .map_or(Ok(()), |seconds| availability::check_recovery(operations, faults, seconds, &mut found));
                proof.verdict(model, order.and(recovery), |key| checker.key_name(key, operations))
            }
            _ => Verdict::idle(),
        };
        let report = HistoryReport {
            name: name.to_owned(),
            model: model.to_string(),
            level: level.to_string(),
            done,
            failed,
            unknown,
            errors: operations.commonest_errors(),
            anomalies: found.counts(),
            periods: availability::periods(operations),
        };
        Judgement { report, anomalies: found.describe(name, operations), verdict }
    }
}

fn checker_of(settings: Settings) -> Result<Box<dyn Checker>, String> {
    let (model, level) = settings.model_and_level()?;
    Ok(match model {
        Model::Register => Box::new(Registers::default()),
        Model::ListAppend => Box::new(Lists::new(level)),
        Model::RwRegister => Box::new(Cells::new(level)),
        Model::Log => Box::new(Logs::new(level)),
        Model::Set => Box::new(Set::new(level)),
        Model::Queue => Box::new(Queue::new(level)),
        Model::Bank => Box::new(Bank::new(settings.total)),
    })
}
