# A build did not compare the files that its base image's `ONBUILD` copies

- **Found by:** The tester of the stand-ins for kind, by reading. It was a model.
- **How it showed:** A false pass. A suite wrote a file and ran `docker build`, whose base image copied that file. The stand-in succeeded, and pods ran the image that was built outside without the file.
- **Cause:** Only the files that the user's own Dockerfile names were compared.
- **Fix:** Before each build outside, Lockstep asks Docker for the `ONBUILD` steps of every base image, and reads them as part of the Dockerfile. It pulls a base that Docker lacks, since BuildKit keeps those to itself.
  If Docker cannot say, or `FROM` has a variable, every file of the context is compared.
- **Other ways:** Always comparing every file refuses most Python projects for their `__pycache__`. The built image's history shows the steps of only the last stage.
- **Cost:** A base image stays in Docker's list of images, as it does with the classic builder.
- **Not tried:** A real Docker. The tests use a script in its place. If Docker refuses either command, the cautious rule applies.
- **Tests:** `a_build_takes_what_its_base_images_name_and_all_if_one_is_unknown`, and the branch `inherited` of `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`.
