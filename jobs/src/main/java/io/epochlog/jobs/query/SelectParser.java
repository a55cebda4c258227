package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import com.google.common.base.Strings;
import java.util.List;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.AbstractJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.select.GroupByElement;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SetOperationList;

/** Parses one {@code SELECT ... FROM log}, and refuses every clause but WHERE and GROUP BY. */
final class SelectParser {
  static final String TABLE_NAME = "log";
  private static final int MAX_QUERY_LENGTH = 65_536;

  private SelectParser() {}

  static PlainSelect parseSelect(String sql, List<String> columnNames) {
    Statement statement = parseStatement(sql, columnNames);
    if (statement instanceof SetOperationList operations) {
      throw createError("%s is not supported", operations.getOperations().getFirst());
    }
    if (!(statement instanceof PlainSelect select)) {
      throw QueryErrors.createUnsupportedError(statement, "SELECT ... FROM log");
    }
    refuseFeature(select.getWithItemsList() != null, "WITH");
    refuseFeature(select.getDistinct() != null, "DISTINCT");
    refuseFeature(select.getJoins() != null, "JOIN");
    refuseFeature(select.getFromItem() instanceof Select, "a subquery");
    refuseFeature(select.getHaving() != null, "HAVING");
    refuseFeature(select.getWindowDefinitions() != null, "WINDOW");
    refuseFeature(select.getOrderByElements() != null, "ORDER BY");
    refuseFeature(select.getLimit() != null, "LIMIT");
    refuseFeature(select.getOffset() != null, "OFFSET");
    refuseFeature(select.getFetch() != null, "FETCH");
    if (!(select.getFromItem() instanceof Table table)
        || !Identifiers.parseName(table.getName()).equals(TABLE_NAME)) {
      throw createError(
          "expected FROM log, but got %s",
          select.getFromItem() == null ? "no FROM" : QueryErrors.quoteSql(select.getFromItem()));
    }
    refuseOtherClauses(select, table);
    return select;
  }

  /** Returns the expressions of GROUP BY, or none. */
  static List<Expression> listGroupExpressions(PlainSelect select) {
    return select.getGroupBy() == null ? List.of() : select.getGroupBy().getGroupByExpressionList();
  }

  static Expression removeParentheses(Expression expression) {
    return expression instanceof ParenthesedExpressionList<?> list && list.size() == 1
        ? removeParentheses(list.getFirst())
        : expression;
  }

  private static void refuseOtherClauses(PlainSelect select, Table table) {
    PlainSelect expected = new PlainSelect();
    expected.setSelectItems(select.getSelectItems());
    expected.setFromItem(new Table(table.getName()).withAlias(table.getAlias()));
    expected.setWhere(select.getWhere());
    if (select.getGroupBy() != null) {
      refuseFeature(listGroupExpressions(select).isEmpty(), "GROUPING SETS or an empty GROUP BY");
      expected.setGroupByElement(
          new GroupByElement()
              .withGroupByExpressions(select.getGroupBy().getGroupByExpressionList()));
    }
    String text = select.toString();
    if (!text.equals(expected.toString())) {
      String rest = text.substring(Strings.commonPrefix(text, expected.toString()).length());
      throw createError("the syntax at %s is not supported", QueryErrors.quoteSql(rest.strip()));
    }
  }

  private static Statement parseStatement(String sql, List<String> columnNames) {
    if (sql.isBlank() || sql.length() > MAX_QUERY_LENGTH) {
      throw createError(
          "expected 1 to %d characters, but got %d", MAX_QUERY_LENGTH, sql.strip().length());
    }
    try {
      CCJSqlParser parser =
          CCJSqlParserUtil.newParser(sql).withDialect(AbstractJSqlParser.Dialect.POSTGRESQL);
      QueryTokens.prepareTokens(parser, columnNames);
      List<Statement> statements = parser.Statements();
      if (statements.size() != 1) {
        throw createError("expected one statement, but got %d", statements.size());
      }
      return statements.getFirst();
    } catch (ParseException e) {
      Token token = e.currentToken == null ? null : e.currentToken.next;
      throw token == null
          ? createError("syntax error: %s", String.valueOf(e.getMessage()))
          : createError(
              "syntax error at %s (line %d, column %d of the query)",
              token.kind == CCJSqlParserConstants.EOF
                  ? "the end"
                  : QueryErrors.quoteSql(token.image),
              token.beginLine,
              token.beginColumn);
    } catch (TokenMgrException e) {
      throw createError("syntax error: %s", String.valueOf(e.getMessage()));
    }
  }
}
