//! What agents have said, until the leader comes to it.
//!
//! A link's own task only answers heartbeats and leaves messages here, so it never waits for the farm's lock. One task
//! then takes them in, many each time that it has the lock.

use super::Hosts;
use crate::farm::state::{Link, Mail};
use itertools::Itertools;
use lockstep_api::link::ToController;
use std::{convert::Infallible, sync::Arc};

/// This many hold the lock for about a millisecond.
const MOST_AT_ONCE: usize = 128;

impl Hosts<'_> {
    pub fn post(self, link: &Arc<Link>, message: ToController) {
        match message {
            ToController::Load(load) => {
                if link.answer_heartbeat(load) {
                    self.leave(link, Mail::Load);
                }
            }
            message => self.leave(link, Mail::Message(Box::new(message))),
        }
    }

    /// What the agent said before that still counts.
    pub fn post_hang_up(self, link: &Arc<Link>) {
        self.leave(link, Mail::HangUp);
    }

    fn leave(self, link: &Arc<Link>, mail: Mail) {
        self.leader.inbox.lock().push((link.clone(), mail));
        self.leader.posted.notify_one();
    }

    pub(in crate::farm) async fn keep_hearing(self) -> Infallible {
        loop {
            let mail = std::mem::take(&mut *self.leader.inbox.lock());
            if mail.is_empty() {
                self.leader.posted.notified().await;
                continue;
            }
            mail.into_iter().chunks(MOST_AT_ONCE).into_iter().for_each(|mail| self.take_in(mail));
            tokio::task::yield_now().await;
        }
    }
}
