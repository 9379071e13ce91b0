# A pinned digest ran another image

**Found by** a model that tested Compose files, images and volumes. With `--images`, `app:1@sha256:…` ran whatever had the tag, and the results named the pin.

**Cause.** A name matched by its tag or its digest, and the typed digest was kept.

**Fix.** A pin is looked up first, among the digests of manifests and indexes and the images' ids. If it is not there and the tag's image has any digest, the run is refused. The results name what ran.

**What is left.** The old `docker save` format and root folders keep no digest, so there the tag still decides, and only the results show the id. Refusing those was rejected, since no such archive could then serve a file with pins.

**Test.** `a_pinned_digest_wins_over_the_tag_and_the_results_name_what_ran`.

**Cost.** The right image is refused if a tool rewrote its manifest on the way. The message says how to keep digests.
