package io.epochlog.connector.flink.table;

import io.epochlog.client.embedded.LogClient;
import io.epochlog.connector.flink.LogAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

/** Creates the sinks and sources of tables with {@code 'connector' = 'epochlog'}. */
public final class EpochlogTableFactory implements DynamicTableSinkFactory {
  static final String IDENTIFIER = "epochlog";
  static final ConfigOption<String> CONFIG =
      ConfigOptions.key("config").stringType().noDefaultValue();
  static final ConfigOption<String> JOB = ConfigOptions.key("job").stringType().noDefaultValue();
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
        FactoryUtil.SINK_PARALLELISM,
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
