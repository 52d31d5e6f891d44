# A trusted proxy in its IPv4-mapped form never matched

Found by a model tester, on real processes.

**How it showed.** With `trusted_proxies ::ffff:127.0.0.1`, all visitors shared the proxy's limit.

**Cause.** Peers' addresses are put in their IPv4 form, and the entries were not.

**Fix.** An entry is put in that form as it is compared. To do so as it is parsed would make two releases write one recorded change differently.

**Test.** `an_ipv4_proxy_may_be_written_in_its_mapped_form`.
