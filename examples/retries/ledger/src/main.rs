//! Books each payment once, however often it is asked to, and retries its receipt until that is confirmed.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, timeout},
};

const DEADLINE: Duration = Duration::from_secs(1);

async fn send_receipt(to: &str, amount: u64) -> io::Result<()> {
    let mut client = TcpStream::connect(to).await?;
    client.write_all(format!("{amount}\n").as_bytes()).await?;
    client.read_u8().await.map(drop)
}

async fn deliver_receipt(to: Arc<str>, amount: u64) {
    let mut backoff = Duration::from_millis(100);
    loop {
        let start = Instant::now();
        match timeout(DEADLINE, send_receipt(&to, amount)).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => println!("receipt {amount}: {error}"),
            Err(_) => {
                assert!(start.elapsed() >= DEADLINE, "a deadline came early");
                println!("receipt {amount}: no answer in time");
            }
        }
        sleep(backoff).await;
        backoff = (2 * backoff).min(Duration::from_secs(2));
    }
}

async fn book(mut gateway: TcpStream, booked: Arc<Mutex<BTreeSet<u64>>>, client: Arc<str>) -> io::Result<()> {
    let mut line = String::new();
    timeout(DEADLINE, BufReader::new(&mut gateway).read_line(&mut line)).await??;
    let amount = line.trim().parse().map_err(io::Error::other)?;
    if booked.lock().unwrap().insert(amount) {
        tokio::spawn(deliver_receipt(client, amount));
    }
    let balance: u64 = booked.lock().unwrap().iter().sum();
    gateway.write_all(format!("{balance}\n").as_bytes()).await
}

fn main() -> io::Result<()> {
    let client: Arc<str> = std::env::args().nth(1).expect("usage: ledger CLIENT:PORT").into();
    let booked = Arc::default();
    tokio::runtime::Runtime::new()?.block_on(async {
        let listener = TcpListener::bind("0.0.0.0:7000").await?;
        loop {
            tokio::spawn(book(listener.accept().await?.0, Arc::clone(&booked), client.clone()));
        }
    })
}
