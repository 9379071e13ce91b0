//! The page's sessions that have signed out, so that no copy of their cookies works. A session goes by the date of its end.

use crate::{credentials::Shown, farm::leader::Leader, store::Write};
use lockstep_api::{Result, team::token_id};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const FOLDER: &str = "signed-out-1/";
/// For one token. Past that, its oldest sessions all count as signed out.
const MOST_LISTED: usize = 100;

#[derive(Default, Serialize, Deserialize)]
struct SignedOut {
    up_to_ns: u64,
    later_ns: BTreeSet<u64>,
}

fn key(shown: &Shown) -> String {
    match shown {
        Shown::Teams(token) => format!("{FOLDER}{}", token_id(token)),
        Shown::Operators => format!("{FOLDER}operator"),
    }
}

impl Leader {
    async fn signed_out(&self, shown: &Shown) -> Result<SignedOut> {
        Ok(self.store().get(&key(shown)).await?.unwrap_or_default())
    }

    pub(crate) async fn has_signed_out(&self, shown: &Shown, end_ns: u64) -> Result<bool> {
        let SignedOut { up_to_ns, later_ns } = self.signed_out(shown).await?;
        Ok(end_ns <= up_to_ns || later_ns.contains(&end_ns))
    }

    pub(crate) async fn sign_out(&self, shown: &Shown, end_ns: u64) -> Result<()> {
        static ALONE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let (_alone, mut all) = (ALONE.lock().await, self.signed_out(shown).await?);
        all.later_ns.insert(end_ns);
        if all.later_ns.len() > MOST_LISTED {
            all.up_to_ns = all.up_to_ns.max(all.later_ns.pop_first().unwrap_or(0));
        }
        self.journal.write([Write::put(key(shown), &all)]);
        self.journal.durable().await
    }
}
