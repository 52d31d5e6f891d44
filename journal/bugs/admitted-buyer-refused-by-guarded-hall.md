# A buyer who was shown as admitted was refused by a guarded hall

Found by a model tester of the clients, and as `admitted-then-refused` by one of the core. d031bd6 has no guard.

- **How it showed.** A user tried a hold after `create_guarded` and before a server had run the queue. After the first `admit`, a buyer who held as soon as `position` said so got `not_admitted`, in 11 to 30 of 100 sales.
- **Cause.** The hall had heard that it had no queue. The queue withheld admissions only once it knew of a hall, so for one round trip it showed them all.
- **Fix.** A queue admits nobody until it has heard whether there is a hall. Its first `admit` is postponed, and its door skips a second.

| Option | Against it |
|---|---|
| Admit, and say `admitting` until the answer | In a queue with no hall, `position` after `admit` would be stale, which programs for d031bd6 do not expect |
| The queue remembers that a hall has asked | A queue that is deleted and made again forgets, while the hall still refuses. And every hall would create a queue |
| The hall asks again before each refusal | A postponed call cannot tell which answer came after it |

- **What stays.** An `admit` that comes as a message cannot be postponed, and admits at once. No class of Larkspur sends one.
- **Test.** The story `a_queue_shows_its_first_admission_only_once_a_guarded_hall_has_it`. `a_hall_that_is_given_a_queue_lets_in_all_who_were_admitted_before` now expects that none of a first `admit` is shown early.
- **Cost.** A queue's first `admit` takes a round trip to the hall's id, and up to 160 ms more. While that id is out of reach, a queue that has never heard from it admits nobody, even if it has no hall. Not measured.
