//! Refuses a try of a request that its caller has given up, and has since sent again.
//!
//! A `pause` is safe to repeat only at once. One that a stalled controller or a proxy passes on late would undo the
//! caller's next `resume`.

use super::Reply;
use axum::{
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use lockstep_api::{ErrorKind, TRY_HEADER};
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

const MOST_KEPT: usize = 16_384;

/// The id and the highest try of each request that was lately sent again, the latest last.
#[derive(Default)]
pub struct Tries(Mutex<VecDeque<(u64, u32)>>);

impl Tries {
    fn admit(&self, id: u64, nth: u32) -> bool {
        let mut kept = self.0.lock();
        match kept.iter_mut().rfind(|(known, _)| *known == id) {
            Some((_, highest)) if *highest > nth => return false,
            Some((_, highest)) => *highest = nth,
            None if nth == 0 => {}
            None => kept.push_back((id, nth)),
        }
        if kept.len() > MOST_KEPT {
            kept.pop_front();
        }
        true
    }
}

pub async fn refuse_overtaken(State(tries): State<Arc<Tries>>, request: Request, next: Next) -> Reply<Response> {
    if let Some(header) = request.headers().get(TRY_HEADER).filter(|_| request.method() != Method::GET) {
        let parts = header.to_str().ok().and_then(|text| text.split_once('.'));
        let (id, nth) = parts.and_then(|(id, nth)| id.parse().ok().zip(nth.parse().ok())).ok_or_else(|| {
            ErrorKind::BadInput.because(format!("{TRY_HEADER} is not two numbers with a dot between"))
        })?;
        if !tries.admit(id, nth) {
            Err(ErrorKind::Conflict.because("a later try of this request has overtaken it"))?;
        }
    }
    Ok(next.run(request).await)
}
