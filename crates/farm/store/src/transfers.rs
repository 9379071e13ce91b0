//! The objects that agents and clients move themselves.

use super::{Objects, date_s, found};
use hyper::{
    Method,
    header::{HeaderName, HeaderValue, IF_NONE_MATCH},
};
use lockstep_api::{
    ByteStream, Object, Result,
    object::{MD5_HEADER, URL_LIFE, Writing},
};
use lockstep_state::Lease;
use object_store::{ObjectStoreExt, path::Path, signer::SignedUrlOptions};
use std::ops::Range;

/// S3 takes no more in one request.
const MOST_BYTES_BY_URL: u64 = 5_000_000_000;

fn path(object: &Object) -> Path {
    object.key().into()
}

impl Objects {
    pub async fn put_object(&self, object: &Object, body: ByteStream, can_be_remade: bool) -> Result<()> {
        match object {
            Object::File(digest) => self.put_file(digest, body).await,
            _ => self.write_sealed(path(object), body, can_be_remade).await,
        }
    }

    pub async fn object(&self, object: &Object) -> Result<ByteStream> {
        match object {
            Object::File(digest) => self.file(digest).await,
            _ => {
                self.check_not_damaged(&path(object))?;
                self.read_checked(path(object)).await
            }
        }
    }

    /// Its size with its seal, if it is there.
    pub async fn stored_bytes(&self, object: &Object) -> Result<Option<u64>> {
        let path = path(object);
        let object = found(self.patient().reading(&path, |_| false, || self.store.head(&path)).await)?;
        self.check_mounted().await.map(|()| object.map(|object| object.size))
    }

    pub async fn delete_object(&self, lease: &Lease, object: &Object) -> Result<()> {
        self.delete(lease, &path(object)).await
    }

    /// The snapshots that were stored between two dates.
    pub async fn snapshots_from(&self, dates_s: &Range<u64>) -> Result<Vec<Object>> {
        let all = self.list(&"v1/snapshots".into()).await?.into_iter().filter(|it| dates_s.contains(&date_s(it)));
        Ok(all.filter_map(|it| it.location.to_string().try_into().ok()).collect())
    }

    pub async fn url_to_read(&self, object: &Object) -> Option<String> {
        self.sign(Method::GET, self.store.locate(path(object)).await, SignedUrlOptions::new()).await
    }

    /// It is good for one key, only while nothing has that key, and only for contents of the checksum that was given.
    pub async fn url_to_write(&self, Writing { object, bytes, md5 }: &Writing) -> Option<String> {
        let mut once = SignedUrlOptions::new().with_signed_header(IF_NONE_MATCH, HeaderValue::from_static("*"));
        if let Some(md5) = md5 {
            once = once.with_signed_header(HeaderName::from_static(MD5_HEADER), md5.parse().ok()?);
        }
        if *bytes <= MOST_BYTES_BY_URL { self.sign(Method::PUT, path(object), once).await } else { None }
    }

    /// It fails only for want of credentials, which the request that takes its place will report.
    async fn sign(&self, method: Method, path: Path, options: SignedUrlOptions) -> Option<String> {
        self.signer.as_ref()?.signed_url_opts(method, &path, URL_LIFE, &options).await.ok().map(String::from)
    }
}
