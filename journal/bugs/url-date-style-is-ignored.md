# pgjdbc's `DateStyle=ISO` discarded the field order of the URL

Status: fixed

**Found by** an independent tester (a model), with `url_date_style_is_ignored.py`.

**Symptom.** With `options=-c DateStyle=ISO,DMY`, dates were stored with day and month swapped.

**Cause.** `StartupParameters` kept one value for each name, though a `DateStyle` changes only the fields that it names.

**Fix.** The earlier value is applied before the later one.

**Cost.** None. Dates that such a client has stored from ambiguous text cannot be found by `quorate verify`.

**Test.** `ClientSettingsTest.dateStyleParameterKeepsTheFieldOrderOfTheOptions`.
