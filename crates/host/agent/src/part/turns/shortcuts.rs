//! The agent's books of the post, by which members pass each other packets within a window.

use lockstep_device::ClusterPage;
use lockstep_world::{Lookaheads, Routes, World};
use std::ops::Range;

pub const WARPED_IN_FLIGHT: &str = "a guest broke the terms of its turn: a warp past a packet in flight";

#[derive(Default)]
pub struct Shortcuts {
    /// How often the links had changed when the page's routes were written.
    routed: Option<u64>,
    /// By member, as the page's lookaheads go.
    zones: Vec<usize>,
    /// When the packets that waited on slow links as the last window began were to be in flight.
    pub flights_ns: Vec<Range<u64>>,
    /// By slot, the number below which a member has collected its letters of the last window.
    collected: Vec<u64>,
}

impl Shortcuts {
    /// Comes before a window. Returns the first time at which the agent has to act.
    pub fn prepare(&mut self, world: &mut World, page: &ClusterPage, now_ns: u64) -> u64 {
        self.collected.clear();
        self.collected.resize(world.members.len(), 0);
        if self.routed.replace(world.switch.changes()) != Some(world.switch.changes()) {
            let (Routes { classes, routes }, Lookaheads { zones, rows_ns }) =
                (world.switch.routes(), world.switch.lookaheads());
            (0..)
                .zip(classes)
                .for_each(|(member, classes)| page.post.set_address(member, world.slot_of(member), classes));
            routes.into_iter().for_each(|(classes, route)| page.post.set_route(classes, route));
            page.window.set_lookaheads(&rows_ns);
            self.zones = zones;
        }
        self.flights_ns.clear();
        world.give_packets_early(now_ns, &mut self.flights_ns)
    }

    pub fn zone(&self, member: u16) -> usize {
        self.zones.get(usize::from(member)).copied().unwrap_or(0)
    }

    pub fn note_collected(&mut self, slot: usize, below: u64) {
        self.collected[slot] = below;
    }

    /// Whether the letter with this number has reached its receiver.
    pub fn is_collected(&self, slot: usize, letter: u64) -> bool {
        self.collected.get(slot).is_some_and(|below| letter < *below)
    }
}
