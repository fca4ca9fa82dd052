# A stream omitted all changes after its publication was renamed

Status: fixed

**Found by** an independent tester (a model), with `renamed_publication_skips_changes.py`.

**Symptom.** The subscriber confirmed positions past a row that it never got.

**Cause.** A name that a change's catalog lacked counted as a publication without that table.

**Fix.** `StreamPublications` falls back to the publication that had the name when the stream started. If that has been dropped, the stream
ends with 42704. Only one that does not exist yet is skipped.

**Other attempts.** PostgreSQL 15's 42704 for every missing name was rejected: a consumer that is behind at a renaming could then read on
under neither name.

**Cost.** None.

**Test.** `SlotIT.renamingOfItsPublicationHidesNoChange`.
