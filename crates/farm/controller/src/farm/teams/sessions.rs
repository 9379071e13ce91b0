//! The page's sessions that have signed out, so that no copy of their cookies works. A session goes by the date of its end.

use crate::{
    credentials::Shown,
    farm::{date, leader::Leader},
    store::Write,
};
use lockstep_api::{Result, team::token_id};
use lockstep_state::Records;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

const FOLDER: &str = "signed-out-1/";
/// For one token. Past that, its oldest sessions all count as signed out.
const MOST_LISTED: usize = 100;

#[derive(Default, Serialize, Deserialize)]
struct SignedOut {
    up_to_ns: u64,
    later_ns: BTreeSet<u64>,
}

impl SignedOut {
    fn add(&mut self, end_ns: u64) {
        self.later_ns.insert(end_ns);
        if self.later_ns.len() > MOST_LISTED {
            self.up_to_ns = self.up_to_ns.max(self.later_ns.pop_first().unwrap_or(0));
        }
    }
}

fn key(shown: &Shown) -> String {
    match shown {
        Shown::Teams(token) => format!("{FOLDER}{}", token_id(token)),
        Shown::Operators => format!("{FOLDER}operator"),
    }
}

/// Gives a backup's records the sign-outs of those that they replace.
pub(super) fn keep_sign_outs(records: &mut Records, replaced: &Records) -> Result<()> {
    for (name, mut all) in replaced.all::<SignedOut>(FOLDER)? {
        let key = format!("{FOLDER}{name}");
        let own: SignedOut = records.get(&key)?.unwrap_or_default();
        all.up_to_ns = all.up_to_ns.max(own.up_to_ns);
        own.later_ns.into_iter().for_each(|end_ns| all.add(end_ns));
        records.apply([Write::put(key, &all)]);
    }
    Ok(())
}

impl Leader {
    async fn signed_out(&self, shown: &Shown) -> Result<SignedOut> {
        Ok(self.store().get(&key(shown)).await?.unwrap_or_default())
    }

    pub(crate) async fn has_signed_out(&self, shown: &Shown, end_ns: u64) -> Result<bool> {
        let SignedOut { up_to_ns, later_ns } = self.signed_out(shown).await?;
        Ok(end_ns <= up_to_ns || later_ns.contains(&end_ns))
    }

    /// A lost store takes its sign-outs with it, so a restore ends every session that began before it.
    pub(crate) fn has_restored_since(&self, began: Duration) -> bool {
        // The date of the machine that restored it may be ahead, and is rounded down.
        let leads_since = date().saturating_sub(self.since.elapsed());
        self.journal.state().restored_at_s().is_some_and(|at_s| began < leads_since.min(Duration::from_secs(at_s + 1)))
    }

    pub(crate) async fn sign_out(&self, shown: &Shown, end_ns: u64) -> Result<()> {
        static ALONE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let (_alone, mut all) = (ALONE.lock().await, self.signed_out(shown).await?);
        all.add(end_ns);
        self.journal.write([Write::put(key(shown), &all)]);
        self.journal.durable().await
    }
}
