# A boot replaced an image's file or link with an empty folder

**Found by** a model that tested Compose files, images and volumes. A program at `/srv` could not run, and `/var/log -> /data/log` missed its volume.

**Cause.** The one helper that made folders replaced whatever was in the way.

**Fix.** It replaces nothing. The usual folders are left out where the image has the name. Mount points and the working folder are made where a dangling link leads.

**Test.** `a_boot_and_a_mount_leave_an_images_files_and_links_as_they_are`.

**Cost.** A `working_dir` that is a file now fails the command.
