# `!reset` beside `extends` did nothing

**Found by** a model that tested Compose files, images and volumes. A variable that turned checks off stayed, and the run passed.

**Cause.** Merging used the tags up, before the file was laid over the first.

**Fix.** A merge keeps the upper side's tags and spends the lower side's. Includes join a file before its `extends` are followed, so one may extend an included service.

**Test.** `a_reset_beside_extends_removes_a_variable_of_the_earlier_file_too`, and `drawn_projects_mean_what_they_mean_to_docker_compose`.

**Cost.** None known.
