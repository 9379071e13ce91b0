# Python's `wait` gave up at a second restart

**Found by** the tester of the fixes to moves and clients, a model.

**How it showed.** It raised at once if that came over 60 s after the first.

**Cause.** The patience began anew only if a controller was alive at the moment of the failure, and only for `resume`.

**Fix.** It begins anew if the farm was at work on the request for 15 s.

**Test.** [Its script](../../reproducers/mended/python-wait-gives-up-at-a-second-restart.sh), which showed the bug before the fix.

**Cost.** None.
