//! Sharing a reading that stops a cluster among its clients, so that however many they are, the cluster runs half of
//! the time.

use std::time::Duration;
use tokio::{sync::Mutex, time::Instant};

pub const STATUS_RETRY_GAP: Duration = Duration::from_millis(100);

pub struct SharedRead<T>(Mutex<Option<Last<T>>>);

struct Last<T> {
    began: Instant,
    ended: Instant,
    value: T,
}

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> SharedRead<T> {
    /// The result of a reading that began after this call did.
    pub async fn get<E>(&self, read: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        if let Some(Last { began, ended, value }) = &*last {
            if *began > asked {
                return Ok(value.clone());
            }
            tokio::time::sleep_until(*ended + (*ended - *began).min(STATUS_RETRY_GAP)).await;
        }
        let (began, value) = (Instant::now(), read.await?);
        Ok(last.insert(Last { began, ended: Instant::now(), value }).value.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use std::cell::RefCell;

    #[tokio::test(start_paused = true)]
    async fn many_callers_get_fresh_readings_with_gaps_between() {
        const TAKES: Duration = Duration::from_millis(10);
        let (shared, starts) = (SharedRead::default(), RefCell::new(Vec::new()));
        let read = || async {
            let began = Instant::now();
            starts.borrow_mut().push(began);
            tokio::time::sleep(TAKES).await;
            Ok::<_, ()>(began)
        };
        let poll = async |caller| {
            for _ in 0..10 {
                tokio::time::sleep(Duration::from_millis(caller)).await;
                let asked = Instant::now();
                assert!(shared.get(read()).await.unwrap() >= asked);
            }
        };
        join_all((1..9).map(poll)).await;
        let starts = starts.into_inner();
        assert!(starts.len() <= 20 && starts.windows(2).all(|pair| pair[1] - pair[0] >= 2 * TAKES), "{starts:?}");
    }
}
