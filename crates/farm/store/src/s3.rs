//! The client of S3, and how long it waits.

use lockstep_api::{ErrorKind, IDLE_CONNECTION_LIFE, Result};
use object_store::{
    ClientConfigKey, ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
    prefix::PrefixStore,
    signer::Signer,
};
use std::{sync::Arc, time::Duration};

/// For an answer to begin once its request has been sent, and between two pieces of it.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// A request's body gets the time that it takes at this rate, since hundreds may share a slow link.
const LEAST_BYTES_PER_S: usize = 8 << 10;

pub fn open(location: &str) -> Result<(impl ObjectStore, Option<Arc<dyn Signer>>)> {
    let _ = lockstep_api::tls::provider().install_default();
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry());
    let (can_sign, store) = (can_sign(&builder), build(builder)?);
    let signer = can_sign.then(|| Arc::new(PrefixStore::new(store.clone(), prefix)) as _);
    Ok((PrefixStore::new(store, prefix), signer))
}

pub fn retry() -> RetryConfig {
    RetryConfig { retry_timeout: Duration::from_secs(15), ..Default::default() }
}

fn build(builder: AmazonS3Builder) -> Result<AmazonS3> {
    let build = |builder: AmazonS3Builder| builder.build().map_err(|it| ErrorKind::BadInput.because(explain(&it)));
    // Not every server has `DeleteObjects`, and most deletions are of one object.
    let builder = builder.with_disable_bulk_delete(true).with_http_connector(Connector);
    let source = build(builder.clone().with_s3_express(false))?.credentials().clone();
    build(builder.with_credentials(Arc::new(crate::credentials::Lasting::new(source))))
}

/// The library's own message leaves the cause out.
pub fn explain(error: &dyn std::error::Error) -> String {
    let cause = std::iter::successors(error.source(), |cause| (*cause).source()).last().map(ToString::to_string);
    match cause {
        Some(cause) if cause.contains("CA certificates") => {
            format!(
                "cannot use the object store: {cause}\n help: install ca-certificates, or name a bundle in SSL_CERT_FILE"
            )
        }
        _ => error.to_string(),
    }
}

/// A signed URL needs credentials, and would not ask for the encryption that the controller's own requests do.
fn can_sign(builder: &AmazonS3Builder) -> bool {
    let setting = |name: &str| builder.get_config_value(&name.parse().expect("the library knows it"));
    let is_off = |value: String| ["0", "false", "off", "no", "n"].contains(&&*value.to_lowercase());
    setting("aws_skip_signature").is_none_or(is_off) && setting("aws_server_side_encryption").is_none()
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // By default a whole request has 30 s, which a large download or a slow reader cannot keep to.
        let mut options = options.clone().with_timeout_disabled();
        if options.get_config_value(&ClientConfigKey::PoolIdleTimeout).is_none() {
            options = options.with_pool_idle_timeout(IDLE_CONNECTION_LIFE);
        }
        let reading = ReqwestConnector {}.connect(&options.clone().with_read_timeout(PATIENCE))?;
        let sending = ReqwestConnector {}.connect(&options.with_read_timeout_disabled())?;
        Ok(HttpClient::new(Clients { reading, sending }))
    }
}

