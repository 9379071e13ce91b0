//! A simulated store of lists and its clients, which writes their history as Jepsen would.

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::HashMap, io::Write};

const CLIENTS: usize = 10;
const BUSY_KEYS: usize = 10;
const APPENDS_PER_KEY: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Store {
    /// A transaction runs at one moment.
    Atomic,
    /// So it does, but one that only reads gets the state of a while ago.
    LaggingReplica,
    /// It reads the state at its start, and fails if another has since appended to a key that it appends to.
    Snapshots,
    /// Each step sees what is committed by then. An append locks its key.
    Locks,
    /// The same, but reads also see what the lock's holder has appended.
    DirtyReads,
    /// Each append takes effect at once.
    Unlocked,
    /// It is atomic, but now and then a list loses its last element.
    Forgetful,
}

struct Step {
    key: u64,
    appends: Option<u32>,
    read: Option<Vec<u32>>,
}

struct Transaction {
    steps: Vec<Step>,
    taken: usize,
    began: u64,
    /// Whether it has committed, once it is over.
    ended: Option<bool>,
}

#[derive(Default)]
struct Key {
    /// Each element with when it was committed.
    list: Vec<(u32, u64)>,
    holder: Option<usize>,
    uncommitted: Vec<u32>,
}

struct Simulation {
    store: Store,
    luck: StdRng,
    now: u64,
    keys: HashMap<u64, Key>,
    /// Each with how many appends it has been given.
    busy: [(u64, u32); BUSY_KEYS],
    last_key: u64,
}

impl Simulation {
    fn draw(&mut self) -> Transaction {
        let count = self.luck.random_range(1..=4);
        let step = |_| {
            let (key, appends) = &mut self.busy[self.luck.random::<u32>().trailing_zeros() as usize % BUSY_KEYS];
            if *appends == APPENDS_PER_KEY {
                self.last_key += 1;
                (*key, *appends) = (self.last_key, 0);
            }
            let is_append: bool = self.luck.random();
            *appends += u32::from(is_append);
            Step { key: *key, appends: is_append.then_some(*appends), read: None }
        };
        Transaction { steps: (0..count).map(step).collect(), taken: 0, began: self.now, ended: None }
    }

    /// Says whether the transaction may go on.
    fn step(&mut self, client: usize, transaction: &mut Transaction) -> bool {
        let is_read_only = transaction.steps.iter().all(|step| step.appends.is_none());
        let until = match self.store {
            Store::Snapshots => transaction.began,
            Store::LaggingReplica if is_read_only => self.now.saturating_sub(100),
            _ => self.now,
        };
        let step = &mut transaction.steps[transaction.taken];
        transaction.taken += 1;
        let key = self.keys.entry(step.key).or_default();
        match step.appends {
            Some(element) if self.store == Store::Unlocked => key.list.push((element, self.now)),
            Some(_) if key.list.last().is_some_and(|last| last.1 > until) => return false,
            Some(_) if *key.holder.get_or_insert(client) != client => return false,
            Some(element) => key.uncommitted.push(element),
            None => {
                let committed = key.list.iter().filter(|it| it.1 <= until).map(|it| it.0);
                let sees_more = key.holder == Some(client) || self.store == Store::DirtyReads;
                step.read = Some(committed.chain(key.uncommitted.iter().copied().filter(|_| sees_more)).collect());
            }
        }
        true
    }

    fn advance(&mut self, client: usize, transaction: &mut Transaction) {
        let is_atomic = matches!(self.store, Store::Atomic | Store::LaggingReplica | Store::Forgetful);
        let left = transaction.steps.len() - transaction.taken;
        let goes_on = (0..if is_atomic { left } else { left.min(1) }).all(|_| self.step(client, transaction));
        if goes_on && !is_atomic && left > 0 {
            return;
        }
        let commits = goes_on && (self.store == Store::Unlocked || self.luck.random_ratio(49, 50));
        for step in &transaction.steps {
            if let Some(key) = self.keys.get_mut(&step.key).filter(|key| key.holder == Some(client)) {
                key.holder = None;
                key.list.extend(key.uncommitted.drain(..).filter(|_| commits).map(|element| (element, self.now)));
            } else if self.store == Store::Forgetful && self.luck.random_ratio(1, 100) {
                self.keys.entry(step.key).or_default().list.pop();
            }
        }
        transaction.ended = Some(commits);
    }
}

fn write_line(out: &mut impl Write, kind: &str, process: usize, now: u64, steps: &[Step]) -> std::io::Result<()> {
    write!(out, r#"{{"index":{now},"time":{},"type":"{kind}","process":{process},"f":"txn","value":["#, now * 100_003)?;
    for (nth, Step { key, appends, read }) in steps.iter().enumerate() {
        out.write_all(if nth > 0 { b"," } else { b"" })?;
        match appends {
            Some(element) => write!(out, r#"["append",{key},{element}]"#)?,
            None => write!(out, r#"["r",{key},{}]"#, serde_json::to_string(&read.as_ref().filter(|_| kind == "ok"))?)?,
        }
    }
    out.write_all(b"]}\n")
}

/// One in a hundred transactions has an unknown outcome.
pub fn write_history(store: Store, seed: u64, transactions: usize, out: &mut impl Write) -> std::io::Result<()> {
    let (luck, busy) = (StdRng::seed_from_u64(seed), std::array::from_fn(|key| (key as u64, 0)));
    let mut simulation = Simulation { store, luck, now: 0, keys: HashMap::new(), busy, last_key: BUSY_KEYS as u64 };
    let (mut clients, mut left) = (Vec::from_iter((0..CLIENTS).map(|process| (process, None))), transactions);
    while left > 0 || clients.iter().any(|(_, open)| open.is_some()) {
        simulation.now += 1;
        let client = simulation.luck.random_range(0..CLIENTS);
        let (process, open) = &mut clients[client];
        match open {
            None if left == 0 => {}
            None => {
                left -= 1;
                write_line(out, "invoke", *process, simulation.now, &open.insert(simulation.draw()).steps)?;
            }
            Some(transaction @ Transaction { ended: None, .. }) => simulation.advance(client, transaction),
            Some(Transaction { ended: Some(commits), steps, .. }) => {
                let is_unknown = simulation.luck.random_ratio(1, 100);
                let kind = if is_unknown { "info" } else { ["fail", "ok"][usize::from(*commits)] };
                write_line(out, kind, *process, simulation.now, steps)?;
                (*process, *open) = (*process + CLIENTS * usize::from(is_unknown), None);
            }
        }
    }
    out.flush()
}
