# Hosts that rebooted together were refused for ten minutes

**Found by** the tester of the core under faults, a model.

**How it showed.** Two hosts, each with a part of a caller's cluster, lost power and booted again. Their agents were told that their names were taken, and nothing ran. It was never released.

**Cause.** Two fixes met. An agent of another boot must wait until its namesake is lost. And hosts that fall silent together are not lost while no host is heard, which a refused one is not.

**Fix.** A host is no longer spared once another agent has asked for its name, unless it has been heard since that one first asked.

**Test.** `a_silent_host_is_not_spared_once_another_agent_has_come_in_its_place`.

**Cost and limits.** A rebooted host waits up to 10 s more. An agent that is started under a wrong name during a cut of all hosts costs that name's clusters, as it does in a cut of one.

**What failed, or was rejected.** Both by reasoning. If any hello ended the sparing, a duplicate that had long been refused would cost every cluster in a cut. If the address and the folder were enough to take over, machines behind different NATs would pass for one, and a replacement at a new address would still wait.
