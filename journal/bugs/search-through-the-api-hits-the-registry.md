# A search that came through the API could hit the registry

**Found by** reading. No release had this.

**Cause.** For a Kubernetes episode with no sweep, the command added one that left `registry` out. The controller made its own default from all members without a verdict.

**Fix.** The episode says it: the registry and the test have `bystander = true`, and the one default sweep leaves those out. The command's copy is gone.

**Test.** `a_search_leaves_the_registry_alone_unless_its_sweep_names_it`, which now takes the controller's default.
