# Replication back to a source in EUC_JP skipped updates and changed text

Status: open

**Found by** an independent tester (a model), with `way_back_changes_euc_jp_text.py`.

**Symptom.** After `quorate migrate --cutover --reverse`, the source skipped an update of a key with a wave dash, and stored inserted text that it could not convert. The cluster kept the right rows.

**Cause.** PostgreSQL converts the bytes A1 C1 to U+FF5E for the copy. Its subscriber asks for EUC_JP, and the JDK's table encodes U+FF5E as 8F A2 B7. The tester compared every character of 28 server encodings with PostgreSQL 15. Only nine of EUC_JP differ:
U+2015, U+2116, U+2225, U+FF0D, U+FF5E, U+FFE0, U+FFE1, U+FFE2 and U+FFE4.

**Fix.** Partial. The cutover refuses `--reverse` for such a source, before any writer moves. The conversion is unchanged, so a subscription that is created by hand has the same loss, and a client in EUC_JP does not match the migrated characters.

**Rejected.** PostgreSQL's table. Clients of earlier releases have stored U+301C for A1 C1, and would no longer find those rows or could not read them. That needs a cluster version and a rule for the stored text.

**Cost.** A source in EUC_JP has no way back, even if its text has none of those characters.

**Test.** `MigrateCommandIT.refusesToReplicateBackToASourceInEucJp`. `KnownDifferencesTest.waveDashOfEucJpIsTheFullwidthTilde` is expected to fail.
