# A trunk from a shorter `limit` hid a crash loop

**Found by** the tester of verdicts, a model.

**How it showed.** An episode passed from a kept trunk, and failed with `--fresh`.

**Cause.** How long a service must run to have recovered follows from `limit`, which was not in a trunk's key. Nor was a late member's `service`, whose volumes are laid out at boot.

**Fix.** Both are in the key of an episode with services.

**Test.** `what_services_depend_on_from_the_start_is_in_the_key`.

**Cost.** Such episodes share no trunk if their limits differ below 8 minutes, or a late member's service differs.
