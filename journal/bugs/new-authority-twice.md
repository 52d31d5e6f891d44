**Open.** Two runs of `roost certs new-authority` at once can lead to every client being locked out.

Covers `operator/new-authority-twice`. Found by a model tester of the operator's tools.

**How it shows.** `trusted.pem` had the loser's authority and not the winner's, in 3 runs of 3. After `certs renew`, every client and command failed with UnknownIssuer. Adding `authority.crt` to that file should end it (not tried).

**Cause.** The file is written before the proposal and not put back. Nothing locks the operator's folder, and `renew` does not check the file.

**A fix.** Lock the folder, and derive the file from the ledger. The authority's key and certificate are written apart too.

**Test.** `known_bug_the_operators_file_trusts_the_authority_that_will_renew`.
