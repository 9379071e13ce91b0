use super::{etcd::Etcd, *};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::{StreamExt, stream};
use std::convert::Infallible;

/// An etcd with these values under `k/`. It fails at an answer of over 8 MiB, and sends others in pieces, this far apart.
async fn member_with(values: &[String], gap: Duration) -> String {
    let records = values.iter().enumerate().map(|(nth, value)| (format!("/p/k/{nth:05}"), json!(value).to_string()));
    let records = Arc::new(Vec::from_iter(records));
    let answer = async move |axum::Json(asked): axum::Json<Value>| {
        let from = String::from_utf8(BASE64_STANDARD.decode(asked["key"].as_str().unwrap()).unwrap()).unwrap();
        let page = records.iter().filter(|(key, _)| *key >= from).take(asked["limit"].as_u64().unwrap() as usize);
        if page.clone().map(|(_, value)| value.len()).sum::<usize>() > 8 << 20 {
            return Err(hyper::StatusCode::GATEWAY_TIMEOUT);
        }
        let encode = |text: &String| BASE64_STANDARD.encode(text);
        let kvs = Vec::from_iter(page.map(|(key, value)| json!({"key": encode(key), "value": encode(value)})));
        let body = json!({"kvs": kvs}).to_string();
        let pieces = Vec::from_iter(body.as_bytes().chunks(body.len().div_ceil(20)).map(<[u8]>::to_vec));
        let send = move |piece| async move {
            tokio::time::sleep(gap).await;
            Ok::<_, Infallible>(piece)
        };
        Ok(axum::body::Body::from_stream(stream::iter(pieces).then(send)))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().route("/v3/kv/range", axum::routing::post(answer));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn store_on(members: &[String]) -> OldStore {
    OldStore::Etcd(Etcd::new(members, "/p", EtcdTls::default()).unwrap())
}

async fn values_in(store: &OldStore) -> Vec<String> {
    let records = store.pages(lockstep_state::under("k/")).await.unwrap();
    records.iter().map(|(_, value)| serde_json::from_slice(value).unwrap()).collect()
}

async fn etcd_with(values: Vec<String>, gap: Duration) -> OldStore {
    store_on(&[member_with(&values, gap).await])
}

#[tokio::test]
async fn large_records_are_read_in_short_pages_even_after_small_ones() {
    let values = Vec::from_iter((0..3100).map(|nth| "x".repeat(if (3000..3040).contains(&nth) { 300_000 } else { 1 })));
    assert!(values_in(&etcd_with(values.clone(), Duration::ZERO).await).await == values);
}

#[tokio::test]
async fn an_answer_may_take_long_while_it_keeps_coming() {
    let store = etcd_with(vec!["slow".to_owned()], Duration::from_millis(100)).await;
    assert_eq!(values_in(&store).await, ["slow"]);
}

#[tokio::test]
async fn a_slow_member_is_left_for_a_faster_one() {
    let member = async |name: &str, gap_ms| member_with(&[name.to_owned()], Duration::from_millis(gap_ms)).await;
    let store = store_on(&[member("slow", 1000).await, member("fast", 0).await]);
    assert_eq!(values_in(&store).await, ["fast"]);
}

#[tokio::test]
async fn a_slow_member_is_heard_out_if_the_others_fail() {
    let failing = member_with(&["x".repeat(9 << 20)], Duration::ZERO).await;
    let store = store_on(&[member_with(&["slow".to_owned()], Duration::from_millis(100)).await, failing]);
    assert_eq!(values_in(&store).await, ["slow"]);
}
