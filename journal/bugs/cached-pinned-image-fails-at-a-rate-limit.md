# A cached, pinned image failed at a rate limit

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** A run of `name@sha256:...` failed while its registry answered 429, though the image was in the cache.
- **Cause:** The cache went by the digest of the platform's manifest, which only the registry knew.
- **Fix:** A pinned image is kept under its pin, and the cache is asked first. A cached tag [costs a HEAD](../archive-and-image.md), and outlasts its registry.
- **Test:** `compose::registries::a_pinned_image_that_is_cached_needs_no_registry`.
