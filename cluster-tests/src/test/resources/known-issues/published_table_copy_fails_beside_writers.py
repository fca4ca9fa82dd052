"""With a publication FOR ALL TABLES, CREATE TABLE AS gets 40001 from a writer of its source.

Expected: it commits, as in PostgreSQL 15.
Cause: the branch of TableCreation for a published table runs the query in the statement's own transaction, so its reads are
  validated at the commit. It does not read at a fixed snapshot as QueryLoad.fillStorage does.
Control: there is no publication.
"""
import psycopg

from harness import Cluster, run_check


def check(with_trigger):
    with Cluster(node_count=1) as cluster:
        copier, writer = cluster.connect(1), cluster.connect(1)
        copier.execute("CREATE TABLE shipment (id int PRIMARY KEY, weight int); INSERT INTO shipment VALUES (1, 0)")
        if with_trigger:
            copier.execute("CREATE PUBLICATION everything FOR ALL TABLES")
        copier.execute("BEGIN; CREATE TABLE shipment_copy AS TABLE shipment")
        writer.execute("UPDATE shipment SET weight = 1")
        try:
            copier.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return "COMMIT got 40001"
        return None


run_check(check)
