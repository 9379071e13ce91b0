//! S3's credentials, which outlast a refresh that fails or hangs.
//!
//! The library asks for new ones five minutes before the old ones expire. It holds every request up meanwhile, and fails
//! them if that fails.

use object_store::{
    CredentialProvider,
    aws::{AwsCredential, AwsCredentialProvider},
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// What the library has just given is good for five minutes, and a signed URL needs one of those.
const GOOD_FOR: Duration = Duration::from_secs(230);
const ASKING_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Lasting {
    source: AwsCredentialProvider,
    last: Arc<Mutex<Option<Last>>>,
}

#[derive(Debug)]
struct Last {
    credential: Arc<AwsCredential>,
    given_at: Instant,
    asked_at: Instant,
}

impl Lasting {
    pub fn new(source: AwsCredentialProvider) -> Self {
        Self { source, last: Arc::default() }
    }

    async fn ask(self) -> object_store::Result<Arc<AwsCredential>> {
        let (credential, now) = (self.source.get_credential().await?, Instant::now());
        *self.last.lock() = Some(Last { credential: credential.clone(), given_at: now, asked_at: now });
        Ok(credential)
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Lasting {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(last) = self.last.lock().as_mut().filter(|last| last.given_at.elapsed() < GOOD_FOR) {
            if last.asked_at.elapsed() >= ASKING_GAP {
                last.asked_at = Instant::now();
                let own = self.clone();
                tokio::spawn(async {
                    own.ask().await.inspect_err(|error| tracing::warn!(%error, "cannot renew the credentials of S3"))
                });
            }
            return Ok(last.credential.clone());
        }
        self.clone().ask().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It gives this key, or fails after the library's retries.
    #[derive(Debug)]
    struct Source(Mutex<Option<&'static str>>);

    #[async_trait::async_trait]
    impl CredentialProvider for Source {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let Some(key) = *self.0.lock() else {
                tokio::time::sleep(Duration::from_secs(15)).await;
                return Err(object_store::Error::Generic { store: "S3", source: "503".into() });
            };
            Ok(Arc::new(AwsCredential { key_id: key.into(), secret_key: String::new(), token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_refresh_holds_up_nothing_while_the_old_credentials_are_good() {
        let source = Arc::new(Source(Mutex::new(Some("old"))));
        let lasting = Lasting::new(source.clone());
        let key_after = async |seconds| {
            for _ in 0..seconds {
                let began = Instant::now();
                lasting.get_credential().await.ok()?;
                assert_eq!(began.elapsed(), Duration::ZERO);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Some(lasting.get_credential().await.ok()?.key_id.clone())
        };
        assert_eq!(key_after(600).await.unwrap(), "old");
        *source.0.lock() = None;
        assert_eq!(key_after(200).await.unwrap(), "old");
        *source.0.lock() = Some("new");
        assert_eq!(key_after(10).await.unwrap(), "new");
        *source.0.lock() = None;
        assert_eq!(key_after(240).await, None);
    }
}
