//! The link's messages that are too large for it.

use super::{Node, uploads::Destination};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    Cause, ClusterId, ErrorKind, Record, Result,
    link::{self, MAX_INLINE_BYTES, PartState, Request, ToAgent, ToController},
};
use std::sync::Arc;
use tokio::sync::{mpsc, watch};
use tokio_util::{bytes::Bytes, sync::CancellationToken};

/// An upload's progress is counted in these.
const CHUNK_BYTES: usize = 128 << 10;

/// This end of one link.
#[derive(Clone)]
pub struct Line {
    pub outbox: mpsc::UnboundedSender<ToController>,
    /// Its number, once the controller has said that.
    pub number: watch::Sender<Option<u64>>,
    pub closed: CancellationToken,
}

impl Line {
    async fn number(&self) -> String {
        let number = self.number.subscribe().wait_for(Option::is_some).await.ok().and_then(|number| *number);
        number.unwrap_or_default().to_string()
    }
}

impl Node {
    /// What goes over the link for a message, if anything does.
    pub(super) fn encode(self: &Arc<Self>, line: &Line, message: ToController) -> Option<Bytes> {
        let is_large = || link::encoded_bytes(&message) > MAX_INLINE_BYTES;
        let (cluster, call) = match message {
            ToController::Changed { cluster, .. } if is_large() => (cluster, None),
            ToController::Answer { cluster, call, .. } if is_large() => (cluster, Some(call)),
            _ => return Some(link::encode(&message)),
        };
        let (node, closed, line) = (self.clone(), line.closed.clone(), line.clone());
        tokio::spawn(closed.run_until_cancelled_owned(async move {
            let Err(error) = node.send_parcel(&line, cluster, message).await else { return };
            let reason = format!("host {} could not hand in its record: {error}", node.agent.name);
            let _ = line.outbox.send(match call {
                Some(call) => ToController::Answer { call, cluster, answer: Err(error.kind.because(reason)) },
                None => {
                    let state = PartState::Ended(Box::new(Record::failed(Cause::Broken, reason)), None);
                    ToController::Changed { cluster, state }
                }
            });
        }));
        // Its guests are gone, however long its record waits.
        call.is_none().then(|| link::encode(&ToController::Changed { cluster, state: PartState::Uploading }))
    }

    async fn send_parcel(&self, line: &Line, id: ClusterId, message: ToController) -> Result<()> {
        let kind = if matches!(message, ToController::Changed { .. }) { "ending" } else { "answer" };
        let parcel = tokio::task::spawn_blocking(move || link::encode(&message)).await?;
        let body = || {
            let chunks = parcel.chunks(CHUNK_BYTES).map(|chunk| Ok(parcel.slice_ref(chunk)));
            stream::iter(Vec::from_iter(chunks)).boxed()
        };
        let link = line.number().await;
        let path = ["link", "parcels", &link, &id.to_string(), kind, &parcel.len().to_string()];
        self.upload(Destination::Parcel(&path), body).await
    }

    pub(super) async fn fetch_parcel(&self, line: &Line, call: u64) -> Result<Request> {
        let fetch = async {
            let body = self.client.download(&["link", "parcels", &line.number().await, &call.to_string()], &()).await?;
            Result::<_>::Ok(body.map_ok(Vec::from).try_concat().await?)
        };
        let closed = || ErrorKind::Unavailable.because("the link has closed");
        let parcel = line.closed.run_until_cancelled(fetch).await.ok_or_else(closed)??;
        match tokio::task::spawn_blocking(move || link::decode(&parcel)).await?? {
            ToAgent::Call { request, .. } => Ok(request),
            _ => Err(ErrorKind::Internal.because("a parcel must be a call")),
        }
    }
}
