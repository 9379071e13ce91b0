//! Which member of each group is due first, in time that grows with the logarithm of their number.
//!
//! Each group has a tournament tree. Its leaves are its members' due times, and each other node has the earlier of its
//! two children's. In a tree of `n` leaves the root is node 1, and the leaves are the nodes from `n` on.

use crate::{NEVER, word::Word};
use core::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub(crate) struct Ranking<const SLOTS: usize, const GROUPS: usize> {
    /// The roots again, side by side, so that a look at all of them touches few cache lines.
    firsts_ns: [Word; GROUPS],
    /// Where each group's members begin in `slots`, and how many they are.
    groups: [[Word; 2]; GROUPS],
    nodes: [[Word; 2]; SLOTS],
    slots: [Word; SLOTS],
}

/// A member as [`Ranking::arrange`] finds it.
pub(crate) struct Entrant<'a> {
    pub group: usize,
    pub due_ns: u64,
    /// It is told its node here.
    pub leaf: &'a Word,
}

impl<const SLOTS: usize, const GROUPS: usize> Ranking<SLOTS, GROUPS> {
    /// The agent calls this, so no index here comes unchecked from the page.
    pub fn arrange<'a>(&self, slots: Range<usize>, groups: usize, entrant: impl Fn(usize) -> Entrant<'a>) {
        let (mut counts, mut starts, mut placed) = ([0; GROUPS], [0; GROUPS], [0; GROUPS]);
        slots.clone().for_each(|slot| counts[entrant(slot).group % GROUPS] += 1);
        (1..groups).for_each(|group| starts[group] = starts[group - 1] + counts[group - 1]);
        let tree = |group: usize| self.nodes[starts[group]..][..counts[group]].as_flattened();
        for slot in slots {
            let Entrant { group, due_ns, leaf } = entrant(slot);
            let group = group % GROUPS;
            if let Some(node) = tree(group).get(counts[group] + placed[group]) {
                node.set(due_ns);
                leaf.set((counts[group] + placed[group]) as u64);
                self.slots[starts[group] + placed[group]].set(slot as u64);
                placed[group] += 1;
            }
        }
        for group in 0..groups {
            let tree = tree(group);
            (1..counts[group]).rev().for_each(|at| tree[at].set(tree[2 * at].get().min(tree[2 * at + 1].get())));
            self.firsts_ns[group].set(tree.get(1).map_or(NEVER, Word::get));
            self.groups[group][0].set(starts[group] as u64);
            self.groups[group][1].set(counts[group] as u64);
        }
    }

    #[inline]
    fn tree(&self, group: usize) -> &[Word] {
        let [start, count] = &self.groups[group];
        self.nodes[start.size()..][..count.size()].as_flattened()
    }

    #[inline]
    pub fn set(&self, group: usize, leaf: usize, mut due_ns: u64) {
        let (tree, mut at) = (self.tree(group), leaf);
        while tree[at].get() != due_ns {
            tree[at].set(due_ns);
            if at <= 1 {
                return self.firsts_ns[group].set(due_ns);
            }
            (due_ns, at) = (due_ns.min(tree[at ^ 1].get()), at / 2);
        }
    }

    #[inline]
    pub fn first_ns(&self, group: usize) -> u64 {
        self.firsts_ns[group].get()
    }

    /// The group must have a member.
    #[inline]
    pub fn first_slot(&self, group: usize) -> usize {
        let (tree, mut at) = (self.tree(group), 1);
        while let Some([left, right]) = tree.get(2 * at..2 * at + 2) {
            at = 2 * at + usize::from(right.get() < left.get());
        }
        self.slots[self.groups[group][0].size() + at - tree.len() / 2].size()
    }

    /// When the first of a member's fellows is due.
    #[inline]
    pub fn first_beside_ns(&self, group: usize, leaf: usize) -> u64 {
        let (tree, mut at, mut first_ns) = (self.tree(group), leaf, NEVER);
        while at > 1 {
            (first_ns, at) = (first_ns.min(tree[at ^ 1].get()), at / 2);
        }
        first_ns
    }

    /// How many of a group are due before this time, up to `most`.
    #[inline]
    pub fn count_before(&self, group: usize, before_ns: u64, most: usize) -> usize {
        let (tree, mut at, mut count) = (self.tree(group), 1, 0);
        while count < most {
            let is_early = tree.get(at).is_some_and(|node| node.get() < before_ns);
            if is_early && 2 * at < tree.len() {
                at *= 2;
                continue;
            }
            count += usize::from(is_early);
            // On to the right child of the nearest node that was left by its left one.
            at = (at >> at.trailing_ones()) + 1;
            if at == 1 {
                break;
            }
        }
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;
    use proptest::{collection::vec, prelude::*};

    fn due_ns() -> impl Strategy<Value = u64> {
        prop_oneof![4 => 0..20u64, 1 => Just(NEVER), 1 => Just(1 << 60)]
    }

    proptest! {
        #[test]
        fn it_answers_as_a_look_at_every_member_would(
            mut members in vec((0..3usize, due_ns()), 1..40),
            changes in vec((0..40usize, due_ns()), 1..30),
        ) {
            // SAFETY: it is made of atomic integers.
            let (ranking, leaves): (Ranking<40, 4>, [Word; 40]) = unsafe { core::mem::zeroed() };
            let entrant = |slot: usize| Entrant { group: members[slot].0, due_ns: members[slot].1, leaf: &leaves[slot] };
            ranking.arrange(0..members.len(), 3, entrant);
            for (slot, due_ns) in changes {
                let slot = slot % members.len();
                let (group, leaf) = (members[slot].0, leaves[slot].size());
                members[slot].1 = due_ns;
                ranking.set(group, leaf, due_ns);
                let others = (0..members.len()).filter(|other| *other != slot && members[*other].0 == group);
                let others_ns = Vec::from_iter(others.map(|other| members[other].1));
                let first_beside_ns = others_ns.iter().copied().fold(NEVER, u64::min);
                assert_eq!(ranking.first_beside_ns(group, leaf), first_beside_ns);
                assert_eq!(ranking.first_ns(group), first_beside_ns.min(due_ns));
                assert_eq!(members[ranking.first_slot(group)], (group, ranking.first_ns(group)));
                let earlier = others_ns.iter().filter(|other_ns| **other_ns < due_ns).count();
                assert_eq!(ranking.count_before(group, due_ns, 5), earlier.min(5));
            }
        }
    }
}
