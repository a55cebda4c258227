package io.epochlog.connector.flink.table;

import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.connector.flink.LogAddress;
import io.epochlog.core.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

/** Creates the sinks and sources of tables with {@code 'connector' = 'epochlog'}. */
public final class EpochlogTableFactory
    implements DynamicTableSinkFactory, DynamicTableSourceFactory {
  static final String IDENTIFIER = "epochlog";
  static final ConfigOption<String> CONFIG =
      ConfigOptions.key("config").stringType().noDefaultValue();
  static final ConfigOption<String> JOB = ConfigOptions.key("job").stringType().noDefaultValue();
  static final ConfigOption<String> CONSUMER =
      ConfigOptions.key("consumer").stringType().noDefaultValue();
  static final ConfigOption<EpochlogTableSource.Mode> CHANGELOG_MODE =
      ConfigOptions.key("scan.changelog-mode")
          .enumType(EpochlogTableSource.Mode.class)
          .noDefaultValue();
  static final ConfigOption<PlanVersion> PLAN_VERSION =
      ConfigOptions.key("plan-version").enumType(PlanVersion.class).defaultValue(PlanVersion.V0_5);
  static final ConfigOption<Boolean> IGNORE_EARLIER_ROWS = createFlag("sink.ignore-earlier-rows");
  static final ConfigOption<Boolean> INSERT_ONLY =
      ConfigOptions.key("sink.insert-only").booleanType().noDefaultValue();
  static final ConfigOption<Boolean> START_WITHOUT_STATE = createFlag("sink.start-without-state");
  static final ConfigOption<Boolean> DISCARD_PENDING_CHECKPOINT =
      createFlag("sink.discard-pending-checkpoint");
  static final ConfigOption<Boolean> DELETE_ON_UPDATE_TIMEOUT =
      createFlag("sink.delete-on-update-timeout");
  static final ConfigOption<Duration> UPDATE_TIMEOUT =
      ConfigOptions.key("sink.update-timeout").durationType().noDefaultValue();

  @Override
  public String factoryIdentifier() {
    return IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(CONFIG, JOB);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(
        CONSUMER,
        CHANGELOG_MODE,
        FactoryUtil.SINK_PARALLELISM,
        PLAN_VERSION,
        IGNORE_EARLIER_ROWS,
        INSERT_ONLY,
        START_WITHOUT_STATE,
        DISCARD_PENDING_CHECKPOINT,
        DELETE_ON_UPDATE_TIMEOUT,
        UPDATE_TIMEOUT);
  }

  /** A stored plan has its tables' options, and takes only these from the catalog. */
  @Override
  public Set<ConfigOption<?>> forwardOptions() {
    return Set.of(
        PLAN_VERSION,
        IGNORE_EARLIER_ROWS,
        INSERT_ONLY,
        START_WITHOUT_STATE,
        DISCARD_PENDING_CHECKPOINT,
        DELETE_ON_UPDATE_TIMEOUT,
        UPDATE_TIMEOUT);
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    ReadableConfig options = validateOptions(context);
    try (LogClient log = new LogAddress(options.get(CONFIG), options.get(JOB)).connect()) {
      List<TableColumn> columns =
          TableColumn.matchColumns(
              getRowType(context), log.getSchema(), TableColumn.Direction.WRITE);
      List<String> primaryKey = getPrimaryKey(context);
      return new EpochlogTableSink(
          options,
          columns,
          TableKey.matchKey(columns, primaryKey, log.getSchema().key()),
          !primaryKey.isEmpty(),
          log.getSinkRequirements().requiresPairedUpdates());
    }
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    ReadableConfig options = validateOptions(context);
    String consumerName =
        options
            .getOptional(CONSUMER)
            .orElseThrow(
                () ->
                    new ValidationException(
                        "to read this table, set 'consumer' to the name of a sink of type consumer"));
    SinkQuery query =
        LogReader.fetchQuery(
            new LogAddress(options.get(CONFIG), options.get(JOB)).createReaderConfig(consumerName));
    Schema schema = query.getOutputSchema();
    List<TableColumn> columns =
        TableColumn.matchColumns(getRowType(context), schema, TableColumn.Direction.READ);
    List<String> primaryKey = getPrimaryKey(context);
    TableKey key =
        primaryKey.isEmpty()
            ? new TableKey(List.of())
            : TableKey.matchKey(columns, primaryKey, schema.key());
    EpochlogTableSource.Mode mode =
        options
            .getOptional(CHANGELOG_MODE)
            .orElse(
                primaryKey.isEmpty()
                    ? EpochlogTableSource.Mode.APPEND
                    : EpochlogTableSource.Mode.UPSERT);
    TableReader reader = new TableReader(columns, key, mode);
    reader.verifyQuery(query);
    return options.get(PLAN_VERSION) == PlanVersion.V0_4
        ? new EpochlogTableSource(options, getRowType(context), reader)
        : new WatermarkedTableSource(options, getRowType(context), reader);
  }

  private ReadableConfig validateOptions(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    return helper.getOptions();
  }

  private static ConfigOption<Boolean> createFlag(String key) {
    return ConfigOptions.key(key).booleanType().defaultValue(false);
  }

  private static RowType getRowType(Context context) {
    return (RowType) context.getPhysicalRowDataType().getLogicalType();
  }

  private static List<String> getPrimaryKey(Context context) {
    return context
        .getCatalogTable()
        .getResolvedSchema()
        .getPrimaryKey()
        .map(UniqueConstraint::getColumns)
        .orElse(List.of());
  }
}
