-- The relations about subscriptions.

-- subskiplsn keeps the type that stored views of earlier releases expect.
CREATE TABLE pg_subscription (
  oid oid, subdbid oid, subskiplsn text, subname name, subowner oid, subenabled bool,
  subbinary bool, substream bool, subtwophasestate "char", subdisableonerr bool, subconninfo text,
  subslotname name, subsynccommit text, subpublications text[]
) WITH (oid = 6100);

CREATE TABLE pg_subscription_rel (
  srsubid oid, srrelid oid, srsubstate "char", srsublsn pg_lsn
) WITH (oid = 6102);

CREATE TABLE pg_stat_subscription (
  subid oid, subname name, pid int4, relid oid, received_lsn pg_lsn, last_msg_send_time timestamptz,
  last_msg_receipt_time timestamptz, latest_end_lsn pg_lsn, latest_end_time timestamptz
) WITH (oid = 12250);

-- The last two columns are additions to PostgreSQL's.
CREATE TABLE pg_stat_subscription_stats (
  subid oid, subname name, apply_error_count int8, sync_error_count int8, stats_reset timestamptz,
  last_error_time timestamptz, last_error text
) WITH (oid = 12251);

CREATE TABLE pg_replication_origin_status (
  local_id oid, external_id text, remote_lsn pg_lsn, local_lsn pg_lsn
) WITH (oid = 12252);
