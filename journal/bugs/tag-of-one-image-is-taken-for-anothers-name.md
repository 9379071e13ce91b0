# One image's tag was taken for another's name

**Found by** the tester of the clients and connectors, a model.

**How it showed.** In an archive of Docker 25 or later, `nginx:alpine` ran for a service that named `alpine`.

**Cause.** Docker writes the bare tag into the annotation in which other tools write a whole name, and its whole name into another. Both counted as names.

**Fix.** The first counts only where the second is missing.

**Test.** `one_images_tag_is_not_taken_for_anothers_name`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
