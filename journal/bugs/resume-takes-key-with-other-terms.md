# `resume` took a key that had lost its audience, issuer and `--servers`

A model tester found it, on real processes.

**How it showed.** The tenant's users got 401, and a stranger's token got in.

**Cause.** Keys were compared by id, and key sets without their issuer.

**Fix.** Their terms are compared too, and the advice has the options.

**Cost.** A change that is meant needs `--accept missing-keys`.

**Test.** `resume_asks_for_a_key_with_its_terms_even_after_a_file_that_had_none`.
