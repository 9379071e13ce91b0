//! Searching for an order of a register's operations, in two ways.
//!
//! Porcupine goes depth first, which is often lucky however many operations overlap. A *sweep* goes through the returns in
//! time and keeps all explanations side by side, so its memory does not grow with the history, and it never goes back.

use super::{
    model::{Need, Register, Rigour, Search, State, Step, Way},
    operation::Operation,
};
use porcupine_rs::{Model, check_operations};
use std::{collections::BTreeMap, marker::PhantomData};

/// About the memory that Porcupine's search may take.
const DEPTH_FIRST_BYTES: usize = 256 << 20;
/// What a step of it costs beside the set of operations that it remembers.
const STEP_BYTES: usize = 256;
/// The work of a sweep, in the bytes that it goes through.
const SWEEP_BYTES: usize = 8 << 30;
/// About the memory that a sweep may take.
const SWEEP_HELD_BYTES: usize = 256 << 20;

/// Whether the operations were linearizable at `until_ns`, or `None` if that is too hard to tell.
///
/// The bounds count steps and not time, so every host gives the same answer.
pub fn is_linearizable(operations: &[Operation], until_ns: i64) -> Option<bool> {
    let register = &Register::new(operations, until_ns);
    let search = Search::new(register, Rigour::Frugal(4), DEPTH_FIRST_BYTES);
    let rigours = [Rigour::Generous, Rigour::Frugal(1), Rigour::Frugal(4), Rigour::Frugal(32), Rigour::Exact];
    let mut rigours = rigours.into_iter().filter(|rigour| register.is_uncertain() || *rigour == Rigour::Exact);
    search.conclude(depth_first(register, &search)).or_else(|| rigours.find_map(|rigour| sweep_with(register, rigour)))
}

pub fn sweep_with(register: &Register, rigour: Rigour) -> Option<bool> {
    let search = Search::new(register, rigour, SWEEP_BYTES);
    search.conclude(sweep(register, &search).is_ok())
}

/// A time before which the operations are surely linearizable. Most often they are not from then on.
pub fn sound_until_ns(operations: &[Operation]) -> i64 {
    let register = &Register::new(operations, i64::MAX);
    sweep(register, &Search::new(register, Rigour::Frugal(1), SWEEP_BYTES)).err().unwrap_or(i64::MAX)
}

#[derive(Clone)]
struct DepthFirst<'a>(PhantomData<&'a ()>);

impl<'a> Model for DepthFirst<'a> {
    type State = State;
    /// With what taking it costs.
    type Op = (Step, usize, &'a Search<'a>);
    type Metadata = ();

    fn init() -> State {
        State { called: 0, ways: vec![Way::default()] }
    }

    fn step(state: &State, &(step, bytes, search): &Self::Op) -> (bool, State) {
        let (called, ways) = match step {
            Step::Call(rank) if rank == state.called => (rank + 1, state.ways.clone()),
            Step::Call(_) => (state.called, Vec::new()),
            Step::Certain(need, after) => {
                (state.called, search.prune(search.meet(&state.ways, state.called, need, after), state.called))
            }
        };
        (!ways.is_empty() && search.spend(bytes + 16 * ways.len()), State { called, ways })
    }
}

fn depth_first(register: &Register, search: &Search) -> bool {
    let bytes = STEP_BYTES + register.steps.len() / 8;
    let steps = register.steps.iter().map(|&(call_time, return_time, step)| porcupine_rs::Operation::<DepthFirst> {
        client_id: None,
        call_time,
        return_time,
        op: (step, bytes, search),
        metadata: None,
    });
    check_operations(&steps.collect::<Vec<_>>())
}

/// An operation that has been called and is yet to return.
#[derive(Clone, Copy)]
struct Open {
    bit: u128,
    return_ns: i64,
    need: Need,
    after: Option<u32>,
}

/// The explanations so far, by which of the open operations have taken effect in them.
type Front = BTreeMap<u128, Vec<Way>>;

/// Fails with the time of the return that it could not explain.
fn sweep(register: &Register, search: &Search) -> Result<(), i64> {
    let (mut steps, mut open, mut called) = (register.steps.iter().peekable(), Vec::<Open>::new(), 0);
    let mut front = Front::from([(0, vec![Way::default()])]);
    let mut now_ns = i64::MIN;
    while !front.is_empty() {
        let first = open.iter().min_by_key(|it| it.return_ns).copied();
        match (steps.next_if(|(call_ns, ..)| first.is_none_or(|first| *call_ns <= first.return_ns)), first) {
            (Some((.., Step::Call(_))), _) => called += 1,
            (Some(&(_, return_ns, Step::Certain(need, after))), _) => {
                let taken = open.iter().fold(0, |taken, it| taken | it.bit);
                let Some(bit) = 1u128.checked_shl(taken.trailing_ones()) else {
                    search.give_up();
                    break;
                };
                open.push(Open { bit, return_ns, need, after });
            }
            (None, Some(first)) => {
                front = pass_return(front, first.bit, &open, called, search);
                open.retain(|it| it.bit != first.bit);
                now_ns = first.return_ns;
            }
            (None, None) => return Ok(()),
        }
    }
    Err(now_ns)
}

/// Has the operation with this bit take effect, after any of the other open ones.
fn pass_return(before: Front, returns: u128, open: &[Open], called: usize, search: &Search) -> Front {
    // An operation that changes nothing loses nothing by taking effect as soon as it can.
    let add = |front: &mut Front, done: u128, way: Way| {
        let free = open.iter().filter(|it| it.after.is_none() && it.need.is_met_by(way.value));
        front.entry(free.fold(done, |done, it| done | it.bit)).or_default().push(way);
    };
    let (mut pending, mut after, mut held_bytes) = (Front::new(), Front::new(), 0);
    before.into_iter().for_each(|(done, ways)| ways.into_iter().for_each(|way| add(&mut pending, done, way)));
    // A set comes after all its subsets, so each is whole when its turn comes.
    while let Some((done, ways)) = pending.pop_first() {
        let ways = search.prune(ways, called);
        if !search.spend(STEP_BYTES * ways.len()) || held_bytes > SWEEP_HELD_BYTES {
            search.give_up();
            return Front::new();
        } else if done & returns != 0 {
            after.insert(done & !returns, ways);
            continue;
        }
        for next in open.iter().filter(|it| done & it.bit == 0) {
            for way in search.meet(&ways, called, next.need, next.after) {
                held_bytes += way.bytes();
                search.spend(way.bytes());
                add(&mut pending, done | next.bit, way);
            }
        }
    }
    after
}
