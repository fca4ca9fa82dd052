package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ResultColumn;
import java.util.List;

/**
 * An operator, and the expressions that turn its frame into result rows.
 *
 * @param frameSize the least length of the frame that {@code root} is opened with
 */
public record QueryPlan(
    List<ResultColumn> columns, List<Scalar> outputs, Operator root, int frameSize) {}
