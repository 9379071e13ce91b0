//! How many ICMP errors a namespace sends to one host. A client that is refused again and again meets silence.

use alloc::collections::BTreeMap;
use core::net::IpAddr;

const BURST: u64 = 6;
/// Linux's default, which it shortens like this for a host on a `/64`.
const INTERVAL_V6_MS: u32 = 1000 / 4;
const MAX_HOSTS: usize = 65_536;

pub struct ErrorLimit {
    /// `icmp_ratelimit`: one more error is allowed after each such time.
    pub interval_v4_ms: u32,
    /// When each host will again be due a whole burst.
    rested_ns: BTreeMap<IpAddr, u64>,
}

impl Default for ErrorLimit {
    fn default() -> Self {
        Self { interval_v4_ms: 1000, rested_ns: BTreeMap::new() }
    }
}

impl ErrorLimit {
    /// Whether an error may go to another host now, in which case it is counted.
    pub fn admits(&mut self, now_ns: u64, to: IpAddr) -> bool {
        if self.rested_ns.len() >= MAX_HOSTS {
            self.rested_ns.pop_first();
        }
        let interval_ns = u64::from(if to.is_ipv4() { self.interval_v4_ms } else { INTERVAL_V6_MS }) * 1_000_000;
        let (rested_ns, latest_ns) = (self.rested_ns.entry(to).or_default(), now_ns + BURST * interval_ns);
        // The interval may have been shortened.
        *rested_ns = (*rested_ns).clamp(now_ns, latest_ns);
        let is_admitted = *rested_ns + interval_ns <= latest_ns;
        *rested_ns += if is_admitted { interval_ns } else { 0 };
        is_admitted
    }
}
