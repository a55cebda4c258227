package io.epochlog.client.embedded;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.util.function.Consumer;

/**
 * The library's function from a key to its vnode: the key's hash over all vnodes of the log. An
 * application with several writers uses it to select each row's writer. For one thread at a time.
 */
public final class VnodeMapper {
  private final VnodeRange allVnodes;
  private final RowBatch rows;

  VnodeMapper(Schema schema, VnodeRange allVnodes) {
    this.allVnodes = allVnodes;
    rows = new RowBatch(schema);
  }

  /** Returns the vnode of the key that {@code columns} sets. Other columns have no effect. */
  public int computeVnode(Consumer<RowBuilder> columns) {
    rows.clear();
    RowBuilder row = rows.beginRow();
    columns.accept(row);
    row.endRow(Operation.INSERT, allVnodes);
    return rows.getVnode(0);
  }
}
