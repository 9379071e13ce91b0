# The probe passed S3 servers that let racing writers both win

**Found by** a model that checked the design's assumptions against several servers' trackers.

**Cause.** The probe wrote one key twice in turn. A server that looks for the key and then writes it passes that, though two leaders could both take one entry of the log.

**Fix.** Once in each process, eight writers race for each of four fresh keys, which are then deleted. Two winners end the controller before it changes the store.

**Test.** `a_server_that_lets_racing_writers_both_win_is_found_out`, on a mock. No real server with the flaw was tried.

**Cost.** 36 requests before a controller first leads. A narrow race can still slip through, so the manual says what S3 must promise.
