//! The controller's log with no etcd behind it: JSON entries whose numbers are taken once, claims, and a map in memory.
//! It has no seals, lease or trimming.

use crate::{Puts, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};
use tokio::sync::{mpsc, oneshot};

/// The last entry, and the keys as of that.
type State = Arc<Mutex<(u64, BTreeMap<String, String>)>>;

pub struct Log {
    objects: Arc<dyn ObjectStore>,
    state: State,
    queue: mpsc::UnboundedSender<(Puts, oneshot::Sender<()>)>,
}

fn path(kind: &str, number: u64) -> Path {
    format!("{kind}-{number}").into()
}

async fn create(objects: &Arc<dyn ObjectStore>, number: u64, puts: &Puts) -> Result<()> {
    objects.put_opts(&path("entry", number), serde_json::to_vec(puts)?.into(), PutMode::Create.into()).await?;
    Ok(())
}

impl Log {
    pub async fn open(objects: Arc<dyn ObjectStore>) -> Result<Self> {
        let names = crate::watched::names(&objects).await?;
        let last = |kind| names.iter().filter_map(|name| name.as_ref().strip_prefix(kind)?.parse::<u64>().ok()).max();
        let (snapshot, claim) = (last("snapshot-"), last("entry-").unwrap_or(0) + 1);
        create(&objects, claim, &Puts::new()).await?;
        let entries = (snapshot.unwrap_or(0) + 1..claim).map(|number| path("entry", number));
        let paths = snapshot.map(|number| path("snapshot", number)).into_iter().chain(entries);
        let read =
            async |path| -> Result<Puts> { Ok(serde_json::from_slice(&objects.get(&path).await?.bytes().await?)?) };
        let puts: Vec<Puts> = stream::iter(paths).map(read).buffered(32).try_collect().await?;
        let state = State::new(Mutex::new((claim, puts.into_iter().flatten().collect())));
        let (queue, mut taken) = mpsc::unbounded_channel::<(Puts, oneshot::Sender<()>)>();
        let log = Self { objects: objects.clone(), state: state.clone(), queue };
        tokio::spawn(async move {
            let (mut group, mut number) = (Vec::new(), claim);
            while taken.recv_many(&mut group, 1000).await > 0 {
                let (puts, waiters): (Vec<_>, Vec<_>) = group.drain(..).unzip();
                let puts = puts.concat();
                number += 1;
                let Ok(()) = create(&objects, number, &puts).await else { return };
                let mut state = state.lock().unwrap();
                state.0 = number;
                state.1.extend(puts);
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
        });
        Ok(log)
    }

    pub async fn commit(&self, puts: Puts) -> Result<()> {
        let (done, landed) = oneshot::channel();
        let _ = self.queue.send((puts, done));
        landed.await.map_err(|_| "the term is over".into())
    }

    pub fn keys(&self) -> Vec<String> {
        self.state.lock().unwrap().1.keys().cloned().collect()
    }

    pub async fn snapshot(&self) -> Result<()> {
        let (number, json) = {
            let state = self.state.lock().unwrap();
            (state.0, serde_json::to_vec(&Vec::from_iter(&state.1))?)
        };
        self.objects.put(&path("snapshot", number), json.into()).await?;
        Ok(())
    }
}
