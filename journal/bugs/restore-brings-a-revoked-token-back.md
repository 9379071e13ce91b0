# A restore into an empty store brought a revoked token back

**Found by** a model that tested the store, restores and backups. It had all its rights again.

**Cause.** Only the store knew of revocations.

**Fix.** Controllers' notes have the revoked hashes, and a term begins by writing those that the state lacks. A follower that knows of one takes the lead to do so. Agents remember how many there were, and if one knows of more than the state has, all the backup's tokens are revoked.

**Test.** `a_revocation_outlasts_the_store_if_a_controller_or_an_agent_does`. It fails on 9b1f49ad.

**Cost and limits.** With only agents left, the token works until one joins, and the other teams need new ones. With no node left it comes back. To drop all tokens at every such restore was rejected, since a backup is to have all that was confirmed.
