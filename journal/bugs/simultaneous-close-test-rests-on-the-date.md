# The test of a simultaneous close failed at some dates

**Found by** a run of CI, and traced by a model. The test was wrong, and the product right.

**How it showed.** The server was "not in TIME_WAIT" at 22.3 s.

**Cause.** Each end closes at the second multiple of 5 s of the date after its side of the handshake. The date was the host's, and the two sides end 80 ms apart.
If a multiple fell between them, as it does in about 3 of 100 runs of the test, they closed 5 s apart, and only the first waits.

**Fix.** The episode has a date. Its assertions are unchanged.
