# A call with an argument of type anyarray gave an internal error

Status: fixed

**Found by** an independent tester (a model), as part of KL16.

**Symptom.** `array_agg(NULL::anyarray)` and `unnest(NULL::anyarray)` gave XX000 with a NullPointerException, in a view
or not.

**Cause.** The type of the argument equalled the declared one, so the overload was taken as an exact match, although it
bound no element type.

**Fix.** Such a call gets 42804.

**Cost.** None.

**Test.** `PolymorphicArgumentTest`.
