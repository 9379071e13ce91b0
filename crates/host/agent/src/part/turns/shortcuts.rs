//! The agent's books of the post, by which members pass each other packets within a window.

use lockstep_device::{Post, Route};
use lockstep_world::World;

pub const WARPED_IN_FLIGHT: &str = "a guest broke the terms of its turn: a warp past a packet in flight";

#[derive(Default)]
pub struct Shortcuts {
    /// How often the links had changed when the page's routes were written.
    routed: Option<u64>,
    /// By slot, the number below which a member has collected its letters of the last window.
    collected: Vec<u64>,
}

impl Shortcuts {
    /// Comes before a window.
    pub fn prepare(&mut self, world: &World, post: &Post) {
        self.collected.clear();
        self.collected.resize(world.members.len(), 0);
        if self.routed.replace(world.switch.changes()) != Some(world.switch.changes()) {
            for (slot, member) in world.members.iter().enumerate() {
                (0..world.plan.homes.len() as u16)
                    .for_each(|to| post.set_route(slot, to, world.route(member.record.index, to)));
            }
        }
    }

    pub fn note_collected(&mut self, slot: usize, below: u64) {
        self.collected[slot] = below;
    }

    /// Whether the letter with this number has reached its receiver. `None` means that its link has no post.
    pub fn is_collected(&self, route: Route, letter: u64) -> Option<bool> {
        let Route::Post(slot) = route else { return None };
        Some(letter < *self.collected.get(slot)?)
    }
}
