# A rerun of `backup start` sent confined data to another server

Found by a model tester of the operator's tools.

**How it showed.** A rerun lacked `AWS_ENDPOINT_URL_LON1`. London's address then led to a bucket of the same name in the US, which was claimed without a word.

**Cause.** The plan keeps a store's address, but its endpoint comes anew from each command.

**Fix.** Of the stores that the last plan had, all must hold the backup or none. A lost one needs a new address. That left [a hole](new-main-store-sends-confined-data-abroad.md), so the rule now covers every earlier plan.

**What stays.** A backup's only store, if it is empty, still begins a new run. That is how an emptied store is mended, and nothing tells the two apart.

**Test.** `a_rerun_is_refused_if_one_stores_address_leads_to_an_empty_place`.
