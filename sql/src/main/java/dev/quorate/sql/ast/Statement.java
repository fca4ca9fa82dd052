package dev.quorate.sql.ast;

/** Any statement. Its direct subtypes group statements by the layer that executes them. */
public sealed interface Statement
    permits DataStatement, DdlStatement, TransactionStatement, SessionStatement, UtilityStatement {}
