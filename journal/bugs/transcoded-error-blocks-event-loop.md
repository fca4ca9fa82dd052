# A large error in another client encoding blocked an event loop

Status: fixed

**Found by** an independent tester (a model), with `transcoded_error_blocks_event_loop.py`.

**Symptom.** Under `client_encoding = LATIN1`, an error that quoted 25 million euro signs stalled the loop's other sessions, until the watchdog ended the node after 60 s.

**Cause.** `MessageTranscoder` called `canEncode` and `String.formatted` for each character, and built the whole text twice, at six characters for each.

**Fix.** It converts in chunks with the JDK's coders. After about 65,000 escape sequences in a message, a question mark replaces each character, so the message does not grow.

**Cost.** Those later characters cannot be recovered from the message. The conversion still runs on the loop, in time proportional to the message.

**Test.** `MessageTranscoderTest`.
