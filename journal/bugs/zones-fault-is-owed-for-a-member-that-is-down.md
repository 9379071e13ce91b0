# A zone's fault was owed for a member that was down already

**Found by** the model that wrote the ledger. A file that killed a member and then its zone was `incomplete`. No release had this.

**Cause.** A zone's fault is one fault for each member, and each was owed.

**Fix.** It is waived if the same kind of fault comes for the whole zone at once, and finds another member up.

**Test.** `a_zones_fault_needs_only_one_of_its_members_up`, which was not seen to fail.
