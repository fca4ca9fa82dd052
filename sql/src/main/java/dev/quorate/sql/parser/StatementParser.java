package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Statement;
import java.util.List;
import java.util.Locale;

/** Chooses the grammar rule for a statement by its first keyword. */
final class StatementParser {
  private StatementParser() {}

  static Statement parseStatement(TokenStream tokens) {
    String keyword = tokens.peek().getSyntax();
    return switch (keyword) {
      case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
          TransactionParser.parseStatement(tokens);
      case "set" -> SettingParser.parseSet(tokens);
      case "reset", "show" -> SettingParser.parseResetOrShow(tokens);
      case "prepare",
          "execute",
          "deallocate",
          "discard",
          "declare",
          "fetch",
          "move",
          "close",
          "unlisten" ->
          SessionParser.parseStatement(tokens);
      case "copy" -> CopyParser.parseCopy(tokens);
      case "listen", "notify" -> UtilityParser.parseListenOrNotify(tokens);
      case "explain" -> UtilityParser.parseExplain(tokens);
      case "lock" -> UtilityParser.parseLock(tokens);
      case "vacuum", "analyze", "analyse" -> UtilityParser.parseVacuumOrAnalyze(tokens);
      case "create" -> CreateParser.parseCreate(tokens);
      case "alter" -> AlterParser.parseAlter(tokens);
      case "drop" -> ObjectParser.parseDrop(tokens);
      case "truncate" -> ObjectParser.parseTruncate(tokens);
      case "reindex" -> ObjectParser.parseReindex(tokens);
      case "comment" -> ObjectParser.parseComment(tokens);
      case "grant", "revoke" -> RoleParser.parseGrantOrRevoke(tokens);
      case "do" -> UtilityParser.parseDo(tokens);
      case "call" -> RoutineParser.parseCall(tokens);
      case "checkpoint", "load" ->
          throw tokens.createUnsupportedError(keyword.toUpperCase(Locale.ROOT));
      case "import" -> throw tokens.createUnsupportedError("IMPORT FOREIGN SCHEMA");
      case "reassign" -> RoleParser.parseReassignOwned(tokens);
      case "refresh" -> ObjectParser.parseRefresh(tokens);
      case "cluster" -> ObjectParser.parseCluster(tokens);
      case "security" -> throw tokens.createUnsupportedError("SECURITY LABEL");
      default -> parseDataStatementOrSelectInto(tokens);
    };
  }

  private static Statement parseDataStatementOrSelectInto(TokenStream tokens) {
    tokens.allowSelectTarget();
    DataStatement statement = DmlParser.parseDataStatement(tokens);
    TokenStream.SelectTarget target = tokens.takeSelectTarget();
    if (target == null) {
      return statement;
    }
    if (!(statement instanceof Query query)) {
      throw tokens.createSyntaxError("SELECT ... INTO is not allowed here");
    }
    return new DdlStatement.CreateTableAs(
        target.name(), false, target.persistence(), List.of(), null, query, true);
  }
}
