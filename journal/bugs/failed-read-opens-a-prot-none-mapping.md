# A failed read opened a `PROT_NONE` mapping

**Found by** the tester of the fixes to Compose and guests, a model.

**How it showed.** The page could then be read, with no `SIGSEGV`.

**Cause.** Since [mapped loads wait for the disk](mapped-loads-meet-no-disk-fault.md), `protect_anew` is called for any region, and it always allowed loads.

**Fix.** It gives a closed region no access.

**Test.** [Its script](../../reproducers/mended/failed-read-opens-a-prot-none-mapping.sh), which showed the bug before the fix.

**Cost.** None.
