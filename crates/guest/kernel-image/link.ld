/* The guest kernel sits above all that programs map. Its writable statics fill
   whole pages of their own, which start-up moves into the shared arena. */
ENTRY(_start)
PHDRS { code PT_LOAD FILEHDR PHDRS; data PT_LOAD; stack PT_GNU_STACK; }
SECTIONS {
    /* LLVM would write its counts with this, which needs a C library. */
    /DISCARD/ : { *libprofiler_builtins*:*(*) }
    /* The file is mapped from its start, with the busy code first, so that one huge page can hold that.
       What the compiler finds unlikely comes last. */
    . = 0x7ef000000000 + SIZEOF_HEADERS;
    .text : { *(.text.vdso) *(.text.hot .text.hot.*) *(.text .text.[!u]*) *(.text.*) } :code
    __text_end = .;
    . = ALIGN(4096);
    .rodata : { *(.rodata .rodata.*) *(.data.rel.ro .data.rel.ro.*) *(.got .got.*) } :data
    . = ALIGN(4096);
    __statics_start = .;
    /* Only the kernel that benches/train.py builds has sections of this kind. */
    __llvm_prf_cnts : { KEEP(*(__llvm_prf_cnts)) }
    .data : { *(.data .data.*) *(.bss .bss.*) . = ALIGN(4096); }
    __statics_end = .;
    __llvm_prf_data : { KEEP(*(__llvm_prf_data)) }
    __llvm_prf_names : { KEEP(*(__llvm_prf_names)) }
    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .gcc_except_table*) *(.note.*) *(.comment) }
}
