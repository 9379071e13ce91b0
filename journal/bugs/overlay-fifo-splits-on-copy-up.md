# A FIFO on an overlay split in two at its copy-up

**Found by** a model that compared guests with Linux in an earlier round. A reader from before it did not hear a writer from after it.

**Cause.** The pipe was the top layer's.

**Fix.** It is the overlay's inode's, as on Linux.

**Test.** `an_overlay_has_its_own_pipe_for_a_fifo` in `mount_lifetimes.c`.

**Cost.** None that is known. Speed was not measured.
