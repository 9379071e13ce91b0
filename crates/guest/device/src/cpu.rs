//! The CPU that guests are offered. `cpuid` traps, and gets the same answers on every host of one vendor.
//!
//! Each is one core of x86-64-v3 with the AES, SHA and ADX instructions. It has no `rdrand`, `rdseed` or `rdpid`, whose
//! results a replay could not repeat.

use core::arch::x86_64::__cpuid_count;
use serde::{Deserialize, Serialize};

/// Each feature that is offered if the host has it: its word in [`Cpu::features`], its bit, and its name in Linux.
const FEATURES: &[(usize, u32, &str)] = &[
    (0, 0, "pni"),
    (0, 1, "pclmulqdq"),
    (0, 9, "ssse3"),
    (0, 12, "fma"),
    (0, 13, "cx16"),
    (0, 19, "sse4_1"),
    (0, 20, "sse4_2"),
    (0, 22, "movbe"),
    (0, 23, "popcnt"),
    (0, 25, "aes"),
    (0, 26, "xsave"),
    (0, 27, "osxsave"),
    (0, 28, "avx"),
    (0, 29, "f16c"),
    (1, 0, "fsgsbase"),
    (1, 3, "bmi1"),
    (1, 5, "avx2"),
    (1, 8, "bmi2"),
    (1, 19, "adx"),
    (1, 29, "sha_ni"),
    (2, 0, "lahf_lm"),
    (2, 5, "abm"),
    (2, 8, "3dnowprefetch"),
];
/// What every host has, by name and as the `edx` of leaves 1 and 0x8000_0001.
const BASELINE: &str = "fpu tsc cx8 cmov clflush mmx fxsr sse sse2 syscall nx rdtscp lm constant_tsc erms";
const BASELINE_EDX: [u32; 2] = [0x0788_8111, 0x2810_0800];
/// Fast `rep movsb`. It is only a hint, so every host can offer it.
const ERMS: u32 = 1 << 9;
/// `xsave` writes the host's AVX-512 and later state too, whatever is offered, so programs must leave room for it.
const XSAVE_BYTES: u32 = 2816;
/// The level, the type, the ways and the sets of each cache, whose lines are 64 bytes: 32 KiB twice, 512 KiB and 32 MiB.
const CACHES: [[u32; 4]; 4] = [[1, 1, 8, 64], [1, 2, 8, 64], [2, 3, 8, 1024], [3, 3, 16, 32768]];
const MODEL_NAME: &[u8; 48] = b"Lockstep guest CPU\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cpu {
    /// Vendors differ in undefined flags and in approximate arithmetic, so one cannot stand in for another.
    pub vendor: [u8; 12],
    /// The `ecx` of leaf 1, the `ebx` of leaf 7 and the `ecx` of leaf 0x8000_0001.
    pub features: [u32; 3],
}

impl Cpu {
    /// As much of the fixed set as this host has.
    pub fn of_this_host() -> Self {
        let name = __cpuid_count(0, 0);
        let own = [__cpuid_count(1, 0).ecx, __cpuid_count(7, 0).ebx, __cpuid_count(0x8000_0001, 0).ecx];
        let mut cpu = Self::default();
        cpu.vendor.copy_from_slice([name.ebx, name.edx, name.ecx].map(u32::to_le_bytes).as_flattened());
        FEATURES.iter().for_each(|&(word, bit, _)| cpu.features[word] |= own[word] & 1 << bit);
        cpu
    }

    pub fn vendor_name(&self) -> &str {
        core::str::from_utf8(&self.vendor).unwrap_or("unknown")
    }

    /// Its features, as `/proc/cpuinfo` names them.
    pub fn flags(&self) -> impl Iterator<Item = &'static str> {
        let offered = FEATURES.iter().filter(|&&(word, bit, _)| self.features[word] & 1 << bit != 0);
        BASELINE.split(' ').chain(offered.map(|&(.., name)| name))
    }

    /// What `cpuid` leaves in `eax`, `ebx`, `ecx` and `edx`, on the core numbered `own` of `count`.
    pub fn answer(&self, leaf: u32, subleaf: u32, own: u32, count: u32) -> [u32; 4] {
        let word = |bytes: &[u8], nth: usize| u32::from_le_bytes(bytes.as_chunks().0[nth]);
        let named = |last_leaf| [last_leaf, word(&self.vendor, 0), word(&self.vendor, 2), word(&self.vendor, 1)];
        // Programs tune themselves by model: these are Broadwell and Milan.
        let model = if &self.vendor == b"GenuineIntel" { 0x0004_06f1 } else { 0x00a0_0f11 };
        match (leaf, subleaf) {
            (0, _) => named(0xd),
            (1, _) => [
                model,
                own << 24 | count << 16 | 0x0800,
                self.features[0],
                BASELINE_EDX[0] | u32::from(count > 1) << 28,
            ],
            // It says to ask leaf 4 about caches.
            (2, _) => [0xff01, 0, 0, 0],
            (4 | 0x8000_001d, 0..4) => {
                let [level, kind, ways, sets] = CACHES[subleaf as usize];
                [
                    if leaf == 4 { (count - 1) << 26 } else { 0 } | 0x100 | level << 5 | kind,
                    (ways - 1) << 22 | 63,
                    sets - 1,
                    0,
                ]
            }
            (7, 0) => [0, self.features[1] | ERMS, 0, 0],
            (0xb, 0) => [0, 1, 0x100, own],
            (0xb, 1) => [count.next_power_of_two().ilog2(), count, 0x201, own],
            (0xd, 0) => [0b111, XSAVE_BYTES, XSAVE_BYTES, 0],
            (0xd, 2) => [256, 576, 0, 0],
            (0x8000_0000, _) => named(0x8000_001e),
            (0x8000_0001, _) => [model, 0, self.features[2], BASELINE_EDX[1]],
            (0x8000_0002..=0x8000_0004, _) => {
                core::array::from_fn(|nth| word(MODEL_NAME, (leaf - 0x8000_0002) as usize * 4 + nth))
            }
            // The same caches, in AMD's older form.
            (0x8000_0005, _) => [0, 0, 0x2008_0140, 0x2008_0140],
            (0x8000_0006, _) => [0, 0, 0x0200_6140, 0x0100_8140],
            // The time-stamp counter's rate is constant.
            (0x8000_0007, _) => [0, 0, 0, 1 << 8],
            (0x8000_0008, _) => [0x3030, 0, count - 1, 0],
            (0x8000_001e, _) => [own, own, 0, 0],
            _ => [0; 4],
        }
    }
}
