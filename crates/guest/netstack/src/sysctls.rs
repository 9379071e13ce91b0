//! The settings of `/proc/sys/net` that a stack acts on.

use crate::{Algorithm, Options, SECOND};
use alloc::collections::BTreeSet;

/// One namespace's, by Linux's names and in its units.
#[derive(Clone, Debug)]
pub struct Sysctls {
    pub somaxconn: u32,
    pub rmem_default: u32,
    pub rmem_max: u32,
    pub wmem_default: u32,
    pub wmem_max: u32,
    pub ip_local_port_range: [u32; 2],
    pub ip_local_reserved_ports: BTreeSet<u16>,
    pub ip_nonlocal_bind: u32,
    /// The one in the folder `ipv6`.
    pub ip6_nonlocal_bind: u32,
    pub max_dgram_qlen: u32,
    pub tcp_congestion_control: Algorithm,
    pub tcp_fin_timeout: u32,
    pub tcp_keepalive_intvl: u32,
    pub tcp_keepalive_probes: u32,
    pub tcp_keepalive_time: u32,
    pub tcp_max_syn_backlog: u32,
    pub tcp_moderate_rcvbuf: u32,
    pub tcp_notsent_lowat: u32,
    pub tcp_orphan_retries: u32,
    pub tcp_retries2: u32,
    pub tcp_rfc1337: u32,
    /// A buffer's least size, its first size, and the most that it grows to.
    pub tcp_rmem: [u32; 3],
    pub tcp_slow_start_after_idle: u32,
    pub tcp_syn_retries: u32,
    pub tcp_synack_retries: u32,
    pub tcp_syncookies: u32,
    /// Segments have them all the same, so this only forbids what Linux needs them for.
    pub tcp_timestamps: u32,
    pub tcp_tw_reuse: u32,
    pub tcp_wmem: [u32; 3],
}

impl Default for Sysctls {
    fn default() -> Self {
        Self {
            somaxconn: 4096,
            rmem_default: 212_992,
            rmem_max: 212_992,
            wmem_default: 212_992,
            wmem_max: 212_992,
            ip_local_port_range: [32_768, 60_999],
            ip_local_reserved_ports: BTreeSet::new(),
            ip_nonlocal_bind: 0,
            ip6_nonlocal_bind: 0,
            // As systemd sets it.
            max_dgram_qlen: 512,
            tcp_congestion_control: Algorithm::Cubic,
            tcp_fin_timeout: 60,
            tcp_keepalive_intvl: 75,
            tcp_keepalive_probes: 9,
            tcp_keepalive_time: 7200,
            tcp_max_syn_backlog: 4096,
            tcp_moderate_rcvbuf: 1,
            tcp_notsent_lowat: u32::MAX,
            tcp_orphan_retries: 0,
            tcp_retries2: 15,
            tcp_rfc1337: 0,
            tcp_rmem: [4096, 131_072, 6_291_456],
            tcp_slow_start_after_idle: 1,
            tcp_syn_retries: 6,
            tcp_synack_retries: 5,
            tcp_syncookies: 1,
            tcp_timestamps: 1,
            tcp_tw_reuse: 2,
            tcp_wmem: [4096, 16_384, 4_194_304],
        }
    }
}

/// No buffer is larger, whatever is set, so that one always fits the kernel's heap.
pub const MAX_BUFFER_BYTES: usize = 64 << 20;

pub(crate) fn buffer_bytes(setting: u32) -> usize {
    (setting as usize).clamp(2304, MAX_BUFFER_BYTES)
}

impl Sysctls {
    /// Those of a namespace that is made from this one.
    pub(crate) fn inherited(&self) -> Self {
        let Self { rmem_default, rmem_max, wmem_default, wmem_max, tcp_congestion_control, tcp_rmem, tcp_wmem, .. } =
            *self;
        Self {
            rmem_default,
            rmem_max,
            wmem_default,
            wmem_max,
            tcp_congestion_control,
            tcp_rmem,
            tcp_wmem,
            ..Self::default()
        }
    }

    /// A socket's options, with the namespace's value for each that the program has left at zero.
    #[inline]
    pub fn complete(&self, options: &Options) -> Options {
        fn or<T: Default + PartialEq>(own: T, setting: T) -> T {
            if own == T::default() { setting } else { own }
        }
        let ns = |seconds: u32| u64::from(seconds) * SECOND;
        Options {
            keep_idle_ns: or(options.keep_idle_ns, ns(self.tcp_keepalive_time.max(1))),
            keep_interval_ns: or(options.keep_interval_ns, ns(self.tcp_keepalive_intvl.max(1))),
            keep_count: or(options.keep_count, self.tcp_keepalive_probes),
            syn_retries: or(options.syn_retries, self.tcp_syn_retries),
            fin_wait_ns: options.fin_wait_ns.map(|own_ns| or(own_ns, ns(self.tcp_fin_timeout))),
            ..*options
        }
    }
}
