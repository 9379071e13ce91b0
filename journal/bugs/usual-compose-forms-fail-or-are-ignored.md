# Usual forms of Compose failed or were ignored

**Found by** a model that tested Compose files, images and volumes. They were `noexec` on a tmpfs, `entrypoint: [""]`, `required: false`, a bare variable that is not set, and `COMPOSE_ENV_FILES`.

**Cause.** Values were passed on unread, or read and dropped.

**Fix.** Each does what Docker's and Compose's sources do. A tmpfs option that guests lack is refused by name. A service now carries its optional dependencies and its unset variables.

**Sysctls.** A name that guests lack is refused before the run. Only the kernel knows the names, so `sysctls.txt` lists them, and `just_the_sysctls_that_guests_lack_are_refused_before_the_run` compares that with a guest's. A bad value still fails the command as it starts.

**Test.** `a_service_can_do_without_its_images_entry_point_or_variable_and_without_a_dependency`, `a_tmpfs_has_dockers_flags_and_the_mode_of_what_it_covers`, `composes_own_variables_say_which_files_have_the_others` and `what_is_wrong_or_unsupported_is_named`.

**Cost.** None known.
