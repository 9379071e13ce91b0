//! What one member has on its way on slow links. It goes by the sender's own times, so it is the same on any placement.

use lockstep_device::PACKET_OVERHEAD_BYTES;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, btree_map::Entry},
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    /// Each packet's arrival, receiver and size.
    packets: BinaryHeap<Reverse<(u64, u16, usize)>>,
    /// By receiver. A link that holds nothing has no entry.
    bytes: BTreeMap<u16, usize>,
    /// The receivers for which a packet has been dropped.
    pub has_dropped: BTreeSet<u16>,
}

impl Backlog {
    /// Returns what the link holds with the packet, if it held less than `most_bytes` before.
    pub fn admit(&mut self, to: u16, sent_ns: u64, arrival_ns: u64, bytes: usize, most_bytes: usize) -> Option<usize> {
        while let Some(&Reverse((_, to, gone))) = self.packets.peek().filter(|Reverse(it)| it.0 <= sent_ns) {
            self.packets.pop();
            if let Entry::Occupied(link) = self.bytes.entry(to).and_modify(|bytes| *bytes -= gone)
                && *link.get() == 0
            {
                link.remove();
            }
        }
        let held = Some(self.bytes.entry(to).or_default()).filter(|held| **held < most_bytes)?;
        *held += bytes + PACKET_OVERHEAD_BYTES;
        self.packets.push(Reverse((arrival_ns, to, bytes + PACKET_OVERHEAD_BYTES)));
        Some(*held)
    }

    pub fn adds_up(&self, most_bytes: usize) -> bool {
        let mut sums = BTreeMap::<u16, usize>::new();
        for &Reverse((_, to, bytes)) in &self.packets {
            sums.entry(to).and_modify(|sum| *sum = sum.saturating_add(bytes)).or_insert(bytes);
        }
        sums == self.bytes && sums.values().all(|bytes| *bytes <= most_bytes)
    }
}
