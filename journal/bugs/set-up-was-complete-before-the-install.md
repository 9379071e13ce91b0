# Another member's `setup_complete` began the faults during the install

- **Found by:** A tester of stages, who had not written them.
- **How it showed:** A member beside the cluster sent that event, as programs with an Antithesis SDK do. A fault that was to come 1 s after the install then hit its first step, and no later stage was kept. So a test could pass with all its faults over before it began.
- **Cause:** Set-up was complete at the first such event, whoever sent it.
- **Fix:** Where a member has stages, only its own machine completes set-up.
- **Test:** `neither_a_step_nor_another_member_completes_set_up`.
