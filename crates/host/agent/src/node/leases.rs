//! Leased episodes, which the agent admits by itself, one for each core.

use super::{Node, State};
use lockstep_api::{
    Cause, ClusterId, Record,
    link::{GROUP_GAP, LaunchSpec, PartState, ToController},
};
use std::{convert::Infallible, mem::take, sync::Arc};

impl State {
    pub(super) fn hand_in_group(&mut self) {
        let group = take(&mut self.group);
        if let Some(outbox) = self.outbox.as_ref().filter(|_| !group.is_empty()) {
            let _ = outbox.send(ToController::Verdicts(group));
        }
    }
}

impl Node {
    pub(super) fn lease(self: &Arc<Self>, id: ClusterId, spec: LaunchSpec) {
        let (node, prepared) = (self.clone(), self.prepare(id, std::future::ready(Ok(spec))));
        self.state.lock().leased.insert(id, None);
        tokio::spawn(async move {
            let start = async {
                prepared.await?;
                let place = node.places.clone().acquire_owned().await.ok();
                if node.state.lock().leased.get_mut(&id).map(|own| *own = place).is_none() {
                    return Ok(());
                }
                node.launch(id).await
            };
            if let Err(error) = start.await {
                node.state.lock().report(id, PartState::Ended(Box::new(Record::failed(Cause::Unfit, error)), None));
            }
        });
    }

    pub(super) fn recall(&self) -> ToController {
        let ids = Vec::from_iter(self.state.lock().leased.extract_if(|_, place| place.is_none()).map(|(id, _)| id));
        ids.iter().for_each(|id| drop(self.remove(*id)));
        ToController::Returned(ids)
    }

    pub(super) async fn keep_handing_in_groups(&self) -> Infallible {
        loop {
            tokio::time::sleep(GROUP_GAP).await;
            self.state.lock().hand_in_group();
        }
    }
}
