# `forward` reached another member's server

- **Found by:** A tester of the recent fixes, which was a model.
- **How it showed:** A member listened on a floating address, which then moved. A connection that was forwarded to it was answered by the new holder.
- **Cause:** [An earlier fix](forward-misses-a-server-on-the-ipv6-address.md) connected to any listener's address, so this was a regression of it.
- **Fix:** It takes only a listener whose address the member has now.
- **Test:** `but_not_on_one_that_has_moved_to_another_member` in `streams.rs`. **Cost:** none known.
