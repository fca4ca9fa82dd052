-- LOCK of a view needs privileges of the caller on the view, and of its owner on the table.
CREATE ROLE locker
CREATE TABLE account (id int)
CREATE SEQUENCE counter
CREATE VIEW visible AS SELECT * FROM account
CREATE VIEW borrowed AS SELECT * FROM account
ALTER VIEW borrowed OWNER TO locker
GRANT UPDATE ON visible TO locker
GRANT SELECT ON account TO locker
DO 'BEGIN LOCK borrowed; END'
  ERROR 42501
DO 'BEGIN LOCK borrowed IN ACCESS SHARE MODE; END'
DO 'BEGIN LOCK counter; END'
  ERROR 42809
SET ROLE locker
DO 'BEGIN LOCK visible; END'
DO 'BEGIN LOCK visible, account; END'
  ERROR 42501
DO 'BEGIN LOCK visible IN ACCESS SHARE MODE; END'
  ERROR 42501
