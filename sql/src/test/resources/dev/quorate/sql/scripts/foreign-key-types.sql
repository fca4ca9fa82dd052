-- The object that a name denotes can change, so text cannot refer to an OID alias.
CREATE TABLE audited (name regclass PRIMARY KEY, names regclass[] UNIQUE)
CREATE TABLE audit_rule (name text REFERENCES audited)
  ERROR 42804
CREATE TABLE audit_rule (name varchar(63) REFERENCES audited)
  ERROR 42804
CREATE TABLE audit_rule (names text[] REFERENCES audited (names))
  ERROR 42804
CREATE TABLE audit_rule (name regclass REFERENCES audited)
ALTER TABLE audit_rule ALTER name TYPE text
  ERROR 42804
CREATE TABLE label (name text PRIMARY KEY)
CREATE TABLE label_use (name text REFERENCES label)
ALTER TABLE label ALTER name TYPE regclass
  ERROR 42804
