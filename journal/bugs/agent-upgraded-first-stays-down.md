# An agent that was upgraded before its controller stayed down

**Found by** the tester of the operator's tools, a model.

**How it showed.** It exited with 2, and systemd never started it again.

**Cause.** A refused version or token was taken for a bad setting.

**Fix.** An agent waits for a controller of its version. It still exits on a refused token, and the unit now restarts it.

**Test.** `an_agent_waits_for_its_controller_to_be_upgraded`. The reproducer passed once, from 82a61bc.

**Cost.** An agent with bad settings is restarted each second.
