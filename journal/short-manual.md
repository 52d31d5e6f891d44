# A shorter manual

## The problem

The manual had grown to 68,700 words in one folder, by `wc -w`. Each fix had added a sentence to the page nearest to it, so a page for app writers gave
the rules for data from three old releases, and one for operators gave a heuristic's thresholds. The only tutorial that ended on a real cluster needed five machines.

## Options

| Option | Result |
|---|---|
| Compress the sentences further | Earlier passes did that, and it made the prose hard to decode |
| Drop the rare cases | Most are limits of a promise, and leaving one out strengthens the promise |
| Part the pages by reader, and move out whatever no reader acts on | Chosen |

## The rule

A number stays in the manual if a user can rely on it or run into it: a limit, a timeout, a default, a format. A number that only tunes a heuristic stays in the code, beside its reason.
All that concerns an old release is on the upgrade page. The tuned rules that were cut are kept in [`tuning/`](tuning), as they stood that day, since several were written down whole nowhere else.

## A wrong guess

We expected repetition to be most of the excess. It was not: the internals lost two fifths once their constants left, but the reference and the operations pages far less, since nearly every sentence there is a separate limit or step.
They will get shorter only as the product gets fewer special cases. The longest lists of those are for changing a stored type, restoring, clocks, and shares of a node's memory.

So the aim of 45,000 words was missed. The manual has 55,000: 2,900 in the guide, 17,200 in operations, 20,800 in the reference, 10,200 in the internals, and 4,000 in the index, benchmarks and known issues.

## The second cut

The manual grew again, to 72,839 words, and had to be under 50,000. This time we gave up the rule that every number a user can run into stays.
The manual keeps each promise, command, option, header, code and format, and states a list of cases as the one rule behind it.
The cases themselves, and the mechanism that only a maintainer needs, moved word for word to [`details/`](details), one file for each subject.

*Member* now means only a node of a shard, and a value has *properties*. A *release* is only a deployed app, and Roost itself has versions. A *promise* is only what Roost guarantees.
Error messages and the code still have the older uses.

Without the benchmarks, the pages went from 70,657 words to about 44,500. The internals lost half. The known issues lost three fifths, since design limits and cases with no safe fix moved to the pages that they limit.
The guides were left alone: they are mostly code that CI runs.
