# The unit left a controller down whose port was busy

**Found by** a model that tested the store, restores and backups. It exited with 2, after which the unit gives up.

**Cause.** A failure to listen counted as bad input.

**Fix.** A controller exits with 3, for the page's port too.

**Test.** `a_busy_port_is_no_bad_input`. It fails on 9b1f49ad.
