package io.epochlog.connector.sql;

/**
 * A column of a table in the database.
 *
 * @param typeName the type as the database spells it, with its parameters
 */
public record TableColumn(String name, String typeName) {}
