//! The one gate through which a history becomes [`Verdict::Sound`].
//!
//! A model says whether an order explains the history, and what each operation wrote and read. That proves something only
//! if a read saw a write, and if each key that held something at the last fault was read after it.

use crate::{
    Model, Verdict,
    history::{Id, NEVER, Operations, Outcome},
};

/// Why a model cannot say that an order explains all but the anomalies that it has found.
pub enum Doubt {
    Unproven(String),
    Unchecked(String),
}

impl Doubt {
    pub fn unless(holds: bool, why: &str) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self::Unproven(why.to_owned())) }
    }
}

/// How far into a key's writes an operation goes: the length of a list, or else 1 for any write.
pub type Reach = u32;

#[derive(Clone, Copy, Default)]
struct Key {
    /// The position at which its first write ended.
    written_since: Option<u32>,
    /// What it held at the last fault, and where the last write before that ended.
    held: Reach,
    held_since: u32,
    read_back: Reach,
    /// What its final reads saw, and where the last of them began.
    read_finally: Reach,
    final_call: u32,
}

pub struct Proof<'a> {
    operations: &'a Operations,
    last_fault_ns: Option<i64>,
    keys: Vec<Key>,
    saw_write: bool,
}

impl<'a> Proof<'a> {
    pub fn new(operations: &'a Operations) -> Self {
        Self { operations, last_fault_ns: operations.settling.faults.last_ns(), keys: Vec::new(), saw_write: false }
    }

    /// With whether the operation ended before the last fault. One that is not done proves and owes nothing.
    fn key(&mut self, key: usize, id: Id) -> Option<(&mut Key, bool)> {
        let operation = Some(&self.operations[id]).filter(|it| it.outcome == Outcome::Done)?;
        self.keys.resize(self.keys.len().max(key + 1), Key::default());
        Some((&mut self.keys[key], self.last_fault_ns.is_some_and(|last_ns| operation.end_ns <= last_ns)))
    }

    pub fn write(&mut self, key: usize, id: Id, reach: Reach) {
        let end = self.operations[id].end;
        let Some((key, is_early)) = self.key(key, id) else { return };
        key.written_since = Some(key.written_since.unwrap_or(NEVER).min(end));
        if is_early {
            (key.held, key.held_since) = (key.held.max(reach), key.held_since.max(end));
        }
    }

    /// For a read that may be stale, and so proves only what it shows of other operations' writes.
    pub fn read(&mut self, key: usize, id: Id, reach: Reach) {
        let operation = &self.operations[id];
        let Some((key, is_early)) = self.key(key, id) else { return };
        let reached = if is_early { &mut key.held } else { &mut key.read_back };
        *reached = reach.max(*reached);
        if operation.is_final {
            (key.read_finally, key.final_call) = (key.read_finally.max(reach), key.final_call.max(operation.call));
        }
        self.saw_write |= reach > 0;
    }

    /// For a read that is held to the writes before it, so that even an empty one counts. The key's writes come first.
    pub fn binding_read(&mut self, key: usize, id: Id, is_empty: bool) {
        let written_since = self.keys.get(key).and_then(|key| key.written_since);
        self.read(key, id, (!is_empty || written_since.is_some_and(|end| end < self.operations[id].call)).into());
    }

    pub fn verdict(self, model: Model, order: Result<(), Doubt>, name: impl Fn(usize) -> Option<String>) -> Verdict {
        // A workload cannot know of a fault that comes among its final reads, so they end the history of their keys.
        let is_unread =
            |key: &Key| key.read_back < key.held && (key.read_finally < key.held || key.final_call < key.held_since);
        let unread = self.keys.iter().position(is_unread).zip(self.last_fault_ns).map(|(key, last_ns)| {
            let key = name(key).map_or("it".to_owned(), |name| format!("its key {name}"));
            format!("what was written to {key} was not read back after the last fault, at {:.3}s", last_ns as f64 / 1e9)
        });
        verdict(model, order, self.saw_write, unread)
    }
}

/// A history with a clock of its own knows of no fault, and so has nothing `unread`.
pub fn verdict(model: Model, order: Result<(), Doubt>, saw_write: bool, unread: Option<String>) -> Verdict {
    let write = match model {
        Model::ListAppend => "an append",
        Model::RwRegister => "another transaction's write",
        Model::Bank => "the balances change after a transfer",
        Model::Register | Model::Set | Model::Queue | Model::Log => "a write",
    };
    match (order, unread) {
        (Err(Doubt::Unchecked(why)), _) => Verdict::Unchecked(why),
        (Err(Doubt::Unproven(why)), _) => Verdict::Unproven(why),
        _ if !saw_write => Verdict::Unproven(format!("no completed read of it saw {write}")),
        (_, Some(why)) => Verdict::Unproven(why),
        (Ok(()), None) => Verdict::Sound,
    }
}
