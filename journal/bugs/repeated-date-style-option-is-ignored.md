# A third `DateStyle` value at startup discarded the first

Status: fixed

**Found by** an independent tester (a model), with `repeated_date_style_option_is_ignored.py`.

**Symptom.** With `options=-c DateStyle=DMY -c DateStyle=SQL` and pgjdbc's `DateStyle=ISO`, day and month were swapped.

**Cause.** `StartupParameters.addSetting` kept an earlier value under a second spelling of the name, so only two values survived.

**Fix.** It combines the values into one, in order, with the parser of the setting.

**Cost.** None. `quorate verify` cannot find dates that were stored from ambiguous text.

**Test.** `ClientSettingsTest.everyDateStyleOptionIsApplied`.
