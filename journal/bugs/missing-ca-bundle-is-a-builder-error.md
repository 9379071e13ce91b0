# A missing CA bundle was a "builder error"

- **Found by:** A tester of 0ff946fc, a model.
- **How it showed:** In an image with no `ca-certificates`, a controller on S3 exited with "Generic HTTP client error: builder error".
- **Cause:** The library's message leaves its causes out, and the Debian package did not depend on that package.
- **Fix:** The message names the cause and the package, on which the Debian package and the image depend.
- **Test:** `farm_setup::a_controller_with_no_certificates_of_authorities_names_their_package`.
