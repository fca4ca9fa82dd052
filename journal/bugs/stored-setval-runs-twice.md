# A setval in a view or a default ran twice after a lost reply

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The second run rewound the sequence past another session's draw.

**Cause.** The session's node looks for the call only in the statement's text.

**Fix.** Before such a hidden call, the statement sends an empty intermediate reply and waits to be continued. A
statement that has streamed is never sent again.

**Cost.** One round trip for such a statement. Not measured.

**Test.** `UndurableSequenceValueTest.storedSetvalWhoseReplyIsLostDoesNotRunAgain`.
