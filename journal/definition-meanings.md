# A schema change compares the meaning of each definition

- Area: Catalog and schema changes
- Decision: After DDL, each affected text is bound in the old and the new catalog, and the two traces must be equal
- Measured: No timings. `DefinitionMeaningTest` runs nine type changes against 15 kinds of definition

## Problem

The catalog stores definitions as text. Each kind of change had its own list of the definitions to bind again, and tested only that
they still bound. Trigger conditions, partition keys, parameter defaults and bodies were on some lists and not on others, and a text
that bound to something else passed: an added column captured a parameter, and a `DELETE` removed every row.

## Options

| Option | Verdict |
|---|---|
| Store bound trees | A new format for every node, and the stored text of earlier releases still needs a check |
| Compare the bound expressions | They have names, slots and lambdas, so equal meanings are unequal objects |
| Store the calls of a body by OID, as views do | A new format, and it protects no existing body |
| **Compare traces** | Chosen. No format changes, so it covers the definitions that already exist |

`StoredDefinitions.list` names every text of an object, and throws for a kind of object that it does not know. `BindingTrace` gets
the type of each expression, the relation, position and query depth of each column, the position of each field, the OID of each
routine, and the labels and field positions in each literal. `MeaningCheck` compares the traces of a text that the statement has left
unchanged. Text that the statement wrote is its own business, and a text that was invalid before may stay so.

Two cases keep the change instead of refusing it:

- A column that would capture a parameter makes the check qualify that parameter with its routine. The new text must have the old trace.
- A body resolves its calls only among the OIDs that it recorded at creation, which 8459effd stored too. That also covers an overload
  that is created concurrently, which no check of one transaction sees. An overload that the plain text would denote is still refused,
  since a dump has only that text.

## No code runs

A literal of an array of a domain runs the domain's checks when it is bound. `ExecutionContext.forBindingOnly` skips them, and
`createForRoutine`, which every call of a routine passes, throws in such a context. The check and the printers use it.

## Cost

DDL that renames or drops an object, or changes a type, scans the words of all stored text once, and binds each match twice.
PostgreSQL follows a renamed label or field in every definition; Quorate refuses the rename instead.

## What failed

The first trace compared the type of every whole row. A view that selects a field of a whole row keeps its old columns, so that row becomes
anonymous after `ADD COLUMN`, which was then refused. `DifferentialIT` found it. An anonymous row now matches any type.
