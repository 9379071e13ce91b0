//! The client of Azure Blob Storage. It signs no URL, so all transfers go through a controller.

use crate::s3::{Connector, explain, retry};
use lockstep_api::{ErrorKind, Result};
use object_store::{ObjectStore, azure::MicrosoftAzureBuilder, prefix::PrefixStore};

pub fn open(account: MicrosoftAzureBuilder, location: &str) -> Result<impl ObjectStore> {
    let _ = lockstep_api::tls::provider().install_default();
    let (container, prefix) = location.split_once('/').unwrap_or((location, ""));
    let store = account.with_container_name(container).with_retry(retry()).with_http_connector(Connector).build();
    Ok(PrefixStore::new(store.map_err(|error| ErrorKind::BadInput.because(explain(&error)))?, prefix))
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::{HeaderMap, StatusCode};
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    };

    #[tokio::test]
    async fn only_the_first_writer_creates_an_entry_though_azure_tells_the_second_409() {
        let exists = Arc::new(AtomicBool::new(false));
        let headers = [("etag", "1"), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
        let put = move |asked: HeaderMap| async move {
            let is_refused = exists.swap(true, SeqCst) && asked.contains_key("if-none-match");
            (if is_refused { StatusCode::CONFLICT } else { StatusCode::CREATED }, headers)
        };
        let entry = axum::routing::put(put).head(async move || (headers, "claim"));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let account = MicrosoftAzureBuilder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, axum::Router::new().route("/box/p/state/entry", entry)).into_future());
        let account = account.with_account("farm").with_access_key("a2V5").with_allow_http(true);
        let log = crate::Objects::new(open(account, "box/p").unwrap(), None).state();
        for is_first in [true, false] {
            assert_eq!(log.create("entry", "claim".into()).await, Ok(is_first));
        }
    }
}
