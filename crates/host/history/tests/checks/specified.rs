//! Small random histories of the models without transactions get the verdict of a search of all orders.
//!
//! The search knows only what each operation does to a store that does one at a time.

use crate::judge;
use itertools::Itertools;
use lockstep_history::{Level, Level::*, Model, Verdict};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

/// With its result, which counts only if it is done.
#[derive(Clone, Debug, PartialEq)]
enum Act {
    Write(u32),
    Read(Option<u32>),
    Swap(u32, u32, bool),
    Add(u32),
    ReadSet(Vec<u32>),
    Enqueue(u32),
    Dequeue(Option<u32>),
    Drain(Vec<u32>),
    Send(u32, u32),
    Poll(u32, Vec<(u32, u32)>),
    Transfer(usize, i32),
    Balances([i32; 2]),
}
use Act::*;

#[derive(Clone, Debug)]
struct Operation {
    act: Act,
    outcome: &'static str,
    /// Whether a dequeue of unknown outcome says what it may have taken.
    is_named: bool,
    node: u32,
    call: usize,
    end: usize,
}

impl Operation {
    fn is_done(&self) -> bool {
        self.outcome == "ok"
    }
}

#[derive(Clone, Debug, Default)]
struct Store {
    /// The register's writes, the set, or the messages that wait.
    items: Vec<u32>,
    delivered: Vec<u32>,
    /// Each message with its offset, in their order.
    log: Vec<(u32, u32)>,
}

const MONEY: i32 = 4;

struct Search<'a> {
    all: &'a [Operation],
    level: Level,
}

impl Search<'_> {
    fn dequeued(&self, store: &Store, message: u32) -> Option<Store> {
        let mut store = store.clone();
        match store.items.iter().position(|it| *it == message) {
            Some(place) if place == 0 || self.level != Linearizable => store.delivered.push(store.items.remove(place)),
            None if self.level == AtLeastOnce && store.delivered.contains(&message) => {}
            _ => return None,
        }
        Some(store)
    }

    /// Whether no later read of its node takes its place, and it is the last of all or follows all writes.
    fn is_last_read(&self, read: &Operation) -> bool {
        let done = || self.all.iter().filter(|it| it.is_done());
        let is_read = |it: &&Operation| matches!(it.act, ReadSet(_) | Poll(..));
        let later = || done().filter(is_read).filter(|it| it.call > read.call);
        later().all(|it| it.node != read.node)
            && (later().count() == 0 || done().all(|it| is_read(&it) || it.end < read.call))
    }

    /// Those of a replica that had to have arrived by a read.
    fn settled(&self, read: &Operation) -> Vec<u32> {
        let earlier = self.all.iter().filter(|it| it.is_done() && it.end < read.call && self.is_last_read(read));
        let shown = |it: &Operation| match &it.act {
            Add(element) | Send(_, element) => vec![*element],
            ReadSet(seen) => seen.clone(),
            Poll(_, pairs) => pairs.iter().map(|pair| pair.0).collect(),
            _ => Vec::new(),
        };
        earlier.flat_map(shown).collect()
    }

    /// The stores that one step of an operation may leave, each with whether that was its last. A drain takes several.
    fn after(&self, it: &Operation, step: usize, store: &Store) -> Vec<(Store, bool)> {
        let with = |item: u32| Store { items: [&store.items[..], &[item]].concat(), ..store.clone() };
        let (held, is_strict) = (store.items.last().copied(), self.level == Linearizable);
        let same_if = |holds: bool| Vec::from_iter(holds.then(|| store.clone()));
        let any_dequeued = || store.items.iter().filter_map(|message| self.dequeued(store, *message));
        let stores = match (&it.act, it.is_done()) {
            (Write(new) | Add(new) | Enqueue(new), _) => vec![with(*new)],
            (Swap(old, new, true), true) | (Swap(old, new, _), false) => {
                Vec::from_iter((held == Some(*old)).then(|| with(*new)))
            }
            (Swap(old, _, false), true) => same_if(held != Some(*old)),
            (Read(seen), true) => same_if(held == *seen),
            (ReadSet(seen), true) => {
                let owed = if is_strict { store.items.clone() } else { self.settled(it) };
                let is_real = seen.iter().all_unique() && seen.iter().all(|it| store.items.contains(it));
                same_if(is_real && owed.iter().all(|it| seen.contains(it)))
            }
            (Dequeue(Some(message)), is_done) if is_done || it.is_named => {
                Vec::from_iter(self.dequeued(store, *message))
            }
            (Dequeue(_), true) => same_if(!is_strict || store.items.is_empty()),
            (Dequeue(_), false) => any_dequeued().collect(),
            (Drain(_), false) => return any_dequeued().map(|store| (store, false)).collect(),
            (Drain(messages), true) => match messages.get(step) {
                Some(message) => return Vec::from_iter(self.dequeued(store, *message).map(|store| (store, false))),
                None => same_if(!is_strict || store.items.is_empty()),
            },
            (Send(message, offset), is_done) => {
                // A store that may repeat a message can have put it at any further offsets.
                let polled = self.all.iter().flat_map(|it| if let Poll(_, pairs) = &it.act { &pairs[..] } else { &[] });
                let others = polled.filter(|pair| pair.1 == *message).map(|pair| pair.0);
                let offsets = others.chain([*offset]).unique().powerset().filter(|offsets| {
                    (offsets.len() == 1 || self.level == AtLeastOnce) && (!is_done || offsets.contains(offset))
                });
                let is_free = |own: &u32| store.log.iter().all(|it| if is_strict { it.0 < *own } else { it.0 != *own });
                let sent = |offsets: Vec<u32>| {
                    let log = store.log.iter().copied().chain(offsets.into_iter().map(|offset| (offset, *message)));
                    Store { log: log.sorted().collect(), ..store.clone() }
                };
                offsets.filter(|offsets| offsets.iter().all(is_free)).map(sent).collect()
            }
            (Poll(from, pairs), true) if pairs.is_empty() => same_if(match is_strict {
                true => store.log.iter().all(|it| it.0 < *from),
                false => self.settled(it).iter().all(|offset| offset < from),
            }),
            (Poll(_, pairs), true) => same_if(pairs.iter().all(|pair| store.log.contains(pair))),
            (Balances(seen), true) => same_if(seen.iter().sum::<i32>() == MONEY && seen.iter().all(|it| *it >= 0)),
            (Transfer(..), _) | (Read(_) | ReadSet(_) | Poll(..) | Balances(_), false) => same_if(true),
        };
        stores.into_iter().map(|store| (store, true)).collect()
    }

    /// No consumer has skipped a message, and none waits that was acknowledged before a drain.
    fn may_end(&self, store: &Store) -> bool {
        let done = || self.all.iter().filter(|it| it.is_done());
        done().all(|it| match &it.act {
            Poll(from, pairs) => store.log.iter().filter(|it| it.0 >= *from).take(pairs.len()).eq(pairs),
            Enqueue(message) if store.items.contains(message) => {
                !done().any(|drain| matches!(drain.act, Drain(_)) && it.end < drain.call)
            }
            _ => true,
        })
    }

    /// `steps` says how far each operation has come, unless it is over.
    fn has_order(&self, steps: &[Option<usize>], store: &Store) -> bool {
        let owed = || self.all.iter().zip(steps).filter(|(it, step)| it.is_done() && step.is_some()).map(|it| it.0);
        owed().count() == 0 && self.may_end(store)
            || self.all.iter().zip(steps).enumerate().any(|(nth, (it, step))| {
                let Some(step) = step.filter(|_| owed().all(|other| other.end > it.call)) else { return false };
                self.after(it, step, store).into_iter().any(|(store, is_over)| {
                    let mut steps = steps.to_vec();
                    steps[nth] = (!is_over).then_some(step + 1);
                    self.has_order(&steps, &store)
                })
            })
    }
}

