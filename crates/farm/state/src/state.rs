//! What the log adds up to. It does no I/O.

use crate::{Records, Write};
use lockstep_api::{FarmId, Position};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A position from before so many terms is taken on trust.
const TERMS_KEPT: usize = 1000;

/// The folder of the records that say which tokens are revoked. Every epoch carries them on.
pub const REVOCATIONS: &str = "revoked-1/";
/// Teams' tokens, by their hashes.
pub const TOKENS: &str = "tokens-1/";

/// The folder of hosts' records.
pub const HOSTS: &str = "host/";
/// The folder of the records that say where clusters are.
pub const CLUSTERS: &str = "cluster/";
/// These are true of machines, which no restore sets back. So the state knows which entry last changed each.
const DATED: [&str; 2] = [HOSTS, CLUSTERS];

/// A controller that would lead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub url: String,
    /// Names something that only one process holds at a time, so that its next holder need not wait out the lease.
    pub lock: u64,
    /// Names its own folder, over reboots and moves too.
    pub home: Option<u64>,
    /// Whether it writes entries while it is idle. One that expects no rival only looks for claims.
    pub renews: bool,
}

/// A claim if it names a leader, and a renewal if it has no writes either.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub farm: FarmId,
    /// Random for each term.
    pub nonce: u64,
    /// That of the entry before.
    pub after: u64,
    pub leader: Option<Candidate>,
    pub earlier_leases_are_over: bool,
    pub writes: Vec<Write>,
    #[serde(default)]
    pub date_us: u64,
    /// It is its term's last, and the leader has stopped answering.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resigns: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub farm: FarmId,
    /// The number of the snapshot that this history began with, when the farm was made, imported or restored.
    pub(crate) epoch: u64,
    /// The date of that.
    pub began_s: u64,
    /// What earlier epochs did until this date was given up then.
    #[serde(default)]
    pub(crate) gave_up_until_us: Option<u64>,
    /// An earlier release still took work at this date. What was done before it with another import has been given up.
    #[serde(default)]
    pub(crate) led_by_earlier_at_us: u64,
    /// The last entry, and the last that had writes.
    pub(crate) entry: u64,
    changed: u64,
    #[serde(default)]
    changed_at_us: u64,
    /// The claim and the nonce of the epoch's latest terms.
    terms: Vec<(u64, u64)>,
    /// The number of the last term. None is used twice, since objects are named by them.
    pub term: u64,
    pub leader: Option<Candidate>,
    pub(crate) earlier_leases_are_over: bool,
    /// The leader has resigned, and no earlier one can still answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_vacant: bool,
    pub records: Records,
    /// The entry that last changed each record in [`DATED`], in any epoch. Formats up to 6 had none.
    #[serde(default)]
    last_changes: BTreeMap<String, u64>,
}

impl State {
    pub fn new(farm: FarmId, term: u64, records: Records, began_s: u64) -> Self {
        let (epoch, gave_up_until_us, entry, changed, changed_at_us, terms, leader) = Default::default();
        Self {
            farm,
            epoch,
            began_s,
            gave_up_until_us,
            led_by_earlier_at_us: 0,
            entry,
            changed,
            changed_at_us,
            terms,
            term,
            leader,
            earlier_leases_are_over: true,
            is_vacant: false,
            records,
            last_changes: BTreeMap::new(),
        }
    }

    pub(crate) fn in_epoch(self, epoch: u64) -> Self {
        let keys =
            DATED.iter().flat_map(|folder| self.records.names(folder).map(move |name| format!("{folder}{name}")));
        let last_changes = keys.filter_map(|key| self.last_change(&key).map(|entry| (key, entry))).collect();
        let anew = Self::new(self.farm, self.term.max(epoch), self.records, self.began_s);
        Self { epoch, entry: epoch, changed: epoch, last_changes, ..anew }
    }

    /// The entry that last changed a host's or a cluster's record. One of an earlier format is as late as its state.
    fn last_change(&self, key: &str) -> Option<u64> {
        self.records.text(key).map(|_| self.last_changes.get(key).copied().unwrap_or(self.changed))
    }

