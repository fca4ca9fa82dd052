databaseChangeLog:
  - changeSet:
      id: create
      author: test
      changes:
        - createTable:
            tableName: account
            remarks: Who pays
            columns:
              - column: {name: id, type: bigint, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(20), constraints: {nullable: false}}
              - column: {name: opened, type: datetime, defaultValueDate: "2024-01-01T00:00:00"}
        - createTable:
            tableName: entry
            columns:
              - column: {name: id, type: int}
              - column: {name: account_id, type: bigint}
              - column: {name: amount, type: "decimal(9, 2)", defaultValueNumeric: 0}
        - addPrimaryKey: {tableName: entry, columnNames: id}
        - addUniqueConstraint: {tableName: account, columnNames: name, constraintName: one_name, deferrable: true}
        - addForeignKeyConstraint:
            {baseTableName: entry, baseColumnNames: account_id, constraintName: to_account,
             referencedTableName: account, referencedColumnNames: id, onDelete: CASCADE}
        - createIndex: {tableName: entry, indexName: by_account, columns: [column: {name: account_id}]}
        - createSequence: {sequenceName: ticket, startValue: 100}
  - changeSet:
      id: fill
      author: test
      preConditions:
        - tableExists: {tableName: entry}
        - indexExists: {tableName: entry, indexName: by_account}
        - foreignKeyConstraintExists: {foreignKeyTableName: entry, foreignKeyName: to_account}
      changes:
        - insert: {tableName: account, columns: [column: {name: name, value: first}]}
        - insert: {tableName: entry, columns: [column: {name: id, valueNumeric: 1}, column: {name: account_id, valueNumeric: 1}]}
        - modifyDataType: {tableName: entry, columnName: id, newDataType: bigint}
        - addAutoIncrement: {tableName: entry, columnName: id, columnDataType: bigint, startWith: 2}
        - createView: {viewName: balance, selectQuery: "SELECT name, sum(amount) FROM account JOIN entry ON account.id = account_id GROUP BY name"}
      rollback:
        - dropView: {viewName: balance}
  - changeSet:
      id: extend
      author: test
      changes:
        - addColumn: {tableName: account, columns: [column: {name: address, type: inet}]}
        - renameColumn: {tableName: entry, oldColumnName: amount, newColumnName: total}
