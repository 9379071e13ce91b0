//! Sending a controller what is too large for the link. A slow store may take any time over it.

use super::{Node, streams};
use futures_util::{StreamExt, future::OptionFuture};
use lockstep_api::{ByteStream, ClusterId, ErrorKind, Result, link::Upload};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// An upload that does not move for this long starts again, with twice the patience.
const FIRST_PATIENCE: Duration = Duration::from_secs(120);
const FIRST_RETRY_GAP: Duration = Duration::from_millis(250);
const LONGEST_RETRY_GAP: Duration = Duration::from_secs(2);
/// A proxy that fails this often, while the link through it works, may never pass the upload on.
const MOST_PROXY_ERRORS: u32 = 8;

/// How a part's files are sent, unlike a parcel.
pub(super) struct HandIn {
    /// Its cluster is a batch's, and can run again.
    can_be_remade: bool,
}

impl Node {
    pub(super) async fn hand_in(&self, id: ClusterId, part: u16, kind: Upload) -> Result<()> {
        let body = || match kind {
            Upload::Output => streams::output(self.folder(id)),
            Upload::Warps => streams::warps(&self.folder(id)),
        };
        let hand_in = HandIn { can_be_remade: self.part(id).is_ok_and(|(_, lineage)| !lineage.steered) };
        self.upload(&["link", "results", &id.to_string(), &part.to_string(), kind.as_str()], Some(hand_in), body).await
    }

    /// Keeps trying while the farm or its store is out of reach, since nothing else has a copy, and logs each new reason.
    /// Each try at a hand-in takes a turn of its own, so that what cannot be stored holds up nothing else.
    pub(super) async fn upload(
        &self,
        path: &[&str],
        hand_in: Option<HandIn>,
        body: impl Fn() -> ByteStream,
    ) -> Result<()> {
        let (mut patience, mut gap, mut last_reason) = (FIRST_PATIENCE, FIRST_RETRY_GAP, String::new());
        let (may_give_up, mut proxy_errors) = (hand_in.as_ref().is_some_and(|hand_in| hand_in.can_be_remade), 0);
        loop {
            let turn = OptionFuture::from(hand_in.as_ref().map(|_| self.uploads.acquire())).await;
            let (takeover, moved) = (self.takeover(), Arc::new(Notify::new()));
            let (mover, stall) = (moved.clone(), async { while timeout(patience, moved.notified()).await.is_ok() {} });
            let reason = tokio::select! {
                sent = self.client.put_stream(path, body().inspect(move |_| mover.notify_one()).boxed()) => match sent {
                    Err(error) if error.kind == ErrorKind::Unavailable => {
                        proxy_errors += u32::from(error.is_from_proxy() && self.state.lock().outbox.is_some());
                        if may_give_up && proxy_errors == MOST_PROXY_ERRORS {
                            return Err(error);
                        }
                        error.message
                    }
                    sent => return sent,
                },
                () = takeover.cancelled() => "another controller leads".to_owned(),
                () = stall => {
                    patience *= 2;
                    format!("it has not moved for {:?}", patience / 2)
                }
            };
            drop(turn);
            if reason != last_reason {
                tracing::warn!(upload = path.join("/"), reason, "an upload starts again");
            }
            sleep(gap).await;
            (gap, last_reason) = (LONGEST_RETRY_GAP.min(gap * 2), reason);
        }
    }
}
