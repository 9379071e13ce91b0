# An image's `VOLUME` was read-only or hidden

**Found by** a model that tested Compose files, images and volumes. `read_only` covered it, and a bind above it hid it.

**Cause.** It was only made as a folder.

**Fix.** The agent that reads the image adds an anonymous volume for each that the service does not mount. Those under `/proc`, `/sys` and `/dev` are left out.

**Test.** `an_images_volumes_are_mounts`.

**Cost.** `check` does not list them, since it reads no image.
