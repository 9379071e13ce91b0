# A signal to process 1 of a service was dropped

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** `check || kill 1` as a health check never restarted a hung service.
- **Cause:** Process 1 is the kernel, which ignored all.
- **Fix:** In a container, `kill` gives the command the signals that Docker's init passes on. It came with [`reboot`](reboot-needs-force.md). `sigqueue` and pidfds still find no process 1.
- **Test:** `a_containers_init_passes_signals_on_to_the_command`.
