package dev.quorate.sql.plpgsql;

import java.util.ArrayList;
import java.util.List;

/** Parses {@code target := expression}. */
final class Assignments {
  private Assignments() {}

  static Action parseAssignment(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    List<String> names = scanner.readDottedNames();
    List<Target.Selector> selectors = new ArrayList<>();
    while (scanner.isAt("[", ".")) {
      selectors.add(
          scanner.accept(".")
              ? new Target.Field(scanner.next().text())
              : parseSubscripts(compiler));
    }
    Target target = Target.resolve(compiler, names, selectors);
    scanner.require(scanner.acceptAssignmentOperator());
    Expression value = compiler.parseExpression(";");
    return Action.of(activation -> target.assign(activation, value.evaluate(activation)));
  }

  private static Target.Subscripts parseSubscripts(Compiler compiler) {
    BodyScanner scanner = compiler.scanner;
    List<Target.Subscript> subscripts = new ArrayList<>();
    while (scanner.accept("[")) {
      Expression first = scanner.isAt(":") ? null : compiler.parseExpression("]", ":");
      subscripts.add(
          scanner.accept(":")
              ? new Target.Subscript(
                  first, scanner.isAt("]") ? null : compiler.parseExpression("]"), true)
              : new Target.Subscript(null, first, false));
      scanner.expect("]");
    }
    return new Target.Subscripts(List.copyOf(subscripts));
  }
}
