# Slow readers of large pages got other visitors 429 for small answers

**Partly fixed.** [The fix for steady readers](steady-readers-are-cut-off.md) left it open.

**How it showed.** Five addresses with no token kept reading 48 MiB of pages. Every other visitor's answer of over 2 KiB was refused.

**Cause.** Each connection's and address's first answer may use the reserves whatever its size, so large ones used them up.

**Fix.** A connection and an address that hold up to 128 KiB each have 8 MiB more, which no large answer can use.

**Why the rest stays.** A few dozen addresses that each read one page slowly are the same bytes as an honest crowd. Memory has an end, so the node must cut one of them off or refuse the newcomer, and either can hit an honest visitor.
Cutting off was tried, and left almost nobody with a whole page. A refusal can be repeated.

**Cost.** Visitors' answers can take 64 MiB, not 48. Small answers are still refused once 64 more addresses hold small ones unfinished, or 64 more connections do at the newcomer's own address.

**Tests.** `readers_of_large_pages_shut_out_no_small_answer_even_at_their_own_address`. `known_bug_a_few_addresses_that_keep_reading_a_whole_share_of_pages_shut_out_no_other` and
`known_bug_a_reader_whose_own_buffers_last_long_keeps_its_place_in_a_full_share` show the two sides of what is left.
