//! Talking to the API server, and keeping up with its objects.

use anyhow::Result;
use futures_util::StreamExt;
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use kube::{
    Api, Client, Config, Resource, ResourceExt,
    client::ConfigExt,
    config::{KubeConfigOptions, Kubeconfig},
    runtime::{
        reflector::{self, Store},
        watcher,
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

impl<K: Resource<DynamicType = ()> + Clone + DeserializeOwned + Debug + Send + Sync + 'static> Watched<K> {
    /// Waits for the first list.
    pub async fn new(client: &Client) -> Result<Self> {
        let ((store, writer), (tell, changes)) = (reflector::store(), watch::channel(()));
        let events = watcher(Api::<K>::all(client.clone()), watcher::Config::default());
        let mut events = reflector::reflector(writer, events).boxed();
        let follow = async move {
            while let Some(event) = events.next().await {
                match event {
                    Ok(watcher::Event::Init | watcher::Event::InitApply(_)) => {}
                    Ok(_) => tell.send_replace(()),
                    Err(_) => sleep(PAUSE).await,
                }
                if tell.is_closed() {
                    break;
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
        all.sort_by_cached_key(|object| (object.namespace(), object.name_any()));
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
