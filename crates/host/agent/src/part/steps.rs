//! Replacing the guest of a member whose step has succeeded.

use super::{Books, Flow, Turns};

impl Turns {
    /// Call it at a stop.
    pub fn boot_next_machines(&mut self, books: &mut Books, now_ns: u64) -> Flow {
        for slot in books.world.end_due_machines(now_ns) {
            self.await_power_off(books, slot)?;
            self.check_files()?;
            self.seating.give_back(&self.slots)?;
            self.slots[slot].guest.end(&self.page)?;
            books.output.members[slot].console.end_lines(now_ns);
            books.world.clear_machine(slot);

            let host = books.host.clone();
            self.slots[slot] = self.launch(&host, &host.0.sandbox.sandbox_group()?, books, slot)?;
            books.world.members[slot].inbox.push(0, &host.0.telltales.message());
            books.recorder.begin_machine(&mut books.world, slot, now_ns);
            self.take_in_surveys(&host, &mut books.world, slot)?;
            books.world.power_on(slot, now_ns);
        }
        Ok(())
    }
}
