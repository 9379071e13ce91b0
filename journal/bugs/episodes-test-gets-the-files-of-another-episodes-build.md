# A test got the files of another episode's build

**Found by** a tester, a model.

**How it showed.** The second of two episodes got the manifest that the first one's build had written.

**Cause.** Copies of the project were kept for the whole command, and each build ran only once.

**Fix.** Copies are forgotten at each build, and a build runs again if another has run since. Members' `files` are
copied before a later build can change them.
[The design](../tests-project.md) has the options and the costs.

**Test.** `each_episode_has_the_images_and_files_of_its_own_build`.