    /// Takes a host's or a cluster's record from another state of the farm, if that has a later one.
    pub fn take_if_later(&mut self, key: String, other: &Self) {
        let later = other.last_change(&key).filter(|entry| Some(*entry) > self.last_change(&key));
        if let Some((entry, text)) = later.zip(other.records.text(&key)) {
            self.last_changes.insert(key.clone(), entry);
            self.records.apply([Write::Put(key, text.to_owned())]);
        }
    }

    /// Whether the farm has been restored since a host's or a cluster's record last changed.
    pub fn is_restored_since(&self, key: &str) -> bool {
        self.restored_at_s().is_some() && self.last_change(key).is_some_and(|entry| entry < self.epoch)
    }

    fn note_change(&mut self, write: &Write) {
        match write {
            Write::Put(key, _) if DATED.iter().any(|folder| key.starts_with(folder)) => {
                self.last_changes.insert(key.clone(), self.entry);
            }
            Write::Delete(key) => drop(self.last_changes.remove(key)),
            Write::Put(..) | Write::DeleteRange(_) => {}
        }
    }

    /// For an import. None of its own positions gets a date before this one.
    pub fn led_by_earlier_at(self, date_us: u64) -> Self {
        Self { led_by_earlier_at_us: date_us, changed_at_us: date_us, ..self }
    }

    pub fn restored_at_s(&self) -> Option<u64> {
        self.gave_up_until_us.map(|_| self.began_s)
    }

    /// That of the last term.
    pub fn nonce(&self) -> u64 {
        self.nonce_at(self.entry)
    }

    /// The entry that began the last term.
    pub(crate) fn claim(&self) -> Option<u64> {
        self.terms.last().map(|(claim, _)| *claim)
    }

    fn nonce_at(&self, entry: u64) -> u64 {
        self.terms.iter().rfind(|(claim, _)| *claim <= entry).map_or(0, |(_, nonce)| *nonce)
    }

    pub(crate) fn has(&self, entry: u64, nonce: u64) -> bool {
        let is_forgotten = self.terms.len() == TERMS_KEPT && entry < self.terms[0].0;
        (self.epoch..=self.entry).contains(&entry) && (is_forgotten || self.nonce_at(entry) == nonce)
    }

    /// Where it last changed.
    pub fn position(&self) -> Position {
        let (nonce, revocations) = (self.nonce_at(self.changed), self.records.names(REVOCATIONS).count() as u64);
        Position {
            farm: self.farm,
            epoch: self.epoch,
            entry: self.changed,
            nonce,
            date_us: self.changed_at_us,
            revocations,
        }
    }

    /// Whether it has all that the farm had there, or has been restored since.
    pub fn follows(&self, seen: Position) -> bool {
        // An earlier release's restore left only its second.
        let until_us = self.gave_up_until_us.unwrap_or((self.began_s + 1) * 1_000_000);
        seen.farm == self.farm
            && (seen.epoch < self.epoch && seen.date_us <= until_us
                || (1..self.led_by_earlier_at_us).contains(&seen.date_us)
                || seen.epoch == self.epoch && self.has(seen.entry, seen.nonce))
    }

    /// For a farm that has no log.
    pub fn begin_term_in_memory(&mut self) {
        (self.term, self.terms) = (self.term + 1, vec![(self.entry, rand::random())]);
    }

    pub(crate) fn is_followed_by(&self, entry: &Entry) -> bool {
        (entry.farm, entry.after) == (self.farm, self.nonce())
    }

    pub(crate) fn apply(&mut self, entry: Entry) {
        self.entry += 1;
        self.earlier_leases_are_over = entry.earlier_leases_are_over;
        self.is_vacant = entry.resigns && entry.earlier_leases_are_over;
        if entry.leader.is_some() {
            (self.term, self.leader) = (self.term + 1, entry.leader);
            self.terms.push((self.entry, entry.nonce));
            self.terms.drain(..self.terms.len().saturating_sub(TERMS_KEPT));
        }
        if !entry.writes.is_empty() {
            (self.changed, self.changed_at_us) = (self.entry, self.changed_at_us.max(entry.date_us));
            entry.writes.iter().for_each(|write| self.note_change(write));
            self.records.apply(entry.writes);
        }
    }
}
