//! A server for tests of how long a client keeps a connection that it does not use.

use lockstep_api::IDLE_CONNECTION_LIFE;
use std::time::Duration;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time,
};

/// With the time that is skipped, this is less than the 90 s for which the library would keep a connection.
const PATIENCE: Duration = Duration::from_secs(40);

/// `ask` makes one request of a URL, and returns its client, which must then hang up while it still lives.
pub async fn expect_closed<C>(ask: impl AsyncFnOnce(String) -> C) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let answer = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_u8().await.unwrap();
        stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}").await.unwrap();
        stream
    };
    let (_client, mut stream) = tokio::join!(ask(format!("http://{}", listener.local_addr().unwrap())), answer);
    time::pause();
    time::sleep(3 * IDLE_CONNECTION_LIFE).await;
    time::resume();
    time::timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.expect("the connection stays open").unwrap();
}
