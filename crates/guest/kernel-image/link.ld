/* The guest kernel sits above all that programs map. Its writable statics fill
   whole pages of their own, which start-up moves into the shared arena. */
ENTRY(_start)
/* The first segment begins with the file, so that the file's huge pages can be mapped whole. */
PHDRS {
    code PT_LOAD FILEHDR PHDRS FLAGS(5);
    statics PT_LOAD FLAGS(6);
    stack PT_GNU_STACK FLAGS(6);
}
SECTIONS {
    /* LLVM would write its counts with this, which needs a C library. */
    /DISCARD/ : { *libprofiler_builtins*:*(*) }
    . = 0x7ef000000000 + SIZEOF_HEADERS;
    .rodata : { *(.rodata .rodata.*) *(.data.rel.ro .data.rel.ro.*) *(.got .got.*) } :code
    /* Busy code comes first and unlikely and split-off code last, so that a turn touches few pages. */
    .text : { *(.text.vdso) *(.text.hot .text.hot.*) *(.text .text.[!us]*) *(.text.*) }
    __text_end = .;
    /* `layout::STATICS` */
    . = 0x7ef002040000;
    __statics_start = .;
    /* Only the kernel that benches/train.py builds has sections of this kind. */
    __llvm_prf_cnts : { KEEP(*(__llvm_prf_cnts)) } :statics
    .data : {
        /* The statics that most turns use lie together, after the one large table among them. */
        *(.data.*5space5SLOTS*)
        *(.data.*17lockstep_platform* .bss.*17lockstep_platform*)
        *(.data.*kernel5sched* .bss.*kernel5sched* .data.*kernel7machine* .bss.*kernel7machine*)
        *(.data.*3net7network* .bss.*3net7network*)
        *(.data .data.*) *(.bss .bss.*)
        . = ALIGN(4096);
    } :statics
    __statics_end = .;
    __llvm_prf_data : { KEEP(*(__llvm_prf_data)) }
    __llvm_prf_names : { KEEP(*(__llvm_prf_names)) }
    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .gcc_except_table*) *(.note.*) *(.comment) }
}
