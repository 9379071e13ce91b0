# Podman's login was not found

**Found by** a model that tested Compose files, images and volumes. A login to a namespace, or in the lasting file, gave "Not authorized".

**Cause.** The library opens one file, and was asked only for the registry.

**Fix.** Each of Podman's files is asked, from the whole repository up to the registry. If Docker's login is refused, Podman's is tried.

**Test.** `podmans_logins_are_found_in_each_of_its_files_and_by_namespace`.

**Cost.** None known.
