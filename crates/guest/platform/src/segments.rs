//! The segment registers that a program can set, but for the FS base. The kernel uses none of them.

use core::arch::asm;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Segments {
    pub gs_base: u64,
    /// DS, ES, FS and GS.
    selectors: [u16; 4],
}

impl Segments {
    #[inline]
    pub fn in_cpu() -> Self {
        let (gs_base, ds, es, fs, gs): (u64, u32, u32, u32, u32);
        // SAFETY: it only reads registers.
        unsafe {
            asm!("rdgsbase {}", "mov {:e}, ds", "mov {:e}, es", "mov {:e}, fs", "mov {:e}, gs", out(reg) gs_base,
                out(reg) ds, out(reg) es, out(reg) fs, out(reg) gs, options(nomem, nostack, preserves_flags));
        }
        Self { gs_base, selectors: [ds, es, fs, gs].map(|selector| selector as u16) }
    }

    /// Puts them in the CPU, which may clear the FS base. That is slow, but hardly any program sets them.
    #[inline]
    pub fn load(&self) {
        if *self != Self::in_cpu() {
            let [ds, es, fs, gs] = self.selectors.map(u32::from);
            // SAFETY: the selectors are null or came from the CPU, all host processes have the same, and the base is canonical.
            unsafe {
                asm!("mov ds, {:e}", "mov es, {:e}", "mov fs, {:e}", "mov gs, {:e}", "wrgsbase {}", in(reg) ds, in(reg) es,
                    in(reg) fs, in(reg) gs, in(reg) self.gs_base, options(nomem, nostack, preserves_flags));
            }
        }
    }
}
