package io.epochlog.benchmarks.codec;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;

/** Native lz4 blocks or zstd level 1, with reused contexts. */
final class Compressor {
  private final boolean zstd;
  private final ZstdCompressCtx zstdCompressor = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx zstdDecompressor = new ZstdDecompressCtx();
  private final LZ4Factory lz4 = LZ4Factory.nativeInstance();

  Compressor(boolean zstd) {
    this.zstd = zstd;
  }

  static int getMaxCompressedBytes(int byteCount) {
    return byteCount + byteCount / 100 + 128;
  }

  boolean isZstd() {
    return zstd;
  }

  int compress(byte[] source, int length, byte[] target) {
    return zstd
        ? zstdCompressor.compressByteArray(target, 0, target.length, source, 0, length)
        : lz4.fastCompressor().compress(source, 0, length, target, 0, target.length);
  }

  int compress(ByteBuffer source, ByteBuffer target) {
    return zstd
        ? zstdCompressor.compressDirectByteBuffer(
            target, 0, target.limit(), source, 0, source.limit())
        : lz4.fastCompressor().compress(source, 0, source.limit(), target, 0, target.limit());
  }

  int decompress(byte[] source, int offset, int length, byte[] target) {
    return zstd
        ? zstdDecompressor.decompressByteArray(target, 0, target.length, source, offset, length)
        : lz4.safeDecompressor().decompress(source, offset, length, target, 0, target.length);
  }

  int decompress(ByteBuffer source, ByteBuffer target) {
    return zstd
        ? zstdDecompressor.decompressDirectByteBuffer(
            target, 0, target.limit(), source, 0, source.limit())
        : lz4.safeDecompressor().decompress(source, 0, source.limit(), target, 0, target.limit());
  }
}
