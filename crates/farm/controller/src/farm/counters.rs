//! The places where programs loop with no calls. A run can be replayed only if it knows them from its boot.

use crate::{Config, store::Write};
use lockstep_api::{Record, Result, link};
use lockstep_episode::{Episode, Member};
use lockstep_record::CounterSite;
use std::{collections::HashMap, fs, path::PathBuf};

const FOLDER: &str = "counters/v1/";
/// Past this, all is forgotten and learned again.
const MAX_PROGRAMS: usize = 10_000;
/// It bounds how often one episode is started again.
const MAX_SITES: usize = 32;

#[derive(Default)]
pub struct Counters {
    by_program: HashMap<String, Vec<CounterSite>>,
    /// It has a file for each program. Losing one costs only time, so errors there are ignored.
    cache: Option<PathBuf>,
}

/// A counter slows its loop and shows on the clock, so one in a shared interpreter is not given to other commands, and
/// what charged runs learn does not change the runs that a seed names.
fn program(episode: &Episode, member: &Member) -> String {
    let identity = (&member.command, &member.image, &member.files, episode.computing);
    blake3::hash(&link::encode(&identity)).to_hex()[..32].to_owned()
}

impl Counters {
    pub async fn load(config: &Config) -> Result<Self> {
        let cache = config.cache.as_ref().map(|cache| cache.join(FOLDER));
        Ok(Self { by_program: config.store.all(FOLDER).await?.into_iter().collect(), cache })
    }

    fn of(&self, program: &str) -> Vec<CounterSite> {
        let cached = || serde_json::from_slice(&fs::read(self.cache.as_ref()?.join(program)).ok()?).ok();
        self.by_program.get(program).cloned().or_else(cached).unwrap_or_default()
    }

    /// A queued episode starts again for a new site, as long as that would be kept.
    pub fn for_launch(&self, episode: &Episode, is_queued: bool) -> link::Counters {
        let known: Vec<_> = episode.members.iter().map(|member| self.of(&program(episode, member))).collect();
        link::Counters { may_start_again: is_queued && known.iter().all(|sites| sites.len() < MAX_SITES), known }
    }

    pub fn learn(&mut self, episode: &Episode, record: &Record) -> Vec<Write> {
        let mut writes = Vec::new();
        for learner in record.members.iter().filter(|member| !member.counters_learned.is_empty()) {
            let Some(member) = episode.members.get(usize::from(learner.index)) else { continue };
            if self.by_program.len() >= MAX_PROGRAMS {
                self.by_program.clear();
                writes.push(Write::delete_under(FOLDER));
            }
            let program = program(episode, member);
            let mut sites = self.of(&program);
            let new: Vec<_> = learner.counters_learned.iter().filter(|site| !sites.contains(site)).collect();
            sites.extend(new.into_iter().take(MAX_SITES.saturating_sub(sites.len())));
            sites.sort();
            if let Some(cache) = &self.cache {
                let _ = fs::create_dir_all(cache)
                    .and_then(|()| fs::write(cache.join(&program), serde_json::to_vec(&sites)?));
            }
            writes.push(Write::put(format!("{FOLDER}{program}"), &sites));
            self.by_program.insert(program, sites);
        }
        writes
    }
}
