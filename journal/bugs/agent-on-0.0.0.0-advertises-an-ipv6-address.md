# An agent on 0.0.0.0 advertised an IPv6 address

**Found by** a tester of the operator's tools, a model.

**How it showed.** With a controller whose name has both kinds of address, no spread cluster could start.

**Cause.** The agent took the resolver's first answer, whatever it listened on.

**Fix.** For a listener of IPv4 it takes the way to a controller's IPv4 address, or else its own outward one.

**Test.** `a_listener_of_ipv4_is_never_given_an_address_of_ipv6`.
