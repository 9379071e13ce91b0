# A follower was ready though nobody led

**Found by** a model that tested the store, restores and backups. The store was down, and its leader dead.

**Cause.** It kept the last URL for as long as the store failed.

**Fix.** It then follows only while that controller's `/readyz` says that it leads.

**Test.** `a_follower_without_the_store_is_not_ready_once_nobody_leads`. It fails on 9b1f49ad.
