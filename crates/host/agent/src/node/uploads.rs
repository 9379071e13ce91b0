//! Sending a controller what is too large for the link. A slow store may take any time over it.

use super::{Node, streams};
use futures_util::{StreamExt, future::OptionFuture};
use lockstep_api::{ByteStream, ClusterId, ErrorKind, Result, link::Upload};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, Semaphore},
    time::{sleep, timeout},
};

/// An upload that does not move for this long starts again, with twice the patience.
const FIRST_PATIENCE: Duration = Duration::from_secs(120);
const FIRST_RETRY_GAP: Duration = Duration::from_millis(250);
const LONGEST_RETRY_GAP: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn hand_in(&self, id: ClusterId, part: u16, kind: Upload) -> Result<()> {
        let body = || match kind {
            Upload::Output => streams::output(self.folder(id)),
            Upload::Warps => streams::warps(&self.folder(id)),
        };
        self.upload(&["link", "results", &id.to_string(), &part.to_string(), kind.as_str()], Some(&self.uploads), body)
            .await
    }

    /// Keeps trying while the farm or its store is out of reach, since nothing else has a copy, and logs each new reason.
    /// Each try takes one of these turns, so that what cannot be stored holds up nothing else.
    pub(super) async fn upload(
        &self,
        path: &[&str],
        turns: Option<&Semaphore>,
        body: impl Fn() -> ByteStream,
    ) -> Result<()> {
        let (mut patience, mut gap, mut last_reason) = (FIRST_PATIENCE, FIRST_RETRY_GAP, String::new());
        loop {
            let turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
            let (takeover, moved) = (self.takeover(), Arc::new(Notify::new()));
            let (mover, stall) = (moved.clone(), async { while timeout(patience, moved.notified()).await.is_ok() {} });
            let reason = tokio::select! {
                sent = self.client.put_stream(path, body().inspect(move |_| mover.notify_one()).boxed()) => match sent {
                    Err(error) if error.kind == ErrorKind::Unavailable => error.message,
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
