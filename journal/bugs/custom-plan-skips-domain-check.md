# A null parameter skipped its domain's `NOT NULL`

Status: fixed

**Found by** an independent tester (a model), with `custom_plan_skips_domain_check.py`.

**Symptom.** An `UPDATE` with a custom plan stored a null parameter in a `NOT NULL` domain. So did one that passed it through a
subquery.

**Cause.** The input of a parameter checked only values that are not null. An assignment added a check for a parameter, but not
for the constant that replaces it in a custom plan.

**Fix.** `ExecuteAttempt.decodeParameters` checks a null too, so no plan shape matters. A custom plan does not inline a null of a
domain, which covers the parameters of routines.

**Cost.** One field test for each null parameter. `quorate verify` was not extended; `SELECT column::base_type::domain FROM table`
fails on an invalid stored value.

**Test.** `DomainValueTest.nullForDeclaredDomainIsRefused`.
