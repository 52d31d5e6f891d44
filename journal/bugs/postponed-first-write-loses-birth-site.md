# An object whose first write was postponed stayed at its registrar

Found by a model tester of the clients, and as `postponed-birth-stays-at-registrar` by one of the core. d031bd6 has no `postpone`.

- **How it showed.** A plain id's first call noted that it had asked, and postponed. 20 of 24 such objects were not at their birth site.
- **Cause.** Only the turn that fills an empty object sends it there. The postponed branch saved the changes and left that out, and the next try found the object filled.
- **Fix.** That branch sends it too, with the same hints as any other write. The next try and the awaited reply follow it.
- **Test.** The story `an_object_whose_first_write_is_postponed_goes_to_its_birth_site`.
- **Cost.** Such a call may now wait for the move. Not measured.
