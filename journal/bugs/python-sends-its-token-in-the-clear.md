# Python took a remote `http` URL beside an `https` one

**Found by** a model, by reading.

**Cause.** The check for loopback was skipped if any URL of the list had `https:`, so the token could go to another machine in the clear.

**Fix.** Each URL is checked by itself.

**Test.** `test_the_token_never_goes_to_another_machine_in_the_clear`.

**Cost.** None.
