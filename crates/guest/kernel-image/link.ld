/* The guest kernel sits above all that programs map. Its writable statics fill
   whole pages of their own, which start-up moves into the shared arena. */
ENTRY(_start)
SECTIONS {
    . = 0x7ef000000000;
    .text : { *(.text.vdso) *(.text .text.*) }
    __text_end = .;
    . = ALIGN(4096);
    .rodata : { *(.rodata .rodata.*) *(.data.rel.ro .data.rel.ro.*) *(.got .got.*) }
    . = ALIGN(4096);
    __statics_start = .;
    .data : { *(.data .data.*) *(.bss .bss.*) . = ALIGN(4096); }
    __statics_end = .;
    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .gcc_except_table*) *(.note.*) *(.comment) }
}
