//! A farm whose store cannot be written: reading it, and committing to its log alone.

use super::recovery::{caught_up, filled_gap, identify, idle_since};
use crate::{
    Objects, Store,
    objects::{Changes, Lineage},
    store::Head,
};
use lockstep_api::{ErrorKind, Result};

/// How much of its log a copy of a store has.
pub struct Preview {
    name: String,
    log: u64,
    last: u64,
    /// The next leader will replay what is added, and no log that the store is known to have had can take its place.
    pub may_commit: bool,
}

/// A copy in memory of a store, as the next leader will have it.
pub async fn preview(store: &Store, head: Option<Head>, objects: &Objects) -> Result<(Store, Preview)> {
    objects.check_mounted().await?;
    let left_at = head.as_ref().and_then(Head::left_at);
    let (stored, name) = (head.and_then(|head| head.logged), store.name().to_owned());
    let may_commit = stored.as_ref().is_some_and(|it| it.entry > 0 && idle_since(&it.gaps).is_none());
    let logged = match stored {
        Some(logged) => logged,
        None => identify(store, left_at, objects).await?,
    };
    if filled_gap(&name, &logged, objects).await?.is_some() {
        return Err(ErrorKind::Damaged.because("the store is yet to be restored from the log in the object store"));
    }
    let log = objects.log(&name, logged.log);
    let listing = log.list_own().await?;
    // Without its log nothing shows that the store has not gone back.
    if listing.last() < logged.entry {
        return Err(ErrorKind::Damaged.because("the log is missing from the object store"));
    }
    let copy = caught_up(store, &log, &listing, &logged).await?;
    Ok((copy, Preview { name, log: logged.log, last: listing.last(), may_commit }))
}

impl Preview {
    /// The next entry alone would not show it, since a leader on another etcd soon trims that.
    pub async fn is_current(&self, objects: &Objects) -> Result<bool> {
        Ok(objects.log(&self.name, self.log).list_own().await?.last() == self.last)
    }

    /// Has a term of one entry, or gives `false` if the log has moved on.
    pub async fn commit(self, objects: &Objects, changes: &Changes) -> Result<bool> {
        let (log, claim) = (objects.log(&self.name, self.log), self.last + 1);
        let lineage = Lineage { author: Some(rand::random()), after: None };
        Ok(log.claim(claim).await?
            && log.list_own().await?.last() == claim
            && log.append(claim + 1, changes, lineage).await?)
    }
}
