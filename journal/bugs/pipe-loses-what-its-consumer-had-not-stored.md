# A pipe loses what its consumer had not stored (open)

Covers L20. Listed by a model's reading.

**How it shows.** `roost changes --cursor FILE | consumer`, and the consumer is killed. The cursor has passed lines that it had read and not stored.

**Why it stays.** A pipe carries no acknowledgement. Three ways were weighed, and none was built:

- Waiting until the pipe is empty shows only that the lines were read, and most consumers read 64 KiB at once. It would also hang a parent that reads after the command has ended.
- Keeping the cursor some time behind only narrows the window, and repeats lines in every run.
- Refusing a pipe would break every program that captures the output, and `| jq`.

An acknowledgement from the consumer would be a new feature. A file and PostgreSQL lose nothing, and the manual says to prefer them.

**Test.** `known_bug_lines_that_a_pipes_consumer_never_stored_are_given_again`.
