# A suite lacked its environment, or began too early

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** `uv run pytest` tried to fetch packages. A lone module that was installed for editing could not be imported. A suite began before a service was healthy by its image's own check.
- **Cause:** uv was sent as one file. setuptools names such a module without its `.py`. Only a service's host reads its image's settings.
- **Fix:** uv syncs outside, and its environment is sent. The suite waits for every service's health, and that wait is optional where the file has no check.
- **Test:** `uv_syncs_outside_and_a_lone_module_is_sent_for_editing` and `a_suite_waits_for_a_health_check_that_only_the_image_has`.
