//! What members' kernels send each other while one runs a command in another. It arrives at stops, so it replays.

use super::World;
use lockstep_device::ToGuest;

impl World {
    /// Every shard hears of each batch.
    pub(super) fn pass_to_peer(&mut self, from: u16, to: u16, sent_ns: u64, bytes: &[u8], now_ns: u64) {
        match [from, to].map(|member| self.life(member).is_on_since(sent_ns)) {
            [true, true] => {
                self.relaying.extend([(from, to), (to, from)]);
                self.tell(to, now_ns, &ToGuest::FromPeer { from, bytes });
            }
            [true, false] => self.tell(from, now_ns, &ToGuest::PeerLost { member: to }),
            [false, _] => {}
        }
    }

    /// A member has lost power.
    pub(super) fn end_relays(&mut self, member: u16, now_ns: u64) {
        let pairs = Vec::from_iter(self.relaying.extract_if(.., |pair| pair.0 == member || pair.1 == member));
        for (_, peer) in pairs.into_iter().filter(|(_, peer)| *peer != member) {
            self.tell(peer, now_ns, &ToGuest::PeerLost { member });
        }
    }

    pub(super) fn tell(&mut self, member: u16, now_ns: u64, message: &ToGuest) {
        if let Some(slot) = self.slot_of(member) {
            self.boot_if_due(slot, now_ns);
            self.members[slot].inbox.push(now_ns, message);
        }
    }
}
