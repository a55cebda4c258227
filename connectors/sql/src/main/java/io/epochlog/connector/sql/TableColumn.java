package io.epochlog.connector.sql;

/**
 * A column of a table in the database.
 *
 * @param typeName the type as the database spells it, with its parameters
 * @param isGenerated whether the database computes the values, so that none can be written
 * @param isAlwaysIdentity whether only a bulk load may write the column
 */
public record TableColumn(
    String name,
    String typeName,
    boolean isGenerated,
    boolean isNotNull,
    boolean isAlwaysIdentity) {}
