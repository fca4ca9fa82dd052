# A repeated empty group captured NULL

Status: fixed

**Found by** the authors (models): KB10.

**Symptom.** `((){1,1}?)*` gave NULL where PostgreSQL gives an empty string: 24 of 576 generated patterns, all of that form.

**Cause.** PostgreSQL discards `{1,1}?` on an empty group, so the outer repetition does not see a non-greedy body.

**Fix.** The parser discards it too. A first attempt did so for `(?:)` as well, which made 14 other patterns differ.

**Cost.** None.

**Test.** `input-forms.sql`.
