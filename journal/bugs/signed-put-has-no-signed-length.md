# A signed PUT has no signed length

**Found by** a model that read [the journal](../result-routes.md). It is true, and was ruled out as a hole.

**Why.** Only the farm's own token gets a URL to write, and that token can store any length through the leader too. The only URL that a client sends anywhere has a signed checksum, which fixes the length.

**The run.** On SeaweedFS, a URL for 64 bytes gave 400 for 1 MiB with the signed checksum, and 403 for 128 bytes with their own or none. It then took the right bytes. A team's token got no URL. Amazon's S3 was not tried.

**Test.** `each_token_gets_what_the_table_says_from_the_leader_and_from_a_follower` shows that no team gets one.

**What failed, or was rejected.** `object_store` refuses to sign `Content-Length`.
