# A column from COLLATE "default" gave different results on different nodes

Status: fixed

**Found by** an independent tester (a model), with `column_collation_differs_by_node.py`.

**Symptom**: `upper(title)` was `É` on the coordinator and `é` on the followers.

**Cause**: The column kept the collation of its expression, which the catalog did not encode. The coordinator used the
catalog that it had built, and the followers decoded theirs.

**Fix**: `ColumnDefinitions.toColumnType` reduces that collation to the default, which is equivalent for every type but
`name`. For `name`, the catalog encodes it. A result column also takes its collation through casts.

**Cost**: A `name` column with that collation needs cluster version 3.

**Test**: `StoredCollationTest`.
