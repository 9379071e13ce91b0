# A service's address led back to no name

**Found by** the tester of the clients and connectors, a model, as a lead.

**How it showed.** `nslookup` of another service's address found nothing, so a server that checks its peers' names would refuse them.

**Cause.** The name server knew only `A` records.

**Fix.** It answers `PTR` as Docker's `Network.ResolveIP` does, with the container's name and the network's. That name now comes first among an attachment's. A plain member's address gives its name.

**Test.** `an_address_leads_back_to_its_containers_name`.

**Cost.** A stored episode gives whichever name sorts first.

**What failed, or was rejected.** Nothing.
