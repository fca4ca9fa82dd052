# A node's resident size can pass `--memory` in the resource mix

Status: open

**Found by** the developers (models), with `scripts/resource-test --seed 1` at 940fd8f5, on 12 cores of a busy host.

**Symptom.** At `--memory 2g`, one node's peak resident size was 2,253 MiB. The others reached 1,654 to 1,814. No node exited, and no result was wrong.

**Cause.** Unknown: the run records only the peak. It had no control group, so the excess may be pages that the kernel can reclaim, as in
[an earlier case](spilled-joins-raise-resident-size.md).

**Fix.** None was tried.

**Cost.** None.

**Test.** `scripts/resource-test`. No shorter trigger is known.
