# A pinned digest ran another image

**Found by** a model that tested Compose files, images and volumes. With `--images`, `app:1@sha256:…` ran whatever had the tag, and the results named the pin.

**Cause.** A name matched by its tag or its digest, and the typed digest was kept.

**Fix.** A pin is looked up first, among the digests of manifests and indexes and the images' ids. If it is not there and the tag's image has any digest, the run is refused. The results name what ran.

**With no digest.** The old `docker save` format and root folders keep none, and at first the tag still decided there, so that they could serve a file with pins. That could run another image too. They are now refused, unless the user has put the digest in the file's name.

**Test.** `a_pinned_digest_wins_over_the_tag_and_the_results_name_what_ran`.

**Cost.** The right image is refused if a tool rewrote its manifest on the way. The message says how to keep digests.
