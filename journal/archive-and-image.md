# A release archive and a container image

**Problem.** Every CI job had to build Lockstep, for seven minutes, and no image existed.

**The image.**

- **A Dockerfile.** It could not be run here, and it needs Docker.
- **Only the program and its libraries.** Members see the host's programs, so an image with none runs only episodes whose members bring images.
- **Unpacking packages,** as for [a node](kubernetes-node-image.md). `ca-certificates` and apt need their scripts, and users will `apt-get install` on top.
- **mmdebstrap and umoci.** Chosen. It took 81 s on four busy cores, and has 117 MB. The release archive has 36 MB.

**What was run.** The README's first episode passed four times under runc 1.1.5 in QEMU, on Linux 6.1 and overlayfs, with Docker's 14 capabilities and its masked and read-only paths, and no seccomp or AppArmor profile:
from the image and from the archive, as root and as user 1000 with no home. Each took 11 to 15 s under emulation. The program was 59f76a03's. A debug build from just before 95f71ece passed all four too.

The first try crashed QEMU's kernel in `iretq`: QEMU 7.2's emulation reads the user's stack as a supervisor there, which SMAP forbids. `-cpu max,-smap` avoids it.

Docker, Podman, GitHub Actions and Ubuntu were not run, nor was `scripts/image` as an ordinary user. The workflow passes actionlint.

**Cached tags.** A tag's manifest was fetched at each run, which Docker Hub counts. Now a HEAD says whether it has moved. If the registry is away, the choice is between failing and an image that may be old.
Docker never asks at all, so the cached one serves, with a notice. A tag that is known to have moved, or that the registry refuses, does not fall back.

**Left out.** No client for ARM was built. The command still links the agent and the guest kernel, and `lockstep-record` reaches x86 code through `lockstep-device`.
