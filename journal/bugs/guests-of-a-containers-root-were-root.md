# The guests of a container's root were root

- **Found by:** The author of f8a9b9c1, which brought it in, and a tester; both are models. No release had it.
- **How it showed:** With Docker's capabilities, guests ran as the host's user 0. They read root's private files in the lent system folders, and `RLIMIT_NPROC` did not bind them.
- **Cause:** Only `CAP_SYS_ADMIN` can make an id-mapped mount, so as user 65534 they could not have read a file of mode 600 in their own image.
- **Fix:** The warden's user namespace maps users 0 and 65534, and guests run as the second. Such an agent unpacks its trees readable by all, inside folders of mode 700. The modes that guests see go in the extended attribute that set-id modes already use. These trees are cached under names of their own. A root that may not make the map runs no guests, and the message names `--user`.
- **Test:** `farm_setup::the_guests_of_a_root_without_sys_admin_read_their_own_private_files_and_none_of_roots`, which needs the host's root. It uses `setpriv`; Docker was not run.
- **Rejected,** both by reading: To `chown` the trees as they are mounted changes the times by which their seals know them, and a root with `CAP_SYS_ADMIN` could then not use the same cache. To give guests `CAP_DAC_READ_SEARCH` would open the system folders too.