/// What a store does, which now and then answers from an earlier state, or spoils an answer.
fn draw_act(luck: &mut StdRng, model: Model, new: u32, is_last: bool, states: &[Store]) -> (Act, Store) {
    let mut store = states[states.len() - 1].clone();
    let seen = if luck.random_ratio(1, 6) { states.choose(luck).unwrap().clone() } else { store.clone() };
    let (writes, small) = (!is_last && luck.random_ratio(3, 5), luck.random_range(0..3));
    let mut spoiled = |mut items: Vec<u32>| {
        let place = luck.random_range(0..items.len().max(1));
        match luck.random_range(0..16) {
            0..3 if !items.is_empty() => _ = items.remove(place),
            3 => items.reverse(),
            4 => items.push(luck.random_range(0..6)),
            _ => {}
        }
        items
    };
    let act = match model {
        Model::Register if writes && new.is_multiple_of(2) => Write(small),
        Model::Register if writes => Swap(small, new % 3, seen.items.last() == Some(&small)),
        Model::Register => Read(spoiled(seen.items).last().copied()),
        Model::Set if writes => Add(if new == 5 { small } else { new }),
        Model::Set => ReadSet(spoiled(seen.items.into_iter().unique().collect())),
        Model::Queue if writes => Enqueue(new),
        Model::Queue if is_last || small == 0 => Drain(spoiled(seen.items)),
        Model::Queue => Dequeue(spoiled(seen.items).first().copied()),
        Model::Log if writes => Send(new, seen.log.last().map_or(0, |last| last.0 + 1 + u32::from(small == 0))),
        Model::Log => {
            let (from, most) = if is_last { (0, 9) } else { (small, 1 + new as usize % 3) };
            let offsets = spoiled(seen.log.iter().map(|it| it.0).filter(|it| *it >= from).take(most).collect());
            let pair = |offset| seen.log.iter().copied().find(|it| it.0 == offset).unwrap_or((offset, small));
            Poll(from, offsets.into_iter().map(pair).collect())
        }
        _ if writes => Transfer(small as usize % 2, 1),
        _ => Balances([small as i32 - i32::from(new == 3), MONEY - small as i32 + i32::from(new == 3 || new == 6)]),
    };
    match &act {
        Write(new) | Add(new) | Enqueue(new) | Swap(_, new, true) => store.items.push(*new),
        Dequeue(message) => store.items.retain(|it| Some(*it) != *message),
        Drain(_) => store.items.clear(),
        Send(message, offset) => store.log = store.log.into_iter().chain([(*offset, *message)]).sorted().collect(),
        _ => {}
    }
    (act, store)
}

