# One flipped bit in a table aborted every start

Covers `storage/flipped-toc-count`. Found by the model tester of storage.

**How it showed.** Under a limit on address space, each start ended with "memory allocation of 85899346120 bytes failed", and nothing was set aside.

**Cause.** `sfa` 1.0.0, which `lsm-tree` uses for a table's list of sections, allocates by the list's count before it compares the list's checksum.

**Fix.** The store compares that checksum first (`store/trailer.rs`). `sfa` 1.0.1 bounds the count, but `lsm-tree` 3.1.10 does not compile against it.

**Elsewhere.** `EUCLEAN` and `EBADMSG`, by which file systems report their own failed checks, did not count as damage either. They do now.

**Test.** `a_flipped_count_of_a_tables_sections_is_found_before_memory_is_asked_for`. It checks which check spoke, since with overcommit the allocation succeeds.

**What is left.** A store of format 1 or 2 is opened once by the library itself, before this check.

**Cost.** Two small reads for each table that is opened. Not timed.
