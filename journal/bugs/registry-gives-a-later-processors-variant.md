# A registry gave the variant for a later processor

**Found by** a model that tested Compose files, images and volumes. An index with `amd64/v4` first gave that one.

**Cause.** Pulls used the library's choice, which ignores variants.

**Fix.** Pulls and archives share `archive::runnable`.

**Test.** `an_index_gives_the_variant_that_any_processor_runs`.

**Cost.** None known.
