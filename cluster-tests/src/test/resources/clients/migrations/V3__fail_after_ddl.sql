CREATE TABLE rolled_back (id integer);
INSERT INTO account VALUES (1, 'duplicate');
