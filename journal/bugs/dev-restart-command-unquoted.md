# `quorate dev` printed a restart command without shell quoting

Status: fixed

**Found by** a reading of the code (a model).

**Symptom.** If a path had a space or a shell metacharacter, the command that is printed for an exited node did not run as printed.

**Cause.** The arguments were joined with spaces.

**Fix.** Each argument that needs it is put in single quotes.

**Cost.** None.

**Test.** `DevCommandTest.shellParsesTheRestartCommandIntoTheOriginalArguments`.
