# member replace failed when it was repeated after its end

Status: fixed

**Found by** an independent tester (a model), with `replace_is_not_repeatable.py`.

**Symptom.** A repetition exited with 1, "node N is not a member".

**Cause.** `MemberCommand` looked up the old member before it checked whether anything remained to do.

**Fix.** It succeeds if the old member is gone and the new one has the requested address.

**Cost.** None.

**Test.** `MaintenanceIT.replacesTheCoordinatorsMachineUnderLoad`.
