//! Statics for a kernel that only ever runs in one place.

use core::ops::Deref;

/// Lets a `static` hold `Cell`s, `RefCell`s and `Rc`s. For lazy set-up, wrap a `LazyCell`.
#[repr(transparent)]
pub struct Global<T>(T);

// SAFETY: only the baton's holder runs kernel code, and handing the baton over
// is a release and an acquire, so all uses are ordered as on one thread.
unsafe impl<T> Sync for Global<T> {}

impl<T> Global<T> {
    pub const fn new(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for Global<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
