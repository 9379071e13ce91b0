//! Why a call failed.

use core::fmt;
use lockstep_platform::HostError;

pub type Result<T = usize> = core::result::Result<T, Errno>;

/// A Linux error number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Errno(pub u32);

macro_rules! errnos {
    ($($name:ident)*) => {
        impl Errno {
            $(pub const $name: Self = Self(linux_raw_sys::errno::$name);)*
        }

        impl fmt::Debug for Errno {
            fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
                match *self {
                    $(Self::$name => out.write_str(stringify!($name)),)*
                    Self(number) => write!(out, "error {number}"),
                }
            }
        }
    };
}

errnos! {
    EPERM ENOENT ESRCH EINTR EIO ENXIO E2BIG ENOEXEC EBADF ECHILD EAGAIN ENOMEM EACCES EFAULT ENOTBLK EBUSY
    EEXIST EXDEV ENODEV ENOTDIR EISDIR EINVAL ENFILE EMFILE ENOTTY ETXTBSY EFBIG ENOSPC ESPIPE EROFS EMLINK
    EPIPE EDOM ERANGE EDEADLK ENAMETOOLONG ENOLCK ENOSYS ENOTEMPTY ELOOP ENOMSG EIDRM ENODATA ETIME EPROTO
    EBADMSG EOVERFLOW EBADFD ELIBBAD EILSEQ ENOTSOCK EDESTADDRREQ EMSGSIZE EPROTOTYPE ENOPROTOOPT
    EPROTONOSUPPORT ESOCKTNOSUPPORT EOPNOTSUPP EPFNOSUPPORT EAFNOSUPPORT EADDRINUSE EADDRNOTAVAIL ENETDOWN
    ENETUNREACH ENETRESET ECONNABORTED ECONNRESET ENOBUFS EISCONN ENOTCONN ESHUTDOWN ETOOMANYREFS ETIMEDOUT
    ECONNREFUSED EHOSTDOWN EHOSTUNREACH EALREADY EINPROGRESS ESTALE EDQUOT ECANCELED ENOKEY EKEYEXPIRED
    EKEYREVOKED
}

/// A wait that a signal ended. Programs never see these: signal delivery restarts the call or makes them `EINTR`.
impl Errno {
    /// Restarts unless a handler without `SA_RESTART` runs.
    pub const ERESTARTSYS: Self = Self(512);
    /// Always restarts.
    pub const ERESTARTNOINTR: Self = Self(513);
    /// Restarts unless a handler runs.
    pub const ERESTARTNOHAND: Self = Self(514);
}

impl From<HostError> for Errno {
    fn from(error: HostError) -> Self {
        Self(error.raw_os_error().unsigned_abs())
    }
}
