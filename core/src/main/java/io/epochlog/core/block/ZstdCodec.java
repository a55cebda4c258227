package io.epochlog.core.block;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * Native zstd contexts, created on first use and freed when this object is unreachable. Creating a
 * context for each call would cost as much as compressing a small block.
 */
final class ZstdCodec {
  private static final int LEVEL = 1;
  private static final Cleaner CLEANER = Cleaner.create();

  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  /** Returns the size of the frame that it wrote. */
  int compressBytes(
      byte[] source,
      int sourceOffset,
      int sourceBytes,
      byte[] target,
      int targetOffset,
      int capacity) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(LEVEL);
      CLEANER.register(this, compressor::close);
    }
    try {
      return compressor.compressByteArray(
          target, targetOffset, capacity, source, sourceOffset, sourceBytes);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Returns the number of bytes that it wrote. */
  int decompressBytes(
      byte[] source,
      int sourceOffset,
      int sourceBytes,
      byte[] target,
      int targetOffset,
      int capacity) {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
      CLEANER.register(this, decompressor::close);
    }
    try {
      return decompressor.decompressByteArray(
          target, targetOffset, capacity, source, sourceOffset, sourceBytes);
    } finally {
      Reference.reachabilityFence(this);
    }
  }
}
