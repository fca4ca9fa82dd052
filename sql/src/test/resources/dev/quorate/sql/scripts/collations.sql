CREATE TABLE word (id int PRIMARY KEY, ascii text COLLATE "C", plain text, label text GENERATED ALWAYS AS (id || '-A') STORED)
CREATE UNIQUE INDEX ON word (lower(ascii))
CREATE INDEX ON word (lower(plain))
INSERT INTO word VALUES (1, 'É', 'É'), (2, 'é', 'é')
  INSERT 0 2
SELECT lower(ascii), lower(plain), lower(plain || ascii), label FROM word WHERE id = 1
  É|é|ÉÉ|1-A
SELECT id FROM word WHERE lower(plain COLLATE "C") = 'é'
  2
SELECT attcollation FROM pg_attribute WHERE attrelid = 'word'::regclass AND attname = 'ascii'
  950
CREATE TABLE word_copy AS SELECT ascii || 'X' AS ascii FROM word WHERE id = 1
  SELECT 1
SELECT lower(ascii) FROM word_copy
  Éx
ALTER TABLE word ALTER ascii TYPE text
  ERROR 23505
ALTER TABLE word ALTER plain TYPE text COLLATE "POSIX"
SELECT id FROM word WHERE lower(plain) = 'É'
  1
CREATE TABLE bad (id int COLLATE "C")
  ERROR 42804
CREATE TABLE bad (name text COLLATE "en_US")
  ERROR 0A000
CREATE TABLE bad (at timestamptz, label text GENERATED ALWAYS AS (at || '-A') STORED)
  ERROR 42P17
