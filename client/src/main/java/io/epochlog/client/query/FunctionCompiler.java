package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Compiles the expressions that have a {@code type}. */
record FunctionCompiler(ExpressionCompiler expressions) {
  ValueExpression compileFunction(QueryExpression call) {
    Results results = new Results(call.getType());
    List<QueryExpression> operands = call.getOperandsList();
    return switch (call.getOperator()) {
      case LITERAL -> compileLiteral(call, results);
      case CONDITION -> compileTruthValue(expressions.compileCondition(operands.get(0)), results);
      case CASE, COALESCE -> compileChoice(call, results);
      default ->
          new RowFunction(
              operands.stream().map(expressions::compileValue).toList(),
              createKernel(call),
              List.of(Operator.GREATEST, Operator.LEAST, Operator.ORDER_TEXT)
                  .contains(call.getOperator()),
              results,
              expressions.state());
    };
  }

  private ValueExpression compileLiteral(QueryExpression literal, Results results) {
    int rowCount = expressions.state().getMaxRowCount();
    Values values = results.reserveValues(rowCount);
    Kernel kernel = Casts.createLiteralKernel(literal, expressions.findType(literal));
    Values[] operands = {};
    for (int index = 0; index < rowCount; index++) {
      kernel.computeValue(operands, index, results);
    }
    return (rows, fromRow, count) -> values;
  }

  private ValueExpression compileTruthValue(Condition condition, Results results) {
    byte[] truthValues = new byte[expressions.state().getMaxRowCount()];
    return (rows, fromRow, rowCount) -> {
      condition.testRows(rows, fromRow, rowCount, truthValues);
      Values values = results.reserveValues(rowCount);
      for (int index = 0; index < rowCount; index++) {
        if (truthValues[index] == Condition.UNKNOWN) {
          results.setNull(index);
        } else {
          results.setLong(index, truthValues[index] == Condition.TRUE ? 1 : 0);
        }
      }
      return values;
    };
  }

  private ValueExpression compileChoice(QueryExpression call, Results results) {
    List<Choice.Branch> branches = new ArrayList<>();
    for (var operands = call.getOperandsList().listIterator(); operands.hasNext(); ) {
      boolean hasCondition =
          call.getOperator() == Operator.CASE && operands.nextIndex() < call.getOperandsCount() - 1;
      branches.add(
          new Choice.Branch(
              hasCondition ? expressions.compileCondition(operands.next()) : null,
              expressions.compileValue(operands.next())));
    }
    return new Choice(branches, results, expressions.state());
  }

  private Kernel createKernel(QueryExpression call) {
    ColumnType type = expressions.findType(call);
    return switch (call.getOperator()) {
      case CAST -> Casts.createKernel(expressions.findType(call.getOperands(0)), type);
      case GREATEST, LEAST -> createExtremumKernel(call);
      case ADD,
          SUBTRACT,
          MULTIPLY,
          DIVIDE,
          MODULO,
          NEGATE,
          ABS,
          ROUND,
          TRUNC,
          FLOOR,
          CEIL,
          SQRT -> {
        if (type == null) {
          yield Numerics.createNumericKernel(call);
        }
        yield type.isFloat()
            ? FloatFunctions.createKernel(call.getOperator(), type)
            : Numerics.createIntegerKernel(call.getOperator());
      }
      case FLOAT_SQUARE -> FloatFunctions::formatSquare;
      case EXTRACT -> TimeFunctions.createExtractKernel(call.getName(), (int) call.getStride());
      case ADD_MONTHS -> TimeFunctions.createMonthKernel(call.getStride());
      case TO_LOCAL_TIME, FROM_LOCAL_TIME -> createZoneKernel(call);
      case ORDER_TEXT -> new OrderText(call.getSortKeysList());
      default -> TextFunctions.createKernel(call);
    };
  }

  private Kernel createExtremumKernel(QueryExpression call) {
    ValueComparators.RowComparator comparator = expressions.createComparator(call, call);
    int sign = call.getOperator() == Operator.GREATEST ? 1 : -1;
    return (operands, index, results) -> {
      Values best = operands[0];
      for (Values operand : operands) {
        if (best.isNull(index)
            || (!operand.isNull(index)
                && Integer.signum(comparator.compareValues(operand, best, index)) == sign)) {
          best = operand;
        }
      }
      results.copyValue(index, best);
    };
  }

  private Kernel createZoneKernel(QueryExpression call) {
    ZoneOffsets zone = expressions.getZone(call.getName());
    LongUnaryOperator conversion =
        call.getOperator() == Operator.TO_LOCAL_TIME
            ? zone::convertToLocal
            : zone::convertFromLocal;
    return (operands, index, results) ->
        results.setLong(index, conversion.applyAsLong(operands[0].getLong(index)));
  }
}
