# An episode got the image that another had built

**Found by** a tester, a model.

**How it showed.** An episode that names a released image failed alone, and passed after one that builds that name.

**Cause.** A built name held for the rest of the command.

**Fix.** Built names are set anew for each episode.
[The design](../tests-project.md) has the options and the costs.

**Test.** `each_episode_has_the_images_and_files_of_its_own_build`.
