# A pipe lost what its consumer had not stored

A model listed it by reading, and a test on real processes showed it.

**How it showed.** `roost changes --cursor FILE | consumer`, and the consumer is killed. The cursor had passed lines that it had read and not stored.

**Cause.** A pipe carries no acknowledgement. A consumer that stores its lines and one that dies just before look the same to the writer.

| Option | Verdict |
|---|---|
| Wait until the pipe is empty | That shows only that the lines were read. It would also hang a parent that reads after the command has ended |
| Keep the cursor some time behind | It only narrows the window, and repeats lines in every run |
| An acknowledgement from the consumer | A new feature |
| **Refuse a pipe or a socket until `--accept unstored-lines`** | Built. A command that cannot vouch for its result fails |

**Cost.** A program that captures the output, and `| jq`, must add the option. We first judged that too dear. A file, a terminal and PostgreSQL need nothing.

**Test.** `no_line_goes_to_a_pipe_until_its_risk_is_accepted`.
