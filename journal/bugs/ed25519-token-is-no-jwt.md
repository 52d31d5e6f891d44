# A token that said `Ed25519` was no JWT, and its user a visitor

Found by a model tester, on real processes.

**How it showed.** Methods refused such tokens, and public routes served them with no caller, even once they had expired.

**Cause.** The library parsed the header into its own list of algorithms, and failed on any other. That failure also meant "not meant for this cluster".

**Fix.** The header and the address are read once, as plain JSON. The library only checks the signature. A token that names an algorithm which is not its key's is refused, and is no visitor's.

**Cost.** None. A header with any `crit` is refused, where the library let `b64` pass.

**Test.** `a_token_of_a_trusted_key_is_no_visitors_whatever_algorithm_it_names`.
