//! Whether a queue is linearizable, by the aspects of Henzinger, Sezgin and Vafeiadis (2013). If each message is delivered
//! once, an order exists just if none overtakes another, and nobody finds the queue empty while it certainly is not.

use super::{Kind, Message, Queue};
use crate::{
    history::{Id, NEVER, Operations, Outcome},
    judgement::{Anomalies, Example},
    proof::Doubt,
    value::{Atom, IndexMap, IndexSet},
};
use itertools::Itertools;

/// A message's time in the queue.
#[derive(Clone, Copy)]
struct Stay {
    message: Atom,
    enqueue: Id,
    /// With its position in what that operation returned.
    delivery: Option<(Id, usize)>,
    /// The positions between which it was certainly there.
    since: u32,
    until: u32,
}

/// Leaves out the messages that are `lost`, which have their own anomaly.
pub fn check(
    queue: &Queue,
    empties: &[Id],
    lost: &IndexSet<Atom>,
    operations: &Operations,
    found: &mut Anomalies,
) -> Result<(), Doubt> {
    let look = |anonymous: Option<Id>, found: &mut Anomalies| {
        let stay = |(&message, Message { enqueues, deliveries, taker }): (&Atom, &Message)| {
            let enqueue = *enqueues.iter().find(|id| operations[**id].outcome != Outcome::Failed)?;
            let delivery = deliveries.first().copied();
            let taker = delivery.map(|it| it.0).or(taker.iter().copied().chain(anonymous).min());
            let until = taker.map_or(NEVER, |id| operations[id].call);
            Some(Stay { message, enqueue, delivery, since: operations[enqueue].done_by(), until })
        };
        let stays = queue.messages.iter().filter(|(message, _)| !lost.contains(*message)).filter_map(stay);
        let stays = stays.sorted_by_key(|stay| stay.since).collect_vec();
        find_overtaking(queue, &stays, operations, found);
        find_false_emptiness(queue, &stays, empties, operations, found);
    };
    // An operation of unknown outcome that names no message may have taken any. No anomaly may rest on its not having done
    // so, and no pass on its having done so.
    let anonymous =
        [Kind::Dequeue, Kind::Drain].into_iter().flat_map(|kind| queue.with(kind, Outcome::Unknown, operations));
    let (anonymous, mut unexplained) = (anonymous.min(), Anomalies::default());
    look(anonymous, found);
    anonymous.into_iter().for_each(|_| look(None, &mut unexplained));
    Doubt::unless(unexplained.counts().is_empty(), "its order depends on what operations of unknown outcome have taken")
}

/// A message must not be delivered before one whose enqueuing was done when its own began.
fn find_overtaking(queue: &Queue, stays: &[Stay], operations: &Operations, found: &mut Anomalies) {
    let mut add = |own: &Stay, delivery: Id, other: &Stay| {
        found.add("reordering", || {
            let [first, second] = [own, other].map(|stay| operations.atoms.show(stay.message));
            let later = other.delivery.map(|(id, _)| (id, &second));
            let shown = [(delivery, &first), (other.enqueue, &second), (own.enqueue, &first)].into_iter().chain(later);
            let sentence = format!("{first} was delivered before {second}, though T2 ended before T3 began.");
            Example::new(shown.map(|(id, message)| queue.words(id, message)), sentence)
        });
    };
    let (mut earlier, mut latest) = (stays.iter().peekable(), None::<&Stay>);
    // By operation, the last in its answer of the earlier messages.
    let mut last_in = IndexMap::<Id, (usize, &Stay)>::default();
    for own in stays.iter().sorted_by_key(|stay| stay.enqueue) {
        while let Some(stay) = earlier.next_if(|stay| stay.since < operations[own.enqueue].call) {
            latest = latest.into_iter().chain([stay]).max_by_key(|stay| stay.until);
            if let Some((id, place)) = stay.delivery.filter(|it| last_in.get(&it.0).is_none_or(|last| last.0 < it.1)) {
                last_in.insert(id, (place, stay));
            }
        }
        let Some((delivery, place)) = own.delivery else { continue };
        let in_one_drain = last_in.get(&delivery).filter(|(last, _)| place < *last).map(|(_, stay)| *stay);
        let overtaken = latest.filter(|stay| operations[delivery].end < stay.until).or(in_one_drain);
        overtaken.into_iter().for_each(|other| add(own, delivery, other));
    }
}

fn find_false_emptiness(queue: &Queue, stays: &[Stay], empties: &[Id], operations: &Operations, found: &mut Anomalies) {
    // Each stay that outlasts all before it, with the position since which the queue has not been empty.
    let mut spans = Vec::<(&Stay, u32)>::new();
    // By drain, the position before which it cannot have had all its messages.
    let mut ready = IndexMap::<Id, u32>::default();
    for stay in stays {
        if let Some((id, _)) = stay.delivery.filter(|(id, _)| queue.kinds[*id as usize] == Kind::Drain) {
            let ready = ready.entry(id).or_default();
            *ready = operations[stay.enqueue].call.max(*ready);
        }
        if stay.since < stay.until && spans.last().is_none_or(|(last, _)| last.until < stay.until) {
            let goes_on = spans.last().filter(|(last, _)| stay.since < last.until);
            spans.push((stay, goes_on.map_or(stay.since, |(_, since)| *since)));
        }
    }
    for &id in empties {
        let (from, end) = (operations[id].call.max(ready.get(&id).copied().unwrap_or(0)), operations[id].end);
        let outlasting = spans.get(spans.partition_point(|(stay, _)| stay.until < end));
        let Some((stay, _)) = outlasting.filter(|(_, since)| *since < from && from < end) else { continue };
        found.add("stale-read", || {
            let message = operations.atoms.show(stay.message);
            let sentence =
                format!("T1 found the queue empty, though it held {message} or an earlier message throughout.");
            Example::new([queue.words(id, "nothing"), queue.words(stay.enqueue, &message)], sentence)
        });
    }
}
