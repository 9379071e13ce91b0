# A virtual environment behind a link did not run

- **Found by:** A model that was rewriting the manual, in a checkout whose `.venv` is a link.
- **How it showed:** A false failure. `lockstep test -- pytest` said that it could not run `pytest`.
- **Cause:** The environment was sent under the name that `PATH` has for it, while the script's first line names its real path.
- **Fix:** The interpreter in a script's first line is sent too, if it is in another folder than the script.
- **Test:** `a_virtual_environment_works_through_a_link`.
