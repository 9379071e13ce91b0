# An image of another repository ran in place of a missing one

**Found by** a model that tested Compose files, images and volumes. `team/redis:7` ran as `redis:7` from `redis_7.tar`.

**Cause.** A file's name matched the last part of a repository, whatever the archive called its image.

**Fix.** A file's name counts only for an image with no repository and no other tag. One such file serves one name, since `old/box` and `new/box` had the same mistake.

**Test.** `a_files_name_stands_for_no_image_that_its_own_names_or_another_service_contradict`.

**Cost.** Renaming an archive no longer renames its image.
