//! The places where programs loop with no calls. A run can be replayed only if it knows them from its boot.

use crate::{Store, store::Write};
use lockstep_api::{Record, Result, link};
use lockstep_episode::{Episode, Member};
use lockstep_record::CounterSite;
use std::collections::HashMap;

const FOLDER: &str = "counters/v1/";
/// These bound the store, and how often one episode is started again.
const MAX_PROGRAMS: usize = 10_000;
const MAX_SITES: usize = 32;

/// By program. A counter slows its loop, so one in a shared interpreter or library is not given to other commands.
#[derive(Default)]
pub struct Counters(HashMap<String, Vec<CounterSite>>);

fn program(member: &Member) -> String {
    blake3::hash(&link::encode(&(&member.command, &member.image, &member.files))).to_hex()[..32].to_owned()
}

impl Counters {
    pub async fn load(store: &Store) -> Result<Self> {
        Ok(Self(store.all(FOLDER).await?.into_iter().collect()))
    }

    /// A queued episode starts again for a new site, as long as that would be kept.
    pub fn for_launch(&self, episode: &Episode, is_queued: bool) -> link::Counters {
        let of_member = |member| self.0.get(&program(member)).cloned().unwrap_or_default();
        let known: Vec<_> = episode.members.iter().map(of_member).collect();
        let has_room = self.0.len() < MAX_PROGRAMS && known.iter().all(|sites| sites.len() < MAX_SITES);
        link::Counters { known, may_start_again: is_queued && has_room }
    }

    pub fn learn(&mut self, episode: &Episode, record: &Record) -> Vec<Write> {
        let mut writes = Vec::new();
        for member in record.members.iter().filter(|member| !member.counters_learned.is_empty()) {
            let Some(program) = episode.members.get(usize::from(member.index)).map(program) else { continue };
            if self.0.len() < MAX_PROGRAMS {
                let sites = self.0.entry(program.clone()).or_default();
                let room = MAX_SITES.saturating_sub(sites.len());
                let new: Vec<_> = member.counters_learned.iter().filter(|site| !sites.contains(site)).collect();
                sites.extend(new.into_iter().take(room));
                sites.sort();
                writes.push(Write::put(format!("{FOLDER}{program}"), sites));
            }
        }
        writes
    }
}
