# `fault` refused `optional` after a bare comma

- **Found by:** A tester of the clients, a model.
- **How it showed:** `lockstep fault ID 'kill="n",optional=true'` exited with 2 and a misleading error.
- **Cause:** The pattern for such keys needed a space.
- **Fix:** A comma is enough.
- **Test:** `a_key_may_follow_a_bare_comma`.
- **Cost:** None.
