# An agent on the controller's machine gave its peers a loopback address

**Found by** the tester of the operator's tools, a model.

**How it showed.** Debian maps a machine's own name to 127.0.1.1. The agent joined as 127.0.0.1, and spread episodes failed in 0.3 s.

**Cause.** It listened on the address that led to the controller.

**Fix.** If that is loopback and the controller speaks TLS, which it does only off loopback, the agent takes the way to another controller, or the address of the interface with the default route, or of the first that is connected.

**Test.** `an_agent_beside_its_controller_gives_an_address_that_other_machines_can_reach`.

**Cost.** Such an agent now listens on the network, with TLS. On a machine with several networks the guess may be wrong, and `--listen` settles it.
