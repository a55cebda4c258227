package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;

import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.QueryTimeZone;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import net.sf.jsqlparser.expression.Expression;

/** Resolves the names of time zones, and copies their rules into a plan. */
final class TimeZones {
  static final String UTC = "UTC";

  /** A little more than the 400 years after which the calendar repeats. */
  private static final Duration RECURRING_PERIOD = Duration.ofDays(403 * 365);

  private TimeZones() {}

  /** PostgreSQL takes CET for a fixed offset, and +02 for two hours west, so both are refused. */
  static String resolveName(Expression zone) {
    String text = Literal.readText(zone);
    if (text.matches("(etc/)?(utc|gmt)")) {
      return UTC;
    }
    return ZoneId.getAvailableZoneIds().stream()
        .filter(
            name ->
                name.equalsIgnoreCase(text) && name.contains("/") && !name.startsWith("SystemV"))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    "the time zone %s is not supported; expected 'UTC', or a constant name such as 'Europe/Berlin'",
                    quoteSql(zone)));
  }

  /** Adds the rules of each zone that the expressions of {@code plan} name. */
  static void addRules(QueryPlan.Builder plan) {
    QueryPlans.listExpressions(plan.build()).stream()
        .flatMap(QueryPlans::streamNodes)
        .filter(
            node ->
                node.getOperator() == Operator.TO_LOCAL_TIME
                    || node.getOperator() == Operator.FROM_LOCAL_TIME)
        .map(QueryExpression::getName)
        .distinct()
        .forEach(name -> plan.addTimeZones(copyRules(name)));
  }

  private static QueryTimeZone copyRules(String name) {
    ZoneRules rules = ZoneId.of(name).getRules();
    QueryTimeZone.Builder zone =
        QueryTimeZone.newBuilder()
            .setName(name)
            .setRepeats(!rules.getTransitionRules().isEmpty())
            .addOffsets(rules.getOffset(Instant.MIN).getTotalSeconds());
    if (rules.getTransitions().isEmpty()) {
      return zone.build();
    }
    Instant end = rules.getTransitions().getLast().getInstant().plus(RECURRING_PERIOD);
    long previousSeconds = 0;
    for (ZoneOffsetTransition next = rules.getTransitions().getFirst();
        next != null && next.getInstant().isBefore(end);
        next = rules.nextTransition(next.getInstant())) {
      zone.addTransitionGaps(next.toEpochSecond() - previousSeconds)
          .addOffsets(next.getOffsetAfter().getTotalSeconds());
      previousSeconds = next.toEpochSecond();
    }
    return zone.build();
  }
}
