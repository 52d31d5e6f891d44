# A rerun of `backup start` began a new backup in another, empty place

A model noted it as the exception that [the guard](new-main-store-sends-confined-data-abroad.md) had kept.

**How it showed.** With a wrong `AWS_ENDPOINT_URL`, or a folder that was not mounted, the command succeeded. The nodes then sent everything, confined objects too, to that place.

**Cause.** If all the addresses were empty, it took the backup to have been emptied on purpose. It cannot tell the two apart.

**Fix.** It refuses. An emptied store needs a new address, such as a folder within the old one, and then `--site` must be stated again.

**Cost.** 0.3.0's runbook said to run the same command again after a store was emptied. The CHANGELOG has the new step.

**Test.** `a_rerun_is_refused_if_its_only_store_leads_to_an_empty_place`.