fn draw(luck: &mut StdRng, model: Model) -> Vec<Operation> {
    let (mut all, mut states) = (Vec::new(), vec![Store::default()]);
    let (count, spread) = (luck.random_range(3..=7), luck.random_range(1..40));
    for nth in 0..count {
        let is_last = nth == count - 1;
        let (act, store) = draw_act(luck, model, nth as u32, is_last, &states);
        let outcome = ["info", "fail", "ok"][if is_last { 2 } else { luck.random_range(0..9).min(2) }];
        states
            .extend((outcome == "ok" || luck.random_ratio(1, if outcome == "info" { 2 } else { 8 })).then_some(store));
        let at = 100 + 10 * nth + if is_last && luck.random() { 100 } else { 0 };
        let [call, end] = [at - luck.random_range(0..spread), at + luck.random_range(0..spread)];
        let (is_named, node) = (luck.random(), luck.random_range(0..2));
        all.push(Operation { act, outcome, is_named, node, call: 16 * call + nth, end: 16 * end + 8 + nth });
    }
    all
}

fn text_of(all: &[Operation]) -> String {
    let lines = all.iter().enumerate().flat_map(|(process, it)| {
        let (function, called, returned) = match &it.act {
            Write(new) => ("write", json!(new), json!(new)),
            Read(seen) => ("read", Value::Null, json!(seen)),
            Swap(old, new, _) => ("cas", json!([old, new]), json!([old, new])),
            Add(element) => ("add", json!(element), json!(element)),
            ReadSet(seen) => ("read", Value::Null, json!(seen)),
            Enqueue(message) => ("enqueue", json!(message), json!(message)),
            Dequeue(message) => ("dequeue", Value::Null, json!(message)),
            Drain(messages) => ("drain", Value::Null, json!(messages)),
            Send(message, offset) => ("send", json!(message), json!([offset, message])),
            Poll(from, pairs) => ("poll", json!(from), json!(pairs)),
            Transfer(from, amount) => {
                ("transfer", json!({"from": from, "to": 1 - from, "amount": amount}), Value::Null)
            }
            Balances([one, other]) => ("read", Value::Null, json!({"0": one, "1": other})),
        };
        let ended = if it.is_done() && matches!(it.act, Swap(.., false)) { "refused-cas" } else { function };
        let returned = if it.is_done() || it.is_named && function == "dequeue" { returned } else { called.clone() };
        [(it.call, "invoke", function, called), (it.end, it.outcome, ended, returned)].map(|(at, kind, f, value)| {
            (at, json!({"type": kind, "process": process, "node": it.node, "f": f, "value": value}))
        })
    });
    let open = json!({"type": "open", "model": "bank", "total": MONEY});
    let open = all.iter().any(|it| matches!(it.act, Balances(_))).then_some(open);
    open.into_iter().chain(lines.sorted_by_key(|(at, _)| *at).map(|(_, line)| line)).join("\n")
}

fn agrees(model: Model) {
    for &level in model.levels() {
        // By whether an order exists: how many failed, had no verdict, and passed.
        let mut counts = [[0; 3]; 2];
        for seed in 0..20_000 {
            let all = draw(&mut StdRng::seed_from_u64(seed), model);
            let steps = all.iter().map(|it| (it.outcome != "fail").then_some(0)).collect_vec();
            let (exists, text) = (Search { all: &all, level }.has_order(&steps, &Store::default()), text_of(&all));
            let judged = judge(&text, model, level);
            let (fails, is_sound) = (!judged.anomalies.is_empty(), judged.verdict == Verdict::Sound);
            assert!(!(exists && fails), "a false alarm at {level}, seed {seed}: {:?}\n{text}", judged.anomalies);
            assert!(exists || fails || !is_sound, "a false pass at {level}, seed {seed}\n{text}");
            counts[usize::from(exists)][if fails { 0 } else { 1 + usize::from(is_sound) }] += 1;
        }
        println!("{model} {level} {counts:?}");
        let [[failed, unfound, _], [_, doubted, passed]] = counts;
        assert!(failed > 1000 && failed > 3 * unfound && passed > 5000 && passed > doubted, "{level} {counts:?}");
    }
}

#[test]
fn registers() {
    agrees(Model::Register);
}

#[test]
fn sets() {
    agrees(Model::Set);
}

#[test]
fn queues() {
    agrees(Model::Queue);
}

#[test]
fn logs() {
    agrees(Model::Log);
}

#[test]
fn banks() {
    agrees(Model::Bank);
}
