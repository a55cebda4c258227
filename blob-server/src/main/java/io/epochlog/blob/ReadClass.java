package io.epochlog.blob;

/** Who a disk read is for, from the highest priority to the lowest. */
enum ReadClass {
  TAIL,
  REPAIR,
  HISTORICAL,
  SCRUB
}
