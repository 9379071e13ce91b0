//! A farm that nobody can lead, since its store takes no writes. What has ended can still be read.

use crate::{Controller, farm::Leader, journal::Journal};
use lockstep_api::{Error, Result};
use lockstep_import::{Found, OldStore};
use lockstep_state::{State, is_latest};
use std::sync::Arc;
use tokio::sync::OnceCell;
use tokio_util::sync::DropGuard;

pub struct Unled {
    state: State,
    /// The store that it is yet to be imported from, and that one's head.
    earlier: Option<(Arc<OldStore>, Option<Vec<u8>>)>,
    /// It is loaded when a client first asks, and its term ends with this.
    farm: OnceCell<(Arc<Leader>, DropGuard)>,
}

impl Unled {
    pub fn of_log(state: State) -> Self {
        Self { state, earlier: None, farm: OnceCell::new() }
    }

    pub fn of_earlier(Found { state, store, head, .. }: Found) -> Self {
        Self { earlier: store.map(|store| (store, head)), ..Self::of_log(state) }
    }

    /// Fails if anybody has led since.
    pub async fn read(&self, controller: &Arc<Controller>, why: Error) -> Result<Arc<Leader>> {
        let is_current = match &self.earlier {
            Some((store, head)) => store.head().await? == *head,
            None => is_latest(&*controller.config.objects.state(), &self.state).await?,
        };
        if !is_current {
            return Err(why);
        }
        let load = || async {
            let leader = Leader::load(controller.clone(), Journal::read_only(self.state.clone(), why)).await?;
            Result::<_>::Ok((leader.clone(), leader.deposed.clone().drop_guard()))
        };
        Ok(self.farm.get_or_try_init(load).await?.0.clone())
    }

    pub fn is_like(&self, other: &Self) -> bool {
        let head = |it: &Self| it.earlier.as_ref().map(|(_, head)| head.clone());
        head(self) == head(other) && (self.earlier.is_some() || self.state == other.state)
    }
}