/// The library's limit on reading runs from a request's start, however well its body is going out.
#[derive(Debug)]
struct Clients {
    reading: HttpClient,
    sending: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let sending = Duration::from_secs((request.body().content_length() / LEAST_BYTES_PER_S) as u64);
        if sending.is_zero() {
            return self.reading.execute(request).await;
        }
        let whole = async {
            let (head, body) = self.sending.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let answer = tokio::time::timeout(sending + PATIENCE, whole).await;
        answer.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{
        http::{StatusCode, Uri},
        routing::post,
    };
    use futures_util::{StreamExt, stream};
    use parking_lot::Mutex;
    use std::collections::HashSet;
    use tokio::sync::watch;

    async fn serve(server: axum::Router) -> crate::Objects {
        let _ = lockstep_api::tls::provider().install_default();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let builder = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, server).into_future());
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..Default::default() });
        let store = builder.with_bucket_name("b").with_allow_http(true).with_skip_signature(true).build().unwrap();
        crate::Objects::new(store, None)
    }

    #[test]
    fn no_url_is_signed_without_credentials_or_past_the_encryption_that_was_asked_for() {
        let with = |name: &str, value| can_sign(&AmazonS3Builder::new().with_config(name.parse().unwrap(), value));
        assert!(with("aws_region", "here") && with("aws_skip_signature", "FALSE"));
        assert!(!with("aws_skip_signature", "true") && !with("aws_server_side_encryption", "aws:kms"));
    }

    #[tokio::test]
    async fn an_idle_connection_is_soon_closed() {
        let _ = lockstep_api::tls::provider().install_default();
        crate::idle::expect_closed(async |url| {
            let client = Connector.connect(&ClientOptions::new().with_allow_http(true)).unwrap();
            let mut request = HttpRequest::new(Vec::new().into());
            *request.uri_mut() = url.parse().unwrap();
            client.execute(request).await.unwrap().into_body().bytes().await.unwrap();
            client
        })
        .await;
    }

    #[tokio::test]
    async fn an_upload_that_s3_forgets_is_worth_another_try() {
        let forgets =
            async |part: axum::body::Body| (StatusCode::NOT_FOUND, part.into_data_stream().count().await.to_string());
        let server = axum::Router::new().route("/b/large", post("<R><UploadId>1</UploadId></R>").put(forgets));
        let body = stream::repeat(bytes::Bytes::from(vec![0; 1 << 20])).take(100).map(Ok).boxed();
        let error = serve(server).await.write("large".into(), body, true).await.unwrap_err();
        assert_eq!((error.kind, error.message.contains("404")), (ErrorKind::Unavailable, true), "{error}");
    }

    #[tokio::test]
    async fn an_object_that_always_fails_is_damaged_unless_the_store_is_busy_or_down() {
        let (broken, busy, absent) =
            (StatusCode::INTERNAL_SERVER_ERROR, StatusCode::SERVICE_UNAVAILABLE, StatusCode::NOT_FOUND);
        for (own, others, kind) in [
            (broken, absent, ErrorKind::Damaged),
            (broken, broken, ErrorKind::Unavailable),
            (busy, absent, ErrorKind::Unavailable),
        ] {
            let server = axum::Router::new().route("/b/v1/mark", axum::routing::get(async move || others));
            let objects = serve(server.fallback(async move || own)).await;
            let chunk = objects.in_batch::<()>("batch", "chunk").await;
            let status = objects.status_in_term(lockstep_api::ClusterId(1), 1, usize::MAX).await.map(drop);
            let upload = objects.file("upload").await.map(drop);
            assert_eq!([chunk, status, upload].map(|read| read.unwrap_err().kind), [kind; 3], "{own} {others}");
        }
    }

    #[tokio::test]
    async fn a_file_that_can_be_described_but_not_read_counts_as_missing() {
        for reader in ["caller", "host", "swarm"] {
            let headers = [("etag", "1"), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
            let file = axum::routing::head(async move || (headers, "contents"))
                .get(async || StatusCode::INTERNAL_SERVER_ERROR);
            let objects = serve(axum::Router::new().route("/b/v1/files/f", file)).await;
            assert_eq!(objects.missing_file(vec!["f".to_owned()]).await, Ok(None));
            match reader {
                "caller" => assert_eq!(objects.intact_file_date_s("f").await, Ok(None)),
                "host" => assert!(objects.file("f").await.is_err()),
                _ => assert!(objects.part_of_file("f", 0..1).await.is_err()),
            }
            assert_eq!(objects.missing_file(vec!["f".to_owned()]).await, Ok(Some("f".to_owned())), "{reader}");
        }
    }

    #[tokio::test]
    async fn a_claim_that_only_clashed_is_not_taken_for_somebody_elses() {
        let server = axum::Router::new()
            .fallback(axum::routing::put(async || StatusCode::CONFLICT).get(async || StatusCode::NOT_FOUND));
        assert_eq!(
            serve(server).await.state().create("entry", "claim".into()).await.unwrap_err().kind,
            ErrorKind::Unavailable
        );
    }

    #[tokio::test]
    async fn a_server_that_cannot_hold_a_log_is_found_out() {
        let objects = serve(axum::Router::new().fallback(async || [("etag", "1")])).await;
        assert_eq!(objects.probe().await.unwrap().unwrap().kind, ErrorKind::BadInput);
    }

    /// One that is not atomic looks for the name, and writes it once a second writer has looked too.
    async fn conditional_server(is_atomic: bool) -> (crate::Objects, Arc<Mutex<HashSet<Uri>>>) {
        let (names, lookers) = (Arc::new(Mutex::new(HashSet::new())), Arc::new(watch::Sender::new(Vec::new())));
        let (stored, deleting) = (names.clone(), names.clone());
        let put = move |name: Uri| async move {
            let writers = |all: &Vec<Uri>| all.iter().filter(|it| **it == name).count();
            lookers.send_modify(|all| all.push(name.clone()));
            // SeaweedFS has each loser wait longer than the last. Here a second one waits for ever.
            if writers(&lookers.borrow()) > 2 {
                std::future::pending::<()>().await;
            } else if !is_atomic && name.path().contains("probe-") && !stored.lock().contains(&name) {
                lookers.subscribe().wait_for(|all| writers(all) > 1).await.unwrap();
                stored.lock().insert(name);
            } else if !stored.lock().insert(name) {
                return (StatusCode::PRECONDITION_FAILED, [("etag", "1")]);
            }
            (StatusCode::OK, [("etag", "1")])
        };
        let delete = move |keys: String| async move {
            deleting.lock().retain(|name| !keys.contains(&format!(">{}<", &name.path()["/b/".len()..])));
            "<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>"
        };
        (serve(axum::Router::new().fallback(axum::routing::put(put).post(delete))).await, names)
    }

    #[tokio::test]
    async fn a_server_that_lets_racing_writers_both_win_is_found_out() {
        let error = conditional_server(false).await.0.probe().await.unwrap().unwrap();
        assert_eq!((error.kind, error.message.contains("several writers")), (ErrorKind::BadInput, true), "{error}");
        let (sound, names) = conditional_server(true).await;
        assert_eq!(sound.probe().await, Ok(None));
        assert_eq!(Vec::from_iter(names.lock().iter().map(Uri::path)), ["/b/state/probe"]);
    }

    #[tokio::test]
    async fn a_server_needs_no_delete_objects() {
        let _ = lockstep_api::tls::provider().install_default();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let builder = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        let server = axum::Router::new().route("/b/gone", axum::routing::delete(StatusCode::NO_CONTENT));
        tokio::spawn(axum::serve(listener, server.fallback(StatusCode::BAD_REQUEST)).into_future());
        let builder = builder.with_bucket_name("b").with_allow_http(true);
        let store = build(builder.with_access_key_id("a").with_secret_access_key("b")).unwrap();
        assert_eq!(crate::Objects::new(store, None).delete_all(vec!["gone".into()]).await, Ok(()));
    }

    #[tokio::test]
    async fn a_probe_that_is_dropped_leaves_nothing() {
        let (objects, names) = conditional_server(true).await;
        let until_count = async |is_right: fn(usize) -> bool| {
            while !is_right(names.lock().len()) {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { biased; () = until_count(|count| count > 1) => {}, ended = objects.probe() => panic!("{ended:?}") }
        tokio::time::timeout(std::time::Duration::from_secs(20), until_count(|count| count == 1)).await.unwrap();
    }

    #[tokio::test]
    async fn nothing_is_given_up_for_an_object_that_keeps_giving_500() {
        let cluster = lockstep_api::ClusterId(1);
        let entry = move |kind| {
            let rest = "<Size>99</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
            format!("<Contents><Key>v1/results/{cluster}/{kind}-1.sealed</Key>{rest}</Contents>")
        };
        let listing = format!("<ListBucketResult>{}{}</ListBucketResult>", entry("status"), entry("record"));
        for lists in [true, false] {
            let (listing, broken) = (listing.clone(), StatusCode::INTERNAL_SERVER_ERROR);
            let list = axum::routing::get(async move || (if lists { StatusCode::OK } else { broken }, listing));
            let mark = axum::routing::get(async || StatusCode::NOT_FOUND);
            let server = axum::Router::new().route("/b", list).route("/b/v1/mark", mark);
            let objects = serve(server.fallback(async move || broken)).await;
            let log = objects.old_log("farm", 1);
            let reads = [
                objects.ending(cluster).await.map(drop),
                log.owner().await.map(drop),
                objects.state().get("entry").await.map(drop),
                log.entry(1).await.map(drop),
            ];
            assert_eq!(reads.map(|read| read.map_err(|error| error.kind)), [Err(ErrorKind::Unavailable); 4]);
            assert_eq!(objects.lacking_results(vec![cluster]).await.ok(), lists.then(Vec::new));
            assert_eq!(objects.parts_with_output(cluster, false).await.is_ok(), lists);
        }
    }

    #[tokio::test]
    async fn an_attempt_and_a_restore_do_without_an_object_that_keeps_giving_500_while_the_store_works() {
        let cluster = lockstep_api::ClusterId(1);
        let object =
            format!("<Key>v1/results/{cluster}/ending-1.sealed</Key><LastModified>2026-01-01T00:00:00Z</LastModified>");
        for others in [StatusCode::NOT_FOUND, StatusCode::INTERNAL_SERVER_ERROR] {
            let listing = format!("<R><Contents>{object}<Size>9</Size></Contents></R>");
            let server = axum::Router::new()
                .route("/b", axum::routing::get(listing))
                .route("/b/v1/mark", axum::routing::get(others));
            let objects = serve(server.fallback(StatusCode::INTERNAL_SERVER_ERROR)).await;
            assert_eq!(matches!(objects.ending_of_attempt(cluster).await, Ok(None)), others.is_client_error());
            let entry = objects.state_as_it_is(Duration::ZERO).get("entry").await;
            assert_eq!(entry.unwrap_err().kind == ErrorKind::Damaged, others.is_client_error());
        }
    }

    #[tokio::test]
    async fn a_restore_waits_for_an_entry_whose_500_passes() {
        let failures = Arc::new(Mutex::new(vec![StatusCode::INTERNAL_SERVER_ERROR; 3]));
        let headers = [("etag", "1"), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
        let entry = move || async move { (failures.lock().pop().unwrap_or(StatusCode::OK), headers, "whole") };
        let objects = serve(axum::Router::new().route("/b/state/entry", axum::routing::get(entry))).await;
        assert_eq!(objects.state_as_it_is(Duration::MAX).get("entry").await, Ok(Some("whole".into())));
    }

    #[tokio::test]
    async fn a_copy_outlasts_an_upload_whose_completion_is_denied() {
        let completions = Arc::new(Mutex::new(vec![StatusCode::OK, StatusCode::NOT_FOUND]));
        let begin_or_end = move |uri: Uri| async move {
            let status = if uri.query().unwrap().contains("uploadId") {
                completions.lock().pop().unwrap()
            } else {
                StatusCode::OK
            };
            (status, "<R><UploadId>1</UploadId><ETag>1</ETag></R>")
        };
        let take = async |part: axum::body::Body| ([("etag", "1")], part.into_data_stream().count().await.to_string());
        let to = serve(axum::Router::new().route("/b/large", post(begin_or_end).put(take))).await;
        let from = crate::Objects::new(object_store::memory::InMemory::new(), None);
        from.put_whole("large", vec![0; 11 << 20].into()).await.unwrap();
        assert_eq!(from.pass_through("large", Some(&to)).await.unwrap().unwrap().bytes, 11 << 20);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_body_has_minutes_to_go_out_and_a_small_one_does_not() {
        let _ = lockstep_api::tls::provider().install_default();
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = ClientOptions::new().with_allow_http(true).with_connect_timeout_disabled();
        let client = Connector.connect(&options).unwrap();
        for (bytes, seconds) in [(100, 30..60), (10 << 20, 600..3600)] {
            let url = format!("http://{}/", server.local_addr().unwrap());
            let request = hyper::Request::put(url).body(vec![0; bytes].into()).unwrap();
            let began = tokio::time::Instant::now();
            assert_eq!(client.execute(request).await.unwrap_err().kind(), HttpErrorKind::Timeout);
            assert!(seconds.contains(&began.elapsed().as_secs()), "{bytes} bytes had {:?}", began.elapsed());
        }
    }
}
