# A kept boot was older than a certificate in a pod's image

- **Found by:** A model that compared the manual with its promises.
- **How it showed:** The manual told users to pass `--fresh` after they had put a new certificate into an image.
- **Cause:** The archives of pods' images have a fixed time, so that a new build keeps the boot.
- **Fix:** Each new layer is searched as files are. The registry gets an empty file with the time at which the newest layer that may hold a certificate was first seen. See [the design](../nodes.md).
- **Test:** `only_a_new_layer_that_may_hold_a_certificate_is_newer_than_a_kept_boot`.
