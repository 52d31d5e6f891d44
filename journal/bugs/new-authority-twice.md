Two runs of `roost certs new-authority` at once could lead to every client being locked out, and `certs reissue` refused a node that had missed one.

Covers `operator/new-authority-twice`. Both were found by model testers of the operator's tools.

**How it showed.** `trusted.pem` had the loser's authority and not the winner's, in 3 runs of 3. After `certs renew`, every client and command failed with UnknownIssuer.
And a node that was down during `new-authority`, and whose certificate then ended, could not start, be reissued, or hear of the authority.

**Cause.** Nothing locked the operator's folder, and `renew` did not check the file. `new-authority` overwrote the only key that the absent node trusted.

**Fix.** `roost certs` locks the folder before it reads the ledger. `renew` refuses if the file lacks its authority, as an earlier release may have left it, and writes it anew
from the ledger. It does not just go on, since clients hold copies of the bad file. Replaced keys are kept until `renew` has reached every node, and `reissue` signs with one that the node trusts.

**Rejected.** Having `reissue` write the new authority into the node's `charter.json`: that needs a ledger that serves, and `reissue` must work when every certificate has ended.

**Cost.** An old key stays on the operator's disk until `renew`. The cluster trusts it until then anyway.

**Left.** A key that an earlier release has overwritten is gone, so such a node must be replaced. The authority's key and certificate are still two writes: after a crash between them nodes refuse
what `renew` signs, and another `new-authority` mends that (read, not tried).

**Tests.** `authorities.rs`.
