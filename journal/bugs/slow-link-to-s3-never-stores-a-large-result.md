# A slow link to S3 never stored a large result

**Found by** the tester of the operator's tools, a model.

**How it showed.** At 1.2 MB/s, 487 MB were sent in 400 s for a result of 44 MB.

**Cause.** The 30 s limit on reading ran from a request's start, so a part that took longer always failed. The agent's own limit on a closed window was a second cause.

**Fix.** A request with a body has 30 s, and a second for each 8 KiB. The agent's limit is gone too.

**Test.** `a_large_body_has_minutes_to_go_out_and_a_small_one_does_not`.

**Cost.** A part that a server takes and never answers holds its result up for 22 minutes.

**What failed, or was rejected.** Timing a body by its progress needs a client of our own, and the sockets' buffers hide megabytes of it.
