# Starting a sink at a time or an epoch

A sink starts at a sequence and a byte count for each vnode, which the coordinator knows only at sinks' positions and at the head. Storing them for every epoch would grow its state with the retention, so that was not built.

The command instead adds or subtracts the counts of the segment indexes between a sink's position and the epoch. A reclaimed index would falsify the sum, so it checks afterwards that none of those epochs was released. The state machine checks the retention again when it adds the sink. The cost is that the command needs an inspector's credentials.
