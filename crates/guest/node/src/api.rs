//! Talking to the API server, and keeping up with its objects.

use anyhow::Result;
use futures_util::StreamExt;
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use kube::{
    Api, Client, Config, Resource,
    client::ConfigExt,
    config::{KubeConfigOptions, Kubeconfig},
    runtime::{
        WatchStreamExt,
        reflector::{self, ObjectRef, Store},
        watcher::{self, Event, watcher},
    },
};
use lockstep_node_plan::{API_PORT, Cluster, KUBECONFIG};
use serde::de::DeserializeOwned;
use std::{fmt::Debug, sync::Arc, time::Duration};
use tokio::{sync::watch, time::sleep};

/// How long to wait after a failure, before the next try.
pub const PAUSE: Duration = Duration::from_secs(2);

/// A client with the administrator's rights.
pub async fn connect(cluster: &Cluster) -> Result<Client> {
    let kubeconfig = Kubeconfig::read_from(KUBECONFIG)?;
    let mut config = Config::from_custom_kubeconfig(kubeconfig, &KubeConfigOptions::default()).await?;
    // A static program cannot count on looking names up.
    config.tls_server_name = config.cluster_url.host().map(str::to_owned);
    config.cluster_url = format!("https://{}:{API_PORT}", cluster.api).parse()?;
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(Duration::from_secs(5)));
    // A watch sends nothing, so only these show that its server has lost power.
    tcp.set_keepalive(Some(Duration::from_secs(10)));
    tcp.set_keepalive_interval(Some(Duration::from_secs(5)));
    tcp.set_keepalive_retries(Some(3));
    tcp.set_tcp_user_timeout(Some(Duration::from_secs(25)));
    let http = legacy::Client::builder(TokioExecutor::new()).build(config.rustls_https_connector_with_connector(tcp)?);
    Ok(Client::new(tower::ServiceBuilder::new().layer(config.base_uri_layer()).service(http), "default"))
}

/// All objects of a kind, as a watch has last told of them.
#[derive(Clone)]
pub struct Watched<K: Resource<DynamicType = ()> + Clone + 'static> {
    store: Store<K>,
    changes: watch::Receiver<()>,
}

impl<K: Resource<DynamicType = ()> + Clone + PartialEq + DeserializeOwned + Debug + Send + Sync + 'static> Watched<K> {
    /// Waits for the first list.
    pub async fn new(client: &Client) -> Result<Self> {
        Self::narrowed(client, watcher::Config::default(), |object| object.meta_mut().managed_fields = None).await
    }

    /// Only the objects that `config` selects, and of each what `trim` leaves. A change to the rest wakes no reader.
    pub async fn narrowed(client: &Client, config: watcher::Config, trim: fn(&mut K)) -> Result<Self> {
        let ((store, mut writer), (tell, changes)) = (reflector::store(), watch::channel(()));
        let (mut events, known) = (watcher(Api::<K>::all(client.clone()), config).modify(trim).boxed(), store.clone());
        let follow = async move {
            while let Some(event) = events.next().await.filter(|_| !tell.is_closed()) {
                let Ok(event) = event else {
                    sleep(PAUSE).await;
                    continue;
                };
                let is_news = match &event {
                    Event::Init | Event::InitApply(_) => false,
                    Event::Apply(new) => known.get(&ObjectRef::from_obj(new)).is_none_or(|old| *old != *new),
                    Event::InitDone | Event::Delete(_) => true,
                };
                writer.apply_watcher_event(&event);
                if is_news {
                    tell.send_replace(());
                }
            }
        };
        tokio::spawn(follow);
        store.wait_until_ready().await?;
        Ok(Self { store, changes })
    }

    /// In the order of their namespaces and names.
    pub fn all(&mut self) -> Vec<Arc<K>> {
        self.changes.mark_unchanged();
        let mut all = self.store.state();
        all.sort_unstable_by(|a, b| (&a.meta().namespace, &a.meta().name).cmp(&(&b.meta().namespace, &b.meta().name)));
        all
    }

    /// Waits until [`all`](Self::all) may give something else than it last did.
    pub async fn changed(&mut self) {
        self.changes.changed().await.expect("a watch lasts as long as its readers");
    }
}

/// Ends a round of a controller. It waits for `change`, or after a failure only until it is time to try again.
pub async fn rest(round: Result<()>, change: impl Future<Output = ()>) {
    match round {
        Ok(()) => change.await,
        Err(error) => {
            eprintln!("lockstep: {error:#}");
            sleep(PAUSE).await;
        }
    }
}

/// Takes it for success if there was nothing to delete, or if what was to be made is there.
pub fn unless_done<T>(result: kube::Result<T>) -> Result<()> {
    match result {
        Err(kube::Error::Api(status)) if status.is_not_found() || status.is_already_exists() => Ok(()),
        other => Ok(other.map(drop)?),
    }
}
