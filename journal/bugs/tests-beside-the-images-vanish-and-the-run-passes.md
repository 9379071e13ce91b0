# Tests beside the images vanished, and the run passed

**Found by** a tester, a model.

**How it showed.** A failing test in the folder that `--images` named never ran.

**Cause.** That folder was left out of the project, with no word.

**Fix.** It is a part of the project like any other.
[The design](../tests-project.md) has the options and the costs.

**Test.** `the_folder_of_images_is_a_part_of_the_project`.
