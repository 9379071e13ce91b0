# `up` served other machines under a token of one letter

**Found by** the testers of the operator's tools and of the limits, each, a model.

**How it showed.** With `a` in `farm/token`, `up --listen` served the network.

**Cause.** Only `controller` had the check.

**Fix.** Both call one check.

**Test.** `up_refuses_a_short_token_off_loopback`.

**Cost.** None.
