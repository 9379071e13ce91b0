//! Says where each agent should get its next chunk of an upload. It does no I/O, and nothing of it is stored.
//!
//! Each source serves only a few chunks at once, so a slow one gets little to do, and the object store's turns go to the
//! chunks that nobody has.

use lockstep_api::swarm::{self, OFFER_LIFE, Progress, Spool, Transfer};
use rand::seq::IteratorRandom;
use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    task::Poll,
    time::Instant,
};

const PEER_TURNS: usize = 3;
const STORE_TURNS: usize = 8;
/// The store also serves a chunk that busy peers have, while it has fewer than this under way.
const STORE_SPARE_TURNS: usize = 2;

#[derive(Default)]
pub struct Swarms {
    /// By digest.
    copies: HashMap<String, HashMap<Spool, Copy>>,
    /// Each with its receiver, and when it no longer counts.
    under_way: Vec<(Transfer, Spool, Instant)>,
}

struct Copy {
    has: BTreeSet<usize>,
    /// What it has, or has been sent for.
    settled: BTreeSet<usize>,
    heard_at: Instant,
    /// It has not failed anyone since then.
    is_trusted: bool,
}

impl Swarms {
    pub fn hear(&mut self, digest: &str, progress: &Progress, now: Instant) {
        self.copies.retain(|_, copies| {
            copies.retain(|_, copy| now < copy.heard_at + OFFER_LIFE);
            !copies.is_empty()
        });
        let new = || Copy { has: BTreeSet::new(), settled: BTreeSet::new(), heard_at: now, is_trusted: true };
        let copy = self.copies.entry(digest.to_owned()).or_default().entry(progress.spool).or_insert_with(new);
        copy.has.extend(&progress.has);
        copy.settled.extend(&progress.has);
        copy.heard_at = now;
        self.under_way.retain(|(transfer, to, _)| *to != progress.spool || !copy.has.contains(&transfer.chunk));
        let failed = progress.failed.map(|failed| failed.address);
        for (_, copy) in self.copies.values_mut().flatten().filter(|(spool, _)| Some(spool.address) == failed) {
            copy.is_trusted = false;
        }
    }

    /// The next transfer to a spool that has been heard from. It is pending while every source is busy.
    pub fn next(
        &mut self,
        digest: &str,
        Progress { spool, bytes, is_only_with_peers, .. }: &Progress,
        now: Instant,
    ) -> Poll<Option<Transfer>> {
        let Some(copies) = self.copies.get_mut(digest).filter(|copies| copies.contains_key(spool)) else {
            return Poll::Ready(None);
        };
        let chunks = swarm::chunks(*bytes);
        let wanted: Vec<_> = (0..chunks.len()).filter(|chunk| !copies[spool].settled.contains(chunk)).collect();
        if wanted.is_empty() {
            return Poll::Ready(None);
        }
        self.under_way.retain(|(_, _, until)| now < *until);
        let mut turns: HashMap<Option<SocketAddr>, usize> = HashMap::new();
        let mut coming = BTreeSet::new();
        for (transfer, to, _) in &self.under_way {
            *turns.entry(transfer.from.map(|from| from.address)).or_default() += 1;
            coming.extend(copies.get(to).filter(|copy| copy.is_trusted).map(|_| transfer.chunk));
        }
        let turns = |source| turns.get(&source).copied().unwrap_or(0);
        let trusted = || copies.iter().filter(|(_, copy)| copy.is_trusted);
        let holders = |chunk: &usize| trusted().filter(|(_, copy)| copy.has.contains(chunk)).count();
        let random = &mut rand::rng();

        if *is_only_with_peers && wanted.iter().any(|chunk| holders(chunk) == 0) {
            return Poll::Ready(None);
        }
        let unseen = || wanted.iter().find(|chunk| !coming.contains(chunk) && holders(chunk) == 0);
        let from_store = |chunk: &usize| Transfer { chunk: *chunk, from: None };
        let mut transfer = (turns(None) < STORE_TURNS).then(unseen).flatten().map(from_store);
        if transfer.is_none() {
            let free = trusted().filter(|(peer, _)| turns(Some(peer.address)) < PEER_TURNS);
            let useful = free.filter(|(_, copy)| wanted.iter().any(|chunk| copy.has.contains(chunk)));
            transfer = useful.min_by_key(|(peer, _)| (turns(Some(peer.address)), rand::random::<u32>())).map(
                |(peer, copy)| {
                    let chunk = wanted.iter().filter(|chunk| copy.has.contains(chunk)).choose(random);
                    Transfer { chunk: *chunk.expect("it is useful"), from: Some(*peer) }
                },
            );
        }
        if transfer.is_none() && !is_only_with_peers && turns(None) < STORE_SPARE_TURNS {
            transfer = wanted.iter().choose(random).map(from_store);
        }
        let Some(transfer) = transfer else { return Poll::Pending };
        copies.entry(*spool).and_modify(|copy| _ = copy.settled.insert(transfer.chunk));
        self.under_way.push((transfer, *spool, now + swarm::patience(chunks[0].end) * 2));
        Poll::Ready(Some(transfer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNKS: usize = 100;

    /// Every transfer takes one step. It gives the steps, and how many chunks the store served.
    fn simulate(hosts: u16, has_dead_peer: bool) -> (usize, usize) {
        let (mut swarms, now, mut from_store) = (Swarms::default(), Instant::now(), 0);
        let spool = |host: u16| Spool { address: ([127, 0, 0, 1], host).into(), incarnation: 0, id: 0 };
        let new = |host| Progress {
            spool: spool(host),
            bytes: (CHUNKS as u64) << 22,
            has: Vec::new(),
            failed: None,
            is_only_with_peers: false,
        };
        if has_dead_peer {
            swarms.hear("file", &Progress { has: (0..CHUNKS).collect(), ..new(hosts) }, now);
        }
        let mut agents: Vec<_> = (0..hosts).map(new).collect();
        let mut steps = 0;
        while agents.iter().any(|agent| agent.has.len() < CHUNKS) {
            agents.iter().for_each(|agent| swarms.hear("file", agent, now));
            let before: HashMap<_, _> = agents.iter().map(|agent| (agent.spool, agent.has.clone())).collect();
            for index in (0..3 * agents.len()).map(|lane| (lane + steps * 7) % usize::from(hosts)) {
                let Poll::Ready(Some(Transfer { chunk, from })) = swarms.next("file", &agents[index], now) else {
                    continue;
                };
                let agent = &mut agents[index];
                assert!(!agent.has.contains(&chunk));
                agent.has.push(chunk);
                match from.and_then(|from| before.get(&from)) {
                    Some(has) => assert!(has.contains(&chunk)),
                    None => (from_store, agent.failed) = (from_store + 1, from.or(agent.failed)),
                }
            }
            steps += 1;
        }
        (steps, from_store)
    }

    #[test]
    fn twice_the_hosts_take_about_as_long_and_the_store_serves_few_copies() {
        for (hosts, has_dead_peer) in [(30, false), (60, false), (60, true)] {
            let (steps, from_store) = simulate(hosts, has_dead_peer);
            // One host alone could take no fewer than 34 steps.
            assert!(steps < 70 && from_store < 3 * CHUNKS, "{hosts} hosts: {steps} steps, {from_store} chunks");
        }
    }
}
